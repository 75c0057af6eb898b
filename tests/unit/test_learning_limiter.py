"""The limiter of growing gradients, and SGD at learning rates that backpropagation barely survives."""

import numpy as np
import pytest
import torch
from torch import nn

from benchmarks.quality.tasks import open_task
from kinetic.learning.limiter import FACTOR_MIN, GradientLimiter
from kinetic.pytorch import Pipeline
from tests.learning_support import SmoothRegression, build_model, measure_loss


def observe_norms(norms, limiter=None, loss=2.0, **options):
    limiter, factors = limiter or GradientLimiter(), []
    for norm in norms:
        limiter.observe_loss(loss, usual_loss=1.0)
        limiter.observe_norm(norm, **options)
        factors.append(limiter.factor)
    return factors


def test_noise_and_slow_growth_leave_the_gradient_as_it_is():
    norms = np.random.default_rng(0).uniform(0.5, 1.5, 3000) * 1.001 ** np.arange(3000)
    assert min(observe_norms(norms)[50:]) == 1


def test_isolated_outliers_do_not_accumulate():
    assert min(observe_norms([4.0 if step % 30 == 29 else 1.0 for step in range(3000)])) > 0.9


def test_fast_growth_with_a_falling_loss_leaves_the_gradient_as_it_is():
    assert min(observe_norms([1.0] * 100 + [1.3**step for step in range(8)], loss=0.9)) == 1


def test_fast_growth_lowers_the_factor_which_recovers_slowly_also_after_a_restore():
    limiter, restored = GradientLimiter(), GradientLimiter()
    lowest_factor = observe_norms([1.0] * 100 + [1.3**step for step in range(8)], limiter)[-1]
    restored.load_state(limiter.dump_state())
    factors = observe_norms([1.0] * 1000, restored)
    assert factors == observe_norms([1.0] * 1000, limiter)
    assert FACTOR_MIN < lowest_factor < factors[100] < 0.5 and factors[-1] == 1


def build_perceptron():
    stages = [*(nn.Sequential(nn.Linear(width, 64), nn.ReLU()) for width in (16, 64)), nn.Linear(64, 8)]
    return Pipeline(stages, create_optimizer=lambda parameters, rate: torch.optim.SGD(parameters.values(), rate, 0.9))


@pytest.mark.parametrize(("learning_rate", "warmup_steps"), [(1.2, 200), (0.8, 0)])
def test_sgd_at_an_excessive_rate_ends_below_the_loss_of_backpropagation(learning_rate, warmup_steps):
    dataset, settings = SmoothRegression(1 / 3), {"learning_rate": learning_rate, "warmup_steps": warmup_steps}
    settings["model"] = {"factory": f"{__name__}:build_perceptron"}
    reference_loss, loss = (
        measure_loss(build_model(3, dataset, rule=rule, **settings), dataset, 1000, lambda _, steps=steps: steps)
        for rule, steps in (("backprop", 0), ("synthetic", 3))
    )
    assert loss <= reference_loss < 0.05


def build_deep_perceptron():
    stages = [*(nn.Sequential(nn.Linear(width, 96), nn.ReLU()) for width in (16, 96, 96, 96)), nn.Linear(96, 10)]
    return Pipeline(stages, create_optimizer=lambda parameters, rate: torch.optim.SGD(parameters.values(), rate, 0.9))


def test_short_job_with_sgd_at_a_low_rate_leaves_its_plateau_as_soon_as_backpropagation():
    dataset, settings = open_task("depth", None, 0, 128, 300), {"factory": f"{__name__}:build_deep_perceptron"}
    reference_loss, loss = (
        measure_loss(build_model(5, dataset, model=settings, rule=rule, learning_rate=0.04), dataset, 300, get_delay)
        for rule, get_delay in (("backprop", lambda _: 0), ("synthetic", lambda _: 3))
    )
    assert loss <= 1.03 * reference_loss
