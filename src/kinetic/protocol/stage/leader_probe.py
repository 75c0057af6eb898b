"""Decides that a leader has failed before its links and its commit record time out.

A probe is answered by any running process, even during a pass that holds the interpreter lock. A killed one refuses it
at once. The election that follows swaps the revision that was read before the probe, so it fails if the leader has
written a heartbeat meanwhile. A wrong verdict is safe, but rolls back the unsaved steps.
"""

import math
from collections.abc import Callable

from kinetic.protocol.context import Context
from kinetic.protocol.records import CommitRecord

_TIMEOUT_HEARTBEATS = 2  # longer than the gap between two heartbeats, and than a stalled process needs to answer
_TIMEOUT_STEPS = 4
_VERDICT_COUNT_MAX = 2  # until a sync arrives; a killed leader's last swap can defeat the first claim
_BACKOFF_TIMEOUTS_MAX = 64
_BACKOFF_RESET_RATIO = 4


class LeaderProbe:
    def __init__(self, context: Context) -> None:
        self._plan, self._host = context.plan, context.host
        self._verdict_count = self._sync_count = 0
        self._elected_at, self._backoff_seconds = -math.inf, self._plan.failure_timeout_seconds
        self._is_running = False

    def record_sync(self) -> None:
        self._verdict_count, self._sync_count = 0, self._sync_count + 1

    def record_election(self) -> None:
        """Early elections in quick succession suggest a fault that they do not repair, so each doubles the backoff."""
        now, timeout_seconds = self._host.now, self._plan.failure_timeout_seconds
        is_repeated = now - self._elected_at < _BACKOFF_RESET_RATIO * self._backoff_seconds
        seconds = min(2 * self._backoff_seconds, _BACKOFF_TIMEOUTS_MAX * timeout_seconds)
        self._elected_at, self._backoff_seconds = now, seconds if is_repeated else timeout_seconds

    def probe_leader(self, record: CommitRecord, on_failure: Callable[[], None]) -> None:
        plan, started_at, sync_count = self._plan, self._host.now, self._sync_count
        is_allowed = self._verdict_count < _VERDICT_COUNT_MAX and started_at - self._elected_at > self._backoff_seconds
        if self._is_running or not is_allowed:
            return
        # The longer the steps and the commit period are, the more a wrong verdict costs.
        seconds = min(plan.failure_timeout_seconds, max(_TIMEOUT_STEPS * record.step_seconds, plan.commit_seconds / 2))
        seconds = max(seconds, _TIMEOUT_HEARTBEATS * plan.heartbeat_seconds)

        def handle_answer(is_running: bool) -> None:
            self._is_running = False
            has_stalled = self._host.now - started_at > seconds + plan.heartbeat_seconds  # perhaps with the leader
            if not (is_running or has_stalled) and sync_count == self._sync_count:
                self._verdict_count += 1
                on_failure()

        self._is_running = True
        self._host.probe_process(record.leader.address, seconds, handle_answer)
