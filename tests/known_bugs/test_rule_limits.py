"""Open bugs of the default learning rule."""

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.pytorch import Pipeline
from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import build_model, train_chain
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain
from tests.unit.test_coupled_weight_decay import CorrelatedRegression
from tests.unit.test_fine_tuning_steps import create_chain


class RegularizedSgd(torch.optim.Optimizer):
    def __init__(self, parameters, rate):
        super().__init__(parameters, {"lr": rate})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                parameter -= group["lr"] * (parameter.grad + 0.25 * parameter)


def build_regularized_model():
    return Pipeline([nn.Linear(16, 8)], create_optimizer=lambda items, rate: RegularizedSgd(items.values(), rate))


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1063: whitening misses a custom optimizer's term")
def test_term_of_a_custom_optimizer_has_the_strength_that_it_has_in_pytorch():
    settings = {"factory": f"{__name__}:build_regularized_model"}
    models = (
        build_model(1, CorrelatedRegression(1 / 3), model=settings, rule=rule, learning_rate=0.05)
        for rule in ("synthetic", "backprop")
    )
    actual, expected = (train_chain(model, 600, 0).get_parameters()["0.weight"] for model in models)
    error = np.linalg.norm(actual - expected) / np.linalg.norm(expected)
    check_promise(error < 0.03, f"the weights differ by {error:.0%} from those of backpropagation")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1064: the lead limit is proportional to the loss")
def test_constant_in_the_loss_does_not_change_the_lead_limit():
    def measure_lead_limit(constant):
        def build_pipeline():
            stages = [nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT)]
            return Pipeline(stages, loss=lambda *arguments: nn.functional.cross_entropy(*arguments) + constant)

        return train_chain(Chain(build_pipeline).model, 200, 2, total_steps=10_000).optimizers[0].get_lead_limit().steps

    expected, actual = map(measure_lead_limit, (0, 100))
    check_promise(actual <= 1.5 * expected, f"the limit is {actual} steps with the constant and {expected} without")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bugs 308 and 357: a pretrained stage stops in an outage")
def test_pretrained_stage_trains_through_an_outage():
    chain = train_chain(create_chain(learning_rate=1e-3).model, 150, 2, total_steps=10_000)
    limit = chain.optimizers[0].get_lead_limit()
    check_promise(limit.covers_outage, f"the stage waits after {limit.steps} steps")
