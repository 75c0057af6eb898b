"""Derives current figures from successive readings of cumulative counts."""

import math
from collections import Counter, deque
from collections.abc import Mapping, Sequence

_WINDOW_SECONDS = 5.0
_CHANGE_COUNT_MIN = 3
_OBSERVATION_SECONDS_MIN = 0.5
_OVERDUE_WINDOW_SHARE = 0.3  # without a change for this share of the window, the rate may be 0
_ROUND_TRIP_WINDOW_SECONDS = 10.0


class RateMeter:
    """Measures the rate of a count that rises in jumps, whether they are milliseconds or minutes apart.

    The window covers the last `window_seconds`, and at least two whole intervals between changes. Until it has
    one, there is no rate for twice `period_seconds`, the expected interval.
    """

    def __init__(self, period_seconds: float = 0.0, window_seconds: float = _WINDOW_SECONDS) -> None:
        self._window_seconds = window_seconds
        self._first_window_seconds = max(_WINDOW_SECONDS, 2 * period_seconds)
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
        while len(changes) > _CHANGE_COUNT_MIN and now - changes[1][0] >= self._window_seconds:
            changes.popleft()
        (first_at, first_count), (last_at, _) = changes[0], changes[-1]
        has_interval = first_at != self._started_at
        if now - first_at < _OBSERVATION_SECONDS_MIN or not (
            has_interval or now - first_at >= self._first_window_seconds
        ):
            return None
        if len(changes) == 1 or now - last_at > max(
            _OVERDUE_WINDOW_SHARE * self._window_seconds, 2 * (last_at - first_at) / (len(changes) - 1)
        ):
            return 0.0
        # The rate is constant between regular changes, and falls once the next one is overdue.
        seconds = max(last_at - first_at, now - changes[1][0]) if has_interval else now - first_at
        return float(f"{(count - first_count) / seconds:.4g}")


class IdleMeter:
    """A count must exceed its highest value so far, so steps that are made and rolled back again are no progress."""

    def __init__(self) -> None:
        self._highest_counts: list[int] = []
        self._risen_at = 0.0
        self.has_progressed = False

    def measure_idle_seconds(self, now: float, counts: Sequence[int]) -> float:
        highest_counts = [max(pair) for pair in zip(counts, self._highest_counts or counts, strict=True)]
        if highest_counts != self._highest_counts:
            self.has_progressed = bool(self._highest_counts)
            self._highest_counts, self._risen_at = highest_counts, now
        return now - self._risen_at


class RoundTripMeter:
    def __init__(self) -> None:
        self._previous: dict[str, Counter[int]] = {}
        self._increments: deque[tuple[float, Counter[int]]] = deque()

    def measure_histogram(self, now: float, histograms: Mapping[str, Mapping[int, int]]) -> Counter[int]:
        """Return the recent round trips, given each worker's `ReplicaReport.round_trips`."""
        current = {worker_id: Counter(histogram) for worker_id, histogram in histograms.items()}
        increment: Counter[int] = Counter()
        for worker_id in current.keys() & self._previous.keys():
            increment += current[worker_id] - self._previous[worker_id]
        self._previous = current
        self._increments.append((now, increment))
        while now - self._increments[0][0] > _ROUND_TRIP_WINDOW_SECONDS:
            self._increments.popleft()
        return sum((increment for _, increment in self._increments), Counter())


def compute_percentile(histogram: Mapping[int, int], fraction: float) -> float | None:
    """Return the center, in milliseconds, of the `ReplicaReport.round_trips` bucket that holds the percentile."""
    remaining_count = math.ceil(fraction * sum(histogram.values()))
    for bucket in sorted(histogram):
        remaining_count -= histogram[bucket]
        if remaining_count <= 0:
            return round(math.pow(2, (bucket + 0.5) / 8), 1)
    return None
