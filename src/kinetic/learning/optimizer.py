"""The leader's half of the learning rule, for any stage whose parameters form one flat float32 buffer.

The stage descends `update term + bias`. The bias is a moving average of the feedback terms, which are the weight
gradients of (true - synthetic). With a weight of 1 the steps therefore sum to the true gradients, however late those
are, and the synthetic gradient only supplies the immediate response that keeps the delayed loop stable.
"""

import math
from dataclasses import astuple, dataclass

import numpy as np

from kinetic import native
from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import Tensors
from kinetic.learning.adamw import AdamW, compute_schedule_factor, flush_small_values
from kinetic.learning.drift import CHECK_STEPS, DriftMonitor, DriftState
from kinetic.learning.layout import Array, Layout
from kinetic.learning.predictors import Predictor, RegressionPredictor, create_shared_generator
from kinetic.learning.settings import PredictorSettings, TrainingSettings
from kinetic.learning.staleness import compute_memory_steps, compute_staleness_weight
from kinetic.learning.terms import TermSum, decode_terms, is_matching_gradients
from kinetic.learning.wire import check_finite, encode_floats
from kinetic.learning.workspace import get_scratch

STATE_VERSION = 4
BIAS_MASS_MAX = 1.6  # periodic bursts peak at 1 / (1 - 1 / e) while their mean is 1, so a lower limit discards feedback
_PUBLISHED_NAME = "optimizer/published_weights"
_OPTIONAL_NAMES = ("predictor/late_match", _PUBLISHED_NAME)  # their settings may have been turned on since the save
_AVERAGE_RATE = 0.02
_SQUARE_SUM_MAX = 1e30  # keeps AdamW's second moment within float32


@dataclass(slots=True)
class _Averages:
    """All fields are floats, so that they are saved as one array."""

    update_count: float = 0.0
    step_rows: float = 0.0
    gradient_norm: float = 0.0
    loss: float = 0.0  # of the predictor, if there is one
    delay_steps: float = 0.0  # of the newest feedback, plus the steps since it arrived
    memory_steps: float = 1.0  # time constant of the bias, as set by the newest feedback
    bias_mass: float = 0.0  # sum of the decayed weights of the terms in the bias
    match_rows: float = 0.0  # rows in the matching gradient that waits for the next step


