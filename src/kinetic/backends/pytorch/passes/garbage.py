"""Frees the reference cycles that user code creates in its passes, each of which can hold a whole autograd graph.

Python counts objects and not their bytes, and a worker's thresholds allow thousands of passes between collections.
"""

import gc
import math
import time

import psutil

from kinetic.resources import release_free_memory

_GROWTH_BYTES_MIN = 64 << 20
_READ_INTERVAL_SECONDS = 0.02  # of the resident size
_INTERVAL_SECONDS_MIN = 1.0
_INTERVAL_RATIO = 30  # of the time between full collections to their processor time
_FUTILE_COUNT_MAX = 3  # of consecutive collections that free little memory, after which growth waits for the interval


class GarbageCollector:
    def __init__(self) -> None:
        self._next_check_at, self._next_read_at, self._resident_bytes = 0.0, 0.0, math.inf
        self._pass_count, self._is_leaking, self._futile_count = 0, False, 0

    def collect_cycles(self) -> None:
        """Call this before each pass. Full collections take long, so they run only after memory has grown.

        They follow each growth at once while they free memory, and continue at intervals while they find an object for
        every other pass, which may hold the memory of a GPU.
        """
        gc.collect(1)
        self._pass_count += 1
        is_due = (now := time.monotonic()) >= self._next_check_at
        if not is_due and (self._futile_count >= _FUTILE_COUNT_MAX or now < self._next_read_at):
            return
        self._next_read_at = now + _READ_INTERVAL_SECONDS
        start_seconds, resident_bytes = time.thread_time(), _read_resident_bytes()
        self._resident_bytes = min(self._resident_bytes, resident_bytes)
        has_grown = resident_bytes > self._resident_bytes + _GROWTH_BYTES_MIN
        if has_grown and self._futile_count >= _FUTILE_COUNT_MAX and not self._is_leaking:
            self._collect_all(releases_memory=False)  # Trimmed pages would fault in again, and count as new growth.
            if self._is_leaking:
                self._resident_bytes = 0  # so that the next check measures what the cycles hold
        elif has_grown:
            release_free_memory()  # so that the resident size shows what the collection frees
            resident_bytes = _read_resident_bytes()
            self._collect_all(releases_memory=True)
            is_futile = resident_bytes - self._resident_bytes < _GROWTH_BYTES_MIN / 4
            self._futile_count = self._futile_count + 1 if is_futile else 0
        elif not is_due:
            return
        elif self._is_leaking:
            self._collect_all(releases_memory=False)
        interval_seconds = max(_INTERVAL_SECONDS_MIN, _INTERVAL_RATIO * (time.thread_time() - start_seconds))
        self._next_check_at = time.monotonic() + interval_seconds

    def _collect_all(self, *, releases_memory: bool) -> None:
        self._is_leaking, self._pass_count = 2 * gc.collect() >= self._pass_count, 0
        if releases_memory:
            release_free_memory()
        self._resident_bytes = _read_resident_bytes()


def _read_resident_bytes() -> int:
    return psutil.Process().memory_info().rss


garbage_collector = GarbageCollector()  # one a process, whose standbys share the heap
