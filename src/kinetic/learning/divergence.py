"""Detects a diverged run from the last stage's training loss (journal/divergence.md).

The steps are grouped into blocks. The *lowest loss* is the lowest 90th percentile of any block: the lowest median would
sink below the run's true level with the number of noisy blocks. A block is *high* if its median is far above the lowest
loss. The run has diverged when a whole window of blocks is high, or half of it is and the high blocks are not falling.
The loss has an *excess* while each of the last few medians is above the lowest loss by a tenth of the margin.
There is no clock, and the detector never changes an update.

The window is not saved. A resumed run therefore has a whole window in which to recover, and the saved state is the
same at replicas that started at different steps.
"""

import math
from collections import deque
from statistics import fmean

import numpy as np
from numpy.typing import NDArray

from kinetic.errors import DivergenceError

BLOCK_STEPS = 32
WINDOW_BLOCKS = 32
EARLY_BLOCKS = 8  # a CTC loss falls several times over in its first steps, which is no measure of progress
RELATIVE_RISE_MIN = 0.5  # of the lowest loss
PROGRESS_LOST_MIN = 0.25  # of the difference between the lowest loss after `EARLY_BLOCKS` and the lowest loss now
ABSOLUTE_RISE_MIN = 0.1  # a loss near zero varies by large factors in a healthy run
EXCESS_BLOCKS, EXCESS_MARGIN_FRACTION = 4, 0.1
RECOVERY_FRACTION_MIN = 0.1  # the share of the excess that a recovering run loses between the halves of the high blocks


class DivergenceDetector:
    def __init__(self, state: NDArray[np.float64] | None = None, *, is_fatal: bool = True) -> None:
        self._is_fatal = is_fatal
        values: list[float] = [0, math.inf, math.inf] if state is None else state.tolist()
        self._step_count, self._early_loss, self._lowest_loss = int(values[0]), values[1], values[2]
        self._block_losses = values[3 : 3 + self._step_count % BLOCK_STEPS]
        # The lowest mean of `EXCESS_BLOCKS` consecutive medians, and the newest medians. Older states have neither.
        self._best_loss, *self._medians = values[3 + BLOCK_STEPS :] or [math.inf] * (1 + EXCESS_BLOCKS)
        self._window: deque[float] = deque(maxlen=WINDOW_BLOCKS)  # each high block's excess, and 0 for the others

    def observe_loss(self, mean_loss: float, row_count: float) -> None:
        """Record one step's mean loss over `row_count` rows. Raise `DivergenceError` if the run has diverged."""
        if row_count <= 0 or not math.isfinite(mean_loss):  # the stage reports non-finite values itself
            return
        self._step_count += 1
        self._block_losses.append(mean_loss)
        if self._step_count % BLOCK_STEPS:
            return
        median, upper_loss = np.percentile(self._block_losses, (50, 90)).tolist()
        self._block_losses.clear()
        self._lowest_loss = min(self._lowest_loss, upper_loss)
        if self._step_count <= EARLY_BLOCKS * BLOCK_STEPS:
            self._early_loss = self._lowest_loss
        self._medians = [*self._medians[1:], median]
        self._best_loss = min(self._best_loss, fmean(self._medians))
        excess = median - self._lowest_loss
        self._window.append(excess if excess > self._compute_margin() else 0.0)
        if self._is_fatal and self._has_diverged():
            raise DivergenceError(
                f"training diverged: the training loss is {median:.4g}, and has been far above its earlier level of "
                f"{self._lowest_loss:.4g} for {BLOCK_STEPS * sum(map(bool, self._window))} steps"
            )

    def get_metrics(self) -> dict[str, float]:
        """Return `best_loss`, and `loss_excess`, which is 0 unless the loss has stayed clearly above it."""
        if math.isinf(self._best_loss):
            return {}
        has_excess = min(self._medians) - self._lowest_loss > EXCESS_MARGIN_FRACTION * self._compute_margin()
        return {"best_loss": self._best_loss, "loss_excess": has_excess * (fmean(self._medians) - self._best_loss)}

    def dump_state(self) -> NDArray[np.float64]:
        """Return an array of fixed shape."""
        padding = [0.0] * (BLOCK_STEPS - len(self._block_losses))
        values = [self._step_count, self._early_loss, self._lowest_loss, *self._block_losses, *padding]
        return np.array([*values, self._best_loss, *self._medians])

    def _compute_margin(self) -> float:
        return max(
            RELATIVE_RISE_MIN * abs(self._lowest_loss),
            PROGRESS_LOST_MIN * (self._early_loss - self._lowest_loss),
            ABSOLUTE_RISE_MIN,
        )

    def _has_diverged(self) -> bool:
        high_excess = [excess for excess in self._window if excess]
        if not self._window[-1] or len(high_excess) < WINDOW_BLOCKS // 2:
            return False
        earlier_excess, later_excess = map(np.median, np.array_split(high_excess, 2))
        return len(high_excess) == WINDOW_BLOCKS or bool(later_excess > (1 - RECOVERY_FRACTION_MIN) * earlier_excess)
