"""Running extrema and sums that `forward` may reset when a counter has some value, in a stage with several replicas.

A replica does not know of another one's reset. So each pass sends its own term of such a buffer, which an old extremum
would hide, and the leader applies the terms and the resets in the order of their microbatches.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.buffers.changes import ASSIGN_RULE, SUM_RULE, BufferChange, BufferRule
from kinetic.backends.pytorch.torch_internals import tree_leaves
from kinetic.backends.pytorch.validation.probe import disable_compilation
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array

EXTREMUM_KINDS = ("maximum", "minimum")
# These functions advance a counter or store it. Any other one reads its value.
_COUNTING_FUNCTIONS = {"add", "add_", "sub", "sub_", "copy_", "detach", "data_ptr", "numpy", "__get__", "__set__"}

Owners = Mapping[str, tuple[nn.Module, str]]


class _CounterReads(TorchFunctionMode):
    def __init__(self, owners: Owners) -> None:
        self.names: set[str] = set()
        self._owners = owners
        self._derived: list[tuple[str, Tensor]] = []  # such as `count + 1`

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        ids = set(map(id, tree_leaves((args, kwargs))))
        counters = [*((name, getattr(*owner)) for name, owner in self._owners.items()), *self._derived]
        names, result = {name for name, tensor in counters if id(tensor) in ids}, func(*args, **kwargs or {})
        if getattr(func, "__name__", "") not in _COUNTING_FUNCTIONS:
            self.names |= names
        elif isinstance(result, Tensor):
            self._derived += [(name, result) for name in names]
        return result


def find_resettable_buffers(
    rules: Mapping[str, BufferRule], owners: Owners, run_pass: Callable[[], object]
) -> set[str]:
    """Return the extrema and sums of each layer, and of its sublayers, that has a counter which `run_pass` reads."""
    rules = {name: rule for name, rule in rules.items() if name in owners}
    names = {name for name, rule in rules.items() if rule.kind in EXTREMUM_KINDS or rule == SUM_RULE}
    reads = _CounterReads({name: owners[name] for name, rule in rules.items() if rule.increment})
    if names and any(rule.increment for rule in rules.values()):
        with disable_compilation(), reads:
            run_pass()
    layers = {layer for name in reads.names for layer in owners[name][0].modules()}
    return {name for name in names if owners[name][0] in layers}


def create_neutral_values(rule: BufferRule, values: Array) -> Array:
    """Return an extremum that any term replaces."""
    if values.dtype.kind == "b":
        return np.full_like(values, rule.kind == "minimum")
    limits: Any = np.finfo(values.dtype) if values.dtype.kind == "f" else np.iinfo(values.dtype)
    return np.full_like(values, limits.min if rule.kind == "maximum" else limits.max)


def create_dominant_values(rule: BufferRule, term: Array) -> Array:
    """Return an extremum that `term` does not replace. It is moderate, because a maximum may be a tensor's size."""
    if term.dtype.kind == "b":
        return np.full_like(term, rule.kind == "maximum")
    margin = (np.abs(term.astype(np.float64)) + 1) * (1 if rule.kind == "maximum" else -1)
    return np.asarray(term + margin).astype(term.dtype)


def measure_extrema(trial_values: Tensors, run_pass: Callable[[Tensors], Tensors]) -> Tensors:
    with suppress(Exception):  # a trial value may be invalid
        results = run_pass(trial_values) if trial_values else {}
        return {name: results[name] for name in trial_values}
    return {}


def create_term_change(
    rule: BufferRule, before: Array, result: Array, term: Array, microbatch: int, *, is_reset: bool
) -> BufferChange | None:
    """Return None if `term` does not explain `result`, as when it was computed from another extremum."""
    if is_reset:
        return BufferChange(ASSIGN_RULE, 1, microbatch, result.reshape(-1))
    is_exact = np.array_equal(getattr(np, rule.kind)(before, term), result)
    return BufferChange(rule, 1, microbatch, term.reshape(-1)) if is_exact else None
