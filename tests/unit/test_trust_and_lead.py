"""When a stage may follow its head, how far it may lead, and how `status` and `audit` report that."""

from functools import partial

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file
from torch import nn

from kinetic.config import load_config
from kinetic.interfaces import Arrival, LeadLimit
from kinetic.job.planning import create_plan
from kinetic.learning.sums import Statistics, encode_sums
from kinetic.monitor.audit.footprint import Footprint
from kinetic.monitor.outputs.progress import describe_binding_limit
from kinetic.pytorch import Pipeline
from tests.learning_support import SmoothRegression, build_model, decode_sums, measure_loss, train_chain
from tests.monitor_support import History, SyntheticRun
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, create_model
from tests.unit.test_audit import assert_violation
from tests.unit.test_monitor_status import read_status


def plan_job(*overrides, step_count=1600):
    config = load_config(None, ["model.stages=3", "cluster.replicas=2", *overrides])
    return create_plan(config, 8 * step_count, 1 << 30, None, None)


def test_rejected_head_gains_no_trust_while_feedback_is_absent(tmp_path):
    path = str(tmp_path / "model.safetensors")
    save_file(train_chain(build_model(2), 1, 0).get_parameters(), path)
    model = build_model(2, model={"initial_weights": path})
    stage, optimizer = model.create_stage(0), model.create_optimizer(0, None)
    stage.forward(stage.load_weights(optimizer.dump_weights()), range(1), b"", accumulate=True, is_backlogged=False)
    update = stage.take_update(is_remote=False)
    row_count = decode_sums(update)[1].row_count
    size = sum(values.size + 1 for name, values in optimizer.dump_state().items() if name.startswith("model/"))
    statistics = Statistics(row_count, compared_rows=row_count, product=0.15, synthetic_square=1, gradient_square=1)
    for step in range(1000):
        if step < 500:
            optimizer.add_feedback(encode_sums(np.ones(size, np.float32), statistics, "float32"), Arrival(1, 2, 2))
        optimizer.add_update(update)
        optimizer.apply_update(step, step / 10_000)
        assert step < 499 or optimizer.get_metrics()["trust"] == 0


OPTIMIZERS = {
    "SGD": lambda parameters, rate: torch.optim.SGD(parameters.values(), rate, momentum=0.9),
    "RMSprop": lambda parameters, rate: torch.optim.RMSprop(parameters.values(), rate),
    "Adam": lambda parameters, rate: torch.optim.Adam(parameters.values(), rate),
}


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_steps_without_trust_or_delay_equal_those_of_backpropagation(name):
    def build_pipeline():
        stages = [nn.Sequential(nn.Linear(FEATURE_COUNT, 8), nn.Tanh()), nn.Linear(8, CLASS_COUNT)]
        return Pipeline(stages, create_optimizer=OPTIMIZERS[name])

    settings = {"whitening": True, "lookahead_steps": 2}
    models = (create_model(build_pipeline, rule=rule, **settings) for rule in ("synthetic", "backprop"))
    actual, expected = (train_chain(model, 30, 0, total_steps=1000).get_parameters() for model in models)
    for parameter_name, values in expected.items():
        np.testing.assert_allclose(actual[parameter_name], values, atol=1e-5)


class MomentumDescent(torch.optim.Optimizer):
    def __init__(self, parameters, rate):
        super().__init__(parameters.values(), {"lr": rate})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            velocity = self.state[parameter].setdefault("velocity", torch.zeros_like(parameter))
            parameter -= self.param_groups[0]["lr"] * velocity.mul_(0.9).add_(parameter.grad)


def create_one_cycle(optimizer, step_count):
    return torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.002, step_count)


@pytest.mark.parametrize("name", [*OPTIMIZERS, "own", "OneCycleLR"])
def test_every_optimizer_leads_from_the_first_step_and_follows_its_head_after_the_warm_up(name):
    def build_pipeline():
        stages = [nn.Sequential(nn.Linear(FEATURE_COUNT, 16), nn.Tanh()), nn.Linear(16, CLASS_COUNT)]
        if name == "OneCycleLR":
            return Pipeline(stages, create_scheduler=create_one_cycle)
        return Pipeline(stages, create_optimizer=OPTIMIZERS.get(name, MomentumDescent))

    chain, limits = train_chain(create_model(build_pipeline, learning_rate=0.002), 0, 1, total_steps=200), []
    for _ in range(40):
        limits.append(chain.optimizers[0].get_lead_limit())
        chain.run_step()
    assert all(limit.steps >= 1 for limit in limits[:20])
    assert [limit.covers_outage for limit in limits[:20]] == [False] * 2 + [True] * 18  # from the first true gradient
    assert LeadLimit() in limits[20:]


