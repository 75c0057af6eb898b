"""Each data directory keeps a copy of the job record in `job.json`, which a store that has lost it gets back."""

import logging
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from kinetic.errors import DataError, FencedError
from kinetic.job.access import read_stop_ids, update_control
from kinetic.job.fenced_store import FencedStore, treat_rejection_as_outage
from kinetic.job.record import Job, decode_job, read_job
from kinetic.job.recovery.rollback import read_roster
from kinetic.network.addresses import parse_store_url
from kinetic.protocol.records import JOB_KEY, Control
from kinetic.protocol.recovery.late_disks import has_missed_restart
from kinetic.storage.disk_state import read_disk_state
from kinetic.storage.files import write_file
from kinetic.storage.store import GuardedStore, Store

_COPY_NAME = "job.json"
_RETRY_SECONDS = 0.1

logger = logging.getLogger(__name__)


def save_job_copy(store: Store, directory: Path) -> None:
    """A worker with a full disk can still train, so a thread repeats a failed write for as long as the worker runs."""
    data, path = store.get_records([JOB_KEY])[JOB_KEY].value, directory / _COPY_NAME

    def write_until_saved() -> None:
        while _write_copy(path, data):
            time.sleep(_RETRY_SECONDS)

    if error := _write_copy(path, data):
        logger.warning("cannot keep a copy of the job record yet: %s", error)
        threading.Thread(target=write_until_saved, name="job copy", daemon=True).start()


def _write_copy(path: Path, data: bytes) -> OSError | None:
    try:
        if not path.exists() or path.read_bytes() != data:
            write_file(path, data)
    except OSError as error:
        return error
    return None


@treat_rejection_as_outage()
def restore_job_record(
    unfenced_store: GuardedStore, directories: Iterable[Path], store_url: str | None, *, known_record: bytes = b""
) -> None:
    """Write the newest copy to a store that has no job, or the same run before its last resume.

    The copies are those in `directories`, and the `known_record` in the caller's memory. A directory that has missed
    the store's last recovery does not count, since its resume may belong to a history that the job has left.
    """
    copies = {known_record: decode_job(known_record)} if known_record else {}
    roster = read_roster(unfenced_store) if unfenced_store.get_records([JOB_KEY]) else None
    for directory in directories:
        if (state := read_disk_state(directory)) and has_missed_restart(state.roster, roster):
            continue
        with suppress(OSError, DataError):
            if (data := (directory / _COPY_NAME).read_bytes()) not in copies:
                copies[data] = decode_job(data)
    while True:  # Another machine may write an older copy meanwhile.
        stored, revision = read_job(unfenced_store)
        if not (newer := [data for data, job in copies.items() if _is_replacement(job, stored, store_url)]):
            return
        newest = max(newer, key=lambda data: copies[data].resumed_at)
        if stored:  # First, or a process could read the resume's job record with the stop that preceded it.
            with suppress(FencedError):  # The job record has changed, so the swap fails too.
                store = FencedStore(unfenced_store, stored, is_worker=True)
                if update_control(store, partial(_clear_earlier_stop, store, copies[newest])).is_stopped:
                    store.confirm_stop(copies[newest].resume_id)
        if unfenced_store.swap_record(JOB_KEY, revision, newest):
            logger.warning("The store had lost the job record or its last resume, which a data directory has restored.")
            return


def _clear_earlier_stop(store: Store, job: Job, control: Control) -> Control:
    """Keep only a stop that the operator has requested after the last resume of `job`."""
    is_stopped = control.is_stopped and not read_stop_ids(store).issubset(job.ended_stop_ids)
    return replace(control, is_stopped=is_stopped, failure=None)


def _is_replacement(job: Job, stored: Job | None, store_url: str | None) -> bool:
    if stored:
        return job.run_id == stored.run_id and job.resumed_at > stored.resumed_at
    # Another name asks for a new job, which refuses the directories of `job`.
    return _get_name(job.config.cluster.store) == _get_name(store_url)


def _get_name(store_url: str | None) -> str | None:
    return parse_store_url(store_url).job_name if store_url else None
