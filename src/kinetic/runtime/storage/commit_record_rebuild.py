"""Rebuilds a run directory's lost commit record from its version files, since releases up to 0.3.0 kept no copy.

A stage's newest file is its last acknowledged commit or a child of it, so continuing from it loses no saved step.
"""

import logging
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from kinetic.protocol.records import Commit, CommitRecord, Member, StageState, get_commit_record_key
from kinetic.protocol.rollback import create_restored_record
from kinetic.protocol.version_format import compute_checksum, decode_version
from kinetic.runtime.storage.commit_record_files import CommitRecordFiles
from kinetic.runtime.storage.disk import DiskReader, read_identity
from kinetic.runtime.storage.store import Store

logger = logging.getLogger(__name__)


def rebuild_commit_record(directories: list[Path], stage: int) -> CommitRecord | None:
    """Return None if a disk has a copy of the record, or unless most copies of the newest file are valid and equal."""
    if any(stage in dict(CommitRecordFiles(directory).list_commit_ids()) for directory in directories):
        return None
    disks = {identity.worker_id: DiskReader(path) for path in directories if (identity := read_identity(path))}
    file_ids = [item for disk in disks.values() for file_stage, item in disk.list_version_ids() if file_stage == stage]
    if not (commit_id := max(file_ids, default=None)):
        return None
    holders: dict[tuple[str, StageState], list[str]] = defaultdict(list)
    for worker_id, disk in disks.items():
        with suppress(Exception):  # The copy is missing or damaged.
            data = np.memmap(disk.get_version_path(stage, commit_id), mode="c").data
            holders[compute_checksum(data), decode_version(data)[0]].append(worker_id)
    for (sha256, state), worker_ids in holders.items():
        if 2 * len(worker_ids) > file_ids.count(commit_id):
            leader = Member(worker_ids[0], "127.0.0.1:0", "", 0)  # No process listens on port 0.
            return CommitRecord(commit_id.term, leader, Commit(commit_id, sha256, tuple(worker_ids), state))
    return None


def rebuild_missing_records(store: Store, directories: list[Path], stage_count: int) -> None:
    """`directories` are all data directories of the run, and no worker is running."""
    for stage in range(stage_count):
        key = get_commit_record_key(stage)
        if not store.get_records([key]) and (commit_record := rebuild_commit_record(directories, stage)):
            store.swap_record(key, 0, msgspec.msgpack.encode(create_restored_record(None, commit_record)))
            logger.warning("Stage %d's commit record was missing, and was rebuilt from its newest version file.", stage)
