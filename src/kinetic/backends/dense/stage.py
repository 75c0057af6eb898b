"""One stage of the built-in dense chain: a pre-norm residual block of hidden size 2 * width.

The first stage also projects the features, and the last one normalizes and applies the output layer. Array names end
in their dimensions, as in `kinetic.native.dense`, which has the arithmetic.
"""

import math
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

import numpy as np

from kinetic.backends.dense.passes import EMPTY, NO_BYTES, NO_MATRICES, Matrices, PassRunner
from kinetic.backends.spilling import spill_array
from kinetic.data.sample import read_training_batch
from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import IGNORED_LABEL, Batch, Dataset
from kinetic.learning.accumulator import Estimate, GradientAccumulator, Weights
from kinetic.learning.layout import Array, Layout
from kinetic.learning.wire import (
    allocate_message,
    decode_matrix,
    encode_items,
    read_items,
    require_finite,
    sum_products,
    view_items,
)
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
    labels = np.ascontiguousarray(batch.labels, np.float32 if batch.labels.dtype.kind == "f" else np.int32)
    return Batch(np.ascontiguousarray(batch.features, np.float32), labels)


@dataclass(slots=True)
class DenseSavedContext:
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

    def spill_values(self, spill_bytes: Callable[[bytes], bytes]) -> None:
        self.projection = spill_bytes(self.projection)
        self.features = None if self.features is None else spill_array(self.features, spill_bytes)

    def take_interim(self) -> bytes:
        interim, self.interim = self.interim, b""
        return interim


