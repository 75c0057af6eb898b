"""Buffers that count passes, in a stage with several replicas.

Each pass reads the counter values that consecutive passes would give its microbatch, whichever step applies it.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np
import torch
from msgspec import Struct
from torch import Tensor

from kinetic.backends.pytorch.buffers.changes import BufferRule
from kinetic.backends.pytorch.torch_internals import tree_leaves
from kinetic.interfaces import Tensors

APPLIED_IDS_NAME = "optimizer/applied_ids"
_GAP_PASSES_MAX = 64  # between a buffer's initialization and its first use

TrialFunction = Callable[[Tensors], tuple[object, Tensors]]  # from the buffers to a pass's output and its buffers


class PassPosition(NamedTuple):
    offset: int  # the passes of all lower ids, minus those that the weight version has counted
    pending_count: int  # the passes from the lowest id that the weight version lacks up to this one


class AppliedIds(Struct, array_like=True):
    """The microbatches whose passes the buffers of a version have counted."""

    count: int = 0
    first_missing: int = 0
    later: list[int] = []

    def add_ids(self, ids: list[int]) -> None:
        self.count += len(ids)
        later = {*self.later, *ids}
        while self.first_missing in later:
            self.first_missing += 1
        self.later = sorted(item for item in later if item > self.first_missing)

    def locate_pass(self, microbatch: int, batch_microbatches: int) -> PassPosition:
        pending_count = max(0, microbatch - self.first_missing) // batch_microbatches
        return PassPosition((microbatch - self.count) // batch_microbatches, pending_count)


def advance_counters(rules: Mapping[str, BufferRule], values: Tensors, pass_count: int) -> Tensors:
    """A negative `pass_count` takes no counter below 0, since the layer may have reset it or skipped passes."""
    counters = {}
    for name, rule in rules.items():
        if rule.increment and name in values:
            value = values[name].item()
            result = value + pass_count * rule.increment
            result = max(result, 0) if pass_count < 0 <= value else result
            counters[name] = np.full(values[name].shape, result).astype(values[name].dtype)
    return counters


def find_initializations(
    function: TrialFunction, get_values: Callable[[int], Tensors], names: Iterable[str], pass_count: int
) -> list[tuple[int, str]]:
    """Return the pass that initializes each buffer of `names` on which only the outputs of later passes depend.

    `get_values` returns the buffers with their counters advanced by a number of passes, up to `pass_count`.
    """

    def run_trial(values: Tensors) -> tuple[list[Tensor], Tensors]:
        with suppress(Exception):  # a buffer is not initialized
            output, results = function(values)
            return [item.detach().clone() for item in tree_leaves(output) if isinstance(item, Tensor)], results
        return [], values

    @lru_cache(maxsize=2)
    def run_reference(index: int) -> tuple[list[Tensor], Tensors]:
        return run_trial(get_values(index))

    def is_changed(name: str, index: int) -> bool:
        return run_reference(index)[1][name].tobytes() != get_values(index)[name].tobytes()

    def is_used(name: str, index: int) -> bool:
        if is_changed(name, index):
            return True
        values = get_values(index)
        outputs, _ = run_trial(values | {name: np.asarray(values[name] == 0, values[name].dtype)})
        with suppress(AssertionError):
            torch.testing.assert_close(outputs, run_reference(index)[0], equal_nan=True)
            return False
        return True

    initializations = []
    for name in names:
        if not is_used(name, 0) and is_used(name, pass_count):
            first_use = bisect_left(range(pass_count), True, key=partial(is_used, name))
            indices = range(first_use, max(-1, first_use - _GAP_PASSES_MAX), -1)
            if (index := next(filter(partial(is_changed, name), indices), None)) is not None:
                initializations.append((index, name))
    return initializations
