"""The lowest training loss that a run has had at each learning rate (journal/divergence.md).

A loss rises with the rate, so a loss at a high rate is compared only with those at the same or a higher rate. The rates
form *levels* on a logarithmic scale. An *index* counts levels down from the highest rate, and the last one includes all
lower rates. A *cycle* ends when the rate rises after a fall. A short one stays at no level for long, but its highest
loss is a reference for its highest rate.
"""

import math
from collections.abc import Sequence

LEVEL_COUNT = 32
_LEVELS_PER_OCTAVE = 4
_INDEX_DECAY = 0.75  # in each block; the loss takes some hundred steps to follow a rising rate


class RateReferences:
    def __init__(self, state: Sequence[float]) -> None:
        """`state` is a result of `dump_state` or `create_state`."""
        self._top_level, self._lowest_loss_top_level, *indices = state[:4]
        self._compared_index, self._recorded_index = map(int, indices)  # of the block's highest and recent lowest rate
        self._previous_level, self._cycle_level, self._ended_cycle_level, self._cycle_loss, *self._losses = state[4:]

    @staticmethod
    def create_state(early_loss: float, lowest_loss: float) -> list[float]:
        """Without recorded rates, assume that `early_loss` was at the highest and `lowest_loss` at the lowest."""
        last_index = LEVEL_COUNT - 1
        recorded_index = last_index if lowest_loss < math.inf else 0
        return [
            -math.inf,
            math.inf,
            last_index,
            recorded_index,
            *[-math.inf] * 4,
            *[early_loss] * last_index,
            lowest_loss,
        ]

    def dump_state(self) -> list[float]:
        levels = [self._top_level, self._lowest_loss_top_level, self._compared_index, self._recorded_index]
        cycle = [self._previous_level, self._cycle_level, self._ended_cycle_level, self._cycle_loss]
        return [*levels, *cycle, *self._losses]

    def observe_rate(self, rate: float, *, is_new_block: bool) -> None:
        index = LEVEL_COUNT - 1
        if 0 < rate < math.inf:
            if (level := math.floor(_LEVELS_PER_OCTAVE * math.log2(rate))) > self._top_level:
                self._raise_top_level(level)
            index = min(index, int(self._top_level - level))
        elif math.isinf(self._top_level):  # a warm-up from 0
            index = 0
        self._compared_index = index if is_new_block else min(index, self._compared_index)
        self._recorded_index = max(index, self._recorded_index)
        self._track_cycle(self._top_level - index)

    def record_loss(self, loss: float) -> None:
        """Record the loss of a block that has ended."""
        if loss < self._losses[-1]:
            self._lowest_loss_top_level = self._top_level
        first_index = 0 if math.isinf(self._losses[0]) else self._recorded_index
        self._lower_losses(first_index, loss)
        self._recorded_index, self._cycle_loss = int(_INDEX_DECAY * self._recorded_index), max(loss, self._cycle_loss)
        if math.isfinite(self._ended_cycle_level):
            self._lower_losses(int(self._top_level - self._ended_cycle_level), self._cycle_loss)
            self._ended_cycle_level, self._cycle_loss = -math.inf, loss

    def get_reference(self) -> float:
        """Return the lowest loss at the highest rate of the current block, or at a higher one."""
        return self._losses[self._compared_index]

    def compute_expected_rise(self) -> float:
        """Return the rise above the lowest loss that the return to a rate from before that loss explains."""
        has_returned = self._top_level - self._compared_index <= self._lowest_loss_top_level
        return self.get_reference() - self._losses[-1] if has_returned and self._losses[-1] < math.inf else 0.0

    def _lower_losses(self, first_index: int, loss: float) -> None:
        self._losses[first_index:] = [min(loss, lowest) for lowest in self._losses[first_index:]]

    def _track_cycle(self, level: float) -> None:
        if self._previous_level < level and self._previous_level <= self._cycle_level - _LEVELS_PER_OCTAVE:
            self._ended_cycle_level, self._cycle_level = self._cycle_level, level
        self._previous_level, self._cycle_level = level, max(level, self._cycle_level)

    def _raise_top_level(self, level: int) -> None:
        """A rate above all earlier ones gets the reference of the highest, since it may cause a divergence."""
        if math.isfinite(self._top_level):
            count = min(LEVEL_COUNT - 1, int(level - self._top_level))
            self._losses[:-1] = [*[self._losses[0]] * count, *self._losses][: LEVEL_COUNT - 1]
        self._top_level = level
