"""The replica's half of the learning rule, for any stage implementation, and the encoding of its terms.

A stage computes its own weight gradients and leaves the rest to a `TermAccumulator`:

    forward:   s = terms.predict_gradient(weights, outputs, labels)       # synthetic rule, except at the last stage
               terms.get_next_update().stage_buffer[:] = weight_gradient(s)
               terms.add_update(row_count)
    backward:  error = terms.compare_gradients(weights, outputs, labels, true_gradient, loss)
               terms.get_next_feedback().stage_buffer[:] = weight_gradient(error)
               terms.add_feedback(row_count)

Without a predictor, the stage writes `weight_gradient(true_gradient)` and calls `add_update(row_count, loss)`.
Gradients are sums over rows, and the leader divides by the row count. Nothing is accumulated before an `add_` call.
"""

import struct
from dataclasses import dataclass
from typing import Any

import numpy as np

from kinetic.learning.layout import Array, Layout
from kinetic.learning.predictors import Predictor, RegressionPredictor
from kinetic.learning.settings import PredictorSettings, TrainingSettings
from kinetic.learning.wire import add_items, check_finite, decode_floats, encode_floats, view_items
from kinetic.learning.workspace import allocate_floats

# Terms are this header and the flat gradient of the stage and then the predictor. The header holds the item size and
# these sums over rows: 1, loss, scale, synthetic . true, |synthetic|^2 and |true|^2. The scale is the activations' mean
# square in update terms, and the relative weight drift in feedback terms, which omit a predictor that does not match.
TERMS_HEADER = struct.Struct("<Q6d")
_DECODED_VERSION_COUNT = 2  # the newest version, and that of the current backward passes
_DTYPE_NAMES = {4: "float32", 2: "bfloat16"}


def decode_terms(terms: bytes) -> tuple[Array, list[float]]:
    """Return the vector, which may be read-only, and the statistics of a `TermSum.take_encoded` result."""
    item_size, *statistics = TERMS_HEADER.unpack_from(terms)
    return decode_floats(terms, TERMS_HEADER.size, _DTYPE_NAMES[item_size]), statistics


class TermSum:
    """A sum of flat gradients and of their statistics. `vector` is undefined while `row_count` is 0.

    A step often has only one term, so the first is not copied: it is written to `buffer`, or read where it is encoded.
    """

    def __init__(self, size: int) -> None:
        self.buffer = self.vector = allocate_floats(size)
        self.statistics = [0.0] * 6

    @property
    def row_count(self) -> float:
        return self.statistics[0]

    def add_vector(self, vector: Array, statistics: list[float]) -> None:
        """Add float32 values or a `view_items` result."""
        if not statistics[0]:
            return
        if self.row_count:
            if self.vector is not self.buffer:
                self.buffer[:], self.vector = self.vector, self.buffer
            add_items(self.buffer, vector)
        elif vector is not self.buffer:
            self.buffer.fill(0)
            add_items(self.buffer, vector)
        self.statistics = [total + value for total, value in zip(self.statistics, statistics, strict=True)]

    def add_encoded(self, terms: bytes) -> None:
        """Add a `take_encoded` result."""
        item_size, *statistics = TERMS_HEADER.unpack_from(terms)
        items = view_items(terms, TERMS_HEADER.size, _DTYPE_NAMES[item_size])
        if self.row_count or item_size != 4 or items.shape != self.buffer.shape:
            self.add_vector(items, statistics)
        elif statistics[0]:
            self.vector, self.statistics = items, statistics

    def take_encoded(self, dtype_name: str) -> bytes:
        header = TERMS_HEADER.pack(4 if dtype_name == "float32" else 2, *self.statistics)
        terms = encode_floats(header, self.vector, dtype_name) if self.row_count else header
        self.reset_sum()
        return terms

    def reset_sum(self) -> None:
        self.vector, self.statistics = self.buffer, [0.0] * 6


def is_matching_gradients(predictor: Predictor | None, settings: PredictorSettings) -> bool:
    """Return whether true gradients train the predictor's weights, in addition to its bias."""
    return isinstance(predictor, RegressionPredictor) or (predictor is not None and settings.match_weight > 0)


@dataclass(slots=True)
class ParameterViews:
    """Float32 weights or gradients: the flat buffer, the stage's part of it, and each parameter in layout order."""

    buffer: Array
    stage_buffer: Array
    stage: list[Array]
    predictor: list[Array]


