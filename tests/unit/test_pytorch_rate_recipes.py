"""Every kind of recipe that reads or assigns `lr`, against plain PyTorch. A fix for one must not break another."""

import itertools
import math
from functools import partial

import pytest
from torch.optim.lr_scheduler import ExponentialLR

from kinetic.pytorch import Pipeline
from tests.pytorch_support import Chain
from tests.unit.test_pytorch_optimizers import STEP_COUNT, SometimesUnused, assert_matches_reference, create_adamw
from tests.unit.test_pytorch_step_hooks import SCALED_RATE, VelocitySgd, create_closure_hook

WARMUP_STEPS = 50
STATISTICS = {}
AMBIGUOUS_TARGET = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 300: the target may be a group")


def count_step(group):
    group["count"] = group.get("count", -1) + 1
    return group["count"]


def decay_weights(group):
    for parameter in group["params"]:
        parameter.data.mul_(math.exp(-5 * group["lr"]))


def multiply_rate(group):
    group["lr"] *= 0.7


def halve_rate_once(group):
    if count_step(group) == 3:
        group["lr"] = max(float(group["lr"]) / 2, 0.001)


def halve_and_log_rate(group):
    STATISTICS["lr"], target = group["lr"], {}
    if count_step(group) == 3:
        target = group
    target["lr"] = max(float(group["lr"]) / 2, 0.001)


def decay_base_rate(group):
    group["lr"] = group.setdefault("base_lr", group["lr"]) * 0.9 ** count_step(group)


