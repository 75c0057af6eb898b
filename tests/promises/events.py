"""The observer's record: one JSON Lines file of events for each sampler. Times are Unix times in seconds."""

import time
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct, field

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit

RECORD_VERSION = 3


class Event(Struct, tag=True, kw_only=True):
    time: float = field(default_factory=time.time)


class Start(Event):
    run_id: str
    plan: Plan
    admission_bytes: list[int] | None  # by stage: one batch and its weights, which an empty buffer always admits
    record_version: int = RECORD_VERSION


class CommitRecordChange(Struct):
    stage: int
    term: int
    commit: Commit | None
    pins: tuple[Commit, ...] | None  # None if unchanged
    is_led_by_guest: bool = False
    epoch: int = 0


class Poll(Event):
    """One read of all commit records. `changes` omits the stages whose term and commit are unchanged."""

    changes: list[CommitRecordChange]


class ReplicaSample(Struct, array_like=True):
    worker_id: str
    pause: str | None
    buffer_bytes: int
    peak_rss_bytes: int
    forward_count: int
    interim_count: int
    restart_count: int
    replay_count: int
    slot: int
    is_shedding: bool


class StageSample(Event):
    stage: int
    step: int
    feedback_step: int
    pause_reason: str | None
    replicas: list[ReplicaSample]


class StatusSample(Event):
    status: dict[str, Any]  # the output of `kinetic status --json`, without the replicas


class VersionSample(Event):
    """A version file that was fetched from a disk and matched the SHA-256 in its commit record."""

    stage: int
    commit: Commit
    is_finite: bool


class CheckpointSample(Event):
    """A requested checkpoint. Each digest covers one stage's model, predictor and optimizer tensors."""

    name: str
    wait_seconds: float
    microbatch_count: int
    applied: list[bytes]  # by stage, as are the digests
    exported_digests: list[str]
    pinned_digests: list[str | None]  # None if no worker served the pinned version file
    reloaded_digests: list[str]
    exported_metrics: dict[str, float]  # from `kinetic evaluate`
    reloaded_metrics: dict[str, float]  # from the reloaded optimizers, in the observer's process
    is_finite: bool


class Blocks(Event):
    blocks: list[bytes]  # encoded step record blocks that are not in an earlier event


class Usage(Event):
    worker_id: str
    disk_bytes: int
    rss_bytes: int | None


class Failure(Event):
    """A request that failed. An expected failure, such as a timeout, is normal while a fault lasts."""

    sampler: str
    message: str
    is_expected: bool


class End(Event):
    """The state after the faults have stopped."""

    commits: dict[int, Commit]
    readable_stages: list[int]
    is_complete: bool
    job_failure: str | None


AnyEvent = Start | Poll | StageSample | StatusSample | VersionSample | CheckpointSample | Blocks | Usage | Failure | End


def append_event(path: Path, event: Event) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(event) + b"\n")


def read_events(directory: Path) -> list[Event]:
    """Return the events of all record files under `directory`, each file's in order. A torn line is skipped."""
    decoder = msgspec.json.Decoder(AnyEvent)
    return [
        decoder.decode(line)
        for path in sorted(directory.rglob("*.events.jsonl"))
        for line in path.read_bytes().split(b"\n")[:-1]
    ]
