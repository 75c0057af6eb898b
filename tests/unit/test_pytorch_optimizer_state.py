"""An optimizer continues from its saved state as if it had not been interrupted."""

from collections import deque

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.errors import DataError
from kinetic.protocol.records import StageState
from kinetic.protocol.version_format import decode_version, encode_version
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


class CustomOptimizer(torch.optim.Optimizer):
    def __init__(self, parameters, learning_rate, compute_direction):
        super().__init__([{"params": [item], "total": torch.zeros(())} for item in parameters], {"lr": learning_rate})
        self.compute_direction, self.call_count, self.history = compute_direction, 0, {}

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            (parameter,) = group["params"]
            parameter -= group["lr"] * self.compute_direction(self, group, parameter)


def create_momentum(dtype):
    def compute_direction(optimizer, group, parameter):
        momentum = optimizer.state[parameter].setdefault("momentum", torch.zeros_like(parameter, dtype=dtype))
        return momentum.copy_(0.5 * momentum.float() + 20 * parameter.grad).float()

    return compute_direction


def use_group_tensor(optimizer, group, parameter):
    return parameter.grad / group["total"].add_(parameter.grad.norm())


def use_attributes(optimizer, group, parameter):
    optimizer.call_count += 1
    optimizer.history[parameter] = optimizer.history.get(parameter, 0) + parameter.grad
    return optimizer.history[parameter] / optimizer.call_count


def use_python_values(optimizer, group, parameter):
    state = optimizer.state[parameter]
    constants = ("mean", parameter.shape, torch.int8, np.float32(0.1), {1})
    assert state.setdefault("constants", constants) == constants
    state.setdefault("window", deque(maxlen=2)).append(parameter.grad.numpy().copy())
    return torch.tensor(sum(state["window"]))


class WarmupAdam(torch.optim.Adam):
    """Its counter is reachable only through `state_dict`."""

    def __init__(self, parameters, learning_rate):
        super().__init__(parameters, learning_rate)
        self.counter = nn.Module()
        self.counter.value = 0

    def step(self):
        self.counter.value += 1
        self.param_groups[0]["lr"] = 0.001 * self.counter.value
        super().step()

    def state_dict(self):
        return super().state_dict() | {"step_count": self.counter.value}

    def load_state_dict(self, state):
        self.counter.value = state["step_count"]
        super().load_state_dict(state)


class WrappedAdam(torch.optim.Optimizer):
    def __init__(self, parameters, learning_rate):
        super().__init__(parameters, {"lr": learning_rate})
        self.inner = torch.optim.Adam(self.param_groups)

    def step(self):
        self.inner.step()


def create_chain(optimizer_type, *arguments, states=None, order=list):
    def create_optimizer(parameters, learning_rate):
        return optimizer_type(list(order(parameters.values())), learning_rate, *arguments)

    def build_pipeline():
        stages = [nn.Linear(FEATURE_COUNT, CLASS_COUNT)]
        return Pipeline(stages, create_optimizer=create_optimizer, owns_learning_rate=optimizer_type is WarmupAdam)

    states = states and [decode_version(encode_version(StageState(), state))[1] for state in states]
    return Chain(build_pipeline, states=states, rule="backprop", warmup_steps=50, step_count=10_000)


@pytest.mark.parametrize(
    "arguments",
    [
        *((CustomOptimizer, create_momentum(dtype)) for dtype in (torch.int8, torch.bfloat16, torch.float8_e4m3fn)),
        (CustomOptimizer, use_group_tensor),
        (CustomOptimizer, use_attributes),
        (CustomOptimizer, use_python_values),
        (WarmupAdam,),
        (WrappedAdam,),
    ],
)
def test_training_continues_identically_after_each_load(arguments):
    chain = create_chain(*arguments)
    for start in (0, 3, 6):
        chain = create_chain(*arguments, states=chain.dump_states()).train_steps(range(start, start + 3))
    np.testing.assert_equal(chain.get_parameters(), create_chain(*arguments).train_steps(range(9)).get_parameters())


def test_the_state_of_a_group_follows_its_parameters():
    original = create_chain(CustomOptimizer, use_group_tensor).train_steps(range(3))
    restored = create_chain(CustomOptimizer, use_group_tensor, states=original.dump_states(), order=reversed)
    np.testing.assert_equal(restored.train_steps([3]).get_parameters(), original.train_steps([3]).get_parameters())


def test_tensors_outside_the_state_of_a_parameter_are_refused_for_other_parameters():
    states = create_chain(CustomOptimizer, use_attributes).train_steps(range(3)).dump_states()
    with pytest.raises(DataError, match="'history' cannot be matched"):
        create_chain(CustomOptimizer, use_attributes, states=states, order=reversed)


class SlowWeightWrapper(torch.optim.Optimizer):
    """Its `state_dict` is that of the optimizer that it wraps, and so lacks its own `state`."""

    def __init__(self, optimizer):
        self.optimizer, self.param_groups, self.defaults = optimizer, optimizer.param_groups, optimizer.defaults
        self.state = {}
        self._optimizer_step_pre_hooks, self._optimizer_step_post_hooks = {}, {}

    @torch.no_grad()
    def step(self):
        self.optimizer.step()
        for parameter in self.param_groups[0]["params"]:
            parameter.copy_(self.state.setdefault(parameter, {"slow": parameter.clone()})["slow"].lerp_(parameter, 0.5))

    def state_dict(self):
        return self.optimizer.state_dict()

    def load_state_dict(self, state):
        self.optimizer.load_state_dict(state)


def test_the_state_of_a_wrapper_is_saved_although_its_state_dict_omits_it():
    def create_optimizer(parameters, learning_rate):
        return SlowWeightWrapper(torch.optim.Adam(parameters.values(), learning_rate))

    def build_pipeline():
        return Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer)

    original = Chain(build_pipeline).train_steps(range(3))
    restored = Chain(build_pipeline, states=original.dump_states())
    np.testing.assert_equal(*(chain.train_steps([3, 4]).get_parameters() for chain in (restored, original)))


class ForwardingWrapper(torch.optim.Optimizer):
    """It does not call the base class's constructor, and its `state_dict` includes the rate."""

    param_groups = property(lambda self: self.optimizer.param_groups)
    state = property(lambda self: self.optimizer.state)
    defaults = property(lambda self: self.optimizer.defaults)

    def __init__(self, optimizer):
        self.optimizer = optimizer

    def step(self):
        self.optimizer.step()

    def state_dict(self):
        return {"optimizer": self.optimizer.state_dict()}

    def load_state_dict(self, state):
        self.optimizer.load_state_dict(state["optimizer"])


def test_a_wrapper_with_properties_continues_its_schedule_although_its_state_dict_has_the_rate():
    def build_pipeline():
        return Pipeline(
            [nn.Linear(FEATURE_COUNT, CLASS_COUNT)],
            create_optimizer=lambda parameters, rate: ForwardingWrapper(torch.optim.Adam(parameters.values(), rate)),
            create_scheduler=lambda optimizer, _: torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.7),
        )

    original = Chain(build_pipeline, step_count=125).train_steps(range(3))
    restored = Chain(build_pipeline, step_count=125, states=original.dump_states())
    np.testing.assert_equal(*(chain.train_steps([3, 4]).get_parameters() for chain in (restored, original)))
