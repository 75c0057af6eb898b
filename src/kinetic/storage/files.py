"""Durable file operations and advisory locks."""

import ctypes
import fcntl
import os
import secrets
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from io import FileIO
from pathlib import Path
from typing import IO, Self
from weakref import WeakSet, finalize

from kinetic.errors import ConfigError

PARTIAL_SUFFIX = ".partial"
WRITE_BACK_BYTES = 8 << 20
_LOCK_NAME = "lock"
_LIBC = ctypes.CDLL(None, use_errno=True)
_START_WRITE, _COMPLETE_WRITE = 2, 7  # SYNC_FILE_RANGE_WRITE, and that with _WAIT_BEFORE and _WAIT_AFTER


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_directory(directory.parent)


@contextmanager
def open_directory(directory: Path) -> Iterator[Path]:
    """Yield a path, for this process only, that names the same inode even if `directory` is moved or replaced."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        with resolve_error_paths():
            yield Path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)


@contextmanager
def resolve_error_paths() -> Iterator[None]:
    """Make an `OSError` name its file's real path instead of one below a path of `open_directory`."""
    try:
        yield
    except OSError as error:
        if isinstance(error.filename, str | Path):
            error.filename = os.path.realpath(error.filename)
        raise


class DirectoryHandle:
    """Detects that `directory` was moved or replaced. The open descriptor keeps its inode number from being reused."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._descriptor = directory.absolute(), os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        finalize(self, os.close, self._descriptor)

    def require_same_directory(self) -> None:
        if not os.path.samestat(os.fstat(self._descriptor), self._directory.stat()):
            raise FileNotFoundError(f"{self._directory} is no longer the directory that this process has locked")


def write_back_range(descriptor: int, offset: int) -> None:
    """Start writing `WRITE_BACK_BYTES` at `offset` to the device, and wait for everything before it.

    A large file is written in such steps, because one fsync of all of it delays every other fsync on the file system.
    """
    ranges = [(offset, WRITE_BACK_BYTES, _START_WRITE), *([(0, offset, _COMPLETE_WRITE)] if offset else [])]
    for start, length, flags in ranges:
        if _LIBC.sync_file_range(descriptor, ctypes.c_int64(start), ctypes.c_int64(length), flags):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def write_all(descriptor: int, data: bytes | memoryview) -> None:
    view = memoryview(data)
    while view:
        view = view[os.write(descriptor, view) :]


class FileWriter:
    """Writes a new file that replaces `path` atomically, so a hard link to the previous file keeps its contents.

    Another thread may call `close` while a write hangs.
    """

    def __init__(self, path: Path, mode: int = 0o644) -> None:
        self._path, self.partial_path = path, create_partial_path(path)
        self._file = FileIO(os.open(self.partial_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "w")
        self._lock = threading.Lock()
        self._byte_count = 0
        self._is_committed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def write(self, data: bytes | memoryview) -> None:
        view = memoryview(data)
        with self._lock:
            while view:
                byte_count = os.write(
                    self._file.fileno(), view[: WRITE_BACK_BYTES - self._byte_count % WRITE_BACK_BYTES]
                )
                self._byte_count += byte_count
                view = view[byte_count:]
                if self._byte_count % WRITE_BACK_BYTES == 0:
                    offset = self._byte_count - WRITE_BACK_BYTES
                    write_back_range(self._file.fileno(), offset)
                    if offset:  # The kernel reuses these pages for the next range, instead of filling its cache.
                        os.posix_fadvise(self._file.fileno(), 0, offset, os.POSIX_FADV_DONTNEED)

    def commit(self) -> None:
        """Make the file durable under its name."""
        with self._lock:
            os.fsync(self._file.fileno())
            self.partial_path.replace(self._path)
            self._is_committed = True
        sync_directory(self._path.parent)

    def close(self) -> None:
        """Delete the file unless it was committed."""
        with self._lock, self._file:
            if not self._is_committed:
                self.partial_path.unlink(missing_ok=True)


def create_partial_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.{secrets.token_hex(4)}{PARTIAL_SUFFIX}")


def write_file(path: Path, data: bytes | memoryview, *, mode: int = 0o644) -> None:
    """Replace `path` atomically and durably."""
    with FileWriter(path, mode) as writer:
        writer.write(data)
        writer.commit()


def append_record(path: Path, data: bytes) -> int:
    """Return the file's new size. A failed write is undone, since a partial record would corrupt the next one."""
    with FileIO(path, "a") as file:
        size = file.tell()
        try:
            write_all(file.fileno(), data)
        except OSError:
            file.truncate(size)
            raise
    return size + len(data)


def link_file(source_path: Path, path: Path) -> None:
    """Replace `path` atomically and durably with a hard link to `source_path`."""
    with FileIO(source_path) as file:
        os.fsync(file.fileno())
    partial_path = create_partial_path(path)
    partial_path.hardlink_to(source_path)
    try:
        partial_path.replace(path)
    finally:
        partial_path.unlink(missing_ok=True)  # A rename onto another name of the same file does nothing.
    sync_directory(path.parent)


def read_into(descriptor: int, buffer: memoryview, offset: int) -> None:
    while buffer:
        if not (byte_count := os.preadv(descriptor, [buffer], offset)):
            raise OSError(f"the file ends at byte {offset}, {len(buffer)} bytes early")
        buffer, offset = buffer[byte_count:], offset + byte_count


def _close_inherited_locks() -> None:
    """A forked child shares its parent's flock(2) locks, and would hold them after the parent has exited."""
    for file in _lock_files:
        file.close()


_lock_files: WeakSet[FileIO] = WeakSet()
os.register_at_fork(after_in_child=_close_inherited_locks)


def lock_directory(directory: Path, timeout_seconds: float) -> IO[bytes]:
    """Return a file that holds the directory's lock until it is closed. The timeout lets a killed holder exit."""
    path, deadline = directory / _LOCK_NAME, time.monotonic() + timeout_seconds
    while not (file := _lock_file(path)):
        if time.monotonic() > deadline:
            raise ConfigError(f"{directory} is in use by another Kinetic process")
        time.sleep(0.05)
    if os.fstat(file.fileno()).st_nlink == 1:
        return file
    with file:  # A backup made with hard links would share the lock.
        own_file = _lock_file(partial_path := create_partial_path(path))
        assert own_file
        partial_path.replace(path)
        return own_file


def _lock_file(path: Path) -> FileIO | None:
    """Return None if another process holds the lock, or has just replaced the file."""
    file = FileIO(path, "a")
    _lock_files.add(file)
    with suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.path.samestat(os.fstat(file.fileno()), path.stat()):
            return file
    file.close()
    return None


def is_directory_locked(directory: Path) -> bool:
    """Return whether a process holds the lock of `lock_directory`."""
    try:
        with (directory / _LOCK_NAME).open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except FileNotFoundError:
        pass
    return False
