import itertools

import numpy as np
import pytest

from kinetic.errors import DivergenceError
from kinetic.learning.divergence import DivergenceDetector, select_scale_range

STEPS = np.arange(8000)
HEALTHY_LOSSES = 0.3 + 2 * np.exp(-STEPS / 300)


def find_alarm_step(losses, detector=None):
    detector = detector or DivergenceDetector(None)
    for step, loss in enumerate(losses):
        try:
            detector.observe_loss(float(loss), 4)
        except DivergenceError:
            return step
    return None


def add_noise(losses, sigma, seed=0):
    return losses * np.random.default_rng(seed).lognormal(0, sigma, len(losses))


@pytest.mark.parametrize(
    "losses",
    [
        pytest.param(add_noise(HEALTHY_LOSSES, 1.5), id="heavy-tailed noise"),
        pytest.param(add_noise(np.full(300_000, 3.0), 1.0), id="long noisy plateau"),
        pytest.param(add_noise(1e-4 * (1 + STEPS / 40) + 2.3 * (STEPS < 32), 1.0), id="rise near zero"),
        pytest.param(HEALTHY_LOSSES * np.where(STEPS % 1000 > 800, 8, 1), id="eightfold spikes"),
        pytest.param(HEALTHY_LOSSES * np.where(STEPS > 3000, 1.3, 1), id="long cut-off"),
        pytest.param(HEALTHY_LOSSES + 3 * (STEPS > 3000) * np.exp(-(STEPS - 3000) / 300), id="recovery in 750 steps"),
        pytest.param(add_noise(HEALTHY_LOSSES, 0.2) - 5, id="negative loss"),
    ],
)
@pytest.mark.parametrize("unit", [1e-4, 1, 1e4])
def test_healthy_run_raises_no_alarm(losses, unit):
    assert find_alarm_step(unit * losses) is None


def test_cross_entropy_that_starts_near_zero_may_rise():
    losses = add_noise(1e-4 * (1 + STEPS / 40), 1.0)
    assert find_alarm_step(losses, DivergenceDetector(scale_range=select_scale_range(None, has_own_loss=False))) is None


@pytest.mark.parametrize("sigma", [0.0, 0.5])
@pytest.mark.parametrize("diverged_losses", [np.full(8000, 2.3), 1 + STEPS / 1000, np.exp(STEPS / 100)])
@pytest.mark.parametrize("unit", [1e-4, 1])
def test_divergence_is_detected(diverged_losses, sigma, unit):
    losses = add_noise(np.where(STEPS < 3000, HEALTHY_LOSSES, diverged_losses), sigma)
    assert 3000 < find_alarm_step(unit * losses) < 3700


def test_divergence_is_detected_across_leader_changes():
    detector = DivergenceDetector()
    with pytest.raises(DivergenceError):
        for step in range(900):
            if step % 100 == 0:
                detector = DivergenceDetector(detector.dump_state())
                detector.start_recovery(1)
            detector.observe_loss(0.5 if step < 300 else 2.5, 64)


def test_new_recovery_count_gives_a_whole_window():
    detector = DivergenceDetector()
    assert find_alarm_step([0.5] * 320 + [2.5] * 500, detector) is None
    detector.start_recovery(1)
    assert find_alarm_step(np.full(8000, 2.5), detector) > 480


def test_state_of_release_0_3_0_is_read():
    detector = DivergenceDetector()
    find_alarm_step(HEALTHY_LOSSES[:3000], detector)
    restored = DivergenceDetector(detector.dump_state()[:40])
    assert restored.get_metrics() == detector.get_metrics()
    assert 480 < find_alarm_step(np.full(8000, 2.3), restored) < 600


def test_collapse_of_a_ctc_model_to_blanks_is_detected():
    losses = 0.05 + 2.5 * np.exp(-STEPS / 500) + 20 * np.exp(-STEPS / 30)
    assert 3000 < find_alarm_step(add_noise(np.where(STEPS < 3000, losses, 2.6), 0.3)) < 3700


def test_explosion_that_decays_to_a_high_loss_is_detected():
    losses = np.where(STEPS < 3000, HEALTHY_LOSSES, 2.6 + 1000 * np.exp(-abs(STEPS - 3000) / 300))
    assert 3000 < find_alarm_step(losses) < 4100


