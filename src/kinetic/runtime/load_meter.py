"""Measures a worker process's capacity, speed and memory, for pacing, handover and status."""

import resource
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

from kinetic.protocol.records import ProcessLoad

T = TypeVar("T")


def _read_runnable_seconds() -> float:
    """Return the time that this thread has run or waited for a core. Time spent stopped or idle is not counted."""
    try:
        wait_nanoseconds = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
    except FileNotFoundError:  # the kernel was built without scheduler statistics
        wait_nanoseconds = 0
    return time.thread_time() + wait_nanoseconds / 1e9


class _TimedProxy:
    """Forwards method calls, and adds their processor time to the meter's `numerics_seconds`."""

    def __init__(self, target: object, meter: "LoadMeter") -> None:
        self._target, self._meter = target, meter

    def __getattr__(self, name: str) -> Callable[..., Any]:
        method, meter = getattr(self._target, name), self._meter

        def call_method(*arguments: Any, **options: Any) -> Any:
            start_seconds = time.thread_time()
            result = method(*arguments, **options)
            meter.numerics_seconds += time.thread_time() - start_seconds
            return result

        setattr(self, name, call_method)
        return call_method


class LoadMeter:
    def __init__(self) -> None:
        self.numerics_seconds, self._process_seconds = 0.0, time.process_time()
        self.work_seconds = 0.0  # wall time in forward and backward passes since the last sample
        self._sampled_at, self._runnable_seconds = time.monotonic(), _read_runnable_seconds()
        self._forward_count = self._backward_count = 0
        self._load = ProcessLoad()

    def time_numerics(self, target: T) -> T:
        """Return a stand-in for a stage model or an optimizer whose calls count as numerics."""
        return cast(T, _TimedProxy(target, self))

    def take_sample(self, forward_count: int, backward_count: int, messages_sent: int, bytes_sent: int) -> ProcessLoad:
        now, runnable_seconds, process_seconds = time.monotonic(), _read_runnable_seconds(), time.process_time()
        forwards, backwards = forward_count - self._forward_count, backward_count - self._backward_count
        busy_seconds = runnable_seconds - self._runnable_seconds
        # Capacity is defined for the steady state, in which the two kinds of pass are equally frequent. Until the first
        # gradient arrives, a backward pass is assumed to cost as much as a forward pass.
        is_warm = self._forward_count > 0  # the first passes share their sample with start-up work
        is_balanced = is_warm and forwards > 0 and (not backward_count or abs(forwards - backwards) <= forwards / 4)
        rss_bytes = int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()
        self._load = ProcessLoad(
            capacity=(forwards + backwards) / 2 / busy_seconds if is_balanced else self._load.capacity,
            work_seconds=self.work_seconds / (forwards + backwards) if forwards else self._load.work_seconds,
            utilization=round(busy_seconds / (now - self._sampled_at), 3),
            rss_bytes=rss_bytes,
            peak_rss_bytes=max(rss_bytes, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024),
            messages_sent=messages_sent,
            bytes_sent=bytes_sent,
            slowdown=round(max(1.0, self.work_seconds / busy_seconds), 2),
            numerics_share=round(self.numerics_seconds / (process_seconds - self._process_seconds), 3),
        )
        self.numerics_seconds, self._process_seconds = 0.0, process_seconds
        self.work_seconds, self._sampled_at, self._runnable_seconds = 0.0, now, runnable_seconds
        self._forward_count, self._backward_count = forward_count, backward_count
        return self._load
