"""Detects a diverged run from the last stage's training loss (journal/divergence.md).

The steps are grouped into blocks. The *lowest loss* is the lowest 90th percentile of any block: the lowest median would
sink below the run's true level with the number of noisy blocks. The *reference* is the lowest loss at the present
learning rate or a higher one. A block is *high* if its median is far above the reference.
The run has diverged when a whole window of blocks is high, or half of it is and the high blocks are not falling.
The loss has an *excess* while each of the last few medians is above the reference by a tenth of the margin.
There is no clock, and the detector never changes an update.

Margins near zero are fractions of the *loss scale*, the first block's mean, so they do not depend on the loss's unit.
The window is saved, so that leader changes do not delay an alarm. `start_recovery` clears it.
"""

import math
from collections import deque
from statistics import fmean
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinetic.errors import DivergenceError
from kinetic.interfaces import Tensors
from kinetic.learning.rate_references import RateReferences

STATE_NAME = "optimizer/divergence"
CROSS_ENTROPY_SCALE = 2.5  # the loss scale of a loss in nats, which may start near zero
BLOCK_STEPS = 32
WINDOW_BLOCKS = 32
EARLY_BLOCKS = 8  # a CTC loss falls several times over in its first steps, which is no measure of progress
RELATIVE_RISE_MIN = 0.5  # of the reference
PROGRESS_LOST_MIN = 0.25  # of the difference between the lowest loss after `EARLY_BLOCKS` and the reference
SCALED_RISE_MIN = 0.04  # of the loss scale; a loss near zero varies by large factors in a healthy run
SHORT_WINDOW_STEPS = 8
AVERAGE_STEPS_MAX = 256
EXCESS_BLOCKS, EXCESS_MARGIN_FRACTION = 4, 0.1
RECOVERY_FRACTION_MIN = 0.1  # the share of the excess that a recovering run loses between the halves of the high blocks


class LossHistory(NamedTuple):
    """A summary of a run's training loss. Its levels include `rate_rise`, so they apply to the last learning rate."""

    loss_scale: float
    upper_loss: float  # the lowest level below which nearly all of some consecutive steps stayed; inf before 8 steps
    lowest_mean_loss: float  # of a moving average whose length grows with the run; inf before 8 steps
    best_loss: float | None
    loss_excess: float
    upper_progress: float = 1.0  # the fraction of the steps after which `upper_loss` was reached
    step_count: int = 0
    first_losses: tuple[float, ...] = ()  # of each step of a run that is too short for `upper_loss`
    long_mean_loss: float = -math.inf  # like `lowest_mean_loss`, without the first averages, which are of few steps
    rate_rise: float = 0.0  # by which the loss was higher when the learning rate was last as high
    recent_losses: tuple[float, ...] = ()  # of up to `BLOCK_STEPS` last steps


