"""The measured lead limit of a stage that does not follow its head."""

import pytest
from torch import nn

from benchmarks.quality.harness import Chain
from kinetic.learning.lead import LeadController
from tests.learning_support import SmoothRegression, build_model, evaluate_chain, measure_loss, train_chain
from tests.unit.test_fine_tuning_steps import create_chain


def measure_limit(gap, *, loss=2.0, step_count=1000, progress=0.5):
    controller = LeadController(stage_count=5)
    for _ in range(2 * step_count):
        controller.observe_gradient(gap, loss, delay_steps=3, step_count=0.5)
    controller.update_limit(step_count, progress)
    restored = LeadController(stage_count=5)
    restored.load_state(controller.dump_state())
    return restored.limit_steps


@pytest.mark.parametrize(
    ("gap", "loss", "expected"), [(0.02, 2, 3), (0.01, 2, 6), (-0.01, 2, 6), (0.01, -2, 6), (100, 2, 1), (0.01, 0, 1)]
)
def test_limit_is_the_delay_at_which_the_gaps_are_five_percent_of_the_loss(gap, loss, expected):
    assert measure_limit(gap, loss=loss) == pytest.approx(expected)


@pytest.mark.parametrize(("step_count", "progress", "expected"), [(0, 0, 2), (64, 0.01, 4), (960, 0.9375, 4)])
def test_limit_is_short_at_the_start_and_the_end_of_a_job(step_count, progress, expected):
    assert measure_limit(0.0, step_count=step_count, progress=progress) == pytest.approx(expected)


def test_higher_learning_rate_shortens_the_lead_of_a_pretrained_stage_which_never_covers_an_outage():
    def measure_lead_limit(learning_rate):
        model = create_chain(learning_rate=learning_rate).model
        return train_chain(model, 150, 2, total_steps=10_000).optimizers[0].get_lead_limit()

    low_rate_limit, high_rate_limit = map(measure_lead_limit, (1e-4, 0.1))
    assert low_rate_limit.steps > 2 * high_rate_limit.steps >= 2
    assert not (low_rate_limit.covers_outage or high_rate_limit.covers_outage)


def build_perceptron():
    return [nn.Sequential(nn.Linear(16, 64), nn.ReLU()), nn.Linear(64, 8)]


@pytest.mark.parametrize("outage_step", [5, 50, 205, 500])
def test_stage_from_random_weights_learns_from_its_head_in_an_outage_after_its_first_true_gradient(outage_step):
    dataset = SmoothRegression(1 / 3)
    model = build_model(2, dataset, model={"factory": f"{__name__}:build_perceptron"}, learning_rate=0.01)
    chain, head_losses = Chain(model, 40_000, lambda stage, step: 2 if step < outage_step else 10**6), []
    while chain.step < outage_step + 600:
        assert chain.optimizers[0].get_lead_limit().covers_outage == (chain.step > 2)
        chain.run_step()
        if chain.step == outage_step + 300:
            weights = chain.get_parameters()["0.0.weight"].copy()
        head_losses.append(chain.optimizers[0].get_metrics()["loss"])
    assert abs(chain.get_parameters()["0.0.weight"] - weights).mean() > 0.005
    assert head_losses[-1] < head_losses[outage_step] and evaluate_chain(chain, dataset)["loss"] < 0.05


def build_deep_perceptron():
    return [nn.Sequential(nn.Linear(16, 96), nn.GELU(), nn.Linear(96, 96), nn.GELU()), nn.Linear(96, 8)]


def test_high_learning_rate_suits_the_rule_as_it_suits_backpropagation():
    dataset, settings = SmoothRegression(10 / 3), {"factory": f"{__name__}:build_deep_perceptron"}
    models = (
        build_model(2, dataset, model=settings, rule=rule, learning_rate=0.01) for rule in ("backprop", "synthetic")
    )
    reference_loss, loss = (measure_loss(model, dataset, 3000, lambda _: 2) for model in models)
    assert loss <= 1.2 * reference_loss
