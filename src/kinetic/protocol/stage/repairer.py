"""Keeps `durable_copies` copies, in `durable_zones` zones, of each version that a commit record names."""

import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.host import CheckResult, CopyResult, Records
from kinetic.protocol.locations import create_copy_request
from kinetic.protocol.records import WORKER_PREFIX, Commit, CommitId, CommitRecord, Member, WorkerRecord

_CANDIDATES_PER_ROUND, _CANDIDATES_MAX = 4, 64  # each round without a full repair asks more disks


class Repairer:
    """Works in rounds: asks the listed disks which files they hold, and then makes the missing copies one at a time.

    A copy counts only by its disk's answer in the current round. A repair starts in the second round that lacks a copy,
    so that a restart moves no file.
    """

    def __init__(
        self,
        context: Context,
        stage: int,
        get_commit_record: Callable[[], CommitRecord],
        get_disks: Callable[[], Sequence[Member]],
        on_locations: Callable[[Commit, Commit], None],
    ) -> None:
        """`get_commit_record` returns an acknowledged record. `on_locations` gets a version's old and new value."""
        self._plan, self._host, self._stage = context.plan, context.host, stage
        self._get_commit_record, self._get_disks, self._on_locations = get_commit_record, get_disks, on_locations
        self._due_at = self._host.now  # infinite during a round
        self._members: dict[str, Member] = {}  # of the listed disks, by worker id
        self._versions: list[Commit] = []  # those of the current round
        self._answers: dict[Member, set[CommitId]] = {}  # the valid files of each disk that has answered
        self._unfit_disks: set[Member] = set()  # among them, those that are leaving or may not be in the roster
        self._pending_count = self._deficient_round_count = 0
        self._asked_at: dict[Member, float] = {}  # of the candidates for a new copy
        self._copy_counts: dict[CommitId, int] = {}
        self._unchecked_id: CommitId | None = None
        self.is_closed = self._skips_wait = False

    @property
    def copy_count(self) -> int | None:
        """The fewest failure domains that hold a version, or None before the first round. A lost pin is left out."""
        commit_record = self._get_commit_record()
        if not commit_record.commit or not self._copy_counts:
            return None
        # A version that no round has checked has just been written.
        counts = [self._copy_counts.get(item.id, self._plan.durable_copies) for item in commit_record.list_versions()]
        return min([counts[0], *filter(None, counts[1:])])

    @property
    def needs_disks(self) -> bool:
        return self._deficient_round_count > 0

    def is_lost(self, commit: Commit) -> bool:
        """Return whether no disk answers with a copy of `commit`, so that only a new commit can repair it."""
        return self._deficient_round_count > 1 and self._copy_counts.get(commit.id) == 0

    def get_due_seconds(self) -> float:
        return 0.0 if self.needs_disks or self._due_at == math.inf else self._due_at - self._host.now

    def continue_after(self, seconds: float) -> None:
        """Keep the previous leader's schedule, since terms may be shorter than the time between two rounds."""
        self._due_at, self._skips_wait = self._host.now + seconds, seconds == 0

    def record_commit(self, commit_id: CommitId) -> None:
        """Take the disks' answers to the writes of a new commit in place of the next round's."""
        self._unchecked_id = commit_id

    def handle_tick(self) -> None:
        if self._host.now < self._due_at or not (versions := self._get_commit_record().list_versions()):
            return
        self._due_at = math.inf
        self._versions = [version for version in versions if version.id != self._unchecked_id]
        self._unchecked_id = None
        worker_ids = {worker_id for version in self._versions for worker_id in version.locations}
        # A disk that did not answer in the previous round may have another address.
        unknown_ids = worker_ids - {disk.worker_id for disk in self._answers}
        members = {**self._members, **{disk.worker_id: disk for disk in self._answers}}
        self._members = {worker_id: member for worker_id, member in members.items() if worker_id in worker_ids}
        if unknown_ids:
            self._host.read_records([WORKER_PREFIX + name for name in sorted(unknown_ids)], self._check_disks)
        else:
            self._check_disks(None)

    def _check_disks(self, worker_records: Records | None) -> None:
        for value, _ in (worker_records or {}).values():
            member = msgspec.msgpack.decode(value, type=WorkerRecord).member
            self._members[member.worker_id] = member
        addresses = dict.fromkeys(disk.address for disk in (*self._members.values(), *self._select_candidates()))
        checksums = [(version.id, version.sha256) for version in self._versions]
        self._answers, self._unfit_disks, self._pending_count = {}, set(), len(addresses)
        for address in addresses:
            self._host.check_versions(address, self._stage, checksums, partial(self._handle_check, address))
        if not addresses:
            self._repair_next_copy(())

    def _select_candidates(self) -> list[Member]:
        """Return disks in failure domains that lacked a version in the previous round, each in its turn."""
        if not self.needs_disks:
            self._asked_at = {}
            return []
        disks = [disk for disk in self._get_disks() if any(self._can_repair(item, disk) for item in self._versions)]
        self._asked_at = {disk: self._asked_at.get(disk, -math.inf) for disk in disks}
        count = min(_CANDIDATES_PER_ROUND * self._deficient_round_count**2, _CANDIDATES_MAX)
        candidates = sorted(disks, key=self._asked_at.__getitem__)[:count]
        self._asked_at |= dict.fromkeys(candidates, self._host.now)
        return candidates

    def _handle_check(self, address: str, result: CheckResult | None) -> None:
        if result:  # It names its disk, since another worker may have taken the address.
            disk, commit = Member(result.worker_id, address, result.host, 0), self._get_commit_record().commit
            roster_ids = [*(commit.locations if commit else ()), *(item.worker_id for item in self._get_disks())]
            self._answers[disk] = {
                version.id
                for version in self._versions
                if version.id in result.valid_ids and disk.worker_id in (*version.locations, *roster_ids)
            }
            if result.is_leaving or disk.worker_id not in roster_ids:
                self._unfit_disks.add(disk)
        self._pending_count -= 1
        if not self._pending_count:
            self._repair_next_copy(
                [disk for disk in self._answers if self.needs_disks and disk not in self._unfit_disks]
            )

    def _list_holders(self, version: Commit) -> list[Member]:
        return [disk for disk, valid_ids in self._answers.items() if version.id in valid_ids]

    def _can_repair(self, version: Commit, disk: Member) -> bool:
        hosts = {holder.host for holder in self._list_holders(version)}
        return bool(hosts) and self._plan.copy_spread.is_useful(disk.host, hosts)

    def _repair_next_copy(self, targets: Iterable[Member]) -> None:
        """Start a copy to one of `targets`, or end the round."""
        commit_record, durable_copies = self._get_commit_record(), self._plan.durable_copies
        if self.is_closed or not commit_record.commit:
            return
        self._copy_counts = {version.id: durable_copies for version in commit_record.list_versions()}
        self._versions = [version for version in self._versions if version.id in self._copy_counts]
        for index, version in enumerate(self._versions):
            holders = self._list_holders(version)
            self._copy_counts[version.id] = min(len({disk.host for disk in holders}), durable_copies)
            locations = self._select_locations(version, holders, commit_record.commit)
            if set(locations) != set(version.locations):
                self._versions[index] = replace(version, locations=locations)
                self._on_locations(version, self._versions[index])
        for version in self._versions:
            if target := next((disk for disk in targets if self._can_repair(version, disk)), None):
                sources = tuple(disk.address for disk in self._list_holders(version))
                request = create_copy_request(self._stage, commit_record, version, sources)
                self._host.copy_version(target.address, request, partial(self._handle_copy, version, target, targets))
                return
        host_sets = ([disk.host for disk in self._list_holders(version)] for version in self._versions)
        lacks_zone = any(map(self._plan.copy_spread.count_missing, filter(None, host_sets)))
        is_deficient = self.copy_count != durable_copies or lacks_zone
        self._deficient_round_count = self._deficient_round_count + 1 if is_deficient else 0
        self._due_at = self._host.now + (0 if self._skips_wait and is_deficient else self._plan.failure_timeout_seconds)
        self._skips_wait = False

    def _handle_copy(self, version: Commit, target: Member, targets: Iterable[Member], result: CopyResult) -> None:
        subject = f"saved step {version.state.step} of stage {self._stage}"
        if (result.worker_id, result.host) == (target.worker_id, target.host):
            self._host.log_event(f"{subject} had lost a copy, and is copied to {target.address}")
            self._answers[target].add(version.id)
        else:
            self._host.log_event(f"cannot copy {subject} to {target.address}: {result.error}", "warning")
            targets = [disk for disk in targets if disk != target]
        self._repair_next_copy(targets)

    def _select_locations(self, version: Commit, holders: list[Member], newest: Commit) -> tuple[str, ...]:
        """A listed disk is dropped only once enough failure domains and zones are known to hold the file."""
        durable_copies, spread = self._plan.durable_copies, self._plan.copy_spread
        preferred_ids = [*version.locations, *newest.locations]
        needed_ids: dict[str, str] = {}  # by host
        for disk in sorted(
            holders,
            key=lambda disk: (disk in self._unfit_disks, -preferred_ids.count(disk.worker_id), disk.worker_id),
        ):
            needed_ids.setdefault(disk.host, disk.worker_id)
        if not spread.count_missing(needed_ids):
            return tuple(needed_ids[host] for host in spread.select_hosts(needed_ids))
        for member in filter(None, map(self._members.get, version.locations)):  # The list keeps its failure domains.
            needed_ids.setdefault(member.host, member.worker_id)
        hosts = [*list(needed_ids)[:durable_copies], *spread.select_hosts(needed_ids)]
        return tuple(dict.fromkeys([*(needed_ids[host] for host in hosts), *version.locations]))[: 2 * durable_copies]
