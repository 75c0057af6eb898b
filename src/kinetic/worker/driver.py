"""The runtime's `Host`: connects a `NodeGroup` to sockets, threads, the store, the disk and the clock."""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from kinetic.errors import StoreUnavailableError
from kinetic.interfaces import Tensors
from kinetic.job.access import Access
from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import Job
from kinetic.job.recovery.rollback import check_disk_periodically, force_recovery
from kinetic.network.admission import probe_process
from kinetic.network.echo import EchoService
from kinetic.protocol.context import ignore_event
from kinetic.protocol.host import JobLabel, Link
from kinetic.protocol.lag import LagDetector
from kinetic.protocol.messages import Message
from kinetic.protocol.records import Commit, CommitId, ProcessLoad, StageState
from kinetic.protocol.recovery.witness import StoreRollbackError
from kinetic.protocol.standby.group import NodeGroup
from kinetic.protocol.zones import get_zone
from kinetic.storage.disk import Disk
from kinetic.storage.record_repair import RecordRepair
from kinetic.storage.snapshot import Snapshot
from kinetic.storage.versions import VersionService
from kinetic.worker import job_thread
from kinetic.worker.job_thread import JobThread
from kinetic.worker.load_meter import LoadMeter
from kinetic.worker.pass_errors import call_stage_job
from kinetic.worker.service_host import ServiceHost
from kinetic.worker.stall_meter import StallMeter
from kinetic.worker.watchdog import PASS_QUEUE, STEP_QUEUE, Activity

# After a pass that held the interpreter lock, the disk, store and control threads get this share of its time.
_RECOVERY_SHARE = 0.02
_LONG_PASS_SECONDS = 1e-4  # A shorter job of the pass queue, such as encoding a sum, costs less than a poll.
_WATCH_SECONDS = 0.004  # the longest wait for events, and so the shortest stall that an idle process sees

T = TypeVar("T")
logger = logging.getLogger(__name__)


