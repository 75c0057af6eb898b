"""Limits the wait of a replica or a relay for the batches that a routing table says are still to come.

That count is only a forecast. Senders run ahead, so after a change of the table, the steps of one window have batches
that were routed by either table, and most counts are wrong. A missing batch is then awaited only briefly.
"""

import math
import statistics
from collections import deque

from kinetic.protocol.context import Alarm, Context
from kinetic.protocol.messages import Sync

_TIMED_STEP_COUNT = 5
_MIXED_STEP_FRACTION = 0.1  # the wait in those steps, as a fraction of a step's time
_EXTRA_MIXED_STEPS = 3  # besides the window: the open step, an overlapping one, and the table's way to the senders


class ShareTimer:
    def __init__(self, context: Context) -> None:
        self._plan, self._host, self.alarm = context.plan, context.host, Alarm(context.host)
        self._table: object = None
        self._mixed_step_count = 0
        self._step_seconds = deque[float](maxlen=_TIMED_STEP_COUNT)
        self._stepped_at = -math.inf

    def handle_sync(self, sync: Sync) -> None:
        if (table := (sync.routing.version, sync.children)) != self._table:
            self._table, self._mixed_step_count = table, self._plan.window_steps + _EXTRA_MIXED_STEPS

    def record_step(self) -> None:
        now = self._host.now
        if self._stepped_at > -math.inf:
            self._step_seconds.append(now - self._stepped_at)
        self._stepped_at, self._mixed_step_count = now, max(0, self._mixed_step_count - 1)

    def has_expired(self, started_at: float, seconds_max: float, seconds_min: float = 0.0) -> bool:
        """Return whether a wait has lasted a step's time, within those bounds. If not, wake the node once it has."""
        step_seconds = statistics.median_low(self._step_seconds or [0.0])
        seconds = max(seconds_min, min(seconds_max, step_seconds))
        if self._mixed_step_count:
            seconds = min(seconds, _MIXED_STEP_FRACTION * step_seconds)
        return self.alarm.wake_by(started_at + seconds)