class _ParameterViews:
    """Float32 weights or gradients of a stage and its head in one buffer, as matrices and as flat vectors."""

    def __init__(self, layout: Layout, head_layout: Layout) -> None:
        self.buffer = allocate_floats(layout.size + head_layout.size)
        head_buffer = self.buffer[layout.size :]
        views = layout.split_buffer(self.buffer)
        up, down, *_ = views.values()
        head_views = head_layout.list_views(head_buffer) or [EMPTY, EMPTY, views.get("output", EMPTY)]
        self.block = Matrices(up, down, input=views.get("input", EMPTY))
        self.with_loss = Matrices(up, down, *head_views)._replace(input=self.block.input)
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
        self._is_last = "output" in layout.shapes
        self._forward_weights, self._gradients = (_ParameterViews(layout, head_layout) for _ in range(2))
        self._late_weights = _ParameterViews(layout, Layout({}))
        self._runner = PassRunner(self._forward_weights.with_loss, wire_dtype, allows_packing=wire_dtype == "bfloat16")

    def load_weights(self, data: bytes) -> Weights:
        return self._sums.load_weights(data)

    def read_examples(self, ids: range) -> None:
        """Its jobs do not read ahead."""

    def take_update(self, *, is_remote: bool) -> bytes:
        return self._sums.take_update(is_remote=is_remote)

    def take_feedback(self, *, is_remote: bool) -> bytes:
        return self._sums.take_feedback(is_remote=is_remote)

    def take_interim(self, *, is_remote: bool) -> bytes:
        return self._sums.take_interim(is_remote=is_remote)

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
    ) -> tuple[bytes, DenseSavedContext]:
        views, saved_context, features = (
            self._forward_weights.load_weights(weights),
            DenseSavedContext(weights, ids, payload),
            EMPTY,
        )
        if self._dataset is not None:
            if (batch := self._read_frames(ids)) is None:
                return b"" if self._is_last else _EMPTY_MESSAGE, saved_context
            features, payload = batch.features, self._encode_projection(views.block.input, batch)
            if not (is_backlogged or self._is_last):
                saved_context.projection, saved_context.features = payload, encode_items(features, self._wire_dtype)
        elif len(payload) == len(_EMPTY_MESSAGE):
            return _EMPTY_MESSAGE, saved_context
        x, labels = _split_payload(payload)
        needs_interim = needs_interim and self._has_head and self._dataset is None and weights.interim_trust > 0
        has_loss = self._is_last or (self._has_head and (accumulate or needs_interim) and not is_shedding)
        needs_gradient = has_loss and self._dataset is None and (self._is_last or needs_interim)
        gradients, row_count = self._gradients, len(labels)
        output, gradient = (
            allocate_message(len(payload)),
            self._allocate_gradient(row_count) if needs_gradient else NO_BYTES,
        )
        output[: -len(x)] = memoryview(payload)[: -len(x)]
        loss_sum = self._runner.run_pass(
            views.with_loss if has_loss else views.block,
            x,
            labels=labels,
            features_RF=features,
            gradients=gradients.with_loss if has_loss and accumulate else NO_MATRICES,
            output=output[-len(x) :],
            x_gradient=gradient[_GRADIENT_HEADER.size :],
        )
        loss = loss_sum / row_count
        self._runner.require_finite_results()
        if self._is_last:
            if not math.isfinite(loss):
                raise NonFiniteError(f"The loss is {loss}.")
            if accumulate:
                self._sums.add_update(gradients.stage_vectors, row_count, loss)
            return _complete_gradient(gradient, loss, 0.0), saved_context
        saved_context.interim = _complete_gradient(gradient, 0.0, weights.interim_trust)
        if accumulate and has_loss:
            saved_context.estimate = self._sums.add_synthetic(
                gradients.stage_vectors, gradients.head_vectors, row_count, loss, ids.start
            )
        elif accumulate and self._has_head:
            self._sums.add_shed(row_count)
        return cast(bytes, output), saved_context

    def backward(
        self, saved_context: DenseSavedContext, gradient: bytes, *, accumulate: bool, is_interim: bool = False
    ) -> bytes:
        if len(gradient) == len(_EMPTY_MESSAGE):
            return _EMPTY_MESSAGE if self._dataset is None else b""
        (loss, trust), result, vectors = _GRADIENT_HEADER.unpack_from(gradient), b"", self._gradients.stage_vectors
        if self._dataset is None or accumulate:
            block = self._late_weights.load_weights(saved_context.weights).block
            features, x = self._restore_input(saved_context, block.input)
            row_count = len(x) // self._runner.activation_row_bytes
            x_gradient = self._allocate_gradient(row_count) if self._dataset is None else NO_BYTES
            self._runner.run_pass(
                block,
                x,
                features_RF=features,
                output_gradient=memoryview(gradient)[_GRADIENT_HEADER.size :],
                gradients=self._gradients.block if accumulate else NO_MATRICES,
                x_gradient=x_gradient[_GRADIENT_HEADER.size :],
            )
            self._runner.require_finite_results()
            result = _complete_gradient(x_gradient, loss, trust)
            if accumulate:
                if is_interim:
                    self._sums.add_interim(saved_context.estimate, vectors, row_count, trust or 1.0)
                elif self._has_head:
                    weights = self._late_weights.buffer
                    product = sum_products(self._gradients.buffer[: len(weights)], weights)
                    self._sums.add_feedback(saved_context.estimate, vectors, row_count, loss, product)
                else:
                    self._sums.add_update(vectors, row_count, loss)
        if not is_interim:
            saved_context.projection, saved_context.features = b"", None
        return result

    def _read_frames(self, ids: range) -> Batch | None:
        """Return None if no frame has a label."""
        assert self._dataset is not None
        batch = (examples := read_training_batch(self._dataset, ids)) and select_frames(examples)
        return batch if batch and len(batch.labels) else None

    def _restore_input(self, saved_context: DenseSavedContext, input_WF: Array) -> tuple[Array, memoryview]:
        """Return the features (at the first stage) and the block's input."""
        features, payload = EMPTY, saved_context.payload
        if saved_context.features is not None:
            features, payload = decode_matrix(saved_context.features, "features"), saved_context.projection
        elif self._dataset is not None:  # They are rounded as kept ones are, so that the gradient is the same.
            batch = self._read_frames(saved_context.ids)
            assert batch is not None
            payload = self._encode_projection(input_WF, batch)
            features = decode_matrix(encode_items(batch.features, self._wire_dtype), "features")
        return features, memoryview(payload)[_count_header_bytes(*_PAYLOAD_HEADER.unpack_from(payload)) :]

    def _encode_projection(self, input_WF: Array, batch: Batch) -> bytes:
        labels = batch.labels
        header = _PAYLOAD_HEADER.pack(len(labels), labels[0].size if labels.dtype.kind == "f" else 0) + labels.tobytes()
        payload = allocate_message(len(header) + len(labels) * self._runner.activation_row_bytes)
        payload[: len(header)] = header
        square_sum = self._runner.project_features(input_WF, batch.features, payload[len(header) :])
        require_finite(square_sum, "the projected features")
        return cast(bytes, payload)

    def _allocate_gradient(self, row_count: int) -> memoryview:
        return allocate_message(_GRADIENT_HEADER.size + row_count * self._runner.gradient_row_bytes)


def _count_header_bytes(row_count: int, target_count: int) -> int:
    return _PAYLOAD_HEADER.size + 4 * row_count * (target_count or 1)


def _split_payload(payload: bytes) -> tuple[memoryview, Array]:
    """Return the encoded activations and the labels."""
    row_count, target_count = _PAYLOAD_HEADER.unpack_from(payload)
    if target_count:
        labels = view_items(payload, _PAYLOAD_HEADER.size, "float32", row_count * target_count).reshape(row_count, -1)
    else:
        labels = view_items(payload, _PAYLOAD_HEADER.size, "int32", row_count)
    return memoryview(payload)[_count_header_bytes(row_count, target_count) :], labels


def _complete_gradient(gradient: memoryview, loss: float, trust: float) -> bytes:
    """Write the header, unless `gradient` is empty."""
    if not gradient:
        return b""
    _GRADIENT_HEADER.pack_into(gradient, 0, loss, trust)
    return cast(bytes, gradient)
