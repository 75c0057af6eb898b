"""One simulated worker process: the driver of a real `Node`."""

from collections import deque
from functools import partial

from kinetic.protocol.context import Context, ReadRecords, SwapRecord
from kinetic.protocol.messages import ReadVersion, Sync, VersionRead, VersionWritten, WriteVersion
from kinetic.protocol.node import Node
from kinetic.protocol.records import Member, ProcessLoad, StageState
from kinetic.protocol.version_format import decode_version
from tests.simulation.model import FakeOptimizer, FakeReducer, FakeStageModel, State, Violation, get_state

_MAX_IDLE_ITERATIONS = 10_000
_INVARIANT_PERIOD_TICKS = 8


class Process:
    """Handles events only between passes of the model, each of which takes `pass_seconds`."""

    def __init__(self, cluster, machine):
        self._cluster, self._scheduler, self.machine = cluster, cluster.scheduler, machine
        self.address, self.disk = machine.address, machine.disk
        self.is_alive = self._is_working = True
        self.sent_count = self._tick_count = 0
        self.paused_until = 0.0
        self._is_busy = self._is_tick_queued = False
        self._events = deque()
        self._clock_offset = cluster.random.choice([0.0, 1e6 * cluster.random.random()])
        self._clock_rate = machine.clock_rate
        self._claimed_term = 0
        member = Member(self.disk.worker_id, self.address, self.disk.host, machine.slot)
        self.context = Context(
            cluster.plan, machine.stage, member, cluster.random.getrandbits(62) + 1, self._get_time()
        )
        self.model = FakeStageModel(cluster.registry, cluster.plan, machine.stage, cluster.checkers.count_forward)
        self.node = Node(
            self.context, self.model, self._create_optimizer, self._read_initial_state, FakeReducer(cluster.registry)
        )
        self._tick_seconds = cluster.plan.tick_seconds / self._clock_rate
        self.update_load()
        self._scheduler.call_later(self._tick_seconds * cluster.random.random(), self._tick)

    def update_load(self):
        self.pass_seconds = self._cluster.scenario.pass_seconds * self.machine.slowdown
        self.context.load = ProcessLoad(0.5 / self._cluster.scenario.pass_seconds, self.pass_seconds)

    def receive_message(self, sender, message):
        self._queue_event(self._handle_message, sender, message)

    def receive_disconnect(self, address):
        self._queue_event(self.node.handle_disconnect, address)

    def prepare_exit(self):
        """Stop running the model, and return whether the process has saved its steps and may exit."""
        self._is_working = False
        if not self.node.leader:
            return True
        if self._is_busy:
            return False
        is_ready = self.node.leader.prepare_exit()
        self._run()
        return is_ready

    def _get_time(self):
        return self._clock_offset + self._clock_rate * self._scheduler.now

    def _tick(self):
        if self.is_alive:
            self._scheduler.call_later(self._tick_seconds, self._tick)
            if not self._is_tick_queued:
                self._is_tick_queued = True
                self._queue_event(self._handle_tick)

    def _handle_tick(self):
        self._is_tick_queued = False
        self.node.handle_tick()
        self._tick_count += 1
        if self._tick_count % _INVARIANT_PERIOD_TICKS == 0:
            self.node.check_invariants()
        self._cluster.checkers.pushback.check_process(self)

    def _queue_event(self, function, *arguments):
        if self.is_alive:
            self._events.append((function, arguments))
            if not self._is_busy:
                self._run()

    def _run(self):
        if not self.is_alive:
            return
        self._is_busy = True
        if self.paused_until > self._scheduler.now:
            self._scheduler.call_later(self.paused_until - self._scheduler.now + 1e-9, self._run)
            return
        context, events, usage = self.context, self._events, self.model.usage
        context.now = self._get_time()
        for _ in range(_MAX_IDLE_ITERATIONS):
            while events:
                function, arguments = events.popleft()
                function(*arguments)
                if context.outgoing or context.actions:
                    self._perform_actions(0.0)
            pass_count = usage.pass_count
            has_more_work = self._is_working and self.node.run_work()
            work_seconds = (usage.pass_count - pass_count) * self.pass_seconds
            if context.outgoing or context.actions:
                self._perform_actions(work_seconds)
            if work_seconds:
                self._cluster.checkers.pushback.check_process(self)
                self._scheduler.call_later(work_seconds, self._run)
                return
            if not has_more_work and not events:
                self._is_busy = False
                return
        raise Violation("progress", f"{self.address} loops without running the model")

    def _perform_actions(self, delay_seconds):
        cluster, context = self._cluster, self.context
        for address, message in context.outgoing:
            if type(message) is Sync:
                cluster.checkers.durability.check_sync(context.stage, message)
            if cluster.is_tracing:
                cluster.print_trace(f"{self.address} -> {address}", message)
            if address == self.address:
                self._events.append((self._handle_message, (address, message)))
            else:
                cluster.network.send_message(self, address, message, delay_seconds)
        context.outgoing.clear()
        for action in context.actions:
            if type(action) is ReadRecords:
                cluster.store.start_read(self.address, action.keys, partial(self._queue_event, action.on_result))
            elif type(action) is SwapRecord:
                cluster.store.start_swap(self.address, action, partial(self._queue_event, self._handle_swap, action))
            elif cluster.is_tracing:
                cluster.print_trace(self.address, action.text)
        context.actions.clear()

    def _handle_swap(self, swap, revision):
        if revision is not None:
            self._claimed_term = self._cluster.terms_by_revision[revision]
        swap.on_result(revision)

    def _handle_message(self, sender, message):
        if type(message) is WriteVersion:
            self.start_write(sender, message)
        elif type(message) is ReadVersion:
            data = self.disk.files.get((message.stage, message.id))
            reply, seconds = VersionRead(message.stage, message.id, data), self.machine.read_seconds
            self._scheduler.call_later(seconds, self._queue_event, self.context.send_message, sender, reply)
        else:
            self.node.handle_message(sender, message)

    def start_write(self, sender, request):
        fsync_seconds = self._cluster.scenario.fsync_seconds * (0.5 + self._cluster.random.random())
        self._scheduler.call_later(fsync_seconds * self.machine.disk_slowdown, self.finish_write, sender, request)

    def finish_write(self, sender, request):
        """Complete the fsync. A crash before this point loses the write."""
        if self.is_alive:
            if not self.disk.is_full:
                deleted_keys = self.disk.write_version(request)
                self._cluster.checkers.durability.record_write(self.disk, request, deleted_keys)
            self.acknowledge_write(sender, request)

    def acknowledge_write(self, sender, request):
        error = "no space left on device" if self.disk.is_full else None
        self._queue_event(
            self.context.send_message, sender, VersionWritten(request.id, self.disk.worker_id, self.disk.host, error)
        )

    def _read_initial_state(self):
        cluster, stage = self._cluster, self.machine.stage
        protocol_state, parent = StageState(), State(stage)
        if cluster.checkpoint:
            protocol_state, tensors = decode_version(cluster.checkpoint.files[stage])
            protocol_state = cluster.checkpoint.reset_state(protocol_state)
            parent = get_state(cluster.registry, tensors)
        state = State(
            stage, parent if cluster.checkpoint else None, parent.step, self._claimed_term, parent.feedback_step
        )
        return protocol_state, FakeOptimizer(cluster.registry, state, 0, None).dump_state()

    def _create_optimizer(self, tensors):
        cluster = self._cluster
        state = get_state(cluster.registry, tensors)
        return FakeOptimizer(cluster.registry, state, self._claimed_term, cluster.checkers.check_step)
