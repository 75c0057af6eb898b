"""Makes versions durable: copies on distinct hosts, and then a compare-and-swap of the stage's commit record.

Versions are committed one at a time. The snapshot at a cut is taken at once and waits for its turn, so that the stage
need not wait.
"""

import re
import zlib
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec.structs import replace

from kinetic.interfaces import Tensors
from kinetic.protocol.context import Context, Stall
from kinetic.protocol.host import CopyRequest, CopyResult
from kinetic.protocol.lag import LOSSY_SLOWDOWN
from kinetic.protocol.lineage import extend_lineage, get_commit_lineage
from kinetic.protocol.records import (
    Commit,
    CommitId,
    CommitRecord,
    Member,
    RecordBlock,
    ReplicaReport,
    StageState,
    StepRecord,
)
from kinetic.protocol.stage.commit_record_writer import CommitRecordWriter
from kinetic.protocol.stage.followers import SLOWDOWN_RATIO
from kinetic.protocol.stage.partition import PartitionDetector
from kinetic.protocol.stage.pins import add_commit
from kinetic.protocol.stage.roster_keeper import RosterKeeper
from kinetic.protocol.version_format import encode_block
from kinetic.protocol.zones import Spread, count_zones

_PERIOD_DURATIONS = 4  # unless one is awaited, commits run for at most one in this many seconds
_GAP_SECONDS_MAX = 60.0  # between commits, each of which takes minutes on a slow network
_OUTSIDE_RETRY_TIMEOUTS = 16  # each try of an unreachable disk delays one commit
_QUEUE_TIMEOUTS = 10  # bounds the time for all waiting commits but one, since an exit must complete them


@dataclass(slots=True, eq=False)
class _Replication:
    id: CommitId
    state: StageState
    block: bytes
    is_timed: bool  # it has not waited, so its duration includes the snapshot
    has_records: bool  # else it has the same weights as its parent
    snapshot: Any = None  # the host's handle, once it is ready
    request: CopyRequest | None = None  # None until the snapshot is served
    pending: list[Member] = field(default_factory=list)  # oldest first
    copies: dict[str, str] = field(default_factory=dict)  # worker id by host
    addresses: dict[str, str] = field(default_factory=dict)  # of the disks in `copies`, by host
    late_at: float = float("inf")  # from then on, one more disk is asked for the last copy
    silent_ids: set[str] = field(default_factory=set)  # of the parent's holders that failed or were unlisted meanwhile


def _rank_address(disk: Member) -> tuple[list[tuple[int, str]], str]:
    """Order the parts of an address by their numeric value."""
    return [(len(part), part) for part in re.split(r"\W", disk.address)], disk.worker_id


