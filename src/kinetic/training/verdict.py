"""Judges a finished run by its training loss and its held-out curve (journal/status.md).

Either curve alone may rise in a sound run: the held-out loss by overfitting, and the training loss on harder data.
So one rise is a warning. The run fails if the training loss has risen and the held-out loss does not refute that. Only
an evaluation from the time of the low training loss can refute it.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from kinetic.learning.divergence import ABSOLUTE_RISE_MIN, RELATIVE_RISE_MIN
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


def judge_run(
    status: RunStatus, comparisons: Sequence[Comparison], trained: Score, evaluated_training_loss: float | None
) -> Verdict | None:
    """Return None for a plain success.

    `trained` is the final model's score on the last training microbatches, which shows a collapse that is too recent
    for `status.loss_excess`. `evaluated_training_loss` is the lowest training loss at the time of an evaluation.
    """
    rises = [comparison for comparison in comparisons if comparison.has_risen]
    clear_rises = [rise for rise in rises if rise.final.is_clearly_worse(rise.lowest)]
    best_loss = status.best_loss
    if best_loss is None and clear_rises:  # a short run; an overfitted model would score lower on its training data
        best_loss = clear_rises[0].lowest.loss
    if best_loss is None:
        return None
    best, margin = _replace_loss(trained, best_loss), max(RELATIVE_RISE_MIN * abs(best_loss), ABSOLUTE_RISE_MIN)
    if status.loss_excess:
        excess, text = status.loss_excess, f"{describe_loss(status)}"
    elif trained.loss > best_loss + margin and trained.is_clearly_worse(best):
        excess = trained.loss - best_loss
        text = (
            f"The final model scores {trained.loss:.4g} on its last training data, against a best of {best_loss:.4g}."
        )
        if not clear_rises and not _replace_loss(trained, status.loss or best_loss).is_clearly_worse(best):
            return Verdict(False, f"{text} Evaluation mode or averaged weights may explain that.")
    elif clear_rises:
        return Verdict(
            False, f"{clear_rises[0].describe_rise()} The training loss has not, so the model may be overfitting."
        )
    else:
        return None
    if rises:
        return Verdict(True, f"{text} {rises[0].describe_rise()}")
    if comparisons and evaluated_training_loss is not None and evaluated_training_loss < best_loss + excess / 2:
        return Verdict(False, f"{text} The held-out loss has not risen.")
    return Verdict(True, f"{text} The held-out loss was not measured near that best.")


def _replace_loss(score: Score, loss: float) -> Score:
    return replace(score, metrics={"loss": loss})
