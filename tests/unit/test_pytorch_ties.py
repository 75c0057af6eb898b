"""A parameter that several stages use has one owner, and makes plain PyTorch's steps."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, Chain, convert_to_tensors, select_parameters
from tests.unit.test_pytorch_losses import create_sgd


class Block(nn.Module):
    def __init__(self, is_checkpointed=False):
        super().__init__()
        self.linear, self.is_checkpointed, self.penalty = nn.Linear(6, 6), is_checkpointed, torch.zeros(())

    def forward(self, values):
        values = checkpoint(self.linear, values, use_reentrant=False) if self.is_checkpointed else self.linear(values)
        self.penalty = values.square().mean()
        return values.tanh()


def build_model():
    """One weight skips a stage and has three uses, and a bias is tied between other stages."""
    model = nn.Sequential(Block(), Block(), Block(is_checkpointed=True), Block())
    model[2].linear.weight = model[3].linear.weight = model[0].linear.weight
    model[2].linear.bias = model[1].linear.bias
    return model


def compute_loss(model, outputs, labels):
    return functional.cross_entropy(outputs[:, :CLASS_COUNT], labels.long()) + model[3].penalty


def build_pipeline(**options):
    model = build_model()
    return Pipeline(list(model), loss=lambda outputs, labels: compute_loss(model, outputs, labels), **options)


@pytest.mark.parametrize("is_backlogged", [False, True])
def test_steps_with_late_gradients_are_those_of_plain_pytorch(is_backlogged):
    options = {"rule": "delayed", "clip_ratio": 0, "microbatches_per_step": 1}
    chain, model = Chain(lambda: build_pipeline(create_optimizer=create_sgd), **options), build_model()
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    passes = [chain.run_forward(index, is_backlogged=is_backlogged) for index in range(2)]
    for index, arguments in enumerate(passes):  # The second gradient arrives after the weights have changed.
        chain.run_backward(*arguments)
        chain.apply_update(index)
        batch = chain.dataset.read_microbatches(range(index, index + 1))
        compute_loss(model, model(torch.tensor(batch.features)), torch.tensor(batch.labels)).backward()
    actual = chain.get_parameters()
    for name in ("0.linear.weight", "2.linear.weight", "3.linear.weight", "1.linear.bias", "2.linear.bias"):
        parameter = model.get_parameter(name)
        np.testing.assert_allclose(actual[name], (parameter - parameter.grad).detach(), atol=1e-5, err_msg=name)
    assert [sorted(select_parameters(state)) for state in chain.dump_states()[2:]] == [[], ["3.linear.bias"]]


@pytest.mark.parametrize("create_head", [None, lambda _: nn.Linear(6, 6)])
def test_heads_get_only_the_activations(create_head):
    chain = Chain(lambda: Pipeline(list(build_model()), create_head=create_head))
    start_loss = chain.evaluate_model()["loss"]
    assert chain.train_steps(range(40), delay=2).evaluate_model()["loss"] < 0.7 * start_loss


def test_loss_cannot_use_an_earlier_stage_s_parameter():
    def build_pipeline():
        model = build_model()
        weight = model[3].linear.weight
        return Pipeline(list(model), loss=lambda outputs, labels: functional.cross_entropy(outputs @ weight, labels))

    with pytest.raises(ConfigError, match="uses a parameter of shape"):
        Chain(build_pipeline)
