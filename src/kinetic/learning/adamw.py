"""AdamW on a flat buffer, and the learning-rate schedule."""

import math

import numpy as np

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
        self._decayed: list[slice] = []
        for name, part in layout.slices.items():
            if len(layout.shapes[name]) > 1:
                is_adjacent = bool(self._decayed) and self._decayed[-1].stop == part.start
                self._decayed.append(slice(self._decayed.pop().start, part.stop) if is_adjacent else part)

    def apply_gradient(self, gradient: Array, learning_rate: float, update_count: int) -> None:
        """Make update number `update_count`, counted from 1. Overwrites `gradient`.

        The moments are stored without their factors of 1 - beta, which saves two passes over the buffer.
        """
        beta1, beta2 = self._betas
        first, second = self.moments
        first *= beta1
        first += gradient
        gradient *= gradient
        second *= beta2
        second += gradient
        second_correction = math.sqrt((1 - beta2**update_count) / (1 - beta2))
        np.sqrt(second, out=gradient)
        gradient += EPSILON * second_correction
        np.divide(first, gradient, out=gradient)
        gradient *= learning_rate * second_correction * (1 - beta1) / (1 - beta1**update_count)
        for part in self._decayed:
            self.weights[part] *= 1 - learning_rate * self._weight_decay
        self.weights -= gradient
        flush_small_values(self.moments, update_count)
