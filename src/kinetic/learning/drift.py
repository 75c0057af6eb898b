"""The drift monitor of one stage.

Every `CHECK_STEPS` steps it tests four signals. While one of them fails, it halves the learning rate once per
response time, which is the feedback delay or `RESPONSE_STEPS_MIN`. If the lowest rate does not help, the stage pauses
until half of its outstanding true gradients have arrived, and then continues from a cleared bias. After
`PAUSE_COUNT_MAX` pauses without a recovery it stays paused, until the job is resumed with another learning rate.

A gap in the feedback raises the loss for a while, because the stages then follow their heads alone. That must not
stop a job, so a moderate or falling excess of the loss only damps. The last stage cannot tell such a gap from a
divergence, so it damps and reports but leaves pausing to the boundaries.

The monitor has no clock: its state is a function of the applied terms, and is saved with the weights.
"""

import math
from dataclasses import dataclass

CHECK_STEPS = 16
AVERAGE_STEPS = 64  # time constant of the moving averages
RESPONSE_STEPS_MIN = 200
BASELINE_RESPONSES = 20  # response times after which the best loss and the usual activation scale are forgotten
DAMPING_MIN = 1 / 8
PAUSE_COUNT_MAX = 3

LOSS_RISE_MAX = 0.1  # relative to the recent best; the limit is also above the noise and 1% of the first loss
PAUSE_MARGIN_COUNT = 2.5  # a pause needs this many times the rise that causes damping
AGREEMENT_MIN = -0.05
BIAS_RATIO_MAX = 3.0
ACTIVATION_GROWTH_MAX = 4.0


@dataclass(slots=True)
class DriftState:
    """All fields are floats, so that the state is saved as one array."""

    learning_rate: float = 0.0  # the setting under which `damping` and `pause_count` were reached
    damping: float = 1.0  # factor on the learning rate
    pause_count: float = 0.0
    is_paused: float = 0.0
    steps_since_change: float = 0.0  # since `damping` changed
    healthy_steps: float = 0.0  # since a signal last failed
    outstanding_rows: float = 0.0  # applied rows whose true gradient has not arrived
    resume_rows: float = 0.0  # `outstanding_rows` at which a pause ends
    observed_steps: float = 0.0  # rows with a real loss, in steps
    real_loss: float = 0.0
    row_variance: float = 0.0  # of the real loss of one row
    first_loss: float = 0.0
    best_loss: float = 0.0
    loss_limit: float = 0.0
    previous_loss: float = 0.0  # `real_loss` at the previous response
    agreement: float = 0.0  # cosine of the synthetic and the true gradient
    bias_ratio: float = 0.0  # norm of the bias over the usual norm of the update term
    activation_scale: float = 0.0  # root mean square
    usual_activation_scale: float = 0.0


