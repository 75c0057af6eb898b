"""The workers' recent errors that have not failed the job. They show whether an error repeats, and explain a pause."""

import time

import msgspec
from msgspec import Struct

from kinetic.job.record import Job
from kinetic.storage.store import Store

_KEY = "errors"
_REPORT_COUNT_MAX = 32
_EXPIRY_TIMEOUTS = 400  # as long as a restarted worker may take to build its stage
_REFRESH_TIMEOUTS = 4  # the period at which all the workers that wait for one outage write one report
_RECENT_TIMEOUTS = 3 * _REFRESH_TIMEOUTS


class ErrorReport(Struct, frozen=True):
    signature: str  # equal for errors of one type from one line of code
    host: str
    summary: str
    resume_id: str
    reported_at: float  # Unix time; clock skew changes only when the report expires


def _read_reports(store: Store, job: Job) -> tuple[list[ErrorReport], int]:
    """Return the unexpired reports of the job's current resume, oldest first, and the record's revision."""
    if not (record := store.get_records([_KEY]).get(_KEY)):
        return [], 0
    expired_at = time.time() - _EXPIRY_TIMEOUTS * job.plan.failure_timeout_seconds
    reports = msgspec.msgpack.decode(record.value, type=list[ErrorReport])
    return [
        item for item in reports if item.resume_id == job.resume_id and item.reported_at > expired_at
    ], record.revision


def add_error_report(store: Store, job: Job, report: ErrorReport, *, is_outage: bool) -> set[str]:
    """Store `report`, and return the hosts of the earlier reports with its signature."""
    refreshed_at = report.reported_at - _REFRESH_TIMEOUTS * job.plan.failure_timeout_seconds
    while True:
        reports, revision = _read_reports(store, job)
        matches = [item for item in reports if item.signature == report.signature and item != report]
        others = [item for item in reports if (item.signature, item.host) != (report.signature, report.host)]
        is_fresh = is_outage and any(item.reported_at > refreshed_at for item in matches)
        value = msgspec.msgpack.encode([*others, report][-_REPORT_COUNT_MAX:])
        if is_fresh or store.swap_record(_KEY, revision, value):
            return {item.host for item in matches}


def read_last_error(store: Store, job: Job) -> ErrorReport | None:
    return next(reversed(_read_reports(store, job)[0]), None)


def is_recent_error(job: Job, report: ErrorReport) -> bool:
    """Return whether a worker that still retries need not have replaced `report` yet."""
    return time.time() - report.reported_at < _RECENT_TIMEOUTS * job.plan.failure_timeout_seconds


def describe_last_error(store: Store, job: Job) -> str | None:
    if not (report := read_last_error(store, job)):
        return None
    return f"{max(0, time.time() - report.reported_at):.0f} s ago on {report.host}, {report.summary}"
