"""One simulated worker process: its clock, its control thread, and its threads for passes and steps."""

from collections import deque

import msgspec
from msgspec.structs import replace

from kinetic.protocol.continuity import Continuity
from kinetic.protocol.lag import LagDetector
from kinetic.protocol.procedures import Procedure
from kinetic.protocol.records import STANDBY_SLOT, WORKER_PREFIX, Member, ProcessLoad, StageState, WorkerRecord
from kinetic.protocol.recovery.coordinator import Coordinator
from kinetic.protocol.recovery.late_disks import select_missed_files
from kinetic.protocol.recovery.state import STATE_KEY, RecoveryState
from kinetic.protocol.recovery.witness import StoreRollbackError, has_listed_versions
from kinetic.protocol.roster import ROSTER_KEY
from kinetic.protocol.standby.builder import StandbyBuilder
from kinetic.protocol.standby.group import NodeGroup
from kinetic.protocol.standby.placement import Placement, place_spare_standbys, place_standbys
from kinetic.protocol.version_format import verify_version
from kinetic.worker.watchdog import PASS_QUEUE, STEP_QUEUE
from tests.simulation.host import NodeHost
from tests.simulation.model import Violation
from tests.simulation.recovery import RecoveryHost, decode_commit_record, read_roster
from tests.simulation.slots import SlotCheck, claim_slot
from tests.simulation.transfers import FileService

_INVARIANT_PERIOD_TICKS = 4
_INSTANT_EVENTS_MAX = 20_000
_JOB_OVERHEAD_SECONDS = 2e-5


class JobQueue:
    """A thread. A job's function runs when its turn begins, and its result arrives after the work that it did."""

    def __init__(self, process, unit_seconds, *, holds_lock=False, on_work=int):
        self._process, self._scheduler = process, process.scheduler
        self._unit_seconds, self._holds_lock, self._on_work = unit_seconds, holds_lock, on_work
        self._jobs = deque()
        self._work = self._total_seconds = self._ends_at = 0.0
        self._hang_count = self._job_count = 0
        self._hung_results = self.running_job = None

    def add_job(self, function, on_result, _label=None):
        self._jobs.append((function, on_result))
        if len(self._jobs) == 1:
            self._scheduler.call_later(_JOB_OVERHEAD_SECONDS, self._start_job)

    @property
    def busy_seconds(self):
        return self._total_seconds - max(0.0, self._ends_at - self._scheduler.now)

    def add_work(self, work):
        """Lengthen the running job by `work` times `unit_seconds`."""
        self._work += work

    def start_hang(self):
        """The next job that does any work returns only after `end_hang`."""
        self._hang_count += 1

    def end_hang(self):
        self._hang_count -= 1
        if self._hung_results and not self._hang_count:
            self._finish_job(self._hung_results)

    def _start_job(self):
        process = self._process
        if process.is_blocked:
            self._scheduler.call_at(process.blocked_until + 1e-9, self._start_job)
        elif process.is_alive:
            self._job_count += 1
            self._work, self.running_job = 0.0, self._job_count
            results = [self._jobs[0][0]()]
            seconds = process.draw_seconds(self._work * self._unit_seconds)
            if self._work:
                self._on_work()
            if self._work and self._hang_count:
                self._hung_results = results
                return
            self._scheduler.call_later(seconds, self._finish_job, results)
            self._total_seconds, self._ends_at = self._total_seconds + seconds, self._scheduler.now + seconds
            if self._work and self._holds_lock:
                process.block_for(seconds)

    def _finish_job(self, results):
        """The result is in a list, so that the scheduler's reference does not keep it alive."""
        on_result, self.running_job = self._jobs.popleft()[1], None
        if self._jobs:
            self._scheduler.call_later(_JOB_OVERHEAD_SECONDS, self._start_job)
        self._process.queue_event(on_result, results.pop())


