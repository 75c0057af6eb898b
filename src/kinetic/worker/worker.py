"""The life cycle of one worker process: join the run, find a slot, train, and leave."""

import asyncio
import gc
import itertools
import logging
import os
import secrets
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from enum import IntEnum
from functools import cached_property, partial
from pathlib import Path
from typing import TypeVar

import msgspec
import uvloop
from msgspec import Struct, field
from msgspec.structs import replace

from kinetic.config import parse_size
from kinetic.errors import (
    ConfigError,
    FencedError,
    KineticError,
    StoreUnavailableError,
)
from kinetic.interfaces import Dataset
from kinetic.job.access import Access, read_control
from kinetic.job.error_reports import add_error_report
from kinetic.job.fenced_store import FencedStore, RecoveryStartedError
from kinetic.job.record import Job, create_job_reducer, open_job_dataset, verify_worker_data
from kinetic.job.recovery.cluster import await_epoch, share_trust_periodically
from kinetic.job.recovery.job_copies import restore_job_record, save_job_copy
from kinetic.job.recovery.operator import describe_recovery
from kinetic.job.recovery.rollback import (
    check_late_disk,
    describe_missed_versions,
    has_unsuperseded_versions,
    read_commit_records,
    read_records_for_disk,
    restore_branch_logs,
)
from kinetic.job.registration import require_finished_job
from kinetic.job.run import is_plan_complete
from kinetic.network.addresses import parse_address
from kinetic.protocol.evacuation import STORE_TIMEOUTS
from kinetic.protocol.node import Node
from kinetic.protocol.records import STANDBY_SLOT, WORKER_PREFIX, Control, Member, WorkerRecord
from kinetic.protocol.replica.buffer import Spill
from kinetic.protocol.standby.builder import StandbyBuilder
from kinetic.protocol.standby.group import NodeGroup
from kinetic.protocol.standby.placement import Placement
from kinetic.resources import release_free_memory
from kinetic.storage.clones import transfer_versions
from kinetic.storage.disk import MISSED_NAME, Disk, load_identity
from kinetic.storage.files import create_directory, lock_directory, open_directory
from kinetic.storage.spill import SpillFiles
from kinetic.storage.transfer import fetch_worker_id
from kinetic.worker.departure import Departure
from kinetic.worker.driver import Driver
from kinetic.worker.failures import (
    ErrorKind,
    WorkerRestartError,
    classify_error,
    confirm_error,
    create_error_report,
    describe_failure,
    fail_job,
    summarize_error,
)
from kinetic.worker.gpus import assign_gpu
from kinetic.worker.logs import configure_logging
from kinetic.worker.pass_errors import ReportingStage
from kinetic.worker.slots import Slot, SlotFinder, renew_slots
from kinetic.worker.stage_builder import JobEndedError, StageBuilder
from kinetic.worker.standby_budget import plan_standbys
from kinetic.worker.stop_wait import BUSY_TIMEOUTS_MAX, compute_stop_seconds, wait_for_leaders
from kinetic.worker.watchdog import STEP_QUEUE, Activity

_EXIT_TICK_COUNT = 3
_OUTAGE_RETRY_TIMEOUTS = 2
_IDENTITY_CHECK_TIMEOUTS = 40  # the period, in failure timeouts, of a cluster worker's check of its own record

T = TypeVar("T")
logger = logging.getLogger(__name__)


class ExitCode(IntEnum):
    STOPPED = 0  # the job or this worker is stopped, and the job may still need its disk
    CRASHED = 1  # a restart may help
    FAILED = 3  # a restart would fail again
    EVICTED = 4  # a spare took the slot, the worker moves to another stage, or a recovery has begun; restart it
    NOT_EVACUATED = 5  # the worker has left a cluster's job, and other disks may lack its saved versions
    EVACUATED = 6  # the worker has left a cluster's job, and disks that stay have all its saved versions


