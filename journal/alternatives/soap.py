"""SOAP: AdamW in the eigenbases of each weight matrix's gradient covariances (journal/learning-large-steps.md)."""

import math
from typing import Any

import numpy as np

from kinetic.interfaces import Tensors
from kinetic.learning.adamw import AdamW
from kinetic.learning.layout import Array, Layout
from kinetic.learning.workspace import get_scratch

# An axis that is longer than this, or than this multiple of the other axis, is not rotated.
DIMENSION_MAX, ASPECT_RATIO_MAX = 1024, 4
STATE_COPIES_MAX = 2 * ASPECT_RATIO_MAX + 1  # of the covariances and bases, relative to the weights
BASIS_PERIOD_STEPS = 20
COVARIANCE_DECAY = 0.99
_DAMPING = 1e-6  # on a covariance of trace 1; it keeps the basis of the null space


class _Axis:
    """The covariance of a gradient matrix's rows or columns, and its eigenvectors as the columns of `basis`."""

    def __init__(self, size: int) -> None:
        self.covariance, self.basis = np.zeros((size, size), np.float32), np.eye(size, dtype=np.float32)

    def update_basis(self) -> None:
        """Make one step of orthogonal iteration."""
        if (trace := self.covariance.trace()) > np.finfo(np.float32).tiny:
            self.basis[:] = np.linalg.qr(self.covariance @ self.basis / trace + _DAMPING * self.basis).Q


class _Rotation:
    """The bases of one parameter, as a matrix of its first axis by all others. Arguments are flat views."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._shape = math.prod(shape[:1]), math.prod(shape[1:])
        size_max = min(DIMENSION_MAX, ASPECT_RATIO_MAX * min(self._shape))
        self.axes = {index: _Axis(size) for index, size in enumerate(self._shape) if 1 < size <= size_max}

    def observe_gradient(self, gradient: Array) -> None:
        matrix = gradient.reshape(self._shape)
        transposed = matrix.T.copy()  # NumPy's symmetric product of two views is slower at these sizes
        for index, axis in self.axes.items():
            axis.covariance *= COVARIANCE_DECAY
            axis.covariance += transposed @ matrix if index else matrix @ transposed

    def rotate_vector(self, vector: Array, *, is_inverse: bool = False) -> None:
        matrix = vector.reshape(self._shape)
        if axis := self.axes.get(0):
            matrix = (axis.basis if is_inverse else axis.basis.T) @ matrix
        if axis := self.axes.get(1):
            matrix = matrix @ (axis.basis.T if is_inverse else axis.basis)
        vector[:] = matrix.ravel()


class Soap(AdamW):
    """An `Updater` with the arguments of `AdamW`. Both moments are kept in the rotated coordinates."""

    def __init__(self, layout: Layout, weights: Array, gradient: Array, **options: Any) -> None:
        super().__init__(layout, weights, gradient, **options)
        self._rotations = [_Rotation(shape) for shape in layout.shapes.values()]

    def dump_state(self) -> Tensors:
        state = super().dump_state()
        for parameter_index, rotation in enumerate(self._rotations):
            for axis_index, axis in rotation.axes.items():
                prefix = f"{self._prefix}soap/{parameter_index}/{axis_index}"
                state |= {f"{prefix}/covariance": axis.covariance, f"{prefix}/basis": axis.basis}
        return state

    def _step_parameter(self, index: int, weights: Array, scale: float, learning_rate: float, decay: float) -> None:
        rotation, (_, first_moment, _, gradient) = self._rotations[index], self._views[index]
        gradient *= scale
        rotation.observe_gradient(gradient)
        if self._counts[index] % BASIS_PERIOD_STEPS == BASIS_PERIOD_STEPS // 2:
            rotation.rotate_vector(first_moment, is_inverse=True)
            for axis in rotation.axes.values():
                axis.update_basis()
            rotation.rotate_vector(first_moment)
        rotation.rotate_vector(gradient)
        scratch = get_scratch("soap", len(weights))
        scratch.fill(0)
        super()._step_parameter(index, scratch, 1.0, learning_rate, 0.0)
        rotation.rotate_vector(gradient, is_inverse=True)
        gradient -= learning_rate * decay * weights
        weights += gradient
