"""Repairs the copies of a stage that has no leader. The nearest earlier stage's leader runs it."""

from collections.abc import Callable, Sequence

import msgspec

from kinetic.protocol.context import Context
from kinetic.protocol.locations import merge_locations
from kinetic.protocol.records import Commit, CommitRecord, Member, get_commit_record_key
from kinetic.protocol.roster import list_location_guards
from kinetic.protocol.stage.repairer import Repairer

# In failure timeouts. A repair's swap looks like a heartbeat, so it waits until a spare would have taken over.
_LEADERLESS_TIMEOUTS = 10


class LeaderlessRepairer:
    """It changes only locations, by a swap at the revision that it read, so it never undoes a leader's write."""

    def __init__(
        self,
        context: Context,
        stage: int,
        commit_record: CommitRecord,
        get_disks: Callable[[], Sequence[Member]],
    ) -> None:
        self._context, self._host, self._stage, self._get_disks = context, context.host, stage, get_disks
        self._commit_record, self._revision = commit_record, 0
        self._stored = commit_record  # the store's record at `_revision`
        self._changed_at = self._host.now
        self._repairer: Repairer | None = None
        self._is_swapping = self._has_changes = False
        self.is_silent = False  # its commit record has not changed for a failure timeout

    @property
    def needs_disks(self) -> bool:
        return self._repairer is not None and self._repairer.needs_disks

    def handle_read(self, commit_record: CommitRecord, revision: int, read_started_at: float) -> None:
        if revision > self._revision and not self._is_swapping:  # A lower one was read before this object's swap.
            self.close()
            self._commit_record, self._revision, self._changed_at = commit_record, revision, self._host.now
            self._stored = commit_record
        timeout_count = (read_started_at - self._changed_at) / self._context.plan.failure_timeout_seconds
        self.is_silent = timeout_count > 1
        if timeout_count > _LEADERLESS_TIMEOUTS:
            self._repairer = self._repairer or Repairer(
                self._context, self._stage, lambda: self._commit_record, self._get_disks, self._set_locations
            )
            self._repairer.handle_tick()

    def close(self) -> None:
        if self._repairer:
            self._repairer.is_closed = True
        self._repairer, self._has_changes = None, False

    def _set_locations(self, base: Commit, changed: Commit) -> None:
        self._commit_record, self._has_changes = merge_locations(self._commit_record, base, changed), True
        self._write_changes()

    def _write_changes(self) -> None:
        if self._has_changes and not self._is_swapping:
            self._is_swapping, self._has_changes = True, False
            value = msgspec.msgpack.encode(self._commit_record)
            guards, self._stored = list_location_guards(self._stored, self._commit_record), self._commit_record
            self._host.swap_record(get_commit_record_key(self._stage), self._revision, value, self._handle_swap, guards)

    def _handle_swap(self, revision: int | None) -> None:
        self._is_swapping, self._revision = False, revision or 0
        if revision is None:  # The next read starts again from what the store holds.
            self.close()
        self._write_changes()
