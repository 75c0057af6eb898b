"""A parameter that several stages use has one owner, and makes plain PyTorch's steps."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from kinetic.backends.pytorch.passes.boundary import decode_gradients
from kinetic.backends.pytorch.passes.seeding import CPU
from kinetic.backends.signature import describe_profile_changes
from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, Chain, convert_to_tensors, select_parameters
from tests.unit.test_pytorch_losses import create_sgd
from tests.unit.test_pytorch_recipes import reopen_model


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


def create_edited_chain(options, **training):
    """Return a chain whose factory reads `options`: `is_frozen` and `is_tied` describe the weight of several stages."""

    def build_edited_model():
        model = build_model()
        if not options.get("is_tied", True):
            model[3].linear.weight = nn.Parameter(torch.eye(6), requires_grad=False)
        model[0].linear.weight.requires_grad_(not options["is_frozen"])
        return list(model)

    return Chain(build_edited_model, **training)


@pytest.mark.parametrize("rule", ["backprop", "synthetic"])
@pytest.mark.parametrize("starts_frozen", [False, True])
def test_tied_weight_may_be_frozen_and_unfrozen(rule, starts_frozen):
    options = {"is_frozen": starts_frozen}
    chain = create_edited_chain(options, rule=rule).train_steps(range(3))
    for step in (3, 6):
        options["is_frozen"] = not options["is_frozen"]
        saved, states, before = chain.model.profile, chain.dump_states(), chain.get_parameters()
        expected_loss = decode_gradients(chain.run_forward(step, accumulate=False)[0], CPU)[0]
        profile = reopen_model(chain.model, saved).profile
        assert not describe_profile_changes(saved, profile, allows_freezing=True)
        chain.model = reopen_model(chain.model, profile, is_validated=True)
        chain.stages = [chain.model.create_stage(index) for index in range(4)]
        chain.leaders = [chain.model.create_optimizer(index, state) for index, state in enumerate(states)]
        chain.publish_weights()
        np.testing.assert_equal(chain.get_parameters(), before)
        if rule == "backprop":  # The default rule publishes extrapolated weights, and an edit resets those.
            assert decode_gradients(chain.run_forward(step, accumulate=False)[0], CPU)[0] == expected_loss
        after = chain.train_steps(range(step, step + 3)).get_parameters()
        assert np.array_equal(after["0.linear.weight"], before["0.linear.weight"]) == options["is_frozen"]
        np.testing.assert_equal(after["3.linear.weight"], after["0.linear.weight"])


def test_frozen_weight_may_not_be_tied_when_it_is_unfrozen():
    options = {"is_frozen": True, "is_tied": False}
    model = create_edited_chain(options).model
    options.update(is_frozen=False, is_tied=True)
    changes = describe_profile_changes(model.profile, reopen_model(model, model.profile).profile, allows_freezing=True)
    assert "no longer has the tensor '3.linear.weight'" in changes
