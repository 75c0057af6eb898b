"""Bug 740: the settings of the 24 x 1 benchmark in one process, with the first stage's lead of moving lag."""

import pytest
from threadpoolctl import threadpool_limits

from benchmarks.quality.harness import Chain
from benchmarks.quality.tasks import PendulumTask
from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import build_model, evaluate_chain

STAGE_COUNT, STEP_COUNT, ROW_COUNT = 24, 1000, 128
USUAL_LEAD_STEPS, LEAD_STEPS_MAX = 20, 51
TRAINING = {"learning_rate": 0.003, "weight_decay": 0.4, "betas": (0.85, 0.999)}


def measure_loss(get_lead):
    dataset = PendulumTask(0, ROW_COUNT, STEP_COUNT)
    model = build_model(STAGE_COUNT, dataset, {"learning_rate_ratio": 12}, {"width": 32}, **TRAINING)
    chain = Chain(
        model, STEP_COUNT, lambda stage, step: get_lead(step) * (STAGE_COUNT - 1 - stage) // (STAGE_COUNT - 1)
    )
    with threadpool_limits(1):
        for _ in range(STEP_COUNT):
            chain.run_step()
    return evaluate_chain(chain, dataset)["loss"]


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 740: a moving lead raises the final loss by over 2%")
def test_moving_lead_costs_at_most_two_percent_of_loss():
    loss = measure_loss(lambda step: min(LEAD_STEPS_MAX, USUAL_LEAD_STEPS + abs(step % 124 - 62)))
    ratio = loss / measure_loss(lambda _: USUAL_LEAD_STEPS)
    check_promise(ratio <= 1.02, f"the loss is {ratio:.3f} times that with the usual lead")
