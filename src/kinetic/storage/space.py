"""The disk space that is reserved for commits. Spilled buffers and advance pins may use only the rest."""

import asyncio
import errno
import math
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_RESERVED_BYTES_MAX = 4 << 30  # a smaller disk reserves a quarter of its size
_WRITE_ERROR_SECONDS = 60.0  # for how long a disk counts as low on space after a write has found none


def count_unreserved_bytes(directory: Path) -> int:
    """Return the free bytes of the disk of `directory` less the reserve, which may be negative."""
    usage = shutil.disk_usage(directory)
    return usage.free - min(usage.total // 4, _RESERVED_BYTES_MAX)


class SpaceMonitor:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._unreserved_bytes, self._failed_at = 0, -math.inf

    @property
    def is_low(self) -> bool:
        """Whether the reserve is in use, or a write has recently found no space. It does not block."""
        return self._unreserved_bytes < 0 or time.monotonic() - self._failed_at < _WRITE_ERROR_SECONDS

    @contextmanager
    def record_write_errors(self) -> Iterator[None]:
        """A quota does not show in the free space, and a version may be larger than the reserve."""
        try:
            yield
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                self._failed_at = time.monotonic()
            raise

    async def measure_periodically(self, period_seconds: float) -> None:
        while True:
            with suppress(OSError):  # The worker's writes report a failing disk.
                self._unreserved_bytes = await asyncio.to_thread(count_unreserved_bytes, self._directory)
            await asyncio.sleep(period_seconds)
