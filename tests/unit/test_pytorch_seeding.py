"""Every call of the user's code draws the same random numbers after a failure, whatever earlier calls have drawn."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn

from kinetic.backends.pytorch.passes.seeding import lock_generators
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


class OwnNoiseSgd(torch.optim.SGD):
    def __init__(self, parameters, learning_rate):
        super().__init__(parameters.values(), learning_rate)
        self.generator = torch.Generator().manual_seed(1)

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.add_(0.01 * torch.randn(parameter.shape, generator=self.generator))
        super().step()


class PeriodicNoiseSgd(torch.optim.SGD):
    def __init__(self, parameters, learning_rate):
        super().__init__(parameters.values(), learning_rate)

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["count"] = count = self.state[parameter].get("count", -1) + 1
            if count % 5 == 0:
                parameter.add_(0.01 * torch.randn_like(parameter))
        super().step()


class NoisyGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, values):
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        return gradient * torch.rand_like(gradient)


class NoisyLinear(nn.Linear):
    def forward(self, values):
        return NoisyGradient.apply(super().forward(values))


@pytest.mark.parametrize(
    ("layer_type", "create_optimizer"), [(nn.Linear, OwnNoiseSgd), (nn.Linear, PeriodicNoiseSgd), (NoisyLinear, None)]
)
def test_new_leader_and_replica_continue_with_the_same_random_numbers(layer_type, create_optimizer):
    def build_pipeline():
        return Pipeline([layer_type(FEATURE_COUNT, 8), layer_type(8, CLASS_COUNT)], create_optimizer=create_optimizer)

    chain = Chain(build_pipeline, rule="backprop").train_steps(range(3))
    resumed = Chain(build_pipeline, rule="backprop", states=chain.dump_states())
    results = [item.train_steps(range(3, 8)).get_parameters() for item in (chain, resumed)]
    torch.testing.assert_close(*results, rtol=0, atol=0)


def test_no_step_can_seed_the_generators_during_a_backward_pass():
    """`torch.utils.checkpoint` restores the global generator there, to repeat its dropout masks."""
    could_lock, test_thread = [], threading.current_thread()

    def try_lock():
        if is_acquired := lock_generators().acquire(blocking=False):
            lock_generators().release()
        return is_acquired

    class RecordedGradient(NoisyGradient):
        @staticmethod
        def backward(context, gradient):
            if threading.current_thread() is test_thread:
                with ThreadPoolExecutor(1) as executor:
                    could_lock.append(executor.submit(try_lock).result())
            return gradient

    class RecordedLinear(nn.Linear):
        def forward(self, values):
            return RecordedGradient.apply(super().forward(values))

    def build_pipeline():
        stages = [RecordedLinear(FEATURE_COUNT, 8), RecordedLinear(8, CLASS_COUNT)]
        return Pipeline(stages, create_head=lambda *_: RecordedLinear(8, CLASS_COUNT))

    chain = Chain(build_pipeline)
    could_lock.clear()
    chain.train_steps(range(2))
    assert len(could_lock) >= 4 and not any(could_lock)
