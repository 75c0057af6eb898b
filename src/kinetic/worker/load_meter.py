"""Measures a worker process's use of its processor and memory, for routing and status."""

import resource
import threading
import time
from pathlib import Path

from kinetic.protocol.records import ProcessLoad


class LoadMeter:
    """The job queues add to the counters, which cover the time since the last sample."""

    def __init__(self) -> None:
        self.busy_seconds = 0.0  # wall time in passes, and in the steps of the control thread
        self.job_process_seconds = 0.0  # processor time in passes and steps
        self.running_since: float | None = None  # the start of the pass that another thread is running
        self.load = ProcessLoad()
        self._sampled_at, self._process_seconds = time.monotonic(), time.process_time()
        self._counted_seconds = 0.0  # of the running pass, in the previous sample's utilization
        self.pass_thread_seconds = 0.0  # the control thread's processor time in all its passes
        self._clock_id = time.pthread_getcpuclockid(threading.get_ident())
        self._other_thread_seconds: float | None = None
        self._overhead_seconds = 0.0

    def measure_overhead(self) -> float:
        """Return the wall time that the control thread has worked outside passes since the first call."""
        previous_seconds = self._other_thread_seconds
        self._other_thread_seconds = seconds = time.clock_gettime(self._clock_id) - self.pass_thread_seconds
        self._overhead_seconds += max(0.0, seconds - (previous_seconds or seconds)) * self.load.contention
        return self._overhead_seconds

    def take_sample(self, messages_sent: int, bytes_sent: int, contention: float) -> None:
        now, process_seconds = time.monotonic(), time.process_time()
        running_seconds = now - (self.running_since or now)
        utilization = (self.busy_seconds + running_seconds - self._counted_seconds) / (now - self._sampled_at)
        rss_bytes = int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()
        self.load = ProcessLoad(
            utilization=round(min(1.0, max(0.0, utilization)), 3),
            rss_bytes=rss_bytes,
            peak_rss_bytes=max(rss_bytes, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024),
            messages_sent=messages_sent,
            bytes_sent=bytes_sent,
            contention=round(contention, 2),
            numerics_share=round(
                min(1.0, self.job_process_seconds / (process_seconds - self._process_seconds + 1e-9)), 3
            ),
        )
        self.busy_seconds = self.job_process_seconds = 0.0
        self._sampled_at, self._process_seconds, self._counted_seconds = now, process_seconds, running_seconds
