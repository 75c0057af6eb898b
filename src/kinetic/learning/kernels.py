"""Forward and backward passes of the dense layers.

Activations are feature-major, because NumPy reduces and broadcasts several times faster along the first axis than
along a short last axis. Array names end in their dimensions: W is the width, H the hidden width, C the class count
and R the row count. Weight matrices are (outputs, inputs).
"""

from functools import lru_cache

import numpy as np

from kinetic.learning.layout import Array

NORM_EPSILON = 1e-6


@lru_cache(8)
def _get_mean_vector(width: int) -> Array:
    return np.full(width, 1 / width, np.float32)


@lru_cache(8)
def _get_zeros(shape: tuple[int, ...]) -> Array:
    """`np.maximum` is three times faster with an array than with a scalar."""
    return np.zeros(shape, np.float32)


def normalize_columns(x_WR: Array, out_WR: Array | None = None) -> tuple[Array, Array]:
    """Return the RMS-normalized activations, and the factor that was applied to each column."""
    scale_R = _get_mean_vector(len(x_WR)).dot(np.multiply(x_WR, x_WR, out=out_WR))
    scale_R += NORM_EPSILON
    scale_R **= -0.5
    return np.multiply(x_WR, scale_R, out=out_WR), scale_R


def backpropagate_norm(gradient_WR: Array, normalized_WR: Array, scale_R: Array) -> Array:
    """Overwrite the gradient of `normalize_columns`' output with the gradient of its input, and return it."""
    product_WR = gradient_WR * normalized_WR
    gradient_WR -= np.multiply(normalized_WR, _get_mean_vector(len(gradient_WR)).dot(product_WR), out=product_WR)
    gradient_WR *= scale_R
    return gradient_WR


class Branch:
    """One evaluation of `down @ relu(up @ [rms_norm(x); 1])`. The last column of `up` is the bias."""

    __slots__ = ("augmented", "down_WH", "hidden_HR", "normalized_WR", "scale_R", "up")

    def __init__(self, up: Array, down_WH: Array, x_WR: Array) -> None:
        self.up, self.down_WH = up, down_WH
        self.augmented = np.empty((len(x_WR) + 1, x_WR.shape[1]), x_WR.dtype)
        self.augmented[-1] = 1
        self.normalized_WR, self.scale_R = normalize_columns(x_WR, self.augmented[:-1])
        self.hidden_HR = up @ self.augmented
        np.maximum(self.hidden_HR, _get_zeros(self.hidden_HR.shape), out=self.hidden_HR)

    def compute_output(self, residual_WR: Array) -> Array:
        """Return the branch's output plus `residual_WR`."""
        output_WR: Array = self.down_WH @ self.hidden_HR
        output_WR += residual_WR
        return output_WR

    def compute_hidden_gradient(self, gradient_WR: Array) -> Array:
        """Return the gradient before the ReLU, given the gradient of the output."""
        gradient_HR: Array = self.down_WH.T @ gradient_WR
        gradient_HR *= self.hidden_HR > 0
        return gradient_HR

    def write_weight_gradients(self, gradient_WR: Array, gradient_HR: Array, up_out: Array, down_out: Array) -> None:
        np.matmul(gradient_HR, self.augmented.T, out=up_out)
        np.matmul(gradient_WR, self.hidden_HR.T, out=down_out)

    def compute_normalized_gradient(self, gradient_HR: Array) -> Array:
        """Return the gradient of `rms_norm(x)` through the branch."""
        gradient_WR: Array = self.up[:, :-1].T @ gradient_HR
        return gradient_WR
