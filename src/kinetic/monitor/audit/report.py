"""The result of an audit. Field names are the keys of `kinetic audit --json`."""

from collections import Counter
from typing import Literal

from msgspec import Struct

Promise = Literal["P1", "P2", "P3", "P4", "P5"]
_LISTED_VIOLATIONS_MAX = 10  # for each promise and stage


class Finding(Struct, frozen=True):
    promise: Promise
    stage: int | None
    message: str


class UnverifiedRange(Struct, frozen=True):
    """The steps above `after_step`, up to and including `last_step`, and the predictor updates between them."""

    stage: int
    after_step: int
    last_step: int


class StageAudit(Struct, kw_only=True):
    stage: int
    saved_step: int = 0
    record_count: int = 0
    applied_microbatches: int = 0  # in the records that were read
    fed_back_microbatches: int = 0
    interim_microbatches: int = 0
    peak_staleness_steps: int = 0
    peak_buffer_bytes: int = 0


class AuditReport(Struct, kw_only=True):
    run_id: str
    is_complete: bool  # of the job
    is_verified: bool  # there is no violation, and nothing is unverified
    violation_count: int
    violations: list[Finding]  # the first few of each promise and stage
    unverified_ranges: list[UnverifiedRange]  # their records are deleted, damaged or on unreachable disks
    unverified_checks: list[Finding]
    checkpoint_count: int
    damaged_block_count: int  # copies that could not be decoded; harmless if another copy exists
    stages: list[StageAudit]


class Findings:
    def __init__(self) -> None:
        self.violations: list[Finding] = []
        self.violation_counts: Counter[tuple[Promise, int | None]] = Counter()
        self.unverified_ranges: list[UnverifiedRange] = []
        self.unverified_checks: list[Finding] = []

    def add_violation(self, promise: Promise, stage: int | None, message: str) -> None:
        self.violation_counts[promise, stage] += 1
        if self.violation_counts[promise, stage] <= _LISTED_VIOLATIONS_MAX:
            self.violations.append(Finding(promise, stage, message))

    def add_findings(self, other: "Findings") -> None:
        self.violations += other.violations
        self.violation_counts += other.violation_counts
        self.unverified_ranges += other.unverified_ranges
        self.unverified_checks += other.unverified_checks
