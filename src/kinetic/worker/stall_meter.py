"""Measures the time in which a worker process wanted to run and did not, for its `LagDetector`."""

import math
import os
import time
from contextlib import suppress

from kinetic.protocol.lag import LagDetector

_TIMER_SLACK_SECONDS = 0.0015  # uvloop's timers count whole milliseconds
_AVERAGE_SECONDS = 0.25
_GAP_SECONDS_MIN, _LOCK_HOLDER_SHARE_MIN = 0.004, 2 / 3
_BUSY_SHARE_MIN = 0.25  # so that a few late timers are no contention for a process that mostly sleeps


class StallMeter:
    """A stall is wall time that neither the process's processor time nor a wait for events explains.

    A timer bounds each wait. The control thread cannot see whether a pass on another thread waits for a core or for
    a device, so the kernel's count of that thread's time on the run queue decides.

    Without such passes, other threads explain a long gap only if they ran for most of it, as a holder of the
    interpreter lock does. Twenty idle threads use 3 ms of processor time just to stop and to continue.
    """

    def __init__(self, detector: LagDetector) -> None:
        self._detector = detector
        self.stall_seconds = 0.0  # so far
        self.idle_until = math.inf  # until when the control thread may wait for events
        self._measured_at, self._process_seconds = time.monotonic(), time.process_time()
        self._thread_seconds, self._has_pass_thread = time.thread_time(), False
        self._schedstat: int | None = None  # the descriptor of the pass thread's file
        self._queued_seconds = 0.0  # that thread's time on the run queue that is accounted for
        self._unused_seconds: float | None = None  # wall time without processor time in its running pass
        self._sampled = self._measured_at, self._process_seconds, 0.0
        self._stall_share = 0.0

    def watch_thread(self, native_id: int) -> None:
        with suppress(FileNotFoundError):  # The kernel may lack CONFIG_SCHED_INFO.
            self._schedstat = os.open(f"/proc/self/task/{native_id}/schedstat", os.O_RDONLY)

    def start_pass(self) -> None:
        """The watched thread starts a pass."""
        self._has_pass_thread = True
        self.measure_stall()
        self._queued_seconds, self._unused_seconds = self._read_queued_seconds(), 0.0

    def finish_pass(self) -> None:
        self.measure_stall()
        self._unused_seconds = None

    def measure_stall(self) -> None:
        now, process_seconds, thread_seconds = time.monotonic(), time.process_time(), time.thread_time()
        seconds, used_seconds = now - self._measured_at, process_seconds - self._process_seconds
        own_seconds, self._thread_seconds = thread_seconds - self._thread_seconds, thread_seconds
        if not self._has_pass_thread and (gap_seconds := seconds - own_seconds) > _GAP_SECONDS_MIN:
            is_lock_held = used_seconds - own_seconds > _LOCK_HOLDER_SHARE_MIN * gap_seconds
            used_seconds = used_seconds if is_lock_held else own_seconds
        idle_seconds = self.idle_until - self._measured_at
        if idle_seconds <= 0:
            stall_seconds = seconds - used_seconds
        elif (late_seconds := seconds - idle_seconds) > _TIMER_SLACK_SECONDS:  # On average it began in mid-wait.
            stall_seconds = min(seconds - used_seconds, late_seconds + min(late_seconds, idle_seconds / 2))
        else:
            stall_seconds = 0.0
        if self._unused_seconds is not None:  # The process's own threads may have had the core.
            self._unused_seconds += seconds - used_seconds
            queued_seconds = min(self._read_queued_seconds() - self._queued_seconds, self._unused_seconds, seconds)
            stall_seconds = max(stall_seconds, queued_seconds, 0.0)
            self._queued_seconds += max(0.0, queued_seconds)
            self._unused_seconds -= stall_seconds
        stall_seconds = max(0.0, stall_seconds)
        self._measured_at, self._process_seconds = now, process_seconds
        self.stall_seconds += stall_seconds
        self._detector.record_stall(now, seconds, stall_seconds)

    def sample_contention(self) -> float:
        """Return `ProcessLoad.contention`. It rises slowly and falls at once, so that past lag hides no other."""
        previous, self._sampled = self._sampled, (self._measured_at, self._process_seconds, self.stall_seconds)
        seconds, used_seconds, stall_seconds = (new - old for new, old in zip(self._sampled, previous, strict=True))
        seconds = max(seconds, 1e-6)
        stall_share, weight = stall_seconds / seconds, 1 - math.exp(-seconds / _AVERAGE_SECONDS)
        self._stall_share = min(stall_share, self._stall_share + weight * (stall_share - self._stall_share))
        busy_share = max(min(1.0, used_seconds / seconds), _BUSY_SHARE_MIN * (1 - stall_share), 0.01)
        return 1 + self._stall_share / busy_share

    def _read_queued_seconds(self) -> float:
        if self._schedstat is not None:
            with suppress(ProcessLookupError):  # The thread ends when a pass raises.
                return int(os.pread(self._schedstat, 64, 0).split()[1]) / 1e9
        return self._queued_seconds
