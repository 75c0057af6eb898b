"""Detects damaged records in a run directory's store, whose files have no checksums."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from kinetic.errors import DataError
from kinetic.protocol.records import (
    COMMIT_RECORD_PREFIX,
    CONTROL_KEY,
    JOB_KEY,
    WORKER_PREFIX,
    Commit,
    CommitRecord,
    Control,
    WorkerRecord,
    get_commit_record_key,
)
from kinetic.protocol.rollback import find_acknowledged_id
from kinetic.protocol.version_format import compute_checksum, decode_version
from kinetic.runtime.access import STORE_NAME, WORKERS_NAME
from kinetic.runtime.job import BACKUP_REMEDY, decode_job
from kinetic.runtime.storage.commit_record_files import CommitRecordFiles
from kinetic.runtime.storage.commit_record_rebuild import rebuild_commit_record
from kinetic.runtime.storage.disk import DiskReader
from kinetic.runtime.storage.embedded_store import get_key_directory
from kinetic.runtime.storage.store import Store

_TYPES_BY_PREFIX = {CONTROL_KEY: Control, COMMIT_RECORD_PREFIX: CommitRecord, WORKER_PREFIX: WorkerRecord}


def require_decodable_records(store: Store, run_directory: Path) -> None:
    """The job record is first, since its format version covers the others."""
    for key, record in sorted(store.list_records("").items(), key=lambda item: item[0] != JOB_KEY):
        record_type = next((item for prefix, item in _TYPES_BY_PREFIX.items() if key.startswith(prefix)), Any)
        try:
            if key == JOB_KEY:
                decode_job(record.value, _describe_record(run_directory, key))
            else:
                msgspec.msgpack.decode(record.value, type=record_type)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise _create_error(run_directory, key, f"{type(error).__name__}: {error}") from error


def require_matching_states(store: Store, run_directory: Path) -> None:
    """A leader takes its ledgers from the commit record, so they must equal those in the verified version file."""
    disks = [DiskReader(directory) for directory in (run_directory / WORKERS_NAME).glob("*")]
    for key, record in store.list_records(COMMIT_RECORD_PREFIX).items():
        stage = int(key.removeprefix(COMMIT_RECORD_PREFIX))
        for commit in msgspec.msgpack.decode(record.value, type=CommitRecord).list_versions():
            for path in (disk.get_version_path(stage, commit.id) for disk in disks):
                if path.exists() and _has_other_state(path, commit):
                    raise _create_error(run_directory, key, f"its state differs from that in {path}")


def _has_other_state(path: Path, commit: Commit) -> bool:
    with suppress(Exception):  # The file is damaged, which the leader that loads it reports.
        data = np.memmap(path, mode="c").data
        return decode_version(data)[0] != commit.state and compute_checksum(data) == commit.sha256
    return False


def _create_error(run_directory: Path, key: str, reason: str) -> DataError:
    remedy = "Move it out of the run directory and run `kinetic train`, which rebuilds what the run needs of it."
    directories = list((run_directory / WORKERS_NAME).glob("*"))
    versions = [version for directory in directories for version in DiskReader(directory).list_version_ids()]
    copied_keys = {
        get_commit_record_key(stage)
        for directory in directories
        for stage, commit_id in CommitRecordFiles(directory).list_commit_ids()
        if commit_id >= find_acknowledged_id(file_id for file_stage, file_id in versions if file_stage == stage)
    }
    is_uncopied_commit = key.startswith(COMMIT_RECORD_PREFIX) and key not in copied_keys
    if is_uncopied_commit and not rebuild_commit_record(directories, int(key.removeprefix(COMMIT_RECORD_PREFIX))):
        remedy = BACKUP_REMEDY
    return DataError(f"{_describe_record(run_directory, key)} is damaged ({reason}). {remedy}")


def _describe_record(run_directory: Path, key: str) -> str:
    return f"the record in {get_key_directory(run_directory / STORE_NAME, key)}"
