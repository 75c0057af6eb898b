"""After a restore with other stages, each layer gets each true gradient that was in flight, once."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from pyroaring import BitMap
from torch import nn

from kinetic.interfaces import Arrival
from kinetic.job.restore import read_restored_stage
from kinetic.learning.layout import Layout
from kinetic.learning.rule import read_waiting_gradient
from kinetic.learning.sums import view_sums
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.records import StageState
from kinetic.pytorch import Pipeline, split_sequential
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, create_model, select_parameters
from tests.simulation.scenario import DEFAULT_PLAN

BATCH_COUNT, FEEDBACK_COUNTS = 10, (4, 6, 8, 0)
PLAN = replace(DEFAULT_PLAN, first_microbatch=0, batch_microbatches=1, batches_per_step=1)
SAVED_INDICES = [1, 2, 3]


def build_pipeline(indices, **options):
    layers = [nn.Linear(FEATURE_COUNT, 6), nn.Linear(6, 6), nn.Sequential(nn.Linear(6, 6), nn.BatchNorm1d(6))]
    model = nn.Sequential(*layers, nn.Linear(6, CLASS_COUNT))
    return Pipeline(split_sequential(model, indices or 1), **options)


def create_states(feedback_counts=FEEDBACK_COUNTS):
    applied = encode_ids(BitMap(range(BATCH_COUNT)))
    return [
        StageState(step=BATCH_COUNT, applied=applied, fed_back=encode_ids(BitMap(range(count))))
        for count in feedback_counts
    ]


def restore_chain(chain, states, indices, **options):
    """Return the restored chain and its protocol states."""
    tensors, factory = chain.dump_states(), partial(build_pipeline, indices, **options)
    manifest = SimpleNamespace(
        job=SimpleNamespace(plan=replace(PLAN, stage_count=len(states))),
        stages=[SimpleNamespace(parameter_names=list(select_parameters(item))) for item in tensors],
    )
    checkpoint = SimpleNamespace(
        manifest=manifest, get_state=states.__getitem__, get_stage=lambda stage: (states[stage], tensors[stage])
    )
    job = SimpleNamespace(plan=replace(PLAN, stage_count=len(indices) + 1), model_profile=create_model(factory).profile)
    states, tensors = zip(*(read_restored_stage(job, checkpoint, i) for i in range(len(indices) + 1)), strict=True)
    return Chain(factory, states=tensors), list(states)


def list_replayed_batches(chain, states):
    """Return, by layer, the batches whose gradient a replay adds to a sum that the stage's ledger accepts."""
    ledgers = [*(decode_ids(state.fed_back) for state in states[:-1]), decode_ids(states[-1].applied)]
    batches = {layer: [] for layer in range(4)}
    for batch in range(BATCH_COUNT):
        chain.run_backward(*chain.run_forward(batch))
        for stage, leader, ledger in zip(chain.stages, chain.leaders, ledgers, strict=True):
            sums = (stage.take_update if stage is chain.stages[-1] else stage.take_feedback)(is_remote=False)
            layout = leader._stage.layout
            for name, values in layout.split_buffer(view_sums(sums).items).items():
                if name.endswith("weight") and values.ndim == 2 and values.any() and batch not in ledger:
                    batches[int(name[0])].append(batch)
    return batches


def list_lacking_batches(counts):
    return {layer: list(range(count, BATCH_COUNT)) for layer, count in enumerate(counts)}


@pytest.mark.parametrize("indices", [[], [1], [2], [3], [1, 3]], ids=str)
def test_restore_with_fewer_stages_replays_every_true_gradient_that_a_layer_lacks(indices):
    chain = Chain(partial(build_pipeline, SAVED_INDICES)).train_steps(range(BATCH_COUNT))
    assert list_replayed_batches(*restore_chain(chain, create_states(), indices)) == list_lacking_batches([4, 6, 8, 10])


def test_second_restore_during_the_replays_counts_no_gradient_twice():
    chain = Chain(partial(build_pipeline, SAVED_INDICES)).train_steps(range(BATCH_COUNT))
    chain, _ = restore_chain(chain, create_states(), [3])
    restored = restore_chain(chain, create_states([5, 0]), [1, 2])
    assert list_replayed_batches(*restored) == list_lacking_batches([5, 6, 8, 10])


def test_replays_at_the_last_stage_count_no_step_and_no_forward_pass():
    step_counts = []

    def create_optimizer(parameters, learning_rate):
        optimizer = torch.optim.SGD(parameters.values(), learning_rate)
        optimizer.register_step_post_hook(lambda *_: step_counts.append(1))
        return optimizer

    chain = Chain(partial(build_pipeline, SAVED_INDICES, create_optimizer=create_optimizer), whitening=False)
    chain.train_steps(range(BATCH_COUNT))
    results = []
    for replayed_batches in ([], range(4, BATCH_COUNT)):
        restored, _ = restore_chain(chain, create_states(), [], create_optimizer=create_optimizer)
        step_counts.clear()
        restored.train_steps(replayed_batches)
        assert not step_counts
        torch.testing.assert_close(restored.get_parameters(), chain.get_parameters(), rtol=0, atol=0)
        factory = partial(build_pipeline, [], create_optimizer=create_optimizer)
        restored = Chain(factory, states=restored.dump_states(), whitening=False)  # as after a change of leader
        results.append(restored.train_steps([BATCH_COUNT]).get_parameters())
    changed = {name for name, values in results[0].items() if not np.allclose(values, results[1][name], atol=1e-6)}
    assert {"0.weight", "1.weight", "2.0.weight"} <= changed and not changed & {"3.weight", "3.bias"}
    assert not any("waiting" in name for name in restored.train_steps(range(11, 30)).dump_states()[0])


@pytest.mark.parametrize("indices", [[], [2]], ids=str)
def test_gradient_that_has_arrived_since_the_last_step_is_kept(indices):
    chain = Chain(partial(build_pipeline, SAVED_INDICES)).train_steps(range(BATCH_COUNT))
    chain.run_backward(*chain.run_forward(BATCH_COUNT - 1, accumulate=False))
    chain.leaders[0].add_feedback(chain.stages[0].take_feedback(is_remote=False), Arrival(1, 1, 1))
    expected = Layout({"0.weight": (6, 6)}).split_buffer(read_waiting_gradient(chain.dump_states()[0])[0])["0.weight"]
    restored, _ = restore_chain(chain, create_states(), indices)
    state = restored.dump_states()[0]
    vector = read_waiting_gradient(state)[0] if indices else state["optimizer/waiting_gradient/0.weight"]
    assert expected.any() and np.array_equal(vector[:36], expected.ravel())
