"""Low-rank whitening of each tensor's gradient and step, around any optimizer (journal/one-learning-rule.md).

A late gradient makes the weights oscillate along the directions of high curvature, which are also those of high
gradient variance. Each tensor is viewed as a matrix G. For each of its two axes, the transform P multiplies the leading
eigenvectors of the gradient's covariance, and their complement, by sqrt(2 / (1 + v)). Here v is the variance in
that direction over the mean of all directions. An element that is zero stays zero, which keeps unused rows and masks.
A gradient that persists is no oscillation, and needs the full rate. So the covariance is about the recent mean, and the
part of v above 1 is multiplied by the *strength*: the square of the deviations' share of the gradient's energy.

Array names end in their dimensions: N is the size of an axis, M that of the other axis, and R the rank.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from kinetic import native
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout

RANK_MAX = 16
# After the first `_INITIAL_STEPS`, in each of which both happen, the covariances get a sample and the bases are renewed
# with these periods.
SAMPLE_PERIOD_STEPS, BASIS_PERIOD_STEPS, _INITIAL_STEPS = 4, 12, 10
AVERAGE_SAMPLES, SHARE_SAMPLES, MEAN_SAMPLES = 16, 8, 4  # the lengths of the moving covariances, share and mean
# A step that lies mostly in the attenuated directions would shrink, which a short job cannot make up for.
STEP_NORM_RATIO_MIN = 1.3
_EXPLICIT_SIZE_MAX = 128  # along a shorter axis, one product with an N x N matrix is faster than two of rank R
_AXIS_STATE_SIZE = 1 << 16  # the state of an axis has at most this many values, or as many as its tensor
_SQUARE_SUM_MIN, _PRODUCT_MIN = 1e-30, 1e-12


class _Axis:
    """Tracks the leading eigenvectors of a covariance of trace 1 by orthogonal iteration. It starts as the identity."""

    def __init__(self, size: int, rank: int) -> None:
        self.state = np.zeros((2 * size + 1) * rank + 1, np.float32)
        self._basis_NR, self._products_NR = self.state[: 2 * size * rank].reshape(2, size, rank)
        self._variances_R, self._strength = self.state[-1 - rank : -1], self.state[-1:]
        self._basis_NR[:] = np.linalg.qr(np.random.default_rng(0).standard_normal((size, rank), np.float32)).Q
        self._products_NR[:], self._variances_R[:] = self._basis_NR / size, 1 / size
        self.update_transform()

    def observe_deviation(self, deviation_NM: Array, square_sum: float, rate: float) -> None:
        self._products_NR *= 1 - rate
        self._products_NR += deviation_NM @ (deviation_NM.T @ (self._basis_NR * (rate / square_sum)))

    def renew_basis(self, strength: float) -> None:
        self._strength[0] = strength
        self._basis_NR[:], triangle_RR = np.linalg.qr(self._products_NR)
        np.abs(triangle_RR.diagonal(), self._variances_R)
        for values in (self._basis_NR, self._variances_R):
            values[np.abs(values) < _PRODUCT_MIN] = 0  # before they decay to subnormals, which are slow
        np.multiply(self._basis_NR, self._variances_R, self._products_NR)
        self.update_transform()

    def update_transform(self) -> None:
        size, rank = self._basis_NR.shape
        complement_variance = max(0.0, 1 - float(self._variances_R.sum())) / max(1, size - rank)
        variances_R = size * self._variances_R
        variances_R -= (1 - self._strength) * np.maximum(variances_R - 1, 0)
        self._complement_factor = math.sqrt(2 / (1 + size * complement_variance))
        self._scaled_NR = self._basis_NR * (np.sqrt(2 / (1 + variances_R)) - self._complement_factor)
        self._matrix_NN = None
        if size <= _EXPLICIT_SIZE_MAX:
            self._matrix_NN = self._scaled_NR @ self._basis_NR.T
            self._matrix_NN.flat[:: size + 1] += self._complement_factor

    def transform_matrix(self, matrix: Array, axis: int) -> Array:
        """Return a new C-contiguous matrix."""
        basis_NR, scaled_NR, matrix_NN = self._basis_NR, self._scaled_NR, self._matrix_NN
        if matrix_NN is not None:
            product: Array = matrix.dot(matrix_NN) if axis else matrix_NN.dot(matrix)
            return product
        result: Array = (matrix @ basis_NR) @ scaled_NR.T if axis else scaled_NR @ (basis_NR.T @ matrix)
        native.add_scaled(result.ravel(), matrix.ravel(), self._complement_factor)
        return result


class _WhitenedTensor:
    def __init__(self, shape: tuple[int, ...], weights: Array, values: Array) -> None:
        self.weights, self.values, self.matrix = weights, values, values.reshape(_get_matrix_shape(shape))
        self.axes = {axis: _Axis(self.matrix.shape[axis], rank) for axis, rank in _select_ranks(shape).items()}
        self.mean = np.zeros(self.matrix.shape if self.axes else 0, np.float32)
        self.deviation_share = np.ones(1, np.float32)

    def observe_gradient(self, sample_count: int, *, renews_bases: bool) -> None:
        deviation = self.matrix - self.mean
        native.add_scaled(self.mean.ravel(), deviation.ravel(), 1 / min(sample_count, MEAN_SAMPLES))
        if (square_sum := native.sum_squares(deviation.ravel())) < _SQUARE_SUM_MIN:
            self.mean[:] = self.matrix  # before the deviations decay to subnormals
            return
        # The moving mean adds its own noise to the deviations.
        share = square_sum * (1 - 0.5 / MEAN_SAMPLES) / max(native.sum_squares(self.values), _SQUARE_SUM_MIN)
        self.deviation_share += (min(1.0, share) - self.deviation_share) / min(sample_count, SHARE_SAMPLES)
        rate = 1 / min(sample_count, AVERAGE_SAMPLES)
        for index, axis in self.axes.items():
            axis.observe_deviation(deviation.T if index else deviation, square_sum, rate)
            if renews_bases:
                axis.renew_basis(self.deviation_share.item() ** 2)

    def transform_matrix(self, matrix: Array) -> Array:
        for index, axis in self.axes.items():
            matrix = axis.transform_matrix(matrix, index)
        return matrix


class Whitener:
    """Transforms the flat buffer `values`, which holds first a step's gradient and then the change of `weights`."""

    def __init__(self, layout: Layout, weights: Array, values: Array, prefix: str) -> None:
        self._names, self._prefix = list(layout.shapes), prefix
        self._tensors = list(map(_WhitenedTensor, layout.shapes.values(), *map(layout.list_vectors, (weights, values))))
        self._step_count = 0

    def start_step(self) -> None:
        self._step_count += 1

    def whiten_gradient(self, has_gradient: Sequence[bool], *, is_squared: bool) -> None:
        """Update the covariances, and replace the gradient G by P(G), or by P(P(G)) if `is_squared`."""
        initial_count = min(self._step_count, _INITIAL_STEPS)
        period_count, phase = divmod(self._step_count - initial_count, SAMPLE_PERIOD_STEPS)
        for index, tensor in self._iterate_tensors(has_gradient):
            if not phase:  # The tensors take turns, so that no step has all the decompositions.
                is_due = not period_count or (period_count + index) % (BASIS_PERIOD_STEPS // SAMPLE_PERIOD_STEPS) == 0
                tensor.observe_gradient(initial_count + period_count, renews_bases=is_due)
            result = tensor.transform_matrix(tensor.matrix)
            native.replace_nonzero(tensor.values, (tensor.transform_matrix(result) if is_squared else result).ravel())

    def whiten_change(self, has_gradient: Sequence[bool]) -> None:
        """Replace the change D, which the weights already have, by P(D), scaled up to `STEP_NORM_RATIO_MIN` |D|."""
        for _, tensor in self._iterate_tensors(has_gradient):
            result = tensor.transform_matrix(tensor.matrix).ravel()
            square_ratio = native.sum_squares(tensor.values) / max(native.sum_squares(result), _SQUARE_SUM_MIN)
            if (factor := STEP_NORM_RATIO_MIN * math.sqrt(square_ratio)) > 1:
                result *= factor
            native.replace_change(tensor.weights, tensor.values, result)

    def dump_state(self) -> Tensors:
        return self._get_arrays() | {f"{self._prefix}step_count": np.array([self._step_count])}

    def load_state(self, state: Tensors) -> None:
        """A tensor that was not whitened when `state` was saved starts from the identity."""
        self._step_count = int(state.get(f"{self._prefix}step_count", np.zeros(1))[0])
        for name, values in self._get_arrays().items():
            if name in state and state[name].shape == values.shape:
                values[:] = state[name]
        for tensor in self._tensors:
            for axis in tensor.axes.values():
                axis.update_transform()

    def _iterate_tensors(self, has_gradient: Sequence[bool]) -> Iterator[tuple[int, _WhitenedTensor]]:
        return ((index, item) for index, item in enumerate(self._tensors) if has_gradient[index] and item.axes)

    def _get_arrays(self) -> Tensors:
        arrays: Tensors = {}
        for name, tensor in zip(self._names, self._tensors, strict=True):
            parts = {"mean": tensor.mean, "share": tensor.deviation_share}
            parts |= {str(index): axis.state for index, axis in tensor.axes.items()}
            arrays |= {f"{self._prefix}{name}/{key}": values for key, values in parts.items()}
        return arrays


def estimate_whitening_bytes(layout: Layout) -> int:
    """Return an upper bound of the arrays of `Whitener.dump_state`."""
    return 4 * (layout.size + 3 * len(layout.shapes)) + sum(
        4 * (2 * _get_matrix_shape(shape)[axis] + 1) * rank
        for shape in layout.shapes.values()
        for axis, rank in _select_ranks(shape).items()
    )


def _get_matrix_shape(shape: tuple[int, ...]) -> tuple[int, int]:
    """The rows are the first axis that is longer than 1."""
    row_count = next((size for size in shape if size > 1), 1)
    return row_count, math.prod(shape) // row_count


def _select_ranks(shape: tuple[int, ...]) -> dict[int, int]:
    """Return the rank of each axis of the matrix that is whitened."""
    sizes, state_size = _get_matrix_shape(shape), max(math.prod(shape), _AXIS_STATE_SIZE)
    ranks = {axis: min(RANK_MAX, size, state_size // (2 * size)) for axis, size in enumerate(sizes) if size > 1}
    return {axis: rank for axis, rank in ranks.items() if rank and math.prod(shape)}
