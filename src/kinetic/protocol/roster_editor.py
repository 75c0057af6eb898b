"""The steps that change the roster. Each is a compare-and-swap, and any process completes a pending change."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from kinetic.protocol.host import StoreHost
from kinetic.protocol.plan import Plan
from kinetic.protocol.procedures import StepError, gather_calls, overwrite_record, read_records, swap_record
from kinetic.protocol.records import WORKER_PREFIX, CommitRecord, Member, Roster, WorkerRecord, get_commit_record_key
from kinetic.protocol.roster import (
    DISK_PREFIX,
    ROSTER_KEY,
    RosterRecord,
    compute_quorum_spread,
    count_domains,
    list_domains,
)
from kinetic.protocol.zones import count_zones, get_zone

_LEAVE_TIMEOUTS, _LEAVE_ATTEMPTS_MAX = 2, 32  # bound the time that a leaving worker spends on the roster
_SMALL_ROSTER_DISKS_PER_COPY = 8  # in a larger roster, a few absent disks do not affect the quorum


class Membership(NamedTuple):
    """What the commit records say about the disks."""

    hosts: dict[str, str]  # the failure domains of all stages' members, by worker id
    leaving_ids: set[str]  # among them
    listed_ids: set[str]  # of the disks that a commit lists
    has_single_zone_commit: bool


class RosterEditor:
    """It works on the record that `read_roster` has read last, and raises `StepError` if that has changed."""

    def __init__(self, plan: Plan, host: StoreHost) -> None:
        self._plan, self._host = plan, host
        self.record, self._revision = RosterRecord(), 0
        self._small_disk_count = _SMALL_ROSTER_DISKS_PER_COPY * plan.durable_copies
        self.problem: str | None = None  # why the pending change cannot be completed

    async def read_membership(self) -> Membership:
        records = await read_records(self._host, list(map(get_commit_record_key, range(self._plan.stage_count))))
        commit_records = [msgspec.msgpack.decode(value, type=CommitRecord) for value, _ in records.values()]
        claimed = [record for record in commit_records if not record.is_vacant]
        return Membership(
            {
                member.worker_id: member.host
                for record in claimed
                for member in record.get_members()
                if member.stores_copies
            },
            {report.member.worker_id for record in claimed for report in record.replicas if report.load.is_leaving},
            {worker_id for record in commit_records if record.commit for worker_id in record.commit.locations},
            any(record.commit.is_single_zone for record in commit_records if record.commit),
        )

    async def read_workers(self, worker_ids: Sequence[str]) -> list[Member]:
        records = await read_records(self._host, [WORKER_PREFIX + worker_id for worker_id in worker_ids])
        return [msgspec.msgpack.decode(value, type=WorkerRecord).member for value, _ in records.values()]

    async def read_roster(self, membership: Membership) -> Roster:
        """Return the active roster, after completing a pending change."""
        value, self._revision = (await read_records(self._host, [ROSTER_KEY])).get(ROSTER_KEY, (b"{}", 0))
        self.record = msgspec.json.decode(value, type=RosterRecord)
        await self._complete_change(membership)
        return self.record.active

    async def add_disks(self, epoch: int, hosts: Mapping[str, str], membership: Membership) -> bool:
        """Return whether the keys of the disks in `hosts` may now be written, under `record.guard`."""
        active = self.record.active
        if not hosts.items() <= active.hosts.items():
            # It adds the members of all stages, so that a job's start takes few changes.
            others = {name: host for name, host in membership.hosts.items() if name not in membership.leaving_ids}
            all_hosts = {**others, **active.hosts, **hosts}
            if len(set(all_hosts.values())) < self._plan.durable_copies:
                return False
            roster = self._create_successor(
                replace(active, epoch=epoch), all_hosts, others.keys() - await self._find_silent_disks(others)
            )
            await self._write_record(replace(self.record, pending=roster, retiring_ids=()))
            await self._complete_change(membership)
        elif not hosts.keys().isdisjoint(self.record.retiring_ids):
            await self._write_record(replace(self.record, retiring_ids=()))
        return True

    async def remove_disks(self, worker_ids: Collection[str], membership: Membership) -> None:
        """Remove those of the disks that no commit lists, together with any that another process is removing."""
        active = self.record.active
        if not (removed_ids := self._select_removable([*self.record.retiring_ids, *worker_ids], membership)):
            return
        if removed_ids != self.record.retiring_ids:
            await self._write_record(replace(self.record, retiring_ids=removed_ids))
        for worker_id in removed_ids:
            await overwrite_record(self._host, DISK_PREFIX + worker_id, b"", [self.record.guard])
        membership = await self.read_membership()  # From now on, no commit record adds one of these disks.
        if removed_ids := self._select_removable(removed_ids, membership):
            hosts = {worker_id: host for worker_id, host in active.hosts.items() if worker_id not in removed_ids}
            roster = self._create_successor(active, hosts, membership.hosts.keys() - membership.leaving_ids)
            await self._change_roster(roster, membership)
            self._host.log_event(f"the disks of the workers {', '.join(removed_ids)} have left the roster")

    async def leave_roster(self, worker_id: str) -> None:
        """Remove the disk of a worker that exits for good, while it and the others that leave can form a quorum."""
        deadline = self._host.now + _LEAVE_TIMEOUTS * self._plan.failure_timeout_seconds
        for _ in range(_LEAVE_ATTEMPTS_MAX):
            with suppress(StepError):
                roster = await self.read_roster(membership := await self.read_membership())
                membership.leaving_ids.add(worker_id)
                staying_ids = membership.hosts.keys() - membership.leaving_ids
                # Many workers would contend for the record. If all are leaving, the same disks may return.
                if staying_ids and len(roster.hosts) <= self._small_disk_count:
                    await self.remove_disks([worker_id], membership)
                successor = self._create_successor(self.record.active, self.record.active.hosts, staying_ids)
                if self._has_higher_quorum(self.record.active, successor):  # Leaving disks cannot admit others.
                    await self._change_roster(successor, membership)
                return
            if self.problem or self._host.now > deadline:
                return

    async def raise_quorum(self, membership: Membership) -> None:
        """Let a recovery tolerate missing domains again, once absent ones have returned."""
        active, present_ids = self.record.active, membership.hosts.keys() - membership.leaving_ids
        base = active
        if active.zone_quorum < self._plan.durable_zones and not self.record.allows_single_zone:
            # No single-zone commit follows this read, unless `record` changes, and then the next write fails.
            is_spread = not (await self.read_membership()).has_single_zone_commit
            base = replace(active, zone_quorum=self._plan.durable_zones) if is_spread else active
        if self._plan.durable_zones > 1 and active.hosts and not active.number:  # A recovery has made it.
            await self._change_roster(self._create_successor(active, active.hosts, present_ids), membership)
        elif self._has_higher_quorum(self._create_successor(base, active.hosts, present_ids), active):
            successor = self._create_successor(
                base, active.hosts, present_ids - await self._find_silent_disks(present_ids)
            )
            if self._has_higher_quorum(successor, active):
                await self._change_roster(successor, membership)

    async def set_single_zone(self, membership: Membership, *, is_allowed: bool) -> None:
        """Allow or forbid commits whose copies are all in one zone."""
        active = self.record.active
        if is_allowed and active.zone_quorum > 1:
            await self._change_roster(replace(active, number=active.number + 1, zone_quorum=1), membership)
        if is_allowed != self.record.allows_single_zone:
            await self._write_record(replace(self.record, allows_single_zone=is_allowed))
            if is_allowed:
                self._host.log_event("all replicas are in one zone, so versions are saved in that zone only", "warning")

    def _create_successor(self, roster: Roster, hosts: dict[str, str], present_ids: Collection[str]) -> Roster:
        """Its zone quorum is at most that of `roster`. Both quorums allow a change after the loss of a present zone."""
        present_hosts = {host for worker_id, host in hosts.items() if worker_id in present_ids}
        zone_quorum = max(1, min(roster.zone_quorum, count_zones(present_hosts) - 1))
        counted_count = len(present_hosts)
        if self._plan.durable_zones > 1 and count_zones(present_hosts) > 1:
            # Counting fewer domains lowers Q, which is safe, to those that survive the loss of the largest zone.
            surviving_count = counted_count - max(Counter(map(get_zone, present_hosts)).values())
            counted_count = min(counted_count, surviving_count + self._plan.durable_copies - 1)
        absent_count = len(set(hosts.values())) - counted_count
        return Roster(roster.epoch, roster.number + 1, hosts, absent_count, roster.restarts, zone_quorum)

    def _has_higher_quorum(self, roster: Roster, other: Roster) -> bool:
        quorum, other_quorum = (compute_quorum_spread(item, self._plan.durable_copies) for item in (roster, other))
        return quorum.domain_count > other_quorum.domain_count or quorum.zone_count > other_quorum.zone_count

    async def _change_roster(self, roster: Roster, membership: Membership) -> None:
        await self._write_record(replace(self.record, pending=roster))
        await self._complete_change(membership)

    async def _find_silent_disks(self, member_ids: Collection[str]) -> set[str]:
        """A commit record names its dead members until it has a new leader, so those of a small roster are asked."""
        active = self.record.active
        worker_ids = [
            name for name in active.hosts if name in member_ids and len(active.hosts) <= self._small_disk_count
        ]
        members = await self.read_workers(worker_ids)
        calls = {item.worker_id: partial(self._host.write_roster, item.address, active) for item in members}
        answers: dict[str, str | None] = await gather_calls(calls)
        return set(worker_ids).difference(answers.values())

    def _select_removable(self, worker_ids: Sequence[str], membership: Membership) -> tuple[str, ...]:
        """`durable_copies` failure domains remain, also before the first commit."""
        active = self.record.active
        remaining_ids = set(active.hosts)
        for worker_id in worker_ids:
            is_surplus = count_domains(active, remaining_ids - {worker_id}) >= self._plan.durable_copies
            if is_surplus and worker_id not in membership.listed_ids:
                remaining_ids.discard(worker_id)
        return tuple(sorted(active.hosts.keys() - remaining_ids))

    async def _complete_change(self, membership: Membership) -> None:
        """Activate the pending roster, if there is one, once enough disks have it."""
        active, copy_count = self.record.active, self._plan.durable_copies
        if not (pending := self.record.pending):
            self.problem = None
            return
        roster = active if active.hosts else pending  # The first has no predecessor, so its own disks keep it.
        quorum = compute_quorum_spread(roster, copy_count)
        worker_ids, written_ids = _order_disks(roster, membership), list[str]()

        def has_quorum(results: dict[str, str | None]) -> bool:
            return not quorum.count_missing(list_domains(roster, [*written_ids, *filter(None, results.values())]))

        while not has_quorum({}):
            if not worker_ids:
                zone_text = f" in {quorum.zone_count} zones" if quorum.zone_count > 1 else ""
                self.problem = (
                    f"no disk can join, since only {count_domains(roster, written_ids)} of the roster's failure "
                    f"domains can be written and {quorum.domain_count} are needed{zone_text}; if the others are lost, "
                    "run `kinetic recover --force`"
                )
                raise StepError(self.problem)
            members, worker_ids = await self.read_workers(worker_ids[: 2 * copy_count]), worker_ids[2 * copy_count :]
            calls = {item.worker_id: partial(self._host.write_roster, item.address, pending) for item in members}
            written_ids += filter(None, (await gather_calls(calls, has_quorum)).values())
        self.problem = None
        await self._write_record(replace(self.record, active=pending, pending=None, retiring_ids=()))

    async def _write_record(self, record: RosterRecord) -> None:
        record = replace(record, version=self.record.version + 1)
        self._revision = await swap_record(self._host, ROSTER_KEY, self._revision, msgspec.json.encode(record))
        self.record = record


def _order_disks(roster: Roster, membership: Membership) -> list[str]:
    """Return the worker ids of `roster`: members that stay first, and then the domains and zones in turn."""
    staying_ids = membership.hosts.keys() - membership.leaving_ids
    ranks, host_counts, zone_counts = {}, Counter[str](), Counter[str]()
    for worker_id in sorted(roster.hosts, key=lambda worker_id: worker_id not in staying_ids):
        host = roster.hosts[worker_id]
        ranks[worker_id] = worker_id not in staying_ids, host_counts[host], zone_counts[get_zone(host)]
        host_counts[host] += 1
        zone_counts[get_zone(host)] += 1
    return sorted(ranks, key=ranks.__getitem__)
