"""Moves the saved versions of a leaving disk to disks that stay.

The leaving worker does this itself, so it needs no leader: the stage's may be leaving too, dead, or replaced many times
a second. It changes only locations, by a swap at the revision that it read, and a leader adopts them when its own
next swap fails. A location is dropped only once enough staying failure domains and zones are known to hold the file.
"""

import math
import zlib
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Protocol

import msgspec
from msgspec.structs import replace

from kinetic.protocol.host import CheckResult, CopyResult, Records, StoreHost
from kinetic.protocol.locations import create_copy_request, merge_locations
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import CONTROL_KEY, Commit, CommitId, CommitRecord, Control, Member, get_commit_record_key
from kinetic.protocol.roster import list_location_guards
from kinetic.protocol.version_format import find_acknowledged_id

# Each is a number of failure timeouts.
_IDLE_TIMEOUTS = 40  # the longest evacuation after its last copy, as when a spare does not finish its start
STORE_TIMEOUTS = 20  # the wait for a store that is silent or being rebuilt; by default, a spot machine's notice
_ANSWER_TIMEOUTS = 1  # after which a round continues without a disk's answer
_RETRY_TIMEOUTS = 4  # for which a disk that has failed, and may be restarting, is asked again while a copy is missing
_PENDING_TIMEOUTS = 4  # the wait for the swap of a commit whose file is already on this disk

_AWAITED_COMMITS_MAX = 4  # Later ones are no progress, since a leader that knows no other disk never stops.


class EvacuationHost(StoreHost, Protocol):
    """All members except the last two are those of `Host`."""

    def check_versions(
        self,
        address: str,
        stage: int,
        checksums: list[tuple[CommitId, str]],
        on_result: Callable[[CheckResult | None], None],
    ) -> None: ...

    def get_newest_ids(self) -> Mapping[int, CommitId]:
        """Return the newest version file of each stage that has one on this disk."""

    def list_disks(self, on_result: Callable[[Sequence[Member] | None], None]) -> None:
        """The result has the workers, including spares, that are not known to be leaving. It may have dead ones.

        `stores_copies` is false for a spare.
        """


class Evacuation:
    """The host calls `handle_tick` every `Plan.tick_seconds`."""

    def __init__(self, plan: Plan, member: Member, host: EvacuationHost) -> None:
        self._plan, self._member, self._host = plan, member, host
        self._stages: dict[int, _StageEvacuation] = {}
        self._silent_since = math.inf  # the start of the oldest poll since the store's last answer
        self._polled_at = -math.inf
        self._is_polling = False

    def list_unsettled_stages(self, since: float) -> list[int]:
        """Return the stages that may still need this disk, counting only the rounds that started from `since` on."""
        return [
            stage
            for stage, newest_id in self._host.get_newest_ids().items()
            if not (stage in self._stages and self._stages[stage].is_settled(since, newest_id))
        ]

    def list_endangered_stages(self) -> list[int]:
        """Return the stages with a version of which the last round found no copy on a disk that stays."""
        # A stage whose files have been superseded and deleted gets no further round.
        held_stages = self._host.get_newest_ids()
        return [stage for stage, item in self._stages.items() if item.has_last_copy and stage in held_stages]

    def has_timed_out(self, since: float) -> bool:
        """Return whether the store is silent, or nothing has progressed for a long time from `since` on."""
        now, timeout_seconds = self._host.now, self._plan.failure_timeout_seconds
        if self._polled_at - self._silent_since > STORE_TIMEOUTS * timeout_seconds:
            return True
        times = [now if item.is_copying else item.progressed_at for item in self._stages.values()]
        return now - max([since, *times]) > _IDLE_TIMEOUTS * timeout_seconds

    def handle_tick(self) -> None:
        for item in self._stages.values():
            item.handle_tick()
        has_idle_stage = any(
            stage not in self._stages or not self._stages[stage].is_running for stage in self._host.get_newest_ids()
        )
        if has_idle_stage and not self._is_polling and self._host.now - self._polled_at >= self._plan.heartbeat_seconds:
            self._poll_store()

    def _poll_store(self) -> None:
        if not self._is_polling:
            self._is_polling, self._polled_at = True, self._host.now
            self._silent_since = min(self._silent_since, self._polled_at)
            self._host.list_disks(self._read_commit_records)

    def _read_commit_records(self, disks: Sequence[Member] | None) -> None:
        keys = [CONTROL_KEY, *map(get_commit_record_key, range(self._plan.stage_count))]
        self._host.read_records(keys, partial(self._start_rounds, disks, dict(self._host.get_newest_ids())))

    def _start_rounds(
        self, disks: Sequence[Member] | None, newest_ids: Mapping[int, CommitId], records: Records | None
    ) -> None:
        self._is_polling = False
        if disks is None or records is None:
            return
        self._silent_since = math.inf
        control = msgspec.msgpack.decode(records[CONTROL_KEY][0], type=Control) if CONTROL_KEY in records else Control()
        commit_records = {
            stage: msgspec.msgpack.decode(record[0], type=CommitRecord)
            for stage in range(self._plan.stage_count)
            if (record := records.get(get_commit_record_key(stage)))
        }
        members = (member for record in commit_records.values() for member in record.get_members())
        member_ids = {member.worker_id for member in members if member.stores_copies}
        for stage, newest_id in newest_ids.items():
            if stage not in self._stages:
                self._stages[stage] = _StageEvacuation(self._plan, self._member, self._host, stage, self._poll_store)
            self._stages[stage].is_job_stopped = control.is_stopped or control.failure is not None
            if not self._stages[stage].is_running:
                commit_record = commit_records.get(stage) or CommitRecord(0, self._member)
                self._stages[stage].start_round(self._polled_at, newest_id, commit_record, disks, member_ids)


