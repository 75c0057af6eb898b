"""The true gradients that were in flight at a checkpoint whose stages a restore has regrouped (journal/bugs/1062).

A stage has one ledger for all its parameters. It replays each batch that any of them lacks, and `GradientMask` leaves
out the others. The last stage has no ledger of feedback, so it takes those batches as updates, which make no step of
their own: `WaitingGradient` spreads them over the following steps.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Generic, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout
from kinetic.learning.rule import REPLAY_STEPS, read_waiting_gradient
from kinetic.learning.sums import HostGradientSum

MASK_NAME = "optimizer/gradient_mask"
_ROWS_NAME, _GRADIENT_PREFIX = "optimizer/waiting_rows", "optimizer/waiting_gradient/"
_RELEASED_ROWS_MAX = 0.5  # relative to the rows of a step

Key = TypeVar("Key", str, int)  # a parameter's name, or its index in a layout
IdRanges = list[tuple[int, int]]


class GradientMask(Struct, Generic[Key], frozen=True, array_like=True):
    """The microbatches below `stop_id` are replays, whose true gradient only the parameters in `groups` lack."""

    stop_id: int
    groups: list[tuple[list[Key], IdRanges]]

    def select_keys(self, microbatch_id: int) -> set[Key]:
        return {key for keys, ranges in self.groups if _contains_id(ranges, microbatch_id) for key in keys}


def _contains_id(ranges: IdRanges, microbatch_id: int) -> bool:
    return any(start <= microbatch_id < stop for start, stop in ranges)


def read_mask(state: Tensors | None) -> GradientMask[str] | None:
    if not state or MASK_NAME not in state:
        return None
    return msgspec.msgpack.decode(state[MASK_NAME].tobytes(), type=GradientMask[str])


def encode_mask(mask: GradientMask[str] | None) -> Tensors:
    return {MASK_NAME: np.frombuffer(msgspec.msgpack.encode(mask), np.uint8)} if mask else {}


def convert_mask(mask: GradientMask[str], layout: Layout) -> GradientMask[int]:
    indices = {name: index for index, name in enumerate(layout.shapes)}
    groups = [([indices[name] for name in names if name in indices], ranges) for names, ranges in mask.groups]
    return GradientMask(mask.stop_id, groups)


def group_parameters(
    source: Tensors, names: Iterable[str], batches: Mapping[int, range]
) -> list[tuple[list[str], list[int]]]:
    """Group the parameters of a saved stage by the batches that they lack, of those that its ledger lacks.

    `batches` has the microbatch ids of each. The stage may still have been replaying after an earlier restore.
    """
    mask, groups = read_mask(source), dict[tuple[bool, ...], list[str]]()
    earlier = [(set(keys), ranges) for keys, ranges in mask.groups] if mask else []
    for name in names:
        groups.setdefault(tuple(name in keys for keys, _ in earlier), []).append(name)

    def list_batches(flags: tuple[bool, ...]) -> list[int]:
        ranges = [item for flag, (_, items) in zip(flags, earlier, strict=True) if flag for item in items]
        stop_id = mask.stop_id if mask else 0
        return [batch for batch, ids in batches.items() if ids.start >= stop_id or _contains_id(ranges, ids.start)]

    return [(group, lacking) for flags, group in groups.items() if (lacking := list_batches(flags))]


def merge_ranges(ranges: Iterable[range]) -> IdRanges:
    """`ranges` are in ascending order."""
    merged: IdRanges = []
    for ids in ranges:
        merged.append((merged.pop()[0] if merged and merged[-1][1] == ids.start else ids.start, ids.stop))
    return merged


class WaitingGradient:
    """A sum of true gradients over `row_count` rows that no step has applied, by parameter name."""

    def __init__(self, state: Tensors | None, layout: Layout) -> None:
        state, self._layout = state or {}, layout
        names = [name for name in layout.shapes if _GRADIENT_PREFIX + name in state]
        self.vectors = {name: state[_GRADIENT_PREFIX + name].copy() for name in names}
        self.row_count = state[_ROWS_NAME].item() if names else 0.0

    def dump_state(self) -> Tensors:
        state = {_GRADIENT_PREFIX + name: vector for name, vector in self.vectors.items()}
        return state | {_ROWS_NAME: np.array(self.row_count)} if state else {}

    def add_vector(self, vector: Array, flags: Sequence[float], row_count: float) -> None:
        for name, part, flag in zip(self._layout.shapes, self._layout.list_vectors(vector), flags, strict=True):
            if flag:
                self.vectors[name] = self.vectors.get(name, 0) + part
        self.row_count += row_count

    def release_rows(self, total: HostGradientSum) -> None:
        """Add a part to a step's sum. Replays share their weights, so a long backlog loses weight, as in the rule."""
        step_rows = total.statistics.row_count
        if not (self.vectors and total.statistics.has_vector):
            return
        weight = min(1.0, REPLAY_STEPS * step_rows / self.row_count)
        share = min(weight, _RELEASED_ROWS_MAX * step_rows / self.row_count)
        for index, (name, part) in enumerate(self._layout.slices.items()):
            if name in self.vectors:
                total.vector[part] += share * self.vectors[name]
                total.flags[index] = 1
                self.vectors[name] *= weight - share
        self.row_count *= weight - share
        self.vectors = self.vectors if self.row_count else {}

    def take_vector(self) -> tuple[Array, float]:
        """Return the flat sum, followed by a flag for each parameter, and its rows."""
        vector = np.zeros(self._layout.size + len(self._layout.shapes), np.float32)
        vector[self._layout.size :] = [name in self.vectors for name in self._layout.shapes]
        for name, values in self.vectors.items():
            vector[self._layout.slices[name]] = values
        row_count, self.vectors, self.row_count = self.row_count, {}, 0.0
        return vector, row_count


def join_waiting_gradients(sources: Sequence[tuple[Tensors, Layout]], layout: Layout) -> Tensors:
    """Return the state of a `WaitingGradient` with the gradients that had arrived at `sources`, but had no step."""
    joined = WaitingGradient(None, layout)
    for source, saved in sources:
        waiting = WaitingGradient(source, saved)
        if arrived := read_waiting_gradient(source):
            waiting.add_vector(arrived[0], [bool(part.any()) for part in saved.list_vectors(arrived[0])], arrived[1])
        joined.vectors |= {name: vector for name, vector in waiting.vectors.items() if name in layout.shapes}
        joined.row_count = max(joined.row_count, waiting.row_count)
    return joined.dump_state()