def test_divergence_that_oscillates_is_detected():
    losses = np.where((STEPS < 3000) | (STEPS % 300 < 100), HEALTHY_LOSSES, 10)
    assert 3000 < find_alarm_step(losses) < 4100


def test_saved_state_does_not_depend_on_restarts():
    losses = add_noise(HEALTHY_LOSSES, 0.5)[:1000]
    continuous, restarted = DivergenceDetector(None), DivergenceDetector(None)
    for loss in losses:
        continuous.observe_loss(loss, 4)
        restarted.observe_loss(loss, 4)
        restarted = DivergenceDetector(restarted.dump_state())
    np.testing.assert_array_equal(continuous.dump_state(), restarted.dump_state())


def test_resumed_run_may_recover_and_is_still_monitored():
    detector = DivergenceDetector(None)
    assert find_alarm_step(np.where(STEPS < 3000, HEALTHY_LOSSES, 2.3), detector)
    assert find_alarm_step(HEALTHY_LOSSES, DivergenceDetector(detector.dump_state())) is None
    assert find_alarm_step(np.full(8000, 2.3), DivergenceDetector(detector.dump_state())) > 500


def observe_losses(detector, losses):
    """Return the excess after each loss."""
    return [detector.observe_loss(loss, 1) or detector.get_metrics().get("loss_excess", 0) for loss in losses]


@pytest.mark.parametrize("noise", [0.01, 0.1, 0.5])
def test_noise_around_a_constant_loss_is_no_excess(noise):
    assert not any(observe_losses(DivergenceDetector(), np.random.default_rng(0).lognormal(0.3, noise, 30_000)))


def test_a_lasting_rise_is_an_excess_across_a_restore_until_the_loss_recovers():
    detector, noise = DivergenceDetector(), np.random.default_rng(0).normal(0, 0.05, 640)
    observe_losses(detector, [*(1.4 + noise), *(1.6 + noise)])
    restored = DivergenceDetector(detector.dump_state())
    assert restored.get_metrics() == pytest.approx({"best_loss": 1.4, "loss_excess": 0.2}, abs=0.03)
    assert observe_losses(restored, 1.4 + noise)[-1] == 0


@pytest.mark.parametrize(
    ("target_variance", "has_own_loss", "unit"), [(1, False, 1), (1e-6, False, 1e-6), (None, True, 1)]
)
def test_huge_initial_loss_does_not_hide_a_divergence(target_variance, has_own_loss, unit):
    losses = np.where(STEPS < 3000, 0.05 + 1e4 * np.exp(-STEPS / 15), 1)
    detector = DivergenceDetector(scale_range=select_scale_range(target_variance, has_own_loss=has_own_loss))
    assert 3000 < find_alarm_step(unit * losses, detector) < 3700


@pytest.mark.parametrize("has_own_loss", [False, True])
def test_converged_model_may_rise_while_its_rate_is_high(has_own_loss):
    losses = add_noise(np.where((STEPS > 100) & (STEPS < 6000), 1e-3, 2e-4), 0.1)
    scale_range = select_scale_range(0.57, has_own_loss=has_own_loss)
    assert find_alarm_step(losses, DivergenceDetector(scale_range=scale_range)) is None


@pytest.mark.parametrize("last_loss", [0.5, 2.5])
def test_restore_changes_the_state_only_to_clear_a_window(last_loss):
    detector = DivergenceDetector()
    detector.start_recovery(3)
    find_alarm_step([0.5] * 320 + [last_loss] * 500, detector)
    state = detector.dump_state()
    detector.start_recovery(detector.get_next_recovery_count())
    assert np.array_equal(detector.dump_state(), state) == (last_loss == 0.5)
    assert find_alarm_step(np.full(8000, 2.5), detector) > 480


def observe_run(losses, rates, detector=None):
    """Return the step of the alarm. The detector is restored from its state now and then, as by a new leader."""
    state = detector.dump_state() if detector else None
    detector = DivergenceDetector(state, scale_range=select_scale_range(None, has_own_loss=False))
    for step, (loss, rate) in enumerate(zip(losses, rates, strict=True)):
        try:
            detector.observe_loss(float(loss), 64, float(rate))
        except DivergenceError:
            return step
        if step % 100 == 0:
            detector = DivergenceDetector(detector.dump_state(), scale_range=(2.5, 2.5))
    return None


