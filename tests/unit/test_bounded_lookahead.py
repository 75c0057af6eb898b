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


def create_layer():
    """The weights are within the bounds, and exact in bfloat16. Two large ones widen the tensor's range."""
    layer = nn.Linear(FEATURE_COUNT, CLASS_COUNT, bias=False)
    nn.init.constant_(layer.weight, 2**-7)
    layer.weight.data[-1, -2:] = torch.tensor([-0.125, 0.125])
    return layer


def create_hook_chain(hook, is_pre_hook=False, pass_weights=None, **options):
    """`hook` gets the weight and a saved step count."""

    def create_optimizer(parameters, learning_rate, stateful):
        optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
        stateful["counts"] = counts = {"step": 0}

        @torch.no_grad()
        def call_hook(*_):
            counts["step"] += 1
            hook(parameters["0.weight"], counts["step"])

        (optimizer.register_step_pre_hook if is_pre_hook else optimizer.register_step_post_hook)(call_hook)
        return optimizer

    def build_pipeline():
        layer = create_layer()
        if pass_weights is not None:
            layer.register_forward_pre_hook(lambda module, _: pass_weights.append(module.weight.detach().clone()))
        return Pipeline([layer], create_optimizer=create_optimizer, verify_passes=False)

    return Chain(build_pipeline, wire_dtype="bfloat16", **options)


@pytest.mark.parametrize(
    ("hook", "is_pre_hook"),
    [
        pytest.param(lambda weight, _: nn.utils.clip_grad_norm_([weight], 1e9), True, id="gradient clipping"),
        pytest.param(lambda weight, _: (weight.norm().item(), weight.grad.norm().item()), False, id="logging"),
        pytest.param(lambda weight, _: torch.zeros_like(weight).lerp_(weight, 0.1), False, id="moving average"),
    ],
)
def test_hook_that_writes_no_weight_has_the_steps_and_bytes_of_an_optimizer_class(hook, is_pre_hook):
    class UnboundedAdamW(torch.optim.AdamW):
        pass

    def build_pipeline():
        return Pipeline([create_layer()], create_optimizer=lambda items, rate: UnboundedAdamW(items.values(), rate))

    expected = Chain(build_pipeline, wire_dtype="bfloat16").train_steps(range(30))
    first = create_hook_chain(hook, is_pre_hook).train_steps(range(20))
    actual = create_hook_chain(hook, is_pre_hook, states=first.dump_states()).train_steps(range(20, 30))
    np.testing.assert_array_equal(actual.get_parameters()["0.weight"], expected.get_parameters()["0.weight"])
    assert actual.leaders[0].encode_exact_values() == [b"", b""]
    assert "optimizer/lookahead_weights_range" not in actual.dump_states()[0]


OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 960: a bound before its first write")


def clamp_after_branch_in_inference_mode(weight, _):
    with torch.inference_mode():
        exceeds_bounds = bool((weight.abs() > BOUNDS).any())
    if exceeds_bounds:
        weight.clamp_(-BOUNDS, BOUNDS)


def clamp_in_higher_order_operator(weight, _):
    def clamp_values(values):
        return values.clamp(-BOUNDS, BOUNDS)

    weight.copy_(torch.cond(weight.sum() > 0, clamp_values, clamp_values, (weight.detach(),)))


def clamp_in_full_graph(weight, _):
    torch.compile(lambda values: values.clamp_(-BOUNDS, BOUNDS), backend="eager", fullgraph=True)(weight)


def clip_through_numpy(weight, _):
    weight.detach().numpy().clip(-BOUNDS.numpy(), BOUNDS.numpy(), out=weight.detach().numpy())


@pytest.mark.parametrize(
    "hook",
    [
        pytest.param(lambda weight, _: weight.clamp_(-BOUNDS, BOUNDS), id="in place"),
        pytest.param(lambda weight, _: torch.clamp(weight, -BOUNDS, BOUNDS, out=weight), id="out"),
        pytest.param(lambda weight, _: setattr(weight, "data", weight.clamp(-BOUNDS, BOUNDS)), id="assignment"),
        pytest.param(lambda weight, step: step > 2 and weight.clamp_(-BOUNDS, BOUNDS), id="late"),
        pytest.param(lambda weight, _: (weight.abs() > BOUNDS).any() and weight.clamp_(-BOUNDS, BOUNDS), id="branch"),
        pytest.param(
            lambda weight, _: torch.equal(weight.clamp(-BOUNDS, BOUNDS), weight) or weight.clamp_(-BOUNDS, BOUNDS),
            id="branch on torch.equal",
        ),
        pytest.param(
            lambda weight, _: len((weight.abs() > BOUNDS).nonzero()) and weight.clamp_(-BOUNDS, BOUNDS),
            id="branch on a length",
        ),
        pytest.param(clamp_after_branch_in_inference_mode, id="branch in inference mode"),
        pytest.param(clamp_in_higher_order_operator, id="torch.cond"),
        pytest.param(clamp_in_full_graph, id="torch.compile"),
        pytest.param(clip_through_numpy, id="NumPy", marks=OPEN_BUG),
        pytest.param(
            lambda weight, _: (weight.abs() - BOUNDS).max().item() > 0 and weight.clamp_(-BOUNDS, BOUNDS),
            id="branch on a float",
            marks=OPEN_BUG,
        ),
    ],
)
def test_each_form_of_write_bounds_the_passes(hook):
    chain = create_hook_chain(hook, pass_weights=(pass_weights := []))
    pass_weights.clear()
    chain.train_steps(range(60))
    magnitudes = torch.stack(pass_weights).abs()
    assert (magnitudes <= BOUNDS).all() and (magnitudes == BOUNDS).any()


def test_post_hook_of_a_compiled_step_bounds_the_passes():
    """Bug 1560."""

    def create_optimizer(parameters, learning_rate):
        @torch.no_grad()
        def clamp_weight(*_):
            parameters["0.weight"].clamp_(-BOUNDS, BOUNDS)

        optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
        optimizer.register_step_post_hook(clamp_weight)
        optimizer.step = torch.compile(optimizer.step, backend="eager")
        return optimizer

    def build_pipeline():
        layer = create_layer()
        layer.register_forward_pre_hook(lambda module, _: pass_weights.append(module.weight.detach().clone()))
        return Pipeline([layer], create_optimizer=create_optimizer, verify_passes=False, owns_learning_rate=True)

    pass_weights = []
    chain = Chain(build_pipeline, wire_dtype="bfloat16")
    pass_weights.clear()
    chain.train_steps(range(60))
    magnitudes = torch.stack(pass_weights).abs()
    assert (magnitudes <= BOUNDS).all() and (magnitudes == BOUNDS).any()


def test_new_leader_keeps_the_bounds_of_an_earlier_write_through_numpy():
    def clip_once(weight, step):
        if step == 10:
            weight.detach().numpy().clip(-0.02, 0.02, out=weight.detach().numpy())

    chain = create_hook_chain(clip_once).train_steps(range(20))
    resumed = create_hook_chain(clip_once, states=chain.dump_states())
    expected, actual = (item.train_steps(range(20, 30)).leaders[0].encode_exact_values() for item in (chain, resumed))
    assert actual == expected != [b"", b""]
