"""Low-rank whitening of each tensor's gradient and step, around any optimizer (journal/one-learning-rule.md).

A late gradient makes the weights oscillate along the directions of high curvature, which are also those of high
gradient variance. Each tensor is viewed as a matrix G. For each of its two axes, the transform P multiplies the leading
eigenvectors of the gradient's covariance, and their complement, by sqrt(2 / (1 + v)). Here v is the variance in
that direction over the mean of all directions. An element that is zero stays zero, which keeps unused rows and masks.
A transformed step is scaled to the norm of the optimizer's own. P alone would act like 2 to 3 times the learning rate.

A direction needs the optimizer's full rate until the weights have reached its minimum, however noisy it is. Until then
its gradient has a mean. So v is raised to an exponent that falls to 0 with the mean's share of the energy in that
direction. Coupled stages oscillate with periods of hundreds of steps, so the mean covers thousands. A gradient that
opposes the mean shows that the minimum was passed, and erases it (journal/whitening-onset.md).
`kinetic.native.whitening` has the arithmetic.
"""

import math
from collections.abc import Sequence
from functools import cache, partial
from typing import cast

import numpy as np

from kinetic import native
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout
from kinetic.learning.threads import SLICE_SIZE, call_each
from kinetic.learning.wire import sum_products
from kinetic.learning.workspace import get_scratch
from kinetic.native import whitening
from kinetic.native.matrices import is_compiled_faster

RANK_MAX = 16
# After the first `_INITIAL_STEPS`, in each of which both happen, the covariances get a sample and the bases are renewed
# with these periods.
SAMPLE_PERIOD_STEPS, BASIS_PERIOD_STEPS, _INITIAL_STEPS = 4, 12, 10
AVERAGE_SAMPLES, MEAN_SAMPLES = 16, 1000  # the lengths of the moving covariances and mean
# The transform moves part of a step away from the gradient's mean. While that lasts, a longer step makes up for it.
LASTING_MEAN_GAIN = 0.3
DECAY_AVERAGE_STEPS = 100  # the length of the moving sums of `estimate_decay_term`
_AXIS_STATE_SIZE = 1 << 16  # the state of an axis has at most this many values, or as many as its tensor


@cache  # Each handover creates an optimizer.
def _create_initial_basis(size: int, rank: int) -> Array:
    return np.linalg.qr(np.random.default_rng(0).standard_normal((size, rank), np.float32)).Q


def _create_axis_state(size: int, rank: int) -> Array:
    """Return the state of the identity transform, without its derived part."""
    state = np.zeros(whitening.count_state_values(size, rank)[0], np.float32)
    axis = whitening.view_axis(state, size)
    if rank:
        axis.basis_NR[:] = _create_initial_basis(size, rank)
        axis.products_NR[:], axis.variances_R[:] = axis.basis_NR / size, 1 / size
    return state


class _WhitenedTensor:
    def __init__(self, shape: tuple[int, ...], weights: Array, values: Array) -> None:
        sizes, ranks = _get_matrix_shape(shape), _select_ranks(shape)
        states = [_create_axis_state(size, ranks.get(axis, 0)) for axis, size in enumerate(sizes)]
        self.saved_axes = {
            axis: states[axis][: whitening.count_state_values(sizes[axis], rank)[1]] for axis, rank in ranks.items()
        }
        self.weights, self.arguments = weights, (values, sizes[0], *states)
        self.mean, self.sample_count = np.zeros(len(values) if ranks else 0, np.float32), np.zeros(1, np.float32)
        self.decay_sums = np.zeros(2)  # moving sums of -<G, weights> and <weights, weights>
        self.alignment_sums = np.zeros((2, 2))  # of <x, weights> and |x| |weights|, for x = -G and for the change
        self.workspace_size = max(len(values), (max(sizes) + RANK_MAX) * sum(ranks.values()))
        self.functions = native if is_compiled_faster(len(values)) else whitening
        self.whiten_gradient, self.whiten_change = self.functions.whiten_gradient, self.functions.whiten_change
        if self.functions is whitening and native.has_avx2():
            self.whiten_gradient, self.whiten_change = native.whiten_gradient_blocks, native.whiten_change_blocks
        self.functions.update_transforms(*self.arguments)

    def estimate_decay_term(self) -> Array:
        """Return the multiple of the weights that cancels the gradient's mean along them. Zeros stay zero."""
        gradient = cast(Array, self.arguments[0])
        weights: Array = self.weights * (gradient != 0)
        self.decay_sums *= 1 - 1 / DECAY_AVERAGE_STEPS
        self.decay_sums += -sum_products(gradient, weights), native.sum_squares(weights)
        self.observe_alignment(is_change=False)
        product, square_sum = self.decay_sums.tolist()
        descent_cosine, change_cosine = (norm and value / norm for value, norm in self.alignment_sums.tolist())
        # While the steps follow the gradient along the weights, its mean is no equilibrium with a decay.
        share = 1 - max(0.0, change_cosine) / descent_cosine if descent_cosine > max(0.0, change_cosine) else 0.0
        weights *= square_sum and share * max(0.0, product) / square_sum
        return weights

    def observe_alignment(self, *, is_change: bool) -> None:
        values, sums = cast(Array, self.arguments[0]), self.alignment_sums[int(is_change)]
        norm_product = math.sqrt(native.sum_squares(values) * native.sum_squares(self.weights))
        sums *= 1 - 1 / DECAY_AVERAGE_STEPS
        sums += (1 if is_change else -1) * sum_products(values, self.weights), norm_product


