"""Lets the replicas of the first stage compute each step's gradients from that step's weights.

The first stage always has input, so its replicas would start their next batch before the leader has stepped, and most
gradients would be a step or two old. Here a replica that has contributed its share first waits for the version that
includes it, and runs backward passes meanwhile. This is no barrier: the wait has a timeout, and is suspended while it
keeps timing out, as it does beside a slow replica. journal/weight-age.md has the measurements.
"""

from kinetic.protocol.context import Context
from kinetic.protocol.leader_view import LeaderView

_TIMEOUT_PASSES = 2.5  # for each batch of the replica's share; a batch takes one pass in each direction
_AVERAGE_RATE = 0.125
_TIMEOUT_SHARE_MAX = 0.6
# Suspensions end at a multiple of this step count, because waiting succeeds only if all replicas do it.
_SUSPENSION_STEPS = 256


class VersionWait:
    def __init__(self, context: Context, leader: LeaderView) -> None:
        plan = context.plan
        self._context, self._leader = context, leader
        self._timeout_passes = _TIMEOUT_PASSES * max(1, plan.batches_per_step // plan.replica_count)
        self._is_enabled = context.stage == 0 and plan.replica_count > 1 and plan.rule == "synthetic"
        self._timeout_share = 0.0  # a moving average over the contributions
        self._counted_at: float | None = None  # the time of the newest contribution in that average
        self._resume_step = 0

    @property
    def is_active(self) -> bool:
        return self._is_enabled and self._leader.step >= self._resume_step

    def should_wait(self) -> bool:
        """Call this only when a batch is ready for its forward pass. It sets `Context.wake_at`."""
        context, leader = self._context, self._leader
        if not self.is_active or leader.contributed_at == self._counted_at:
            return False
        is_unapplied = leader.unapplied_batch is not None
        timeout = min(self._timeout_passes * context.load.work_seconds, context.plan.heartbeat_seconds)
        if is_unapplied and context.now < leader.contributed_at + timeout:
            context.wake_at = leader.contributed_at + timeout
            return True
        self._counted_at = leader.contributed_at
        if timeout:  # it is unknown before the first load sample
            self._timeout_share += _AVERAGE_RATE * (is_unapplied - self._timeout_share)
        if self._timeout_share > _TIMEOUT_SHARE_MAX:
            self._timeout_share = 0.0
            self._resume_step = (leader.step // _SUSPENSION_STEPS + 1) * _SUSPENSION_STEPS
        return False
