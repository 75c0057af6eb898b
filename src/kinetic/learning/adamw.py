"""AdamW on a flat buffer, and the learning-rate schedule."""

import math

import numpy as np

from kinetic import native
from kinetic.learning.layout import Array, Layout
from kinetic.learning.settings import TrainingSettings

EPSILON = 1e-8
WARMUP_PROGRESS_MAX = 0.1


def compute_schedule_factor(training: TrainingSettings, step: int, progress: float) -> float:
    """Return the learning rate's factor for linear warm-up, a constant phase and linear decay."""
    warmup = max((step + 1) / max(1, training.warmup_steps), progress / WARMUP_PROGRESS_MAX)
    decay = (1 - progress) / training.decay_fraction if training.decay_fraction else 1.0
    return min(1.0, warmup) * min(1.0, max(0.0, decay))


def flush_small_values(values: Array, update_count: int) -> None:
    """Zero tiny values every 256 updates. A dead unit's moving averages would decay to subnormals, which are slow."""
    if update_count % 256 == 0:
        values[np.abs(values) < 1e-24] = 0


class AdamW:
    """Updates `weights` in place. Parameters with fewer than two dimensions are exempt from weight decay."""

    def __init__(self, layout: Layout, weights: Array, betas: tuple[float, float], weight_decay: float) -> None:
        self.weights = weights
        self.moments = np.zeros((2, layout.size), weights.dtype)
        self._betas, self._weight_decay = betas, weight_decay
        self._runs: list[tuple[slice, bool]] = []  # adjacent parameters that all decay, or of which none does
        for name, part in layout.slices.items():
            is_decayed = len(layout.shapes[name]) > 1
            start = self._runs.pop()[0].start if self._runs and self._runs[-1][1] == is_decayed else part.start
            self._runs.append((slice(start, part.stop), is_decayed))

    def apply_gradient(self, gradient: Array, learning_rate: float, update_count: int) -> None:
        """Make update number `update_count`, counted from 1. The moments lack their factors of 1 - beta."""
        beta1, beta2 = self._betas
        second_correction = math.sqrt((1 - beta2**update_count) / (1 - beta2))
        epsilon = EPSILON * second_correction
        step_size = learning_rate * second_correction * (1 - beta1) / (1 - beta1**update_count)
        for part, is_decayed in self._runs:
            weights, first, second = self.weights[part], self.moments[0, part], self.moments[1, part]
            retention = 1 - learning_rate * self._weight_decay if is_decayed else 1.0
            native.step_adamw(weights, first, second, gradient[part], beta1, beta2, epsilon, step_size, retention)
        flush_small_values(self.moments, update_count)
