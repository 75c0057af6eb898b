"""Writes a leader's commit record to the store, as its heartbeat and to acknowledge commits.

One swap is in flight at a time, and only this leader writes commit records of its term. After a failed or timed-out
swap it reads the commit record: another term or leader means that it is fenced; otherwise it swaps again at the
revision that it read. The earlier swap can land only before the later one, which names the same commit or a newer one.
"""

from collections.abc import Callable
from functools import partial

import msgspec

from kinetic.protocol.context import Context
from kinetic.protocol.host import Records
from kinetic.protocol.locations import adopt_locations
from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.protocol.recovery.witness import StoreRollbackError
from kinetic.protocol.roster import list_location_guards


class CommitRecordWriter:
    def __init__(
        self,
        context: Context,
        commit_record: CommitRecord,
        revision: int,
        describe_commit_record: Callable[[CommitRecord], CommitRecord],
        on_saved: Callable[[], None],
    ) -> None:
        self._plan, self._host, self._key = context.plan, context.host, get_commit_record_key(context.stage)
        self._describe_commit_record, self._on_saved, self._witness = describe_commit_record, on_saved, context.witness
        self.confirmed = self.proposed = commit_record  # the newest that is known to be in the store, and the next
        self._stored = commit_record  # the store's record at `_revision`
        self._revision: int | None = revision
        self._confirmed_revision = revision
        self._is_busy = self.is_fenced = False
        self.has_removed_disk = False  # it is fenced because the roster no longer allows its newest commit's disks
        self.swapped_at = float("-inf")
        self._silent_ticks = 0  # a stall of this process counts as one tick

    def get_silence_seconds(self) -> float:
        return self._silent_ticks * self._plan.tick_seconds

    def handle_tick(self) -> None:
        self._silent_ticks += 1
        self.write_due_commit_record()

    def propose_commit_record(self, commit_record: CommitRecord) -> None:
        self.proposed = commit_record
        self.write_due_commit_record()

    def write_due_commit_record(self) -> None:
        is_due = self.proposed is not self.confirmed or self._host.now - self.swapped_at >= self._plan.heartbeat_seconds
        if self._is_busy or self.is_fenced or not is_due:
            return
        self._is_busy, commit_record = True, self.proposed
        if self._revision is None:
            guards = list_location_guards(CommitRecord(0, commit_record.leader), commit_record)
            keys = [self._key, *(guard.key for guard in guards)]
            self._host.read_records(keys, partial(self._handle_read, commit_record))
            return

        def handle_swap(revision: int | None) -> None:
            self._is_busy, self._revision = False, revision
            if revision is None:
                self.swapped_at = float("-inf")
            else:
                previous, self.confirmed, self._silent_ticks = self.confirmed, commit_record, 0
                self._stored, self._confirmed_revision = commit_record, revision
                saved_step = commit_record.commit.state.step if commit_record.commit else -1
                self._witness.record_progress(commit_record.term, saved_step, revision)
                self._host.continuity.record_contact(self._host.now)
                if commit_record.commit is not previous.commit and not self.is_fenced:
                    self._on_saved()
            self.write_due_commit_record()

        self.swapped_at = self._host.now
        value = msgspec.msgpack.encode(self._describe_commit_record(commit_record))
        guards = list_location_guards(self._stored, commit_record)
        self._host.swap_record(self._key, self._revision, value, handle_swap, guards)

    def _handle_read(self, proposed: CommitRecord, records: Records | None) -> None:
        """`records` has the key of every guard that a swap to `proposed` can have."""
        self._is_busy = False
        if records is None or self.is_fenced:
            return
        value, self._revision = records.get(self._key, (None, 0))
        stored = msgspec.msgpack.decode(value, type=CommitRecord) if value else None
        is_older = self._revision < self._confirmed_revision
        if is_older or not stored or stored.term < self.confirmed.term or stored.commit_id < self.confirmed.commit_id:
            raise StoreRollbackError(
                f"the store lacks the acknowledged record {self._key} of term {self.confirmed.term}"
            )
        self._host.continuity.record_contact(self._host.now)
        is_own = (stored.term, stored.leader) == (self.confirmed.term, self.confirmed.leader)
        if not is_own or stored.commit_id > self.proposed.commit_id:
            self.is_fenced = True
            return
        self.is_fenced = self.has_removed_disk = not all(
            records.get(guard.key, (b"",))[0].startswith(guard.value_prefix)
            for guard in list_location_guards(stored, proposed)
        )
        # A leaving disk may have moved its copies.
        self._stored, self.proposed = stored, adopt_locations(self.proposed, self.confirmed, stored)
        self.write_due_commit_record()
