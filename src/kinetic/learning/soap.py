"""SOAP: AdamW in the eigenbases of the covariances of each weight matrix's gradient rows and columns.

A few directions hold most of a layer's curvature. In a large step, the oscillation along them dominates every second
moment of AdamW and slows all other directions. The eigenbases separate them (journal/learning-soap.md).
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from kinetic import native
from kinetic.interfaces import Tensors
from kinetic.learning.adamw import AdamW
from kinetic.learning.layout import Array, Layout
from kinetic.learning.workspace import get_scratch

# An axis that is longer than this, or than this multiple of the other axis, is not rotated.
DIMENSION_MAX, ASPECT_RATIO_MAX = 512, 4
BASIS_PERIOD_STEPS = 20
COVARIANCE_DECAY = 0.8  # for each period
# The `mean_share` of a stage that follows a head. Without it, output directions in which the head's loss is flat get
# the full rate from late gradients alone, and oscillate.
SYNTHETIC_MEAN_SHARE = 0.25
_DAMPING = 1e-6  # on a covariance of trace 1; it keeps the basis of the null space
_COVARIANCE_MIN = 1e-30  # smaller values are zeroed before they decay to subnormals, which are slow


class Soap(AdamW):
    """An `Updater` with the `options` of `AdamW`. A matrix's moments are kept in its eigenbases.

    `mean_share` of each second moment is replaced by the mean over the matrix's outputs.
    """

    def __init__(
        self, layout: Layout, weights: Array, gradient: Array, mean_share: float = 0.0, **options: Any
    ) -> None:
        super().__init__(layout, weights, gradient, **options)
        self._shapes, self._mean_share = list(layout.shapes.values()), mean_share
        # For each parameter and rotated axis. The columns of a basis are the eigenvectors of its covariance.
        self._bases = [
            {axis: np.eye(shape[axis], dtype=np.float32) for axis in _list_rotated_axes(shape)}
            for shape in self._shapes
        ]
        self._covariances = [{axis: np.zeros_like(basis) for axis, basis in bases.items()} for bases in self._bases]

    def dump_state(self) -> Tensors:
        return super().dump_state() | self._dump_rotations()

    def load_state(self, state: Tensors) -> None:
        """A state of `AdamW` continues from identity bases."""
        super().load_state(self._dump_rotations() | state)

    def _dump_rotations(self) -> Tensors:
        return {
            f"{self._prefix}{name}/{index}/{axis}": matrix
            for name, parameters in (("bases", self._bases), ("covariances", self._covariances))
            for index, matrices in enumerate(parameters)
            for axis, matrix in matrices.items()
        }

    def _step_parameter(self, index: int, scale: float, learning_rate: float, decay: float) -> None:
        if not (bases := self._bases[index]):
            super()._step_parameter(index, scale, learning_rate, decay)
            return
        weights, first, second, gradient = (view.reshape(self._shapes[index]) for view in self._views[index])
        gradient *= scale
        transposed = gradient.T.copy()  # NumPy's symmetric product of two views is slower at these sizes
        for axis, covariance in self._covariances[index].items():
            covariance += transposed @ gradient if axis else gradient @ transposed
        if (self._counts[index] - index) % BASIS_PERIOD_STEPS == BASIS_PERIOD_STEPS // 2:
            unrotated = _unrotate_matrix(first, bases)
            for axis, covariance in self._covariances[index].items():
                _update_basis(covariance, bases[axis])
            first[:] = _rotate_matrix(unrotated, bases)
        rotated, scratch = _rotate_matrix(gradient, bases), get_scratch("soap", gradient.shape[1])
        coefficients = self._get_coefficients(index, learning_rate)
        native.compute_soap_change(first, second, rotated, scratch, *coefficients, self._mean_share)
        np.subtract(_unrotate_matrix(rotated, bases), learning_rate * decay * weights, gradient)
        weights += gradient


def estimate_rotation_bytes(layout: Layout) -> int:
    return sum(8 * shape[axis] ** 2 for shape in layout.shapes.values() for axis in _list_rotated_axes(shape))


def remove_rotations(state: Tensors, layout: Layout, prefix: str) -> Tensors:
    """Return `state` with the moments of `Soap` under `prefix`, if it has any, converted to those of `AdamW`."""
    for index in range(len(layout.shapes)):
        if bases := {axis: state[name] for axis in (0, 1) if (name := f"{prefix}bases/{index}/{axis}") in state}:
            state = state | {f"{prefix}moments": state[f"{prefix}moments"].copy()}
            first, second = (layout.list_views(moment)[index] for moment in state[f"{prefix}moments"])
            first[:] = _unrotate_matrix(first, bases)
            second[:] = _unrotate_matrix(second, {axis: basis**2 for axis, basis in bases.items()})
    return state


def _list_rotated_axes(shape: tuple[int, ...]) -> list[int]:
    if len(shape) != 2:
        return []
    return [axis for axis in (0, 1) if 1 < shape[axis] <= min(DIMENSION_MAX, ASPECT_RATIO_MAX * min(shape))]


def _rotate_matrix(matrix: Array, bases: Mapping[int, Array]) -> Array:
    for axis, basis in bases.items():
        matrix = matrix @ basis if axis else basis.T @ matrix
    return matrix


def _unrotate_matrix(matrix: Array, bases: Mapping[int, Array]) -> Array:
    return _rotate_matrix(matrix, {axis: basis.T for axis, basis in bases.items()})


def _update_basis(covariance: Array, basis: Array) -> None:
    """Make one step of orthogonal iteration."""
    covariance *= COVARIANCE_DECAY
    covariance[np.abs(covariance) < _COVARIANCE_MIN] = 0
    if trace := covariance.trace():
        basis[:] = np.linalg.qr((covariance / trace) @ basis + _DAMPING * basis).Q
