"""Decides what an error of a worker ends: by default only its process. See journal/worker-errors.md."""

import asyncio
import errno
import re
import subprocess
import time
import traceback
from enum import Enum, auto
from pathlib import PurePath

from msgspec.structs import replace

from kinetic.backends.probe_record import ModelChangedError
from kinetic.errors import (
    ConfigError,
    DeviceError,
    DivergenceError,
    FencedError,
    KineticError,
    NonFiniteError,
    NonFiniteInputError,
    StoreUnavailableError,
)
from kinetic.job.access import update_control
from kinetic.job.error_reports import ErrorReport, add_error_report
from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import Job
from kinetic.job.recovery.rollback import read_commit_records
from kinetic.job.run import read_workers
from kinetic.network.admission import probe_process
from kinetic.protocol.records import Control
from kinetic.text import escape_text

_SUMMARY_LENGTH_MAX = 400
_RESOURCE_ERRNOS = {errno.EAGAIN, errno.EDQUOT, errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOSPC}
# s3fs reports HTTP 503 as EBUSY and 500 as EREMOTEIO. A network file system reports ESTALE or ENOTCONN.
_OUTAGE_ERRNOS = {errno.EBUSY, errno.EREMOTEIO, errno.ESTALE, errno.ENOTCONN}
_OUTAGE_ERRNOS |= {errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETDOWN, errno.ENETUNREACH}
# The standard library, botocore, aiohttp, requests, urllib3 and httpx share no base class for these.
_OUTAGE_CLASS_PATTERN = re.compile(
    r"Connection\w*Error|Timeout|gaierror|^(HTTPClient|ClientPayload|ChunkedEncoding|Network)Error$|IncompleteRead"
)
_OUTAGE_HTTP_STATUSES = 429, 500, 502, 503, 504


class ErrorKind(Enum):
    DETERMINISTIC = auto()  # Kinetic's own verdict on the settings, the data or the training; the job fails
    REFUSAL = auto()  # this machine may not take part in the job, so it exits
    RESOURCE = auto()  # this machine lacks something, so the worker crashes, however many others do
    OUTAGE = auto()  # a server does not answer, so the worker retries without a limit
    UNKNOWN = auto()  # the worker crashes, and the job fails if the error repeats


class WorkerRestartError(Exception):
    """Ends a worker whose error has been logged and reported. Its supervisor starts another."""

    def __init__(self, summary: str, *, is_crash: bool) -> None:
        super().__init__(summary)
        self.is_crash = is_crash


def _list_causes(error: BaseException) -> list[BaseException]:
    """Return `error` and its explicit causes, the root cause last."""
    causes = [error]
    while (cause := causes[-1].__cause__) is not None and not any(cause is item for item in causes):
        causes.append(cause)
    return causes


def _is_resource_error(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return error.errno in _RESOURCE_ERRNOS
    is_thread_limit = isinstance(error, RuntimeError) and "can't start new thread" in str(error)
    return is_thread_limit or isinstance(error, MemoryError | DeviceError)


def _is_outage_error(error: BaseException) -> bool:
    if isinstance(error, BrokenPipeError | subprocess.SubprocessError):  # A decoder has exited or timed out.
        return False
    if isinstance(error, StoreUnavailableError) or (isinstance(error, OSError) and error.errno in _OUTAGE_ERRNOS):
        return True
    status = vars(error).get("status") or vars(error).get("code")
    if (status or getattr(vars(error).get("response"), "status_code", None)) in _OUTAGE_HTTP_STATUSES:
        return True
    if isinstance(reason := vars(error).get("reason"), OSError):  # of `urllib.error.URLError`
        return _is_outage_error(reason)
    return any(_OUTAGE_CLASS_PATTERN.search(base.__name__) for base in type(error).__mro__)


def classify_error(error: Exception, *, is_cluster: bool) -> ErrorKind:
    """The wrappers around the user's code add only context, so the causes of `error` decide."""
    causes = _list_causes(error)
    if isinstance(error, FencedError) or (isinstance(error, ModelChangedError) and is_cluster):
        return ErrorKind.REFUSAL
    if any(map(_is_resource_error, causes)):
        return ErrorKind.RESOURCE
    if isinstance(error, KineticError) and any(map(_is_outage_error, causes)):  # from a read or a factory, not a pass
        return ErrorKind.OUTAGE
    if isinstance(error, NonFiniteError | DivergenceError) or isinstance(causes[-1], ConfigError):
        return ErrorKind.DETERMINISTIC
    return ErrorKind.UNKNOWN


def describe_failure(stages: list[int], error: Exception) -> str:
    detail = "\n".join([str(error), *getattr(error, "__notes__", ())])
    detail = detail if isinstance(error, KineticError) else "\n" + "".join(traceback.format_exception(error))
    return f"{_describe_source(stages)}: {escape_text(detail)}"


def summarize_error(stages: list[int], error: Exception) -> str:
    """Return one line. The root cause comes first, since a wrapper's message may name many examples."""
    cause = _list_causes(error)[-1]
    text = f"{_describe_source(stages)} raised {type(cause).__name__}: {cause}"
    return escape_text(text.partition("\n")[0][:_SUMMARY_LENGTH_MAX])


def _describe_source(stages: list[int]) -> str:
    return f"stage {' or '.join(map(str, stages))}" if stages else "a worker"


def _compute_signature(error: Exception) -> str:
    """The message may name an example, and the directories may differ between machines, so both are left out."""
    cause = _list_causes(error)[-1]
    frames = traceback.extract_tb(cause.__traceback__)[-1:]
    return escape_text(
        " ".join([type(cause).__name__, *(f"{PurePath(item.filename).name}:{item.lineno}" for item in frames)])
    )


def create_error_report(job: Job, host: str, stages: list[int], error: Exception) -> ErrorReport:
    return ErrorReport(_compute_signature(error), host, summarize_error(stages, error), job.resume_id, time.time())


def confirm_error(store: FencedStore, job: Job, stages: list[int], report: ErrorReport) -> bool:
    """Store `report`. Return whether it repeats another machine's, or this one's if no other can run `stages`."""
    hosts = add_error_report(store, job, report, is_outage=False)
    if hosts != {report.host} or not job.config.cluster.store:
        return bool(hosts)
    members = [
        worker.member
        for worker in read_workers(store).values()
        if worker.stage in stages or (worker.stage is None and not worker.member.is_pinned)
    ]
    for record in read_commit_records(store, stages).values():
        members += [*record.get_members(), *record.standbys]
    addresses = {member.address for member in members if member.host != report.host}
    return not asyncio.run(_has_running_process(addresses, job.plan.failure_timeout_seconds))


async def _has_running_process(addresses: set[str], timeout_seconds: float) -> bool:
    """The records of workers that have left or died remain in the store."""
    return any(await asyncio.gather(*(probe_process(address, timeout_seconds) for address in addresses)))


def fail_job(store: FencedStore, failure: str, error: Exception) -> None:
    is_input_failure = isinstance(error, NonFiniteInputError) or not isinstance(error, NonFiniteError | DivergenceError)

    def add_failure(old: Control) -> Control:
        return old if old.failure else replace(old, failure=failure, is_input_failure=is_input_failure)

    update_control(store, add_failure)
