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
from kinetic.protocol.records import Commit, CommitId, CommitRecord, History, get_commit_record_key
from kinetic.protocol.rollback import create_restored_record, get_position, get_restore_id
from kinetic.protocol.stage.pins import add_commit
from kinetic.protocol.version_format import compute_checksum, decode_version
from kinetic.runtime.access import read_control, report_fork
from kinetic.runtime.storage.disk import DiskReader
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
                if get_position(stored) >= get_position(known):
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
        try:
            data = np.memmap(DiskReader(self._directory.parent).get_version_path(stage, commit_id), mode="c").data
            sha256, state = compute_checksum(data), decode_version(data)[0]
        except Exception:  # The file is missing or damaged.
            return create_restored_record(stored, known, is_commit_unconfirmed=is_unconfirmed)
        locations = dict.fromkeys([known.leader.worker_id, *(known.commit.locations if known.commit else ())])
        record = add_commit(stage, known, Commit(commit_id, sha256, tuple(locations), state), None)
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


def _switch_branch(store: Store, stage: int, stored: CommitRecord, revision: int, known: CommitRecord) -> bool:
    """Replace `stored` with `known` if their fork is accepted. Return False if `revision` is outdated."""
    control, history = read_control(store)[0], get_history(known)
    if not is_fork_accepted(control, stage, history):
        return True
    value = msgspec.msgpack.encode(create_restored_record(stored, known))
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