class _StageEvacuation:
    """A round asks disks which files they hold, makes one copy, and swaps the locations that have changed.

    With one copy a round, the disks that leave together learn of each other's copies. The version with the fewest
    staying copies goes first, since the process may be killed at any time.
    """

    def __init__(
        self, plan: Plan, member: Member, host: EvacuationHost, stage: int, on_progress: Callable[[], None]
    ) -> None:
        self._plan, self._member, self._host, self._stage, self._on_progress = plan, member, host, stage, on_progress
        self.is_running = self.is_copying = self.has_last_copy = self._has_copied = False
        self.is_job_stopped = False  # then no worker restarts, so a silent disk is not asked again
        self.progressed_at, self._newest_count = -math.inf, 0
        self._excluded_ids = {member.worker_id}  # of the disks that are leaving or silent, or have failed to write
        self._newest_id = self._awaited_id = CommitId(0, 0)
        self._newest_seen_at = -math.inf
        self._started_at = self._settled_at = -math.inf  # the start of the current round, and of the last that settled
        self._settled_id: CommitId | None = None  # the newest file then; None if all staying disks had the newest
        self._record = CommitRecord(0, member)
        self._disks: Sequence[Member] = ()
        self._versions: list[Commit] = []  # once this disk has answered, those that it holds or that list it
        self._member_ids: set[str] = set()  # of the stages' replicas, since only their disks take copies
        self._answers: dict[Member, set[CommitId]] = {}  # the valid files of this disk and of the staying ones
        self._has_new_candidates = False  # the next round would ask other disks
        self._failed_at: dict[str, float] = {}  # by worker id, the first failed request since the disk took a copy
        self._awaited_disks: set[Member] = set()
        self._late_disks: set[Member] = set()  # They are not asked again until they answer, and no round awaits them.

    def is_settled(self, since: float, newest_id: CommitId) -> bool:
        return self._settled_at >= since and self._settled_id in (None, newest_id)

    def handle_tick(self) -> None:
        """Continue without a disk that is late, as when a pass holds its worker's interpreter lock."""
        is_late = self._host.now - self._started_at > _ANSWER_TIMEOUTS * self._plan.failure_timeout_seconds
        if is_late and self._awaited_disks and self._member not in self._awaited_disks:
            self._late_disks, self._awaited_disks = self._late_disks | self._awaited_disks, set()
            self._start_copy()

    def start_round(
        self,
        started_at: float,
        newest_id: CommitId,
        record: CommitRecord,
        disks: Sequence[Member],
        member_ids: set[str],
    ) -> None:
        """`newest_id` is this disk's newest file from before `record` was read."""
        if newest_id != self._newest_id:
            self._newest_id, self._newest_seen_at = newest_id, started_at
            self._newest_count += 1
            self._record_progress(newest_id)
        self._started_at, self._record, self._member_ids = started_at, record, member_ids
        self._versions = record.list_versions()
        self._answers, self._has_new_candidates, self._has_copied = {}, False, False
        self._disks = disks
        if not self._versions:
            self.has_last_copy = self._has_unrecorded_commit()
            self._settle()
            return
        asked_disks = [self._member, *self._select_disks(disks)]
        checksums = [(version.id, version.sha256) for version in self._versions]
        self.is_running, self._awaited_disks = True, set(asked_disks)
        for disk in asked_disks:
            self._host.check_versions(disk.address, self._stage, checksums, partial(self._handle_check, disk))

    def _record_progress(self, commit_id: CommitId) -> None:
        if self._newest_count <= _AWAITED_COMMITS_MAX:
            self._awaited_id = self._newest_id
        if commit_id <= self._awaited_id:
            self.progressed_at = self._host.now

    def _select_disks(self, disks: Sequence[Member]) -> list[Member]:
        """Return the listed disks, and one in each of some other failure domains. Each exclusion adds a domain."""
        listed_ids = {worker_id for version in self._versions for worker_id in version.locations}
        disks = [disk for disk in disks if disk.worker_id not in self._excluded_ids and disk not in self._late_disks]
        disks.sort(
            key=lambda disk: (
                not self._can_take_copy(disk),
                disk.worker_id not in listed_ids,
                zlib.crc32((self._member.worker_id + disk.worker_id).encode()),  # Each leaving disk has its own order.
            )
        )
        by_host: dict[str, Member] = {}
        for disk in disks:
            by_host.setdefault(disk.host, disk)
        candidates = list(by_host.values())[: self._plan.durable_copies + len(self._excluded_ids)]
        candidates += [by_host[host] for host in self._plan.copy_spread.select_hosts(by_host)]
        return [disk for disk in disks if disk.worker_id in listed_ids or disk in candidates]

    def _handle_check(self, disk: Member, result: CheckResult | None) -> None:
        if not result and disk is not self._member:
            self._failed_at.setdefault(disk.worker_id, self._host.now)
        if not (result and result.worker_id == disk.worker_id) or (result.is_leaving and disk is not self._member):
            self._exclude_disk(disk)
        elif disk in self._awaited_disks:
            self._answers[disk] = set(result.valid_ids)
        if disk in self._late_disks:  # This round must not settle without it.
            self._late_disks.remove(disk)
            self._has_new_candidates = True
        if disk in self._awaited_disks:
            self._awaited_disks.remove(disk)
            if not self._awaited_disks:
                self._start_copy()

    def _exclude_disk(self, disk: Member) -> None:
        self._has_new_candidates |= disk.worker_id not in self._excluded_ids
        self._excluded_ids.add(disk.worker_id)

    def _list_holders(self, version: Commit) -> list[Member]:
        """Return one staying disk with a valid file in each failure domain, the listed ones first.

        A spare is not in the roster, so no swap could add it to the locations.
        """
        disks = [disk for disk, ids in self._answers.items() if version.id in ids and disk is not self._member]
        disks = [disk for disk in disks if disk.stores_copies or disk.worker_id in version.locations]
        disks.sort(key=lambda disk: (disk.worker_id not in version.locations, disk.worker_id))
        by_host: dict[str, Member] = {}
        for disk in disks:
            by_host.setdefault(disk.host, disk)
        return list(by_host.values())

    def _list_targets(self, version: Commit) -> list[Member]:
        has_source = any(version.id in ids for ids in self._answers.values())
        return [
            disk for disk in self._answers if has_source and disk is not self._member and self._is_needed(version, disk)
        ]

    def _is_needed(self, version: Commit, disk: Member) -> bool:
        """Return whether `disk` would add a failure domain or a zone that the staying copies of `version` lack."""
        return self._plan.copy_spread.is_useful(disk.host, [holder.host for holder in self._list_holders(version)])

    def _can_take_copy(self, disk: Member) -> bool:
        return disk.stores_copies and disk.worker_id in self._member_ids

    def _start_copy(self) -> None:
        # Another worker that has seen this disk's file may be about to list it.
        own_id, own_files = self._member.worker_id, self._answers.get(self._member, set())
        self._versions = [item for item in self._versions if item.id in own_files or own_id in item.locations]
        for version in sorted(self._versions, key=lambda version: len(self._list_holders(version))):
            if targets := [disk for disk in self._list_targets(version) if self._can_take_copy(disk)]:
                target = min(targets, key=lambda disk: zlib.crc32((self._member.worker_id + disk.worker_id).encode()))
                sources = tuple(disk.address for disk, ids in self._answers.items() if version.id in ids)
                request = create_copy_request(self._stage, self._record, version, sources)
                self.is_copying = True
                self._host.copy_version(target.address, request, partial(self._handle_copy, version, target))
                return
        self._read_record()

    def _handle_copy(self, version: Commit, target: Member, result: CopyResult) -> None:
        self.is_copying, subject = False, f"saved step {version.state.step} of stage {self._stage}"
        self._record_progress(version.id)  # The time of a failed copy was not idle either.
        if result.worker_id == target.worker_id:
            self._host.log_event(f"{subject} is copied from this leaving disk to {target.address}")
            self._answers[target].add(version.id)
            self._failed_at.pop(target.worker_id, None)
            self._has_copied = True
        else:
            self._host.log_event(f"cannot copy {subject} to {target.address}: {result.error}", "warning")
            self._failed_at.setdefault(target.worker_id, self._host.now)
            self._exclude_disk(target)
        self._read_record()

    def _select_locations(self, version: Commit) -> Commit:
        holders, spread = {disk.host: disk.worker_id for disk in self._list_holders(version)}, self._plan.copy_spread
        hosts = list(holders)[: spread.domain_count] if spread.count_missing(holders) else spread.select_hosts(holders)
        holder_ids = [holders[host] for host in hosts]
        if spread.count_missing(holders) or self._has_copied:  # The target may have begun to leave.
            holder_ids += [worker_id for worker_id in version.locations if worker_id not in holder_ids]
        return version if set(holder_ids) == set(version.locations) else replace(version, locations=tuple(holder_ids))

    def _read_record(self) -> None:
        if any(self._select_locations(version) is not version for version in self._versions):
            self._host.read_records([get_commit_record_key(self._stage)], self._swap_locations)
        elif self._has_new_candidates or self._has_copied:
            self._end_round(has_progress=True)
        else:
            self._end_round(has_progress=False)
            self.has_last_copy = self._has_unrecorded_commit() or not all(map(self._list_holders, self._versions))
            retried_ids = {
                disk.worker_id for disk in self._disks if not self.is_job_stopped and self._should_retry(disk)
            }
            self._excluded_ids -= retried_ids
            if not (retried_ids or any(map(self._expects_target, self._versions))):
                self._settle()

    def _has_unrecorded_commit(self) -> bool:
        """Return whether this disk proves a commit that the store has lost, so that no round can have moved it."""
        return find_acknowledged_id([self._newest_id]) > self._record.commit_id

    def _should_retry(self, disk: Member) -> bool:
        """Return whether `disk` has failed only recently, and would add a failure domain that a version lacks."""
        limit = self._host.now - _RETRY_TIMEOUTS * self._plan.failure_timeout_seconds
        return self._failed_at.get(disk.worker_id, -math.inf) > limit and any(
            self._is_needed(version, disk) for version in self._versions
        )

    def _expects_target(self, version: Commit) -> bool:
        """Return whether a spare that is about to take a slot, or a late disk, could take a copy of `version`."""
        is_needed = self._plan.copy_spread.count_missing(disk.host for disk in self._list_holders(version)) > 0
        has_late_target = is_needed and any(disk.worker_id not in version.locations for disk in self._late_disks)
        return has_late_target or bool(self._list_targets(version))

    def _swap_locations(self, records: Records | None) -> None:
        key = get_commit_record_key(self._stage)
        if not records:
            self._end_round(has_progress=False)
            return
        value, revision = records[key]
        stored = record = msgspec.msgpack.decode(value, type=CommitRecord)
        for version in self._versions:
            record = merge_locations(record, version, self._select_locations(version))
        if record is stored:  # The versions are superseded.
            self._end_round(has_progress=False)
        else:
            guards = list_location_guards(stored, record)
            self._host.swap_record(key, revision, msgspec.msgpack.encode(record), self._handle_swap, guards)

    def _handle_swap(self, revision: int | None) -> None:
        self._end_round(has_progress=revision is not None)

    def _end_round(self, *, has_progress: bool) -> None:
        self.is_running, self._settled_at = False, -math.inf
        if has_progress:
            self._on_progress()

    def _may_omit_holders(self, commit: Commit) -> bool:
        """Return whether the next commit may list no staying disk, since a leaving leader need not know one."""
        leader = self._record.leader
        is_leaving = any(report.member == leader and report.load.is_leaving for report in self._record.replicas)
        return bool(self._list_holders(commit)) and (is_leaving or leader.worker_id in self._excluded_ids)

    def _settle(self) -> None:
        commit = self._record.commit
        is_pending = self._newest_id.term == self._record.term and (not commit or self._newest_id > commit.id)
        if commit and self._member.worker_id in commit.locations and not self._may_omit_holders(commit):
            # Too few disks stay, so the following commits go to each of them as well.
            self._settled_at, self._settled_id = self._started_at, None
        elif (
            is_pending
            and self._started_at - self._newest_seen_at < _PENDING_TIMEOUTS * self._plan.failure_timeout_seconds
        ):
            self._settled_at = -math.inf
        else:
            self._settled_at, self._settled_id = self._started_at, self._newest_id
