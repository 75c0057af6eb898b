"""One simulated run of a job: its machines, and the client that observes the store and exports checkpoints."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

import msgspec

from kinetic.protocol import restore
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.lineage import extend_branch_log, get_commit_lineage
from kinetic.protocol.messages import Assign, Backward, Contribution, Forward, Report, Sync
from kinetic.protocol.records import (
    COMMIT_RECORD_PREFIX,
    CONTROL_KEY,
    CommitRecord,
    Control,
)
from kinetic.protocol.recovery.state import STATE_KEY
from kinetic.protocol.roster import ROSTER_KEY
from kinetic.protocol.version_format import decode_version
from tests.simulation.checkers import Checkers
from tests.simulation.environment import Disk, Scheduler, Store
from tests.simulation.model import Blob, Registry
from tests.simulation.network import Network
from tests.simulation.process import Process
from tests.simulation.recovery import RosterChecker
from tests.simulation.transfers import get_file_bytes

_RECORD_DECODER = msgspec.msgpack.Decoder(CommitRecord)
_COUNTED_BLOBS = {
    Forward: ("payload", "payloads"),
    Backward: ("gradient", "gradients"),
    Contribution: ("data", "sums"),
}


@dataclass(eq=False)
class Machine:
    stage: int
    slot: int
    address: str
    disk: Disk
    bytes_per_second: float
    process: Process | None = None
    slowdown: float = 1.0
    is_contended: bool = False  # other processes cause the slowdown, so `ProcessLoad.contention` shows it
    disk_slow_until: float = 0.0
    read_seconds: float = 0.002
    clock_rate: float = 1.0
    start_id: str = "0"  # of its supervisor
    has_taken_slot: bool = False  # from the earlier machines with its stage and slot
    sending: dict = field(default_factory=dict)  # the link ends with a large transfer from this machine
    receiving: dict = field(default_factory=dict)


@dataclass(frozen=True)
class Checkpoint:
    cut: int
    states: list  # from which the restored stages start
    model_states: list
    registry: Registry


class Cluster:
    def __init__(self, scenario, random, checkpoint=None, *, is_tracing=False):
        self.scenario, self.plan, self.random = scenario, scenario.plan, random
        self.checkpoint, self.is_tracing = checkpoint, is_tracing
        self.registry = checkpoint.registry if checkpoint else Registry()
        self.is_resumed = False  # from the commit records of release 0.2.0
        self.statistics = Counter()
        self.overdue_addresses = set()  # of the replicas whose batches a leader has ever had run elsewhere
        self.reroutable_count = 0  # the sum of the incomplete batches at the times when a replica became overdue
        self._overdue_by_stage, self._stalled_by_stage = {}, {}
        self.standby_pass_counts = Counter()  # by stage
        self.scheduler = Scheduler()
        self.network = Network(self.scheduler, random, scenario.latency_seconds, self.plan.failure_timeout_seconds)
        self.network.file_bytes = get_file_bytes(scenario)
        self.network.on_send, self.network.on_receive = self._observe_send, self._observe_receipt
        self.store = Store(self.scheduler, random, self._handle_store_write)
        self.commit_records, self.first_leaders = {}, {}  # by stage; the latter has addresses
        self.branch_logs = defaultdict(tuple)  # by stage, as the workers' periodic checks keep them
        self.disks = {}  # by worker id, discarded ones included
        self.checkpoints = []
        self.announced_cuts = set()  # also the advance cuts, which need no request
        self.sent_batches = Counter()  # a mask by the addresses of a hop's sender and receiver
        self.checkpoint_request = self.served_request = self.sample_id = 0
        self.checkers, self.roster_checker = Checkers(self), RosterChecker(self)
        self.machines = []
        for stage in range(self.plan.stage_count):
            for slot in range(self.plan.replica_count):
                host = f"host{len(self.machines) % scenario.host_count}"
                machine = self.add_machine(stage, slot, f"s{stage}r{slot}", host)
                self.scheduler.call_later(0.2 * random.random(), self.start_process, machine)

    def add_machine(self, stage, slot, address, host):
        machine = Machine(stage, slot, address, self.create_disk(host), self.scenario.bytes_per_second)
        machine.clock_rate = 1 + self.scenario.clock_drift * self.random.uniform(-1, 1)
        self.machines.append(machine)
        return machine

    def create_disk(self, host):
        disk = Disk(f"worker{len(self.disks)}", host)
        self.disks[disk.worker_id] = disk
        return disk

    def get_machines(self, stage):
        return [machine for machine in self.machines if machine.stage == stage]

    def get_processes(self, stage=None):
        return [machine.process for machine in self.machines if machine.process and stage in (None, machine.stage)]

    def get_hosts(self, stage=None):
        """Return the `NodeHost` of each running replica."""
        return [host for process in self.get_processes() for host in process.hosts if stage in (None, host.stage)]

    def get_leader(self, stage):
        """Return the machine that the stage's commit record names, if it still has that address."""
        address = self.commit_records[stage].leader.address if stage in self.commit_records else None
        return next((machine for machine in self.machines if machine.address == address), None)

    def find_machine(self, stage, *, is_leader):
        leader = self.get_leader(stage)
        return next(machine for machine in self.get_machines(stage) if (machine is leader) == is_leader)

    def start_process(self, machine):
        if machine.process or machine not in self.machines:
            return
        if not self.store.is_reachable(machine.address):
            self.scheduler.call_later(0.2, self.start_process, machine)
            return
        self.print_trace(machine.address, f"starts at stage {machine.stage} on {machine.disk.worker_id}")
        machine.process = self.network.processes[machine.address] = Process(self, machine)
        machine.process.join_job()
        self.network.refresh_links()

    def stop_process(self, machine, *, is_power_loss):
        """A killed process resets its connections and its port refuses new ones. A power loss is silent."""
        machine.start_id = str(int(machine.start_id) + 1)
        if not (process := machine.process):
            return
        self.print_trace(process.address, "loses power" if is_power_loss else "is killed")
        process.is_alive = process.is_paused = process.is_blocked = False
        machine.process = None
        del self.network.processes[process.address]
        (self.network.refusing_addresses.discard if is_power_loss else self.network.refusing_addresses.add)(
            process.address
        )
        for end in self.network.get_ends(process):
            end.shut_down(is_silent=is_power_loss)

    def request_checkpoint(self):
        self.checkpoint_request += 1
        self.print_trace("exporter", f"makes request {self.checkpoint_request}")
        self.set_sample_id(self.sample_id)

    def set_sample_id(self, sample_id):
        self.sample_id = sample_id
        control = Control(self.checkpoint_request, sample_id=sample_id)
        self.store.write_record(CONTROL_KEY, msgspec.msgpack.encode(control))

    def add_checkpoint(self, pins):
        files = [self.checkers.consistency.read_pin(stage, pins[stage]) for stage in sorted(pins)]
        states, tensors = zip(*map(decode_version, files), strict=True)
        model_states = list(map(self.registry.load_state, tensors))
        states = restore.create_restored_states(self.plan, states)
        self.checkpoints.append(Checkpoint(pins[0].state.pinned_cut, states, model_states, self.registry))
        self.checkers.consistency.check_fit(self.checkpoints[-1])

    def is_finished(self):
        commit = self.commit_records[0].commit if 0 in self.commit_records else None
        return commit is not None and len(decode_ids(commit.state.complete)) == self.plan.batch_count

    def print_trace(self, source, event):
        if self.is_tracing:
            print(f"{self.scheduler.now:8.3f} {source}: {_describe_value(event)}")

    def _observe_send(self, end, message, byte_count):
        process = end.process
        process.sent_count += 1
        process.sent_bytes += byte_count
        if type(message) is Sync:
            self.checkers.durability.check_sync(end.stage, message)
            self._record_overdue_replicas(end.stage, set(message.routing.overdue))
            self._record_stalled_replicas(end.stage, set(message.routing.stalled))
        elif type(message) is Report:
            self.checkers.window.check_report(end.stage, message.replica)
        elif type(message) in (Assign, Forward):
            self.announced_cuts.update(message.cuts)
        if type(message) is Forward:
            self.sent_batches[process.address, end.remote_address] |= 1 << message.batch
        if len(end.queue) > 1:
            self.checkers.pushback.check_link(end)
        if self.is_tracing:
            self.print_trace(f"{process.address} -> {end.remote_address}", message)

    def _record_overdue_replicas(self, stage, addresses):
        if addresses - self._overdue_by_stage.get(stage, set()):
            self.reroutable_count += self.checkers.issued_count - self.checkers.complete.bit_count()
            self.reroutable_count += self.plan.window_steps * self.plan.batches_per_step  # issued until senders know
        self._overdue_by_stage[stage] = addresses
        self.overdue_addresses |= addresses

    def _record_stalled_replicas(self, stage, addresses):
        """Only the batches that the stage has not accepted may run again. Any slowed replica may stall."""
        if addresses - self._stalled_by_stage.get(stage, set()):
            step_count = self.plan.max_staleness_steps if self.plan.rule == "delayed" else 2
            self.reroutable_count += min(step_count * self.plan.batches_per_step, self.checkers.issued_count)
        self._stalled_by_stage[stage] = addresses
        self.overdue_addresses |= addresses - {machine.address for machine in self.machines if machine.slowdown > 1}

    def _observe_receipt(self, end, message):
        if names := _COUNTED_BLOBS.get(type(message)):
            host = next(host for host in end.process.hosts if host.stage == end.stage)
            getattr(message, names[0]).count_in(host.model.usage, names[1])

    def _handle_store_write(self, server, key, value):
        if key == ROSTER_KEY:
            self.roster_checker.check_roster(server)
        elif key == STATE_KEY:
            self.print_trace("store", server.state)
            if not server.state.coordinator:
                self.statistics["recoveries"] += 1
                if self.served_request < self.checkpoint_request:  # The exporter sees the new epoch.
                    self.request_checkpoint()
        elif key.startswith(COMMIT_RECORD_PREFIX):
            stage, commit_record = int(key.removeprefix(COMMIT_RECORD_PREFIX)), _RECORD_DECODER.decode(value)
            server.commit_records[stage] = commit_record
            if server.is_trusted:
                self.roster_checker.check_commit_record(server, stage, commit_record)
            if stage in self.commit_records and commit_record.epoch < self.commit_records[stage].epoch:
                self.checkers.durability.check_late_commit(stage, commit_record.commit)
            else:
                self._handle_commit_record(stage, commit_record)

    def _handle_commit_record(self, stage, commit_record):
        previous_commit_record, self.commit_records[stage] = self.commit_records.get(stage), commit_record
        self.branch_logs[stage] = extend_branch_log(self.branch_logs[stage], get_commit_lineage(commit_record.commit))
        self.first_leaders.setdefault(stage, commit_record.leader.address)
        if (
            commit_record.leader.is_standby
            and previous_commit_record
            and commit_record.term > previous_commit_record.term
        ):
            self.statistics["terms of standbys"] += 1
        self.checkers.check_commit_record(stage, previous_commit_record, commit_record)
        if commit_record.commit and (
            not previous_commit_record or commit_record.commit != previous_commit_record.commit
        ):
            self.print_trace(f"commit record of stage {stage}", commit_record.commit)
            self._export_checkpoint()

    def _export_checkpoint(self):
        """Export the cut that serves the newest request, or request another if a stage has passed it without a pin."""
        if self.served_request == self.checkpoint_request or 0 not in self.commit_records:
            return
        if not (cut := self.commit_records[0].find_requested_cut(self.checkpoint_request)):
            return
        pins = {
            stage: pin
            for stage, commit_record in self.commit_records.items()
            for pin in commit_record.pins
            if pin.state.pinned_cut == cut
        }
        if len(pins) == self.plan.stage_count:
            self.add_checkpoint(pins)
            self.served_request = self.checkpoint_request
        elif any(
            stage not in pins and (history.applied >> cut or history.applied.bit_count() == cut)
            for stage, history in enumerate(self.checkers.histories)
        ):
            self.statistics["missed cuts"] += 1
            self.request_checkpoint()


def _describe_value(value):
    if isinstance(value, msgspec.Struct):
        names = [name for name in value.__struct_fields__ if name not in ("load", "round_trips", "sha256", "block")]
        return f"{type(value).__name__}({', '.join(f'{n}={_describe_value(getattr(value, n))}' for n in names)})"
    if type(value) in (list, tuple):
        return f"[{', '.join(map(_describe_value, value))}]"
    if isinstance(value, bytes) and value[:2] in (b":0", b";0"):  # the two cookies of the Roaring format
        return describe_batches(decode_ids(value))
    return f"<{len(value)} bytes>" if isinstance(value, bytes | Blob) else str(value)


def describe_batches(batches):
    runs = []
    for batch in batches:
        if runs and runs[-1][1] == batch - 1:
            runs[-1][1] = batch
        else:
            runs.append([batch, batch])
    return "{" + ",".join(str(first) if first == last else f"{first}-{last}" for first, last in runs) + "}"