@pytest.mark.parametrize("override", ["model.factory=a:b", "model.initial_weights=a", "training.lookahead_steps=0"])
def test_only_the_built_in_model_with_a_look_ahead_uses_old_weights_and_sheds(override):
    tuned, other = plan_job(), plan_job(override)
    assert tuned.has_overlap and tuned.quorum < tuned.batches_per_step and tuned.allows_shedding
    assert not other.has_overlap and other.quorum == other.batches_per_step and not other.allows_shedding


@pytest.mark.parametrize("override", ["training.betas=[0.95,0.99]", "training.learning_rate=0.03"])
def test_high_rate_or_momentum_uses_no_old_weights(override):
    plan = plan_job(override)
    assert not plan.has_overlap and plan.quorum == plan.batches_per_step


@pytest.mark.parametrize("override", ["model.stages=7", "cluster.replicas=2", "model.factory=a:b"])
def test_only_a_long_chain_of_sole_built_in_replicas_has_a_window_of_two_steps(override):
    chain = "model.stages=8", "cluster.replicas=1"
    assert (plan_job(*chain).window_steps, plan_job(*chain, override).window_steps) == (2, 3)


def test_lead_limit_follows_the_remaining_steps_and_is_printed():
    plan, explicit, unlimited = (plan_job(f"limits.max_staleness_steps={steps}") for steps in ("none", 1000, 100_000))
    steps, long_plan = (0, 800, 1599), plan_job(step_count=50_000)
    assert list(map(plan.get_lag_limit, steps)) == [12, 9, 9]
    assert list(map(explicit.get_staleness_limit, steps)) == [400, 200, 100]
    assert list(map(explicit.get_lag_limit, (0, 160, 320, 480, 800, 1599))) == [400, 360, 213, 70, 50, 9]
    assert list(map(unlimited.get_lag_limit, steps)) == [100, 50, 9]
    assert {item.get_staleness_limit(step) for item in (plan, unlimited) for step in steps} == {100}
    assert [long_plan.get_staleness_limit(step) for step in (0, 49_000)] == [2000, 2000]
    assert [long_plan.get_lag_limit(step) for step in (0, 34_000)] == [390, 125]
    text = describe_binding_limit(plan, [Footprint(10, 10)] * 3)
    assert "100 steps in an outage and 12 before a slow stage" in text
    assert text.endswith("the lead limit binds first.")
    assert "400 steps in an outage and 400 before" in describe_binding_limit(explicit, [Footprint(10, 10)] * 3)


def test_outrun_slow_stages_separates_the_lead_before_a_slow_stage_from_that_in_an_outage():
    limits = "limits.max_staleness_steps=4000", "limits.buffer_bytes=4GiB"
    plan = plan_job(*limits, "limits.outrun_slow_stages=false", step_count=50_000)
    assert (plan.get_staleness_limit(0), plan.get_lag_limit(0), plan.outruns_slower_stages) == (4000, 390, False)
    plan = plan_job("limits.outrun_slow_stages=true", step_count=50_000)
    assert (plan.get_staleness_limit(0), plan.get_lag_limit(0), plan.outruns_slower_stages) == (2000, 2000, True)


def test_audit_reports_a_step_beyond_the_lead_limit():
    history = History()
    history.get_record(0, 5).staleness_limit = 1
    assert_violation(history, "P3", 0, "the lead limit was 1")


@pytest.mark.parametrize(
    ("pause", "limit", "reason"),
    [
        ("staleness", "lead", "staleness is 10 steps, the lead limit for the rest of the job"),
        ("feedback", "feedback", "the step needs true gradients, because the head is not trusted"),
    ],
)
def test_status_names_the_limit_and_the_stage_that_is_cut_off(tmp_path, pause, limit, reason):
    with SyntheticRun(tmp_path, lead_fraction_max=1 / 16) as run:
        run.change_commit_record(0, metrics={"trust": 0.0})
        run.change_replicas(0, pause=pause, downstream_silence_seconds=20.0)
        stage = read_status(run).stages[0]
    assert (stage.state, stage.limit, stage.reason) == ("paused", limit, f"{reason}; stage 1 does not answer")


