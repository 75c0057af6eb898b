"""Gives a new cluster the commit records and version files that an unfinished run of release 0.2.0 leaves behind.

Its stages grouped batches into steps freely, so step counts are unrelated to the ledgers, the ledgers have holes, and a
batch can be fed back although its update was lost.
"""

import msgspec
from pyroaring import BitMap

from kinetic.protocol.host import CopyRequest
from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.records import Commit, CommitId, CommitRecord, Member, StageState, get_commit_record_key
from kinetic.protocol.version_format import compute_checksum, encode_version
from tests.simulation.model import State, create_mask, list_batches


def install_legacy_commit_records(cluster):
    random, plan = cluster.random, cluster.plan
    complete_count = random.randrange(plan.batch_count)
    spread = random.choice([2, 10, 40])

    def draw_batches():
        end = min(plan.batch_count, complete_count + random.randint(0, spread))
        share = random.choice([0.5, 0.9, 1])
        return create_mask(batch for batch in range(end) if batch < complete_count or random.random() < share)

    states = []
    for stage in range(plan.stage_count):
        applied, fed_back = draw_batches(), draw_batches() if plan.has_predictor(stage) else 0
        # With more such batches than later steps, K might forbid the last steps for good, as it would under 0.2.0.
        if (fed_back & ~applied).bit_count() > plan.step_count - 2 - fed_back.bit_length() // plan.batches_per_step:
            fed_back &= applied
        step = round(applied.bit_count() / plan.batches_per_step * random.uniform(0.5, 2))
        feedback_step = max(0, step - random.choice([0, 1, plan.max_staleness_steps])) if fed_back else 0
        step = min(step, feedback_step + plan.max_staleness_steps) if plan.has_predictor(stage) else step
        if plan.rule == "backprop":  # its steps were aligned
            step = min(plan.step_count, complete_count // plan.batches_per_step + random.randint(0, 1))
            applied = (1 << min(plan.batch_count, step * plan.batches_per_step)) - 1
        states.append(State(stage, None, step, random.randint(1, 3), feedback_step, applied, fed_back))
    complete = draw_batches()
    for state in states:
        complete &= state.applied & (state.fed_back if plan.has_predictor(state.stage) else -1)
    for state in states:
        install_commit_record(cluster, state, 0 if state.stage else complete)


def install_commit_record(cluster, state, complete):
    cluster.store.server.is_trusted = False  # That release trusted no process, and had no roster.
    stage, commit_id, cluster.is_resumed = state.stage, CommitId(3, 7), True
    ledgers = {"applied": state.applied, "fed_back": state.fed_back, "complete": complete}
    saved = StageState(
        weights_term=state.weights_term,
        step=state.step,
        sequence=2 * state.step,
        feedback_step=state.feedback_step,
        **{name: encode_ids(BitMap(list_batches(mask))) for name, mask in ledgers.items()},
    )
    data = encode_version(saved, cluster.registry.dump_state(state))
    machines = sorted(cluster.machines, key=lambda machine: (machine.stage - stage) % cluster.plan.stage_count)
    disks = list({machine.disk.host: machine.disk for machine in machines}.values())[: cluster.plan.durable_copies]
    request = CopyRequest(stage, commit_id, compute_checksum(data), (), b"", None, ())
    for disk in disks:
        cluster.checkers.durability.record_write(disk, request, data, disk.write_version(request, data))
    history = cluster.checkers.histories[stage]
    history.newest, history.states, history.applied, history.fed_back = state, {state}, state.applied, state.fed_back
    history.feedback_step = state.feedback_step
    leader = Member(machines[0].disk.worker_id, "an earlier address", machines[0].disk.host, 0)
    commit = Commit(commit_id, request.sha256, tuple(disk.worker_id for disk in disks), saved)
    cluster.store.write_record(get_commit_record_key(stage), msgspec.msgpack.encode(CommitRecord(3, leader, commit)))
