"""AdamW on a flat buffer, and the interface through which another optimizer can replace it."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

import numpy as np

from kinetic import native
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout, copy_tensors
from kinetic.learning.schedule import StepRate
from kinetic.learning.threads import call_each

EPSILON = 1e-8

GradientTransform = Callable[[Sequence[bool]], None]  # linear and in place, for the selected parameters


class Updater(Protocol):
    """An optimizer that owns no weights: it steps a flat buffer in place, from a flat gradient buffer."""

    is_scale_invariant: bool  # whether a constant factor on all gradients leaves the steps unchanged
    has_user_code: bool  # which may constrain the weights, so that a step must stay as it is

    def apply_gradient(
        self, scale: float, has_gradient: Sequence[bool], rate: StepRate, transform: GradientTransform | None = None
    ) -> None:
        """Descend `scale` times the gradient, and overwrite it with the change of the weights.

        `transform` follows the user's changes of the gradient, such as a penalty, so that their balance is kept.
        Parameters without a gradient stay as they are. If none has one, the gradient buffer is undefined.
        """

    def dump_state(self) -> Tensors: ...

    def load_state(self, state: Tensors) -> None:
        """Continue from a `dump_state` result, with the hyperparameters of this object. The weights are loaded."""


class AdamW:
    """An `Updater`. Parameters with fewer than two dimensions are exempt from weight decay.

    `rate_factors` multiply the learning rates of the parameters that they name, but not their weight decay.
    """

    is_scale_invariant, has_user_code = True, False

    def __init__(
        self,
        layout: Layout,
        weights: Array,
        gradient: Array,
        *,
        learning_rate: float,
        betas: tuple[float, float],
        weight_decay: float,
        prefix: str = "optimizer/",
        rate_factors: Mapping[str, float] | None = None,
    ) -> None:
        self._learning_rate, self._betas, self._prefix = learning_rate, betas, prefix
        self._moments = np.zeros((2, layout.size), np.float32)  # without their factors of 1 - beta
        self._views = list(zip(*map(layout.list_vectors, (weights, *self._moments, gradient)), strict=True))
        self._decays = [weight_decay * (len(shape) > 1) for shape in layout.shapes.values()]
        self._rate_factors = [(rate_factors or {}).get(name, 1.0) for name in layout.shapes]
        self._counts = [0.0] * len(self._views)  # of each parameter's steps

    def apply_gradient(
        self, scale: float, has_gradient: Sequence[bool], rate: StepRate, transform: GradientTransform | None = None
    ) -> None:
        if transform:
            transform(has_gradient)
        learning_rate = self._learning_rate * rate.schedule_factor * rate.rule_factor

        def step_parameter(index: int) -> None:
            if has_gradient[index]:
                self._counts[index] += 1
                self._step_parameter(index, scale, learning_rate, self._decays[index])
            else:
                self._views[index][-1].fill(0)

        call_each(step_parameter, range(len(has_gradient)), self._moments.shape[1])

    def dump_state(self) -> Tensors:
        arrays = {"moments": self._moments, "counts": np.array(self._counts), "betas": np.array(self._betas)}
        return {self._prefix + name: values for name, values in arrays.items()}

    def load_state(self, state: Tensors) -> None:
        arrays, betas_name = self.dump_state(), f"{self._prefix}betas"
        copy_tensors({betas_name: arrays[betas_name]} | state, arrays)  # formats 1 to 3 have no betas
        self._counts = arrays[f"{self._prefix}counts"].tolist()
        for (_, *moments, _), count in zip(self._views, self._counts, strict=True):
            for moment, beta, saved_beta in zip(moments, self._betas, arrays[betas_name].tolist(), strict=True):
                if count and beta != saved_beta:
                    moment *= _sum_decay_weights(beta, count) / _sum_decay_weights(saved_beta, count)

    def _step_parameter(self, index: int, scale: float, learning_rate: float, decay: float) -> None:
        coefficients = self._get_coefficients(index, learning_rate)
        native.step_adamw(*self._views[index], scale, *coefficients, learning_rate * decay)

    def _get_coefficients(self, index: int, learning_rate: float) -> tuple[float, float, float, float]:
        """Return `beta1`, `beta2`, `epsilon` and `step_size` of `native.step_adamw`."""
        (beta1, beta2), count = self._betas, self._counts[index]
        second_correction = math.sqrt(_sum_decay_weights(beta2, count))
        step_size = self._rate_factors[index] * learning_rate * second_correction * (1 - beta1) / (1 - beta1**count)
        return beta1, beta2, EPSILON * second_correction, step_size


def _sum_decay_weights(beta: float, count: float) -> float:
    """Return the total weight of the `count` terms of a moment that decays by `beta` in each step."""
    return float((1 - beta**count) / (1 - beta))
