"""A data directory's part in a recovery: its epoch and roster, in the file `roster`, and the check of its files."""

import errno
import hashlib
import os
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from contextvars import ContextVar
from functools import lru_cache, reduce
from io import FileIO
from operator import iadd
from pathlib import Path

import msgspec
from msgspec.structs import replace

from kinetic.protocol.lineage import BranchLog
from kinetic.protocol.records import CommitId, Roster, StageState
from kinetic.protocol.recovery.state import DiskState, VersionFile
from kinetic.protocol.version_format import decode_version_state, has_valid_checksum, verify_version
from kinetic.storage.files import write_file

READ_CHUNK_COUNT = ContextVar("READ_CHUNK_COUNT", default=0)  # shows a long disk operation's progress
_CHUNK_BYTES = 4 << 20
_STATE_NAME = "roster"


class DiskStateFile:
    """Blocking and thread-safe.

    No program can set a change time. So a copy of the directory gives the empty file `origin` another one than the
    state records, and a restore in place, as by `rsync -a`, leaves a stage's directory with an earlier modify time.

    A snapshot of a volume restores those times too. So the disk `is_current` only once it was new or has caught up
    in this process, or in the previous one with the same `start_id`, which only a supervisor's memory holds.
    """

    def __init__(self, directory: Path, start_id: str = "") -> None:
        self._path, self._origin_path, self._lock = directory / _STATE_NAME, directory / "origin", threading.Lock()
        state = read_disk_state(directory)
        self.state, self.is_damaged = state or DiskState(), state is None
        statuses = {path: path.stat() for path in directory.glob("versions/*/")}
        restored_paths = [path for path, status in statuses.items() if status.st_mtime_ns != status.st_ctime_ns]
        if self.state.origin_ns and (restored_paths or self.state.origin_ns != self._read_origin_time()):
            self.state = replace(self.state, is_restored=True)
            with suppress(OSError):  # The evidence then remains.
                self._save_state(self.state)
                for path in restored_paths:
                    os.utime(path)
        self._start_id, self.is_current = start_id, bool(start_id) and self.state.start_id == start_id

    @property
    def is_restored(self) -> bool:
        return self.state.is_restored

    def record_origin(self) -> None:
        """Make later copies recognizable, if no earlier write has."""
        with self._lock, suppress(OSError):
            if not (self.state.origin_ns or self.is_damaged):
                self._save_state(self.state)

    def raise_epoch(self, epoch: int) -> DiskState:
        """Return the previous state."""
        with self._lock:
            previous = self.state
            self._write_state(previous.raise_epoch(epoch))
            return previous

    def write_roster(self, roster: Roster, *, is_caught_up: bool = False) -> None:
        with self._lock:
            if not (state := self.state.add_roster(roster, is_caught_up=is_caught_up)):
                raise OSError(f"the roster has epoch {roster.epoch}, but a recovery has set {self.state.epoch}")
            self.is_damaged = False
            self._write_state(state)
            self.is_current |= is_caught_up

    def record_saved_steps(self, epoch: int, saved_steps: dict[int, int]) -> None:
        with self._lock, suppress(OSError):  # A full disk must not keep its worker from the recovery.
            self._write_state(self.state.add_saved_steps(epoch, saved_steps, self._start_id if self.is_current else ""))

    def record_excluded_segment(self, name: str) -> None:
        with self._lock, suppress(OSError):  # A full disk must not keep its worker from the job.
            self._write_state(replace(self.state, excluded_segment=name))

    def record_branch_log(self, stage: int, log: BranchLog) -> None:
        with self._lock, suppress(OSError):  # A full disk must not keep its worker from the job.
            state = replace(self.state, branch_logs=self.state.branch_logs | {stage: log})
            try:
                self._write_state(state)
            finally:
                self.state = replace(self.state, branch_logs=state.branch_logs)

    def _read_origin_time(self) -> int:
        return self._origin_path.stat().st_ctime_ns if self._origin_path.exists() else 0

    def _write_state(self, state: DiskState) -> None:
        if state != self.state and not self.is_damaged:  # Only a new roster may hide the loss of the previous one.
            self._save_state(state)
        else:
            self.state = state

    def _save_state(self, state: DiskState) -> None:
        if not self._origin_path.exists():
            write_file(self._origin_path, b"")
        state = replace(state, origin_ns=self._read_origin_time())
        write_file(self._path, zlib.compress(msgspec.msgpack.encode(state)))
        self.state = state


