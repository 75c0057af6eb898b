"""The `Host` of one real `Node`, with its stage's fake model. The threads, links and disk are its process's."""

from functools import partial

import msgspec

from kinetic.protocol.node import Node
from kinetic.protocol.records import StageState, get_commit_record_key
from kinetic.protocol.replica.buffer import Spill
from kinetic.protocol.version_format import compute_checksum, decode_version, encode_version
from tests.simulation.model import Blob, FakeOptimizer, FakeReducer, FakeStageModel, State
from tests.simulation.recovery import RecoveryHost

_TERM_DECODER = msgspec.msgpack.Decoder(msgspec.defstruct("Term", ["term"]))


class NodeHost:
    overhead_seconds = 0.0  # handling an event takes no time
    competing_seconds = 0.0  # every thread has a core

    def __init__(self, cluster, process, stage, member):
        self._cluster, self.process, self.stage, self.address = cluster, process, stage, member.address
        self._claimed_term = 0
        self.run_pass, self.run_step = process.passes.add_job, process.steps.add_job
        self.run_setup, self.detector = process.passes.add_job, process.detector
        self.copy_version, self.check_versions = process.files.copy_version, process.files.check_versions
        self.write_roster, self.continuity = process.files.write_roster, process.continuity
        host = RecoveryHost(cluster, process)
        self.call_later, self.list_records, self.inspect_disk = host.call_later, host.list_records, host.inspect_disk
        on_forward = partial(cluster.checkers.check_forward, self)
        self.model = FakeStageModel(cluster.scenario, stage, on_forward, process.passes.add_work)
        threshold_bytes = cluster.scenario.spill_threshold_bytes
        self.node = Node(
            cluster.plan,
            stage,
            member,
            self,
            self.model,
            self._create_optimizer,
            self._read_initial_state,
            FakeReducer(cluster.statistics),
            None if threshold_bytes is None else Spill(threshold_bytes, self._spill_bytes),
        )

    @property
    def now(self):
        return self.process.now

    @property
    def pass_clock(self):
        return self.process.pass_clock

    @property
    def load(self):
        return self.process.load

    def log_event(self, text, level="info"):
        self._cluster.print_trace(self.address, text)

    def wake_after(self, seconds):
        process = self.process
        process.scheduler.call_later(max(seconds / process.machine.clock_rate, 0) + 1e-6, process.queue_event, int)

    def open_link(self, address):
        link = self.process.open_link(address)
        link.stage = self.stage
        return link

    def prepare_links(self, address, count):
        pass

    def probe_process(self, address, timeout_seconds, on_result):
        self._cluster.network.probe_process(self.process, address, timeout_seconds, on_result)

    def read_records(self, keys, on_result):
        self._cluster.store.start_read(self.process, keys, on_result)

    def swap_record(self, key, revision, value, on_result, guards=()):
        def handle_swap(new_revision):
            if new_revision is not None and key == get_commit_record_key(self.stage):
                self._claimed_term = _TERM_DECODER.decode(value).term
            on_result(new_revision)

        if self.continuity.is_intact(self.now):
            self._cluster.store.start_swap(self.process, (key, revision, value, guards), handle_swap)
        else:
            self.call_later(self._cluster.plan.heartbeat_seconds / 2, on_result)

    def create_snapshot(self, stage, commit_id, state, dump_state, on_result):
        self.run_step(lambda: ((self.stage, commit_id), encode_version(state, dump_state())), on_result)

    def serve_snapshot(self, snapshot, on_result):
        self.process.files.snapshots[self.stage] = snapshot
        on_result(compute_checksum(snapshot[1]))

    def release_snapshot(self, snapshot):
        if self.process.files.snapshots.get(self.stage) is snapshot:
            del self.process.files.snapshots[self.stage]

    def acknowledge_version(self, address, stage, commit_id):
        self.process.files.acknowledge_version(address, stage, commit_id)

    def load_version(self, stage, commit, addresses, on_result, *, is_pin):
        def handle_file(data):
            on_result(decode_version(data)[1] if data else f"no valid copy at {', '.join(addresses)}")

        self.process.files.fetch_file((self.stage, commit.id), commit.sha256, list(addresses), handle_file)

    def _spill_bytes(self, data):
        self._cluster.statistics["spills"] += 1
        return None if self.process.disk.is_full else data

    def _read_initial_state(self):
        if not (checkpoint := self._cluster.checkpoint):
            return StageState(), None
        protocol_state, parent = checkpoint.states[self.stage], checkpoint.model_states[self.stage]
        return protocol_state, self._cluster.registry.dump_state(parent.create_child(weights_term=self._claimed_term))

    def _create_optimizer(self, tensors):
        cluster, term, add_work = self._cluster, self._claimed_term, self.process.steps.add_work
        add_work(1)
        state = cluster.registry.load_state(tensors) if tensors else State(self.stage, weights_term=term)
        optimizer = FakeOptimizer(cluster, state, term, add_work)
        optimizer.memory = Blob(None, 0).count_in(self.model.usage, "optimizers")
        return optimizer
