"""The newest acknowledged commit record of each stage that this worker has led, in `commit-records/STAGE`.

A store that is restored from a backup names versions that the disks have since deleted. These files bring it forward.
They are written and synced on a thread of their own, so a slow or full disk delays no commit.
"""

import logging
import zlib
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from kinetic.protocol.commit_history import ForkError, extend_history, get_history, has_forked, is_fork_accepted
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.records import Commit, CommitId, CommitRecord, History, get_commit_record_key
from kinetic.protocol.rollback import create_restored_record, get_position, get_restore_id
from kinetic.protocol.stage.pins import add_commit
from kinetic.protocol.version_format import compute_checksum, decode_version
from kinetic.runtime.access import read_control, report_fork
from kinetic.runtime.storage.disk import Disk, DiskReader
from kinetic.runtime.storage.files import create_directory, resolve_error_paths, write_file
from kinetic.runtime.storage.store import Store

logger = logging.getLogger(__name__)


class CommitRecordFiles:
    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "commit-records"
        self._thread = ThreadPoolExecutor(1, "commit records")
        self._writes: dict[int, Future[None]] = {}  # the newest of each stage
        self._commit_records: dict[int, CommitRecord] = {}
        for path in self._directory.glob("[0-9][0-9][0-9][0-9]"):
            with suppress(OSError, zlib.error):  # zlib's checksum detects a file that a power loss has damaged
                data = zlib.decompress(path.read_bytes())
                self._commit_records[int(path.name)] = msgspec.msgpack.decode(data, type=CommitRecord)

    @property
    def is_idle(self) -> bool:
        return all(write.done() for write in self._writes.values())

    def list_commit_ids(self) -> list[tuple[int, CommitId]]:
        return [(stage, record.commit.id) for stage, record in self._commit_records.copy().items() if record.commit]

    def get_history(self, stage: int) -> History:
        return get_history(self._commit_records.get(stage))

    def has_longer_branch(self, stage: int, stored: CommitRecord) -> bool:
        known = self._commit_records.get(stage)
        return has_forked(get_history(known), get_history(stored)) and _get_progress(known) > _get_progress(stored)

    def save_commit_record(self, stage: int, commit_record: CommitRecord) -> None:
        """Start writing `commit_record`, which the store has acknowledged. It does not block."""
        if has_forked(self.get_history(stage), get_history(commit_record)):
            return
        if get_position(commit_record) >= get_position(self._commit_records.get(stage)):
            self._commit_records[stage] = commit_record
            if stage in self._writes:
                self._writes[stage].cancel()
            self._writes[stage] = self._thread.submit(self._write_file, stage)

    def archive_commit_record(self, stage: int, stored: History, directory: Path) -> None:
        """Move the record of `stage` to `directory` if it has forked from `stored`."""
        if has_forked(self.get_history(stage), stored):
            with suppress(FileNotFoundError):
                self._thread.submit((self._directory / f"{stage:04d}").replace, directory / "commit-record").result()
            self._commit_records.pop(stage, None)

    def repair_store(self, store: Store) -> None:
        """Write each commit record to `store` if that holds an older one, or the shorter branch of an accepted fork."""
        for stage, known in self._commit_records.copy().items():
            key = get_commit_record_key(stage)
            while True:
                value, revision = store.get_records([key]).get(key, (None, 0))
                stored = msgspec.msgpack.decode(value, type=CommitRecord) if value else None
                if stored and has_forked(get_history(stored), get_history(known)):
                    if not self.has_longer_branch(stage, stored) or _switch_branch(
                        store, stage, stored, revision, known
                    ):
                        break
                    continue
                if get_position(stored) >= get_position(known) and not _confirms_commit(known, stored):
                    break
                if store.swap_record(key, revision, msgspec.msgpack.encode(self._restore_record(stage, stored, known))):
                    logger.warning(
                        "The store was older than the disks, so stage %d's commit record was restored.", stage
                    )

    def _restore_record(
        self, stage: int, stored: CommitRecord | None, known: CommitRecord, *, is_unconfirmed: bool = False
    ) -> CommitRecord:
        """Include this leader's later versions, which the store may have acknowledged just before the leader died."""
        term, number = get_position(known)[0]
        commit_id = CommitId(known.term, number + 1 if term == known.term else 1)
        locations = dict.fromkeys([known.leader.worker_id, *(known.commit.locations if known.commit else ())])
        if not (commit := _read_commit(DiskReader(self._directory.parent), stage, commit_id, tuple(locations))):
            return create_restored_record(stored, known, is_commit_unconfirmed=is_unconfirmed)
        record = add_commit(stage, known, commit, None)
        record = replace(record, history=extend_history(known, commit_id, None))
        return self._restore_record(stage, stored, record, is_unconfirmed=True)

    def _write_file(self, stage: int) -> None:
        data = zlib.compress(msgspec.msgpack.encode(self._commit_records[stage]), 1)
        try:
            with resolve_error_paths():
                create_directory(self._directory)
                write_file(self._directory / f"{stage:04d}", data)
        except OSError as error:
            logger.warning("cannot keep a copy of the commit record: %s", error)


