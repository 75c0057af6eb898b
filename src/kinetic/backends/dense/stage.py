"""One stage of the built-in dense chain: a pre-norm residual block of hidden size 2 * width.

The first stage also projects the features, and the last one normalizes and applies the output layer. Array names end
in their dimensions, as in `layers`; F is the feature count.
"""

import math
import struct
from dataclasses import dataclass, field

import numpy as np

from kinetic.backends.dense.boundary import BOUNDARY_DTYPES, decode_boundary, encode_boundary
from kinetic.backends.dense.head import predict_gradient
from kinetic.backends.dense.layers import Branch, OutputLayer, add_scaled, backpropagate_norm
from kinetic.backends.dense.losses import compute_loss
from kinetic.backends.dense.products import FLOAT32_PRODUCTS, Products, transpose_matrix
from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import IGNORED_LABEL, Batch, Dataset
from kinetic.learning.accumulator import Estimate, GradientAccumulator, Weights
from kinetic.learning.layout import Array, Layout
from kinetic.learning.wire import check_finite, decode_matrix, encode_items, read_items
from kinetic.learning.workspace import allocate_floats

_PAYLOAD_HEADER = struct.Struct("<II")  # row count, and regression targets a row (0 for classes); labels follow
_GRADIENT_HEADER = struct.Struct("<ff")  # the last stage's mean loss; for a head's gradient, 0 and the trust in it
_EMPTY_MESSAGE = _PAYLOAD_HEADER.pack(0, 0)  # the payload and the gradient of a batch without a labelled frame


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
    """Return the frames of `batch` as rows, without the padding of clips and the frames of `IGNORED_LABEL`."""
    if batch.label_lengths is not None:
        raise DataError("The built-in dense model needs frame labels, but the data has transcripts; set model.factory.")
    if batch.lengths is not None:
        is_valid = np.arange(batch.features.shape[1]) < batch.lengths[:, None]
        batch = Batch(batch.features[is_valid], batch.labels[is_valid])
    if batch.labels.dtype.kind != "f" and not (is_labelled := batch.labels != IGNORED_LABEL).all():
        batch = Batch(batch.features[is_labelled], batch.labels[is_labelled])
    return batch


def project_features(input_WF: Array, features_RF: Array) -> Array:
    """Return `input @ features.T`. Transposing the weights and the result costs less than transposing the features."""
    product_RW = FLOAT32_PRODUCTS.multiply_matrices(features_RF, transpose_matrix(input_WF, "transposed"), "projection")
    return transpose_matrix(product_RW, "x")


@dataclass(slots=True)
class DenseStash:
    """References to what the protocol already holds, and encoded results that a backward pass need not recompute."""

    weights: Weights
    ids: range
    payload: bytes
    estimate: Estimate = field(default_factory=Estimate)
    interim: bytes = b""
    projection: bytes = b""  # the first stage's labels and block input, encoded like a payload
    features: Array | None = None  # at the first stage
    is_head_unused: bool = False

    @property
    def nbytes(self) -> int:
        feature_bytes = 0 if self.features is None else self.features.nbytes
        return self.estimate.nbytes + len(self.interim) + len(self.projection) + feature_bytes

    def take_interim(self) -> bytes:
        interim, self.interim = self.interim, b""
        return interim


class _ParameterViews:
    """Float32 weights or gradients of a stage and its head in one buffer, as matrices and as flat vectors."""

    def __init__(self, layout: Layout, head_layout: Layout) -> None:
        self.buffer = allocate_floats(layout.size + head_layout.size)
        head_buffer = self.buffer[layout.size :]
        self.stage, self.head = layout.list_views(self.buffer), head_layout.list_views(head_buffer)
        self.stage_vectors, self.head_vectors = layout.list_vectors(self.buffer), head_layout.list_vectors(head_buffer)
        self.weights: Weights | None = None

    def load_weights(self, weights: Weights) -> "_ParameterViews":
        if weights is not self.weights:
            read_items(weights.items[: len(self.buffer)], self.buffer)
            self.weights = weights
        return self


