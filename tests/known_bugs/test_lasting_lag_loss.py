"""The loss of a short regression job under lasting lag."""

import pytest

from kinetic.config import load_config
from kinetic.job.planning import create_plan
from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import SmoothRegression, build_model, measure_loss

STAGE_COUNT, STEP_COUNT = 4, 3000


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 45: a stage that stays slow can cost over 5% of loss")
@pytest.mark.parametrize("staleness_steps", ["none", 1000])
def test_last_stage_that_stays_slow_costs_at_most_five_percent_of_loss(staleness_steps):
    overrides = [f"model.stages={STAGE_COUNT}", f"limits.max_staleness_steps={staleness_steps}"]
    config = load_config(None, [*overrides, "training.microbatches_per_step=1"])
    plan, dataset = create_plan(config, STEP_COUNT, 1 << 30, None, None), SmoothRegression(1 / 3)
    model = build_model(STAGE_COUNT, dataset, model={"width": 32})
    reference_loss, loss = (
        measure_loss(model, dataset, STEP_COUNT, get_delay)
        for get_delay in (lambda _: plan.window_steps, plan.get_lag_limit)
    )
    check_promise(loss <= 1.05 * reference_loss, f"the loss is {loss:.4g} with lag and {reference_loss:.4g} without")
