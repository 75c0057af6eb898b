"""Bug 823: a deep chain with SOAP and old weights ends above backpropagation's loss at equal frames."""

import pytest
from threadpoolctl import threadpool_limits

from benchmarks.quality.harness import Chain, parse_delay
from benchmarks.quality.tasks import PendulumTask
from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import build_model, evaluate_chain

STAGE_COUNT, STEP_COUNT, ROW_COUNT = 16, 4000, 512
TRAINING = {"optimizer": "soap", "learning_rate": 0.004, "betas": (0.9, 0.99), "decay_fraction": 0.9, "decay_power": 2}


def measure_loss(rule, weight_decay, delay):
    dataset = PendulumTask(0, ROW_COUNT, STEP_COUNT)
    model = build_model(STAGE_COUNT, dataset, rule=rule, weight_decay=weight_decay, **TRAINING)
    chain = Chain(model, STEP_COUNT, parse_delay(delay, STAGE_COUNT, STEP_COUNT), stale_count=int(rule == "synthetic"))
    with threadpool_limits(1):
        for _ in range(STEP_COUNT):
            chain.run_step()
    return evaluate_chain(chain, dataset)["loss"]


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 823: a deep chain ends above backpropagation's loss")
def test_deep_chain_ends_near_the_loss_of_backpropagation():
    ratio = measure_loss("synthetic", 0.4, "tapered:32") / measure_loss("backprop", 0.2, "0")
    assert ratio < 1.37  # about 1.5 with heads of one block, no slow average, and equal rates
    check_promise(ratio <= 1.1, f"the loss is {ratio:.2f} times that of backpropagation")
