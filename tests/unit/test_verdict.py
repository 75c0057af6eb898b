"""The verdict on generated loss curves, at any length and in any unit."""

import numpy as np
import pytest

from kinetic.learning.divergence import DivergenceDetector
from kinetic.training.scores import Score
from kinetic.training.verdict import Comparison, judge_run


def is_failure(training_losses, step_losses):
    detector, final_loss = DivergenceDetector(), float(np.mean(step_losses))
    for loss in training_losses:
        detector.observe_loss(float(loss), 64)
    trained = Score("final", len(training_losses), 2048, {"loss": final_loss})
    options = {"held_out_loss": final_loss, "measure_step_losses": lambda: step_losses}
    verdict = judge_run(detector.get_history(), [], trained, None, **options)
    return bool(verdict and verdict.is_failure)


@pytest.mark.parametrize("unit", [1e-4, 1, 1e4])
@pytest.mark.parametrize(
    ("training_losses", "final_loss"),
    [
        pytest.param([0.5] * 200, 2.5, id="last step"),
        pytest.param([0.5] * 80 + [2.5] * 40, 2.5, id="short job"),
        pytest.param([0.3] * 400 + [0.8] * 11, 0.8, id="moving average of 0.4"),
        pytest.param([2.3] * 4 + [0.5] * 8, 2.3, id="twelve steps"),
        pytest.param([0.0004] * 400 + [0.008] * 200, 0.008, id="small loss"),
        pytest.param([2.3] * 40 + [1.7] * 200, 2.3, id="little progress"),
    ],
)
def test_collapsed_model_fails_the_run(training_losses, final_loss, unit):
    assert is_failure(unit * np.array(training_losses), [unit * final_loss] * 32)


@pytest.mark.parametrize("sigma", [0.1, 0.5, 1.5])
@pytest.mark.parametrize("step_count", [3, 4, 5, 7, 12, 40, 120, 600])
@pytest.mark.parametrize("fall", [0, 2])
def test_noisy_run_succeeds(fall, step_count, sigma):
    levels = 0.3 + fall * np.exp(-5 * np.arange(step_count) / step_count)
    for generator in map(np.random.default_rng, range(50)):
        step_losses = levels[-1] * generator.lognormal(0, sigma, min(step_count, 32))
        assert not is_failure(levels * generator.lognormal(0, sigma, step_count), step_losses)


def test_collapse_in_a_job_of_six_steps_fails_the_run():
    assert is_failure([2.3, 1.2, 0.6, 0.5, 0.5, 0.5], [2.3] * 6)


def test_collapse_in_a_job_of_three_steps_fails_the_run():
    assert is_failure([2.3, 0.6, 0.5], [2.3] * 3)


def test_collapse_below_the_highest_losses_of_a_noisy_run_fails_it():
    assert is_failure([2.3] * 8 + [0.2, 0.3, 0.4, 1.9] * 25, [1.0, 1.2, 1.4, 2.8] * 8)


def test_collapse_within_the_range_of_the_noise_fails_the_run():
    assert is_failure([2.3] * 8 + [0.2, 0.3, 0.4, 1.9] * 25, [0.5, 0.7, 0.9, 4.3] * 8)


@pytest.mark.parametrize("step_count", [0, 5, 32, 75])
def test_recent_losses_survive_a_change_of_leader(step_count):
    detector, losses = DivergenceDetector(), [1 + 1 / (step + 1) for step in range(step_count)]
    for loss in losses:
        detector.observe_loss(loss, 64)
        detector = DivergenceDetector(detector.dump_state())
    assert detector.get_history().recent_losses == tuple(losses[-32:])


def judge_with_held_out_rise(training_losses, rates, trained_loss, sample_losses, step_losses):
    """The held-out loss has clearly risen from its lowest."""
    detector = DivergenceDetector(is_fatal=False)
    for loss, rate in zip(training_losses, rates, strict=True):
        detector.observe_loss(float(loss), 64, float(rate))
    trained = Score("final", len(training_losses), 2048, {"loss": trained_loss})
    comparison = Comparison(trained, Score("", 1000, 8192, {"loss": trained_loss / 2}))
    options = {"held_out_loss": trained_loss, "measure_step_losses": lambda: step_losses}
    return judge_run(detector.get_history(), [comparison], trained, None, sample_losses=sample_losses, **options)


@pytest.mark.parametrize(
    ("trained_loss", "sample_losses", "has_collapsed"),
    [
        pytest.param(0.5, [0.5] * 8, False, id="usual mean"),
        pytest.param(1.5, [0.3, 1.2, 0.4, 0.5, 0.2, 0.9, 0.4, 0.6], False, id="one high sample"),
        pytest.param(3.0, [2.0, 4.0, 0.1, 3.0, 5.0, 1.0, 3.0, 2.0], True, id="rare class forgotten"),
    ],
)
def test_mean_loss_of_a_weighted_rare_class_is_compared_with_means(trained_loss, sample_losses, has_collapsed):
    losses = np.where(np.arange(3000) % 8, 0.1, 3.3)
    verdict = judge_with_held_out_rise(losses, np.ones(3000), trained_loss, sample_losses, losses[:32])
    assert verdict.is_failure == has_collapsed


@pytest.mark.parametrize(
    ("last_rate", "last_loss", "has_collapsed"), [(1, 0.6, False), (0.1, 0.6, True), (1, 2.3, True), (10, 0.6, True)]
)
def test_run_that_ends_at_a_high_rate_is_compared_with_that_rate(last_rate, last_loss, has_collapsed):
    losses, rates = (
        np.repeat([0.6, 0.2, last_loss], [1000, 1000, 300]),
        np.repeat([1, 0.1, last_rate], [1000, 1000, 300]),
    )
    verdict = judge_with_held_out_rise(losses, rates, last_loss, [last_loss] * 8, [last_loss] * 32)
    assert verdict.is_failure == has_collapsed
