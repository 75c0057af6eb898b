"""Ordinary recipes that the rule's additions once harmed (bugs 47, 770 and 820 to 822)."""

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file
from torch import nn

from benchmarks.quality.harness import Chain
from benchmarks.quality.suite.data import generate_rare_class, generate_ratings
from kinetic.interfaces import Arrival, Batch
from kinetic.learning.outliers import OutlierDetector
from kinetic.learning.sums import Statistics
from kinetic.pytorch import Pipeline
from tests.learning_support import SmoothRegression, ToyDataset, build_model, evaluate_chain, measure_loss, train_chain
from tests.pytorch_support import convert_to_tensors
from tests.unit.test_learning_limiter import observe_norms
from tests.unit.test_learning_rule import SYNTHETIC, create_rule, run_rule


class RareClass(ToyDataset):
    feature_count, class_count = 16, 2

    def read_microbatches(self, ids):
        return Batch(**generate_rare_class(np.random.default_rng(ids.start), 32 * len(ids)))

    def iterate_validation(self, frame_limit=None):
        yield self.read_microbatches(range(10**6, 10**6 + 4000))


class Ratings(ToyDataset):
    feature_count, class_count = 2, 1

    def read_microbatches(self, ids):
        return Batch(**generate_ratings(np.random.default_rng(ids.start), 128 * len(ids)))


def build_suite_model(dataset, model_name, optimizer_name=None, initial_weights=None, **training):
    arguments = {"model": model_name} | ({"optimizer": optimizer_name} if optimizer_name else {})
    settings = {"factory": "benchmarks.quality.suite.models:build_pipeline", "arguments": arguments}
    return build_model(None, dataset, model=settings | {"initial_weights": initial_weights}, **training)


def build_detector():
    stages = [nn.Sequential(nn.Linear(16, 32), nn.Tanh()), nn.Linear(32, 2)]
    return Pipeline(stages, create_optimizer=lambda parameters, rate: torch.optim.SGD(parameters.values(), rate))


def test_backpropagation_with_a_rare_class_makes_the_steps_of_the_optimizer():
    dataset, settings = RareClass(), {"warmup_steps": 0, "decay_fraction": 0, "wire_dtype": "float32"}
    model = build_model(
        2, dataset, model={"factory": f"{__name__}:build_detector"}, rule="backprop", learning_rate=0.5, **settings
    )
    reference = nn.Sequential(*build_detector().stages)
    reference.load_state_dict(convert_to_tensors(train_chain(model, 0, 0, 1).get_parameters()))
    optimizer = torch.optim.SGD(reference.parameters(), 0.5)
    for step in range(200):
        batch = dataset.read_microbatches(range(step, step + 1))
        optimizer.zero_grad()
        nn.functional.cross_entropy(
            reference(torch.tensor(batch.features)), torch.tensor(batch.labels).long()
        ).backward()
        optimizer.step()
    for name, values in train_chain(model, 200, 0).get_parameters().items():
        np.testing.assert_allclose(values, reference.state_dict()[name], atol=1e-5)


@pytest.mark.parametrize(("optimizer_name", "learning_rate"), [(None, 0.002), ("plain_sgd", 0.1)])
def test_rare_class_is_learned_as_by_unclipped_backpropagation(optimizer_name, learning_rate):
    dataset, delays = RareClass(), np.random.default_rng(0).integers(1, 7, 1500)  # Gradients arrive in bursts.
    reference_loss, loss = (
        measure_loss(
            build_suite_model(dataset, "detector", optimizer_name, learning_rate=learning_rate, **settings),
            *(dataset, 1500, get_delay),
        )
        for settings, get_delay in (({"rule": "backprop", "clip_ratio": 1e9}, lambda _: 0), ({}, delays.__getitem__))
    )
    assert loss <= 1.05 * reference_loss


OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 821: a long lead costs a table over 5%")


@pytest.mark.parametrize(
    ("delay_steps", "loss_ratio_max"), [(2, 1.05), (12, 1.5), pytest.param(12, 1.05, marks=OPEN_BUG)]
)
def test_embeddings_reach_the_loss_of_backpropagation_beside_a_weak_head(delay_steps, loss_ratio_max):
    dataset = Ratings()
    reference_loss, loss = (
        measure_loss(
            build_suite_model(dataset, "ratings", rule=rule, learning_rate=0.01),
            *(dataset, 2000, lambda _, steps=steps: steps),
        )
        for rule, steps in (("backprop", 0), ("synthetic", delay_steps))
    )
    assert loss <= loss_ratio_max * reference_loss


def test_normalization_keeps_the_growth_of_a_gradient():
    def measure_second_moment(rule):
        settings = {"model": {"factory": f"{__name__}:build_single_stage"}, "learning_rate": 1e-9, "whitening": False}
        dataset = SmoothRegression(1)
        chain, moments = train_chain(build_model(1, dataset, rule=rule, **settings), 0, 0, 1000), []
        for _ in range(2):
            for _ in range(100):
                chain.run_step()
            moments.append(chain.optimizers[0].dump_state()["optimizer/moments"][1].sum())
            dataset._second *= 10
        return moments[1] / moments[0]

    assert measure_second_moment("synthetic") == pytest.approx(measure_second_moment("backprop"), rel=0.1)


