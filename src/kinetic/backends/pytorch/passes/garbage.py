"""Frees the reference cycles that user code creates in its passes, each of which can hold a whole autograd graph.

Python counts objects and not their bytes, and a worker's thresholds allow thousands of passes between collections.
"""

import gc
import math
import time

import psutil

_GROWTH_BYTES_MIN = 64 << 20
_INTERVAL_SECONDS_MIN = 1.0
_INTERVAL_RATIO = 30  # of the time between full collections to their processor time


class GarbageCollector:
    def __init__(self) -> None:
        self._next_check_at, self._resident_bytes = 0.0, math.inf
        self._pass_count, self._is_leaking = 0, False

    def collect_cycles(self) -> None:
        """Call this before each pass. Full collections take long, so they run only after memory has grown.

        The allocator reuses what they free, so they then continue while they find an object for every other pass.
        """
        gc.collect(1)
        self._pass_count += 1
        if time.monotonic() < self._next_check_at:
            return
        start_seconds, resident_bytes = time.thread_time(), _read_resident_bytes()
        self._resident_bytes = min(self._resident_bytes, resident_bytes)
        if self._is_leaking or resident_bytes > self._resident_bytes + _GROWTH_BYTES_MIN:
            self._is_leaking, self._pass_count = 2 * gc.collect() >= self._pass_count, 0
            self._resident_bytes = _read_resident_bytes()
        interval_seconds = max(_INTERVAL_SECONDS_MIN, _INTERVAL_RATIO * (time.thread_time() - start_seconds))
        self._next_check_at = time.monotonic() + interval_seconds


def _read_resident_bytes() -> int:
    return psutil.Process().memory_info().rss


garbage_collector = GarbageCollector()  # one a process, whose standbys share the heap
