"""Open bugs of the divergence detector and of the verdict on a finished run."""

from types import SimpleNamespace

import pytest

from kinetic.errors import DivergenceError
from kinetic.learning.divergence import DivergenceDetector
from kinetic.training.scores import Score
from kinetic.training.verdict import judge_run
from tests.known_bugs.support import PromiseError, check_promise


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 48: a collapsed model exits 0")
@pytest.mark.parametrize(
    ("training_losses", "final_loss"),
    [([0.5] * 200, 2.5), ([0.5] * 80 + [2.5] * 40, 2.5), ([0.0004] * 400 + [0.008] * 200, 0.008)],
    ids=["last-step", "short-job", "small-loss"],
)
def test_collapsed_model_fails_the_run(training_losses, final_loss):
    detector = DivergenceDetector()
    for loss in training_losses:
        detector.observe_loss(loss, 64)
    status = SimpleNamespace(
        **{"loss": training_losses[-1], "best_loss": None, "loss_excess": 0} | detector.get_metrics()
    )
    verdict = judge_run(status, [], Score("final", len(training_losses), 2048, {"loss": final_loss}), None)
    check_promise(verdict and verdict.is_failure, f"the verdict is {verdict}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 51: each new leader resets the divergence detector")
def test_divergence_is_detected_across_leader_changes():
    detector = DivergenceDetector()
    try:
        for step in range(1800):
            if step % 300 == 0:
                detector = DivergenceDetector(detector.dump_state())
            detector.observe_loss(0.5 if step < 300 else 2.5, 64)
    except DivergenceError:
        return
    raise PromiseError("the loss was five times its lowest for 1,500 steps")
