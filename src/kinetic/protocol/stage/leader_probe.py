"""Decides that a leader has failed before its links and its commit record time out.

A probe is answered by any running process, even during a pass that holds the interpreter lock. A killed one refuses it
at once. The election that follows swaps the revision that was read before the probe, so it fails if the leader has
written a heartbeat meanwhile. A wrong verdict is safe, but rolls back the unsaved steps.
"""

from collections.abc import Callable

from kinetic.protocol.context import Backoff, Context

_TIMEOUT_HEARTBEATS = 2  # longer than the gap between two heartbeats, and than a stalled process needs to answer
_TIMEOUT_STEPS = 4
_VERDICT_COUNT_MAX = 2  # until a sync arrives; a killed leader's last swap can defeat the first claim
_BACKOFF_TIMEOUTS = 4


class LeaderProbe:
    def __init__(self, context: Context) -> None:
        self._plan, self._host = context.plan, context.host
        self._verdict_count = self._sync_count = 0
        # It follows a term that ended although this node was running, which shows that probes are unreliable.
        self.backoff = Backoff(_BACKOFF_TIMEOUTS * context.plan.failure_timeout_seconds)
        self._is_running = False

    def record_sync(self) -> None:
        self._verdict_count, self._sync_count = 0, self._sync_count + 1

    def probe_process(self, address: str, step_seconds: float, on_failure: Callable[[], None]) -> None:
        plan, started_at, sync_count = self._plan, self._host.now, self._sync_count
        is_allowed = self._verdict_count < _VERDICT_COUNT_MAX and started_at > self.backoff.ends_at
        if self._is_running or not is_allowed:
            return
        # The longer the steps and the commit period are, the more a wrong verdict costs.
        seconds = min(plan.failure_timeout_seconds, max(_TIMEOUT_STEPS * step_seconds, plan.commit_seconds / 2))
        seconds = max(seconds, _TIMEOUT_HEARTBEATS * plan.heartbeat_seconds)

        def handle_answer(is_running: bool) -> None:
            self._is_running = False
            has_stalled = self._host.now - started_at > seconds + plan.heartbeat_seconds  # perhaps with the leader
            if not (is_running or has_stalled) and sync_count == self._sync_count:
                self._verdict_count += 1
                on_failure()

        self._is_running = True
        self._host.probe_process(address, seconds, handle_answer)
