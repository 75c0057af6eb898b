"""Boundary predictors: models of the true gradient at a stage's output.

Activations and gradients are (rows, width) here; column-major arrays are the fastest. Parameters and their gradients
are lists of arrays in layout order. Losses and gradients are sums over rows.
"""

from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np

from kinetic.errors import ConfigError
from kinetic.learning.kernels import (
    Branch,
    OutputLayer,
    backpropagate_norm,
    normalize_columns,
    transpose_matrix,
)
from kinetic.learning.layout import Array, Layout, draw_matrix
from kinetic.learning.losses import LossFunction, compute_loss
from kinetic.learning.settings import PredictorSettings

OUTPUT_GAIN = 0.1
MATCH_ROW_COUNT = 32
MATCH_STEP = 0.03  # length of the finite-difference step, relative to the activations


def create_shared_generator(seed: int) -> np.random.Generator:
    """Return the generator whose first draw is the output matrix of every head and of the dense chain.

    Heads that start alike keep asking for the same features in the same directions of the residual stream.
    """
    return np.random.default_rng((seed, 0, 1))


class Predictor(Protocol):
    @property
    def layout(self) -> Layout: ...

    def create_weights(self, generator: np.random.Generator) -> Array:
        """Return the initial flat buffer."""

    def predict_gradient(
        self, parameters: Sequence[Array], activations: Array, labels: Any, gradients: Sequence[Array] | None
    ) -> tuple[float, Array]:
        """Return the predictor's loss and the synthetic gradient, and write that loss's gradient to `gradients`.

        The synthetic gradient is valid until this thread's next call of any predictor or stage.
        """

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

    def __init__(
        self, width: int, class_count: int, hidden_width: int, loss_function: LossFunction = compute_loss
    ) -> None:
        self.layout = Layout(
            {"up": (hidden_width, width + 1), "down": (width, hidden_width), "out": (class_count, width)}
        )
        self._loss_function = loss_function
        self._scratch = self.layout.list_views(np.empty(self.layout.size, np.float32))

    def create_weights(self, generator: np.random.Generator) -> Array:
        gains = {"out": OUTPUT_GAIN, "up": 1.4, "down": 0.1}  # `out` comes first, as in `create_shared_generator`
        tensors = {name: draw_matrix(generator, self.layout.shapes[name], gain) for name, gain in gains.items()}
        tensors["up"][:, -1] = 0
        return self.layout.join_tensors(tensors)

    def predict_gradient(
        self, parameters: Sequence[Array], activations: Array, labels: Any, gradients: Sequence[Array] | None
    ) -> tuple[float, Array]:
        up, down, out = parameters
        branch = Branch(up, down, transpose_matrix(activations, "temporary"), "head")
        layer = OutputLayer(out, branch.compute_output("temporary", branch.normalized_WR))
        loss, gradient_RC = self._loss_function(layer.logits_CR.T, labels)
        gradient_WR = layer.backpropagate(gradient_RC.T, None if gradients is None else gradients[2])
        gradient_HR = branch.compute_hidden_gradient(gradient_WR)
        if gradients is not None:
            branch.write_weight_gradients(gradient_WR, gradient_HR, gradients[0], gradients[1])
        gradient_WR = branch.compute_normalized_gradient(gradient_HR, "synthetic", gradient_WR)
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


class RegressionPredictor:
    """The label-conditioned predictor of Jaderberg et al. (2017): a network that outputs the gradient itself.

    With `z = [rms_norm(h); label; 1]`, the synthetic gradient is `linear @ z + down @ relu(up @ z)`. It starts at
    zero and has no loss of its own, so only true gradients train it.
    """

    def __init__(self, width: int, class_count: int, hidden_width: int) -> None:
        self._class_count, size = class_count, width + class_count + 1
        self.layout = Layout({"up": (hidden_width, size), "down": (width, hidden_width), "linear": (width, size)})

    def create_weights(self, generator: np.random.Generator) -> Array:
        weights = np.zeros(self.layout.size, np.float32)
        self.layout.list_views(weights)[0][:] = draw_matrix(generator, self.layout.shapes["up"], 1.4)
        return weights

    def predict_gradient(
        self, parameters: Sequence[Array], activations: Array, labels: Any, gradients: Sequence[Array] | None
    ) -> tuple[float, Array]:
        up, down, linear = parameters
        inputs = self._create_inputs(activations, labels)
        for gradient in gradients or ():
            gradient.fill(0)
        return 0.0, (linear @ inputs + down @ np.maximum(up @ inputs, 0)).T

    def match_gradient(
        self, parameters: Sequence[Array], activations: Array, labels: Any, error: Array, gradients: Sequence[Array]
    ) -> None:
        up, down, _ = parameters
        inputs, gradient_WR = self._create_inputs(activations, labels), -error.T
        hidden_HR = np.maximum(up @ inputs, 0)
        np.matmul((down.T @ gradient_WR) * (hidden_HR > 0), inputs.T, out=gradients[0])
        np.matmul(gradient_WR, hidden_HR.T, out=gradients[1])
        np.matmul(gradient_WR, inputs.T, out=gradients[2])

    def _create_inputs(self, activations: Array, labels: Any) -> Array:
        if not isinstance(labels, np.ndarray):
            raise ConfigError('predictor.kind = "regression" needs cross-entropy or squared error on frame labels.')
        row_count, width = activations.shape
        inputs = np.zeros((width + self._class_count + 1, row_count), activations.dtype)
        normalize_columns(transpose_matrix(activations, "temporary"), inputs[:width])
        if labels.dtype.kind == "f":
            inputs[width:-1] = labels.reshape(row_count, -1).T
        else:
            inputs[width + labels, np.arange(row_count)] = 1
        inputs[-1] = 1
        return inputs


def create_predictor(
    settings: PredictorSettings, width: int, class_count: int, loss_function: LossFunction = compute_loss
) -> Predictor:
    """Return the predictor that `settings.kind` names, for activations of shape (rows, `width`)."""
    hidden_width = settings.hidden_width or max(min(width, 128), width // 2)
    if settings.kind == "regression":
        return RegressionPredictor(width, class_count, hidden_width)
    return HeadPredictor(width, class_count, hidden_width, loss_function)
