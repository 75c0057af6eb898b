"""The bytes of a version file while other processes pull them."""

import os
import threading
from collections.abc import Iterable
from io import FileIO
from pathlib import Path
from typing import NamedTuple, Self

from kinetic.network.framing import allocate_buffer
from kinetic.protocol.records import CommitId
from kinetic.storage.files import read_into
from kinetic.storage.transfer import CHUNK_BYTES, TransferError


class SourceFile:
    """An open file that no longer changes. Its methods block, and are thread-safe."""

    def __init__(self, file: FileIO, temporary_path: Path | None = None) -> None:
        self._file, self._temporary_path = file, temporary_path
        self.linkable_path = temporary_path  # a hard link to it can become this worker's copy
        self._lock = threading.Lock()
        self.byte_count = os.fstat(file.fileno()).st_size

    @classmethod
    def open(cls, path: Path) -> Self:
        return cls(FileIO(path))

    @classmethod
    def create(cls, path: Path | None, parts: Iterable[memoryview], cached_file: FileIO | None = None) -> Self:
        """Write `parts` to the page cache of a temporary file at `path`, or without `path` to anonymous memory.

        The cached pages of `cached_file` are freed at the same pace. Reusing them is several times faster than touching
        other memory of a virtual machine (journal/transport.md).
        """
        source = cls(FileIO(path or os.memfd_create("snapshot"), "x+"), path)
        try:
            for part in parts:
                while part:
                    if cached_file and source.byte_count % CHUNK_BYTES == 0:
                        os.posix_fadvise(cached_file.fileno(), source.byte_count, CHUNK_BYTES, os.POSIX_FADV_DONTNEED)
                    byte_count = os.write(source._file.fileno(), part[: CHUNK_BYTES - source.byte_count % CHUNK_BYTES])
                    source.byte_count += byte_count
                    part = part[byte_count:]
        except BaseException:
            source.close()
            raise
        return source

    def read_chunk(self, offset: int) -> memoryview:
        if not 0 <= offset < self.byte_count:
            raise TransferError(f"offset {offset} is outside a file of {self.byte_count} bytes")
        chunk = allocate_buffer(min(CHUNK_BYTES, self.byte_count - offset))
        with self._lock:
            if self._file.closed:
                raise TransferError("the snapshot was released")
            read_into(self._file.fileno(), chunk, offset)
        return chunk

    def close(self) -> None:
        with self._lock:
            self._file.close()
        if self._temporary_path:
            self._temporary_path.unlink(missing_ok=True)


class Snapshot(NamedTuple):
    """A version that is being committed. One that fits in a chunk is held as `bytes` and sent with the request."""

    stage: int
    id: CommitId
    content: bytes | SourceFile
    sha256: str | None = None  # if it is already known