def decay_base_rate_in_intervals(group):
    group["lr"] = group.setdefault("base_lr", float(group["lr"])) * 0.5 ** (count_step(group) // 4)


def decay_base_rate_later(group):
    group.setdefault("base_lr", group["lr"])
    if (step := count_step(group)) >= 3:
        group["lr"] = group["base_lr"] / step


def assign_same_rate(group):
    group["previous_lr"] = group["lr"]
    group["lr"] *= 1.0


def log_rate(group):
    STATISTICS["lr"] = group["lr"]


def log_to_local(group):
    first, statistics = group, dict()  # noqa: C408
    statistics["lr"] = first["lr"]
    decay_weights(group)


def log_to_literal_later(group):
    if count_step(group) == 3:
        statistics = {"step": 3, "name": "first"}
        statistics["lr"] = round(group["lr"], 6)
    decay_weights(group)


def log_to_global(group):
    STATISTICS.update(lr=group["lr"])
    decay_weights(group)


def log_to_argument(group, statistics=STATISTICS):
    statistics["lr"] = group["lr"]
    decay_weights(group)


def log_rounded_rate(group, statistics=STATISTICS):
    statistics["lr"] = round(group["lr"], 6)
    decay_weights(group)


def log_rounded_rate_to_alias(group):
    statistics = STATISTICS
    statistics["lr"] = round(group["lr"], 6)
    decay_weights(group)


def log_rounded_rate_to_item(group):
    history = [{}]
    history[-1]["lr"] = round(group["lr"], 6)
    decay_weights(group)


def decay_multiple_of_base_rate(group):
    group.setdefault("peak_lr", 2 * group.get("base_lr", group["lr"]))  # Only the reference has `base_lr`.
    if (step := count_step(group)) >= 3:
        group["lr"] = group["peak_lr"] / step


def log_to_item(group):
    history = [{}]
    history[-1]["lr"] = float(group["lr"])
    decay_weights(group)


def copy_rate_from_table(group):
    phases = {3: {"lr": 0.004}, 7: {"lr": 0.002}}
    if (step := count_step(group)) in phases:
        group["lr"] = phases[step]["lr"]


def halve_rate_in_expression(group):
    group["lr"] = float(group["lr"]) / 2 if count_step(group) == 3 else group["lr"]


def create_closure_logger(group):
    statistics = {}

    def log_to_closure():
        statistics["lr"] = float(group["lr"])
        decay_weights(group)

    return log_to_closure


class RateLogger:
    def __init__(self, group):
        self.group, self.statistics = group, {}

    def __call__(self):
        self.statistics["lr"] = self.group["lr"]
        decay_weights(self.group)


def bind_group(function):
    return lambda group: partial(function, group)


def create_recipe(name, kind, create_hook, warmup_count, create_base=create_adamw, create_scheduler=None, marks=()):
    """The job's warm-up applies to the first `warmup_count` steps, after which the recipe has assigned a rate."""
    return pytest.param(
        kind, create_hook, warmup_count, create_base, create_scheduler, id=f"{name}-{kind}", marks=marks
    )


RECIPES = [
    create_recipe("ordinary", None, None, 10),
    create_recipe("scheduler", None, None, 0, create_scheduler=lambda optimizer, _: ExponentialLR(optimizer, 0.7)),
    *(create_recipe("138", kind, bind_group(multiply_rate), 0) for kind in ("pre", "post", "step")),
    create_recipe("191", "pre", bind_group(halve_rate_once), 3),
    create_recipe("191-logging", "pre", bind_group(halve_and_log_rate), 3),
    create_recipe("245", None, None, 10, lambda items, rate: VelocitySgd(items.values(), rate)),
    create_recipe(
        "245", "step", bind_group(assign_same_rate), 10, lambda items, rate: VelocitySgd(items.values(), rate)
    ),
    *(create_recipe("298", kind, create_closure_hook, 0) for kind in ("pre", "step")),
    create_recipe("299", "step", bind_group(decay_base_rate), 0),
    create_recipe("299-intervals", "step", bind_group(decay_base_rate_in_intervals), 0),
    *(create_recipe("299-later", kind, bind_group(decay_base_rate_later), 3) for kind in ("pre", "step")),
    *(
        create_recipe(f"300-{function.__name__}", kind, bind_group(function), 10)
        for function in (log_rate, log_to_local, log_to_literal_later, log_to_global)
        for kind in ("post", "step")
    ),
    create_recipe("300-closure", "pre", create_closure_logger, 10),
    create_recipe("300-attribute", "post", RateLogger, 10),
    create_recipe("300-argument", "post", bind_group(log_to_argument), 10),
    create_recipe("300-item", "pre", bind_group(log_to_item), 10),
    create_recipe("300-table", "pre", bind_group(copy_rate_from_table), 3),
    create_recipe("300-branch", "pre", bind_group(halve_rate_in_expression), 3),
    *(
        create_recipe(f"300-{function.__name__}", "post", bind_group(function), 10, marks=AMBIGUOUS_TARGET)
        for function in (log_rounded_rate, log_rounded_rate_to_alias, log_rounded_rate_to_item)
    ),
    create_recipe("191-multiple", "step", bind_group(decay_multiple_of_base_rate), 3, marks=SCALED_RATE),
]


@pytest.mark.parametrize(("kind", "create_hook", "warmup_count", "create_base", "create_scheduler"), RECIPES)
def test_a_recipe_matches_pytorch_across_resumes(kind, create_hook, warmup_count, create_base, create_scheduler):
    def create_optimizer(parameters, learning_rate):
        optimizer = create_base(parameters, learning_rate)
        hook, step = kind and create_hook(optimizer.param_groups[0]), optimizer.step
        if kind == "step":
            optimizer.step = lambda: hook() or step()
        elif kind:
            getattr(optimizer, f"register_step_{kind}_hook")(lambda *_: hook())
        return optimizer

    def create_reference(parameters, learning_rate):
        optimizer = create_optimizer(parameters, learning_rate)
        (group,), step = optimizer.param_groups, optimizer.step
        rates = iter([*(learning_rate * (index + 1) / WARMUP_STEPS for index in range(warmup_count)), learning_rate])
        if warmup_count:
            optimizer.step = lambda: group.update(lr=next(rates, group["lr"]), base_lr=learning_rate) or step()
        return optimizer

    def build_pipeline():
        return Pipeline([SometimesUnused()], create_optimizer=create_optimizer, create_scheduler=create_scheduler)

    step_count = STEP_COUNT if create_scheduler else 10_000  # a short job has a shorter warm-up
    settings = {"rule": "backprop", "clip_ratio": 1e6, "warmup_steps": WARMUP_STEPS, "step_count": step_count}
    chain = Chain(build_pipeline, **settings)
    initial = chain.get_parameters()
    for steps in (range(2), range(2, 6), range(6, 10)):
        chain = Chain(build_pipeline, states=chain.train_steps(steps).dump_states(), **settings)
    assert_matches_reference(chain, initial, create_reference, create_scheduler)


class StepState:
    step, has_decayed = 0, False


@pytest.mark.parametrize(("step_microbatches", "expected_step"), [(1, 8), (4, 2)])
def test_a_restore_keeps_a_hooks_flags_and_converts_its_step_counters(step_microbatches, expected_step):
    records = []

    def create_optimizer(parameters, learning_rate):
        step, counter, state = 0, itertools.count(), StepState()

        def set_rate(optimizer, *_):
            nonlocal step
            records.append((step, next(counter), state.step, state.has_decayed))
            step, state.step, state.has_decayed = step + 1, state.step + 1, True
            optimizer.param_groups[0]["lr"] = learning_rate / step

        optimizer = create_adamw(parameters, learning_rate)
        optimizer.register_step_pre_hook(set_rate)
        return optimizer

    def build_pipeline():
        return Pipeline([SometimesUnused()], create_optimizer=create_optimizer)

    states = Chain(build_pipeline, microbatches_per_step=1).train_steps(range(8)).dump_states()
    Chain(build_pipeline, states=states, microbatches_per_step=step_microbatches).train_steps([expected_step])
    assert records[-1] == (expected_step, expected_step, expected_step, True)
