"""Whether a process would have noticed a rollback of the store that keeps the store's process id.

A process has *contact* when it reads or writes its stage's commit record, or its leader announces a new revision of
it. Its `Witness` compares the revisions, so a snapshot can be taken and restored unnoticed only between two contacts.
After a gap that is long enough for that, the process swaps no record until `recovery.verification` has succeeded.
"""

import math
from collections import deque
from collections.abc import Callable

from kinetic.protocol.plan import Plan

GAP_TIMEOUTS, _GAP_SECONDS_MIN = 4, 4.0  # the longest time between two contacts that is no gap
# Passes that sleep with the interpreter lock can cause a gap each, and no verification would outlast the next.
# So a gap is tolerated up to this multiple of the shorter of the previous two, while gaps take this share of the time.
_RECURRING_GAP_RATIO, _RECURRING_GAP_SHARE = 2, 1 / 8


class Continuity:
    """It is always intact until `start_tracking`, which the workers of a local launcher do not call."""

    def __init__(self) -> None:
        self._timeout_seconds = self._contact_at = self._gap_ended_at = self._ticked_at = math.inf
        self._read_work_clock: Callable[[], float] = float
        self._work_seconds = 0.0  # at the last tick
        self._gap_seconds = deque([0.0, 0.0], maxlen=2)
        self.gap_count = self._verified_gap_count = 0
        self._was_paused = False  # since it was last intact

    @property
    def needs_verification(self) -> bool:
        return self._verified_gap_count < self.gap_count

    def start_tracking(self, plan: Plan, now: float, read_work_clock: Callable[[], float]) -> None:
        """Call it once the store has been verified or rebuilt. `read_work_clock` advances while a pass or step runs."""
        self._timeout_seconds = max(_GAP_SECONDS_MIN, GAP_TIMEOUTS * plan.failure_timeout_seconds)
        self._contact_at, self._read_work_clock = now, read_work_clock

    def is_intact(self, now: float) -> bool:
        return not (self.needs_verification or self._is_in_gap(now))

    def has_kept_running(self, now: float) -> bool:
        """Return whether its nodes have run throughout any gap, so that only the store was silent."""
        return not self._was_paused and 0 <= now - self._ticked_at <= self._timeout_seconds / 2

    def record_tick(self, now: float) -> None:
        self._discount_blocking_work(now)
        self._was_paused = not (self.is_intact(now) or self.has_kept_running(now))
        self._ticked_at, self._work_seconds = now, self._read_work_clock()

    def record_contact(self, now: float) -> None:
        self.gap_count += self._is_in_gap(now)
        if now - self._contact_at > self._timeout_seconds:
            self._gap_seconds.append(now - self._contact_at)
            self._gap_ended_at = now
        elif _RECURRING_GAP_SHARE * (now - self._gap_ended_at) > self._gap_seconds[-1]:
            self._gap_seconds.extend((0.0, 0.0))
        self._contact_at = now

    def record_verification(self, gap_count: int) -> None:
        """`gap_count` is the value from the start of the verification, which covers no later gap."""
        self._verified_gap_count = gap_count

    def start_build(self, now: float) -> None:
        """A worker has no contact while it builds its stage, so the time until the next contact is no gap."""
        self.gap_count, self._contact_at = self.gap_count + self._is_in_gap(now), math.inf

    def _discount_blocking_work(self, now: float) -> None:
        """A computation that holds the interpreter lock delays the ticks. Its process keeps its links and its term."""
        if now - self._ticked_at > self._timeout_seconds / 8:
            previous, self._work_seconds = self._work_seconds, self._read_work_clock()
            self._contact_at = min(now, self._contact_at + self._work_seconds - previous)

    def _is_in_gap(self, now: float) -> bool:
        self._discount_blocking_work(now)
        return now - self._contact_at > max(self._timeout_seconds, _RECURRING_GAP_RATIO * min(self._gap_seconds))