def test_status_names_the_lead_limit_of_a_draining_backlog(tmp_path):
    with SyntheticRun(tmp_path) as run:
        run.change_commit_record(0, is_draining=True)
        run.change_replicas(0, pause="staleness")
        stage = read_status(run).stages[0]
    assert (stage.state, stage.limit) == ("waiting", "lead")
    assert stage.reason.startswith("staleness is 10 steps, the lead limit before a stage that stays slow; stage ")


@pytest.mark.parametrize("has_parameters", [False, True])
def test_stage_without_trainable_parameters_never_waits_for_true_gradients(has_parameters):
    def build_stages():
        front_end = nn.LayerNorm(FEATURE_COUNT, elementwise_affine=has_parameters).requires_grad_(False)
        return [front_end, nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    chain = train_chain(create_model(build_stages), 0, 1, total_steps=100)
    for _ in range(100):
        assert chain.optimizers[0].get_metrics()["trust"] == 1 and chain.optimizers[0].get_lead_limit() == LeadLimit()
        assert not chain.stages[0].load_weights(chain.optimizers[0].dump_weights()).interim_trust
        chain.run_step()


def test_high_learning_rate_suits_the_built_in_model_as_it_suits_backpropagation():
    dataset = SmoothRegression(1 / 3)

    def measure_mean_loss(rule):
        options = {"model": {"width": 32}, "rule": rule}
        models = (
            build_model(4, dataset, learning_rate=rate, seed=seed, **options)
            for rate in (0.02, 0.03)
            for seed in (0, 1)
        )
        return np.mean([measure_loss(model, dataset, 3000, lambda _: 2) for model in models])

    assert measure_mean_loss("synthetic") <= 1.2 * measure_mean_loss("backprop")


def test_single_run_of_the_built_in_model_at_a_high_learning_rate_is_close_to_backpropagation():
    dataset = SmoothRegression(1 / 3)
    models = (
        build_model(4, dataset, model={"width": 32}, rule=rule, learning_rate=0.03)
        for rule in ("backprop", "synthetic")
    )
    reference_loss, loss = (measure_loss(model, dataset, 3000, lambda _: 2) for model in models)
    assert loss <= 1.2 * reference_loss


def build_perceptron(optimizer_name):
    optimizers = {"RAdam": partial(torch.optim.RAdam, lr=0.005), "SGD": partial(torch.optim.SGD, lr=0.2, momentum=0.9)}
    stages = [*(nn.Sequential(nn.Linear(width, 64), nn.ReLU()) for width in (16, 64)), nn.Linear(64, 8)]
    return Pipeline(stages, create_optimizer=lambda parameters, _: optimizers[optimizer_name](parameters.values()))


@pytest.mark.parametrize("optimizer_name", ["RAdam", "SGD"])
def test_momentum_that_follows_its_head_reaches_the_loss_of_backpropagation(optimizer_name):
    dataset = SmoothRegression(1 / 3)
    settings = {"factory": f"{__name__}:build_perceptron", "arguments": {"optimizer_name": optimizer_name}}
    reference_loss, loss = (
        measure_loss(build_model(3, dataset, model=settings, rule=rule), dataset, 3000, lambda _, steps=steps: steps)
        for rule, steps in (("backprop", 0), ("synthetic", 3))
    )
    assert loss <= reference_loss


def test_last_stage_that_stays_slow_leaves_the_loss_below_that_of_backpropagation():
    plan, dataset = plan_job("model.stages=4", step_count=3000), SmoothRegression(1 / 3)
    reference_loss, loss = (
        measure_loss(build_model(4, dataset, model={"width": 32}, rule=rule), dataset, 3000, get_delay)
        for rule, get_delay in (("backprop", lambda _: 0), ("synthetic", plan.get_lag_limit))
    )
    assert loss <= reference_loss


def test_long_lead_from_a_large_staleness_limit_ends_within_five_percent_of_backpropagation():
    plan, dataset = plan_job("limits.max_staleness_steps=1000", step_count=2000), SmoothRegression(1 / 3)
    settings = {"model": {"factory": "tests.unit.test_learning_limiter:build_perceptron"}, "learning_rate": 0.4}
    reference_loss, loss = (
        measure_loss(build_model(3, dataset, rule=rule, **settings), dataset, 2000, get_delay)
        for rule, get_delay in (("backprop", lambda _: 0), ("synthetic", plan.get_lag_limit))
    )
    assert loss <= 1.05 * reference_loss
