"""Finds a worker whose setup, pass or step hangs. The supervisor runs it, since a job may hold the interpreter lock."""

import mmap
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from kinetic.protocol.plan import Plan

PASS_QUEUE, STEP_QUEUE, SETUP_QUEUE, _LOAD_QUEUE = range(4)
_PROGRESS_INDEX, _STANDBY_INDEX, _RETURN_INDEX, _EXTENSION_INDEX = 4, 5, 6, 7
_FAILURE_TIMEOUT_COUNT = 40  # a job may always take this many failure timeouts,
_LONGEST_JOB_FACTOR = 20  # or this many times as long as the worker's longest
_SETUP_FACTOR = 10  # building a model may download its weights and index the data
_BACKOFF_FACTOR = 4  # for each restart without progress, so that a job that is merely long finishes in the end
# A pass or step is blocked if its worker uses less than this part of a core. Its timeout stops growing at this factor.
_BLOCKED_LOAD_MAX, _BLOCKED_FACTOR_MAX = 0.1, 16


class Activity:
    """Counters in shared memory, which a forked worker writes and its supervisor reads."""

    def __init__(self) -> None:
        self._counters = memoryview(mmap.mmap(-1, mmap.PAGESIZE)).cast("Q")

    @property
    def has_progressed(self) -> bool:
        return bool(self._counters[_PROGRESS_INDEX])

    def mark_progress(self) -> None:
        self._counters[_PROGRESS_INDEX] = 1

    @property
    def has_standby_work(self) -> bool:
        return bool(self._counters[_STANDBY_INDEX])

    @has_standby_work.setter
    def has_standby_work(self, value: bool) -> None:
        self._counters[_STANDBY_INDEX] = value

    @property
    def has_returned(self) -> bool:
        """Whether the worker has chosen its exit code. If not, the user's code has called `os._exit`."""
        return bool(self._counters[_RETURN_INDEX])

    def mark_return(self) -> None:
        self._counters[_RETURN_INDEX] = 1

    def extend_exit(self) -> None:
        """Restart the supervisor's timeout for this worker's exit. The caller's wait must have a bound of its own."""
        self._counters[_EXTENSION_INDEX] += 1

    @property
    def extension_count(self) -> int:
        return self._counters[_EXTENSION_INDEX]

    @property
    def is_exiting(self) -> bool:
        return self.extension_count > 0

    def toggle_job(self, queue: int) -> None:
        """Call it when a job starts, and again when it ends."""
        self._counters[queue] += 1

    @contextmanager
    def mark_loading(self) -> Iterator[None]:
        """Count a part of the step queue's job as setup. A new optimizer imports modules and replays schedules."""
        self.toggle_job(_LOAD_QUEUE)
        try:
            yield
        finally:
            self.toggle_job(_LOAD_QUEUE)

    def get_running_job(self, queue: int) -> int | None:
        count = self._counters[queue]
        return count if count % 2 else None


@dataclass(slots=True)
class _JobTimer:
    job: int | None = None
    seconds: float = 0.0
    cpu_seconds: float = 0.0


class Watchdog:
    def __init__(self, plan: Plan, activity: Activity, crash_count: int) -> None:
        self._activity = activity
        self._backoff_factor: int = _BACKOFF_FACTOR**crash_count
        self._timeout_seconds = _FAILURE_TIMEOUT_COUNT * plan.failure_timeout_seconds
        self._timers = {queue: _JobTimer() for queue in (PASS_QUEUE, STEP_QUEUE, SETUP_QUEUE, _LOAD_QUEUE)}
        self._exit_progress, self._exit_seconds = (0, 0.0), 0.0
        self._cpu_seconds = 0.0

    @property
    def needs_cpu_time(self) -> bool:
        return self._backoff_factor > _BLOCKED_FACTOR_MAX

    def add_exit_time(self, seconds: float) -> float:
        """Return the time since the last `Activity.extend_exit` or the end of a long step."""
        # A step that holds the interpreter lock keeps the worker from calling `extend_exit`.
        progress = self._activity.extension_count, self._timers[STEP_QUEUE].seconds
        self._exit_seconds = self._exit_seconds + seconds if progress == self._exit_progress else 0.0
        self._exit_progress = progress
        return self._exit_seconds

    def describe_hang(self) -> str | None:
        for queue, timer in self._timers.items():
            is_setup = queue in (SETUP_QUEUE, _LOAD_QUEUE)
            name, factor = ("building the model", _SETUP_FACTOR) if is_setup else ("a pass or step", 1)
            if not (queue == STEP_QUEUE and self._activity.is_exiting):  # An exit must not wait for hours.
                is_blocked = not is_setup and timer.cpu_seconds < _BLOCKED_LOAD_MAX * timer.seconds
                factor *= min(self._backoff_factor, _BLOCKED_FACTOR_MAX) if is_blocked else self._backoff_factor
            if timer.seconds > (timeout_seconds := factor * self._timeout_seconds):
                return f"{name} has not returned for {timeout_seconds:g} s"
        return None

    def add_time(self, seconds: float, total_cpu_seconds: float | None = None) -> None:
        """Count `seconds` in which the worker was not stopped by a signal.

        `total_cpu_seconds` is the processor time of the worker and its descendants so far. Without it, it is busy.
        """
        cpu_seconds = seconds if total_cpu_seconds is None else max(0.0, total_cpu_seconds - self._cpu_seconds)
        self._cpu_seconds = total_cpu_seconds or self._cpu_seconds
        for queue, timer in self._timers.items():
            job = self._activity.get_running_job(queue)
            if job != timer.job:
                if queue in (PASS_QUEUE, STEP_QUEUE):
                    self._timeout_seconds = max(self._timeout_seconds, _LONGEST_JOB_FACTOR * timer.seconds)
                timer.job, timer.seconds, timer.cpu_seconds = job, 0.0, 0.0
            elif job and not (queue == STEP_QUEUE and self._activity.get_running_job(_LOAD_QUEUE)):
                timer.seconds += seconds
                timer.cpu_seconds += cpu_seconds
