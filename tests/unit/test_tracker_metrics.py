"""Trackers get the learning rate, the gradient norm and the trust."""

from types import SimpleNamespace

import pytest
import torch
from torch import nn

from kinetic.monitor.outputs.log import create_training_entry
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


def create_sgd(parameters, learning_rate):
    return torch.optim.SGD(parameters.values(), 2 * learning_rate)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, 0.01 * 3 / 10),
        ({"create_optimizer": create_sgd}, 0.02 * 3 / 10),
        ({"create_scheduler": lambda optimizer, _: torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: 0.5)}, 0.005),
    ],
)
def test_stage_reports_the_rate_of_its_last_step(options, expected):
    chain = Chain(
        lambda: Pipeline([nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT)], **options),
        warmup_steps=10,
        step_count=1000,
    )
    assert "learning_rate" not in chain.leaders[-1].get_metrics()
    assert chain.train_steps(range(3)).leaders[-1].get_metrics()["learning_rate"] == pytest.approx(expected)


def test_entry_joins_the_metrics_of_the_stages():
    metrics = [{"gradient_norm": 3, "trust": 1}, {"trust": 0}, {"gradient_norm": 4, "learning_rate": 0.1}]
    stages = [SimpleNamespace(metrics=item, buffer_bytes=0, state="running") for item in metrics]
    fields = dict.fromkeys(["loss", "microbatches_per_second", "gradient_delay_steps", "saved_microbatches", "time"], 1)
    actual = create_training_entry(SimpleNamespace(stages=stages, run_id="run", **fields)).metrics
    assert (actual["learning_rate"], actual["gradient_norm"], actual["trust"]) == (0.1, 5, 0.5)
