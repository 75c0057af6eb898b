"""The whitening of gradients and steps, alone and around a user's optimizer."""

import math

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file
from torch import nn

from kinetic import native
from kinetic.interfaces import Batch
from kinetic.learning.layout import Layout
from kinetic.learning.whitening import Whitener, estimate_whitening_bytes
from kinetic.native import matrices
from kinetic.pytorch import Pipeline
from tests.learning_support import SmoothRegression, build_model, copy_state, measure_loss, train_chain
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, create_model


def create_whitener(*shapes):
    layout = Layout({str(index): shape for index, shape in enumerate(shapes)})
    weights, values = np.zeros((2, layout.size), np.float32)
    return Whitener(layout, weights, values, "whitening/"), weights, values


@pytest.mark.parametrize("shape", [(12, 40), (300, 200), (1, 300, 4, 50)])
def test_change_is_multiplied_by_the_documented_function_of_the_variance(shape):
    (whitener, weights, values), generator = create_whitener(shape), np.random.default_rng(0)
    row_count = max(shape[:2]) if shape[0] == 1 else shape[0]
    direction = generator.standard_normal(row_count)
    direction /= np.linalg.norm(direction)
    for _ in range(400):  # `direction` has half of the variance
        noise = generator.standard_normal((row_count, len(values) // row_count))
        values[:] = (noise + (np.sqrt(row_count - 1) - 1) * np.outer(direction, direction @ noise)).ravel()
        whitener.start_step()
        whitener.whiten_gradient([True], is_squared=False)
    change = generator.standard_normal(noise.shape)
    weights[:] = values[:] = change.ravel()
    whitener.whiten_change([True])
    result = values.reshape(change.shape)
    np.testing.assert_allclose(weights, values, atol=1e-5)
    direction_factor = np.linalg.norm(direction @ result) / np.linalg.norm(direction @ change)
    total_factor = np.linalg.norm(result) / np.linalg.norm(change)
    assert direction_factor / total_factor == pytest.approx(np.sqrt(1.5 / (1 + row_count / 2)), 0.25)
    assert total_factor == pytest.approx(1.01, 0.01)  # the mean of 100 noisy samples is not quite 0


@pytest.mark.parametrize("has_avx2", [False, True], ids=["blas", "blocked"])
def test_whitening_of_large_matrices_matches_that_of_small_ones(monkeypatch, has_avx2):
    def compute_weights():
        shapes = (64, 33), (20, 150), (3,), (2, 40_000), (330, 500), (20_000, 8)
        (whitener, weights, values), generator = create_whitener(*shapes), np.random.default_rng(0)
        scales = generator.lognormal(size=len(values))
        for step in range(40):
            values[:] = scales * generator.standard_normal(len(values))
            whitener.start_step()
            whitener.whiten_gradient([True] * len(shapes), is_squared=step % 5 == 0)
            weights += values
            whitener.whiten_change([True] * len(shapes))
        return weights

    weights = compute_weights()
    monkeypatch.setattr(matrices, "COMPILED_MATRIX_SIZE_MAX", 0)
    monkeypatch.setattr(native, "has_avx2", lambda: has_avx2)
    assert np.linalg.norm(weights - compute_weights()) < 1e-5 * np.linalg.norm(weights)


@pytest.mark.parametrize("is_squared", [False, True])
def test_zeros_and_tensors_without_a_gradient_stay_as_they_are(is_squared):
    (whitener, weights, values), generator = create_whitener((20, 10), (7,), ()), np.random.default_rng(0)
    for _ in range(30):
        gradient = generator.standard_normal(len(values), np.float32) * (generator.random(len(values)) < 0.7)
        values[:] = gradient
        whitener.start_step()
        whitener.whiten_gradient([True, False, True], is_squared=is_squared)
        whitener.whiten_change([True, False, True])
        assert np.array_equal(values == 0, gradient == 0) and np.array_equal(values[200:], gradient[200:])
        assert not np.allclose(values[:200], gradient[:200]) and not weights[200:].any()


@pytest.mark.parametrize("scale", [0, 1e-25, 1e-12, 1e12])
def test_gradients_of_rank_one_and_any_scale_give_finite_results(scale):
    whitener, _, values = create_whitener((200, 30))
    for _ in range(3000):
        values[:] = scale
        whitener.start_step()
        whitener.whiten_gradient([True], is_squared=True)
    assert np.isfinite(values).all() and np.abs(values).max() <= 4 * scale


@pytest.mark.parametrize(
    ("period_steps", "step_count", "is_attenuated"),
    [(math.inf, 300, False), (math.inf, 990, False), (14, 300, True), (14, 990, True), (200, 990, True)],
)
def test_oscillating_gradient_is_attenuated_but_a_persistent_one_is_not(period_steps, step_count, is_attenuated):
    (whitener, _, values), generator = create_whitener((40, 30)), np.random.default_rng(0)
    for step in range(step_count):
        values[:] = 3 * (-1) ** (2 * step // period_steps) + generator.standard_normal(len(values))
        whitener.start_step()
        whitener.whiten_gradient([True], is_squared=False)
    assert abs(values.mean()) < 0.3 if is_attenuated else values.mean() == pytest.approx(3, 0.2)


def test_state_is_no_larger_than_estimated_and_small_beside_a_long_vector():
    shapes = (512, 2048), (10**6,), (0, 4), (1,), (50_000, 8)
    state = create_whitener(*shapes)[0].dump_state()
    layout = Layout({str(index): shape for index, shape in enumerate(shapes)})
    assert sum(values.nbytes for values in state.values()) <= estimate_whitening_bytes(layout) < 6 * layout.size


@pytest.mark.parametrize("step_count", [3, 17, 31])
def test_restored_optimizers_continue_bit_for_bit(step_count):
    chain, reference = (train_chain(build_model(3), step_count, 2, 100) for _ in range(2))
    chain.optimizers = [chain.model.create_optimizer(*pair) for pair in enumerate(map(copy_state, chain.optimizers))]
    for _ in range(20):
        chain.run_step()
        reference.run_step()
    np.testing.assert_equal(chain.get_parameters(), reference.get_parameters())


def normalize_rows(optimizer, *_):
    for parameter in optimizer.param_groups[0]["params"]:
        parameter.data.div_(parameter.data.norm(dim=1, keepdim=True))


class UnitNormAdam(torch.optim.Adam):
    def step(self):
        super().step()
        normalize_rows(self)


def create_hooked_adam(parameters, learning_rate):
    optimizer = torch.optim.Adam(parameters, learning_rate)
    optimizer.register_step_post_hook(normalize_rows)
    return optimizer


@pytest.mark.parametrize("create_optimizer", [create_hooked_adam, UnitNormAdam])
def test_constraint_of_a_hook_or_a_subclass_holds_after_each_step(create_optimizer):
    def build_pipeline():
        stages = [nn.Linear(FEATURE_COUNT, 8, bias=False), nn.Linear(8, CLASS_COUNT, bias=False)]
        return Pipeline(stages, create_optimizer=lambda parameters, rate: create_optimizer(parameters.values(), rate))

    chain = train_chain(create_model(build_pipeline), 5, 2, total_steps=100)
    for _ in range(50):
        chain.run_step()
        for values in chain.get_parameters().values():
            np.testing.assert_allclose(np.linalg.norm(values, axis=1), 1, rtol=1e-5)
    assert chain.optimizers[0].dump_state()["optimizer/whitening/step_count"] > 50


@pytest.mark.parametrize(("low", "high"), [(1e-4, 1), (-0.1, 0.1), (0, 1)])
def test_weights_of_the_passes_stay_within_the_bounds_of_a_hook(low, high):
    def create_optimizer(parameters, learning_rate):
        optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
        optimizer.register_step_post_hook(lambda *_: parameters["0.weight"].data.clamp_(low, high))
        return optimizer

    def build_pipeline():
        return Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT, bias=False)], create_optimizer=create_optimizer)

    chain, is_extrapolated = train_chain(create_model(build_pipeline), 1, 0, total_steps=100), False
    for _ in range(50):
        chain.run_step()
        weights = chain.get_parameters()["0.weight"].ravel()
        values = np.frombuffer(chain.optimizers[0].dump_weights(), np.float32, len(weights))
        assert np.float32(low) <= values.min() and values.max() <= np.float32(high)
        is_extrapolated |= not np.array_equal(values, weights)
    assert is_extrapolated


