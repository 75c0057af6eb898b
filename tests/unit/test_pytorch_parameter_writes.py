"""A `forward` that changes saved tensors in a way that the dry run cannot see stops the job with the cause."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.errors import ConfigError
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


class MeanTeacher(nn.Module):
    def __init__(self):
        super().__init__()
        self.student = nn.Linear(FEATURE_COUNT, 8)
        self.teacher = copy.deepcopy(self.student).requires_grad_(False)

    def forward(self, values):
        self.teacher.weight.data.lerp_(self.student.weight.data, 0.1)
        return self.student(values) + self.teacher(values)


class ClampedLinear(nn.Linear):
    def __init__(self):
        super().__init__(FEATURE_COUNT, 8)
        nn.init.zeros_(self.bias)

    def forward(self, values):
        self.bias.data.clamp_(max=0)
        return super().forward(values)


@pytest.mark.parametrize(("layer_type", "name"), [(MeanTeacher, "teacher.weight"), (ClampedLinear, "bias")])
def test_write_that_keeps_the_initial_weights_stops_the_job(layer_type, name):
    chain = Chain(lambda: [layer_type(), nn.Linear(8, CLASS_COUNT)])
    with pytest.raises(ConfigError, match=f"forward modified parameter '{name}'.* to a copy"):
        chain.train_steps(range(5))


def test_write_to_a_frozen_parameter_in_one_pass_stops_the_job():
    chain = Chain(lambda: [nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT).requires_grad_(False)])
    chain.train_steps(range(2))
    next(chain.stages[1]._module.parameters()).data.add_(1)
    with pytest.raises(ConfigError, match="forward modified parameter 'weight'"):
        chain.train_steps(range(2, 4))


@pytest.mark.parametrize("is_trained", [True, False])
def test_write_in_one_pass_stops_the_job_after_a_leader_has_sent_new_values(is_trained):
    chain = Chain(lambda: [nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT).requires_grad_(is_trained)])
    state = chain.train_steps(range(2)).dump_states()[1]
    state["model/1.weight"] = np.nextafter(state["model/1.weight"], 1)
    chain.leaders[1] = chain.model.create_optimizer(1, state)
    chain.publish_weights()
    chain.train_steps([2])
    next(chain.stages[1]._module.parameters()).data.add_(1)
    with pytest.raises(ConfigError, match="forward modified parameter 'weight'"):
        chain.train_steps(range(3, 5))


def test_frozen_parameter_that_a_new_leader_rounds_differently_is_no_write():
    chain = Chain(lambda: [nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT).requires_grad_(False)])
    state = chain.train_steps(range(2)).dump_states()[1]
    expected = state["model/1.weight"] = np.nextafter(state["model/1.weight"], 1)
    chain.leaders[1] = chain.model.create_optimizer(1, state)
    chain.publish_weights()
    np.testing.assert_equal(chain.train_steps(range(2, 4)).get_parameters()["1.weight"], expected)


def build_observed_stages(*, is_calibrated):
    layer = nn.Sequential(nn.Linear(FEATURE_COUNT, 8), torch.ao.quantization.PerChannelMinMaxObserver(ch_axis=1))
    if is_calibrated:
        layer(torch.randn(4, FEATURE_COUNT))
    return [layer, nn.Linear(8, CLASS_COUNT)]


def test_observer_that_resizes_its_buffers_gets_a_remedy_that_works():
    with pytest.raises(ConfigError, match=r"min_val.* changed shape .* call the layer once"):
        Chain(lambda: build_observed_stages(is_calibrated=False)).train_steps(range(2))
    chain = Chain(lambda: build_observed_stages(is_calibrated=True)).train_steps(range(2))
    assert chain.get_parameters()["0.1.min_val"].shape == (8,)


@pytest.mark.parametrize(
    "write_values",
    [
        lambda layer: layer.weight.data[0, 0].copy_(layer.weight[0, 0].detach().nextafter(torch.tensor(9.0))),
        lambda layer: layer.weight.data.neg_(),
        lambda layer: layer.bias.data[-1].zero_(),
        lambda layer: setattr(layer.weight, "data", 2 * layer.weight.data),
        lambda layer: setattr(layer, "weight", nn.Parameter(2 * layer.weight)),
    ],
)
def test_any_write_between_two_versions_stops_the_job(write_values):
    chain = Chain(lambda: [nn.Linear(FEATURE_COUNT, 5), nn.Linear(5, CLASS_COUNT)]).train_steps(range(2))
    write_values(chain.stages[0]._module)
    with pytest.raises(ConfigError, match="forward modified parameter"):
        chain.train_steps([2])
