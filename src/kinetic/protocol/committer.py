"""Makes versions durable: copies on distinct hosts, then a compare-and-swap of the stage's head.

One swap is in flight at a time, and only this leader writes heads of its term. After a failed or timed-out swap it
reads the head: another term means that it is fenced; otherwise it swaps again at the revision it read. The earlier
swap can land only before the later one, and both name the same commit.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from kinetic.protocol.context import Context, ReadRecords, Records, SwapRecord
from kinetic.protocol.messages import VersionWritten, WriteVersion
from kinetic.protocol.records import Commit, CommitId, Head, Member, RecordBlock, StageState, StepRecord, get_head_key
from kinetic.protocol.version_format import compute_checksum, encode_block

_PIN_COUNT = 2
# Commits are spaced so that version files cost each disk about this much, within the heartbeat period times two.
_COMMIT_BYTES_PER_SECOND = 6e6


@dataclass(slots=True)
class _Replication:
    message: WriteVersion
    state: StageState
    sha256: str
    started_at: float
    sent_at: dict[Member, float] = field(default_factory=dict)  # unanswered writes
    copies: dict[str, str] = field(default_factory=dict)  # worker id by host


class Committer:
    def __init__(
        self,
        context: Context,
        head: Head,
        revision: int,
        describe_head: Callable[[Head], Head],
        on_saved: Callable[[], None],
    ) -> None:
        self._context = context
        self._plan = context.plan
        self._key = get_head_key(context.stage)
        self._describe_head = describe_head
        self._on_saved = on_saved
        self.head = head  # the newest that is known to be in the store
        self._revision = revision
        self._proposed: Head | None = None  # names a new commit, and is not yet confirmed
        self._replication: _Replication | None = None
        self._commit_number = 0
        self._is_store_busy = False
        self._is_revision_known = True
        self._swapped_at = float("-inf")
        self._confirmed_at = context.now  # of the last successful swap
        self._next_commit_at = float("-inf")
        self._copy_seconds = 0.0
        self._failed_at: dict[str, float] = {}  # by address
        self._disk_error: str | None = None
        self.disks: list[Member] = [context.member]  # in order of preference
        self.is_fenced = False

    def is_commit_due(self) -> bool:
        return not self._replication and not self._proposed and self._context.now >= self._next_commit_at

    def has_lost_copy(self) -> bool:
        """Return whether a disk that holds the head's version has left, and another could take its place."""
        worker_ids = {disk.worker_id for disk in self.disks}
        is_replaceable = len({disk.host for disk in self.disks}) >= self._plan.durable_copies
        return is_replaceable and bool(self.head.commit) and not worker_ids.issuperset(self._get_locations())

    def get_stall_seconds(self) -> float:
        """Return how long the version in progress has lacked copies."""
        return self._context.now - self._replication.started_at if self._replication else 0.0

    def get_store_silence_seconds(self) -> float:
        return self._context.now - self._confirmed_at

    def describe_stall(self) -> str | None:
        if self._replication and self.get_stall_seconds() > self._plan.failure_timeout_seconds:
            error = f" (last error: {self._disk_error})" if self._disk_error else ""
            copies = f"{len(self._replication.copies)} of durable_copies={self._plan.durable_copies}"
            return f"the newest version is written on only {copies} distinct hosts{error}"
        return None

    def start_commit(self, before: StageState, state: StageState, data: bytes, records: list[StepRecord]) -> None:
        stage, now = self._context.stage, self._context.now
        self._commit_number += 1
        commit_id = CommitId(self.head.term, self._commit_number)
        parent = self.head.commit.id if self.head.commit else None
        limits = self._plan.max_staleness_steps, self._plan.buffer_bytes
        block = encode_block(RecordBlock(stage, commit_id, parent, before, records, *limits))
        message = WriteVersion(stage, commit_id, data, block, parent, [pin.id for pin in self.head.pins])
        self._replication = _Replication(message, state, compute_checksum(data), now)
        size_seconds = min(len(data) / _COMMIT_BYTES_PER_SECOND, 2 * self._plan.heartbeat_seconds)
        self._next_commit_at = now + max(self._plan.commit_seconds, size_seconds)
        self._send_copies(self._replication)

    def handle_written(self, sender: str, message: VersionWritten) -> None:
        replication = self._replication
        if not replication or message.id != replication.message.id:
            return
        if message.error:
            self._disk_error = f"{sender}: {message.error}"
            self.handle_disconnect(sender)
            return
        replication.sent_at = {disk: time for disk, time in replication.sent_at.items() if disk.address != sender}
        replication.copies[message.host] = message.worker_id
        if len(replication.copies) < self._plan.durable_copies:
            return
        commit = Commit(message.id, replication.sha256, tuple(replication.copies.values()), replication.state)
        pins = self.head.pins
        if commit.state.pinned_cut > (self.head.commit.state.pinned_cut if self.head.commit else 0):
            pins = (*pins, commit)[-_PIN_COUNT:]
        self._proposed = replace(self.head, commit=commit, pins=pins)
        self._copy_seconds += (min(self.get_stall_seconds(), 4 * self._get_copy_timeout()) - self._copy_seconds) / 8
        self._replication = self._disk_error = None
        self._swap_head()

    def handle_disconnect(self, address: str) -> None:
        self._failed_at[address] = self._context.now
        if replication := self._replication:
            replication.sent_at = {disk: time for disk, time in replication.sent_at.items() if disk.address != address}
            self._send_copies(replication)

    def handle_tick(self) -> None:
        if self._replication:
            self._send_copies(self._replication)
        if self._proposed or self._context.now - self._swapped_at >= 1.5 * self._plan.heartbeat_seconds:
            self._swap_head()

    def _get_locations(self) -> tuple[str, ...]:
        return self.head.commit.locations if self.head.commit else ()

    def _get_copy_timeout(self) -> float:
        return max(self._plan.heartbeat_seconds, 2 * self._copy_seconds)

    def _send_copies(self, replication: _Replication) -> None:
        """Keep enough writes in flight. One that is late is not cancelled, but another disk is asked as well."""
        now, timeout = self._context.now, self._get_copy_timeout()
        hosts = set(replication.copies)
        for disk, sent_at in replication.sent_at.items():
            if now - sent_at < timeout:
                hosts.add(disk.host)
            else:
                self._failed_at[disk.address] = max(sent_at + timeout, self._failed_at.get(disk.address, sent_at))
        if len(hosts) >= self._plan.durable_copies:
            return
        retry_seconds = 20 * self._plan.failure_timeout_seconds
        self._failed_at = {address: time for address, time in self._failed_at.items() if now - time < retry_seconds}
        for disk in sorted(self.disks, key=lambda disk: self._failed_at.get(disk.address, float("-inf"))):
            has_just_failed = now - self._failed_at.get(disk.address, float("-inf")) < timeout
            is_outstanding = now - replication.sent_at.get(disk, float("-inf")) < 4 * timeout
            if disk.host not in hosts and not has_just_failed and not is_outstanding:
                hosts.add(disk.host)
                replication.sent_at[disk] = now
                self._context.send_message(disk.address, replication.message)
                if len(hosts) >= self._plan.durable_copies:
                    return

    def _swap_head(self) -> None:
        if self._is_store_busy or self.is_fenced:
            return
        self._is_store_busy, self._swapped_at = True, self._context.now
        if not self._is_revision_known:
            self._context.actions.append(ReadRecords([self._key], self._handle_read))
            return
        head = self._describe_head(self._proposed or self.head)

        def handle_swap(revision: int | None) -> None:
            self._is_store_busy, self._is_revision_known = False, revision is not None
            if revision is None:
                self._swap_head()
                return
            self._confirmed_at = self._context.now
            previous_commit, self.head, self._revision = self.head.commit, head, revision
            if head.commit is not previous_commit:
                self._proposed = None
                self._on_saved()
            elif self._proposed:
                self._swap_head()

        self._context.actions.append(SwapRecord(self._key, self._revision, msgspec.msgpack.encode(head), handle_swap))

    def _handle_read(self, records: Records | None) -> None:
        self._is_store_busy = False
        if records is None:
            return
        value, self._revision = records.get(self._key, (None, 0))
        self._is_revision_known = True
        self.is_fenced = value is None or msgspec.msgpack.decode(value, type=Head).term != self.head.term
        self._swap_head()
