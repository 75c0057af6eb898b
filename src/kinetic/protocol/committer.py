"""Makes versions durable: copies on distinct hosts, then a compare-and-swap of the stage's head.

One swap is in flight at a time, and only this leader writes heads of its term. After a failed or timed-out swap it
reads the head: another term means that it is fenced; otherwise it swaps again at the revision it read. The earlier
swap can land only before the later one, and both name the same commit.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from kinetic.protocol.context import Context, ReadRecords, Records, SwapRecord
from kinetic.protocol.messages import VersionWritten, WriteVersion
from kinetic.protocol.records import (
    Commit,
    CommitId,
    Head,
    Member,
    RecordBlock,
    ReplicaReport,
    StageState,
    StepRecord,
    get_head_key,
)
from kinetic.protocol.version_format import compute_checksum, encode_block

_PIN_COUNT = 2
# Commits are spaced so that version files cost each disk about this much, within the heartbeat period times two.
_COMMIT_BYTES_PER_SECOND = 6e6
# The processor time of a commit with its copies, and the share of a busy leader's time that commits may take.
_COMMIT_CPU_SECONDS, _COMMIT_CPU_SECONDS_PER_BYTE = 6e-3, 1e-8
_COMMIT_CPU_SHARE = 0.025
_SLOW_DISK_SLOWDOWN = 2.0  # the disk of a worker that is slowed by this factor is asked last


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
        self._committed_at = float("-inf")
        self._version_bytes = 0
        self._copy_seconds = 0.0
        self._failed_at: dict[str, float] = {}  # by address
        self._disk_error: str | None = None
        self._disks: list[Member] = [context.member]  # in order of preference
        self.is_fenced = False

    def is_commit_due(self, *, is_urgent: bool) -> bool:
        """A busy leader commits less often. One whose work waits for commits is idle, and so commits at full rate."""
        if self._replication or self._proposed:
            return False
        plan, load = self._plan, self._context.load
        period_seconds = min(self._version_bytes / _COMMIT_BYTES_PER_SECOND, 2 * plan.heartbeat_seconds)
        if not is_urgent:
            cpu_seconds = _COMMIT_CPU_SECONDS + _COMMIT_CPU_SECONDS_PER_BYTE * self._version_bytes
            busy_share = min(1.0, load.utilization * load.slowdown)
            budget_seconds = busy_share * load.slowdown * cpu_seconds / _COMMIT_CPU_SHARE
            period_seconds = max(period_seconds, min(budget_seconds, 4 * plan.heartbeat_seconds))
        return self._context.now - self._committed_at >= max(plan.commit_seconds, period_seconds)

    def update_disks(self, replicas: Iterable[ReplicaReport], heads: Mapping[int, Head]) -> None:
        """Prefer this worker's disk, then its stage's, then those of the following stages, and slow workers' last."""
        context = self._context
        loads = {context.member: context.load} | {replica.member: replica.load for replica in replicas}
        slowdowns = {member: load.slowdown for member, load in loads.items()}
        for offset in range(1, self._plan.stage_count):
            if head := heads.get((context.stage + offset) % self._plan.stage_count):
                slowdowns |= {replica.member: replica.load.slowdown for replica in head.replicas} or {head.leader: 1.0}
        self._disks = sorted(slowdowns, key=lambda member: slowdowns[member] >= _SLOW_DISK_SLOWDOWN)

    def has_lost_copy(self) -> bool:
        """Return whether a disk that holds the head's version has left, and another could take its place."""
        worker_ids = {disk.worker_id for disk in self._disks}
        is_replaceable = len({disk.host for disk in self._disks}) >= self._plan.durable_copies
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
        self._committed_at, self._version_bytes = now, len(data)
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
        for disk in sorted(self._disks, key=lambda disk: self._failed_at.get(disk.address, float("-inf"))):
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