@pytest.mark.parametrize("optimizer_class", [torch.optim.SGD, type("Subclass", (torch.optim.SGD,), {})])
def test_penalty_of_a_step_hook_has_the_same_optimum_as_without_whitening(optimizer_class):
    def add_penalty(optimizer, *_):
        for parameter in optimizer.param_groups[0]["params"]:
            parameter.grad = parameter.grad + parameter.detach()

    def create_optimizer(parameters, learning_rate):
        optimizer = optimizer_class(parameters.values(), learning_rate)
        optimizer.register_step_pre_hook(add_penalty)
        return optimizer

    def train_weights(whitening):
        def build_pipeline():
            return Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer)

        model = create_model(build_pipeline, "regression", whitening=whitening, learning_rate=0.05)
        return train_chain(model, 600, 0).get_parameters()["0.weight"]

    weights, expected = map(train_weights, (True, False))
    assert 0 < np.linalg.norm(weights - expected) < 0.05 * np.linalg.norm(expected)


def build_perceptron():
    return [*(nn.Sequential(nn.Linear(width, 64), nn.ReLU()) for width in (16, 64)), nn.Linear(64, 8)]


def measure_perceptron_loss(delay_steps, **training):
    dataset = SmoothRegression(1 / 3)
    model = build_model(3, dataset, model={"factory": f"{__name__}:build_perceptron"}, **training)
    return measure_loss(model, dataset, 500, lambda _: delay_steps)


