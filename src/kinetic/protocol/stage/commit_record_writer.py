"""Writes a leader's commit record to the store, as its heartbeat and to acknowledge commits.

One swap is in flight at a time, and only this leader writes commit records of its term. After a failed or timed-out
swap it reads the commit record: another term or leader means that it is fenced; otherwise it swaps again at the
revision that it read. The earlier swap can land only before the later one, which names the same commit or a newer one.
If the store has gone back to before this term, the leader first writes its newest commit there, unless that
would discard a commit that another leader has made since.
"""

from collections.abc import Callable
from functools import partial

import msgspec

from kinetic.protocol.commit_history import get_history, has_forked
from kinetic.protocol.context import Context
from kinetic.protocol.host import Records
from kinetic.protocol.locations import adopt_locations
from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.protocol.rollback import create_restored_record, get_position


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
        self._describe_commit_record, self._on_saved = describe_commit_record, on_saved
        self.confirmed = self.proposed = commit_record  # the newest that is known to be in the store, and the next
        self._revision: int | None = revision
        self._is_busy = self.is_fenced = False
        self._swapped_at = float("-inf")
        self._silent_ticks = 0  # a stall of this process counts as one tick
        self._save_commit_record = partial(self._host.save_commit_record, context.stage)
        self._save_commit_record(commit_record)

    def get_silence_seconds(self) -> float:
        return self._silent_ticks * self._plan.tick_seconds

    def handle_tick(self) -> None:
        self._silent_ticks += 1
        self.write_due_commit_record()

    def propose_commit_record(self, commit_record: CommitRecord) -> None:
        self.proposed = commit_record
        self.write_due_commit_record()

    def write_due_commit_record(self) -> None:
        is_due = (
            self.proposed is not self.confirmed or self._host.now - self._swapped_at >= self._plan.heartbeat_seconds
        )
        if self._is_busy or self.is_fenced or not is_due:
            return
        self._is_busy, commit_record = True, self.proposed
        if self._revision is None:
            self._host.read_records([self._key], self._handle_read)
            return

        def handle_swap(revision: int | None) -> None:
            self._is_busy, self._revision = False, revision
            if revision is None:
                self._swapped_at = float("-inf")
            else:
                previous, self.confirmed, self._silent_ticks = self.confirmed, commit_record, 0
                if commit_record is not previous:
                    self._save_commit_record(commit_record)
                if commit_record.commit is not previous.commit and not self.is_fenced:
                    self._on_saved()
            self.write_due_commit_record()

        self._swapped_at = self._host.now
        self._host.swap_record(
            self._key, self._revision, msgspec.msgpack.encode(self._describe_commit_record(commit_record)), handle_swap
        )

    def _handle_read(self, records: Records | None) -> None:
        self._is_busy = False
        if records is None or self.is_fenced:
            return
        value, revision = records.get(self._key, (None, 0))
        stored = msgspec.msgpack.decode(value, type=CommitRecord) if value else None
        is_own = stored is not None and (stored.term, stored.leader) == (self.confirmed.term, self.confirmed.leader)
        if has_forked(get_history(stored), get_history(self.confirmed)):
            self.is_fenced = True
            return
        if get_position(stored) < get_position(self.confirmed):
            self._host.log_event("the store has lost this term's commit record, which is written again", "warning")
            self._is_busy, is_unconfirmed = True, get_position(self.proposed) != get_position(self.confirmed)
            restored = create_restored_record(stored, self.proposed, is_commit_unconfirmed=is_unconfirmed)
            self._host.swap_record(self._key, revision, msgspec.msgpack.encode(restored), self._handle_restore)
            return
        self._revision, self.is_fenced = revision, not is_own or get_position(stored) > get_position(self.proposed)
        if stored and not self.is_fenced:  # A leaving disk may have moved its copies.
            self.proposed = adopt_locations(self.proposed, self.confirmed, stored)
        self.write_due_commit_record()

    def _handle_restore(self, revision: int | None) -> None:
        self._is_busy = False
        self.is_fenced |= revision is not None
