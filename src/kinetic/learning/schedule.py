"""The learning rates of a stage and of its head, as functions of the step and the job's progress."""

import math
from dataclasses import dataclass

from kinetic.interfaces import Dataset
from kinetic.learning.settings import PredictorSettings, TrainingSettings

WARMUP_PROGRESS_MAX = 0.1
HEAD_WARMUP_STEPS = 200
LOOKAHEAD_STEPS, SYNTHETIC_LOOKAHEAD_STEPS = 4.0, 2.0
_LOOKAHEAD_BETA, _MOMENTUM_FACTOR_MAX = 0.9, 3.0  # the first beta for which those two were chosen
_HEAD_RATE_RATIO, _HEAD_RATE_MIN, _HEAD_RATE_MAX = 8.0, 0.002, 0.01
_OUTPUT_RATE_MAX = 0.024
_DEPTH_RATE_STAGES = 4.0  # the count of later stages that halves the first stage's rate
_NARROW_WIDTH_MAX, _NARROW_RATE = 256, 0.016
_SMALL_HEAD_RATE_SCALE = 1.6  # below 25,600 parameters, the limit rises with the inverse of the width


@dataclass(frozen=True, slots=True)
class StepRate:
    """The factors on the learning rate of one step."""

    step: int
    schedule_factor: float  # from the `[training]` table; a scheduler of the user's replaces it
    rule_factor: float


def count_scheduled_microbatches(dataset: Dataset) -> int:
    """Return the job's length in microbatches of its present size, which a restore may have changed."""
    return dataset.microbatch_count + getattr(dataset, "id_offset", 0)


def compute_progress_scale(dataset: Dataset) -> float:
    """Return the remaining fraction of the job's data over the remaining fraction of its ids."""
    return dataset.microbatch_count / count_scheduled_microbatches(dataset)


def scale_progress(progress: float, scale: float) -> float:
    return progress if scale == 1 else max(0.0, 1 - scale * (1 - progress))


def compute_warmup_factor(warmup_steps: int, step: int, progress: float) -> float:
    """Return a factor that rises linearly to 1 over `warmup_steps`, or over a tenth of the job if that is shorter."""
    return min(1.0, max((step + 1) / max(1, warmup_steps), progress / WARMUP_PROGRESS_MAX))


def compute_decay_factor(training: TrainingSettings, progress: float) -> float:
    if not training.decay_fraction:
        return 1.0
    return math.pow(min(1.0, max(0.0, (1 - progress) / training.decay_fraction)), training.decay_power)


def compute_schedule_factor(training: TrainingSettings, step: int, progress: float) -> float:
    """Return the learning rate's factor for linear warm-up, a constant phase and polynomial decay."""
    return compute_warmup_factor(training.warmup_steps, step, progress) * compute_decay_factor(training, progress)


def get_head_rate(
    training: TrainingSettings, predictor: PredictorSettings, parameter_count: int, rate_limit: float
) -> float:
    """Return the head's peak learning rate. A head starts from random weights even when the stage is fine-tuned."""
    if predictor.learning_rate_ratio is not None:
        return predictor.learning_rate_ratio * training.learning_rate
    rate_max = max(_HEAD_RATE_MAX, _SMALL_HEAD_RATE_SCALE / math.sqrt(max(1, parameter_count)))
    return min(rate_limit, rate_max, max(_HEAD_RATE_MIN, _HEAD_RATE_RATIO * training.learning_rate))


def compute_readout_rate_max(training: TrainingSettings, width: int) -> float:
    """Return a limit on the rates of the built-in model's output layer and heads.

    A step moves their logits in proportion to `width`, so the rates of narrow models make a wide one oscillate
    (journal/large-stages.md).
    """
    if width <= _NARROW_WIDTH_MAX:
        return math.inf
    return max(training.learning_rate, _NARROW_RATE * math.pow(_NARROW_WIDTH_MAX / width, 1.5))


def get_output_rate_factor(training: TrainingSettings, rate_max: float) -> float:
    """Return the factor on the learning rate of the built-in model's output layer.

    That layer must follow the residual stream as fast as the heads do. Otherwise its error dominates the true
    gradients, and every stage corrects that same error at once (journal/learning-soap.md).
    """
    if training.rule != "synthetic":
        return 1.0
    return min(_HEAD_RATE_RATIO, max(1.0, min(rate_max, _OUTPUT_RATE_MAX) / training.learning_rate))


def compute_depth_rate_factor(stage: int, stage_count: int) -> float:
    """Return the factor on the learning rate, but not on the weight decay, of a deep chain's stage with SOAP.

    An early head lacks most of the later stages' capacity. At the full rate its stage learns features that suit only
    that head, and every later stage and head must follow each of its steps (journal/deep-chains.md).
    """
    later_count = stage_count - 1 - stage
    return math.pow(1 + (stage_count - 1) / _DEPTH_RATE_STAGES, -later_count / max(1, stage_count - 1))


def select_lookahead_steps(training: TrainingSettings, default_steps: float) -> float:
    """A look-ahead of L steps divides the highest stable rate of a gradient without delay by 1 + 2 L."""
    if training.lookahead_steps is not None:
        return training.lookahead_steps
    return default_steps if training.rule == "synthetic" else 0.0


def compute_momentum_factor(first_beta: float) -> float:
    """Return the factor on the default look-ahead beside a head.

    Momentum delays a step by 1 / (1 - `first_beta`) steps, and attenuates fast oscillations by as much. So the
    look-ahead must and can grow in proportion (journal/bugs/1068-high-momentum-oscillates.md).
    """
    return min(_MOMENTUM_FACTOR_MAX, max(1.0, (1 - _LOOKAHEAD_BETA) / (1 - first_beta)))


def has_whitening(training: TrainingSettings) -> bool:
    if training.whitening is not None:
        return training.whitening
    return training.rule == "synthetic" and training.optimizer != "soap"
