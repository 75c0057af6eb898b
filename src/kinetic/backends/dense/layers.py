"""Forward and backward passes of the dense layers, built from the compiled kernels of `kinetic.native`.

Activations are feature-major, so that every kernel is vectorized over rows at any width. Array names end in their
dimensions: W is the width, H the hidden width, C the class count and R the row count. Weight matrices are (outputs,
inputs). Activations and gradients are C-contiguous float32 arrays, and results are `get_scratch` arrays.
"""

import math

import numpy as np

from kinetic import native
from kinetic.backends.dense.products import FLOAT32_PRODUCTS, Products
from kinetic.learning.layout import Array
from kinetic.learning.workspace import get_scratch
from kinetic.native.epilogue import Epilogue

NORM_EPSILON = 1e-6


def draw_matrix(generator: np.random.Generator, shape: tuple[int, ...], gain: float) -> Array:
    """Return a normal (outputs, inputs) matrix that multiplies the scale of its input by `gain`."""
    return generator.standard_normal(shape, np.float32) * np.float32(gain / math.sqrt(shape[-1]))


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

    It is valid until this thread creates another with the same `name`.
    """

    __slots__ = ("_products", "augmented", "down_WH", "hidden_HR", "normalized_WR", "scale_R", "up")

    def __init__(
        self, up: Array, down_WH: Array, x_WR: Array, name: str, products: Products = FLOAT32_PRODUCTS
    ) -> None:
        self.up, self.down_WH, self._products = up, down_WH, products
        self.augmented = get_scratch(name + ".augmented", len(x_WR) + 1, x_WR.shape[1])
        self.augmented[-1] = 1
        self.normalized_WR = self.augmented[:-1]
        self.scale_R = normalize_columns(x_WR, self.normalized_WR, name + ".scale")
        self.hidden_HR = self._products.multiply_matrices(up, self.augmented, name + ".hidden", Epilogue.RELU)

    def compute_output(self, name: str, residual_WR: Array | None = None) -> Array:
        epilogue = Epilogue.NONE if residual_WR is None else Epilogue.ADD
        return self._products.multiply_matrices(self.down_WH, self.hidden_HR, name, epilogue, residual_WR)

    def compute_hidden_gradient(self, gradient_WR: Array) -> Array:
        """Return the gradient before the ReLU, given the gradient of the output."""
        return self._products.multiply_matrices(
            self.down_WH.T, gradient_WR, "hidden_gradient", Epilogue.MASK, self.hidden_HR
        )

    def write_weight_gradients(self, gradient_WR: Array, gradient_HR: Array, up_out: Array, down_out: Array) -> None:
        self._products.write_weight_gradient(gradient_HR, self.normalized_WR, up_out[:, :-1])
        native.sum_rows(gradient_HR, up_out[:, -1])
        self._products.write_weight_gradient(gradient_WR, self.hidden_HR, down_out)

    def compute_normalized_gradient(self, gradient_HR: Array, name: str, residual_WR: Array | None = None) -> Array:
        """Return the gradient of `rms_norm(x)` through the branch, plus `residual_WR`."""
        epilogue = Epilogue.NONE if residual_WR is None else Epilogue.ADD
        return self._products.multiply_matrices(self.up[:, :-1].T, gradient_HR, name, epilogue, residual_WR)


class OutputLayer:
    """One evaluation of `out @ rms_norm(x)`. It is valid until this thread creates another."""

    __slots__ = ("_normalized_WR", "_out_CW", "_products", "_scale_R", "logits_CR")

    def __init__(self, out_CW: Array, x_WR: Array, products: Products = FLOAT32_PRODUCTS) -> None:
        self._products = products
        self._out_CW, self._normalized_WR = out_CW, get_scratch("output_layer.normalized", *x_WR.shape)
        self._scale_R = normalize_columns(x_WR, self._normalized_WR)
        self.logits_CR = self._products.multiply_matrices(out_CW, self._normalized_WR, "logits")

    def backpropagate(self, gradient_CR: Array, out_gradient_CW: Array | None) -> Array:
        """Return the gradient of `x`, and write that of `out` unless `out_gradient_CW` is None."""
        if out_gradient_CW is not None:
            self._products.write_weight_gradient(gradient_CR, self._normalized_WR, out_gradient_CW)
        gradient_WR = self._products.multiply_matrices(
            self._out_CW.T, np.ascontiguousarray(gradient_CR), "output_layer.gradient"
        )
        return backpropagate_norm(gradient_WR, self._normalized_WR, self._scale_R)