class Whitener:
    """Transforms the flat buffer `values`, which holds first a step's gradient and then the change of `weights`.

    With `keeps_norm`, each tensor's whitened gradient has the norm of the plain one.

    User code may add a weight decay to the whitened gradient. At their equilibrium, the plain gradient's mean is the
    negative of that term. With `estimates_decay`, that mean bypasses the transform, which keeps the equilibrium.
    """

    def __init__(
        self,
        layout: Layout,
        weights: Array,
        values: Array,
        prefix: str,
        *,
        keeps_norm: bool = False,
        estimates_decay: bool = False,
    ) -> None:
        self._names, self._prefix, self._keeps_norm = list(layout.shapes), prefix, keeps_norm
        self._estimates_decay = estimates_decay
        vectors = map(layout.list_vectors, (weights, values))
        self._tensors = list(map(_WhitenedTensor, layout.shapes.values(), *vectors))
        self._step_count, self._size = 0, layout.size
        size = max((tensor.workspace_size for tensor in self._tensors if tensor.saved_axes), default=0)
        shape = whitening.WORKSPACE_ROW_COUNT, size
        # A large workspace is freed after each use.
        self._get_workspace = (
            partial(get_scratch, "whitening", *shape) if size <= SLICE_SIZE else partial(np.empty, shape, np.float32)
        )

    def start_step(self) -> None:
        self._step_count += 1

    def whiten_gradient(self, has_gradient: Sequence[bool], *, is_squared: bool) -> None:
        """Update the covariances, and replace the gradient G by P(G), or by P(P(G)) if `is_squared`."""
        initial_count = min(self._step_count, _INITIAL_STEPS)
        period_count, phase = divmod(self._step_count - initial_count, SAMPLE_PERIOD_STEPS)

        def whiten_tensor(index: int) -> None:
            tensor, workspace = self._tensors[index], self._get_workspace()
            if not phase:  # The tensors take turns, so that no step has all the decompositions.
                is_due = not period_count or (period_count + index) % (BASIS_PERIOD_STEPS // SAMPLE_PERIOD_STEPS) == 0
                tensor.sample_count[0] = sample_count = min(tensor.sample_count.item() + 1, MEAN_SAMPLES)
                rates = 1 / sample_count, 1 / min(sample_count, AVERAGE_SAMPLES)
                tensor.functions.observe_gradient(*tensor.arguments, workspace, tensor.mean, *rates, is_due)
            values = tensor.arguments[0]
            decay_term = tensor.estimate_decay_term() if self._estimates_decay else None
            if decay_term is not None:
                values += decay_term
            square_sum = self._keeps_norm and native.sum_squares(values)
            tensor.whiten_gradient(*tensor.arguments, workspace, 1 + is_squared)
            if square_sum and (whitened_square_sum := native.sum_squares(values)):
                native.scale_values(values, math.sqrt(square_sum / whitened_square_sum))
            if decay_term is not None:
                values -= decay_term

        call_each(whiten_tensor, self._list_indices(has_gradient), self._size)

    def whiten_change(self, has_gradient: Sequence[bool]) -> None:
        """Replace the change D, which the weights already have, by P(D), scaled to about the norm of D."""

        def whiten_tensor(index: int) -> None:
            tensor = self._tensors[index]
            tensor.whiten_change(*tensor.arguments, self._get_workspace(), tensor.weights, LASTING_MEAN_GAIN)

        call_each(whiten_tensor, self._list_indices(has_gradient), self._size)

    def observe_change(self, has_gradient: Sequence[bool]) -> None:
        """With `estimates_decay`, call this in place of `whiten_change`."""
        for index in self._list_indices(has_gradient):
            self._tensors[index].observe_alignment(is_change=True)

    def dump_state(self) -> Tensors:
        return self._get_arrays() | {f"{self._prefix}step_count": np.array([self._step_count])}

    def load_state(self, state: Tensors) -> None:
        """A tensor that was not whitened when `state` was saved starts from the identity."""
        self._step_count = int(state.get(f"{self._prefix}step_count", np.zeros(1))[0])
        for name, values in self._get_arrays().items():
            if name in state and state[name].shape == values.shape:
                values[:] = state[name]
        for tensor in self._tensors:
            tensor.functions.update_transforms(*tensor.arguments)

    def _list_indices(self, has_gradient: Sequence[bool]) -> list[int]:
        return [index for index, tensor in enumerate(self._tensors) if has_gradient[index] and tensor.saved_axes]

    def _get_arrays(self) -> Tensors:
        arrays: Tensors = {}
        for name, tensor in zip(self._names, self._tensors, strict=True):
            parts: Tensors = {"mean": tensor.mean, "sample_count": tensor.sample_count}
            if self._estimates_decay:
                parts |= {"decay_sums": tensor.decay_sums, "alignment_sums": tensor.alignment_sums}
            parts |= {str(index): state for index, state in tensor.saved_axes.items()}
            arrays |= {f"{self._prefix}{name}/{key}": values for key, values in parts.items()}
        return arrays


def estimate_whitening_bytes(layout: Layout) -> int:
    """Return an upper bound of the arrays of `Whitener.dump_state`."""
    return 4 * (layout.size + len(layout.shapes) + 2) + sum(
        4 * (2 * _get_matrix_shape(shape)[axis] + 2) * rank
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
