"""The divergence detector of a last stage without trained parameters follows the earlier stages' rate (bug 824)."""

from functools import partial

import pytest
import torch
from torch import nn

from kinetic.learning.divergence import DivergenceDetector
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


def get_factor(step):
    return 0.5 ** (step % 4)


def create_scheduled_optimizer(parameters, learning_rate, *, owns_learning_rate):
    optimizer = torch.optim.SGD(parameters.values(), learning_rate)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, get_factor)
    if owns_learning_rate:
        optimizer.register_step_post_hook(lambda *_: scheduler.step())
    return optimizer


@pytest.mark.parametrize("owns_learning_rate", [False, True])
def test_detector_gets_the_rate_of_the_weights_behind_each_loss(monkeypatch, owns_learning_rate):
    def build_pipeline():
        stages = [nn.Linear(FEATURE_COUNT, 8), nn.Tanh(), nn.Linear(8, CLASS_COUNT).requires_grad_(False)]
        create_optimizer = partial(create_scheduled_optimizer, owns_learning_rate=owns_learning_rate)
        return Pipeline(stages, create_optimizer=create_optimizer, owns_learning_rate=owns_learning_rate)

    rates = []
    monkeypatch.setattr(DivergenceDetector, "observe_loss", lambda *arguments: rates.append(arguments[-1]))
    Chain(build_pipeline, rule="backprop", microbatches_per_step=1, step_count=1000).train_steps(range(9))
    assert rates == pytest.approx([0.0, *(0.01 * get_factor(step + owns_learning_rate) for step in range(8))])
