"""One stage of the built-in dense chain: a pre-norm residual block of hidden size 2 * width.

The first stage also projects the features, and the last one normalizes and applies the output layer. Array names end
in their dimensions, as in `kernels`; F is the feature count.
"""

import math
import struct
from dataclasses import dataclass, replace

import numpy as np

from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import Batch, Dataset
from kinetic.learning.kernels import (
    Branch,
    OutputLayer,
    add_scaled,
    backpropagate_norm,
    multiply_matrices,
    transpose_matrix,
    write_product,
)
from kinetic.learning.layout import Array, Layout
from kinetic.learning.losses import compute_loss
from kinetic.learning.settings import TrainingSettings
from kinetic.learning.terms import TermAccumulator
from kinetic.learning.wire import add_items, check_finite, decode_matrix, encode_floats, encode_items, view_items

_PAYLOAD_HEADER = struct.Struct("<II")  # row count, and regression targets a row (0 for classes); labels follow
_GRADIENT_HEADER = struct.Struct("<d")  # the last stage's mean loss
_AGREEMENT_ROW_COUNT = 16


def create_layout(stage: int, stage_count: int, width: int, feature_count: int, class_count: int) -> Layout:
    """Return the stage's parameters. The last column of each `up` matrix is its bias."""
    shapes: dict[str, tuple[int, ...]] = {
        f"blocks.{stage}.up": (2 * width, width + 1),
        f"blocks.{stage}.down": (width, 2 * width),
    }
    if stage == 0:
        shapes["input"] = (width, feature_count)
    if stage == stage_count - 1:
        shapes["output"] = (class_count, width)
    return Layout(shapes)


def select_frames(batch: Batch) -> Batch:
    """Return the frames of `batch` as rows, without the padding of clips."""
    if batch.label_lengths is not None:
        raise DataError("The built-in dense model needs frame labels, but the data has transcripts; set model.factory.")
    if batch.lengths is None:
        return batch
    is_valid = np.arange(batch.features.shape[1]) < batch.lengths[:, None]
    return Batch(batch.features[is_valid], batch.labels[is_valid])


def project_features(input_WF: Array, features_RF: Array) -> Array:
    """Return `input @ features.T`. Transposing the weights and the result costs less than transposing the features."""
    product_RW = multiply_matrices(features_RF, transpose_matrix(input_WF, "transposed"), "projection")
    return transpose_matrix(product_RW, "x")


@dataclass(slots=True)
class DenseStash:
    """References to what the protocol already holds, and encoded results that the backward pass need not recompute."""

    weights: bytes
    ids: range
    payload: bytes
    projection: bytes = b""  # the first stage's labels and block input, encoded like a payload
    features: Array | None = None  # at the first stage, of the rows that get a true gradient
    hidden: Array | None = None  # of the same rows
    weight_gradient: Array | None = None  # the update term of this batch, unless feedback is sampled
    descended_gradient: Array | None = None  # the output's gradient in the update term, if feedback is sampled
    synthetic_sample: Array | None = None  # the first rows of the synthetic gradient

    @property
    def nbytes(self) -> int:
        arrays = (self.features, self.hidden, self.weight_gradient, self.descended_gradient, self.synthetic_sample)
        return len(self.projection) + sum(array.nbytes for array in arrays if array is not None)

    def take_results(self) -> "DenseStash":
        """Move the results to a copy. The protocol holds a stash long after the backward pass, which rarely repeats."""
        taken = replace(self)
        self.projection = b""
        self.features = self.hidden = self.weight_gradient = self.descended_gradient = self.synthetic_sample = None
        return taken


