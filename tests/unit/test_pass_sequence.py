"""With one replica and standbys, a leader counts only an unbroken sequence of its own changes of buffers."""

from functools import partial

import pytest
import torch
from torch import nn

from kinetic.backends.pytorch.passes import side_sums
from kinetic.protocol.stage.sequence import PassSequence
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


class Counter(nn.Linear):
    def __init__(self, output_width=CLASS_COUNT, increment=1):
        super().__init__(FEATURE_COUNT, output_width)
        self.increment = increment
        self.register_buffer("count", torch.zeros(()))

    def forward(self, values):
        self.count += self.training * self.increment
        return super().forward(values)


class CountingLoss(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("count", torch.zeros(()))
        self.scale = nn.Parameter(torch.ones(()))

    def forward(self, outputs, labels):
        self.count += self.training
        return nn.functional.cross_entropy(self.scale * outputs, labels)


def create_linear_stages():
    return [nn.Linear(FEATURE_COUNT, FEATURE_COUNT), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]


def take_update(chain, microbatch_id):
    chain.run_forward(microbatch_id)
    return chain.stages[0].take_update(is_remote=False)


def take_remote_update(chain, microbatch_id):
    """Run a pass as another process's standby does."""
    standby = chain.model.create_stage(0)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(side_sums, "_get_process_token", lambda _: b"standby")
        weights, ids = standby.load_weights(chain.leaders[0].dump_weights()), range(microbatch_id, microbatch_id + 1)
        standby.forward(weights, ids, b"", accumulate=True, is_backlogged=False)
    return standby.take_update(is_remote=True)


@pytest.mark.parametrize(
    ("factory", "has_changes"),
    [
        (lambda: [Counter()], True),
        (lambda: Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], loss=CountingLoss()), True),
        (lambda: Pipeline(create_linear_stages(), create_head=lambda _: Counter()), True),
        (lambda: [Counter(increment=0)], False),
        (lambda: Pipeline(create_linear_stages(), create_head=lambda _: nn.Linear(FEATURE_COUNT, CLASS_COUNT)), False),
        (create_linear_stages, False),
        (lambda: [nn.Sequential(nn.BatchNorm1d(FEATURE_COUNT), nn.Linear(FEATURE_COUNT, CLASS_COUNT))], False),
    ],
)
def test_only_the_leader_s_passes_count_if_any_pass_changes_a_buffer(factory, has_changes):
    chain = Chain(factory)
    sequence = PassSequence(chain.leaders[0], is_enabled=True)
    assert sequence.admit_update(take_remote_update(chain, 0)) != has_changes
    assert sequence.is_sequential == has_changes
    assert all(sequence.admit_update(take_update(chain, index)) for index in (0, 1, 2))


def test_standby_s_pass_without_a_change_is_refused_after_the_first_change():
    chain = Chain(lambda: [Counter(increment=0)])
    sequence = PassSequence(chain.leaders[0], is_enabled=True)
    late_update = take_remote_update(chain, 1)
    assert sequence.admit_update(take_update(chain, 0)) and not sequence.is_sequential
    chain.stages[0]._module.increment = 1
    assert sequence.admit_update(take_update(chain, 2)) and not sequence.admit_update(late_update)


def test_new_leader_is_sequential_and_refuses_the_passes_of_the_previous_term():
    chain = Chain(lambda: [Counter()]).train_steps(range(2))
    earlier_update = take_update(chain, 2)
    chain.leaders = [chain.model.create_optimizer(0, chain.dump_states()[0])]
    chain.publish_weights()
    sequence = PassSequence(chain.leaders[0], is_enabled=True)
    assert sequence.is_sequential and not sequence.admit_update(earlier_update)
    update = take_update(chain, 2)
    assert sequence.admit_update(update) and not sequence.has_gap
    chain.leaders[0].add_update(update)
    chain.leaders[0].apply_update(2, 0.2)
    assert chain.get_parameters()["0.count"] == 3


def test_passes_after_a_change_that_was_not_counted_are_refused():
    chain = Chain(lambda: [Counter()])
    sequence, updates = PassSequence(chain.leaders[0], is_enabled=True), map(partial(take_update, chain), range(4))
    first, _, *later = updates
    assert sequence.admit_update(first) and not any(map(sequence.admit_update, later)) and sequence.has_gap
