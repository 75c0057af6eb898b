"""Holds buffered bytes in unnamed files, whose pages the kernel may write out and evict.

Nothing here is synced or read after a restart: a replica's senders hold every batch that it holds.
"""

import logging
import mmap
import os
import tempfile
from pathlib import Path
from typing import IO, cast

from kinetic.storage.space import count_unreserved_bytes

_SEGMENT_BYTES = 32 << 20

logger = logging.getLogger(__name__)


class SpillFiles:
    """A segment's disk space is freed when the last view of it is dropped."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._file: IO[bytes] | None = None
        self._view = memoryview(b"")  # the whole of `_file`
        self._offset = 0

    def spill_bytes(self, data: bytes) -> bytes | None:
        """Return a read-only view of a copy of `data` on disk, or None if the disk cannot take it."""
        try:
            if count_unreserved_bytes(self._directory) < len(data):  # Only commits free spilled batches.
                raise OSError("the remaining bytes are reserved for commits")
            if not self._file or self._offset + len(data) > len(self._view):
                self._file = self._start_segment(max(_SEGMENT_BYTES, len(data)))
            start = self._offset
            if os.pwrite(self._file.fileno(), data, start) != len(data):
                raise OSError("short write")
        except OSError as error:
            logger.warning("cannot spill the buffer to %s: %s", self._directory, error)
            return None
        self._offset += len(data) + -len(data) % 64  # keeps arrays aligned
        return cast(bytes, self._view[start : start + len(data)])

    def _start_segment(self, byte_count: int) -> IO[bytes]:
        if self._file:
            self._file.close()
            self._file = None
        file = tempfile.TemporaryFile(dir=self._directory, buffering=0)  # noqa: SIM115 (open until the next segment)
        file.truncate(byte_count)
        self._view, self._offset = memoryview(mmap.mmap(file.fileno(), byte_count, access=mmap.ACCESS_READ)), 0
        return file