def read_disk_state(directory: Path) -> DiskState | None:
    """Return None if the file is damaged, which zlib's checksum detects."""
    try:
        return msgspec.msgpack.decode(zlib.decompress((directory / _STATE_NAME).read_bytes()), type=DiskState)
    except FileNotFoundError:
        return DiskState()
    except (OSError, zlib.error):
        return None


def read_newest_versions(
    file_ids: Iterable[tuple[int, CommitId]], get_path: Callable[[int, CommitId], Path]
) -> list[VersionFile]:
    """Return `DiskReport.versions`."""
    versions, verified_stages = [], set()
    for stage, commit_id in sorted(file_ids, reverse=True):
        if stage not in verified_stages and (version := read_version_file(get_path(stage, commit_id))):
            versions.append(VersionFile(stage, commit_id, *version))
            if versions[-1].is_verified:
                verified_stages.add(stage)
    return versions


def read_pins(
    file_ids: Iterable[tuple[int, CommitId]], get_path: Callable[[int, CommitId], Path]
) -> tuple[VersionFile, ...]:
    """Return `DiskReport.pins`."""
    files = (
        VersionFile(stage, commit_id, *version)
        for stage, commit_id in file_ids
        if (version := read_version_file(get_path(stage, commit_id)))
    )
    return tuple(file for file in files if file.can_be_pin)


def read_version_file(path: Path) -> tuple[str, StageState, bool] | None:
    """Return the file's SHA-256, its state and whether it has a checksum, or None if it is missing or damaged."""
    with suppress(OSError):
        status = path.stat()
        return _read_version_file(path, (status.st_ino, status.st_size, status.st_ctime_ns))
    return None


def read_version_state(path: Path) -> StageState | None:
    """Return the file's state without verifying it, or None if the file is missing or visibly damaged."""
    try:
        return result[0] if (result := _read_state(path)) else None
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN):
            return None
        raise


def hash_file(path: Path) -> str:
    """Return the file's SHA-256."""
    digest = hashlib.sha256()
    for chunk in read_chunks(path):
        digest.update(chunk)
    return digest.hexdigest()


def read_chunks(path: Path) -> Iterator[bytes]:
    """A version file is never mapped, since an unreadable sector would then raise SIGBUS instead of `OSError`."""
    with FileIO(path) as file:
        while chunk := file.read(_CHUNK_BYTES):
            yield chunk
            READ_CHUNK_COUNT.set(READ_CHUNK_COUNT.get() + 1)


@lru_cache(1024)  # A recovery that waits asks again and again.
def _read_version_file(path: Path, _signature: tuple[int, int, int]) -> tuple[str, StageState, bool] | None:
    def hash_chunks() -> Iterator[bytes]:
        for chunk in read_chunks(path):
            digest.update(chunk)
            yield chunk

    digest, result = hashlib.sha256(), _read_state(path)
    if result and result[1]:
        result = result if has_valid_checksum(hash_chunks()) else None
    elif result:  # Without a checksum, only its structure can show damage.
        result = verify_version(memoryview(reduce(iadd, hash_chunks(), bytearray())))
    return (digest.hexdigest(), *result) if result else None


def _read_state(path: Path) -> tuple[StageState, bool] | None:
    def read_range(start: int, end: int) -> memoryview:
        start, end = (min(max(offset, 0), byte_count) for offset in (start, end))  # The header may be damaged.
        return memoryview(os.pread(file.fileno(), max(end - start, 0), start))

    with FileIO(path) as file:
        byte_count = os.fstat(file.fileno()).st_size
        return decode_version_state(read_range)
