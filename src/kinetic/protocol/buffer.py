"""A replica's buffer: the attempts that it has forwarded and not released, their bytes, and the admission of more.

An attempt is admitted while the buffer is below `buffer_bytes`, so one batch may cross that limit. Past the limit, only
the batches that the held attempts may be waiting for are admitted, and those are at most one step's.
"""

from collections import Counter

from kinetic.protocol.attempt import Attempt, Version
from kinetic.protocol.context import Spill
from kinetic.protocol.invariants import require_equal
from kinetic.protocol.leader_view import LeaderView
from kinetic.protocol.plan import Plan

# The share of `buffer_bytes` that batches from the newest cut on may fill, so that an earlier one always gets through.
UNRESERVED_BUFFER_SHARE = 0.9
_ATTEMPT_OVERHEAD_BYTES = 1024


def count_attempt_bytes(payload: bytes, output: bytes, stash_bytes: int) -> int:
    """The output counts twice, to reserve space for its gradient: gradients need no credit."""
    return len(payload) + 2 * len(output) + stash_bytes + _ATTEMPT_OVERHEAD_BYTES


class Buffer:
    def __init__(self, plan: Plan, leader: LeaderView, spill: Spill | None) -> None:
        self._plan = plan
        self._spill = spill
        self._limit_bytes = plan.buffer_bytes  # lower while the disk cannot take spilled batches
        self._leader = leader
        self.attempts: dict[int, Attempt] = {}  # by ticket
        self.byte_count = 0  # of the attempts, and once for each weights version that they used
        self._newest_epoch = -1

    @property
    def is_backlogged(self) -> bool:
        return 2 * self.byte_count > self._plan.buffer_bytes or self.is_spilling

    @property
    def is_spilling(self) -> bool:
        return self._spill is not None and self.byte_count > self._spill.threshold_bytes

    def spill_bytes(self, data: bytes) -> bytes:
        """Return `data` on disk. If that fails, return it as it is, and push back until the buffer has drained."""
        if not self._spill or not data:
            return data
        spilled = self._spill.spill_bytes(data)
        if spilled is None:
            self._limit_bytes = min(self._limit_bytes, self.byte_count)
        return spilled or data

    def get_hold_reason(self, attempt: Attempt) -> str | None:
        """Return why the attempt cannot be forwarded even without an update."""
        if attempt.cut > self._leader.pinned_cut:
            return "checkpoint"
        limit: float = self._limit_bytes
        if self._plan.rule == "backprop":
            if self._plan.get_epoch(attempt.batch, attempt.cut) > self._leader.get_barrier_epoch():
                return "barrier"
        elif attempt.cut >= self._newest_epoch:
            limit *= UNRESERVED_BUFFER_SHARE
        return None if self.byte_count < limit or self._may_exceed_limit(attempt) else "buffer"

    def select_evictions(self, attempt: Attempt) -> list[Attempt]:
        """Return the attempts to remove before `attempt` is added.

        Under `backprop` only one step may exceed the limit, and the later steps cannot finish before this one.
        """
        plan = self._plan
        if plan.rule != "backprop" or self.byte_count < self._limit_bytes:
            return []
        step_end = (plan.get_epoch(attempt.batch, attempt.cut) + 1) * plan.batches_per_step
        return [other for other in self.attempts.values() if other.batch >= step_end]

    def add_attempt(self, attempt: Attempt, version: Version) -> None:
        """Hold an attempt that has its ticket, and whose forward pass used `version`."""
        self._newest_epoch = max(self._newest_epoch, self._plan.get_epoch(attempt.batch, attempt.cut))
        stash_bytes = attempt.stash.nbytes if attempt.stash else 0
        attempt.version, attempt.byte_count = version, count_attempt_bytes(attempt.payload, attempt.output, stash_bytes)
        self.byte_count += attempt.byte_count + (0 if version.reference_count else len(version.message.data))
        version.reference_count += 1
        self.attempts[attempt.ticket] = attempt

    def remove_attempt(self, attempt: Attempt) -> None:
        """Free the attempt's bytes, and reset it to its state before the forward pass."""
        del self.attempts[attempt.ticket]
        self.byte_count -= attempt.byte_count
        if version := attempt.version:
            version.reference_count -= 1
            if not version.reference_count:
                self.byte_count -= len(version.message.data)
        if not self.is_spilling:
            self._limit_bytes = self._plan.buffer_bytes
        attempt.version = attempt.stash = attempt.gradient = None
        attempt.output = b""
        attempt.is_returned = attempt.is_complete_downstream = False

    def check_invariants(self) -> None:
        attempts = self.attempts.values()
        versions = Counter(attempt.version for attempt in attempts if attempt.version)
        require_equal("buffered attempts with a version", versions.total(), len(attempts))
        require_equal("reference counts", [version.reference_count for version in versions], list(versions.values()))
        weights_bytes = sum(len(version.message.data) for version in versions)
        require_equal("byte_count", self.byte_count, weights_bytes + sum(attempt.byte_count for attempt in attempts))

    def _may_exceed_limit(self, attempt: Attempt) -> bool:
        """Return whether the attempts that fill the buffer may be waiting for this one."""
        held, leader = self.attempts.values(), self._leader
        if self._plan.rule == "backprop":  # the oldest step frees nothing until it is whole
            step_start = attempt.batch - attempt.batch % self._plan.batches_per_step
            return all(step_start <= other.batch != attempt.batch for other in held)
        # The leader may be keeping its step, and with it this buffer, open for a batch that is fed back but unapplied.
        is_awaited = attempt.batch in leader.feedback.accepted and leader.updates.needs_batch(attempt.batch)
        # A batch that is larger than the reserved share can fill it, and then waits downstream for those below its cut.
        return is_awaited or all(other.cut > attempt.cut for other in held)
