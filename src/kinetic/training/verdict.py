"""Judges a finished run by its training loss and its held-out curve (journal/status.md).

Either curve alone may rise in a sound run: the held-out loss by overfitting, and the training loss on harder data.
So one rise is a warning. The run fails if the training loss has risen and the held-out loss does not refute that. Only
an evaluation from the time of the low training loss can refute it.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from functools import cache
from itertools import islice, pairwise
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from kinetic.learning.baselines import Baselines
from kinetic.learning.divergence import RELATIVE_RISE_MIN, SCALED_RISE_MIN, LossHistory
from kinetic.learning.predictions import PredictionSummary
from kinetic.monitor.status.summary import describe_loss
from kinetic.training.scores import Score

_CONFIRMING_RISE_MIN = 0.02  # both scores are of the same examples, and the training loss is the primary evidence
_HIGH_STEP_FRACTION = 0.75
_SAMPLE_COUNT, _LOW_SAMPLE_COUNT_MAX = 8, 1  # A sample may lack the rare examples on which the model has collapsed.
_PLATEAU_STEPS = 256  # in its first steps, a healthy model may be at chance or emit only CTC blanks
_FALL_MIN = 0.02  # of the loss of a model that learns
_UNCHANGED_LOSS_TOLERANCE = 1e-3  # relative
_CHANCE_RATIO_MAX = 1.1  # a loss above this multiple of a constant prediction's may still be falling towards it
_SHORT_RUN_STEPS_MIN, _SHORT_RUN_RANGE_FACTOR = 3, 2.0
_SINGLE_STEP_RANGE_FACTOR = 8.0
_SIGN_TEST_STEPS_MIN = 24
_RANK_SCORE_MIN = 4.0  # in standard deviations; two samples of one distribution reach it in 3 of 100,000 cases
_RELATIVE_RISE_FLOOR = 0.15
_RISE_FACTOR, _SCALED_RISE_FLOOR = 10.0, 0.01  # a loss near zero must rise by that factor and that share of the scale
_PROGRESS_REMEDY = "Check training.learning_rate, and that gradients reach the parameters."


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
    history: LossHistory,
    comparisons: Sequence[Comparison],
    trained: Score,
    evaluated_training_loss: float | None,
    *,
    held_out_loss: float,
    measure_step_losses: Callable[[], Sequence[float]],
    sample_losses: Iterable[float] = (),
) -> Verdict | None:
    """Return None for a plain success.

    `trained` is the final model's score on the last training microbatches, which shows a collapse that is too recent
    for `history.loss_excess`. `evaluated_training_loss` is the lowest training loss at the time of an evaluation.
    `measure_step_losses` returns the training losses that the final weights have in the steps of `history.upper_loss`.
    `sample_losses` are like the loss of `trained`, on ever earlier microbatches. They are read only if that is high.
    """
    loss_scale, upper_loss, best_loss = history.loss_scale, history.upper_loss, history.best_loss
    rises = [comparison for comparison in comparisons if comparison.has_risen]
    clear_rises = [rise for rise in rises if rise.final.is_clearly_worse(rise.lowest, loss_scale)]
    if best_loss is None:  # a short run; an overfitted model would score lower on its training data
        best_loss = clear_rises[0].lowest.loss if clear_rises else upper_loss
    # `trained.loss` is a mean, which rare examples with a large loss put far above the medians of `history.best_loss`.
    best_mean = best_loss if history.best_loss is None else max(best_loss, history.long_mean_loss)
    threshold, best = best_mean + _compute_margin(best_mean, loss_scale), replace(trained, metrics={"loss": best_mean})
    is_high = trained.loss > threshold and trained.is_clearly_worse(best, loss_scale)
    find_collapse = _find_short_run_collapse if history.first_losses else _find_noisy_run_collapse
    measure_step_losses = cache(measure_step_losses)
    if history.loss_excess:
        excess, text = history.loss_excess, f"{describe_loss(history)}"
    elif (is_high and clear_rises and _are_samples_high(sample_losses, threshold)) or (
        _has_collapsed(history, trained.loss, held_out_loss, measure_step_losses)
    ):
        best_loss = min(best_loss, upper_loss)
        excess, text = trained.loss - best_loss, _describe_final_loss(trained.loss, best_loss)
    elif (level := find_collapse(history, trained.loss, held_out_loss, measure_step_losses)) is not None:
        excess, text = trained.loss - level, _describe_final_loss(trained.loss, best_loss := level)
    elif is_high:
        text = _describe_final_loss(trained.loss, best_mean)
        return Verdict(False, f"{text} Noise, evaluation mode or averaged weights may explain that.")
    elif clear_rises and history.rate_rise > _CONFIRMING_RISE_MIN * abs(best_loss):
        return Verdict(False, f"{clear_rises[0].describe_rise()} The run has ended at a higher learning rate.")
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


def judge_predictions(
    predictions: PredictionSummary,
    step_count: int,
    summarize_start: Callable[[], PredictionSummary],
    *,
    has_trained_start: bool,
) -> Verdict | None:
    """Judge the result's `predictions` on its last training data. Such a model need never have had a lower loss."""
    if predictions.has_constant_transcripts:
        text = (
            f"After {step_count:,} steps, the model emits only blanks or one fixed transcript for its training clips."
        )
        if step_count >= _PLATEAU_STEPS:
            return Verdict(True, text)
        if has_trained_start and summarize_start().recognizes_clips():
            return Verdict(True, f"{text} Its initial weights recognized them in part.")
        if not predictions.has_constant_outputs:
            return Verdict(False, f"{text} The job may be too short for CTC.")
    if predictions.has_constant_outputs:
        text = "The model has the same output for all of its last training data."
        return Verdict(not summarize_start().has_constant_outputs, text)
    return None


