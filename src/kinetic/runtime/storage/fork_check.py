"""Compares the commits that a data directory knows with the store, and fails the job if a stage has forked."""

import logging

import msgspec

from kinetic.protocol.commit_history import ForkError, find_common_id, get_history, is_fork_accepted, is_prefix
from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.protocol.rollback import get_position
from kinetic.runtime.access import read_control, report_fork
from kinetic.runtime.storage.commit_record_files import CommitRecordFiles, switch_to_disk_branch
from kinetic.runtime.storage.disk import Disk
from kinetic.runtime.storage.store import Store

logger = logging.getLogger(__name__)


def reconcile_store(disk: Disk, commit_records: CommitRecordFiles, store: Store) -> None:
    """Repair older records and report new forks. After a resume, keep the longer branch and archive the other."""
    for stage in disk.list_history_stages():
        if not is_prefix(disk.get_history(stage), commit_records.get_history(stage)):
            switch_to_disk_branch(store, stage, disk)
    commit_records.repair_store(store)
    known_stages = {*disk.list_history_stages(), *(stage for stage, _ in commit_records.list_commit_ids())}
    stages = {get_commit_record_key(stage): stage for stage in sorted(known_stages)}
    for key, record in (store.get_records(list(stages)) if stages else {}).items():
        stage, stored = stages[key], msgspec.msgpack.decode(record.value, type=CommitRecord)
        if not (known := disk.find_forked_history(stage, get_history(stored))):
            continue
        if not is_fork_accepted(read_control(store)[0], stage, known):
            report_fork(store, ForkError(stage, known, get_history(stored)))
        elif not commit_records.has_longer_branch(stage, stored):
            common_id = find_common_id(known, get_history(stored))
            directory = disk.archive_branch(stage, known, get_position(stored)[0], common_id)
            commit_records.archive_commit_record(stage, get_history(stored), directory)
            logger.warning("Stage %d continues without the branch that is kept in %s.", stage, directory.resolve())