def switch_to_disk_branch(store: Store, stage: int, disk: Disk) -> None:
    """Continue from the version files on `disk` if they are the longer branch of an accepted fork.

    That branch's last leader, which has its commit record, may be lost.
    """
    key, history = get_commit_record_key(stage), disk.get_history(stage)
    while record := store.get_records([key]).get(key):
        stored = msgspec.msgpack.decode(record.value, type=CommitRecord)
        if not has_forked(history, get_history(stored)) or not is_fork_accepted(read_control(store)[0], stage, history):
            return
        known = _rebuild_longer_branch(disk, stage, history, stored)
        if not known or _switch_branch(
            store, stage, stored, record.revision, known, is_unconfirmed=known.is_commit_unconfirmed
        ):
            return


def _rebuild_longer_branch(disk: Disk, stage: int, history: History, stored: CommitRecord) -> CommitRecord | None:
    """Return a record of the newest version on `disk`, unless `stored` has saved as many steps as `history`."""
    commit_ids = sorted(commit_id for file_stage, commit_id in disk.list_version_ids() if file_stage == stage)
    commits = list(filter(None, (_read_commit(disk, stage, commit_id, (disk.worker_id,)) for commit_id in commit_ids)))
    acknowledged_id = CommitId(history[-1].term, history[-1].number)
    first = next((commit for commit in commits if commit.id >= acknowledged_id), None)
    if not first or (first.state.step, first.state.sequence) <= _get_progress(stored):
        return None
    newest_id = commits[-1].id
    record = CommitRecord(newest_id.term, stored.leader, history=history)
    for commit in commits:
        record = add_commit(stage, record, commit, None)
        # If the file of a cut is deleted, `add_commit` takes the next version for its pin.
        pins = tuple(pin for pin in record.pins if len(decode_ids(pin.state.applied)) == pin.state.pinned_cut)
        record = replace(record, pins=pins)
    return replace(
        record, history=extend_history(record, newest_id, None), is_commit_unconfirmed=newest_id > acknowledged_id
    )


def _read_commit(disk: DiskReader, stage: int, commit_id: CommitId, locations: tuple[str, ...]) -> Commit | None:
    try:
        data = np.memmap(disk.get_version_path(stage, commit_id), mode="c").data
        return Commit(commit_id, compute_checksum(data), locations, decode_version(data)[0])
    except Exception:  # The file is missing or damaged.
        return None


def _confirms_commit(known: CommitRecord, stored: CommitRecord | None) -> bool:
    """Return whether `known` is the acknowledged record of a commit that `stored` has only recovered from its file."""
    restore_id = get_restore_id(stored) if stored and stored.is_commit_unconfirmed else None
    return restore_id is not None and restore_id.commit_id == get_position(known)[0]


def _switch_branch(
    store: Store, stage: int, stored: CommitRecord, revision: int, known: CommitRecord, *, is_unconfirmed: bool = False
) -> bool:
    """Replace `stored` with `known` if their fork is accepted. Return False if `revision` is outdated."""
    control, history = read_control(store)[0], get_history(known)
    if not is_fork_accepted(control, stage, history):
        return True
    value = msgspec.msgpack.encode(create_restored_record(stored, known, is_commit_unconfirmed=is_unconfirmed))
    if not store.swap_record(get_commit_record_key(stage), revision, value):
        return False
    logger.warning(
        "Stage %d continues from its longer branch, which has saved step %d.", stage, _get_progress(known)[0]
    )
    if stored.term > control.resumed_terms.get(stage, 0) and not get_restore_id(stored):
        # Running replicas already hold batches and weights of the other branch.
        report_fork(store, ForkError(stage, history, get_history(stored)))
    return True


def _get_progress(record: CommitRecord | None) -> tuple[int, int]:
    return (record.commit.state.step, record.commit.state.sequence) if record and record.commit else (-1, 0)
