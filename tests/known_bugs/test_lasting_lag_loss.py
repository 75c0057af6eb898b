"""The loss of a short job whose true gradients stay as late as the default limits allow."""

import pytest

from benchmarks.quality.harness import Chain
from kinetic.config import load_config
from kinetic.runtime.planning import create_plan
from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import ToyDataset, build_model, evaluate_chain

STAGE_COUNT, STEP_COUNT = 4, 3000


def measure_loss(get_delay):
    dataset = ToyDataset(is_regression=True)
    chain = Chain(build_model(STAGE_COUNT, dataset), STEP_COUNT, get_delay)
    for _ in range(STEP_COUNT):
        chain.run_step()
    return evaluate_chain(chain, dataset)["loss"]


# The increase is 5.7%, so the rounding of another processor can decide the result.
@pytest.mark.xfail(strict=False, raises=PromiseError, reason="bug 45: a stage that stays slow can cost over 5% of loss")
def test_second_stage_that_stays_slow_costs_at_most_five_percent_of_loss():
    config = load_config(None, [f"model.stages={STAGE_COUNT}", "training.microbatches_per_step=1"])
    plan = create_plan(config, STEP_COUNT, 1 << 30, None, None)
    reference_loss = measure_loss(lambda stage, step: plan.window_steps)
    loss = measure_loss(lambda stage, step: plan.window_steps if stage else plan.get_staleness_limit(step))
    check_promise(loss <= 1.05 * reference_loss, f"the loss is {loss:.4g} with lag and {reference_loss:.4g} without")