class TermAccumulator:
    """The update and feedback terms of one replica. `predictor` is None at the last stage and under other rules.

    A weights handle is the bytes from `dump_weights`, so a retained version takes no more memory than those.
    """

    def __init__(
        self, layout: Layout, predictor: Predictor | None, training: TrainingSettings, settings: PredictorSettings
    ) -> None:
        self._layout, self._predictor, self._settings = layout, predictor, settings
        self._predictor_layout = predictor.layout if predictor else Layout({})
        self._wire_dtype = training.wire_dtype
        self._statistics = [0.0] * 5
        self.is_matching = is_matching_gradients(predictor, settings)
        size = layout.size + self._predictor_layout.size
        self._update, self._feedback = TermSum(size), TermSum(size if self.is_matching else layout.size)
        scratch = allocate_floats(size)
        # The destinations of a sum's first term and of its later terms.
        self._update_views, self._feedback_views = (
            (self._create_views(total.buffer), self._create_views(scratch[: total.buffer.size]))
            for total in (self._update, self._feedback)
        )
        self.newest_weights = b""
        self._decoded: dict[int, tuple[bytes, ParameterViews]] = {}

    def load_weights(self, data: bytes) -> bytes:
        self.newest_weights = data
        return data

    def decode_weights(self, weights: bytes) -> ParameterViews:
        """Return the arrays of a handle from `load_weights`. The most recently used versions are cached."""
        entry = self._decoded.pop(id(weights), None)
        if entry is None:
            if len(self._decoded) == _DECODED_VERSION_COUNT:
                del self._decoded[next(iter(self._decoded))]
            entry = weights, self._create_views(decode_floats(weights, 0, self._wire_dtype))
        self._decoded[id(weights)] = entry
        return entry[1]

    def get_next_update(self) -> ParameterViews:
        """Return the arrays that the next `add_update` call accumulates. That call leaves them unchanged."""
        return self._update_views[bool(self._update.row_count)]

    def get_next_feedback(self) -> ParameterViews:
        """Return the arrays that the next `add_feedback` call accumulates."""
        return self._feedback_views[bool(self._feedback.row_count)]

    def predict_gradient(self, weights: bytes, outputs: Array, labels: Any) -> Array:
        """Return the synthetic gradient of the stage's (rows, width) `outputs`, in a scratch array."""
        assert self._predictor is not None
        square_sum = check_finite(outputs, "the stage's output")
        parameters, gradients = self.decode_weights(weights).predictor, self.get_next_update().predictor
        loss, synthetic = self._predictor.predict_gradient(parameters, outputs, labels, gradients)
        self._statistics = [loss / len(outputs), square_sum / outputs.size, 0.0, 0.0, 0.0]
        return synthetic

    def compute_transport_factor(self, synthetic: Array) -> float:
        """Return the curvature of the penalty on a residual stage's output minus its input.

        The head's loss is flat in directions that only later stages use, where the bias would move the stage
        unopposed for a whole round trip. The penalty adds curvature there, and the bias cancels its mean.
        """
        mean_square = check_finite(synthetic, "the synthetic gradient") / synthetic.size
        return self._settings.transport_weight * mean_square

    def compare_gradients(
        self,
        weights: bytes,
        outputs: Array,
        labels: Any,
        true_gradient: Array,
        loss: float,
        synthetic: Array | None = None,
    ) -> Array:
        """Return the true minus the synthetic gradient, and compute the predictor's matching gradient.

        `weights` and `outputs` are those of the forward pass, and `loss` is the last stage's mean loss on these rows.
        `synthetic` is the forward pass's result of `predict_gradient`; it is recomputed if it was not stashed.
        """
        assert self._predictor is not None
        if synthetic is None:
            parameters = self.decode_weights(weights).predictor
            synthetic = self._predictor.predict_gradient(parameters, outputs, labels, None)[1]
        self.record_agreement(weights, true_gradient, synthetic, loss)
        error: Array = true_gradient - synthetic
        if isinstance(self._predictor, RegressionPredictor):
            # The target is late, but the regression itself need not be.
            parameters = self.decode_weights(self.newest_weights).predictor
            residual = true_gradient - self._predictor.predict_gradient(parameters, outputs, labels, None)[1]
            self._predictor.match_gradient(parameters, outputs, labels, residual, self.get_next_feedback().predictor)
        elif self.is_matching:
            parameters = self.decode_weights(weights).predictor
            self._predictor.match_gradient(parameters, outputs, labels, error, self.get_next_feedback().predictor)
        return error

    def record_agreement(self, weights: bytes, true_gradient: Array, synthetic: Array, loss: float) -> None:
        """Record the statistics of a feedback term, from all of its rows or a sample.

        Unless `is_matching`, a stage that stashed `weight_gradient(synthetic)` needs only this call.
        """
        drift = 0.0
        if self._settings.staleness_weighting == "drift":
            then, now = (self.decode_weights(version).stage_buffer for version in (weights, self.newest_weights))
            drift = float(np.linalg.norm(now - then) / (np.linalg.norm(now) + 1e-20))
        true_square = check_finite(true_gradient, "the true gradient") / len(synthetic)
        synthetic_square = check_finite(synthetic, "the synthetic gradient") / len(synthetic)
        product = float(np.vdot(synthetic.T, true_gradient.T)) / len(synthetic)
        self._statistics = [loss, drift, product, synthetic_square, true_square]

    def add_update(self, row_count: int, loss: float | None = None) -> None:
        """Accumulate `get_next_update()` as an update term. A stage without a predictor passes the mean `loss`."""
        if loss is not None:
            self._statistics = [loss, 0.0, 0.0, 0.0, 0.0]
        self._add_terms(self._update, self.get_next_update().buffer, row_count)

    def add_feedback(self, row_count: int) -> None:
        """Accumulate `get_next_feedback()` and the preceding `compare_gradients` call as a feedback term."""
        self._add_terms(self._feedback, self.get_next_feedback().buffer, row_count)

    def take_update(self, *, is_remote: bool) -> bytes:
        return self._update.take_encoded(self._wire_dtype if is_remote else "float32")

    def take_feedback(self, *, is_remote: bool) -> bytes:
        return self._feedback.take_encoded(self._wire_dtype if is_remote else "float32")

    def _create_views(self, buffer: Array) -> ParameterViews:
        size = self._layout.size
        predictor = self._predictor_layout.list_views(buffer[size:]) if buffer.size > size else []
        return ParameterViews(buffer, buffer[:size], self._layout.list_views(buffer), predictor)

    def _add_terms(self, total: TermSum, gradient: Array, row_count: int) -> None:
        check_finite(gradient, "the weight gradient")
        total.add_vector(gradient, [row_count, *(value * row_count for value in self._statistics)])
