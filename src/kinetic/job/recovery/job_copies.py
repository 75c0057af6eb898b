"""Each data directory keeps a copy of the job record in `job.json`, which a store that has lost it gets back."""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from kinetic.errors import DataError
from kinetic.job.access import update_control
from kinetic.job.record import Job, decode_job, read_job
from kinetic.network.addresses import parse_store_url
from kinetic.protocol.records import JOB_KEY
from kinetic.storage.files import write_file
from kinetic.storage.store import Store

_COPY_NAME = "job.json"

logger = logging.getLogger(__name__)


def save_job_copy(store: Store, directory: Path) -> None:
    data, path = store.get_records([JOB_KEY])[JOB_KEY].value, directory / _COPY_NAME
    try:
        if not path.exists() or path.read_bytes() != data:
            write_file(path, data)
    except OSError as error:  # A worker with a full disk can still train.
        logger.warning("cannot keep a copy of the job record: %s", error)


def restore_job_record(unfenced_store: Store, directories: Iterable[Path], store_url: str | None) -> None:
    """Write the newest copy in `directories` to a store that has no job, or the same run before its last resume."""
    copies: dict[bytes, Job] = {}
    for directory in directories:
        with suppress(OSError, DataError):
            if (data := (directory / _COPY_NAME).read_bytes()) not in copies:
                copies[data] = decode_job(data)
    stored, revision = read_job(unfenced_store)
    if stored:
        newer = [
            data for data, job in copies.items() if job.run_id == stored.run_id and job.resumed_at > stored.resumed_at
        ]
    else:  # Another name asks for a new job, which refuses these directories.
        newer = [data for data, job in copies.items() if _get_name(job.config.cluster.store) == _get_name(store_url)]
    if newer and unfenced_store.swap_record(JOB_KEY, revision, max(newer, key=lambda data: copies[data].resumed_at)):
        logger.warning("The store had lost the job record or its last resume, which a data directory has restored.")
        if stored:
            update_control(unfenced_store, lambda control: replace(control, is_stopped=False, failure=None))


def _get_name(store_url: str | None) -> str | None:
    return parse_store_url(store_url).job_name if store_url else None
