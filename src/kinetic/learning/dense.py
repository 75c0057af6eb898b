"""One stage of the built-in dense chain: a pre-norm residual block of hidden size 2 * width.

The first stage also projects the features, and the last one normalizes and applies the output layer. Array names end
in their dimensions, as in `kernels`.
"""

import math
import struct
from dataclasses import dataclass

import numpy as np

from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import Batch, Dataset
from kinetic.learning.kernels import Branch, backpropagate_norm, normalize_columns
from kinetic.learning.layout import Array, Layout
from kinetic.learning.losses import compute_loss
from kinetic.learning.terms import TermAccumulator
from kinetic.learning.wire import check_finite, decode_floats, encode_floats

_PAYLOAD_HEADER = struct.Struct("<II")  # row count, and regression targets a row (0 for classes); labels follow
_ALL_ROWS = slice(None)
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


@dataclass(slots=True)
class DenseStash:
    """References to what the protocol already holds, and what saves the backward pass from running the predictor."""

    weights: bytes
    ids: range
    payload: bytes
    projection: bytes = b""  # the first stage's block input
    weight_gradient: bytes = b""  # the update term of this batch
    synthetic_sample: Array | None = None  # the first rows of the synthetic gradient

    @property
    def nbytes(self) -> int:
        sample_bytes = 0 if self.synthetic_sample is None else self.synthetic_sample.nbytes
        return len(self.projection) + len(self.weight_gradient) + sample_bytes