class DriftMonitor:
    def __init__(
        self, stage: int, state: DriftState, learning_rate: float, *, is_enabled: bool, can_pause: bool = True
    ) -> None:
        self._stage, self.state, self._is_enabled, self._can_pause = stage, state, is_enabled, can_pause
        if state.learning_rate != learning_rate or (not is_enabled and (state.is_paused or state.damping != 1)):
            state.learning_rate, state.damping, state.pause_count, state.is_paused = learning_rate, 1.0, 0.0, 0.0
            state.best_loss, state.loss_limit = state.real_loss, 0.0

    def observe_loss(self, loss: float, agreement: float, row_count: float, step_rows: float) -> None:
        """Record the mean real loss of `row_count` rows whose true gradient has arrived."""
        state, steps = self.state, row_count / step_rows
        if not state.observed_steps:
            state.first_loss = state.real_loss = loss
        state.observed_steps += steps
        rate = max(-math.expm1(-steps / AVERAGE_STEPS), steps / state.observed_steps)
        if steps < AVERAGE_STEPS / 4:  # a larger burst differs from the average by its trend, not by noise
            # A rise of the loss must not pass for noise, so the variance adapts four times more slowly.
            variance_rate = max(rate / 4, min(1.0, 4 * steps / state.observed_steps))
            state.row_variance += variance_rate * (row_count * (loss - state.real_loss) ** 2 - state.row_variance)
        state.real_loss += rate * (loss - state.real_loss)
        state.agreement += rate * (agreement - state.agreement)
        state.outstanding_rows -= row_count
        self._resume_if_drained()

    def observe_update(self, activation_scale: float, row_count: float, update_count: int) -> None:
        state = self.state
        state.outstanding_rows += row_count
        state.activation_scale += max(1 / CHECK_STEPS, 1 / update_count) * (activation_scale - state.activation_scale)

    def check_signals(self, bias_ratio: float, delay_steps: float, step_rows: float, update_count: int) -> bool:
        """Adjust the damping; call it every `CHECK_STEPS` steps. Return whether the stage has just paused."""
        state = self.state
        state.bias_ratio = bias_ratio
        response_steps = max(RESPONSE_STEPS_MIN, delay_steps)
        self._update_baselines(CHECK_STEPS / (BASELINE_RESPONSES * response_steps), step_rows, update_count)
        if not self._is_enabled or state.is_paused:
            return False
        state.steps_since_change += CHECK_STEPS
        is_due = state.steps_since_change >= response_steps
        if self._describe_drift() is None:
            state.healthy_steps += CHECK_STEPS
            if is_due and state.damping < 1 and state.healthy_steps >= 4 * response_steps:
                state.damping, state.steps_since_change, state.healthy_steps = 2 * state.damping, 0.0, 0.0
                state.pause_count = 0.0 if state.damping == 1 else state.pause_count
            return False
        state.healthy_steps = 0.0
        if not is_due and state.damping < 1:
            return False
        has_failed = self._has_damping_failed()
        state.steps_since_change, state.previous_loss = 0.0, state.real_loss
        state.damping = max(DAMPING_MIN, state.damping / 2)
        if not (has_failed and self._can_pause):
            return False
        state.is_paused, state.resume_rows = 1.0, state.outstanding_rows / 2
        state.pause_count += 1
        self._resume_if_drained()
        return True

    def get_pause_reason(self) -> str | None:
        state = self.state
        if not state.is_paused:
            return None
        remedy = "waiting for outstanding true gradients, which a paused later stage also holds back"
        if state.pause_count >= PAUSE_COUNT_MAX:
            remedy = f"resume with training.learning_rate below {state.learning_rate:g}"
        cause = self._describe_drift() or "the signals are back within their limits"
        return f"drift at the output of stage {self._stage}: {cause}; damping to {state.damping:g} failed; {remedy}"

    def get_warning(self) -> str | None:
        """Return why the learning rate is damped, while a signal is failing."""
        cause = self._describe_drift() if self.state.damping < 1 else None
        return cause and f"drift at the output of stage {self._stage}: {cause}; damping is {self.state.damping:g}"

    def _update_baselines(self, rate: float, step_rows: float, update_count: int) -> None:
        state = self.state
        # The scale grows quickly at first, so its baseline follows it closely while the run is young.
        scale_rate = min(1.0, max(4 * rate, 4 * CHECK_STEPS / update_count))
        state.usual_activation_scale += scale_rate * (state.activation_scale - state.usual_activation_scale)
        if state.observed_steps < AVERAGE_STEPS:
            state.best_loss = state.real_loss
            return
        state.best_loss = min(state.real_loss, state.best_loss + rate * (state.real_loss - state.best_loss))
        standard_error = math.sqrt(state.row_variance / (2 * AVERAGE_STEPS * step_rows))
        margin = max(LOSS_RISE_MAX * abs(state.best_loss), 7 * standard_error, 0.01 * abs(state.first_loss))
        state.loss_limit = state.best_loss + margin

    def _has_damping_failed(self) -> bool:
        state = self.state
        if state.damping > DAMPING_MIN:
            return False
        if not state.loss_limit or state.real_loss <= state.loss_limit:
            return True  # another signal is failing
        pause_loss = state.best_loss + PAUSE_MARGIN_COUNT * (state.loss_limit - state.best_loss)
        return state.real_loss > pause_loss and state.real_loss >= state.previous_loss

    def _describe_drift(self) -> str | None:
        state = self.state
        if state.loss_limit and state.real_loss > state.loss_limit:
            return f"the real loss is {state.real_loss:.4g}, and its recent best is {state.best_loss:.4g}"
        if state.activation_scale > ACTIVATION_GROWTH_MAX * state.usual_activation_scale > 0:
            return f"the activation scale grew from {state.usual_activation_scale:.3g} to {state.activation_scale:.3g}"
        if state.bias_ratio > BIAS_RATIO_MAX:
            return f"the bias is {state.bias_ratio:.3g} times as large as the synthetic gradient"
        if state.agreement < AGREEMENT_MIN and state.observed_steps > RESPONSE_STEPS_MIN:
            return f"the synthetic gradient opposes the true gradient (cosine {state.agreement:.2f})"
        return None

    def _resume_if_drained(self) -> None:
        state = self.state
        if state.is_paused and state.pause_count < PAUSE_COUNT_MAX and state.outstanding_rows <= state.resume_rows:
            state.is_paused = 0.0
