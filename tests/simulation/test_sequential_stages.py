"""With one replica and standbys, each pass that changes a buffer continues from the previous one that was applied."""

from random import Random

import pytest

from kinetic.interfaces import UpdateOrigin
from tests.simulation import runs
from tests.simulation.cluster import Cluster
from tests.simulation.host import NodeHost
from tests.simulation.model import Blob, FakeOptimizer, FakeStageModel, Violation
from tests.simulation.scenario import change_scenario, draw_scenario


class LeaderWeights(Blob):
    __slots__ = ("leader",)


def add_buffers(monkeypatch, is_changing):
    """Give the fake model a buffer that holds the newest pass for whose batch `is_changing` is true."""
    origins, buffers = {}, {}  # a pass's model, leader, index and start value; the buffer by version

    def get_buffer(state):
        while state and not state.updates:
            state = state.parent
        return buffers.get(state)

    def create_optimizer(host, tensors, create=NodeHost._create_optimizer):
        optimizer = create(host, tensors)
        optimizer.model, optimizer.token = host.model, object()
        return optimizer

    def forward(model, weights, *arguments, run_pass=FakeStageModel.forward, **options):
        result = run_pass(model, weights, *arguments, **options)
        if options["accumulate"]:
            if getattr(model, "leader", None) is not weights.leader:
                model.leader, model.change_count, model.buffer = weights.leader, 0, None
            update = model._updates[-1]
            origins[update] = model, weights.leader, model.change_count, model.buffer or get_buffer(weights.value)
            if is_changing(update.batch):
                model.change_count, model.buffer = model.change_count + 1, update
        return result

    def read_origin(optimizer, sums):
        is_local = all(origins[item][:2] == (optimizer.model, optimizer.token) for item in sums.value)
        first = origins[sums.value[0]][2]
        return UpdateOrigin(is_local, range(first, first + sum(is_changing(item.batch) for item in sums.value)))

    def apply_update(optimizer, step, progress, apply=FakeOptimizer.apply_update):
        buffer = get_buffer(optimizer._state)
        for update in (item for item in optimizer._updates if is_changing(item.batch)):
            if origins[update][3] is not buffer:
                raise Violation("P1", f"batch {update.batch} has not continued from the previous change of the buffer")
            buffer = update
        apply(optimizer, step, progress)
        buffers[optimizer._state] = buffer

    def dump_weights(optimizer, dump=FakeOptimizer.dump_weights):
        weights = dump(optimizer)
        return Blob((weights.value, optimizer.token), len(weights))

    def load_weights(model, data):
        weights = LeaderWeights(data.value[0], len(data))
        weights.leader = data.value[1]
        return weights.count_in(model.usage, "versions")

    monkeypatch.setattr(NodeHost, "_create_optimizer", create_optimizer)
    for function in (forward, load_weights):
        monkeypatch.setattr(FakeStageModel, function.__name__, function)
    for function in (read_origin, apply_update, dump_weights):
        monkeypatch.setattr(FakeOptimizer, function.__name__, function)
    monkeypatch.setattr(FakeOptimizer, "has_changed_buffers", lambda item: get_buffer(item._state) is not None)


def run_sequential_job(monkeypatch, seed):
    random = Random(seed)
    plan = (scenario := draw_scenario(random)).plan
    while not (plan.has_standbys and plan.replica_count == 1 and scenario.spill_threshold_bytes is None):
        plan = (scenario := draw_scenario(random)).plan
    first_batch, period = random.choice([0, 0, plan.batch_count]), random.choice([1, 1, 5])
    add_buffers(monkeypatch, lambda batch: batch >= first_batch and batch % period == 0)
    cluster = Cluster(change_scenario(scenario, microbatch_count=3 * plan.microbatch_count), random)
    random.choice([runs.run_with_moving_lag, runs.run_with_handovers, runs.run_with_faults])(cluster)


@pytest.mark.parametrize("seed", [*range(9), 12, 19, 20])
def test_changes_of_a_buffer_form_one_sequence_under_lag_and_faults(monkeypatch, seed):
    run_sequential_job(monkeypatch, seed)