class DenseStage:
    """A `StageModel`. `dataset` is None except at the first stage."""

    def __init__(
        self,
        layout: Layout,
        terms: TermAccumulator,
        dataset: Dataset | None,
        training: TrainingSettings,
        *,
        has_predictor: bool,
        feedback_fraction: float,
    ) -> None:
        self._terms, self._dataset, self._training = terms, dataset, training
        self._has_predictor, self._feedback_fraction = has_predictor, feedback_fraction
        self._wire_dtype = training.wire_dtype
        self._is_last = "output" in layout.shapes
        self._width = list(layout.shapes.values())[1][0]

    def load_weights(self, data: bytes) -> bytes:
        return self._terms.load_weights(data)

    def take_update(self, *, is_remote: bool) -> bytes:
        return self._terms.take_update(is_remote=is_remote)

    def take_feedback(self, *, is_remote: bool) -> bytes:
        return self._terms.take_feedback(is_remote=is_remote)

    @np.errstate(all="ignore")
    def forward(
        self, weights: bytes, ids: range, payload: bytes, *, accumulate: bool, is_backlogged: bool
    ) -> tuple[bytes, DenseStash]:
        parameters, stash, features = self._terms.decode_weights(weights).stage, DenseStash(weights, ids, payload), None
        if self._dataset is not None:
            batch = select_frames(self._dataset.read_microbatches(ids))
            features, payload = batch.features, self._encode_projection(parameters[2], batch)
            if not (is_backlogged or self._is_last):
                sampled_features = features[: self._count_sampled_rows(len(features))]
                stash.projection, stash.features = payload, encode_items(sampled_features, self._wire_dtype)
        x_WR, labels = self._decode_payload(payload)
        branch = Branch(parameters[0], parameters[1], x_WR, "block")
        change_WR, output_WR = branch.compute_output("change"), x_WR
        add_scaled(output_WR, change_WR)
        is_predicting = self._has_predictor and accumulate
        if not is_predicting:  # the predictor's caller makes the same check
            check_finite(output_WR, "the stage's output")
        if self._is_last:
            return self._backpropagate_loss(parameters[-1], branch, features, output_WR, labels, accumulate), stash
        output, sample_count = self._encode_payload(output_WR, labels), self._count_sampled_rows(len(labels))
        if self._training.stash_activations and not is_backlogged:
            stash.hidden = encode_items(branch.hidden_HR[:, :sample_count], self._wire_dtype)
        if not is_predicting:
            return output, stash
        synthetic = self._terms.predict_gradient(weights, output_WR.T, labels)
        if not (is_backlogged or self._terms.is_matching):
            stash.synthetic_sample = synthetic[: min(sample_count, _AGREEMENT_ROW_COUNT)].copy("F")
        gradient_WR = self._add_transport(synthetic.T, change_WR)
        term = self._terms.get_next_update()
        self._write_gradients(term.stage, branch, features, gradient_WR, branch.compute_hidden_gradient(gradient_WR))
        self._terms.add_update(len(labels))
        if stash.synthetic_sample is not None and sample_count < len(labels):
            stash.descended_gradient = encode_items(gradient_WR[:, :sample_count], self._wire_dtype)
        elif stash.synthetic_sample is not None:
            stash.weight_gradient = encode_items(term.stage_buffer, self._wire_dtype)
        return output, stash

    @np.errstate(all="ignore")
    def backward(self, stash: DenseStash, gradient: bytes, *, accumulate: bool) -> bytes:
        stash = stash.take_results()
        if self._dataset is not None and not accumulate:
            return b""
        (loss,) = _GRADIENT_HEADER.unpack_from(gradient)
        items = view_items(gradient, _GRADIENT_HEADER.size, self._wire_dtype)
        true_WR = decode_matrix(items.reshape(self._width, -1), "true_gradient")
        sample_count = true_WR.shape[1]  # the leading rows, which are all of them unless feedback is sampled
        features, x_WR, labels, branch = self._restore_forward_pass(stash, sample_count)
        if self._dataset is None or stash.weight_gradient is not None or not self._has_predictor:
            true_HR = branch.compute_hidden_gradient(true_WR)
        result = b"" if self._dataset is not None else self._encode_input_gradient(branch, true_WR, true_HR, loss)
        if not accumulate:
            return result
        if not self._has_predictor:
            self._write_gradients(self._terms.get_next_update().stage, branch, features, true_WR, true_HR)
            self._terms.add_update(len(labels), loss)
            return result
        term = self._terms.get_next_feedback()
        if stash.synthetic_sample is not None:
            true_sample = true_WR.T[: len(stash.synthetic_sample)]
            self._terms.record_agreement(stash.weights, true_sample, stash.synthetic_sample, loss)
        if stash.weight_gradient is not None:
            self._write_gradients(term.stage, branch, features, true_WR, true_HR)
            add_items(term.stage_buffer, stash.weight_gradient, -1.0)
        else:
            error_WR = self._subtract_descended_gradient(stash, branch, x_WR, labels[:sample_count], true_WR, loss)
            error_WR *= len(labels) / sample_count
            self._write_gradients(term.stage, branch, features, error_WR, branch.compute_hidden_gradient(error_WR))
        self._terms.add_feedback(len(labels))
        return result

    def _restore_forward_pass(self, stash: DenseStash, row_count: int) -> tuple[Array | None, Array, Array, Branch]:
        """Return the features (at the first stage), the block's input, all labels and the branch, for leading rows."""
        is_current = self._training.backward_weights == "current"
        parameters = self._terms.decode_weights(self._terms.newest_weights if is_current else stash.weights).stage
        features, payload = None, stash.payload
        if stash.features is not None:
            features, payload = decode_matrix(stash.features, "features"), stash.projection
        elif self._dataset is not None:
            batch = select_frames(self._dataset.read_microbatches(stash.ids))
            features, payload = batch.features[:row_count], self._encode_projection(parameters[2], batch)
        x_WR, labels = self._decode_payload(payload, row_count)
        hidden_HR = None if stash.hidden is None else decode_matrix(stash.hidden, "block.hidden")
        return features, x_WR, labels, Branch(parameters[0], parameters[1], x_WR, "block", hidden_HR)

    def _subtract_descended_gradient(
        self, stash: DenseStash, branch: Branch, x_WR: Array, labels: Array, true_WR: Array, loss: float
    ) -> Array:
        """Overwrite the true gradient with its difference from the one in the update term, and return that."""
        if stash.descended_gradient is not None:
            add_items(true_WR.ravel(), stash.descended_gradient.ravel(), -1.0)
            return true_WR
        change_WR, output_WR = branch.compute_output("change"), x_WR
        add_scaled(output_WR, change_WR)
        error = self._terms.compare_gradients(stash.weights, output_WR.T, labels, true_WR.T, loss)
        add_scaled(true_WR, self._add_transport(true_WR - error.T, change_WR), -1.0)
        return true_WR

    def _add_transport(self, synthetic_WR: Array, change_WR: Array) -> Array:
        """Overwrite `synthetic_WR` with the gradient that the stage descends, and return it."""
        if self._dataset is None:  # the first stage is not residual, so it has no penalty
            add_scaled(synthetic_WR, change_WR, self._terms.compute_transport_factor(synthetic_WR))
        return synthetic_WR

    def _count_sampled_rows(self, row_count: int) -> int:
        return math.ceil(self._feedback_fraction * row_count)

    def _encode_projection(self, input_WF: Array, batch: Batch) -> bytes:
        x_WR = project_features(input_WF, batch.features)
        check_finite(x_WR, "the projected features")
        return self._encode_payload(x_WR, batch.labels)

    def _encode_payload(self, x_WR: Array, labels: Array) -> bytes:
        is_regression = labels.dtype.kind == "f"
        header = _PAYLOAD_HEADER.pack(len(labels), labels[0].size if is_regression else 0)
        header += labels.astype(np.float32 if is_regression else np.int32, copy=False).tobytes()
        return encode_floats(header, x_WR, self._wire_dtype)

    def _decode_payload(self, payload: bytes, row_count_max: int | None = None) -> tuple[Array, Array]:
        """Return the leading rows of the activations, and all labels."""
        row_count, target_count = _PAYLOAD_HEADER.unpack_from(payload)
        shape, dtype = ((row_count, target_count), np.float32) if target_count else ((row_count,), np.int32)
        labels: Array = np.ndarray(shape, dtype, payload, _PAYLOAD_HEADER.size)
        items = view_items(payload, _PAYLOAD_HEADER.size + labels.nbytes, self._wire_dtype)
        return decode_matrix(items.reshape(self._width, row_count)[:, :row_count_max], "x"), labels

    def _backpropagate_loss(
        self, out_CW: Array, branch: Branch, features: Array | None, output_WR: Array, labels: Array, accumulate: bool
    ) -> bytes:
        layer, gradients = OutputLayer(out_CW, output_WR), self._terms.get_next_update().stage
        loss_sum, gradient_RC = compute_loss(layer.logits_CR.T, labels)
        if not math.isfinite(loss_sum):
            raise NonFiniteError(f"The loss is {loss_sum}.")
        true_WR = layer.backpropagate(gradient_RC.T, gradients[-1] if accumulate else None)
        true_HR, loss = branch.compute_hidden_gradient(true_WR), loss_sum / len(labels)
        result = b"" if self._dataset is not None else self._encode_input_gradient(branch, true_WR, true_HR, loss)
        if accumulate:
            self._write_gradients(gradients, branch, features, true_WR, true_HR)
            self._terms.add_update(len(labels), loss)
        return result

    def _write_gradients(
        self, out: list[Array], branch: Branch, features: Array | None, gradient_WR: Array, gradient_HR: Array
    ) -> None:
        branch.write_weight_gradients(gradient_WR, gradient_HR, out[0], out[1])
        if features is not None:
            write_product(
                _compute_input_gradient(branch, gradient_WR, gradient_HR), np.ascontiguousarray(features), out[2]
            )

    def _encode_input_gradient(self, branch: Branch, gradient_WR: Array, gradient_HR: Array, loss: float) -> bytes:
        input_gradient_WR = _compute_input_gradient(branch, gradient_WR, gradient_HR)
        check_finite(input_gradient_WR, "the true gradient")
        if self._is_last:
            input_gradient_WR = input_gradient_WR[:, : self._count_sampled_rows(gradient_WR.shape[1])]
        return encode_floats(_GRADIENT_HEADER.pack(loss), input_gradient_WR, self._wire_dtype)


def _compute_input_gradient(branch: Branch, gradient_WR: Array, gradient_HR: Array) -> Array:
    gradient = branch.compute_normalized_gradient(gradient_HR, "temporary")
    result = backpropagate_norm(gradient, branch.normalized_WR, branch.scale_R)
    add_scaled(result, gradient_WR)
    return result
