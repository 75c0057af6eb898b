"""The loss of a short regression job with the leads of the simulator, with and without a stage that stays slow."""

from statistics import fmean

import numpy as np
import pytest

from kinetic.config import load_config
from kinetic.job.planning import create_plan
from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import SmoothRegression, build_model, measure_loss
from tests.simulation.progress import run_until
from tests.simulation.scenario import create_cluster

STAGE_COUNT, STEP_COUNT = 4, 3000
SIMULATED_STEPS, STEADY_STEPS = 1000, 100  # the later steps repeat the leads of the last `STEADY_STEPS`


def simulate_leads(staleness_steps, slowdown):
    """Return the first stage's lead at each step."""
    overrides = [f"model.stages={STAGE_COUNT}", f"limits.max_staleness_steps={staleness_steps}"]
    config = load_config(None, [*overrides, "training.microbatches_per_step=1"])
    plan, leads = create_plan(config, STEP_COUNT, 1 << 30, None, None), {0: 0}
    names = "stage_count", "microbatch_count", "batch_microbatches", "batches_per_step", "replica_count"
    names += "max_staleness_steps", "lead_fraction_max", "has_lag_limit"
    cluster = create_cluster(**{name: getattr(plan, name) for name in names})
    cluster.get_machines(STAGE_COUNT - 1)[0].slowdown = slowdown

    def sample_lead():
        if record := cluster.commit_records.get(0):
            leads[record.step] = record.step - record.feedback_step
        return max(leads) >= SIMULATED_STEPS

    run_until(cluster, sample_lead)
    simulated = np.interp(range(SIMULATED_STEPS), list(leads), list(leads.values())).round().astype(int)
    return [*simulated, *np.resize(simulated[-STEADY_STEPS:], STEP_COUNT - SIMULATED_STEPS)]


def measure_mean_loss(leads, seed_count):
    dataset = SmoothRegression(1 / 3)
    models = (build_model(STAGE_COUNT, dataset, model={"width": 32}, seed=seed) for seed in range(seed_count))
    return fmean(measure_loss(model, dataset, STEP_COUNT, leads.__getitem__) for model in models)


OPEN_BUG = pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 45: a long early lead costs over 5% of loss")


@pytest.mark.parametrize(("staleness_steps", "seed_count"), [("none", 4), pytest.param(1000, 1, marks=OPEN_BUG)])
def test_last_stage_that_stays_slow_costs_at_most_five_percent_of_loss(staleness_steps, seed_count):
    reference_loss, loss = (
        measure_mean_loss(simulate_leads(staleness_steps, slowdown), seed_count) for slowdown in (1, 8)
    )
    check_promise(loss <= 1.05 * reference_loss, f"the loss is {loss:.4g} with lag and {reference_loss:.4g} without")
