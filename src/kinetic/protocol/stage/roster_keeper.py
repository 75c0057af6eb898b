"""A leader's part in the roster: it admits the disks that it may use, and at the first stage removes unused ones."""

import math
from collections.abc import Callable, Collection, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from kinetic.protocol.context import Context, ignore_event
from kinetic.protocol.host import Records
from kinetic.protocol.procedures import Procedure, StepError, gather_calls, read_records
from kinetic.protocol.records import Member
from kinetic.protocol.roster import DISK_PREFIX, ROSTER_KEY, SINGLE_ZONE_GUARD, compute_quorum, encode_disk_value
from kinetic.protocol.roster_editor import RosterEditor
from kinetic.protocol.zones import count_zones

# In failure timeouts.
_REMOVAL_TIMEOUTS = 8  # the absence after which a disk leaves the roster; it outlasts a restart
_CHECK_TIMEOUTS = 4  # the period of the search for absent disks, and of the check of the admitted disks' keys
_URGENT_FACTOR = 1 / 8  # of those two
_FORMER_MEMBER_TIMEOUTS = 64  # the longest period of the retries while only former members lack a key


class RosterKeeper:
    """It outlasts its node's terms, so a change of leader costs no request."""

    def __init__(self, context: Context) -> None:
        self._context, self._plan, self._host = context, context.plan, context.host
        self._admitted_hosts: dict[str, str] = {}  # by worker id
        self._lacking_disks: set[Member] = set()  # those that the previous admission was for
        self._absent_since: dict[str, float] = {}  # by worker id
        self._single_zone_since = math.inf  # the first of the checks that found all members in one zone
        self.allows_single_zone = False  # see `RosterRecord`
        self._procedure: Procedure | None = None
        self._checked_at = self._requested_at = self._removed_at = -math.inf
        self._retry_seconds, self._retry_timeouts_max = 0.0, 1
        self.on_update: Callable[[], None] = ignore_event
        self._editor = RosterEditor(context.plan, context.host)

    @property
    def problem(self) -> str | None:
        return self._editor.problem if self._lacking_disks else None

    def is_admitted(self, worker_id: str, host: str | None = None) -> bool:
        return worker_id in self._admitted_hosts and host in (None, self._admitted_hosts[worker_id])

    def forget_disks(self) -> None:
        self._admitted_hosts, self._lacking_disks, self.allows_single_zone = {}, set(), False

    def handle_tick(self, epoch: int, disks: Collection[Member]) -> None:
        """Call it while the node leads. `disks` are those that the leader may ask for copies."""
        if self._procedure and self._procedure.is_running:
            return
        now, period_seconds = self._host.now, _CHECK_TIMEOUTS * self._plan.failure_timeout_seconds
        lacking_disks = {disk for disk in disks if not self.is_admitted(disk.worker_id, disk.host)}
        has_new_disk = not lacking_disks <= self._lacking_disks
        if has_new_disk or (lacking_disks and now - self._requested_at > self._retry_seconds):
            retry_seconds = min(2 * self._retry_seconds, self._retry_timeouts_max * self._plan.failure_timeout_seconds)
            self._retry_seconds = self._plan.tick_seconds / 2 if has_new_disk else retry_seconds
            self._lacking_disks, self._requested_at = lacking_disks, now
            self._start_procedure(self._admit_disks(epoch, list(disks)))
        elif now - self._checked_at > period_seconds:
            self._checked_at = now
            self._start_procedure(self._read_keys(epoch, list(disks)))
        elif self._context.stage == 0 and now - self._removed_at > period_seconds * self._get_delay_factor():
            self._removed_at = now
            self._start_procedure(self._remove_absent_disks())

    def _get_delay_factor(self) -> float:
        """While so many domains are known to be absent that a recovery would wait, their disks are removed sooner."""
        roster = self._editor.record.active
        return _URGENT_FACTOR if roster.absent_count >= compute_quorum(roster, self._plan.durable_copies) else 1

    def _start_procedure(self, steps: Coroutine[Any, Any, object]) -> None:
        async def run_steps() -> None:
            with suppress(StepError):
                await steps
                self.on_update()

        self._procedure = Procedure(run_steps())

    async def _read_keys(self, epoch: int, disks: Sequence[Member]) -> Records:
        keys = sorted({DISK_PREFIX + disk.worker_id for disk in disks}) + [ROSTER_KEY] * (self._plan.durable_zones > 1)
        records = await read_records(self._host, keys)
        self.allows_single_zone = records.get(ROSTER_KEY, (b"",))[0].startswith(SINGLE_ZONE_GUARD.value_prefix)
        self._admitted_hosts = {
            disk.worker_id: disk.host
            for disk in disks
            if records.get(DISK_PREFIX + disk.worker_id, (b"",))[0] == encode_disk_value(epoch, disk.host)
        }
        return records

    async def _admit_disks(self, epoch: int, disks: Sequence[Member]) -> None:
        self._retry_timeouts_max = 1
        records = await self._read_keys(epoch, disks)
        lacking_ids = {disk.worker_id for disk in disks if not self.is_admitted(disk.worker_id, disk.host)}
        if not lacking_ids:
            self._lacking_disks = set()
            return
        # `disks` may come from an old view of another stage, so only present members in their present domain count.
        membership = await self._editor.read_membership()
        workers = await self._editor.read_workers(
            sorted((lacking_ids & membership.hosts.keys()) - membership.leaving_ids)
        )
        if not (
            hosts := {item.worker_id: item.host for item in workers if not self.is_admitted(item.worker_id, item.host)}
        ):
            self._retry_timeouts_max = _FORMER_MEMBER_TIMEOUTS
            return
        await self._editor.read_roster(membership)
        if not await self._editor.add_disks(epoch, hosts, membership):
            return
        calls = {
            worker_id: partial(
                self._host.swap_record,
                DISK_PREFIX + worker_id,
                records.get(DISK_PREFIX + worker_id, (b"", 0))[1],
                encode_disk_value(epoch, host),
                guards=[self._editor.record.guard],
            )
            for worker_id, host in hosts.items()
        }
        revisions: dict[str, int | None] = await gather_calls(calls)
        self._admitted_hosts |= {worker_id: host for worker_id, host in hosts.items() if revisions[worker_id]}

    async def _remove_absent_disks(self) -> None:
        roster = await self._editor.read_roster(membership := await self._editor.read_membership())
        now, timeout_seconds = self._host.now, _REMOVAL_TIMEOUTS * self._plan.failure_timeout_seconds
        if self._plan.durable_zones > 1:
            is_single_zone = count_zones(membership.hosts.values()) == 1
            self._single_zone_since = min(self._single_zone_since, now) if is_single_zone else math.inf
            is_allowed = self._editor.record.allows_single_zone or now - self._single_zone_since >= timeout_seconds
            await self._editor.set_single_zone(membership, is_allowed=is_single_zone and is_allowed)
        absent_ids = [worker_id for worker_id in roster.hosts if worker_id not in membership.hosts]
        self._absent_since = {worker_id: self._absent_since.get(worker_id, now) for worker_id in absent_ids}
        timeout_seconds *= self._get_delay_factor()
        if due_ids := [worker_id for worker_id, since in self._absent_since.items() if now - since >= timeout_seconds]:
            await self._editor.remove_disks(due_ids, membership)
        await self._editor.raise_quorum(membership)