def test_fine_tuning_at_a_rate_that_tolerates_no_delay_has_no_spike(tmp_path):
    dataset, path = SmoothRegression(1 / 3), str(tmp_path / "model.safetensors")
    model = build_suite_model(dataset, "smooth_regressor", rule="backprop", learning_rate=0.005)
    save_file(train_chain(model, 2000, 0).get_parameters(), path)

    def measure_highest_loss(rule, delay_steps):
        model = build_suite_model(dataset, "frozen_output", initial_weights=path, rule=rule, learning_rate=0.003)
        chain, losses = Chain(model, 9000, lambda stage, step: delay_steps), []
        while chain.step < 600:
            chain.run_step()
            losses.append(chain.optimizers[-1].get_metrics()["loss"])
        return max(losses[50:])

    assert measure_highest_loss("synthetic", 1) <= 1.25 * measure_highest_loss("backprop", 0)


OPTIMIZER_CLASSES = {
    "SGD": torch.optim.SGD,
    "AdamW": torch.optim.AdamW,
    "RMSprop": torch.optim.RMSprop,
    "subclass": type("Subclass", (torch.optim.SGD,), {}),
}


def build_linear_model(optimizer_name):
    def create_optimizer(parameters, learning_rate):
        return OPTIMIZER_CLASSES[optimizer_name](parameters.values(), learning_rate)

    return Pipeline([nn.Linear(16, 8, bias=False)], create_optimizer=create_optimizer)


class CorrelatedNoise(SmoothRegression):
    """One direction has most of the features' variance, and the targets are noise."""

    def read_microbatches(self, ids):
        values = np.random.default_rng(ids.start).standard_normal((128 * len(ids), 25), np.float32)
        return Batch(0.3 * values[:, :16] + 0.3 * values[:, 16:17], values[:, 17:])


@pytest.mark.parametrize("optimizer_name", OPTIMIZER_CLASSES)
def test_whitened_steps_at_a_minimum_are_no_longer_than_those_of_the_optimizer(optimizer_name):
    def measure_step_norm(whitening):
        settings = {"factory": f"{__name__}:build_linear_model", "arguments": {"optimizer_name": optimizer_name}}
        learning_rate = 0.02 if optimizer_name in ("AdamW", "RMSprop") else 1.0
        training = {"whitening": whitening, "learning_rate": learning_rate, "warmup_steps": 0, "decay_fraction": 0}
        chain = train_chain(build_model(1, CorrelatedNoise(1), model=settings, rule="backprop", **training), 400, 0)
        weights = []
        for _ in range(100):
            chain.run_step()
            weights.append(chain.get_parameters()["0.weight"].copy())
        return np.linalg.norm(np.diff(weights, axis=0))

    assert measure_step_norm(True) <= 1.1 * measure_step_norm(False)


def test_long_job_at_a_high_rate_keeps_its_units_and_reaches_the_loss_of_backpropagation():
    dataset, settings = SmoothRegression(1 / 3), {"factory": f"{__name__}:build_single_stage"}
    reference_loss, loss = (
        evaluate_chain(
            train_chain(build_model(1, dataset, model=settings, rule=rule, learning_rate=0.03), 8000, 0), dataset
        )["loss"]
        for rule in ("backprop", "synthetic")
    )
    assert loss <= reference_loss


def build_single_stage():
    return [nn.Sequential(nn.Linear(16, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 8))]


def detect_outliers(norms):
    """Return the result after each norm. Each step has a new detector with the state of the previous one."""
    state, results = {}, []
    for norm in norms:
        (detector := OutlierDetector()).load_state(state)
        detector.observe_norm(norm)
        state = detector.dump_state()
        results.append(detector.has_outliers)
    return results


def test_only_repeated_isolated_norms_are_outliers():
    noise, steps = np.random.default_rng(0).lognormal(0, 0.4, 1000), np.arange(1000)
    assert all(detect_outliers(noise * np.where(steps % 20 == 7, 30, 1))[200:])
    for factors in (1, np.where(steps == 500, 1e6, 1), 1.5 ** (steps - 500).clip(0, 20), 0.98**steps):
        assert not any(detect_outliers(noise * factors))


def test_limiter_ignores_close_outliers_but_not_an_instability():
    norms = [8.0 if step % 40 in (37, 39) else 1.0 for step in range(400)]
    assert min(observe_norms(norms)) < 0.7 and min(observe_norms(norms, has_outliers=True)) == 1
    assert observe_norms(norms + [2.0**step for step in range(10)], has_outliers=True)[-1] < 0.3


def test_sparse_gradient_gets_its_bias_in_every_step():
    rule = run_rule([1, 0.5, 1], 10, step_count=2000, has_sparse_gradients=True)[0]
    for step in range(2000, 2020):  # until the direct term has decayed
        rule.mix_gradient(gradient := SYNTHETIC.copy(), Statistics(1.0), step, rule.trust)
    assert gradient[2] / gradient[0] == pytest.approx(1, abs=0.15)


def test_burst_of_late_gradients_counts_as_at_most_four_steps():
    rule, gradient = create_rule(), SYNTHETIC.copy()
    rule.add_feedback(np.full(3, 100, np.float32), Statistics(100.0), Arrival(100, 50, 50), 1.0)
    rule.mix_gradient(gradient, Statistics(1.0), 0, 0.0)
    assert gradient.tolist() == pytest.approx([4, 4, 4])
