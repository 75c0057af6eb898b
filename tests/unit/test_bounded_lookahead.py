"""Passes use only weights that satisfy the bounds of a step hook (bug 960)."""

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.pytorch import Pipeline
from tests.learning_support import copy_state
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain

# Bfloat16 represents few of these bounds.
BOUNDS = torch.linspace(0.05, 0.3, CLASS_COUNT * FEATURE_COUNT).reshape(CLASS_COUNT, FEATURE_COUNT)


class BoundedAdamW(torch.optim.AdamW):
    def step(self):
        super().step()
        self.param_groups[0]["params"][0].data.clamp_(-BOUNDS, BOUNDS)


def create_chain(bounds, pass_weights, has_hook=True, **options):
    def create_optimizer(parameters, learning_rate):
        if not has_hook:
            return BoundedAdamW(parameters.values(), learning_rate)
        optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
        optimizer.register_step_post_hook(lambda *_: parameters["0.weight"].data.clamp_(-bounds, bounds))
        return optimizer

    def build_pipeline():
        layer = nn.Linear(FEATURE_COUNT, CLASS_COUNT, bias=False)
        layer.register_forward_pre_hook(lambda module, _: pass_weights.append(module.weight.detach().clone()))
        # The probes of `verify_passes` use their own weights.
        return Pipeline([layer], create_optimizer=create_optimizer, verify_passes=False)

    return Chain(build_pipeline, **options)


@pytest.mark.parametrize(
    ("bounds", "rule", "wire_dtype"),
    [
        pytest.param(BOUNDS, "synthetic", "float32", id="bounds of each element"),
        pytest.param(torch.tensor(0.1), "backprop", "bfloat16", id="rounding"),
        pytest.param(BOUNDS, "synthetic", "bfloat16", id="both"),
    ],
)
def test_passes_stay_within_the_bounds(bounds, rule, wire_dtype):
    chain = create_chain(bounds, pass_weights := [], rule=rule, wire_dtype=wire_dtype).train_steps(range(1))
    pass_weights.clear()
    chain.train_steps(range(1, 60))
    magnitudes = torch.stack(pass_weights).abs()
    assert (magnitudes <= bounds).all() and (magnitudes == bounds).any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 960: passes cross a bound that `step` applies")
def test_passes_stay_within_the_bounds_of_an_optimizer_class():
    chain = create_chain(BOUNDS, pass_weights := [], has_hook=False).train_steps(range(1))
    pass_weights.clear()
    chain.train_steps(range(1, 60))
    assert (torch.stack(pass_weights).abs() <= BOUNDS).all()


def test_new_leader_continues_with_the_same_weights():
    chain = create_chain(BOUNDS, [], wire_dtype="bfloat16").train_steps(range(60))
    resumed = create_chain(BOUNDS, [], wire_dtype="bfloat16", states=[copy_state(chain.leaders[0])])
    expected, actual = (item.train_steps(range(60, 70)).get_parameters()["0.weight"] for item in (chain, resumed))
    np.testing.assert_array_equal(actual, expected)