class WorkerSpec(Struct, frozen=True):
    process_index: int  # among the workers of this machine; it selects the GPU
    data_directory: str
    host: str  # the failure domain
    bind_host: str
    advertised_host: str
    port: int = 0
    slot: Slot | None = None  # assigned by the local launcher; a local worker without one is a spare
    stage: int | None = None  # restricts the slots that a cluster's worker may claim
    standby_bytes: int = 0  # the memory for its standbys
    can_train: bool = True  # if not, it claims no slot, has no standby, and only serves its disk
    is_leaving: bool = False  # its machine has had SIGTERM, so it only moves its copies
    job_record: bytes = b""  # as stored, for a lost store if the disk was too full for its copy
    started_at: float = 0.0  # the monotonic time at which the supervisor started or restarted this worker
    start_id: str = field(default_factory=lambda: secrets.token_hex(8))  # a supervisor's restarts keep it


def run_worker(access: Access, job: Job, spec: WorkerSpec, activity: Activity) -> ExitCode:
    directory = Path(spec.data_directory)
    store = FencedStore(access.open_store(), job, is_worker=True)
    if access.run_directory:  # Nothing is created in the directory of another run.
        read_control(store)
    create_directory(directory)
    with open_directory(directory) as opened_directory, lock_directory(directory, timeout_seconds=5):
        job = job if spec.is_leaving else assign_gpu(job, spec.process_index)
        worker = Worker(access, job, spec, activity, store, opened_directory)
        configure_logging(opened_directory, uses_stderr=not access.run_directory)
        loop = uvloop.new_event_loop()  # never closed: the process exits without waiting for blocked threads
        try:
            return loop.run_until_complete(worker.run())
        except RecoveryStartedError as error:
            logger.warning("%s This worker restarts.", error)
            return ExitCode.EVICTED


