"""SOAP: its steps, its saved state, and the jobs that use it by default."""

from pathlib import Path

import numpy as np
import pytest

import benchmarks
from benchmarks.quality.tasks import open_task
from kinetic.config import load_config
from kinetic.errors import ConfigError
from kinetic.job.record import create_job_model
from kinetic.learning.adamw import AdamW
from kinetic.learning.filters import SlowAverage
from kinetic.learning.layout import Layout
from kinetic.learning.schedule import StepRate
from kinetic.learning.soap import Soap, remove_rotations
from tests.learning_support import ToyDataset, build_model, copy_state, evaluate_chain, train_chain

LAYOUT = Layout({"matrix": (48, 12)})


def descend_loss(updater_type, compute_gradient, step_count, weight_decay=0.0, layout=LAYOUT):
    """Return the updater and its weights, which start at 1. The learning rate decays linearly."""
    weights, gradient = np.ones(layout.size, np.float32), np.empty(layout.size, np.float32)
    updater = updater_type(layout, weights, gradient, learning_rate=0.3, betas=(0.9, 0.99), weight_decay=weight_decay)
    for step in range(step_count):
        previous, gradient[:] = weights.copy(), compute_gradient(weights, step)
        updater.apply_gradient(0.5, [True] * len(layout.shapes), StepRate(step, 1 - step / step_count, 1.0))
        np.testing.assert_allclose(gradient, weights - previous, atol=1e-6)
    return updater, weights


def draw_gradient(weights, step):
    return np.random.default_rng(step).standard_normal(len(weights))


def test_soap_solves_least_squares_with_correlated_inputs_sooner_than_adamw():
    generator = np.random.default_rng(0)
    basis = np.linalg.qr(generator.standard_normal((12, 12))).Q
    covariance, expected = (basis * np.logspace(0, -4, 12)) @ basis.T, generator.standard_normal(LAYOUT.size)

    def compute_gradient(weights, step):
        return ((weights - expected).reshape(48, 12) @ covariance).ravel()

    soap_error, adamw_error = (
        np.linalg.norm(descend_loss(updater_type, compute_gradient, 1000)[1] - expected)
        for updater_type in (Soap, AdamW)
    )
    assert soap_error < 0.5 * adamw_error


@pytest.mark.parametrize("gradient_value", [0.0, 1e-25])
def test_soap_only_decays_the_weights_without_a_gradient(gradient_value):
    results = [descend_loss(updater_type, lambda *_: gradient_value, 100, 0.3)[1] for updater_type in (Soap, AdamW)]
    np.testing.assert_allclose(*results, rtol=1e-5)


def test_soap_steps_vectors_and_long_axes_as_adamw_does():
    layout = Layout({"vector": (5,), "matrix": (1, 30)})
    results = [descend_loss(updater_type, draw_gradient, 50, 0.3, layout)[1] for updater_type in (Soap, AdamW)]
    np.testing.assert_allclose(*results, rtol=1e-5)


def test_moments_without_their_rotations_are_those_of_adamw():
    state, expected = (descend_loss(updater_type, draw_gradient, 70)[0].dump_state() for updater_type in (Soap, AdamW))
    first, second = remove_rotations(state, LAYOUT, "optimizer/")["optimizer/moments"]
    np.testing.assert_allclose(first, expected["optimizer/moments"][0], atol=1e-4)
    assert second.min() > 0 and second.sum() == pytest.approx(expected["optimizer/moments"][1].sum(), rel=1e-4)


@pytest.mark.parametrize(("saved_optimizer", "optimizer"), [("adamw", "soap"), ("soap", "adamw")])
def test_a_saved_state_continues_under_the_other_optimizer(saved_optimizer, optimizer):
    chain = train_chain(build_model(3, optimizer=saved_optimizer), 200, 5, 400)
    saved_loss, model = evaluate_chain(chain)["loss"], build_model(3, optimizer=optimizer)
    chain.optimizers = [model.create_optimizer(index, copy_state(item)) for index, item in enumerate(chain.optimizers)]
    for _ in range(100):
        chain.run_step()
    assert evaluate_chain(chain)["loss"] < 0.95 * saved_loss
    assert ("optimizer/bases/0/1" in chain.optimizers[0].dump_state()) == (optimizer == "soap")


