"""Changes to the learning rule that make a run diverge with its staleness well inside the limit."""

from contextlib import AbstractContextManager, nullcontext
from typing import Any, Literal
from unittest.mock import patch

from kinetic.learning import optimizer
from kinetic.learning.adamw import compute_schedule_factor
from kinetic.learning.layout import Array
from kinetic.learning.settings import TrainingSettings

Fault = Literal["none", "dead_units", "large_bias", "rising_rate"]


def _add_bias_everywhere(self: Any, update: Array, scale: float, out: Array) -> None:
    out[:] = scale * update + self._bias
    self._bias *= 1 - 1 / self._averages.memory_steps


def _compute_rising_factor(training: TrainingSettings, step: int, progress: float) -> float:
    return compute_schedule_factor(training, step, min(progress, 0.3)) * 1000 ** max(0.0, progress - 0.3)


def inject_fault(fault: Fault) -> AbstractContextManager[Any]:
    """Return a context in which the rule has the fault.

    dead_units:  the bias also moves units that have no update term; diverges with training.betas = 0.9/0.99.
    large_bias:  the staleness weight is 3, so the delayed loop oscillates.
    rising_rate: the learning rate grows exponentially after 30% of the run.
    """
    return {
        "none": nullcontext(),
        "dead_units": patch.object(optimizer.FlatOptimizer, "_add_bias", _add_bias_everywhere),
        "large_bias": patch.object(optimizer, "compute_staleness_weight", lambda *_: 3.0),
        "rising_rate": patch.object(optimizer, "compute_schedule_factor", _compute_rising_factor),
    }[fault]