class Worker:
    def __init__(
        self, access: Access, job: Job, spec: WorkerSpec, activity: Activity, store: FencedStore, opened_directory: Path
    ) -> None:
        """Files are written below `opened_directory`, so none reaches a directory that takes this one's path."""
        self._access, self._job, self._spec, self._plan = access, job, spec, job.plan
        self._directory, self._activity = Path(spec.data_directory), activity
        self._identity = load_identity(self._directory, job.run_id)
        self._store, self._opened_directory = store, opened_directory
        self._is_heap_frozen = self._has_epoch = False
        self._registered_revision = 0  # of this worker's record
        self._slot, self._has_verified_data = spec.slot, False
        self._group: NodeGroup | None = None
        self._warning: str | None = None  # see `WorkerRecord`
        self._missed_file_count = 0  # which `_warning` covers
        self._slot_finder = SlotFinder(self._store, job.plan, self._identity.worker_id, spec.stage)

    async def run(self) -> ExitCode:
        record_bytes = parse_size("limits.record_bytes", self._job.config.limits.record_bytes)
        self._disk = disk = Disk(
            self._opened_directory, self._identity.worker_id, self._spec.host, record_bytes, self._spec.start_id
        )
        driver = Driver(self._access, self._job, self._store, disk, self._activity)
        driver.versions.is_leading = lambda: bool(driver.group and any(node.leader for node in driver.group.nodes))
        driver.versions.continuity = driver.continuity
        await self._open_port(driver)
        disk.save_identity(replace(self._identity, port=parse_address(driver.network.address)[1]))
        training = asyncio.create_task(self._join_job(driver, disk))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, training.cancel)
        if self._spec.is_leaving:
            training.cancel()
        exit_code = ExitCode.STOPPED
        with suppress(asyncio.CancelledError):
            exit_code = await training
        if exit_code == ExitCode.STOPPED and not training.cancelled():
            stopping = asyncio.create_task(self._wait_for_late_workers(driver, disk))
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopping.cancel)
            with suppress(asyncio.CancelledError):
                await stopping
        if training.cancelled() and not self._access.run_directory:
            exit_code = await self._leave_cluster(driver, disk)
        else:
            driver.versions.is_restarting = exit_code == ExitCode.EVICTED
            await self._leave_job(driver, disk, releases_slot=False)
        await driver.network.close()
        return exit_code

    async def _open_port(self, driver: Driver) -> None:
        spec = self._spec
        try:
            await driver.network.listen(spec.bind_host, spec.port or self._identity.port, spec.advertised_host)
        except ConfigError:
            if spec.port and not spec.is_leaving:  # An unused directory's port may belong to another program by now.
                raise
            await driver.network.listen(spec.bind_host, 0, spec.advertised_host)

    async def _call_store(self, function: Callable[[], T]) -> T:
        while True:
            try:
                return await asyncio.to_thread(function)
            except StoreUnavailableError as error:
                logger.warning("%s", error)
                await asyncio.sleep(self._plan.heartbeat_seconds)
            if self._access.cluster.store and not self._has_epoch:
                with suppress(StoreUnavailableError):
                    arguments = self._store.unfenced, [self._opened_directory], self._access.cluster.store
                    await asyncio.to_thread(restore_job_record, *arguments, known_record=self._spec.job_record)

    def _read_worker_record(self) -> tuple[WorkerRecord | None, int]:
        """Return the record of this worker's id, and its revision."""
        key = WORKER_PREFIX + self._identity.worker_id
        record = self._store.get_records([key]).get(key)
        return (msgspec.msgpack.decode(record.value, type=WorkerRecord), record.revision) if record else (None, 0)

    async def _register_worker(self, driver: Driver) -> Member:
        """Write this worker's record, unless it names another process that is running with the same worker id."""
        slot, worker_id = self._slot, self._identity.worker_id
        member = Member(worker_id, driver.network.address, self._spec.host, slot.number if slot else 0)
        member = replace(member, is_pinned=self._spec.stage is not None)
        record = WorkerRecord(member, slot.stage if slot else None, os.getpid(), str(self._directory), self._warning)
        while True:
            previous, revision = await self._call_store(self._read_worker_record)
            if (
                previous
                and previous.member.address != member.address
                and await fetch_worker_id(driver.network, previous.member.address) == worker_id
            ):
                raise await self._yield_identity(driver, previous)
            swap = partial(self._store.swap_record, WORKER_PREFIX + worker_id, revision, msgspec.msgpack.encode(record))
            if new_revision := revision if previous == record else await self._call_store(swap):
                self._registered_revision = new_revision
                return member

    async def _yield_identity(self, driver: Driver, other: WorkerRecord) -> ConfigError:
        """Give the saved versions to `other`, which may be an old copy, and return the error that ends this worker."""
        driver.group = None
        remedy = "this one has saved versions that the other may lack, so stop the other and start this one again"
        with suppress(StoreUnavailableError, OSError):
            is_transferred = await transfer_versions(self._store, driver.versions, driver.network.address, other.member)
            if is_transferred and not await asyncio.to_thread(has_unsuperseded_versions, self._disk, self._store):
                remedy = "start this worker with an empty data directory"
        return ConfigError(
            f"{self._directory} has the same worker id as {other.data_dir} at {other.member.address}, so one is a copy "
            f"of the other; {remedy}"
        )

    async def _await_epoch(self, driver: Driver, disk: Disk) -> int:
        """Serve only the disk until the store needs no recovery."""

        async def register_for_recovery() -> None:
            if await self._call_store(partial(describe_recovery, self._store)):
                await self._register_worker(driver)
                control, _ = await self._call_store(partial(read_control, self._store))
                if control.failure or control.is_stopped:
                    raise JobEndedError(control)

        await self._call_store(partial(save_job_copy, self._store, self._opened_directory))
        await self._call_store(partial(restore_branch_logs, disk, self._store))
        flags = {"is_verified": bool(self._access.run_directory), "has_roster": bool(disk.state_file.state.roster)}
        if flags["has_roster"] and not flags["is_verified"]:  # `verify_store` needs the disk's present address.
            await self._register_worker(driver)
        epoch = await await_epoch(
            self._job, self._store, driver.versions, driver.network.address, register_for_recovery, **flags
        )
        self._set_warning(await self._call_store(partial(check_late_disk, disk, self._store, epoch, self._directory)))
        if not flags["is_verified"]:
            driver.continuity.start_tracking(self._plan, driver.now, driver.read_work_clock)
        self._set_epoch(driver, epoch)
        return epoch

    def _set_warning(self, warning: str | None) -> None:
        self._warning = warning
        if warning:
            logger.error("%s", warning)

    def _set_epoch(self, driver: Driver, epoch: int | None) -> None:
        self._has_epoch = epoch is not None
        self._store.require_epoch(epoch)
        driver.network.set_epoch(epoch)

    def _create_epoch_error(self) -> KineticError:
        return KineticError(
            f"{self._directory} has taken part in a later recovery than the store knows, so the store may lack "
            "saved steps. Keep that directory, and run `kinetic recover --force` and `kinetic resume`."
        )

    async def _join_job(self, driver: Driver, disk: Disk) -> ExitCode:
        try:
            epoch = await self._await_epoch(driver, disk)
        except JobEndedError as error:
            return _get_exit_code(error.control) or ExitCode.STOPPED
        if disk.epoch > epoch:
            return await self._fail_job([], self._create_epoch_error())
        if self._access.cluster.store:
            driver.start_background_task(share_trust_periodically(self._access, self._job, driver.versions.is_leading))
        return await self._serve_slot(driver)

    async def _wait_for_slot(self, driver: Driver) -> ExitCode | None:
        """Serve as a spare until this worker has a slot, and return None, or until it must exit."""
        member, is_local = await self._register_worker(driver), bool(self._access.run_directory)
        standby_poll_count = 0 if is_local else 1  # The first claim may be too early.
        for poll_count in itertools.count():
            if not (self._slot or is_local) and self._spec.can_train:
                self._slot = await self._call_store(partial(self._slot_finder.claim_slot, self._spec.host))
            if self._slot and self._group:  # A restart frees the memory of the standbys, and finds the slot again.
                logger.info("restarting for stage %d, slot %d", *self._slot)
                return ExitCode.EVICTED
            if self._slot:
                break
            if not poll_count:
                self._activity.mark_progress()
                logger.info("waiting as a spare")
            control, _ = await self._call_store(partial(read_control, self._store))
            if (exit_code := _get_exit_code(control)) is not None:
                return exit_code
            standby_poll_count += poll_count == standby_poll_count and not self._slot_finder.standby_rank
            if poll_count == standby_poll_count and self._spec.can_train:
                await self._start_spare_standbys(driver, member)
            await asyncio.wait([driver.error], timeout=self._plan.failure_timeout_seconds)
            if driver.error.done():
                return await self._report_node_failure(driver)
            await self._verify_records(driver)
        return None

    async def _serve_slot(self, driver: Driver) -> ExitCode:
        if (exit_code := await self._wait_for_slot(driver)) is not None:
            return exit_code
        assert self._slot
        member = await self._register_worker(driver)
        logger.info("serving stage %d, slot %d at %s", *self._slot, member.address)
        try:
            node, is_brief, build_seconds = await self._build_node(driver, self._slot, member)
        except WorkerRestartError:
            raise
        except Exception as error:
            try:
                await self._call_store(partial(require_finished_job, self._store, error))
            except Exception:
                return await self._report_failure([self._slot.stage], error)
            self._slot, self._spec = None, replace(self._spec, can_train=False)
            return await self._serve_slot(driver)
        placement, build_standby = await driver.pass_thread.run_setup(partial(self._plan_standbys, driver, member))
        builder = StandbyBuilder(node.context, placement, lambda stage: build_standby(stage)[0], build_seconds)
        self._group = NodeGroup(node, builder, driver.network.epoch or 0)
        driver.start_nodes(self._group, is_brief=is_brief)
        return await self._supervise_nodes(driver, self._group, node, self._slot)

    async def _build_node(self, driver: Driver, slot: Slot, member: Member) -> tuple[Node, bool, float]:
        """Return the result of `_create_node` and its duration. Retry during an outage, unless the job has ended."""
        renewed_slots = [] if self._access.run_directory else [(self._slot_finder, slot)]
        while True:
            driver.continuity.start_build(started_at := time.monotonic())
            try:
                # A large model takes long to build, and this worker's disk must answer meanwhile.
                with renew_slots(self._plan, renewed_slots):
                    result = await driver.pass_thread.run_setup(partial(self._create_node, driver, slot.stage, member))
                return *result, time.monotonic() - started_at
            except Exception as error:
                if self._classify_error(error) != ErrorKind.OUTAGE:
                    raise
                renewed_slots = []  # The outage may be this machine's alone, so a spare gets its turn.
                read_records = partial(read_commit_records, self._store, list(range(self._plan.stage_count)))
                if is_plan_complete(self._plan, await self._call_store(read_records)):
                    raise
                await self._report_outage([slot.stage], error)
            await asyncio.sleep(_OUTAGE_RETRY_TIMEOUTS * self._plan.failure_timeout_seconds)
            control, _ = await self._call_store(partial(read_control, self._store))
            if control.failure or control.is_stopped:
                raise JobEndedError(control)
            is_holder = partial(self._slot_finder.is_holder, slot)
            if not self._access.run_directory and not await self._call_store(is_holder):
                raise WorkerRestartError(f"a spare has taken stage {slot.stage}, slot {slot.number}", is_crash=False)

    async def _start_spare_standbys(self, driver: Driver, member: Member) -> None:
        placement, build_standby = await driver.pass_thread.run_setup(partial(self._plan_standbys, driver, member))
        if not placement.standby_count:
            return
        node, is_brief = await driver.pass_thread.run_setup(partial(build_standby, placement.stages[0]))
        if node:
            remainder = Placement(placement.stages[1:], placement.standby_count - 1)
            builder = StandbyBuilder(node.context, remainder, lambda stage: build_standby(stage)[0], 0.0)
            self._group = NodeGroup(node, builder, driver.network.epoch or 0)
            driver.start_nodes(self._group, is_brief=is_brief)

    def _plan_standbys(
        self, driver: Driver, member: Member
    ) -> tuple[Placement, Callable[[int], tuple[Node | None, bool]]]:
        """Return the placement, and a function like `_create_node` whose failure costs only that standby."""
        finder, budget_bytes = self._slot_finder, self._spec.standby_bytes
        placement, can_lead = plan_standbys(
            self._job, self._slot, member.worker_id, budget_bytes, finder.zone_stages, finder.standby_rank or (0, 1)
        )
        if self._spec.stage is not None:
            placement = Placement([self._spec.stage], min(placement.standby_count, 0 if self._slot else 1))
        member = replace(member, slot=STANDBY_SLOT, can_lead=can_lead, stores_copies=self._slot is not None)

        def build_standby(stage: int) -> tuple[Node | None, bool]:
            self._activity.has_standby_work = True
            try:
                return self._create_node(driver, stage, member)
            except Exception as error:
                logger.warning("this worker keeps no standby of stage %d: %s", stage, error)
                return None, False

        return placement, build_standby

    @cached_property
    def _dataset(self) -> Dataset:
        return open_job_dataset(self._job.config)

    @cached_property
    def _spill(self) -> Spill | None:
        threshold_bytes = self._job.spill_threshold_bytes
        return Spill(threshold_bytes, SpillFiles(self._opened_directory).spill_bytes) if threshold_bytes else None

    def _create_node(self, driver: Driver, stage: int, member: Member) -> tuple[Node, bool]:
        """Return the node, and whether its passes and steps are brief enough for the control thread."""
        job = self._job
        builder = StageBuilder(job, stage, self._store, driver.network, driver.error.get_loop())
        model, stage_model = builder.build_stage(self._dataset)
        if member.slot == STANDBY_SLOT:  # It leads only a stage that has already run.
            model.release_initial_weights(stage)
        if stage == 0 and not self._has_verified_data:
            verify_worker_data(job, self._dataset)
            self._has_verified_data = True
        if job.config.model.factory:
            gc.collect()  # The factory may have built all stages, twice.
            release_free_memory()
            if not self._is_heap_frozen:
                gc.freeze()  # A full collection over a large manifest would stop the stage for many seconds.
                self._is_heap_frozen = True
        create_optimizer, reducer = partial(builder.create_optimizer, model), create_job_reducer(job.config)
        node = Node(
            job.plan,
            stage,
            member,
            driver,
            ReportingStage(stage_model, self._dataset),
            self._activity.mark_loading()(create_optimizer),
            builder.read_initial_state,
            reducer,
            self._spill,
        )
        is_brief = model.is_brief(stage, job.config.data.microbatch_frames * job.plan.batch_microbatches)
        return node, is_brief and not job.config.data.factory  # A corpus may be bound to the pass thread.

    async def _supervise_nodes(self, driver: Driver, group: NodeGroup, node: Node, slot: Slot) -> ExitCode:
        verified_at, pool_number = time.monotonic(), 0
        while True:
            checked_at, term = time.monotonic(), node.replica.term
            await asyncio.wait([driver.error], timeout=self._plan.heartbeat_seconds)
            if node.replica.has_saved_batch:
                self._activity.mark_progress()
            if driver.error.done():
                return await self._report_node_failure(driver)
            if (exit_code := _get_exit_code(group.get_control())) is not None:
                return exit_code
            if self._access.run_directory:
                continue
            seen_at = min(checked_at, node.synced_at)
            # A spare can have taken the slot only if it has asked to join, the leader was silent or the term changed.
            was_absent = time.monotonic() - seen_at > 2 * self._plan.failure_timeout_seconds
            was_absent |= term != node.replica.term or node.is_slot_contested
            was_absent |= self._missed_file_count != self._disk.missed_file_count
            node.is_slot_contested = False
            if was_absent or checked_at - verified_at > _IDENTITY_CHECK_TIMEOUTS * self._plan.failure_timeout_seconds:
                verified_at = checked_at
                await self._verify_records(driver)
                if not await self._call_store(partial(self._slot_finder.is_holder, slot)):
                    logger.warning("a spare has taken stage %d, slot %d", *slot)
                    return ExitCode.EVICTED
            finder = self._slot_finder
            is_pool_new, pool_number = pool_number != node.context.quota.number, node.context.quota.number
            if is_pool_new and await self._call_store(partial(finder.follow_move, slot)):
                logger.info("leaving stage %d for a stage that needs this worker more", slot.stage)
                return ExitCode.EVICTED
            if finder.is_move_check_due and await self._call_store(partial(finder.watch_job, slot)):
                logger.info("leaving stage %d for a stage that has no worker", slot.stage)
                return ExitCode.EVICTED

    async def _verify_records(self, driver: Driver) -> None:
        """Rewrite this worker's record if it was pruned or lacks a warning. Raise if a copy of it has registered."""
        record, revision = await self._call_store(self._read_worker_record)
        if revision < self._registered_revision:
            await self._register_worker(driver)
        elif record and record.member.address != driver.network.address:  # it could not reach this worker
            raise await self._yield_identity(driver, record)
        elif self._missed_file_count != self._disk.missed_file_count:
            self._missed_file_count = self._disk.missed_file_count
            if (warning := describe_missed_versions(self._disk, self._directory)) != self._warning:
                self._set_warning(warning)
                await self._register_worker(driver)

    async def _report_node_failure(self, driver: Driver) -> ExitCode:
        nodes = self._group.list_working_nodes() if self._group else []
        stage = getattr(error := driver.error.result(), "failed_stage", None)
        return await self._report_failure([node.context.stage for node in nodes] if stage is None else [stage], error)

    async def _report_failure(self, stages: list[int], error: Exception) -> ExitCode:
        """Fail the job or raise, as `classify_error` says."""
        if isinstance(error, JobEndedError):
            return _get_exit_code(error.control) or ExitCode.STOPPED
        kind = self._classify_error(error)
        if kind == ErrorKind.REFUSAL:
            if isinstance(error, FencedError) and not isinstance(error, RecoveryStartedError):
                logger.error("%s", error)
            raise error
        if kind == ErrorKind.RESOURCE:  # A request to the store may need the thread or the memory that is lacking.
            logger.error("%s", describe_failure(stages, error))
            raise WorkerRestartError(summarize_error(stages, error), is_crash=True)
        if kind == ErrorKind.OUTAGE:  # The restart closes its links, so that other replicas get its batches.
            raise WorkerRestartError(await self._report_outage(stages, error), is_crash=False)
        if kind == ErrorKind.UNKNOWN:
            report = create_error_report(self._job, self._spec.host, stages, error)
            if not await self._call_store(partial(confirm_error, self._store, self._job, stages, report)):
                logger.error("%s", describe_failure(stages, error))
                raise WorkerRestartError(report.summary, is_crash=True)
        return await self._fail_job(stages, error)

    def _classify_error(self, error: Exception) -> ErrorKind:
        return classify_error(error, is_cluster=not self._access.run_directory)

    async def _report_outage(self, stages: list[int], error: Exception) -> str:
        report = create_error_report(self._job, self._spec.host, stages, error)
        logger.warning("%s; it retries until the server answers", report.summary)
        with suppress(StoreUnavailableError):
            await asyncio.to_thread(add_error_report, self._store, self._job, report, is_outage=True)
        return report.summary

    async def _fail_job(self, stages: list[int], error: Exception) -> ExitCode:
        logger.error("%s", failure := describe_failure(stages, error))
        await self._call_store(partial(fail_job, self._store, failure, error))
        return ExitCode.FAILED

    async def _save_steps(self, driver: Driver, timeout_seconds: float) -> None:
        """`timeout_seconds` counts while no optimizer call or healthy commit runs. The watchdog limits a long call."""
        driver.can_start_pass, driver.versions.is_leaving = False, True
        stepped_at, previous_job = time.monotonic(), None
        deadline = stepped_at + compute_stop_seconds(self._job)
        busy_deadline = stepped_at + BUSY_TIMEOUTS_MAX * self._plan.failure_timeout_seconds
        ready_count = 0  # of consecutive ticks, since a leader's transfer may be on its way
        while driver.group and ready_count < _EXIT_TICK_COUNT:
            ready_count = ready_count + 1 if driver.group.prepare_exit() else 0
            is_saving = any(node.leader and node.leader.is_saving for node in driver.group.nodes)
            if is_saving and time.monotonic() < busy_deadline:
                stepped_at = time.monotonic()
                deadline = max(deadline, stepped_at + timeout_seconds)
                self._activity.extend_exit()
            running_job = self._activity.get_running_job(STEP_QUEUE)
            if running_job and not driver.error.done():
                if running_job == previous_job:
                    deadline += time.monotonic() - stepped_at
                    self._activity.extend_exit()
                stepped_at, previous_job = time.monotonic(), running_job
            if not ready_count and time.monotonic() >= min(deadline, stepped_at + timeout_seconds):
                logger.warning("this leader exits with unsaved steps, which will be repeated")
                break
            await asyncio.sleep(self._plan.tick_seconds)
        driver.group = None

    async def _wait_for_late_workers(self, driver: Driver, disk: Disk) -> None:
        """Machines notice `stop` at different times, and a leader needs the disks of others to save its steps."""
        await self._save_steps(driver, compute_stop_seconds(self._job))
        stages = self._list_writing_stages(disk)
        await wait_for_leaders(self._job, self._store, driver.network, self._activity, stages, is_stopped=True)

    def _list_writing_stages(self, disk: Disk) -> list[int]:
        """Return the stages whose leaders may write to `disk`."""
        plan, stages = self._plan, set(disk.list_idle_stages(0))
        if self._slot:  # These leaders turn to this disk if one of their usual disks has failed.
            stages |= {(self._slot.stage - offset) % plan.stage_count for offset in range(plan.disk_stage_count + 1)}
        return sorted(stages)

    async def _leave_cluster(self, driver: Driver, disk: Disk) -> ExitCode:
        """Handle SIGTERM. The copies move while the steps are saved, or else once the store has been rebuilt."""
        member = Member(disk.worker_id, driver.network.address, disk.host, 0)
        start_departure = partial(Departure, self._plan, member, self._store, driver.versions, disk, self._activity)
        departure = start_departure() if self._has_epoch else None
        with suppress(RecoveryStartedError):  # The copies must still move, and the loop below awaits the recovery.
            await self._leave_job(driver, disk, releases_slot=self._has_epoch)
        if self._has_epoch and not (self._slot or disk.get_newest_ids()):  # No other worker should wait for this spare.
            with suppress(KineticError):
                await asyncio.to_thread(
                    self._store.delete_record, WORKER_PREFIX + disk.worker_id, self._registered_revision
                )
        try:
            while departure or disk.get_newest_ids() or disk.list_segments():
                with suppress(RecoveryStartedError):
                    if not departure:
                        await self._rejoin_in_exit(driver, disk)
                    await (departure or start_departure()).wait_for_copies(driver.record_repair)
                    stages = list(disk.get_newest_ids())
                    records = await asyncio.to_thread(read_records_for_disk, disk, self._store, stages)
                    await asyncio.to_thread(disk.keep_missed_versions, None, records)
                    break
                departure = None
            if stages := disk.list_missed_stages():
                raise KineticError(
                    f"{self._directory / MISSED_NAME} has versions of stages {stages} that the job lacks"
                )
        except (JobEndedError, KineticError, OSError) as error:
            reason = ("" if isinstance(error, JobEndedError) else str(error)) or "the store has not been rebuilt"
            logger.warning("the saved versions could not be moved (%s); keep this data directory", reason)
            return ExitCode.NOT_EVACUATED
        return ExitCode.EVACUATED

    async def _rejoin_in_exit(self, driver: Driver, disk: Disk) -> None:
        """Get the store's epoch, which may take a recovery, and release the slot of this worker's earlier process."""

        async def rejoin_job() -> None:
            if await self._await_epoch(driver, disk) < disk.epoch:
                raise self._create_epoch_error()
            await self._register_worker(driver)
            await self._call_store(partial(self._slot_finder.announce_exit, is_released=True))

        self._set_epoch(driver, None)
        task = asyncio.create_task(asyncio.wait_for(rejoin_job(), STORE_TIMEOUTS * self._plan.failure_timeout_seconds))
        while not task.done():
            self._activity.extend_exit()
            await asyncio.wait([task], timeout=self._plan.heartbeat_seconds)
        task.result()

    async def _leave_job(self, driver: Driver, disk: Disk, *, releases_slot: bool) -> None:
        """Save this worker's steps, and keep its disk available while other leaders that are leaving save theirs."""
        plan, started_at = self._plan, time.monotonic()
        deadline = started_at + self._job.exit_seconds
        await self._save_steps(driver, self._job.exit_seconds)
        if releases_slot:  # Only now, since a spare would replace a leader that is still saving.
            with suppress(KineticError):
                await asyncio.to_thread(self._slot_finder.announce_exit, is_released=True)
        stages = self._list_writing_stages(disk)
        await wait_for_leaders(self._job, self._store, driver.network, self._activity, stages, is_stopped=False)
        while time.monotonic() < min(
            deadline,
            max(started_at + self._job.snapshot_seconds, driver.versions.written_at + 3 * plan.heartbeat_seconds),
        ):
            await asyncio.sleep(plan.tick_seconds)


def _get_exit_code(control: Control) -> ExitCode | None:
    if control.failure:
        logger.error("the job has failed: %s", control.failure)
        return ExitCode.FAILED
    return ExitCode.STOPPED if control.is_stopped else None
