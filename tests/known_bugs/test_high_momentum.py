"""Bug 1068 with the user's optimizer, at a lead of 20 steps."""

import pytest
import torch
from threadpoolctl import threadpool_limits
from torch import nn

from benchmarks.quality.tasks import PendulumTask
from kinetic.pytorch import Pipeline
from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import build_model, measure_loss

WIDTH, STEP_COUNT, LEAD_STEPS = 32, 600, 20


class ResidualBlock(nn.Sequential):
    def __init__(self):
        super().__init__(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 2 * WIDTH), nn.GELU(), nn.Linear(2 * WIDTH, WIDTH))

    def forward(self, values):
        return values + super().forward(values)


def build_pipeline(feature_count, class_count, first_beta):
    def create_optimizer(parameters, learning_rate):
        return torch.optim.AdamW(parameters.values(), learning_rate, (first_beta, 0.999))

    stages = [nn.Linear(feature_count, WIDTH), ResidualBlock(), ResidualBlock(), nn.Linear(WIDTH, class_count)]
    return Pipeline(stages, create_optimizer=create_optimizer, verify_passes=False)


def measure_final_loss(first_beta):
    dataset = PendulumTask(0, 128, STEP_COUNT)
    settings = {"factory": f"{__name__}:build_pipeline", "arguments": {"first_beta": first_beta}}
    model = build_model(4, dataset, model=settings, learning_rate=0.01)
    with threadpool_limits(1):
        return measure_loss(model, dataset, STEP_COUNT, lambda _: LEAD_STEPS)


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1068: the user's first beta of 0.95 raises the loss")
def test_higher_first_beta_costs_no_more_than_under_backpropagation():
    ratio = measure_final_loss(0.95) / measure_final_loss(0.9)
    check_promise(ratio <= 1.05, f"the loss is {ratio:.2f} times that at 0.9; under backpropagation it is 1.04 times")