class Driver(ServiceHost):
    """Serves the disk from the start, and drives nodes once `start_nodes` is called."""

    def __init__(self, access: Access, job: Job, store: FencedStore, disk: Disk, activity: Activity) -> None:
        self._activity = activity
        self.network = access.create_network(job, self._accept_link, self._schedule_turn, self._handle_error)
        super().__init__(job.plan, store, VersionService(self.network, disk))
        self._tracer.serve_requests(self.network, self._schedule_turn)
        self.open_link: Callable[[str], Link] = self.network.open_pooled_link
        self.prepare_links: Callable[[str, int], None] = self.network.prepare_links
        self.group: NodeGroup | None = None
        self.error: asyncio.Future[Exception] = self._loop.create_future()  # the first one that the node raised
        self.can_start_pass = True
        self.record_repair = RecordRepair(job.plan, store, self.network, disk)
        self._meter, self.detector = LoadMeter(), LagDetector(job.plan)
        self._stall_meter, self._watched_until = StallMeter(self.detector), math.inf
        self._echoes = EchoService(self.network, self.detector, self._measure_stall, get_zone(disk.host))
        self._ticked_at = self._recovered_at = time.monotonic()
        self._sampled_at = time.monotonic()
        self.pass_thread = JobThread(PASS_QUEUE, self._meter, activity, self._deliver_event, self._handle_error)
        self.start_background_task(check_disk_periodically(disk, store, job.plan, self._handle_error))
        self._space, self._disk = disk.space, disk
        store.on_recovery = partial(disk.record_saved_steps, saved_steps={})
        self._tasks.add(self._loop.create_task(disk.space.measure_periodically(job.plan.heartbeat_seconds)))
        # A brief stage's jobs wait here and run between polls, since waking a thread would cost a tenth of a pass.
        self._passes: deque[job_thread.Job] = deque()
        self._steps: deque[job_thread.Job] = deque()
        self._submit_pass, self._submit_step = self._passes.append, self._steps.append
        self._step_thread: JobThread | None = None
        self._is_turn_scheduled = self._is_brief = self._was_slow = False

    def start_background_task(self, steps: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(self._loop.create_task(steps))

    def start_nodes(self, group: NodeGroup, *, is_brief: bool) -> None:
        if not is_brief:
            self._submit_pass = self._submit_watched_pass
            self._stall_meter.watch_thread(self.pass_thread.thread.native_id or 0)
            step_thread = JobThread(STEP_QUEUE, self._meter, self._activity, self._deliver_event, self._handle_error)
            self._step_thread, self._submit_step = step_thread, step_thread.submit_job
        self.group, self._is_brief = group, is_brief
        self._store.on_recovery = lambda epoch: self._disk.record_saved_steps(
            epoch, {node.context.stage: node.context.witness.progress.step for node in group.nodes}
        )
        self._handle_tick()
        self._watch_process()

    @property
    def load(self) -> ProcessLoad:
        return replace(
            self._meter.load,
            is_disk_low=self._space.is_low,
            is_leaving=self.versions.is_leaving,
            has_unsent_records=self.record_repair.has_unsent_blocks,
        )

    @property
    def pass_clock(self) -> float:
        return self._meter.pass_thread_seconds if self._is_brief else time.monotonic() - self._stall_meter.stall_seconds

    @property
    def competing_seconds(self) -> float:
        """A brief pass uses no device, and its processor time varies with the caches. So none of it is evidence."""
        return self._step_thread.read_processor_seconds() if self._step_thread else self.pass_clock

    @property
    def overhead_seconds(self) -> float:
        return self._meter.measure_overhead() if self._is_brief else 0.0

    def read_work_clock(self) -> float:
        """Return the processor time of the threads that run passes and steps."""
        return sum(thread.read_processor_seconds() for thread in (self.pass_thread, self._step_thread) if thread)

    def wake_after(self, seconds: float) -> None:
        # uvloop counts whole milliseconds from the start of its iteration, so its timers may fire early.
        self._loop.call_later(math.ceil(1000 * seconds) / 1000, self._wake_at, time.monotonic() + seconds)

    def probe_process(self, address: str, timeout_seconds: float, on_result: Callable[[bool], None]) -> None:
        self._start_task(probe_process(address, timeout_seconds), lambda state: on_result(state is not None))

    def run_pass(
        self, function: Callable[[], T], on_result: Callable[[T], None], label: JobLabel | None = None
    ) -> None:
        function = partial(call_stage_job, label[1], function) if label else function
        if self._tracer.is_active:
            function = self._tracer.wrap_job("passes", label, function)
            self._record_states()
        self._submit_pass((function, on_result))

    def run_setup(self, function: Callable[[], T], on_result: Callable[[T], None]) -> None:
        self._start_task(self.pass_thread.run_setup(function), on_result)

    def run_step(
        self, function: Callable[[], T], on_result: Callable[[T], None], label: JobLabel | None = None
    ) -> None:
        function = partial(call_stage_job, label[1], function) if label else function
        if self._tracer.is_active:
            function = self._tracer.wrap_job("steps", label, function)
        self._submit_step((function, on_result))

    def create_snapshot(
        self,
        stage: int,
        commit_id: CommitId,
        state: StageState,
        dump_state: Callable[[], Tensors],
        on_result: Callable[[Snapshot], None],
    ) -> None:
        label = "snapshot", stage, state.step
        self.run_step(lambda: self.versions.create_snapshot(stage, commit_id, state, dump_state()), on_result, label)

    def serve_snapshot(self, snapshot: Snapshot, on_result: Callable[[str], None]) -> None:
        self._start_task(self.versions.publish_snapshot(snapshot), on_result)

    def release_snapshot(self, snapshot: Snapshot) -> None:
        self.versions.release_snapshot(snapshot)

    def load_version(
        self,
        stage: int,
        commit: Commit,
        addresses: Sequence[str],
        on_result: Callable[[Tensors | str], None],
        *,
        is_pin: bool,
    ) -> None:
        on_result = self._tracer.wrap_callback("load version", None, on_result)
        self._start_task(self.versions.load_version(stage, commit, addresses, is_pin=is_pin), on_result)

    def _record_states(self) -> None:
        if self._tracer.is_active and self.group:
            self._tracer.record_states(self.group.nodes)

    def _deliver_event(self, function: Callable[..., object], *arguments: object) -> None:
        """Deliver one event to the node, and schedule the work that it may enable."""
        if self.group:
            try:
                function(*arguments)
            except Exception as error:
                self._handle_error(error)
            self._schedule_turn()

    def _handle_error(self, error: Exception) -> None:
        self.group = None
        if isinstance(error, StoreRollbackError):
            logger.warning("The store may have been rolled back without a restart: %s.", error)
            self._start_task(self._start_recovery(), ignore_event)
        elif not self.error.done():
            self.error.set_result(error)

    async def _start_recovery(self) -> None:
        """Raise `RecoveryStartedError` once the store is marked."""
        while True:
            with suppress(StoreUnavailableError):
                await asyncio.to_thread(force_recovery, self._store, f"the worker at {self.network.address}")
            await asyncio.sleep(self._plan.tick_seconds)

    def _accept_link(self, link: Link, message: Message) -> None:
        if self.group:
            self.group.accept_link(link, message)
        else:
            link.close()

    def _wake_at(self, deadline: float) -> None:
        if time.monotonic() < deadline:
            self._loop.call_later(0.001, self._wake_at, deadline)
        else:
            self._schedule_turn()

    def _handle_tick(self) -> None:
        if group := self.group:
            self._loop.call_later(self._plan.tick_seconds, self._handle_tick)
            self._delay_passes_after_stall()
            self._echoes.send_request()
            paths = self.network.paths
            self.detector.is_input_blocked = paths.input_black_hole.is_detected
            self.detector.is_output_blocked = paths.output_black_hole.is_detected
            self.detector.set_packet_loss(time.monotonic(), is_lossy=paths.packet_loss.is_detected)
            if time.monotonic() - self._sampled_at >= self._plan.heartbeat_seconds:
                self._sampled_at = time.monotonic()
                self._meter.take_sample(
                    self.network.messages_sent, self.network.bytes_sent, self._stall_meter.sample_contention()
                )
            self._activity.has_standby_work = group.has_standby_work
            self._deliver_event(group.handle_tick)

    def _watch_process(self) -> None:
        if self.group:
            detector = self.detector
            self._stall_meter.measure_stall()
            seconds = min(self._plan.tick_seconds, round(_WATCH_SECONDS * detector.contention, 3))
            self._loop.call_later(seconds, self._watch_process)
            self._watched_until = time.monotonic() + seconds
            if detector.is_slow != self._was_slow or detector.is_probing:
                self._schedule_turn()
            self._update_idle_limit()

    def _measure_stall(self) -> float:
        self._stall_meter.measure_stall()
        return self._stall_meter.stall_seconds

    def _update_idle_limit(self) -> None:
        self._stall_meter.idle_until = 0.0 if self._is_turn_scheduled else self._watched_until

    def _submit_watched_pass(self, job: job_thread.Job) -> None:
        def deliver_result(result: object) -> None:
            self._stall_meter.finish_pass()
            job[1](result)

        self._stall_meter.start_pass()
        self.pass_thread.submit_job((job[0], deliver_result))

    def _delay_passes_after_stall(self) -> None:
        previous_time, self._ticked_at = self._ticked_at, time.monotonic()
        if not self._is_brief and self._ticked_at - previous_time > self._plan.heartbeat_seconds:
            seconds = min(self._plan.tick_seconds, _RECOVERY_SHARE * (self._ticked_at - previous_time))
            self._recovered_at = self._ticked_at + seconds
            self.wake_after(seconds)

    def _schedule_turn(self) -> None:
        if not self._is_turn_scheduled:
            self._is_turn_scheduled = True
            self._loop.call_soon(self._run_turn)

    def _run_turn(self) -> None:
        """Let the node start its work, and write its messages. The event loop polls the sockets between turns."""
        self._is_turn_scheduled = False
        if group := self.group:
            try:
                self._stall_meter.measure_stall()
                self._was_slow = self.detector.is_slow
                group.advance(can_start_pass=self.can_start_pass and time.monotonic() >= self._recovered_at)
                if self._passes or self._steps:
                    self._stall_meter.idle_until = 0.0
                    self._run_brief_jobs(group)
                    if not self._is_turn_scheduled:  # The next turn measures it, unless a wait may precede that.
                        self._stall_meter.measure_stall()
                self.network.flush()
                self._record_states()
                if self.detector.is_probing and not self._meter.running_since:
                    self._schedule_turn()
                self._update_idle_limit()
            except Exception as error:
                self._handle_error(error)

    def _run_brief_jobs(self, group: NodeGroup) -> None:
        """Run the steps, and at most one long pass, so that no neighbour waits for a message or for credit."""
        meter, started_at, has_run_pass = self._meter, time.monotonic(), False
        self._activity.toggle_job(PASS_QUEUE)
        while self._steps or self._passes:
            self.network.flush()
            is_step, started_seconds = bool(self._steps), time.thread_time()
            function, on_result = (self._steps if is_step else self._passes).popleft()
            result = job_thread.call_job(function)
            meter.job_process_seconds += (seconds := time.thread_time() - started_seconds)
            meter.pass_thread_seconds += 0.0 if is_step else seconds  # `on_result` reads it as `pass_clock`.
            on_result(result)
            if not is_step:
                has_run_pass = True
                if seconds > _LONG_PASS_SECONDS:
                    break
                if self._passes and self._plan.replica_count == 1:  # The next turn delivers the encoded sum.
                    continue
            elif self._steps:
                continue
            # The next pass is chosen after the poll, which may bring new weights.
            group.advance(can_start_pass=self.can_start_pass and not has_run_pass)
        self._activity.toggle_job(PASS_QUEUE)
        meter.busy_seconds += time.monotonic() - started_at
        if has_run_pass:
            self._schedule_turn()