class DenseStage:
    """A `StageModel`. `dataset` is None except at the first stage."""

    def __init__(self, layout: Layout, head_layout: Layout, dataset: Dataset | None, wire_dtype: str) -> None:
        self._sums, self._dataset = GradientAccumulator(layout, head_layout, wire_dtype), dataset
        self._wire_dtype, self._has_head = wire_dtype, bool(head_layout.size)
        self._activation_dtype, self._gradient_dtype = BOUNDARY_DTYPES[wire_dtype]
        self._products = Products(allows_bfloat16=wire_dtype == "bfloat16")
        self._is_last = "output" in layout.shapes
        self._width = list(layout.shapes.values())[1][0]
        self._forward_weights, self._gradients = (_ParameterViews(layout, head_layout) for _ in range(2))
        self._late_weights = _ParameterViews(layout, Layout({}))

    def load_weights(self, data: bytes) -> Weights:
        return self._sums.load_weights(data)

    def take_update(self, *, is_remote: bool) -> bytes:
        return self._sums.take_update(is_remote=is_remote)

    def take_feedback(self, *, is_remote: bool) -> bytes:
        return self._sums.take_feedback(is_remote=is_remote)

    def take_interim(self, *, is_remote: bool) -> bytes:
        return self._sums.take_interim(is_remote=is_remote)

    @np.errstate(all="ignore")
    def forward(
        self,
        weights: Weights,
        ids: range,
        payload: bytes,
        *,
        accumulate: bool,
        is_backlogged: bool,
        needs_interim: bool = False,
        is_shedding: bool = False,
    ) -> tuple[bytes, DenseStash]:
        views, stash, features = self._forward_weights.load_weights(weights), DenseStash(weights, ids, payload), None
        if self._dataset is not None:
            batch = select_frames(self._dataset.read_microbatches(ids))
            if not len(batch.labels):
                return b"" if self._is_last else _EMPTY_MESSAGE, stash
            features, payload = batch.features, self._encode_projection(views.stage[2], batch)
            if not (is_backlogged or self._is_last):
                stash.projection, stash.features = payload, encode_items(features, self._wire_dtype)
        elif len(payload) == len(_EMPTY_MESSAGE):
            return _EMPTY_MESSAGE, stash
        x_WR, labels = self._decode_payload(payload)
        branch = Branch(views.stage[0], views.stage[1], x_WR, "block", self._products)
        output_WR = branch.compute_output("output", x_WR)
        check_finite(output_WR, "the stage's output")
        if self._is_last:
            return self._backpropagate_loss(views.stage[-1], branch, features, output_WR, labels, accumulate), stash
        output = self._encode_payload(output_WR, labels)
        needs_interim = needs_interim and self._dataset is None and weights.interim_trust > 0
        if not (self._has_head and (accumulate or needs_interim)):
            return output, stash
        gradients, row_count = self._gradients, len(labels)
        if is_shedding:
            if accumulate:
                self._sums.add_shed(row_count)
            return output, stash
        loss_sum, synthetic_WR = predict_gradient(views.head, output_WR, labels, gradients.head, self._products)
        synthetic_HR = branch.compute_hidden_gradient(synthetic_WR)
        if needs_interim:
            input_gradient_WR = _compute_input_gradient(branch, synthetic_WR, synthetic_HR)
            stash.interim = self._encode_gradient(input_gradient_WR, 0.0, weights.interim_trust)
        if accumulate:
            self._write_gradients(branch, features, synthetic_WR, synthetic_HR)
            stash.estimate = self._sums.add_synthetic(
                gradients.stage_vectors, gradients.head_vectors, row_count, loss_sum / row_count, ids.start
            )
        return output, stash

    @np.errstate(all="ignore")
    def backward(self, stash: DenseStash, gradient: bytes, *, accumulate: bool, is_interim: bool = False) -> bytes:
        if len(gradient) == len(_EMPTY_MESSAGE):
            return _EMPTY_MESSAGE if self._dataset is None else b""
        (loss, trust), result, vectors = _GRADIENT_HEADER.unpack_from(gradient), b"", self._gradients.stage_vectors
        if self._dataset is None or accumulate:
            gradient_WR = decode_boundary(
                gradient, _GRADIENT_HEADER.size, self._width, self._gradient_dtype, "late_gradient"
            )
            (features, branch), row_count = self._restore_forward_pass(stash), gradient_WR.shape[1]
            gradient_HR = branch.compute_hidden_gradient(gradient_WR)
            if self._dataset is None:
                result = self._encode_gradient(_compute_input_gradient(branch, gradient_WR, gradient_HR), loss, trust)
            if accumulate:
                self._write_gradients(branch, features, gradient_WR, gradient_HR)
                if is_interim:
                    self._sums.add_interim(stash.estimate, vectors, row_count, trust or 1.0)
                elif self._has_head:
                    self._sums.add_feedback(stash.estimate, vectors, row_count, loss)
                else:
                    self._sums.add_update(vectors, row_count, loss)
        if not is_interim:
            stash.projection, stash.features = b"", None
        return result

    def _restore_forward_pass(self, stash: DenseStash) -> tuple[Array | None, Branch]:
        """Return the features (at the first stage) and the branch."""
        parameters = self._late_weights.load_weights(stash.weights).stage
        features, payload = None, stash.payload
        if stash.features is not None:
            features, payload = decode_matrix(stash.features, "features"), stash.projection
        elif self._dataset is not None:
            batch = select_frames(self._dataset.read_microbatches(stash.ids))
            features, payload = batch.features, self._encode_projection(parameters[2], batch)
        return features, Branch(parameters[0], parameters[1], self._decode_payload(payload)[0], "block", self._products)

    def _encode_projection(self, input_WF: Array, batch: Batch) -> bytes:
        x_WR = project_features(input_WF, batch.features)
        check_finite(x_WR, "the projected features")
        return self._encode_payload(x_WR, batch.labels)

    def _encode_payload(self, x_WR: Array, labels: Array) -> bytes:
        is_regression = labels.dtype.kind == "f"
        header = _PAYLOAD_HEADER.pack(len(labels), labels[0].size if is_regression else 0)
        header += labels.astype(np.float32 if is_regression else np.int32, copy=False).tobytes()
        return encode_boundary(header, x_WR, self._activation_dtype)

    def _decode_payload(self, payload: bytes) -> tuple[Array, Array]:
        """Return the activations and the labels."""
        row_count, target_count = _PAYLOAD_HEADER.unpack_from(payload)
        shape, dtype = ((row_count, target_count), np.float32) if target_count else ((row_count,), np.int32)
        labels: Array = np.ndarray(shape, dtype, payload, _PAYLOAD_HEADER.size)
        offset = _PAYLOAD_HEADER.size + labels.nbytes
        return decode_boundary(payload, offset, self._width, self._activation_dtype, "x"), labels

    def _backpropagate_loss(
        self, out_CW: Array, branch: Branch, features: Array | None, output_WR: Array, labels: Array, accumulate: bool
    ) -> bytes:
        layer, row_count = OutputLayer(out_CW, output_WR, self._products), len(labels)
        loss_sum, gradient_RC = compute_loss(layer.logits_CR.T, labels)
        if not math.isfinite(loss_sum):
            raise NonFiniteError(f"The loss is {loss_sum}.")
        true_WR = layer.backpropagate(gradient_RC.T, self._gradients.stage[-1] if accumulate else None)
        true_HR, loss, result = branch.compute_hidden_gradient(true_WR), loss_sum / row_count, b""
        if self._dataset is None:
            input_gradient_WR = _compute_input_gradient(branch, true_WR, true_HR)
            result = self._encode_gradient(input_gradient_WR, loss)
        if accumulate:
            self._write_gradients(branch, features, true_WR, true_HR)
            self._sums.add_update(self._gradients.stage_vectors, row_count, loss)
        return result

    def _write_gradients(self, branch: Branch, features: Array | None, gradient_WR: Array, gradient_HR: Array) -> None:
        out = self._gradients.stage
        branch.write_weight_gradients(gradient_WR, gradient_HR, out[0], out[1])
        if features is not None:
            input_gradient_WR = _compute_input_gradient(branch, gradient_WR, gradient_HR)
            self._products.write_product(input_gradient_WR, np.ascontiguousarray(features), out[2])

    def _encode_gradient(self, gradient_WR: Array, loss: float, trust: float = 0.0) -> bytes:
        check_finite(gradient_WR, "the gradient of the stage's input")
        return encode_boundary(_GRADIENT_HEADER.pack(loss, trust), gradient_WR, self._gradient_dtype)


def _compute_input_gradient(branch: Branch, gradient_WR: Array, gradient_HR: Array) -> Array:
    gradient = branch.compute_normalized_gradient(gradient_HR, "temporary")
    result = backpropagate_norm(gradient, branch.normalized_WR, branch.scale_R)
    add_scaled(result, gradient_WR)
    return result
