"""The replica's half of the learning rule, for any stage implementation, and the encoding of its terms.

A stage computes its own weight gradients and leaves the rest to a `TermAccumulator`:

    forward:   s = terms.predict_gradient(weights, outputs, labels)       # synthetic rule, except at the last stage
               terms.stage_gradient[:] = weight_gradient(s)
               terms.add_update(row_count)
    backward:  error = terms.compare_gradients(weights, outputs, labels, true_gradient, loss)
               terms.stage_gradient[:] = weight_gradient(error)
               terms.add_feedback(row_count)

Without a predictor, the stage writes `weight_gradient(true_gradient)` and calls `add_update(row_count, loss)`.
Gradients are sums over rows, and the leader divides by the row count. Nothing is accumulated before an `add_` call.
"""

import struct
from dataclasses import dataclass
from typing import Any

import numpy as np

from kinetic.learning.layout import Array, Layout
from kinetic.learning.predictors import Predictor
from kinetic.learning.settings import PredictorSettings, TrainingSettings
from kinetic.learning.wire import check_finite, decode_floats, encode_floats

# Terms are this header and the flat gradient of the stage and then the predictor. The header holds the item size and
# these sums over rows: 1, loss, activation mean square, synthetic . true, |synthetic|^2 and |true|^2.
_HEADER = struct.Struct("<Q6d")
_DECODED_VERSION_COUNT = 3


class TermSum:
    """A sum of flat gradients and of their statistics. `vector` is undefined while `row_count` is 0."""

    def __init__(self, size: int) -> None:
        self.vector = np.empty(size, np.float32)
        self.statistics = [0.0] * 6

    @property
    def row_count(self) -> float:
        return self.statistics[0]

    def add_vector(self, vector: Array, statistics: list[float]) -> None:
        if self.row_count:
            self.vector += vector
            self.statistics = [total + value for total, value in zip(self.statistics, statistics, strict=True)]
        else:
            self.vector[:] = vector
            self.statistics = statistics

    def add_encoded(self, terms: bytes) -> float:
        """Add the result of `take_encoded`, and return its row count."""
        item_size, *statistics = _HEADER.unpack_from(terms)
        if statistics[0]:
            self.add_vector(decode_floats(terms, _HEADER.size, "float32" if item_size == 4 else "bfloat16"), statistics)
        return float(statistics[0])

    def take_encoded(self, dtype_name: str) -> bytes:
        header = _HEADER.pack(4 if dtype_name == "float32" else 2, *self.statistics)
        terms = encode_floats(header, self.vector, dtype_name) if self.row_count else header
        self.reset_sum()
        return terms

    def reset_sum(self) -> None:
        self.statistics = [0.0] * 6


@dataclass(frozen=True, slots=True)
class DecodedWeights:
    """One version in float32: the stage's flat buffer, and views of each parameter in layout order."""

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
        self._gradient = np.zeros(layout.size + self._predictor_layout.size, np.float32)
        self.stage_gradient = self._gradient[: layout.size]
        self._predictor_gradients = list(self._predictor_layout.split_buffer(self._gradient[layout.size :]).values())
        self._statistics = [0.0] * 5
        self._update, self._feedback = TermSum(self._gradient.size), TermSum(self._gradient.size)
        self._decoded: dict[int, tuple[bytes, DecodedWeights]] = {}

    def load_weights(self, data: bytes) -> bytes:
        return data

    def decode_weights(self, weights: bytes) -> DecodedWeights:
        """Return the arrays of a handle from `load_weights`. The most recently used versions are cached."""
        entry = self._decoded.pop(id(weights), None)
        if entry is None:
            if len(self._decoded) == _DECODED_VERSION_COUNT:
                del self._decoded[next(iter(self._decoded))]
            buffer, size = decode_floats(weights, 0, self._wire_dtype), self._layout.size
            stage = list(self._layout.split_buffer(buffer).values())
            predictor = list(self._predictor_layout.split_buffer(buffer[size:]).values())
            entry = weights, DecodedWeights(buffer[:size], stage, predictor)
        self._decoded[id(weights)] = entry
        return entry[1]

    def predict_gradient(self, weights: bytes, outputs: Array, labels: Any) -> Array:
        """Return the synthetic gradient of the stage's (rows, width) `outputs`."""
        assert self._predictor is not None
        square_sum = check_finite(outputs, "the stage's output")
        parameters = self.decode_weights(weights).predictor
        loss, synthetic = self._predictor.predict_gradient(parameters, outputs, labels, self._predictor_gradients)
        self._statistics = [loss / len(outputs), square_sum / outputs.size, 0.0, 0.0, 0.0]
        return synthetic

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
        true_square = check_finite(true_gradient, "the true gradient")
        parameters = self.decode_weights(weights).predictor
        if synthetic is None:
            synthetic = self._predictor.predict_gradient(parameters, outputs, labels, None)[1]
        error: Array = true_gradient - synthetic
        if self._settings.match_weight:
            self._predictor.match_gradient(parameters, outputs, labels, error, self._predictor_gradients)
        synthetic_square = check_finite(synthetic, "the synthetic gradient")
        product = (true_square + synthetic_square - check_finite(error, "the gradient error")) / 2
        self._statistics = [loss, 0.0, *(value / len(error) for value in (product, synthetic_square, true_square))]
        return error

    def add_update(self, row_count: int, loss: float | None = None) -> None:
        """Accumulate `stage_gradient` as an update term. A stage without a predictor passes the mean `loss`."""
        if loss is not None:
            self._statistics = [loss, 0.0, 0.0, 0.0, 0.0]
        self._add_terms(self._update, row_count)

    def add_feedback(self, row_count: int) -> None:
        """Accumulate `stage_gradient` and the preceding `compare_gradients` call as a feedback term."""
        self._add_terms(self._feedback, row_count)

    def take_update(self, *, is_remote: bool) -> bytes:
        return self._update.take_encoded(self._wire_dtype if is_remote else "float32")

    def take_feedback(self, *, is_remote: bool, step_now: int, forward_step: float) -> bytes:
        return self._feedback.take_encoded(self._wire_dtype if is_remote else "float32")

    def _add_terms(self, total: TermSum, row_count: int) -> None:
        check_finite(self._gradient, "the weight gradient")
        total.add_vector(self._gradient, [row_count, *(value * row_count for value in self._statistics)])