def judge_progress(baselines: Baselines, step_count: int, start: Comparison | None) -> Verdict | None:
    """Fail a model that is at chance on its last training data, unless their labels may be unpredictable."""
    if step_count < _PLATEAU_STEPS or (ratio := baselines.compute_loss_ratio()) < 1 - _FALL_MIN:
        return None
    may_be_falling = not start or start.final.loss < (1 - _FALL_MIN) * start.lowest.loss
    if ratio > _CHANCE_RATIO_MAX and may_be_falling:
        return None
    # With few labels, `ratio` is noisy, so the held-out loss must confirm it.
    if not baselines.has_linear_signal(allows_few_labels=not may_be_falling):
        return None
    return Verdict(
        True,
        f"After {step_count:,} steps, its loss on its last training data is {ratio:.3g} times that of a constant "
        f"prediction, although a linear fit of the features predicts the labels. {_PROGRESS_REMEDY}",
    )


def judge_change(
    predictions: PredictionSummary,
    step_count: int,
    start: Comparison | None,
    summarize_start: Callable[[], PredictionSummary],
    *,
    has_random_start: bool,
    has_trained_start: bool,
) -> Verdict | None:
    """Fail a model that still has the outputs of untrained initial weights. This holds for any labels and loss.

    Trained weights may start at their optimum. Weights of unknown origin count as untrained if they are at chance.
    """
    if step_count < _PLATEAU_STEPS or has_trained_start or not start:
        return None
    if not math.isclose(start.final.loss, start.lowest.loss, rel_tol=_UNCHANGED_LOSS_TOLERANCE):
        return None
    is_untrained = has_random_start or predictions.baselines.compute_loss_ratio() >= 1 - _FALL_MIN
    if not (is_untrained and predictions.has_same_outputs(summarize_start())):
        return None
    return Verdict(
        True,
        f"After {step_count:,} steps, it has the outputs and the held-out loss ({start.final.loss:.4g}) of its "
        f"untrained initial weights. {_PROGRESS_REMEDY}",
    )


def _are_samples_high(sample_losses: Iterable[float], threshold: float) -> bool:
    """Return whether nearly all exceed `threshold`. Rare examples with a large loss make one sample noisy."""
    low_losses = (loss for loss in islice(sample_losses, _SAMPLE_COUNT) if loss <= threshold)
    return len(list(islice(low_losses, _LOW_SAMPLE_COUNT_MAX + 1))) <= _LOW_SAMPLE_COUNT_MAX


