"""The classification of a worker's errors."""

import errno
import subprocess
from unittest import mock
from urllib.error import HTTPError, URLError

import pytest

from kinetic.data.factory.reader import report_errors
from kinetic.errors import ConfigError, DataError, DivergenceError, FencedError, KineticError, NonFiniteInputError
from kinetic.protocol.records import Member, WorkerRecord
from kinetic.worker import failures
from kinetic.worker.failures import ErrorKind, classify_error


class EndpointConnectionError(Exception):
    """Like botocore's, it derives from no `OSError`."""


@pytest.mark.parametrize(
    ("cause", "expected_kind"),
    [
        (ConnectionResetError(), ErrorKind.OUTAGE),
        (EndpointConnectionError(), ErrorKind.OUTAGE),
        (OSError(errno.EBUSY, "SlowDown"), ErrorKind.OUTAGE),
        (URLError(TimeoutError()), ErrorKind.OUTAGE),
        (HTTPError("url", 503, "unavailable", None, None), ErrorKind.OUTAGE),
        (HTTPError("url", 404, "not found", None, None), ErrorKind.UNKNOWN),
        (BrokenPipeError(), ErrorKind.UNKNOWN),
        (subprocess.TimeoutExpired("ffmpeg", 1), ErrorKind.UNKNOWN),
        (OSError(errno.EIO, "a bad sector"), ErrorKind.UNKNOWN),
        (FileNotFoundError(), ErrorKind.UNKNOWN),
        (DataError("the shard is truncated"), ErrorKind.UNKNOWN),
        (MemoryError(), ErrorKind.RESOURCE),
        (RuntimeError("can't start new thread"), ErrorKind.RESOURCE),
        (OSError(errno.EMFILE, "Too many open files"), ErrorKind.RESOURCE),
        (ConfigError("the data differs"), ErrorKind.DETERMINISTIC),
        (NonFiniteInputError(), ErrorKind.DETERMINISTIC),
    ],
)
def test_cause_of_a_failed_read_decides_its_kind(cause, expected_kind):
    with pytest.raises(KineticError) as raised, report_errors("reading train[0]"):
        raise cause
    assert classify_error(raised.value, is_cluster=True) == expected_kind


@pytest.mark.parametrize(
    ("error", "expected_kind"),
    [
        (TimeoutError(), ErrorKind.UNKNOWN),
        (AssertionError(), ErrorKind.UNKNOWN),
        (DivergenceError(), ErrorKind.DETERMINISTIC),
        (FencedError(), ErrorKind.REFUSAL),
    ],
)
def test_error_of_a_pass_is_unknown_by_default(error, expected_kind):
    assert classify_error(error, is_cluster=True) == expected_kind


@pytest.mark.parametrize(
    ("is_running", "is_pinned", "expected"), [(True, False, False), (False, False, True), (True, True, True)]
)
def test_repeated_error_fails_the_job_unless_a_running_spare_can_try(monkeypatch, is_running, is_pinned, expected):
    async def probe_process(address, timeout_seconds):
        return "responsive" if is_running else None

    spare = WorkerRecord(Member("spare", "address", "other host", 0, is_pinned=is_pinned), None, 0, "")
    monkeypatch.setattr(failures, "probe_process", probe_process)
    monkeypatch.setattr(failures, "add_error_report", lambda *_, **__: {"host"})
    monkeypatch.setattr(failures, "read_workers", lambda _: {"spare": spare})
    monkeypatch.setattr(failures, "read_commit_records", lambda *_: {})
    assert failures.confirm_error(None, mock.Mock(), [1], mock.Mock(host="host")) == expected