class DivergenceDetector:
    def __init__(
        self,
        state: NDArray[np.float64] | None = None,
        *,
        is_fatal: bool = True,
        scale_range: tuple[float, float] = (0.0, math.inf),
    ) -> None:
        self._is_fatal = is_fatal
        values: list[float] = [0, math.inf, math.inf] if state is None else state.tolist()
        self._step_count, self._early_loss, self._lowest_loss = int(values[0]), values[1], values[2]
        self._block_losses = values[3 : 3 + self._step_count % BLOCK_STEPS]
        # The previous block's losses complete the last `BLOCK_STEPS` steps. Unknown ones, as in release 0.4.0, are 0.
        self._previous_losses = values[3 + len(self._block_losses) : 3 + BLOCK_STEPS]
        self._previous_losses += [0.0] * (BLOCK_STEPS - len(self._block_losses) - len(self._previous_losses))
        # The lowest mean of `EXCESS_BLOCKS` consecutive medians, and the newest medians. Older states have neither.
        end = 4 + BLOCK_STEPS + EXCESS_BLOCKS
        self._best_loss, *self._medians = values[3 + BLOCK_STEPS : end] or [math.inf] * (1 + EXCESS_BLOCKS)
        # A state of release 0.3.0 ends here, and keeps that release's margins.
        scale = 0.0 if state is None else CROSS_ENTROPY_SCALE
        values = values[end:] or [scale, math.inf, 0, self._lowest_loss, self._lowest_loss] + [0.0] * WINDOW_BLOCKS
        saved_scale, self._short_upper_loss, self._recovery_count, self._mean_loss, self._lowest_mean_loss = values[:5]
        self._scale_range = scale_range
        self._set_scale(saved_scale)
        self._window = deque(values[5:][:WINDOW_BLOCKS], WINDOW_BLOCKS)  # each high block's excess, and 0 for others
        self._upper_step_count, *values = values[5 + WINDOW_BLOCKS :] or [self._step_count]
        # A state of release 0.4.0 ends here.
        self._long_mean_loss, self._lowest_level = values[:2] or [self._lowest_mean_loss, self._lowest_loss]
        self._references = RateReferences(
            values[2:] or RateReferences.create_state(self._early_loss, self._lowest_loss)
        )

    def observe_loss(self, mean_loss: float, row_count: float, learning_rate: float | None = None) -> None:
        """Record one step's mean loss over `row_count` rows. Raise `DivergenceError` if the run has diverged."""
        if row_count <= 0 or not math.isfinite(mean_loss):  # the stage reports non-finite values itself
            return
        self._step_count += 1
        self._block_losses.append(mean_loss)
        del self._previous_losses[0]
        self._update_references(mean_loss)
        self._references.observe_rate(
            1.0 if learning_rate is None else learning_rate, is_new_block=len(self._block_losses) == 1
        )
        if self._step_count % BLOCK_STEPS:
            return
        median_loss, upper_loss = np.percentile(self._block_losses, (50, 90)).tolist()
        self._previous_losses, self._block_losses = self._block_losses, []
        self._mark_upper_loss(upper_loss)
        self._lowest_loss = min(self._lowest_loss, upper_loss)
        if self._step_count <= EARLY_BLOCKS * BLOCK_STEPS:
            self._early_loss = self._lowest_loss
        self._medians = [*self._medians[1:], median_loss]
        self._best_loss = min(self._best_loss, fmean(self._medians))
        self._references.record_loss(upper_loss)
        self._lowest_level = min(self._lowest_level, max(upper_loss, self._mean_loss))
        excess = median_loss - (reference := self._references.get_reference())
        is_high = self._is_high(median_loss, self._compute_margin(self._get_fatal_scale()))
        self._window.append(excess if is_high else 0.0)
        if self._is_fatal and self._has_diverged():
            high_step_count = BLOCK_STEPS * sum(map(bool, self._window))
            self._clear_window()
            raise DivergenceError(
                f"training diverged: the training loss is {median_loss:.4g}, and has been far above its earlier level "
                f"of {reference:.4g} for {high_step_count} steps"
            )

    def start_recovery(self, recovery_count: int) -> None:
        """Give the run a whole window in which to recover, unless `recovery_count` has had one."""
        if recovery_count != self._recovery_count:
            self._recovery_count = recovery_count
            self._clear_window()

    def get_next_recovery_count(self) -> int:
        """Return the argument of `start_recovery` that clears the window, and changes nothing if it is clear."""
        return int(self._recovery_count) + any(self._window)

    def get_history(self) -> LossHistory:
        metrics, rate_rise = self.get_metrics(), self._references.compute_expected_rise()
        return LossHistory(
            loss_scale=self._loss_scale,
            upper_loss=min(self._short_upper_loss, self._lowest_loss) + rate_rise,
            lowest_mean_loss=self._lowest_mean_loss + rate_rise,
            best_loss=self._best_loss + rate_rise if metrics else None,
            loss_excess=metrics.get("loss_excess", 0.0),
            upper_progress=self._upper_step_count / max(1, self._step_count),
            step_count=self._step_count,
            first_losses=tuple(self._block_losses) if self._step_count < SHORT_WINDOW_STEPS else (),
            long_mean_loss=self._long_mean_loss + rate_rise,
            rate_rise=rate_rise,
            recent_losses=(*filter(None, self._previous_losses), *self._block_losses),
        )

    def get_metrics(self) -> dict[str, float]:
        """Return `best_loss`, and `loss_excess`, which is 0 unless the loss has stayed clearly above it."""
        if math.isinf(self._best_loss):
            return {}
        has_excess = self._is_high(min(self._medians), EXCESS_MARGIN_FRACTION * self._compute_margin(self._loss_scale))
        return {"best_loss": self._best_loss, "loss_excess": has_excess * (fmean(self._medians) - self._best_loss)}

    def dump_state(self) -> NDArray[np.float64]:
        """Return an array of fixed shape."""
        values = [self._step_count, self._early_loss, self._lowest_loss, *self._block_losses, *self._previous_losses]
        values += [self._best_loss, *self._medians, self._loss_scale, self._short_upper_loss, self._recovery_count]
        values += [self._mean_loss, self._lowest_mean_loss, *self._window, self._upper_step_count]
        return np.array([*values, self._long_mean_loss, self._lowest_level, *self._references.dump_state()])

    def _update_references(self, loss: float) -> None:
        """Update the values of `LossHistory` that a job of a few steps needs too."""
        step_count = self._step_count
        if step_count <= BLOCK_STEPS:
            self._set_scale(abs(fmean(self._block_losses)))
        if step_count <= EXCESS_BLOCKS * BLOCK_STEPS and len(self._block_losses) >= SHORT_WINDOW_STEPS:
            self._mark_upper_loss(upper_loss := max(self._block_losses[-SHORT_WINDOW_STEPS:]))
            self._short_upper_loss = min(self._short_upper_loss, upper_loss)
        previous_mean = loss if math.isinf(self._mean_loss) else self._mean_loss
        self._mean_loss = previous_mean + max(3 / (step_count + 2), 1 / AVERAGE_STEPS_MAX) * (loss - previous_mean)
        if step_count >= SHORT_WINDOW_STEPS:
            self._lowest_mean_loss = min(self._lowest_mean_loss, self._mean_loss)
        is_long = step_count > AVERAGE_STEPS_MAX
        self._long_mean_loss = min(self._long_mean_loss, self._mean_loss) if is_long else self._mean_loss

    def _is_high(self, median_loss: float, margin: float) -> bool:
        """If rare steps carry most of the loss, as with a weighted class, the others may rise while the mean falls."""
        excess, mean_rise = median_loss - self._references.get_reference(), self._mean_loss - self._long_mean_loss
        return excess > margin and (median_loss - self._lowest_level > margin or mean_rise > excess / 2)

    def _set_scale(self, scale: float) -> None:
        self._loss_scale = min(max(scale, self._scale_range[0]), self._scale_range[1])

    def _mark_upper_loss(self, upper_loss: float) -> None:
        if upper_loss < min(self._short_upper_loss, self._lowest_loss):
            self._upper_step_count = self._step_count

    def _clear_window(self) -> None:
        self._window.extend([0.0] * WINDOW_BLOCKS)

    def _get_fatal_scale(self) -> float:
        """A model that starts converged has a tiny measured scale, and may rise far above it while the rate is high."""
        return self._scale_range[1] if math.isfinite(self._scale_range[1]) else self._loss_scale

    def _compute_margin(self, loss_scale: float) -> float:
        reference = self._references.get_reference()
        return max(
            RELATIVE_RISE_MIN * abs(reference),
            PROGRESS_LOST_MIN * (self._early_loss - reference),
            SCALED_RISE_MIN * loss_scale,
        )

    def _has_diverged(self) -> bool:
        high_excess = [excess for excess in self._window if excess]
        if not self._window[-1] or len(high_excess) < WINDOW_BLOCKS // 2:
            return False
        earlier_excess, later_excess = map(np.median, np.array_split(high_excess, 2))
        return len(high_excess) == WINDOW_BLOCKS or bool(later_excess > (1 - RECOVERY_FRACTION_MIN) * earlier_excess)