@pytest.mark.parametrize("width", [1, 128])
@pytest.mark.parametrize("stage_count", [3, 16])
def test_the_profile_bounds_the_saved_state(width, stage_count):
    model = build_model(stage_count, model={"width": width}, optimizer="soap", wire_dtype="float32")
    state = train_chain(model, 15, 7, 100, interim_stage=1).optimizers[0].dump_state()
    assert sum(array.nbytes for array in state.values()) <= model.profile.state_bytes


@pytest.mark.parametrize(
    ("overrides", "is_soap"),
    [
        ([], False),
        (["training.optimizer=soap"], True),
        (["training.microbatches_per_step=127"], False),
        (["training.microbatches_per_step=128"], True),
        (["data.microbatch_frames=1024", "training.rule=backprop"], True),
        (["data.microbatch_frames=1024", "training.optimizer=adamw"], False),
    ],
)
def test_large_steps_use_soap_by_default(overrides, is_soap):
    model = create_job_model(load_config(None, ["model.stages=2", *overrides]), ToyDataset(), [], None)
    assert ("optimizer/bases/0/1" in model.create_optimizer(0, None).dump_state()) == is_soap


def test_soap_is_refused_for_a_pytorch_model():
    with pytest.raises(ConfigError, match="create_optimizer"):
        build_model(2, model={"factory": "package:function"}, optimizer="soap")


def test_a_saved_head_of_one_block_gets_a_second_one_without_an_output():
    """Release 0.4.0 saved such a head with SOAP too, and no slow average."""
    saved = copy_state(train_chain(build_model(16, optimizer="adamw"), 50, 5, 400).optimizers[0])
    state = build_model(16, optimizer="soap").create_optimizer(0, saved).dump_state()
    for name in ("predictor/up", "predictor/down", "predictor/out"):
        np.testing.assert_array_equal(state[name], saved[name])
    moments = saved["optimizer/predictor_moments"]
    np.testing.assert_array_equal(state["optimizer/predictor_moments"][:, : moments.shape[1]], moments)
    assert state["optimizer/predictor_counts"].tolist() == [50] * 5
    assert state["predictor/second_up"].any() and not state["predictor/second_down"].any()
    assert not state["predictor/slow_average/gradient"].any()


@pytest.mark.parametrize(("saved_optimizer", "optimizer"), [("adamw", "soap"), ("soap", "adamw")])
def test_a_deep_chain_continues_with_another_count_of_head_blocks(saved_optimizer, optimizer):
    chain = train_chain(build_model(16, optimizer=saved_optimizer), 200, 5, 400)
    saved_loss, model = evaluate_chain(chain)["loss"], build_model(16, optimizer=optimizer)
    chain.optimizers = [model.create_optimizer(index, copy_state(item)) for index, item in enumerate(chain.optimizers)]
    chain.stages = [model.create_stage(index) for index in range(16)]
    for _ in range(100):
        chain.run_step()
    assert evaluate_chain(chain)["loss"] < 0.95 * saved_loss


def test_restored_optimizers_of_a_deep_chain_continue_identically():
    model = build_model(16, optimizer="soap")
    expected, restored = (train_chain(model, 50, 7, 200) for _ in range(2))
    restored.optimizers = [model.create_optimizer(i, copy_state(item)) for i, item in enumerate(restored.optimizers)]
    assert restored.optimizers[0].dump_state()["predictor/slow_average/gradient"].any()
    for _ in range(50):
        expected.run_step()
        restored.run_step()
    np.testing.assert_equal(restored.get_parameters(), expected.get_parameters())


def test_a_short_chain_has_heads_of_one_block_and_no_slow_average():
    state = build_model(15, optimizer="soap").create_optimizer(0, None).dump_state()
    assert not state.keys() & {"predictor/second_up", "predictor/slow_average/gradient"}


def test_the_slow_average_adds_twice_a_lasting_gradient_without_its_component_along_the_weights():
    average, gradient = SlowAverage(np.array([3, 0], np.float32)), np.array([5, 1], np.float32)
    for _ in range(10_000):
        average.add_gradient(gradient, 1.0, 10.0)
        average.advance_step(corrections := np.zeros(2, np.float32), 1.0)
    np.testing.assert_allclose(corrections, [0, 2], atol=0.01)


def test_the_passes_of_the_large_job_need_no_thread():
    config = load_config(Path(benchmarks.__file__).parent / "multi_machine" / "large_job.toml", [])
    model = create_job_model(config, open_task("teacher", None, 0, 256, 1), [], None)
    assert all(model.is_brief(stage, 256 * config.cluster.batch_microbatches) for stage in range(48))
