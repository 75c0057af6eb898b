"""Lets the replicas of the first stage compute each step's gradients from that step's weights.

The first stage always has input, so its replicas would start their next batch before the leader has stepped, and most
gradients would be a step or two old. Here a replica that has contributed its share first waits for the version that
includes it, and runs backward passes meanwhile. This is no barrier: the wait has a timeout, and is suspended while it
takes long, as it does beside a slow replica. journal/weight-age.md has the measurements.
"""

from kinetic.protocol.context import Context
from kinetic.protocol.leader_view import LeaderView

# The timeout covers a replica that is a whole share behind, at two passes a batch, and the leader's pass and step.
_PASSES_PER_BATCH, _LEADER_PASSES = 2, 3
_INITIAL_PASS_SECONDS = 0.005  # until the first load sample
_AVERAGE_RATE = 0.125
_TIMEOUT_SHARE_MAX = 0.5  # longer waits would cost more than fresh weights gain
# Successive suspensions double. Each ends at a multiple of its length, because all replicas must resume together.
_SUSPENSION_STEPS_MIN, _SUSPENSION_STEPS_MAX = 32, 512


class VersionWait:
    def __init__(self, context: Context, leader: LeaderView) -> None:
        plan = context.plan
        self._context, self._leader = context, leader
        self._timeout_passes = _PASSES_PER_BATCH * max(1, plan.batches_per_step // plan.replica_count) + _LEADER_PASSES
        self._is_enabled = context.stage == 0 and plan.replica_count > 1 and plan.rule == "synthetic"
        self._timeout_share = 0.0  # the moving average of the part of the timeout that a wait takes
        self._deadline = float("-inf")  # of the wait in progress
        self._counted_at: float | None = None  # the time of the newest contribution in that average
        self._resume_step = self._suspension_steps = 0

    @property
    def is_active(self) -> bool:
        return self._is_enabled and self._leader.step >= self._resume_step

    def should_wait(self) -> bool:
        """Call this only when a batch is ready for its forward pass. It sets `Context.wake_at`."""
        context, leader = self._context, self._leader
        if not self.is_active or leader.contributed_at == self._counted_at:
            return False
        pass_seconds = context.load.work_seconds or _INITIAL_PASS_SECONDS
        timeout = min(self._timeout_passes * pass_seconds, context.plan.heartbeat_seconds)
        deadline = leader.contributed_at + timeout
        if leader.unapplied_batch is not None and context.now < deadline:
            context.wake_at = self._deadline = deadline
            return True
        self._counted_at = leader.contributed_at
        has_waited = self._deadline > leader.contributed_at
        share = min(1.0, (context.now - leader.contributed_at) / timeout) if has_waited else 0.0
        self._timeout_share += _AVERAGE_RATE * (share - self._timeout_share)
        self._deadline = float("-inf")
        if self._timeout_share > _TIMEOUT_SHARE_MAX:
            self._suspend_waits(leader.step)
        return False

    def _suspend_waits(self, step: int) -> None:
        is_repeated = step - self._resume_step < _SUSPENSION_STEPS_MIN
        steps = min(max(_SUSPENSION_STEPS_MIN, 2 * self._suspension_steps * is_repeated), _SUSPENSION_STEPS_MAX)
        self._timeout_share, self._suspension_steps, self._resume_step = 0.0, steps, (step // steps + 1) * steps