def select_scale_range(
    target_variance: float | None, *, has_own_loss: bool, constant_loss: float = 0.0
) -> tuple[float, float]:
    """Bound the loss scale by about the loss of a constant prediction, which an untrained model can far exceed.

    `target_variance` is None for class labels, and 0 if it is unknown. `constant_loss` is the measured bound of a
    user's loss, which may have any weight.
    """
    if target_variance is None:
        return 0.0 if has_own_loss else CROSS_ENTROPY_SCALE, max(CROSS_ENTROPY_SCALE, constant_loss)
    absolute_error = math.sqrt(target_variance) if has_own_loss else 0.0
    return 0.0, max(target_variance, absolute_error, constant_loss) or math.inf


def read_detector_state(state: Tensors | None) -> NDArray[np.float64] | None:
    """Return the detector's part of a stage's state, which only the last stage has."""
    return np.frombuffer(state[STATE_NAME].tobytes()) if state and STATE_NAME in state else None


def start_recovery(state: Tensors | None, recovery_count: int) -> Tensors | None:
    """Return a stage's state after `DivergenceDetector.start_recovery`."""
    if not (state and recovery_count and STATE_NAME in state):
        return state
    detector = DivergenceDetector(read_detector_state(state))
    detector.start_recovery(recovery_count)
    return state | {STATE_NAME: detector.dump_state().view(np.uint8)}
