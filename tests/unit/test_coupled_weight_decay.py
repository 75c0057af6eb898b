"""A weight decay that the optimizer adds to the gradient has the same strength with and without whitening."""

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.learning import whitening
from kinetic.pytorch import Pipeline
from tests.learning_support import SmoothRegression, build_model, evaluate_chain, train_chain


def build_linear_model(name, has_hook):
    def create_optimizer(parameters, rate):
        optimizer = getattr(torch.optim, name)(parameters.values(), rate, weight_decay=0.25)
        if has_hook:
            optimizer.register_step_post_hook(lambda *_: None)
        return optimizer

    return Pipeline([nn.Linear(16, 8)], create_optimizer=create_optimizer)


class CorrelatedRegression(SmoothRegression):
    """The gradient's variance differs between directions, so the whitening is far from the identity."""

    def read_microbatches(self, ids):
        batch = super().read_microbatches(ids)
        batch.features[:, 0] *= 4
        return batch


@pytest.mark.parametrize(
    ("name", "rate", "has_hook"), [("SGD", 0.05, False), ("SGD", 0.05, True), ("Adam", 0.01, False)]
)
def test_whitened_training_reaches_the_regularized_weights_of_pytorch(name, rate, has_hook):
    settings = {"factory": f"{__name__}:build_linear_model", "arguments": {"name": name, "has_hook": has_hook}}
    models = (
        build_model(1, CorrelatedRegression(1 / 3), model=settings, rule=rule, learning_rate=rate)
        for rule in ("synthetic", "backprop")
    )
    actual, expected = (train_chain(model, 600, 0).get_parameters()["0.weight"] for model in models)
    assert np.linalg.norm(actual - expected) < 0.03 * np.linalg.norm(expected)


class RegularizedSgd(torch.optim.Optimizer):
    def __init__(self, parameters, rate, penalty):
        super().__init__(parameters, {"lr": rate, "penalty": penalty})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                term = 0.25 * parameter if group["penalty"] == "l2" else 0.03 * parameter.sign()
                parameter -= group["lr"] * (parameter.grad + term)


def build_regularized_model(penalty):
    return Pipeline(
        [nn.Linear(16, 8)], create_optimizer=lambda items, rate: RegularizedSgd(items.values(), rate, penalty)
    )


OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1063: whitening misses an L1 term")


@pytest.mark.parametrize("penalty", ["l2", pytest.param("l1", marks=OPEN_BUG)])
def test_term_of_a_custom_optimizer_has_the_strength_that_it_has_in_pytorch(penalty):
    settings = {"factory": f"{__name__}:build_regularized_model", "arguments": {"penalty": penalty}}
    models = (
        build_model(1, CorrelatedRegression(1 / 3), model=settings, rule=rule, learning_rate=0.05)
        for rule in ("synthetic", "backprop")
    )
    actual, expected = (train_chain(model, 600, 0).get_parameters()["0.weight"] for model in models)
    error = np.linalg.norm(actual - expected) / np.linalg.norm(expected)
    assert error < 0.03, f"the weights differ by {error:.0%} from those of backpropagation"


class AdamWSubclass(torch.optim.AdamW):
    pass


def build_perceptron():
    layers = [nn.Linear(6, 48), nn.GELU(), nn.Linear(48, 48), nn.GELU(), nn.Linear(48, 4)]
    return Pipeline([nn.Sequential(*layers)], create_optimizer=lambda items, rate: AdamWSubclass(items.values(), rate))


def test_growing_weights_are_not_mistaken_for_a_weight_decay(monkeypatch):
    """Bug 1401: the estimate raised the loss of every optimizer with user code."""

    def measure_loss():
        model = build_model(1, model={"factory": f"{__name__}:build_perceptron"}, learning_rate=0.003)
        return evaluate_chain(train_chain(model, 400, 0))["loss"]

    actual = measure_loss()
    monkeypatch.setattr(whitening._WhitenedTensor, "estimate_decay_term", lambda _: None)
    assert actual < 1.02 * measure_loss()