@pytest.mark.parametrize(("rule", "delay_steps"), [("backprop", 0), ("delayed", 1)])
def test_other_rules_are_whitened_on_request_and_then_reach_a_lower_loss(rule, delay_steps):
    default_loss, plain_loss, whitened_loss = (
        measure_perceptron_loss(delay_steps, rule=rule, learning_rate=0.01, whitening=whitening)
        for whitening in (None, False, True)
    )
    assert whitened_loss < 0.9 * plain_loss and default_loss == plain_loss


def test_short_job_at_a_low_rate_reaches_the_loss_of_backpropagation():
    reference_loss = measure_perceptron_loss(0, rule="backprop", learning_rate=0.0015)
    assert measure_perceptron_loss(3, learning_rate=0.0015) <= reference_loss


class DominantFeatureRegression(SmoothRegression):
    """The noisy targets follow one feature, which has most of the features' variance."""

    feature_count = 256

    def read_microbatches(self, ids):
        generators = [np.random.default_rng(index) for index in ids]
        values = np.concatenate([item.standard_normal((16, 265), np.float32) for item in generators])
        return Batch(values[:, :256] + values[:, 256:257], 2 * values[:, 256:257] + 8 * values[:, 257:])


def build_wide_linear_model():
    return [nn.Linear(256, 8)]


def create_wide_settings(directory, is_pretrained):
    save_file({"0.weight": np.full((8, 256), 1e-4, np.float32), "0.bias": np.zeros(8, np.float32)}, directory / "start")
    settings = {"factory": f"{__name__}:build_wide_linear_model"}
    return settings | ({"initial_weights": str(directory / "start")} if is_pretrained else {})


@pytest.mark.parametrize("is_pretrained", [False, True])
@pytest.mark.parametrize(("learning_rate", "step_count"), [(1e-4, 60), (1e-5, 600)])
def test_job_at_a_low_rate_keeps_up_with_backpropagation_along_a_dominant_feature(
    tmp_path, is_pretrained, learning_rate, step_count
):
    settings = create_wide_settings(tmp_path, is_pretrained)

    def measure_progress(rule):
        model = build_model(1, DominantFeatureRegression(1), model=settings, rule=rule, learning_rate=learning_rate)
        first, last = (train_chain(model, count, 0).get_parameters()["0.weight"].mean() for count in (0, step_count))
        return last - first

    assert measure_progress("synthetic") > 0.97 * measure_progress("backprop") > 0


@pytest.mark.parametrize("is_pretrained", [False, True])
def test_attenuation_does_not_shorten_the_gradient_of_pretrained_weights(tmp_path, is_pretrained):
    def measure_second_moment(rule):
        model = build_model(1, DominantFeatureRegression(1), model=settings, rule=rule, learning_rate=1e-3)
        return train_chain(model, 300, 0).optimizers[0].dump_state()["optimizer/moments"][1, :-8].sum()

    settings = create_wide_settings(tmp_path, is_pretrained)
    assert (measure_second_moment("synthetic") > 0.95 * measure_second_moment("backprop")) == is_pretrained
