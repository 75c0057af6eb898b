"""Judges a finished run by its training loss and its held-out curve (journal/status.md).

Either curve alone may rise in a sound run: the held-out loss by overfitting, and the training loss on harder data.
So one rise is a warning. The run fails if the training loss has risen and the held-out loss does not refute that.
"""

from collections.abc import Sequence
from typing import NamedTuple

from kinetic.monitor.status.schema import RunStatus
from kinetic.monitor.status.summary import describe_loss
from kinetic.training.scores import Score

_CONFIRMING_RISE_MIN = 0.02  # both scores are of the same examples, and the training loss is the primary evidence


class Comparison(NamedTuple):
    """The final model, and the lowest loss that was measured during training on the same held-out examples."""

    final: Score
    lowest: Score

    @property
    def has_risen(self) -> bool:
        return self.final.loss > self.lowest.loss + _CONFIRMING_RISE_MIN * abs(self.lowest.loss)

    def describe_rise(self) -> str:
        return (
            f"The held-out loss has risen from {self.lowest.loss:.4g}, after {self.lowest.microbatch_count:,} "
            f"microbatches, to {self.final.loss:.4g}."
        )


class Verdict(NamedTuple):
    is_failure: bool
    text: str


def judge_run(status: RunStatus, comparisons: Sequence[Comparison]) -> Verdict | None:
    """Return None for a plain success."""
    rises = [comparison for comparison in comparisons if comparison.has_risen]
    if status.loss_excess and rises:
        return Verdict(True, f"{describe_loss(status)} {rises[0].describe_rise()}")
    if status.loss_excess and comparisons:
        return Verdict(False, f"{describe_loss(status)} The held-out loss has not risen.")
    if status.loss_excess:
        return Verdict(True, f"{describe_loss(status)}")
    for rise in rises:
        if rise.final.is_clearly_worse(rise.lowest):
            return Verdict(False, f"{rise.describe_rise()} The training loss has not, so the model may be overfitting.")
    return None
