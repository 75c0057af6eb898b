"""Backward passes with detached outputs, checkpointing, overwritten state, float16 and masks."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, create_model


class Layer(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.linear, self.function = nn.Linear(FEATURE_COUNT, FEATURE_COUNT), function
        self.register_buffer("mask", torch.ones(FEATURE_COUNT), persistent=False)
        self.register_buffer("count", torch.tensor(0))

    def forward(self, *tensors):
        self.count += 1
        return self.function(self, *tensors)


def create_factory(*functions, **options):
    return lambda: Pipeline([*map(Layer, functions), nn.Linear(FEATURE_COUNT, CLASS_COUNT)], **options)


def apply_linear(layer, values):
    return layer.linear(values)


def create_sgd(parameters, learning_rate):
    return torch.optim.SGD(parameters.values(), learning_rate)


@pytest.mark.parametrize("rule", ["synthetic", "backprop", "delayed"])
def test_stages_before_a_detach_stay_unchanged_until_it_ends(rule):
    def detach_at_first(layer, values):
        return layer.linear(values.detach() if layer.count <= 20 else values)

    chain = Chain(create_factory(apply_linear, apply_linear, detach_at_first), rule=rule)
    initial, frozen = chain.get_parameters(), chain.train_steps(range(20)).get_parameters()
    final, names = chain.train_steps(range(20, 30)).get_parameters(), [f"{stage}.linear.weight" for stage in range(3)]
    assert [np.array_equal(initial[name], frozen[name]) for name in names] == [True, True, False]
    assert not any(np.array_equal(initial[name], final[name]) for name in names)


class NestedBackward(torch.autograd.Function):
    @staticmethod
    def forward(context, function, values):
        context.function, context.values = function, values.detach().requires_grad_()
        return function(values)

    @staticmethod
    def backward(context, gradient):
        with torch.enable_grad():
            context.function(context.values).backward(gradient)
        return None, context.values.grad


@pytest.mark.parametrize("run_block", [NestedBackward.apply, lambda *items: checkpoint(*items, use_reentrant=True)])
def test_reentrant_checkpointing_is_refused_in_the_first_trainable_block(run_block):
    with pytest.raises(ConfigError, match="use_reentrant"):
        create_model(create_factory(lambda layer, values: run_block(layer.linear, values.requires_grad_())))


def overwrite_mask(layer, values):
    return layer.linear(values) * layer.mask.uniform_()


def overwrite_mask_data(layer, values):
    layer.mask.data.uniform_()
    return layer.linear(values) * layer.mask


def overwrite_mask_later(layer, values):
    return overwrite_mask(layer, values) if layer.count > 2 else layer.linear(values)


def read_attribute_in_checkpoint(layer, values):
    layer.gain = values.tanh() if layer.count > 2 else torch.ones_like(values)
    return checkpoint(lambda inputs: (layer.linear(inputs) * layer.gain).sin(), values, use_reentrant=False)


@pytest.mark.parametrize(
    "function", [overwrite_mask, overwrite_mask_data, overwrite_mask_later, read_attribute_in_checkpoint]
)
def test_a_backward_pass_does_not_read_the_state_of_a_later_forward_pass(function):
    expected, actual = (Chain(create_factory(function, create_optimizer=create_sgd), rule="backprop") for _ in range(2))
    for index, result in enumerate([actual.run_forward(index) for index in range(6)]):
        actual.run_backward(*result)
        expected.run_backward(*expected.run_forward(index))
    for chain in (expected, actual):
        chain.apply_update(0)
    np.testing.assert_equal(actual.get_parameters(), expected.get_parameters())


@pytest.mark.parametrize("loss_factor", [1e-7, 1e8])
def test_float16_gradients_neither_underflow_nor_overflow(loss_factor):
    def measure_change(dtype):
        factory = create_factory(
            lambda layer, values: layer.linear(values).to(dtype),
            lambda layer, values: layer.linear(values.float()),
            loss=lambda *arguments: loss_factor * functional.cross_entropy(*arguments),
            count_labels=lambda *_: 1,
            create_optimizer=create_sgd,
        )
        chain = Chain(factory, rule="backprop", learning_rate=1 / loss_factor, microbatches_per_step=1)
        return chain.get_parameters()["0.linear.weight"] - chain.train_steps([0]).get_parameters()["0.linear.weight"]

    np.testing.assert_allclose(measure_change(torch.float16), measure_change(torch.float32), atol=1e-3)


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
@pytest.mark.parametrize("mask_value", [-torch.inf, torch.finfo().min])
def test_a_trained_bias_with_a_mask_crosses_boundaries(mask_value, rule):
    def create_bias(layer, values):
        return values, layer.linear(values).masked_fill(torch.arange(FEATURE_COUNT) == 0, mask_value)

    def apply_bias(layer, values, bias):
        assert bias.isfinite().all() == np.isfinite(mask_value)
        return layer.linear(values * bias.softmax(-1))

    factory = create_factory(create_bias, lambda layer, values, bias: (layer.linear(values), bias), apply_bias)
    chain = Chain(factory, rule=rule, wire_dtype="bfloat16")
    assert 0.5 * chain.evaluate_model()["loss"] > chain.train_steps(range(60)).evaluate_model()["loss"]
