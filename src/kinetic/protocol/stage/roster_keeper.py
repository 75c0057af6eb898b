"""A leader's part in the roster: it admits the disks that it may use, and at the first stage removes unused ones.

Any number of keepers may run at once, since each step is a compare-and-swap and any keeper completes a pending change.
"""

import math
from collections import Counter
from collections.abc import Collection, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.procedures import Procedure, StepError, gather_calls, overwrite_record, read_records, swap_record
from kinetic.protocol.records import WORKER_PREFIX, CommitRecord, Member, Roster, WorkerRecord, get_commit_record_key
from kinetic.protocol.roster import (
    DISK_PREFIX,
    ROSTER_KEY,
    RosterRecord,
    compute_quorum,
    count_domains,
    encode_disk_value,
)

# In failure timeouts.
_REMOVAL_TIMEOUTS = 8  # the absence after which a disk leaves the roster; it outlasts a restart
_CHECK_TIMEOUTS = 4  # the period of the search for absent disks, and of the check of the admitted disks' keys


class RosterKeeper:
    """It outlasts its node's terms, so a change of leader costs no request."""

    def __init__(self, context: Context) -> None:
        self._context, self._plan, self._host = context, context.plan, context.host
        self._admitted_hosts: dict[str, str] = {}  # by worker id
        self._lacking_disks: set[Member] = set()  # those that the previous admission was for
        self._absent_since: dict[str, float] = {}  # by worker id
        self._procedure: Procedure | None = None
        self._checked_at = self._requested_at = self._removed_at = -math.inf
        self._retry_seconds = 0.0
        self.problem: str | None = None

    def is_admitted(self, worker_id: str, host: str | None = None) -> bool:
        return worker_id in self._admitted_hosts and host in (None, self._admitted_hosts[worker_id])

    def forget_disks(self) -> None:
        self._admitted_hosts, self._lacking_disks = {}, set()

    def handle_tick(self, epoch: int, disks: Collection[Member]) -> None:
        """Call it while the node leads. `disks` are those that the leader may ask for copies."""
        if self._procedure and self._procedure.is_running:
            return
        now, period_seconds = self._host.now, _CHECK_TIMEOUTS * self._plan.failure_timeout_seconds
        lacking_disks = {disk for disk in disks if not self.is_admitted(disk.worker_id, disk.host)}
        has_new_disk = not lacking_disks <= self._lacking_disks
        if has_new_disk or (lacking_disks and now - self._requested_at > self._retry_seconds):
            retry_seconds = min(2 * self._retry_seconds, self._plan.failure_timeout_seconds)
            self._retry_seconds = self._plan.tick_seconds / 2 if has_new_disk else retry_seconds
            self._lacking_disks, self._requested_at = lacking_disks, now
            self._start_procedure(self._admit_disks(epoch, list(disks)))
        elif now - self._checked_at > period_seconds:
            self._checked_at = now
            self._start_procedure(self._admit_disks(epoch, list(disks)))
        elif self._context.stage == 0 and now - self._removed_at > period_seconds:
            self._removed_at = now
            self._start_procedure(self._remove_absent_disks(epoch))

    def _start_procedure(self, steps: Coroutine[Any, Any, None]) -> None:
        async def run_steps() -> None:
            with suppress(StepError):
                await steps

        self._procedure = Procedure(run_steps())

    async def _admit_disks(self, epoch: int, disks: Sequence[Member]) -> None:
        records = await read_records(self._host, sorted({DISK_PREFIX + disk.worker_id for disk in disks}))
        self._admitted_hosts = {
            disk.worker_id: disk.host
            for disk in disks
            if records.get(DISK_PREFIX + disk.worker_id, (b"",))[0] == encode_disk_value(epoch, disk.host)
        }
        if not (
            worker_ids := sorted({item.worker_id for item in disks if not self.is_admitted(item.worker_id, item.host)})
        ):
            self.problem = None
            return
        # `disks` may come from an old view of another stage, so only present members in their present domain count.
        member_hosts, _ = await self._read_commit_records()
        members = await self._read_members([worker_id for worker_id in worker_ids if worker_id in member_hosts])
        hosts = {item.worker_id: item.host for item in members if not self.is_admitted(item.worker_id, item.host)}
        if not hosts:
            return
        record, revision = await self._complete_change(*await self._read_roster(), member_hosts)
        if not hosts.items() <= record.active.hosts.items():
            # It adds the members of all stages, so that a job's start takes few changes.
            roster = Roster(epoch, record.active.number + 1, member_hosts | record.active.hosts | hosts)
            if count_domains(roster, roster.hosts) < self._plan.durable_copies:
                return
            record, revision = await self._write_roster(replace(record, pending=roster, retiring_ids=()), revision)
            record, revision = await self._complete_change(record, revision, member_hosts)
        elif not hosts.keys().isdisjoint(record.retiring_ids):
            record, revision = await self._write_roster(replace(record, retiring_ids=()), revision)
        calls = {
            worker_id: partial(
                self._host.swap_record,
                DISK_PREFIX + worker_id,
                records.get(DISK_PREFIX + worker_id, (b"", 0))[1],
                encode_disk_value(epoch, host),
                guards=[record.guard],
            )
            for worker_id, host in hosts.items()
        }
        revisions: dict[str, int | None] = await gather_calls(calls)
        self._admitted_hosts |= {worker_id: host for worker_id, host in hosts.items() if revisions[worker_id]}

    async def _remove_absent_disks(self, epoch: int) -> None:
        member_hosts, listed_ids = await self._read_commit_records()
        record, revision = await self._complete_change(*await self._read_roster(), member_hosts)
        now, timeout_seconds = self._host.now, _REMOVAL_TIMEOUTS * self._plan.failure_timeout_seconds
        absent_ids = [worker_id for worker_id in record.active.hosts if worker_id not in member_hosts]
        self._absent_since = {worker_id: self._absent_since.get(worker_id, now) for worker_id in absent_ids}
        retiring_ids = tuple(
            worker_id
            for worker_id, since in self._absent_since.items()
            if now - since >= timeout_seconds and worker_id not in listed_ids
        )
        hosts = {worker_id: host for worker_id, host in record.active.hosts.items() if worker_id not in retiring_ids}
        if not retiring_ids or len(set(hosts.values())) < self._plan.durable_copies:
            return
        record, revision = await self._write_roster(replace(record, retiring_ids=retiring_ids), revision)
        for worker_id in retiring_ids:
            await overwrite_record(self._host, DISK_PREFIX + worker_id, b"", [record.guard])
        _, listed_ids = await self._read_commit_records()  # From now on, no commit record adds one of these disks.
        if listed_ids.isdisjoint(retiring_ids):
            record = replace(record, pending=Roster(epoch, record.active.number + 1, hosts))
            await self._complete_change(*await self._write_roster(record, revision), member_hosts)
            self._host.log_event(f"the disks of the absent workers {', '.join(retiring_ids)} have left the roster")

    async def _complete_change(
        self, record: RosterRecord, revision: int, member_ids: Collection[str]
    ) -> tuple[RosterRecord, int]:
        """Activate the pending roster, if there is one, once enough disks have it. `member_ids` are asked first."""
        if not (pending := record.pending):
            return record, revision
        copy_count = self._plan.durable_copies
        # The first roster has no predecessor, so it goes to as many of its own domains as a version does.
        roster = record.active if record.active.hosts else pending
        quorum = compute_quorum(roster, copy_count) if record.active.hosts else copy_count
        worker_ids, written_ids = _order_disks(roster, member_ids), list[str]()

        def has_quorum(results: dict[str, str | None]) -> bool:
            return count_domains(roster, [*written_ids, *filter(None, results.values())]) >= quorum

        while not has_quorum({}):
            if not worker_ids:
                self.problem = (
                    f"no disk can join, since only {count_domains(roster, written_ids)} of the roster's failure "
                    f"domains can be written and {quorum} are needed; if the others are lost, run "
                    "`kinetic recover --force`"
                )
                raise StepError(self.problem)
            members, worker_ids = await self._read_members(worker_ids[: 2 * copy_count]), worker_ids[2 * copy_count :]
            calls = {item.worker_id: partial(self._host.write_roster, item.address, pending) for item in members}
            written_ids += filter(None, (await gather_calls(calls, has_quorum)).values())
        self.problem = None
        return await self._write_roster(RosterRecord(record.version, pending), revision)

    async def _read_roster(self) -> tuple[RosterRecord, int]:
        value, revision = (await read_records(self._host, [ROSTER_KEY])).get(ROSTER_KEY, (b"{}", 0))
        return msgspec.json.decode(value, type=RosterRecord), revision

    async def _write_roster(self, record: RosterRecord, revision: int) -> tuple[RosterRecord, int]:
        record = replace(record, version=record.version + 1)
        return record, await swap_record(self._host, ROSTER_KEY, revision, msgspec.json.encode(record))

    async def _read_members(self, worker_ids: Sequence[str]) -> list[Member]:
        records = await read_records(self._host, [WORKER_PREFIX + worker_id for worker_id in worker_ids])
        return [msgspec.msgpack.decode(value, type=WorkerRecord).member for value, _ in records.values()]

    async def _read_commit_records(self) -> tuple[dict[str, str], set[str]]:
        """Return the failure domain of each stage's members by worker id, and the ids that a commit lists."""
        records = await read_records(self._host, list(map(get_commit_record_key, range(self._plan.stage_count))))
        commit_records = [msgspec.msgpack.decode(value, type=CommitRecord) for value, _ in records.values()]
        members = [member for item in commit_records if not item.is_vacant for member in item.get_members()]
        listed_ids = {worker_id for item in commit_records if item.commit for worker_id in item.commit.locations}
        return {member.worker_id: member.host for member in members}, listed_ids


def _order_disks(roster: Roster, member_ids: Collection[str]) -> list[str]:
    """Return the worker ids of `roster`, with `member_ids` first, and each domain's first disk before any second."""
    ranks, counts = {}, Counter[str]()
    for worker_id in sorted(roster.hosts, key=lambda worker_id: worker_id not in member_ids):
        ranks[worker_id] = worker_id not in member_ids, counts[roster.hosts[worker_id]]
        counts[roster.hosts[worker_id]] += 1
    return sorted(ranks, key=ranks.__getitem__)
