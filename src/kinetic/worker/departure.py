"""Runs the `Evacuation` of a cluster's worker that got SIGTERM. Its nodes may have closed, or never have existed."""

import asyncio
import time
from collections.abc import Callable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from kinetic.errors import KineticError
from kinetic.job.fenced_store import FencedStore
from kinetic.protocol.evacuation import Evacuation
from kinetic.protocol.plan import Plan
from kinetic.protocol.procedures import Procedure
from kinetic.protocol.records import WORKER_PREFIX, CommitId, Member, WorkerRecord
from kinetic.protocol.roster_editor import RosterEditor
from kinetic.storage.disk import Disk
from kinetic.storage.record_repair import RecordRepair
from kinetic.storage.versions import VersionService
from kinetic.worker.service_host import ServiceHost
from kinetic.worker.slots import read_holders
from kinetic.worker.watchdog import Activity


class Departure(ServiceHost):
    """The `EvacuationHost`. The copies start to move at once, beside the leader's last commit."""

    def __init__(
        self, plan: Plan, member: Member, store: FencedStore, versions: VersionService, disk: Disk, activity: Activity
    ) -> None:
        super().__init__(plan, store, versions)
        self._disk, self._activity = disk, activity
        versions.is_leaving = True
        self._evacuation = Evacuation(plan, member, self)
        self._error: Exception | None = None
        self._handle_tick()

    async def wait_for_copies(self, record_repair: RecordRepair) -> None:
        """Return once disks that stay have this disk's versions and step records.

        Raise `FencedError` if the store has been replaced or needs a recovery, `TimeoutError` without progress, and
        `KineticError` if some version has no copy on a disk that stays.
        """
        started_at, is_finished = time.monotonic(), False
        while not self._evacuation.has_timed_out(started_at):
            self._activity.extend_exit()
            if self._error:
                raise self._error
            if self._evacuation.list_unsettled_stages(started_at):
                is_finished = False
                await asyncio.sleep(self._plan.tick_seconds)
            elif is_finished:
                break
            else:  # A commit may arrive meanwhile, so the versions are checked once more.
                await record_repair.send_blocks(self._activity.extend_exit)
                await self._leave_roster()
                is_finished = True
        if stages := self._evacuation.list_unsettled_stages(started_at):
            raise TimeoutError(f"the evacuation of stages {stages} has timed out")
        if stages := self._evacuation.list_endangered_stages():
            raise KineticError(f"no disk that stays has the saved versions of stages {stages}")

    def get_newest_ids(self) -> Mapping[int, CommitId]:
        return self._disk.get_newest_ids()

    def list_disks(self, on_result: Callable[[Sequence[Member] | None], None]) -> None:
        self._store_threads.submit(self._call_store, self._read_disks, on_result)

    def _read_disks(self) -> list[Member]:
        # In this order, a spare that takes a slot meanwhile is in one of the two.
        records = self._store.list_records(WORKER_PREFIX).values()
        holder_ids = {holder.worker_id for holder in read_holders(self._store).values() if not holder.is_released}
        workers = (msgspec.msgpack.decode(record.value, type=WorkerRecord) for record in records)
        return [
            replace(worker.member, stores_copies=worker.stage is not None)
            for worker in workers
            if worker.stage is None or worker.member.worker_id in holder_ids
        ]

    async def _leave_roster(self) -> None:
        procedure = Procedure(RosterEditor(self._plan, self).leave_roster(self._disk.worker_id))
        while procedure.is_running and not self._error:
            self._activity.extend_exit()
            await asyncio.sleep(self._plan.tick_seconds / 4)

    def _handle_tick(self) -> None:
        self._loop.call_later(self._plan.tick_seconds, self._handle_tick)
        self._deliver_event(self._evacuation.handle_tick)

    def _deliver_event(self, function: Callable[..., object], *arguments: object) -> None:
        try:
            if not self._error:
                function(*arguments)
        except Exception as error:
            self._handle_error(error)

    def _handle_error(self, error: Exception) -> None:
        self._error = self._error or error
