"""Finds the counters of a stage or of a step hook, so that a check can run with the values that they reach later.

Replicas share a job's passes, and a restart resets a counter, so a worker's own count may never reach a threshold that
one process would. Its periodic probes then see no change.
"""

import itertools
import re
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from torch import Tensor

from kinetic.backends.pytorch.validation.variables import Variable

_ADDED_ITEM_COUNT_MAX = 1 << 20

Counts = dict[str, int]  # by the keys of `find_variables`


def read_count(value: Any) -> int | None:
    """Return an integer, the next one of `itertools.count`, or the length of a list."""
    if type(value) in (list, deque):
        return len(value)
    if type(value) is itertools.count:
        return int(match[1]) if (match := re.fullmatch(r"count\((-?\d+)\)", repr(value))) else None
    is_integer_tensor = type(value) is Tensor and value.numel() == 1 and not value.is_floating_point()
    return int(value) if type(value) is int or (is_integer_tensor and not value.is_complex()) else None


def read_counts(variables: Mapping[str, Variable]) -> Counts:
    return {key: count for key, item in variables.items() if (count := read_count(item.get_value())) is not None}


def list_increments(before: Counts, after: Counts) -> Counts:
    return {key: count - before[key] for key, count in after.items() if before.get(key, count) != count}


def add_count(variable: Variable, count: int) -> None:
    """Assign a new object, so that the old one can be restored."""
    value = variable.get_value()
    if isinstance(value, list | deque):
        variable.set_value(value + type(value)(list(value)[-1:] * min(count, _ADDED_ITEM_COUNT_MAX)))  # type: ignore[operator]
    elif isinstance(value, itertools.count):
        variable.set_value(itertools.count((read_count(value) or 0) + count))
    else:
        variable.set_value(value + count)


@contextmanager
def advance_counts(variables: Mapping[str, Variable], increments: Counts, pass_count: int) -> Iterator[None]:
    originals = {key: variables[key].get_value() for key in increments}
    for key, increment in increments.items():
        add_count(variables[key], increment * pass_count)
    try:
        yield
    finally:
        for key, value in originals.items():
            variables[key].set_value(value)
