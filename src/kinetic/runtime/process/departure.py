"""Runs the `Evacuation` of a cluster's worker that got SIGTERM. Its nodes may have closed, or never have existed."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from typing import Literal, TypeVar

import msgspec

from kinetic.errors import FencedError, KineticError
from kinetic.protocol.evacuation import Evacuation
from kinetic.protocol.host import CheckResult, CopyRequest, CopyResult, Guard, Records
from kinetic.protocol.plan import Plan
from kinetic.protocol.procedures import Procedure
from kinetic.protocol.records import WORKER_PREFIX, CommitId, Member, Roster, WorkerRecord
from kinetic.protocol.roster_editor import RosterEditor
from kinetic.runtime.process.slots import read_holders
from kinetic.runtime.process.watchdog import Activity
from kinetic.runtime.storage.disk import Disk
from kinetic.runtime.storage.record_repair import RecordRepair
from kinetic.runtime.storage.store import Store
from kinetic.runtime.storage.versions import VersionService

T = TypeVar("T")
logger = logging.getLogger(__name__)


class Departure:
    """The `EvacuationHost`. The copies start to move at once, beside the leader's last commit."""

    def __init__(
        self, plan: Plan, member: Member, store: Store, versions: VersionService, disk: Disk, activity: Activity
    ) -> None:
        self._plan, self._store, self._versions, self._disk, self._activity = plan, store, versions, disk, activity
        versions.is_leaving = True
        self._evacuation = Evacuation(plan, member, self)
        self._error: FencedError | None = None
        self._tasks = {asyncio.create_task(self._tick_periodically())}

    async def wait_for_copies(self, record_repair: RecordRepair) -> None:
        """Return once disks that stay have this disk's versions and step records, or no further disk can be found.

        Raise `FencedError` if the store has been replaced, or needs a recovery.
        """
        started_at, is_finished = time.monotonic(), False
        while not self._evacuation.has_timed_out(started_at):
            self._activity.extend_exit()
            if self._error:
                for task in self._tasks:
                    task.cancel()
                raise self._error
            if self._evacuation.list_unsettled_stages(started_at):
                is_finished = False
                await asyncio.sleep(self._plan.tick_seconds)
            elif is_finished:
                if stages := self._evacuation.list_endangered_stages():
                    logger.warning(
                        "no disk that stays has the saved versions of stages %s; keep this data directory", stages
                    )
                return
            else:  # A commit may arrive meanwhile, so the versions are checked once more.
                await record_repair.send_blocks(self._activity.extend_exit)
                await self._leave_roster()
                is_finished = True
        if stages := self._evacuation.list_unsettled_stages(started_at):
            logger.warning("the saved versions of stages %s could not be moved; keep this data directory", stages)

    @property
    def now(self) -> float:
        return time.monotonic()

    def log_event(self, text: str, level: Literal["info", "warning"] = "info") -> None:
        logger.log(logging.WARNING if level == "warning" else logging.INFO, "%s", text)

    def read_records(self, keys: list[str], on_result: Callable[[Records | None], None]) -> None:
        self._start_task(self._call_store(partial(self._store.get_records, keys)), on_result)

    def swap_record(
        self,
        key: str,
        revision: int,
        value: bytes,
        on_result: Callable[[int | None], None],
        guards: Sequence[Guard] = (),
    ) -> None:
        self._start_task(self._call_store(partial(self._store.swap_record, key, revision, value, *guards)), on_result)

    def write_roster(self, address: str, roster: Roster, on_result: Callable[[str | None], None]) -> None:
        self._start_task(self._versions.write_roster(address, roster), on_result)

    def copy_version(self, address: str, request: CopyRequest, on_result: Callable[[CopyResult], None]) -> None:
        self._start_task(self._versions.copy_version(address, request), on_result)

    def check_versions(
        self,
        address: str,
        stage: int,
        checksums: list[tuple[CommitId, str]],
        on_result: Callable[[CheckResult | None], None],
    ) -> None:
        self._start_task(self._versions.check_versions(address, stage, checksums), on_result)

    def get_newest_ids(self) -> Mapping[int, CommitId]:
        return self._disk.get_newest_ids()

    def list_disks(self, on_result: Callable[[Sequence[Member] | None], None]) -> None:
        self._start_task(self._call_store(self._read_disks), on_result)

    def _read_disks(self) -> list[Member]:
        # In this order, a spare that takes a slot meanwhile is in one of the two.
        records = self._store.list_records(WORKER_PREFIX).values()
        holder_ids = {holder.worker_id for holder in read_holders(self._store).values() if not holder.is_released}
        workers = (msgspec.msgpack.decode(record.value, type=WorkerRecord) for record in records)
        return [worker.member for worker in workers if worker.stage is None or worker.member.worker_id in holder_ids]

    async def _leave_roster(self) -> None:
        procedure = Procedure(RosterEditor(self._plan, self).leave_roster(self._disk.worker_id))
        while procedure.is_running:
            self._activity.extend_exit()
            await asyncio.sleep(self._plan.tick_seconds / 4)

    async def _tick_periodically(self) -> None:
        while True:
            self._evacuation.handle_tick()
            await asyncio.sleep(self._plan.tick_seconds)

    async def _call_store(self, request: Callable[[], T]) -> T | None:
        try:
            return await asyncio.to_thread(request)
        except FencedError as error:
            self._error = error
        except KineticError as error:
            logger.warning("%s", error)
        return None

    def _start_task(self, awaitable: Awaitable[T], on_result: Callable[[T], None]) -> None:
        async def await_result() -> None:
            on_result(await awaitable)

        task = asyncio.create_task(await_result())
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