class DenseStage:
    """A `StageModel`. `dataset` is None except at the first stage."""

    def __init__(
        self,
        layout: Layout,
        terms: TermAccumulator,
        dataset: Dataset | None,
        *,
        has_predictor: bool,
        wire_dtype: str,
        feedback_fraction: float,
    ) -> None:
        self._feedback_fraction = feedback_fraction
        self._terms, self._dataset, self._has_predictor, self._wire_dtype = terms, dataset, has_predictor, wire_dtype
        self._is_last = "output" in layout.shapes
        self._gradients = layout.list_views(terms.stage_gradient)
        self._width = len(self._gradients[1])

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
        parameters = self._terms.decode_weights(weights).stage
        features, x_WR, labels = self._read_input(parameters, ids, payload)
        branch = Branch(parameters[0], parameters[1], x_WR)
        change_WR = parameters[1] @ branch.hidden_HR
        output_WR = x_WR + change_WR
        if self._is_last:
            check_finite(output_WR, "the stage's output")
            output = self._backpropagate_loss(parameters[-1], branch, features, output_WR, labels, accumulate)
            return output, DenseStash(weights, ids, payload)
        header = _PAYLOAD_HEADER.pack(len(labels), labels[0].size if labels.dtype.kind == "f" else 0)
        output = encode_floats(header + labels.tobytes(), output_WR, self._wire_dtype)
        stash = DenseStash(weights, ids, payload)
        if features is not None and not is_backlogged:
            stash.projection = x_WR.tobytes()
        if not (self._has_predictor and accumulate):
            check_finite(output_WR, "the stage's output")
            return output, stash
        synthetic = self._terms.predict_gradient(weights, output_WR.T, labels)
        gradient_WR = self._add_transport(synthetic, change_WR)
        self._write_gradients(branch, features, gradient_WR, branch.compute_hidden_gradient(gradient_WR))
        self._terms.add_update(len(labels))
        if not (is_backlogged or self._terms.is_matching or self._feedback_fraction < 1):
            stash.weight_gradient = encode_floats(b"", self._terms.stage_gradient, self._wire_dtype)
            stash.synthetic_sample = synthetic[:_AGREEMENT_ROW_COUNT].copy("F")
        return output, stash

    @np.errstate(all="ignore")
    def backward(self, stash: DenseStash, gradient: bytes, *, accumulate: bool) -> bytes:
        parameters = self._terms.decode_weights(stash.weights).stage
        (loss,) = _GRADIENT_HEADER.unpack_from(gradient)
        true_WR = decode_floats(gradient, _GRADIENT_HEADER.size, self._wire_dtype).reshape(self._width, -1)
        sample = slice(true_WR.shape[1])  # the leading rows, which are all of them unless feedback is sampled
        features, x_WR, labels = self._read_input(parameters, stash.ids, stash.payload, sample, stash.projection)
        branch = Branch(parameters[0], parameters[1], x_WR)
        true_HR = branch.compute_hidden_gradient(true_WR)
        result = self._encode_input_gradient(branch, true_WR, true_HR, loss)
        if not accumulate:
            return result
        if not self._has_predictor:
            self._write_gradients(branch, features, true_WR, true_HR)
            self._terms.add_update(len(labels), loss)
            return result
        if stash.synthetic_sample is not None:
            self._terms.record_agreement(stash.weights, true_WR.T[:_AGREEMENT_ROW_COUNT], stash.synthetic_sample, loss)
            self._write_gradients(branch, features, true_WR, true_HR)
            self._terms.stage_gradient -= decode_floats(stash.weight_gradient, 0, self._wire_dtype)
        else:
            output_WR = branch.compute_output(x_WR)
            error = self._terms.compare_gradients(stash.weights, output_WR.T, labels[sample], true_WR.T, loss)
            error_WR = true_WR - self._add_transport(true_WR.T - error, output_WR - x_WR)
            error_WR *= len(labels) / true_WR.shape[1]
            self._write_gradients(branch, features, error_WR, branch.compute_hidden_gradient(error_WR))
        self._terms.add_feedback(len(labels))
        return result

    def _add_transport(self, synthetic: Array, change_WR: Array) -> Array:
        """Return the gradient that the stage descends. The first stage is not residual, so it has no penalty."""
        if self._dataset is not None:
            return synthetic.T
        gradient_WR = self._terms.compute_transport_gradient(synthetic, change_WR.T).T
        gradient_WR += synthetic.T
        return gradient_WR

    def _read_input(
        self, parameters: list[Array], ids: range, payload: bytes, rows: slice = _ALL_ROWS, projection: bytes = b""
    ) -> tuple[Array | None, Array, Array]:
        """Return the features (at the first stage) and the block's input for `rows`, and all labels."""
        if self._dataset is None:
            x_WR, labels = self._decode_payload(payload)
            return None, x_WR[:, rows], labels
        batch = select_frames(self._dataset.read_microbatches(ids))
        labels = batch.labels.astype(np.float32 if batch.labels.dtype.kind == "f" else np.int32, copy=False)
        if projection:
            return batch.features[rows], np.frombuffer(projection, np.float32).reshape(self._width, -1)[:, rows], labels
        return batch.features[rows], parameters[2] @ batch.features[rows].T, labels

    def _decode_payload(self, payload: bytes) -> tuple[Array, Array]:
        row_count, target_count = _PAYLOAD_HEADER.unpack_from(payload)
        shape, dtype = ((row_count, target_count), np.float32) if target_count else ((row_count,), np.int32)
        labels: Array = np.ndarray(shape, dtype, payload, _PAYLOAD_HEADER.size)
        x_WR = decode_floats(payload, _PAYLOAD_HEADER.size + labels.nbytes, self._wire_dtype)
        return x_WR.reshape(self._width, row_count), labels

    def _backpropagate_loss(
        self, out_CW: Array, branch: Branch, features: Array | None, output_WR: Array, labels: Array, accumulate: bool
    ) -> bytes:
        normalized_WR, scale_R = normalize_columns(output_WR)
        loss_sum, gradient_RC = compute_loss((out_CW @ normalized_WR).T, labels)
        if not math.isfinite(loss_sum):
            raise NonFiniteError(f"The loss is {loss_sum}.")
        true_WR = backpropagate_norm(out_CW.T @ gradient_RC.T, normalized_WR, scale_R)
        true_HR = branch.compute_hidden_gradient(true_WR)
        result = self._encode_input_gradient(branch, true_WR, true_HR, loss_sum / len(labels))
        if accumulate:
            np.matmul(gradient_RC.T, normalized_WR.T, out=self._gradients[-1])
            self._write_gradients(branch, features, true_WR, true_HR)
            self._terms.add_update(len(labels), loss_sum / len(labels))
        return result

    def _write_gradients(self, branch: Branch, features: Array | None, gradient_WR: Array, gradient_HR: Array) -> None:
        branch.write_weight_gradients(gradient_WR, gradient_HR, self._gradients[0], self._gradients[1])
        if features is not None:
            np.matmul(_compute_input_gradient(branch, gradient_WR, gradient_HR), features, out=self._gradients[2])

    def _encode_input_gradient(self, branch: Branch, gradient_WR: Array, gradient_HR: Array, loss: float) -> bytes:
        if self._dataset is not None:
            return b""
        input_gradient_WR = _compute_input_gradient(branch, gradient_WR, gradient_HR)
        check_finite(input_gradient_WR, "the true gradient")
        if self._is_last:
            input_gradient_WR = input_gradient_WR[:, : math.ceil(self._feedback_fraction * gradient_WR.shape[1])]
        return encode_floats(_GRADIENT_HEADER.pack(loss), input_gradient_WR, self._wire_dtype)


def _compute_input_gradient(branch: Branch, gradient_WR: Array, gradient_HR: Array) -> Array:
    result = backpropagate_norm(branch.compute_normalized_gradient(gradient_HR), branch.normalized_WR, branch.scale_R)
    result += gradient_WR
    return result