class Process:
    is_exiting = False  # like `get_running_job`, for a `Watchdog`
    is_leaving = False

    def __init__(self, cluster, machine):
        self._cluster, self.scheduler, self.machine = cluster, cluster.scheduler, machine
        self._scenario = scenario = cluster.scenario
        self._random = cluster.random
        self.address, self.disk = machine.address, machine.disk
        self.is_current = self.disk.is_new or self.disk.state.start_id == machine.start_id
        self.disk.is_new = False
        self.is_alive = self._can_start_pass = True
        self.is_paused = self.is_blocked = self._is_scheduled = self._is_tick_queued = False
        self._paused_until = self.blocked_until = 0.0
        self.sent_count = self.sent_bytes = self._tick_count = 0
        self._instant = (0.0, 0)
        self._events = deque()
        self._clock_offset = cluster.random.choice([0.0, 1e6 * cluster.random.random()])
        self.passes = JobQueue(
            self, scenario.pass_seconds, holds_lock=scenario.passes_hold_lock, on_work=self._check_memory
        )
        self.steps = JobQueue(self, scenario.step_seconds)
        self.files = FileService(cluster, self)
        self.detector, self.continuity = LagDetector(cluster.plan), Continuity()
        self.detector.record_round_trip(0.0, "", 2 * scenario.latency_seconds, 2 * scenario.latency_seconds)
        self._utilization, self._sampled = 0.0, (self.scheduler.now, 0.0)  # the time, and the passes' until then
        self._measured_at, self._stall_seconds = self.scheduler.now, 0.0
        self.member = Member(self.disk.worker_id, self.address, self.disk.host, machine.slot)
        self.epoch = self.node = self._group = None  # until the store needs no recovery
        self._tick_seconds = cluster.plan.tick_seconds / machine.clock_rate
        self.scheduler.call_later(self._tick_seconds * cluster.random.random(), self._tick)

    def join_job(self):
        server = self._register_worker()
        has_roster = self.disk.state.roster is not None
        if (
            server.state
            and server.serves_epoch(server.state.epoch)
            and not (has_roster or ROSTER_KEY in server.records)
        ):
            self._start_node(server.state.epoch)
        else:
            host, checkpoint = RecoveryHost(self._cluster, self), self._cluster.checkpoint
            start_state = checkpoint.states[0] if checkpoint else StageState()
            flags = {"read_start_state": lambda: start_state, "has_roster": has_roster}
            coordinator = Coordinator(self._cluster.plan, host, self.address, **flags)
            Procedure(coordinator.await_epoch(), self._start_node)

    def restart(self):
        saved_steps = {host.stage: host.node.context.witness.progress.step for host in self.hosts}
        start_id = self.machine.start_id
        if not self.disk.is_full and self.epoch is not None:
            self.disk.state = self.disk.state.add_saved_steps(self.epoch, saved_steps, start_id * self.is_current)
        self._cluster.stop_process(self.machine, is_power_loss=False)
        self.machine.start_id = start_id  # Its supervisor keeps running.
        self.scheduler.call_later(0.2 * self._random.random(), self._cluster.start_process, self.machine)

    def _register_worker(self):
        store, key = self._cluster.store, WORKER_PREFIX + self.disk.worker_id
        server, value = (
            store.get_server(self.address),
            msgspec.msgpack.encode(WorkerRecord(self.member, self.machine.stage, 0, "")),
        )
        if server.records.get(key, (None,))[0] != value:
            store.write_record(key, value, server)
        return server

    def _start_node(self, epoch):
        if self.disk.state.epoch > epoch:  # It has reached a store that was replaced.
            self.scheduler.call_later(0.2, self.queue_event, self.restart)
            return
        server, disk = self._cluster.store.get_server(self.address), self.disk
        missed = select_missed_files(
            read_roster(server).active,
            disk.files,
            lambda *key: verify_version(disk.files[key]),
            disk.get_acknowledged_id,
        )
        for stage in dict(sorted(disk.files)):
            missed += disk.list_lost_files(
                stage, decode_commit_record(server.records, stage), self._cluster.branch_logs[stage]
            )
        self._cluster.checkers.durability.record_missed_files(disk, sorted(set(missed)))
        self.epoch = epoch
        self.continuity.start_tracking(self._cluster.plan, self.now, lambda: self.pass_clock)
        self._serve_slot()

    def _serve_slot(self):
        """Without a slot, serve as a spare. A read of the store restarts the process if a recovery has begun."""
        cluster, machine = self._cluster, self.machine
        has_standbys = cluster.plan.has_standbys and cluster.plan.stage_count > 1
        if not claim_slot(cluster, machine):
            if has_standbys and not self._group:
                stages, count = place_spare_standbys(cluster.plan, 0)
                node = self._build_standby(stages[0])
                builder = StandbyBuilder(node.context, Placement(stages[1:], count - 1), self._build_standby, 0.0)
                self._group = NodeGroup(node, builder, self.epoch)
            read = cluster.store.start_read, self, [], lambda _: self._can_start_pass and self._serve_slot()
            self.scheduler.call_later(cluster.plan.failure_timeout_seconds, self.queue_event, *read)
            return
        if self._group:
            self._restart_for_slot()
            return
        self.member = Member(self.disk.worker_id, self.address, self.disk.host, machine.slot)
        self._register_worker()
        self.node = NodeHost(cluster, self, machine.stage, self.member).node
        placement = place_standbys(cluster.plan, machine.stage, machine.slot) if has_standbys else Placement([], 0)
        builder = StandbyBuilder(self.node.context, placement, self._build_standby, 0.0)
        self._group, self._slot_check = NodeGroup(self.node, builder, self.epoch), SlotCheck(cluster, self)

    def _restart_for_slot(self):
        if self.prepare_exit():
            self.restart()
        else:
            self.scheduler.call_later(self._tick_seconds, self.queue_event, self._restart_for_slot)

    @property
    def hosts(self):
        return [node.context.host for node in self._group.nodes] if self._group else []

    @property
    def now(self):
        return self._clock_offset + self.machine.clock_rate * self.scheduler.now

    @property
    def contention(self):
        return max(1.0, self.machine.slowdown) if self.machine.is_contended else 1.0

    @property
    def pass_clock(self):
        return self.now - self._stall_seconds

    @property
    def load(self):
        return ProcessLoad(self._utilization, contention=self.contention, is_leaving=self.is_leaving)

    def get_running_job(self, queue):
        """Stands for the `Activity` that a `Watchdog` reads."""
        return {PASS_QUEUE: self.passes.running_job, STEP_QUEUE: self.steps.running_job}.get(queue)

    def open_link(self, address):
        return self._cluster.network.open_link(self, address)

    def accept_link(self, link, message):
        if type(message) is tuple:
            self.files.accept_link(link, message)
        elif not self._group:
            link.close()
        else:
            link.stage = message.stage
            self._group.accept_link(link, message)

    def draw_seconds(self, seconds):
        return seconds * self.machine.slowdown * (1 + self._scenario.jitter * self._random.uniform(-1, 1))

    def queue_event(self, function, *arguments):
        """Run a callback on the control thread, which calls `advance` after each group of events."""
        if not self.is_alive:
            return
        self._events.append((function, arguments))
        if self._is_scheduled or self.is_blocked:
            return
        self._is_scheduled = True
        if seconds := self._scenario.event_delay_seconds:
            self.scheduler.call_later(seconds * self._random.random(), self._run_events)
        else:
            self._run_events()

    def block_for(self, seconds):
        """Stop every thread, as a call that holds the interpreter lock does. The links stay open."""
        self.blocked_until, self.is_blocked = max(self.blocked_until, self.scheduler.now + seconds), True
        self.scheduler.call_later(seconds, self._resume)

    def pause_for(self, seconds):
        """Stop the heartbeats of the links too, as SIGSTOP does."""
        self._paused_until, self.is_paused = max(self._paused_until, self.scheduler.now + seconds), True
        self.block_for(seconds)
        self._cluster.network.refresh_links()

    def prepare_exit(self):
        """Stop starting passes, and return whether the process has saved its steps and may exit."""
        self._can_start_pass = False
        if self.is_blocked:
            return False
        was_scheduled, self._is_scheduled = self._is_scheduled, True  # No event interrupts the control thread.
        is_ready = not self._group or self._group.prepare_exit()
        self._is_scheduled = was_scheduled
        self.queue_event(int)
        return is_ready

    def _build_standby(self, stage):
        self.passes.add_work(self._scenario.build_seconds / self._scenario.pass_seconds)
        member = replace(self.member, slot=STANDBY_SLOT, stores_copies=self.node is not None)
        return NodeHost(self._cluster, self, stage, member).node

    def _resume(self):
        if self.is_paused and self.scheduler.now >= self._paused_until:
            self.is_paused = False
            self._cluster.network.refresh_links()
        if self.is_blocked and self.scheduler.now >= self.blocked_until:
            self.is_blocked = False
            self.queue_event(int)

    def _run_events(self):
        events, (time, count) = self._events, self._instant
        self._measure_stall()
        self._instant = (time, count + 1) if self.scheduler.now - time < 0.1 else (self.scheduler.now, 0)
        if count > _INSTANT_EVENTS_MAX:
            raise Violation("progress", f"{self.address} wakes up in a loop")
        while events and self.is_alive and not self.is_blocked:
            while events and self.is_alive:
                function, arguments = events.popleft()
                try:
                    function(*arguments)
                except StoreRollbackError:
                    self.force_recovery()
            function = arguments = None
            if self._group and self.is_alive:
                self._group.advance(can_start_pass=self._can_start_pass)
        self._is_scheduled = False

    def _measure_stall(self):
        """Contention takes the same share of any interval."""
        now, clock_rate = self.scheduler.now, self.machine.clock_rate
        if seconds := now - self._measured_at:
            stopped_seconds = min(seconds, max(0.0, self._paused_until - self._measured_at))
            stall_seconds = clock_rate * (seconds - (seconds - stopped_seconds) / self.contention)
            self._measured_at, self._stall_seconds = now, self._stall_seconds + stall_seconds
            self.detector.record_stall(self.now, clock_rate * seconds, stall_seconds)

    def force_recovery(self):
        store, value = self._cluster.store, msgspec.json.encode(RecoveryState(self.epoch, "a witness"))
        if (server := store.get_server(self.address)).serves_epoch(self.epoch):
            store.write_record(STATE_KEY, value, server)
        self.restart()

    def _catch_up_disk(self):
        server, disk = self._cluster.store.get_server(self.address), self.disk
        is_ready = server.serves_epoch(self.epoch) and ROSTER_KEY in server.records and not disk.is_full
        if is_ready and has_listed_versions(disk.worker_id, disk.files, server.commit_records):
            record = read_roster(server)
            disk.state = disk.state.add_roster(record.pending or record.active, is_caught_up=True) or disk.state
            self.is_current = True

    def _tick(self):
        if self.is_alive:
            self.scheduler.call_later(self._tick_seconds, self._tick)
            if not self._is_tick_queued:
                self._is_tick_queued = True
                self.queue_event(self._handle_tick)

    def _handle_tick(self):
        self._is_tick_queued = False
        self._tick_count += 1
        if (seconds := self.scheduler.now - self._sampled[0]) >= self._cluster.plan.heartbeat_seconds:
            self._utilization = min(1.0, (self.passes.busy_seconds - self._sampled[1]) / seconds)
            self._sampled = self.scheduler.now, self.passes.busy_seconds
        if (self.disk.state.is_restored or not self.is_current) and self.epoch is not None:
            self._catch_up_disk()
        if not self._group:
            if self._cluster.store.is_reachable(self.address):
                self._register_worker()
            return
        if self._tick_count % _INVARIANT_PERIOD_TICKS == 0:
            self._group.check_invariants()
            self._check_memory()
        self._group.handle_tick()
        if self.node:
            self._slot_check.handle_tick()

    def _check_memory(self):
        for host in self.hosts:
            self._cluster.checkers.pushback.check_replica(host)
