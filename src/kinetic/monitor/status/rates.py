"""Measures the rate of a count that rises in jumps, whether they are milliseconds or minutes apart."""

from collections import deque

_WINDOW_SECONDS = 5.0
_CHANGE_COUNT_MIN = 3
_OBSERVATION_SECONDS_MIN = 0.5


class RateMeter:
    """The window covers the last `_WINDOW_SECONDS`, and at least two whole intervals between changes."""

    def __init__(self) -> None:
        self._changes: deque[tuple[float, int]] = deque()  # the first count, and each different one, with its time
        self._started_at = 0.0

    def measure_rate(self, now: float, count: int) -> float | None:
        """Record `count`, and return its rise in a second, or None if the observation is too short."""
        changes = self._changes
        if not changes or count < changes[-1][1]:  # also after a rollback or a restart
            changes.clear()
            self._started_at = now
        if not changes or count != changes[-1][1]:
            changes.append((now, count))
        # The first count was read at an arbitrary time between two changes, so it is dropped as soon as possible.
        if len(changes) == _CHANGE_COUNT_MIN and changes[0][0] == self._started_at:
            changes.popleft()
        while len(changes) > _CHANGE_COUNT_MIN and now - changes[1][0] >= _WINDOW_SECONDS:
            changes.popleft()
        (first_at, first_count), (last_at, _) = changes[0], changes[-1]
        has_interval = first_at != self._started_at
        if now - first_at < _OBSERVATION_SECONDS_MIN or not (has_interval or now - first_at >= _WINDOW_SECONDS):
            return None
        if len(changes) == 1 or now - last_at > max(_WINDOW_SECONDS, 2 * (last_at - first_at) / (len(changes) - 1)):
            return 0.0
        # The rate is constant between regular changes, and falls once the next one is overdue.
        seconds = max(last_at - first_at, now - changes[1][0]) if has_interval else now - first_at
        return float(f"{(count - first_count) / seconds:.4g}")
