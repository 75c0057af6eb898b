"""A new leader replays an unchanged scheduler from its snapshot, and any other one from step 0 (bug 1110)."""

import itertools
import math
from functools import partial
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler, swa_utils

from kinetic.backends.pytorch.building.parameters import create_layout
from kinetic.backends.pytorch.optimizers.factory import OptimizerOptions
from kinetic.backends.pytorch.optimizers.updater import TorchUpdater
from kinetic.learning.settings import TrainingSettings

STEP_COUNT = 20_000


class DecayScheduler(lr_scheduler.LRScheduler):
    def __init__(self, optimizer, value):
        self.settings, self.total = SimpleNamespace(factor=value / 1e7), 0.0
        super().__init__(optimizer)

    def get_lr(self):
        self.total += self.settings.factor
        return [group["lr"] * (1 - self.total) for group in self.optimizer.param_groups]


def create_transformers_scheduler(optimizer, value):
    transformers = pytest.importorskip("transformers")
    return transformers.get_cosine_schedule_with_warmup(optimizer, 100 * value, STEP_COUNT)


def create_counting_scheduler(optimizer, _=1):
    calls = itertools.count(1)
    return lr_scheduler.LambdaLR(optimizer, lambda _: 1 / next(calls))


def create_nonlocal_scheduler(optimizer, _):
    count = 0

    def compute_factor(_):
        nonlocal count
        count += 1
        return 1 / count

    return lr_scheduler.LambdaLR(optimizer, compute_factor)


SCHEDULERS = {
    "subclass": DecayScheduler,
    "transformers": create_transformers_scheduler,
    "cosine": lambda optimizer, value: lr_scheduler.CosineAnnealingLR(optimizer, STEP_COUNT * value),
    "restarts": lambda optimizer, value: lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 70 * value, 2),
    "cyclic": lambda optimizer, value: lr_scheduler.CyclicLR(optimizer, 0.1, value, 300, mode="triangular2"),
    "milestones": lambda optimizer, value: lr_scheduler.MultiStepLR(optimizer, [20, 3102], value / 10),
    "function": lambda optimizer, value: lr_scheduler.LambdaLR(optimizer, lambda step: 1 / math.sqrt(value + step)),
    "product": lambda optimizer, value: lr_scheduler.MultiplicativeLR(optimizer, lambda step: 1 - (step == value) / 2),
    "one cycle": lambda optimizer, value: lr_scheduler.OneCycleLR(optimizer, 0.1, STEP_COUNT, pct_start=value / 10),
    "averaging": lambda optimizer, value: swa_utils.SWALR(optimizer, value / 1000, 5000),  # bug 1422
    "nested": lambda optimizer, value: lr_scheduler.SequentialLR(
        optimizer, [lr_scheduler.LinearLR(optimizer), lr_scheduler.ExponentialLR(optimizer, 1 - value / 1e4)], [5]
    ),
    "chained": lambda optimizer, value: lr_scheduler.ChainedScheduler(
        [lr_scheduler.StepLR(optimizer, 700), lr_scheduler.ExponentialLR(optimizer, 1 - value / 1e4)]
    ),
}


def create_updater(create_scheduler, value):
    parameters = {"weight": nn.Parameter(torch.zeros(2, 2))}
    return TorchUpdater(
        *(create_layout(parameters), np.zeros(4, "f"), np.zeros(4, "f")),
        options=OptimizerOptions(None, lambda optimizer, _: create_scheduler(optimizer, value), False, {}),
        training=TrainingSettings(microbatches_per_step=1, learning_rate=0.01),
        model_parameters=parameters,
        microbatch_count=STEP_COUNT,
    )


def list_settings(updater, first_step):
    settings = []
    for step in range(first_step, first_step + 5):
        updater.advance_schedulers(step / STEP_COUNT)
        settings += [(group["lr"], group["betas"]) for group in updater.optimizers[0].param_groups]
    return settings


def resume_schedule(create_scheduler, step, value=1):
    """Return the steps that a new leader's scheduler with `value` makes, and whether a whole replay agrees."""
    previous, leader = create_updater(create_scheduler, 1), create_updater(create_scheduler, value)
    previous.advance_schedulers(step / STEP_COUNT)
    leader.load_state(previous.dump_state())
    kind = type(scheduler := leader._owners[0].schedulers[0])
    with mock.patch.object(kind, "step", autospec=True, side_effect=kind.step) as step_scheduler:
        actual = list_settings(leader, step)
    step_count = sum(call.args[0] is scheduler for call in step_scheduler.call_args_list)
    return step_count, actual == list_settings(create_updater(create_scheduler, value), step)


@pytest.mark.parametrize("name", SCHEDULERS)
@pytest.mark.parametrize(("step", "step_count"), [(3000, 1004), (3001, 5), (3100, 104)])
def test_new_leader_continues_from_the_snapshot(name, step, step_count):
    assert resume_schedule(SCHEDULERS[name], step) == (step_count, True)


@pytest.mark.parametrize("name", SCHEDULERS)
def test_edited_scheduler_is_replayed_from_the_start(name):
    assert resume_schedule(SCHEDULERS[name], 1100, value=2) == (1104, True)


def test_scheduler_with_edited_code_is_replayed_from_the_start():
    functions = {1: lambda step: 1 - (step == 5) / 2, 2: lambda step: 1 - (step == 5) / 4}

    def create_scheduler(optimizer, value):
        return lr_scheduler.MultiplicativeLR(optimizer, partial(functions[value]))

    assert resume_schedule(create_scheduler, 1100, value=2) == (1104, True)


@pytest.mark.parametrize("create_scheduler", [create_counting_scheduler, create_nonlocal_scheduler])
def test_function_with_state_is_replayed_from_the_start(create_scheduler):
    assert resume_schedule(create_scheduler, 1100) == (1104, True)
