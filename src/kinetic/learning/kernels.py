"""Forward and backward passes of the dense layers: BLAS products, and the compiled kernels of `kinetic.native`.

Activations are feature-major, so that every kernel is vectorized over rows at any width. Array names end in their
dimensions: W is the width, H the hidden width, C the class count and R the row count. Weight matrices are (outputs,
inputs). Activations and gradients are C-contiguous float32 arrays, and results are `get_scratch` arrays.
"""

import numpy as np

from kinetic import native
from kinetic.learning.layout import Array
from kinetic.learning.workspace import get_scratch

NORM_EPSILON = 1e-6


def multiply_matrices(left: Array, right: Array, name: str) -> Array:
    """Return `left @ right` in the scratch array `name`."""
    product: Array = np.matmul(left, right, get_scratch(name, len(left), right.shape[1]))
    return product


def transpose_matrix(matrix: Array, name: str) -> Array:
    """Return a C-contiguous `matrix.T`, which is in the scratch array `name` if it has to be copied."""
    if matrix.flags.f_contiguous:
        return matrix.T
    out = get_scratch(name, matrix.shape[1], len(matrix))
    native.transpose_matrix(np.ascontiguousarray(matrix), out)
    return out


def write_weight_gradient(gradient: Array, inputs: Array, out: Array) -> None:
    """Write `gradient @ inputs.T`. OpenBLAS packs a transposed right operand more slowly than this transposes it."""
    np.matmul(gradient, transpose_matrix(inputs, "transposed"), out)


def add_scaled(total: Array, values: Array, factor: float = 1.0) -> None:
    native.add_scaled(total.reshape(-1, copy=False), values.ravel(), factor)


def normalize_columns(x_WR: Array, out_WR: Array, scale_name: str = "scale") -> Array:
    """Write the RMS-normalized activations, and return the factor that was applied to each column."""
    scale_R = get_scratch(scale_name, x_WR.shape[1])
    native.normalize_columns(x_WR, out_WR, scale_R, NORM_EPSILON)
    return scale_R


def backpropagate_norm(gradient_WR: Array, normalized_WR: Array, scale_R: Array) -> Array:
    """Overwrite the gradient of `normalize_columns`' output with the gradient of its input, and return it."""
    native.backpropagate_norm(gradient_WR, normalized_WR, scale_R, get_scratch("column_sums", len(scale_R)))
    return gradient_WR


class Branch:
    """One evaluation of `down @ relu(up @ [rms_norm(x); 1])`. The last column of `up` is the bias.

    It is valid until this thread creates another with the same `name`. `hidden_HR` is computed unless it is given.
    """

    __slots__ = ("augmented", "down_WH", "hidden_HR", "normalized_WR", "scale_R", "up")

    def __init__(self, up: Array, down_WH: Array, x_WR: Array, name: str, hidden_HR: Array | None = None) -> None:
        self.up, self.down_WH = up, down_WH
        self.augmented = get_scratch(name + ".augmented", len(x_WR) + 1, x_WR.shape[1])
        self.augmented[-1] = 1
        self.normalized_WR = self.augmented[:-1]
        self.scale_R = normalize_columns(x_WR, self.normalized_WR, name + ".scale")
        if hidden_HR is None:
            hidden_HR = multiply_matrices(up, self.augmented, name + ".hidden")
            native.apply_relu(hidden_HR.ravel())
        self.hidden_HR = hidden_HR

    def compute_output(self, name: str) -> Array:
        return multiply_matrices(self.down_WH, self.hidden_HR, name)

    def compute_hidden_gradient(self, gradient_WR: Array) -> Array:
        """Return the gradient before the ReLU, given the gradient of the output."""
        gradient_HR = multiply_matrices(self.down_WH.T, gradient_WR, "hidden_gradient")
        native.backpropagate_relu(gradient_HR.ravel(), self.hidden_HR.ravel())
        return gradient_HR

    def write_weight_gradients(self, gradient_WR: Array, gradient_HR: Array, up_out: Array, down_out: Array) -> None:
        write_weight_gradient(gradient_HR, self.augmented, up_out)
        write_weight_gradient(gradient_WR, self.hidden_HR, down_out)

    def compute_normalized_gradient(self, gradient_HR: Array) -> Array:
        """Return the gradient of `rms_norm(x)` through the branch."""
        return multiply_matrices(self.up[:, :-1].T, gradient_HR, "temporary")


class OutputLayer:
    """One evaluation of `out @ rms_norm(x)`. It is valid until this thread creates another."""

    __slots__ = ("_normalized_WR", "_out_CW", "_scale_R", "logits_CR")

    def __init__(self, out_CW: Array, x_WR: Array) -> None:
        self._out_CW, self._normalized_WR = out_CW, get_scratch("output_layer.normalized", *x_WR.shape)
        self._scale_R = normalize_columns(x_WR, self._normalized_WR)
        self.logits_CR = multiply_matrices(out_CW, self._normalized_WR, "logits")

    def backpropagate(self, gradient_CR: Array, out_gradient_CW: Array | None) -> Array:
        """Return the gradient of `x`, and write that of `out` unless `out_gradient_CW` is None."""
        if out_gradient_CW is not None:
            write_weight_gradient(gradient_CR, self._normalized_WR, out_gradient_CW)
        gradient_WR = multiply_matrices(self._out_CW.T, gradient_CR, "gradient")
        return backpropagate_norm(gradient_WR, self._normalized_WR, self._scale_R)
