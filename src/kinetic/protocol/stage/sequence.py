"""Keeps the passes that change a stage's buffers in one sequence, in a job of one replica that has standbys.

Such a pass continues from the results of its process's previous one, which is right only if the leader counts exactly
that process's changes. So from the first change on, a stage is *sequential*: its leader runs all batches, and refuses
the sums of other processes and of earlier terms, whose batches run again. A standby takes over by a handover.
If one of the leader's own changes is not counted, its later passes are invalid, and it resigns.
"""

from kinetic.interfaces import StageOptimizer


class PassSequence:
    def __init__(self, optimizer: StageOptimizer, *, is_enabled: bool) -> None:
        self._optimizer, self._is_enabled, self._change_count = optimizer, is_enabled, 0
        self.is_sequential, self.has_gap = is_enabled and optimizer.has_changed_buffers(), False

    def admit_update(self, sums: bytes) -> bool:
        """Return whether update sums, which the ledger would accept, continue the sequence. If so, count them."""
        if not self._is_enabled or (origin := self._optimizer.read_origin(sums)) is None:
            return True
        self.is_sequential |= bool(origin.changes)
        if not origin.is_local:
            return not self.is_sequential
        self.has_gap |= origin.changes.start != self._change_count
        self._change_count = origin.changes.stop
        return not self.has_gap