class Committer:
    def __init__(
        self,
        context: Context,
        writer: CommitRecordWriter,
        keeper: RosterKeeper,
        get_first_record: Callable[[], CommitRecord | None],
        partition: PartitionDetector,
    ) -> None:
        self._partition = partition
        self._keeper, self._get_first_record = keeper, get_first_record
        self._context, self._plan, self._host, self._writer = context, context.plan, context.host, writer
        self._replication: _Replication | None = None
        self._queue: deque[_Replication] = deque()  # those that follow it
        self._newest_id = writer.confirmed.commit.id if writer.confirmed.commit else None
        self._lineage = get_commit_lineage(writer.confirmed.commit)  # of that commit
        self.is_branch_due = True  # the next commit starts a branch; see `lineage`
        self._branched_at = self._host.now
        self._proposed: _Replication | None = None  # until its disks are told of its acknowledgement
        self._commit_number = 0
        self._started_at = float("-inf")
        self._durations: deque[float] = deque(maxlen=2)  # of the previous commits; an outage lengthens only one
        self._disks: list[Member] = [context.member] * context.member.stores_copies  # in order of preference
        self._known_disks: dict[str, Member] = {}  # by worker id, including those that have left their stages
        self._fallback_disks: list[Member] = []  # those that have left, once the job is stopped
        self._leaving_disks: set[Member] = set()
        self._failed_at: dict[Member, float] = {}
        self._disk_error: str | None = None
        self.stall = Stall()
        self.has_lost_snapshot = False

    @property
    def is_idle(self) -> bool:
        return not (self._queue or self._is_committing())

    @property
    def can_queue(self) -> bool:
        """Whether a commit could start, or wait briefly behind others that succeed."""
        seconds = len(self._queue) * max(self._durations, default=0)
        has_space = len(self._queue) < max(1, self._plan.advance_pin_count) and not self.stall
        return self.is_idle or (has_space and seconds <= _QUEUE_TIMEOUTS * self._plan.failure_timeout_seconds)

    @property
    def copy_seconds(self) -> float:
        """An estimate of the time in which a version reaches one other worker; 0 if unknown."""
        return min(self._durations, default=0) / self._plan.durable_copies

    @property
    def period_seconds_min(self) -> float:
        """The time between commits at which they take their usual share of it."""
        return _PERIOD_DURATIONS * min(self._durations, default=0)

    @property
    def period_seconds(self) -> float:
        seconds = min(self._durations, default=0)
        period_seconds = min(self.period_seconds_min, seconds + _GAP_SECONDS_MAX)
        if len(self._durations) == 1:  # A term's first commit competes with the handshakes of its followers.
            period_seconds -= (_PERIOD_DURATIONS - 1) * min(seconds, self._plan.failure_timeout_seconds / 2)
        return max(self._plan.commit_seconds, period_seconds)

    def can_save(self) -> bool:
        is_store_silent = self._writer.get_silence_seconds() > self._plan.failure_timeout_seconds
        return not (is_store_silent or self.describe_stall())

    def count_elapsed_periods(self) -> float:
        return (self._host.now - self._started_at) / self.period_seconds

    def list_unsaved_states(self) -> list[StageState]:
        return [item.state for item in (self._replication, *self._queue) if item]

    def close(self) -> None:
        for item in (self._replication, *self._queue):
            if item and item.snapshot:
                self._host.release_snapshot(item.snapshot)
        self._queue.clear()

    def get_disks(self) -> list[Member]:
        return [disk for disk in self._disks if self._keeper.is_admitted(disk.worker_id, disk.host)]

    def list_candidates(self) -> list[Member]:
        """Return the disks that it would use if they were in the roster."""
        return self._disks + self._fallback_disks

    def set_disks(
        self, replicas: Iterable[ReplicaReport], borrowed: Iterable[ReplicaReport], *, is_stopped: bool = False
    ) -> None:
        """Prefer this worker's disk, then its stage's, then other stages', slow workers', and other zones' last.

        With standbys the last copy goes to another stage of this zone, so that they can continue a stage that is cut
        off as a whole. Machines with close addresses tend to be cut off together, so a stage that has a choice takes
        its lowest address, and the highest of its own or of that other stage.
        If `is_stopped`, workers that have left their stages follow, since they keep their disks available for the
        leaders that may need them.
        """
        replicas, borrowed = list(replicas), list(borrowed)
        lossy_ids = {item.member.worker_id for item in replicas + borrowed if item.slowdown >= LOSSY_SLOWDOWN}
        loads = {self._context.member: self._host.load} if self._context.member.stores_copies else {}
        loads |= {item.member: item.load for item in replicas if not item.member.is_standby}
        others = {item.member: item.load for item in borrowed if not item.member.is_standby}
        near_disks = [disk for disk in others if not (self._is_remote(disk) or disk.worker_id in lossy_ids)]
        if (count := len(loads)) > self._plan.durable_copies > 2:  # One copy is on this disk.
            local = [disk for disk in loads if disk == self._context.member]
            lowest, *rest = sorted(loads.keys() - local, key=_rank_address)
            loads = {disk: loads[disk] for disk in (*local, lowest, *reversed(rest))}
            near_disks[:count] = sorted(near_disks[:count], key=_rank_address, reverse=True)
        if self._plan.has_standbys and near_disks and len(loads) >= self._plan.durable_copies > 1:
            disk, items = self._select_outside_disk(near_disks), list(loads.items())
            items.insert(self._plan.durable_copies - 1, (disk, others[disk]))
            loads = dict(items)
        loads |= others
        slowdowns = {
            disk: LOSSY_SLOWDOWN if disk.worker_id in lossy_ids and disk != self._context.member else load.contention
            for disk, load in loads.items()
        }
        self._leaving_disks = {disk for disk, load in loads.items() if load.is_leaving}
        limit = SLOWDOWN_RATIO * min(slowdowns.values(), default=1.0)
        self._disks = sorted(
            slowdowns, key=lambda disk: (self._is_remote(disk), slowdowns[disk] >= limit, self._hash_remote_disk(disk))
        )
        self._known_disks |= {disk.worker_id: disk for disk in slowdowns}
        departed = [disk for disk in self._known_disks.values() if disk not in slowdowns] if is_stopped else []
        locations = commit.locations if (commit := self._writer.confirmed.commit) else ()
        self._fallback_disks = sorted(departed, key=lambda disk: disk.worker_id not in locations)
        candidates = {*slowdowns, *departed}
        self._failed_at = {disk: time for disk, time in self._failed_at.items() if disk in candidates}

    def describe_stall(self) -> str | None:
        timeout = self._plan.failure_timeout_seconds  # an unreachable disk fails about this often
        if self._replication and self.stall.seconds > timeout and self._host.now - self.stall.failed_at < 2 * timeout:
            error = f" (last error: {text})" if (text := self._keeper.problem or self._disk_error) else ""
            hosts, plan = self._replication.copies, self._plan
            if len(hosts) == plan.durable_copies - 1 and count_zones(hosts) < self._get_spread().zone_count:
                return f"the newest version is written in only 1 of durable_zones={plan.durable_zones} zones{error}"
            copies = f"{len(hosts)} of durable_copies={plan.durable_copies}"
            return f"the newest version is written on only {copies} distinct hosts{error}"
        return None

    def list_failed_disks(self) -> tuple[str, ...]:
        """Return the worker ids of the disks whose last write has failed, if too few others exist."""
        return tuple(disk.worker_id for disk in self._failed_at) if self.describe_stall() else ()

    def start_commit(
        self,
        before: StageState,
        state: StageState,
        records: list[StepRecord],
        dump_state: Callable[[], Tensors],
    ) -> StageState:
        """Return `state` as it is saved."""
        self._commit_number += 1
        commit_id = CommitId(self._writer.confirmed.term, self._commit_number)
        seed = f"{self._context.member} {commit_id} {self._host.now}"
        self._lineage = extend_lineage(self._lineage, commit_id, seed, starts_branch=self.is_branch_due)
        if self.is_branch_due:
            self.is_branch_due, self._branched_at = False, self._host.now
        before, state = replace(before, lineage=None), replace(state, lineage=self._lineage)
        limits = self._plan.max_staleness_steps, self._plan.buffer_bytes, self._plan.max_unsaved_steps
        block = RecordBlock(self._context.stage, commit_id, self._newest_id, before, records, *limits)
        if state.step > before.step and records and state.weights_term != commit_id.term:
            block.transferred_term = state.weights_term
        replication = _Replication(commit_id, state, encode_block(block), self.is_idle, has_records=bool(records))
        self._newest_id = commit_id
        self._started_at = self._host.now if self.is_idle else self._started_at
        self._queue.append(replication)

        def handle_snapshot(snapshot: Any) -> None:
            if replication in self._queue:
                replication.snapshot = snapshot
                self._start_next_commit()
            else:  # the term has ended
                self._host.release_snapshot(snapshot)

        self._host.create_snapshot(self._context.stage, commit_id, state, dump_state, handle_snapshot)
        return state

    def request_copies(self) -> None:
        """Keep enough copies in flight. One that is late is not cancelled, but another disk is asked as well."""
        self._announce_acknowledgement()
        self._start_next_commit()
        replication, now = self._replication, self._host.now
        if not replication or not (request := replication.request) or self._writer.is_fenced:
            return
        # Pins can be released while a commit waits for their space.
        request = replace(request, pins=tuple(pin.id for pin in self._writer.confirmed.pins))
        if is_late := now > replication.late_at:
            self._failed_at |= {disk: now for disk in replication.pending if disk not in self._failed_at}
        is_allowed = self._can_replace_holders(replication)  # The check runs while other disks are asked.
        if not (spread := self._get_spread()).count_missing(replication.copies):
            if is_allowed:
                self._propose_commit(replication, request)
            return
        for disk in self._list_disks():
            asked_hosts = [item.host for item in replication.pending]
            if not spread.count_missing(hosts := [*replication.copies, *asked_hosts[is_late:]]):
                break
            if disk.host not in asked_hosts and spread.is_needed(disk.host, hosts):
                replication.pending.append(disk)
                if self._plan.durable_copies == 1 and disk != self._context.member:  # No other copy sets the pace.
                    seconds = self._plan.failure_timeout_seconds + max(self._durations, default=0)
                    replication.late_at = min(replication.late_at, now + seconds)
                self._host.copy_version(disk.address, request, partial(self._handle_copy, replication, request, disk))
        if spread.count_missing([*replication.copies, *(disk.host for disk in replication.pending)]):
            self.stall.add_failure(now)

    def _announce_acknowledgement(self) -> None:
        """After a rollback of the store, only this tells the disks' newest file from one that was in flight."""
        if (item := self._proposed) and item.id <= self._writer.confirmed.commit_id:
            self._proposed = None
            for address in item.addresses.values() if item.has_records else ():
                self._host.acknowledge_version(address, self._context.stage, item.id)

    def _can_replace_holders(self, replication: _Replication) -> bool:
        """A disk that has the saved version and does not answer may be the only holder beyond a partition.

        So may one that is no candidate, since a leader on this side lists only the replicas that it reaches.
        """
        locations = commit.locations if (commit := self._writer.confirmed.commit) else ()
        working_ids = {disk.worker_id for disk in self.list_candidates() if disk not in self._failed_at}
        replication.silent_ids |= set(locations) - working_ids
        replication.silent_ids -= set(replication.copies.values())
        return self._partition.can_move_copies() if replication.silent_ids or self._partition.is_yielding else True

    def _get_spread(self) -> Spread:
        """Where the roster allows a single zone, another is still used as soon as a working disk is known there."""
        hosts = (
            disk.host
            for disk in self._disks
            if disk not in self._failed_at and self._keeper.is_admitted(disk.worker_id)
        )
        is_single_zone = self._keeper.allows_single_zone and count_zones(hosts) < 2
        return Spread(self._plan.durable_copies) if is_single_zone else self._plan.copy_spread

    def _is_remote(self, disk: Member) -> bool:
        return disk.zone != self._context.member.zone

    def _hash_remote_disk(self, disk: Member) -> int:
        """Return an order in which the stages of this zone prefer different disks of the others."""
        return zlib.crc32(f"{disk.worker_id} {self._context.stage}".encode()) if self._is_remote(disk) else 0

    def _select_outside_disk(self, disks: Iterable[Member]) -> Member:
        """Return the first that has not failed, or else the one whose failure is oldest."""
        disk = min(disks, key=lambda disk: self._failed_at.get(disk, float("-inf")))
        retry_seconds = _OUTSIDE_RETRY_TIMEOUTS * self._plan.failure_timeout_seconds
        if self._host.now - self._failed_at.get(disk, self._host.now) > retry_seconds:
            del self._failed_at[disk]
        return disk

    def _is_committing(self) -> bool:
        return self._replication is not None or self._writer.proposed.commit is not self._writer.confirmed.commit

    def _start_next_commit(self) -> None:
        if self._is_committing() or not (self._queue and self._queue[0].snapshot):
            return
        self._replication = item = self._queue.popleft()
        parent = commit.id if (commit := self._writer.confirmed.commit) else None
        lineage, holders = get_commit_lineage(commit), self._writer.confirmed.holders
        self._started_at = self._started_at if item.is_timed else self._host.now

        def handle_checksum(sha256: str) -> None:
            item.request = CopyRequest(
                self._context.stage, item.id, sha256, (), item.block, parent, (), lineage=lineage, holders=holders
            )
            self.request_copies()

        self._host.serve_snapshot(item.snapshot, handle_checksum)

    def _list_disks(self) -> list[Member]:
        """Return the disks that may be asked now, with those that are leaving or have recently failed last."""
        ages = {
            disk: self._host.now - self._failed_at.get(disk, float("-inf"))
            for disk in self.list_candidates()
            if self._keeper.is_admitted(disk.worker_id, disk.host)
        }
        recent_seconds = 2 * self._plan.failure_timeout_seconds
        return sorted(
            (disk for disk, age in ages.items() if age > self._plan.heartbeat_seconds),
            key=lambda disk: (
                ages[disk] < recent_seconds,
                disk in self._leaving_disks,
                self._is_remote(disk),
                -ages[disk],
            ),
        )

    def _handle_copy(self, replication: _Replication, request: CopyRequest, disk: Member, result: CopyResult) -> None:
        now = self._host.now
        if replication is not self._replication:
            return
        if not (result.error or self._keeper.is_admitted(result.worker_id, result.host)):
            result = CopyResult(error=f"the worker at that address is now {result.worker_id}")
        if result.error and disk == replication.pending[0]:  # a copy that outlasts this one is making progress
            self.stall.add_failure(now)
        replication.pending.remove(disk)
        self.has_lost_snapshot |= result.is_snapshot_lost
        if result.error:
            self._failed_at[disk], self._disk_error = now, f"{disk.address}: {result.error}"
            self.request_copies()
            return
        self._failed_at.pop(disk, None)
        replication.copies[result.host] = result.worker_id
        replication.addresses[result.host] = disk.address
        if (missing_count := self._get_spread().count_missing(replication.copies)) == 1:
            expected_seconds = max(now - self._started_at, *self._durations, self._plan.heartbeat_seconds)
            replication.late_at = now + expected_seconds
        if not missing_count and self._can_replace_holders(replication):
            self._propose_commit(replication, request)

    def _propose_commit(self, replication: _Replication, request: CopyRequest) -> None:
        if not self.stall:
            self._durations.append(self._host.now - self._started_at)
        self._replication, self._disk_error, self.stall = None, None, Stall()
        self._host.release_snapshot(replication.snapshot)
        self._proposed, replication.snapshot = replication, None
        previous = self._writer.confirmed.commit
        if dropped_ids := set(previous.locations if previous else ()) - set(replication.copies.values()):
            # The order of the disks follows their load, and must not start a branch with each commit.
            self.is_branch_due |= self._host.now - self._branched_at > self._plan.failure_timeout_seconds
            self.is_branch_due |= any(disk.worker_id in dropped_ids for disk in self._failed_at)
        is_single_zone = count_zones(replication.copies) < self._plan.durable_zones
        commit = Commit(
            request.id, request.sha256, tuple(replication.copies.values()), replication.state, is_single_zone
        )
        self._writer.propose_commit_record(
            add_commit(self._context.stage, self._writer.proposed, commit, self._get_first_record())
        )
