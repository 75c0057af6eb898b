"""The synthetic rule on hand-made gradients: trust, the bias, interim gradients and the hold."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from benchmarks.quality.harness import Chain, parse_delay
from benchmarks.quality.tasks import open_task
from kinetic.errors import DivergenceError
from kinetic.interfaces import Arrival
from kinetic.learning.filters import FULL_WEIGHT_STEPS
from kinetic.learning.rule import SyntheticRule
from kinetic.learning.sums import Statistics, encode_sums
from tests.learning_support import build_model, copy_state, decode_sums, evaluate_chain, train_chain

SYNTHETIC = np.array([1, 0.5, 0], np.float32)


def describe_gradient(gradient, trust=1.0):
    products = gradient @ SYNTHETIC, SYNTHETIC @ SYNTHETIC, gradient @ gradient
    return Statistics(trust, 0.0, 0.0, trust, *(trust * float(value) for value in products))


def create_rule(**options):
    return SyntheticRule(3, **{"true_weight": 1.0, "is_trusted": False} | options)


def run_rule(true, delay_steps, *, step_count=6000, interim=None, trust=1.0, true_weight=1.0, **options):
    """Return the rule, the last descended gradient and its rate factor, for gradients that never change."""
    rule = create_rule(true_weight=true_weight, **options)
    true = np.array(true, np.float32)
    for step in range(step_count):
        if interim is not None and step >= 2:
            values = np.array(interim, np.float32)
            rule.add_interim(trust * values, describe_gradient(values, trust=trust), Arrival(1, 2, 2), 1.0)
        if step >= delay_steps:
            arrival = Arrival(1, delay_steps, delay_steps, int(interim is not None), awaiting_count=delay_steps - 1)
            rule.add_feedback(true, describe_gradient(true), arrival, 1.0)
        gradient = SYNTHETIC.copy()
        rate_factor = rule.mix_gradient(gradient, Statistics(1.0), step, rule.trust)
    return rule, gradient, rate_factor


def compute_cosine(first, second):
    return np.dot(first, second) / np.linalg.norm(first) / np.linalg.norm(second)


@pytest.mark.parametrize("delay_steps", [0, 6, 200])
def test_a_head_that_disagrees_leaves_the_late_gradient_at_a_rate_that_suits_its_delay(delay_steps):
    rule, gradient, rate_factor = run_rule([-1, 0, 2], delay_steps, step_count=300)
    assert rule.trust == rule.interim_trust == 0
    assert rate_factor == pytest.approx((1 + 4 * delay_steps) ** -0.5)
    np.testing.assert_allclose(gradient, [-1, 0, 2], atol=1e-5)


@pytest.mark.parametrize(
    ("is_trusted", "delay_steps", "expected"), [(False, 3, False), (False, 100, False), (True, 3, True)]
)
@pytest.mark.parametrize("is_held", [False, True])
def test_pretrained_weights_use_no_weak_head_at_any_delay(is_trusted, delay_steps, expected, is_held):
    true = [0.1, 0.05, 0.8]  # a cosine of 0.14
    rule = run_rule(true, delay_steps, step_count=300, is_trusted=is_trusted, is_held=is_held)[0]
    assert rule.is_head_useful == expected


@pytest.mark.parametrize("is_held", [False, True])
def test_only_a_head_that_is_followed_from_the_first_step_is_fully_corrected_at_a_low_cosine(is_held):
    true = [1, -1.8, 0]  # a cosine of 0.04
    rule, gradient, _ = run_rule(true, 20, is_trusted=True, is_held=is_held)
    assert rule.trust == rule.interim_trust == pytest.approx(0.217 if is_held else 1, abs=1e-3)
    assert rule.is_head_useful == (compute_cosine(gradient, true) > 0.9999) == (not is_held)


def test_late_gradients_have_a_higher_rate_beside_a_weak_head():
    rule, _, rate_factor = run_rule([0.1, 0.05, 0.8], 6, step_count=300)  # a cosine of 0.14
    assert 0.25 < rule.trust < 0.8
    assert rate_factor == pytest.approx(np.hypot(rule.trust, (3 - 2 * rule.trust) / 5))


@pytest.mark.parametrize(("delay_steps", "expected"), [(2, 1 / 3), (96, 385**-0.5)])
def test_the_weight_of_a_late_gradient_falls_with_its_delay(delay_steps, expected):
    true = np.array([1, 0, 0.5], np.float32)
    rule, gradient = run_rule(true, delay_steps, step_count=300)[0], SYNTHETIC.copy()
    rule.add_feedback(true, describe_gradient(true), Arrival(1, delay_steps, delay_steps), 1.0)
    rule.mix_gradient(gradient, Statistics(1.0), 0, rule.trust)  # step 0 has no bias
    assert gradient[2] / gradient[1] == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize(("delay_steps", "expected"), [(0, 1), (4, 1), (8, 0.5), (200, 801**-0.5)])
def test_without_trust_a_late_gradient_has_the_full_rate_up_to_the_tolerated_delay(delay_steps, expected):
    rule, gradient = create_rule(), SYNTHETIC.copy()
    rule.add_feedback(np.ones(3, np.float32), Statistics(1.0), Arrival(1, delay_steps, delay_steps), 1.0)
    assert rule.mix_gradient(gradient, Statistics(1.0), 0, 0.0, delay_steps, 4.0) == pytest.approx(expected)
    assert gradient.tolist() == [1, 1, 1]


@pytest.mark.parametrize(("tolerated_steps", "expected"), [(2, [1, 1, 1, 0]), (1, [2, 1, 0, 0]), (0, [3, 0, 0, 0])])
def test_without_trust_a_burst_of_gradients_is_spread_within_the_tolerated_delay(tolerated_steps, expected):
    rule, sums = create_rule(), []
    rule.add_feedback(np.full(3, 3, np.float32), Statistics(3.0), Arrival(3, 0, 0), 1.0)
    for step in range(4):
        rule.mix_gradient(gradient := SYNTHETIC.copy(), Statistics(1.0), step, 0.0, step, tolerated_steps)
        sums.append(gradient[0])
    assert sums == pytest.approx(expected)


def test_no_step_is_made_without_trust_or_feedback():
    assert run_rule([1, 0, 0], 100, step_count=50)[2] == 0


@pytest.mark.parametrize("options", [{}, {"interim": [2, 2, 0]}, {"interim": [2, 2, 0], "trust": 0.4}])
@pytest.mark.parametrize("delay_steps", [10, 100])
def test_a_trusted_head_is_corrected_towards_the_true_gradient(options, delay_steps):
    rule, gradient, rate_factor = run_rule([1, -0.5, 0], delay_steps, **options)
    assert rule.trust == 1 <= rate_factor
    assert compute_cosine(gradient, [1, -0.5, 0]) > (0.95 if "interim" in options else 0.9999)


@pytest.mark.parametrize("delay_steps", [100, 500])
def test_a_correction_loses_weight_with_its_delay(delay_steps):
    rule = run_rule([1, -0.5, 0], delay_steps, step_count=18000)[0]
    for step in range(18000, 18012):  # until the direct term has decayed
        rule.mix_gradient(gradient := SYNTHETIC.copy(), Statistics(1.0), step, rule.trust)
    expected_weight = FULL_WEIGHT_STEPS / max(FULL_WEIGHT_STEPS, delay_steps)
    assert 0.5 - gradient[1] / gradient[0] == pytest.approx(expected_weight, rel=0.05)


def test_the_rate_falls_while_no_true_gradient_arrives():
    rule = create_rule(is_trusted=True)
    rates = [rule.mix_gradient(SYNTHETIC.copy(), Statistics(1.0), 0, 1.0, lead_steps) for lead_steps in (0, 900, 4500)]
    assert rates == pytest.approx([1, 0.5, 0.25])


def count_awaiting_rows(state, filter_name):
    estimate_rows, arrived_rows = state[f"predictor/{filter_name}/rows"][:2]
    return estimate_rows - arrived_rows


@pytest.mark.parametrize(
    ("arrival", "expected_weight", "awaiting_rows"),
    [
        (Arrival(2, 5, 5), 1, 1),
        (Arrival(2, 5, 2005), 0.01, 1),
    ],
)
def test_replayed_gradients_lose_weight(arrival, expected_weight, awaiting_rows):
    rule = create_rule(is_trusted=True)
    rule.mix_gradient(SYNTHETIC.copy(), Statistics(3.0), 0, rule.trust)
    rule.add_feedback(np.ones(3, np.float32), Statistics(2.0), arrival, 1.0)
    assert rule.dump_state()["predictor/rule/arrivals"] == pytest.approx(expected_weight)
    assert count_awaiting_rows(rule.dump_state(), "first_filter") == awaiting_rows


def test_the_filters_await_nothing_once_every_batch_has_its_true_gradient():
    rule, row_counts, trusts = create_rule(is_trusted=True), [5.0, 9.0, 7.0, 8.0], [1, 0.3, 0.6]
    rule.mix_gradient(SYNTHETIC.copy(), Statistics(sum(row_counts)), 0, rule.trust)
    for row_count, trust in zip(row_counts, trusts, strict=False):
        rule.add_interim(SYNTHETIC, Statistics(trust * row_count), Arrival(1, 1, 1), 1.0)
    for index, row_count in enumerate(row_counts):
        arrival = Arrival(1, 9, 9, int(index < len(trusts)), awaiting_count=len(trusts) - index)
        rule.add_feedback(SYNTHETIC, Statistics(row_count), arrival, 1.0)
    for name in ("first_filter", "second_filter"):
        assert count_awaiting_rows(rule.dump_state(), name) == pytest.approx(0, abs=1e-9)


@pytest.mark.parametrize("get_shed_rows", [lambda step: 7.0, lambda step: 8.0 * (step % 400 < 250)])
def test_shed_rows_build_up_no_bias_for_a_perfect_head(get_shed_rows):
    rule = create_rule(is_trusted=True)
    for step in range(2000):
        if step >= 10:
            rule.add_feedback(8 * SYNTHETIC, Statistics(8.0), Arrival(8, 10, 10), 8.0)
        rule.mix_gradient(
            (8 - get_shed_rows(step)) * SYNTHETIC, Statistics(8.0, shed_rows=get_shed_rows(step)), step, rule.trust
        )
        assert np.abs(rule.dump_state()["predictor/first_filter/corrections"]).max() < 0.01


@pytest.mark.parametrize("shed_count", [1, 2])
def test_a_chain_learns_from_shed_batches_and_trains_its_heads_on_the_others(shed_count):
    options = {"microbatch_count": 2, "is_shedding": lambda stage, microbatch: microbatch % 2 < shed_count}
    chain = Chain(build_model(3, learning_rate=5e-3), 400, lambda stage, step: 3, **options)
    initial = copy_state(chain.optimizers[0])
    for _ in range(400):
        chain.run_step()
    final = chain.optimizers[0].dump_state()
    assert np.array_equal(final["predictor/up"], initial["predictor/up"]) == (shed_count == 2)
    assert np.abs(final["model/input"] - initial["model/input"]).max() > 0.02
    assert evaluate_chain(chain)["accuracy"] > 0.75


def test_an_interim_gradient_corrects_the_head_before_any_true_gradient_arrives():
    rule, gradient, _ = run_rule([0, 0, 0], 10**6, step_count=2500, interim=[1, -0.5, 0])
    assert (rule.trust, rule.interim_trust) == (1, 0)
    assert compute_cosine(gradient, [1, -0.5, 0]) > 0.9999


def test_the_bias_does_not_move_an_element_without_a_synthetic_gradient():
    rule = run_rule([1, 0.5, 1], 10, step_count=2000)[0]
    for step in range(2000, 2040):
        gradient = SYNTHETIC.copy()
        rule.mix_gradient(gradient, Statistics(1.0), step, rule.trust)
    assert abs(gradient[2]) < 1e-9 < gradient[0]


def test_a_true_weight_of_zero_follows_the_head_alone():
    _, gradient, rate_factor = run_rule([-1, 0, 2], 10, step_count=2000, true_weight=0.0)
    assert (gradient.tolist(), rate_factor) == (SYNTHETIC.tolist(), 1)


def test_every_estimate_is_subtracted_once_under_irregular_feedback():
    generator, rule = np.random.default_rng(0), create_rule(is_trusted=True)
    outstanding = []
    for step in range(3000):
        gradient = generator.standard_normal(3, np.float32) + 1
        outstanding.append(gradient.copy())
        rule.mix_gradient(gradient, Statistics(1.0), step, rule.trust)
        while outstanding and step % 700 > 300 and generator.random() < 0.7:
            rule.add_feedback(outstanding.pop(0), Statistics(1.0), Arrival(1, len(outstanding), 0), 1.0)
    state = rule.dump_state()
    # With a perfect head, no correction builds up, and the pooled estimates are those of the outstanding batches.
    assert state["predictor/first_filter/rows"][0] == pytest.approx(len(outstanding), abs=1)
    assert np.abs(state["predictor/first_filter/corrections"]).max() < 0.02 * 3000


def measure_plateau(get_delay, seed, step_count=4500, **training):
    """Return the mean held-out losses of the 500 steps after step 2,000 and of the last 500, at a constant rate."""
    dataset, losses = open_task("generator", None, 0, 128, step_count), []
    model = build_model(4, dataset, learning_rate=0.01, decay_fraction=0, seed=seed, **training)
    chain = Chain(model, step_count, get_delay)
    while chain.step < step_count:
        chain.run_step()
        if chain.step > 2000 and chain.step % 25 == 0:
            losses.append(chain.model.evaluate(chain.get_parameters(), dataset.iterate_validation(1024))["loss"])
    return np.mean(losses[:20]), np.mean(losses[-20:])


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("get_delay", "weight_decay"),
    [(lambda stage, step: 200, 0.0), (lambda stage, step: 5 if step < 2000 else 10**6, 0.1)],
    ids=["late", "absent"],
)
def test_the_loss_keeps_falling_at_a_constant_rate_with_late_or_absent_feedback(get_delay, weight_decay, seed):
    earlier_loss, loss = measure_plateau(get_delay, seed, 3500, weight_decay=weight_decay)
    assert earlier_loss - loss > 0.015


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 561: with weight decay the loss levels off early")
def test_the_loss_keeps_falling_with_late_feedback_and_weight_decay():
    for seed in (1, 2, 0):
        earlier_loss, loss = measure_plateau(lambda stage, step: 200, seed, 3500, weight_decay=0.1)
        assert earlier_loss - loss > 0.015


@pytest.mark.parametrize("seed", range(3))
def test_the_loss_with_late_feedback_levels_off_below_that_of_backpropagation(seed):
    """With a rate of 0.01 and a weight decay of 0.1, every rule nears its equilibrium within 2,000 steps."""
    earlier_loss, loss = measure_plateau(lambda stage, step: 200, seed)
    assert loss < earlier_loss < min(measure_plateau(lambda stage, step: 0, seed, rule="backprop"))


def test_pretrained_weights_ignore_the_untrained_head_and_then_improve(tmp_path):
    trained, path = train_chain(build_model(3, learning_rate=5e-3), 800, 0), str(tmp_path / "model.safetensors")
    save_file(trained.get_parameters(), path)
    chain = train_chain(build_model(3, model={"initial_weights": path}, seed=1), 50, 50, total_steps=600)
    for name, values in trained.get_parameters().items():
        assert np.array_equal(chain.get_parameters()[name], values) == (
            name not in ("output", "blocks.2.up", "blocks.2.down")
        )
    for _ in range(550):
        chain.run_step()
    assert evaluate_chain(chain)["loss"] < evaluate_chain(trained)["loss"]


def test_interim_gradients_recover_quality_behind_a_lagging_stage():
    def measure_final_loss(seed, interim_stage):
        model = build_model(6, seed=seed, learning_rate=3e-3, decay_fraction=1, predictor={"hidden_width": 4})
        chain = Chain(model, 1000, parse_delay("last:400", 6, 1000), interim_stage)
        for _ in range(1000):
            chain.run_step()
        return evaluate_chain(chain)["loss"]

    assert np.mean([measure_final_loss(seed, 4) / measure_final_loss(seed, None) for seed in range(3)]) < 0.95


@pytest.mark.parametrize("is_monitored", [False, True])
def test_the_last_stage_reports_divergence_across_a_restore(is_monitored):
    model = build_model(1, predictor={"drift_monitor": is_monitored})
    stage, optimizer = model.create_stage(0), model.create_optimizer(0, None)
    stage.forward(stage.load_weights(optimizer.dump_weights()), range(1), b"", accumulate=True, is_backlogged=False)
    vector = decode_sums(stage.take_update(is_remote=False))[0]

    def run_steps(optimizer, loss):
        for step in range(600):
            optimizer.add_update(encode_sums(vector, Statistics(1.0, loss), "float32"))
            optimizer.apply_update(step, 0.5)
        return model.create_optimizer(0, copy_state(optimizer))

    restored = run_steps(optimizer, 1.0)
    if is_monitored:
        with pytest.raises(DivergenceError):
            run_steps(restored, 5.0)
    else:
        assert run_steps(restored, 5.0).get_metrics()["loss"] == pytest.approx(5, rel=1e-3)
