"""Boundary predictors: models of the true gradient at a stage's output.

Activations and gradients are (rows, width) here; column-major arrays are the fastest. Parameters and their gradients
are lists of arrays in layout order. Losses and gradients are sums over rows.
"""

from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np

from kinetic.learning.kernels import Branch, backpropagate_norm, normalize_columns
from kinetic.learning.layout import Array, Layout, draw_matrix
from kinetic.learning.losses import LossFunction, compute_loss
from kinetic.learning.settings import PredictorSettings

MATCH_ROW_COUNT = 32
MATCH_STEP = 0.03  # length of the finite-difference step, relative to the activations


class Predictor(Protocol):
    @property
    def layout(self) -> Layout: ...

    def create_weights(self, generator: np.random.Generator) -> Array:
        """Return the initial flat buffer."""

    def predict_gradient(
        self, parameters: Sequence[Array], activations: Array, labels: Any, gradients: Sequence[Array] | None
    ) -> tuple[float, Array]:
        """Return the predictor's loss and the synthetic gradient, and write that loss's gradient to `gradients`."""

    def match_gradient(
        self, parameters: Sequence[Array], activations: Array, labels: Any, error: Array, gradients: Sequence[Array]
    ) -> None:
        """Write to `gradients` the gradient of `|error|^2 / 2`, where `error` is true minus synthetic gradient."""


class HeadPredictor:
    """A small model of the loss, whose derivative with respect to the activations is the synthetic gradient.

    With `n = rms_norm(h)`, the logits are `out @ rms_norm(n + down @ relu(up @ [n; 1]))`. `loss_function` gets the
    (rows, classes) logits and the labels. Labels that are not an array with one entry per row, such as transcripts,
    are passed to it unchanged, together with all rows in their order.
    """

    def __init__(self, width: int, class_count: int, loss_function: LossFunction = compute_loss) -> None:
        self.layout = Layout({"up": (width, width + 1), "down": (width, width), "out": (class_count, width)})
        self._loss_function = loss_function
        self._scratch = list(self.layout.split_buffer(np.empty(self.layout.size, np.float32)).values())

    def create_weights(self, generator: np.random.Generator) -> Array:
        gains = {"up": 1.4, "down": 0.1, "out": 0.1}
        tensors = {name: draw_matrix(generator, self.layout.shapes[name], gain) for name, gain in gains.items()}
        tensors["up"][:, -1] = 0
        return self.layout.join_tensors(tensors)

    def predict_gradient(
        self, parameters: Sequence[Array], activations: Array, labels: Any, gradients: Sequence[Array] | None
    ) -> tuple[float, Array]:
        up, down, out = parameters
        branch = Branch(up, down, activations.T)
        features_WR, scale_R = normalize_columns(branch.compute_output(branch.normalized_WR))
        loss, gradient_RC = self._loss_function((out @ features_WR).T, labels)
        gradient_WR = backpropagate_norm(out.T @ gradient_RC.T, features_WR, scale_R)
        gradient_HR = branch.compute_hidden_gradient(gradient_WR)
        if gradients is not None:
            branch.write_weight_gradients(gradient_WR, gradient_HR, gradients[0], gradients[1])
            np.matmul(gradient_RC.T, features_WR.T, out=gradients[2])
        gradient_WR += branch.compute_normalized_gradient(gradient_HR)
        return loss, backpropagate_norm(gradient_WR, branch.normalized_WR, branch.scale_R).T

    def match_gradient(
        self, parameters: Sequence[Array], activations: Array, labels: Any, error: Array, gradients: Sequence[Array]
    ) -> None:
        """Differentiate the head's parameter gradient along `error` by central differences, for any loss."""
        row_count = len(activations)
        if isinstance(labels, np.ndarray) and len(labels) == row_count:
            rows = slice(None, None, max(1, row_count // MATCH_ROW_COUNT))
            activations, labels, error = activations[rows], labels[rows], error[rows]
        step = MATCH_STEP * float(np.linalg.norm(activations)) / (float(np.linalg.norm(error)) + 1e-20) + 1e-20
        offset = error * step
        self.predict_gradient(parameters, activations - offset, labels, gradients)
        self.predict_gradient(parameters, activations + offset, labels, self._scratch)
        for gradient, other in zip(gradients, self._scratch, strict=True):
            gradient -= other
            gradient *= row_count / len(activations) / (2 * step)


def create_predictor(
    settings: PredictorSettings, width: int, class_count: int, loss_function: LossFunction = compute_loss
) -> Predictor:
    """Return the predictor that `settings.kind` names, for activations of shape (rows, `width`)."""
    return HeadPredictor(width, class_count, loss_function)