def _find_short_run_collapse(
    history: LossHistory, trained_loss: float, held_out_loss: float, measure_step_losses: Callable[[], Sequence[float]]
) -> float | None:
    """Return the lowest level of two consecutive `first_losses`, if the final weights are far above it in every step.

    So few steps have no quantiles, so the rise must also exceed the range of the repeated steps severalfold. In a run
    of three steps, the level is that of one step, and the factor is larger.
    """
    if len(history.first_losses) < _SHORT_RUN_STEPS_MIN:
        return None
    level, range_factor = min(history.first_losses[1:]), _SINGLE_STEP_RANGE_FACTOR
    if len(history.first_losses) > _SHORT_RUN_STEPS_MIN:
        level, range_factor = min(max(pair) for pair in pairwise(history.first_losses)), _SHORT_RUN_RANGE_FACTOR
    threshold = level + _compute_margin(level, history.loss_scale)
    if (final_loss := min(trained_loss, held_out_loss)) <= threshold:
        return None
    losses = [*measure_step_losses(), final_loss]
    noise_margin = range_factor * (max(losses) - min(losses))
    return level if min(losses) > max(threshold, level + noise_margin) else None


def _find_noisy_run_collapse(
    history: LossHistory, trained_loss: float, held_out_loss: float, measure_step_losses: Callable[[], Sequence[float]]
) -> float | None:
    """Return `lowest_mean_loss`, if the final weights are far above it on average, and noise cannot explain that.

    A few steps with a high loss raise `upper_loss`, so that it can hide such a rise. Noise is excluded if every
    repeated step is above that level, or if the repeated steps clearly rank above the run's last steps.
    """
    level = history.lowest_mean_loss
    threshold = level + _compute_margin(level, history.loss_scale)
    if min(trained_loss, held_out_loss) <= threshold or _has_harder_data(level, trained_loss, held_out_loss):
        return None
    if len(losses := measure_step_losses()) < _SIGN_TEST_STEPS_MIN:
        return None
    is_always_high = min(losses) > level + _RELATIVE_RISE_FLOOR * abs(level)
    is_significant = is_always_high or _compute_rank_score(losses, history.recent_losses) >= _RANK_SCORE_MIN
    return level if fmean(losses) > threshold and is_significant else None


def _compute_rank_score(losses: Sequence[float], references: Sequence[float]) -> float:
    """Return the standardized Mann-Whitney statistic, which is positive if `losses` tend to exceed `references`."""
    pair_count = len(losses) * len(references)
    higher_count = sum(loss > reference for loss in losses for reference in references)
    variance = pair_count * (len(losses) + len(references) + 1) / 12
    return variance and (higher_count - pair_count / 2) / math.sqrt(variance)


def _has_harder_data(level: float, trained_loss: float, held_out_loss: float) -> bool:
    """Return whether harder training data explains most of the rise from `level` to `trained_loss`."""
    return held_out_loss < (level + trained_loss) / 2


def _compute_margin(loss: float, loss_scale: float) -> float:
    return max(RELATIVE_RISE_MIN * abs(loss), SCALED_RISE_MIN * loss_scale)


def _has_collapsed(
    history: LossHistory, trained_loss: float, held_out_loss: float, measure_step_losses: Callable[[], Sequence[float]]
) -> bool:
    """Return whether the final weights lose clearly more in most steps of the run's best period than it did then.

    The comparison of quantiles assumes no distribution of the losses. Step losses are in training mode and of the
    weights that are not averaged, and the other two losses are of the exported model.
    """
    upper_loss, loss_scale = history.upper_loss, history.loss_scale
    level = abs(upper_loss)
    # A run that has made little progress can lose all of it in a small rise.
    relative_margin = min(RELATIVE_RISE_MIN * level, max((loss_scale - upper_loss) / 2, _RELATIVE_RISE_FLOOR * level))
    scaled_margin = min(SCALED_RISE_MIN * loss_scale, max(_RISE_FACTOR * level, _SCALED_RISE_FLOOR * loss_scale))
    threshold = upper_loss + max(relative_margin, scaled_margin)
    mean_threshold = history.lowest_mean_loss + _RELATIVE_RISE_FLOOR * abs(history.lowest_mean_loss)
    if not (trained_loss > threshold and min(trained_loss, held_out_loss) > mean_threshold):
        return False
    if _has_harder_data(upper_loss, trained_loss, held_out_loss):
        return False
    step_losses = measure_step_losses()
    return sum(loss > threshold for loss in step_losses) > _HIGH_STEP_FRACTION * len(step_losses)


def _describe_final_loss(loss: float, best_loss: float) -> str:
    return f"The final model scores {loss:.4g} on its last training data, against a best of {best_loss:.4g}."