class FlatOptimizer:
    """A `StageOptimizer` for the terms of a `TermAccumulator` with the same `layout` and `predictor`.

    It continues from `state`, a `dump_state` result, or else starts from the flat buffer `initial_weights`.
    `stage` appears in the drift monitor's reports. `stage_weights` is the live flat buffer of the stage's parameters.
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
        self._layout, self._predictor, self._training, self._settings = layout, predictor, training, settings
        self._predictor_layout = predictor.layout if predictor else Layout({})
        self._weights = np.zeros(layout.size + self._predictor_layout.size, np.float32)
        self.stage_weights, predictor_weights = np.split(self._weights, [layout.size])
        self._stage_adamw = AdamW(layout, self.stage_weights, training.betas, training.weight_decay)
        self._predictor_adamw = AdamW(self._predictor_layout, predictor_weights, (0.9, 0.99), settings.weight_decay)
        self._bias = np.zeros(layout.size if predictor else 0, np.float32)
        self._match = np.zeros(predictor_weights.size if is_matching_gradients(predictor, settings) else 0, np.float32)
        self._published = np.zeros_like(self._weights) if training.lookahead_steps else self._weights
        self._update = TermSum(self._weights.size)
        self._feedback: list[tuple[bytes, float]] = []
        self._averages, drift = _Averages(), DriftState()
        if state is not None:
            drift = self._load_state(state)
        else:
            self.stage_weights[:] = initial_weights
            if predictor:
                predictor_weights[:] = predictor.create_weights(create_shared_generator(training.seed))
        if state is None or _PUBLISHED_NAME not in state:
            self._published[:] = self._weights
        is_enabled = settings.drift_monitor and training.rule == "synthetic"
        self._monitor = DriftMonitor(
            stage, drift, training.learning_rate, is_enabled=is_enabled, can_pause=predictor is not None
        )

    def add_update(self, terms: bytes) -> None:
        self._update.add_encoded(terms)

    def add_feedback(self, terms: bytes, delay_steps: float) -> None:
        self._feedback.append((terms, delay_steps))

    def apply_terms(self, step: int, progress: float) -> None:
        """Terms are validated before any state changes, and are discarded if they are invalid."""
        try:
            feedback = [(*decode_terms(terms), delay_steps) for terms, delay_steps in self._feedback]
            feedback = [item for item in feedback if item[1][0]]
            for vector, statistics, _ in feedback:
                _measure_terms(vector, statistics)
            norm = _measure_terms(self._update.vector, self._update.statistics) if self._update.row_count else 0.0
            if self._update.row_count:
                self._count_step()
            if feedback:
                self._apply_feedback(feedback)
            if self._update.row_count:
                self._apply_update(norm, compute_schedule_factor(self._training, step, progress))
        finally:
            self._update.reset_sum()
            self._feedback.clear()

    def dump_weights(self) -> bytes:
        return encode_floats(b"", self._published, self._training.wire_dtype)

    def dump_state(self) -> Tensors:
        state = self._get_buffers()
        state["optimizer/averages"] = np.array([STATE_VERSION, *astuple(self._averages)])
        state["optimizer/drift"] = np.array(astuple(self._monitor.state))
        return state

    def get_metrics(self) -> dict[str, float]:
        averages, drift = self._averages, self._monitor.state
        metrics = {"loss": averages.loss, "gradient_norm": averages.gradient_norm, "damping": drift.damping}
        if self._predictor:
            metrics |= {"real_loss": drift.real_loss, "agreement": drift.agreement, "bias_ratio": drift.bias_ratio}
            metrics |= {"activation_scale": drift.activation_scale, "delay_steps": averages.delay_steps}
        return metrics

    def get_pause_reason(self) -> str | None:
        return self._monitor.get_pause_reason()

    def get_warning(self) -> str | None:
        """Return why the drift monitor is damping the stage, if it is."""
        return self._monitor.get_warning()

    def _get_buffers(self) -> Tensors:
        buffers = self._layout.split_buffer(self.stage_weights, "model/")
        buffers["optimizer/moments"] = self._stage_adamw.moments
        if self._predictor:
            buffers |= self._predictor_layout.split_buffer(self._predictor_adamw.weights, "predictor/")
            buffers["predictor/late_bias"] = self._bias
            buffers["optimizer/predictor_moments"] = self._predictor_adamw.moments
        if self._match.size:
            buffers["predictor/late_match"] = self._match
        if self._training.lookahead_steps:
            buffers[_PUBLISHED_NAME] = self._published
        return buffers

    def _load_state(self, state: Tensors) -> DriftState:
        version, *averages = state.get("optimizer/averages", np.ones(1)).tolist()
        if version != STATE_VERSION:
            raise DataError(f"The saved optimizer state has version {version:g}; expected {STATE_VERSION}.")
        for name, buffer in self._get_buffers().items():
            if name in state or name not in _OPTIONAL_NAMES:
                buffer[...] = Layout({name: buffer.shape}).join_tensors(state).reshape(buffer.shape)
        self._averages = _Averages(*averages)
        return DriftState(*state["optimizer/drift"].tolist())

    def _count_step(self) -> None:
        averages, (row_count, loss_sum, square_sum) = self._averages, self._update.statistics[:3]
        averages.update_count += 1
        averages.delay_steps += 1
        rate = max(_AVERAGE_RATE, 1 / averages.update_count)
        averages.step_rows += rate * (row_count - averages.step_rows)
        averages.loss += rate * (loss_sum / row_count - averages.loss)
        self._monitor.observe_update(math.sqrt(square_sum / row_count), row_count, int(averages.update_count))
        if not self._predictor:
            self._monitor.observe_loss(loss_sum / row_count, 1.0, row_count, averages.step_rows)

    def _apply_feedback(self, feedback: list[tuple[Array, list[float], float]]) -> None:
        """Add each term to the bias. The decay happens in `_apply_update`, so a paused stage forgets nothing."""
        averages, size = self._averages, self._layout.size
        total_rows = sum(statistics[0] for _, statistics, _ in feedback)
        step_rows = averages.step_rows or total_rows
        averages.delay_steps = sum(statistics[0] * delay_steps for _, statistics, delay_steps in feedback) / total_rows
        averages.memory_steps = compute_memory_steps(averages.delay_steps)
        for vector, (row_count, loss_sum, drift_sum, product, synthetic_square, true_square), delay_steps in feedback:
            weight = compute_staleness_weight(self._settings, delay_steps, averages.update_count, drift_sum / row_count)
            memory_rows = max(total_rows, step_rows * compute_memory_steps(delay_steps))
            native.add_scaled(self._bias, vector[:size], weight / memory_rows)
            averages.bias_mass += row_count / memory_rows
            if averages.bias_mass > BIAS_MASS_MAX:  # without steps nothing decays
                self._bias *= BIAS_MASS_MAX / averages.bias_mass
                averages.bias_mass = BIAS_MASS_MAX
            if self._match.size:
                self._match += vector[size:]
                averages.match_rows += row_count
            agreement = product / (math.sqrt(synthetic_square * true_square) + 1e-30)
            self._monitor.observe_loss(loss_sum / row_count, agreement, row_count, step_rows)

    def _apply_update(self, norm: float, schedule_factor: float) -> None:
        averages, size, update_count = self._averages, self._layout.size, int(self._averages.update_count)
        # Dividing by the usual row count gives each row the same weight, also in a partial step.
        scale, limit = 1 / averages.step_rows, self._training.clip_ratio * averages.gradient_norm
        if 0 < limit < norm * scale:
            scale = limit / norm
        averages.gradient_norm += max(_AVERAGE_RATE, 1 / update_count) * (norm * scale - averages.gradient_norm)
        update, stage_gradient = self._update.vector, get_scratch("step_gradient", size)
        if update_count % CHECK_STEPS == 0:
            self._check_drift()
        learning_rate = self._training.learning_rate * schedule_factor * self._monitor.state.damping
        if lookahead_steps := self._training.lookahead_steps:
            np.multiply(self._weights, -lookahead_steps, self._published)
        if self._predictor:
            predictor_gradient = update[size:] * scale
            self._add_match(predictor_gradient)
            predictor_rate = learning_rate * self._settings.learning_rate_ratio
            self._predictor_adamw.apply_gradient(predictor_gradient, predictor_rate, update_count)
            self._add_bias(update[:size], scale, stage_gradient)
        else:
            np.multiply(update, scale, stage_gradient)
        self._stage_adamw.apply_gradient(stage_gradient, learning_rate, update_count)
        if lookahead_steps:
            native.add_scaled(self._published, self._weights, 1 + lookahead_steps)

    def _add_bias(self, update: Array, scale: float, out: Array) -> None:
        """Write `scale * update`, plus the bias where `update` is not zero.

        A dead unit has no update term, so AdamW would scale its leftover bias up to the full learning rate for
        thousands of steps. The weights that this grows wreck the model when the unit revives.
        """
        is_masked = not isinstance(self._predictor, RegressionPredictor)  # whose update term starts at zero everywhere
        retention = 1 - 1 / self._averages.memory_steps
        native.add_bias(update, scale, self._bias, retention, is_masked, out)
        self._averages.bias_mass *= retention
        flush_small_values(self._bias, int(self._averages.update_count))

    def _add_match(self, gradient: Array) -> None:
        if not (self._match.size and self._averages.match_rows):
            return
        if isinstance(self._predictor, RegressionPredictor):
            self._match /= self._averages.match_rows
        else:
            self._match *= (
                self._settings.match_weight * np.linalg.norm(gradient) / (np.linalg.norm(self._match) + 1e-20)
            )
        gradient += self._match
        self._match.fill(0)
        self._averages.match_rows = 0.0

    def _check_drift(self) -> None:
        averages = self._averages
        bias_ratio = float(np.linalg.norm(self._bias)) / (averages.gradient_norm + 1e-30)
        delay_steps = averages.delay_steps if self._predictor else 0.0
        if self._monitor.check_signals(bias_ratio, delay_steps, averages.step_rows, int(averages.update_count)):
            self._bias.fill(0)


def _measure_terms(vector: Array, statistics: list[float]) -> float:
    """Return the norm of `vector`, or raise `NonFiniteError`."""
    square_sum = check_finite(vector, "the summed terms")
    if square_sum > _SQUARE_SUM_MAX or not math.isfinite(sum(statistics)):
        raise NonFiniteError(f"The summed terms have norm {math.sqrt(square_sum):.3g} and loss {statistics[1]:.3g}.")
    return math.sqrt(square_sum)
