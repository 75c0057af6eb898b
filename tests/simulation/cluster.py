"""One simulated run of a job: its machines, and the client that observes the store."""

from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.records import CONTROL_KEY, HEAD_PREFIX, WORKER_PREFIX, Control, Head, WorkerRecord
from tests.simulation.checkers import Checkers
from tests.simulation.environment import Disk, Network, Scheduler, Store
from tests.simulation.model import Registry
from tests.simulation.process import Process

_HEAD_DECODER = msgspec.msgpack.Decoder(Head)


@dataclass(eq=False)
class Machine:
    stage: int
    slot: int
    address: str
    disk: Disk
    process: Process | None = None
    slowdown: float = 1.0
    disk_slowdown: float = 1.0
    read_seconds: float = 0.002
    clock_rate: float = 1.0


@dataclass(frozen=True)
class Checkpoint:
    cut: int
    files: list
    registry: Registry

    @staticmethod
    def reset_state(state):
        return replace(state, cut=0, pinned_cut=0, checkpoint_request=0)


class Cluster:
    def __init__(self, scenario, random, checkpoint=None, *, is_tracing=False):
        self.scenario, self.plan, self.random = scenario, scenario.plan, random
        self.checkpoint, self.is_tracing = checkpoint, is_tracing
        self.registry = checkpoint.registry if checkpoint else Registry()
        self.scheduler = Scheduler()
        self.network = Network(self.scheduler, random, scenario.latency_seconds)
        self.store = Store(self.scheduler, random, self._handle_store_write)
        self.heads = {}  # by stage
        self.terms_by_revision = {}
        self.disks = {}  # by worker id, discarded ones included
        self.checkpoints = []
        self.checkpoint_request = 0
        self.checkers = Checkers(self)
        self.machines = []
        for stage in range(self.plan.stage_count):
            for slot in range(self.plan.replica_count):
                host = f"host{len(self.machines) % scenario.host_count}"
                machine = Machine(stage, slot, f"s{stage}r{slot}", self.create_disk(host))
                machine.clock_rate = 1 + scenario.clock_drift * random.uniform(-1, 1)
                self.machines.append(machine)
                self.scheduler.call_later(0.2 * random.random(), self.start_process, machine)

    def create_disk(self, host):
        disk = Disk(f"worker{len(self.disks)}", host)
        self.disks[disk.worker_id] = disk
        return disk

    def get_processes(self, stage=None):
        return [machine.process for machine in self.machines if machine.process and stage in (None, machine.stage)]

    def get_leader(self, stage):
        """Return the machine that the stage's head names, if it still has that address."""
        address = self.heads[stage].leader.address if stage in self.heads else None
        return next((machine for machine in self.machines if machine.address == address), None)

    def start_process(self, machine):
        if machine.process or machine not in self.machines:
            return
        if not self.store.is_reachable(machine.address):
            self.scheduler.call_later(0.2, self.start_process, machine)
            return
        self.print_trace(machine.address, f"starts on {machine.disk.worker_id}")
        machine.process = self.network.processes[machine.address] = Process(self, machine)
        record = WorkerRecord(machine.process.context.member, machine.stage, 0, "")
        self.store.write_record(WORKER_PREFIX + machine.disk.worker_id, msgspec.msgpack.encode(record))

    def stop_process(self, machine, *, is_power_loss):
        """A killed process resets its connections and its port refuses new ones. A power loss is silent."""
        if not machine.process:
            return
        self.print_trace(machine.address, "loses power" if is_power_loss else "is killed")
        machine.process.is_alive, machine.process = False, None
        del self.network.processes[machine.address]
        self.network.refusing_addresses.discard(machine.address)
        if not is_power_loss:
            self.network.refusing_addresses.add(machine.address)
            self.network.reset_connections(machine.address)

    def request_checkpoint(self):
        self.checkpoint_request += 1
        self.store.write_record(CONTROL_KEY, msgspec.msgpack.encode(Control(self.checkpoint_request)))

    def is_finished(self):
        commit = self.heads[0].commit if 0 in self.heads else None
        return commit is not None and len(decode_ids(commit.state.complete)) == self.plan.batch_count

    def print_trace(self, source, event):
        if self.is_tracing:
            print(f"{self.scheduler.now:8.3f} {source}: {_describe_value(event)}")

    def _handle_store_write(self, key, value):
        if not key.startswith(HEAD_PREFIX):
            return
        stage, head = int(key.removeprefix(HEAD_PREFIX)), _HEAD_DECODER.decode(value)
        previous_head, self.heads[stage] = self.heads.get(stage), head
        self.terms_by_revision[self.store.records[key][1]] = head.term
        self.checkers.check_head(stage, previous_head, head)
        if head.pins and previous_head.pins != head.pins:
            self._export_checkpoint(head.pins[-1].state.pinned_cut)

    def _export_checkpoint(self, cut):
        pins = {stage: pin for stage, head in self.heads.items() for pin in head.pins if pin.state.pinned_cut == cut}
        if len(pins) == self.plan.stage_count:
            files = [self.checkers.consistency.read_pin(stage, pins[stage]) for stage in sorted(pins)]
            self.checkpoints.append(Checkpoint(cut, files, self.registry))


def _describe_value(value):
    if isinstance(value, msgspec.Struct):
        fields = (f"{name}={_describe_value(getattr(value, name))}" for name in value.__struct_fields__)
        return f"{type(value).__name__}({', '.join(fields)})"
    if isinstance(value, bytes):
        is_bitmap = value[:2] in (b":0", b";0")  # the two cookies of the Roaring format
        return str(list(decode_ids(value))) if is_bitmap else f"<{len(value)} bytes>"
    return str(value)