def create_rate_losses(rates, seed=0):
    """Return a falling loss plus a noise floor, which follows the rate with a delay of about 50 steps."""
    floors = itertools.accumulate(rates / rates.max(), lambda floor, rate: floor + (rate - floor) / 50)
    return add_noise(0.1 + 2 * np.exp(-np.arange(len(rates)) / 100) + 0.6 * np.array(list(floors)), 0.1, seed)


def create_cycle(step_count, warmup_steps=1):
    steps = np.arange(step_count)
    return 0.01 * np.minimum(1, steps / warmup_steps) * (1 + np.cos(np.pi * steps / step_count)) / 2


RATE_SCHEDULES = {
    "warm restarts": np.concatenate([create_cycle(3000), create_cycle(9000)]),
    "new warm-up": np.concatenate([create_cycle(3000, 200), create_cycle(9000, 900)]),
    "triangles": 0.01 * (1.001 - abs(np.arange(16_000) % 8000 - 4000) / 4000) ** 2 + 0.01 * (np.arange(16_000) < 1000),
    "step": np.repeat([0.01, 0.001, 0.01], 3000),
}


@pytest.mark.parametrize("name", RATE_SCHEDULES)
def test_loss_may_rise_with_a_returning_rate(name):
    rates = RATE_SCHEDULES[name]
    assert observe_run(create_rate_losses(rates), np.ones_like(rates))  # The same losses at one rate have diverged.
    assert observe_run(create_rate_losses(rates), rates) is None


@pytest.mark.parametrize("name", RATE_SCHEDULES)
@pytest.mark.parametrize("first_step", [3000, 6000, 8000])
def test_divergence_is_detected_at_any_rate(name, first_step):
    losses = create_rate_losses(rates := RATE_SCHEDULES[name])
    losses[first_step:] = 2.3
    assert first_step < observe_run(losses, rates) < first_step + 700


@pytest.mark.parametrize(("high_loss", "has_diverged"), [(0.14, False), (0.35, True), (0.9, True)])
@pytest.mark.parametrize("warmup_steps", [1, 200, 2000])
def test_a_new_highest_rate_excuses_no_rise(warmup_steps, high_loss, has_diverged):
    fractions = np.clip((STEPS - 1000) / warmup_steps, 0, 1)
    alarm_step = observe_run(0.1 + (high_loss - 0.1) * fractions, 1e-4 + 0.01 * fractions)
    assert (alarm_step is not None) == has_diverged


def test_state_of_release_0_4_0_allows_the_rate_to_return():
    rates, detector = RATE_SCHEDULES["warm restarts"], DivergenceDetector()
    find_alarm_step((losses := create_rate_losses(rates))[:3000], detector)
    restored = DivergenceDetector(detector.dump_state()[:78])
    assert restored.get_history() == detector.get_history()
    assert observe_run(losses[3000:], rates[3000:], restored) is None
    assert 480 < observe_run(np.full(9000, 2.3), rates[3000:], restored) < 600


def test_common_class_may_lose_more_while_the_weighted_mean_falls():
    has_rare_example = np.random.default_rng(0).random(len(STEPS)) < 0.05
    losses = np.where(STEPS < 2000, 0.01 + 20 * has_rare_example, 0.3 + 2 * has_rare_example)
    assert find_alarm_step(losses) is None
    assert 4000 < find_alarm_step(np.where(STEPS < 4000, losses, 1.4)) < 4700


@pytest.mark.parametrize("cycle_steps", [20, 100, 500])
def test_short_cycles_of_the_rate_hide_no_divergence(cycle_steps):
    losses = create_rate_losses(rates := np.tile(create_cycle(cycle_steps), 6000 // cycle_steps))
    assert observe_run(losses, rates) is None
    losses[3000:] = 2.3
    assert 3000 < observe_run(losses, rates) < 3700


@pytest.mark.parametrize("seed", range(3))
def test_rare_outliers_hide_no_divergence(seed):
    losses = 0.1 + 26 * (np.random.default_rng(seed).random(len(STEPS)) < 0.05)
    assert find_alarm_step(losses) is None
    assert 3000 < find_alarm_step(losses + 0.86 * (STEPS >= 3000)) < 4100
