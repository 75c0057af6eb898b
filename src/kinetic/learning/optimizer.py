"""The leader's half of the learning rule, for any stage whose parameters form one flat float32 buffer."""

import math

import numpy as np

from kinetic.interfaces import Tensors
from kinetic.learning.adamw import AdamW, compute_schedule_factor
from kinetic.learning.layout import Array, Layout
from kinetic.learning.predictors import Predictor
from kinetic.learning.settings import PredictorSettings, TrainingSettings
from kinetic.learning.terms import TermSum
from kinetic.learning.wire import check_finite, encode_floats

_SCALARS = ("update_count", "step_rows", "gradient_norm", "delay_steps", "loss", "agreement")


class FlatOptimizer:
    """A `StageOptimizer` for the terms of a `TermAccumulator` with the same `layout` and `predictor`.

    It continues from `state`, a `dump_state` result, or else starts from the flat buffer `initial_weights`.
    `stage` seeds the predictor. `stage_weights` is the live flat buffer of the stage's parameters.
    """

    def __init__(
        self,
        layout: Layout,
        predictor: Predictor | None,
        training: TrainingSettings,
        settings: PredictorSettings,
        *,
        stage: int,
        initial_weights: Array | None,
        state: Tensors | None,
    ) -> None:
        self._layout, self._training, self._settings = layout, training, settings
        self._predictor_layout = predictor.layout if predictor else Layout({})
        self._weights = np.zeros(layout.size + self._predictor_layout.size, np.float32)
        self.stage_weights = self._weights[: layout.size]
        self._stage_adamw = AdamW(layout, self.stage_weights, training)
        self._predictor_adamw = AdamW(self._predictor_layout, self._weights[layout.size :], training)
        self._late = np.zeros(self._weights.size if predictor else 0, np.float32)
        self._update, self._feedback = TermSum(self._weights.size), TermSum(self._weights.size)
        self._delay_sum = 0.0
        self._scalars = dict.fromkeys(_SCALARS, 0.0)
        if state is not None:
            tensors = self.dump_state()
            Layout({name: tensor.shape for name, tensor in tensors.items()}).join_tensors(state)
            for name, tensor in tensors.items():
                tensor[...] = state[name]
            self._scalars = dict(zip(_SCALARS, state["optimizer/scalars"].tolist(), strict=True))
        else:
            self.stage_weights[:] = initial_weights
            if predictor:
                generator = np.random.default_rng((training.seed, stage, 1))
                self._predictor_adamw.weights[:] = predictor.create_weights(generator)

    def add_update(self, terms: bytes) -> None:
        self._update.add_encoded(terms)

    def add_feedback(self, terms: bytes, delay_steps: float) -> None:
        self._delay_sum += delay_steps * self._feedback.add_encoded(terms)

    def apply_terms(self, step: int, progress: float) -> None:
        try:
            for terms in (self._update, self._feedback):
                if terms.row_count:
                    check_finite(terms.vector, "the summed terms")
            if self._feedback.row_count:
                self._apply_feedback()
            if self._update.row_count:
                self._apply_update(
                    self._training.learning_rate * compute_schedule_factor(self._training, step, progress)
                )
        finally:
            self._update.reset_sum()
            self._feedback.reset_sum()
            self._delay_sum = 0.0

    def _apply_feedback(self) -> None:
        scalars = self._scalars
        row_count, _, _, product, synthetic_square, true_square = self._feedback.statistics
        scalars["delay_steps"] = self._delay_sum / row_count
        scalars["agreement"] += 0.02 * (
            product / (math.sqrt(synthetic_square * true_square) + 1e-30) - scalars["agreement"]
        )
        step_rows = max(scalars["step_rows"], 1.0)
        vector, size = self._feedback.vector, self._layout.size
        vector[:size] *= 1 / max(row_count, step_rows * max(1.0, 2 * scalars["delay_steps"]))
        self._late += vector

    def _apply_update(self, learning_rate: float) -> None:
        scalars, size = self._scalars, self._layout.size
        row_count, loss_sum = self._update.statistics[:2]
        scalars["update_count"] += 1
        rate = max(0.02, 1 / scalars["update_count"])
        scalars["step_rows"] += rate * (row_count - scalars["step_rows"])
        scalars["loss"] += rate * (loss_sum / row_count - scalars["loss"])
        gradient = self._update.vector
        gradient *= 1 / scalars["step_rows"]
        norm, limit = float(np.linalg.norm(gradient)), self._training.clip_ratio * scalars["gradient_norm"]
        if 0 < limit < norm:
            gradient *= limit / norm
            norm = limit
        scalars["gradient_norm"] += rate * (norm - scalars["gradient_norm"])
        if self._late.size:
            bias, match = self._late[:size], self._late[size:]
            weight = self._settings.bias_weight / (1 + scalars["delay_steps"] / 1500)
            gradient[:size] += weight * bias
            bias *= 1 - 1 / max(1.0, 2 * scalars["delay_steps"])
            match *= self._settings.match_weight * np.linalg.norm(gradient[size:]) / (np.linalg.norm(match) + 1e-20)
            gradient[size:] += match
            match[:] = 0
            predictor_rate = learning_rate * self._settings.learning_rate_ratio
            self._predictor_adamw.apply_gradient(gradient[size:], predictor_rate, int(scalars["update_count"]))
        self._stage_adamw.apply_gradient(gradient[:size], learning_rate, int(scalars["update_count"]))

    def dump_weights(self) -> bytes:
        return encode_floats(b"", self._weights, self._training.wire_dtype)

    def dump_state(self) -> Tensors:
        state = self._layout.split_buffer(self.stage_weights, "model/")
        state["optimizer/moments"] = self._stage_adamw.moments
        state["optimizer/scalars"] = np.array(list(self._scalars.values()))
        if self._late.size:
            state |= self._predictor_layout.split_buffer(self._predictor_adamw.weights, "predictor/")
            state["predictor/late_terms"] = self._late
            state["optimizer/predictor_moments"] = self._predictor_adamw.moments
        return state

    def get_metrics(self) -> dict[str, float]:
        return {name: self._scalars[name] for name in ("loss", "agreement", "delay_steps", "gradient_norm")}

    def get_pause_reason(self) -> str | None:
        return None
