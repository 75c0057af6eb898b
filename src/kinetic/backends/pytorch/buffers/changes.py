"""The effect of forward passes on one buffer, in a form that can be combined with that of other passes."""

from operator import attrgetter
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct

from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array

Weights = tuple[float, float]  # the values of a rule's `weight_name` before and after some passes


class BufferRule(Struct, frozen=True, array_like=True):
    """How a pass computes a buffer from its previous value.

    "linear" is `decay` times that value plus a term of the batch, limited to `bounds`: a counter or a moving average.
    "initialize" is an assignment that only some passes make, usually the first.
    "weighted_mean" is a cumulative mean: its product with the scalar buffer `weight_name` is a sum.
    """

    kind: Literal["linear", "assign", "initialize", "maximum", "minimum", "weighted_mean"]
    decay: float = 1.0
    bounds: tuple[float | None, float | None] = (None, None)
    weight_name: str = ""
    increment: int = 0  # of a counter that every pass advances by the same whole number
    is_initialized_by_pass: bool = False  # whether the first pass assigns the buffer instead
    is_conditional: bool = False  # of an assignment: whether some passes keep the previous value
    initializations: tuple[tuple[float, str], ...] = ()  # of a counter: its value when a pass initializes that buffer
    is_resettable: bool = False  # of an extremum or a sum; see `find_resettable_buffers`


SUM_RULE, ASSIGN_RULE = BufferRule("linear"), BufferRule("assign")
INITIALIZE_RULE = BufferRule("initialize")
_SUMMED_KINDS = ("linear", "weighted_mean")


class BufferChange(NamedTuple):
    rule: BufferRule
    pass_count: int
    microbatch: int  # the highest id of the passes; the lowest for "initialize"
    values: Array  # flat; the int64 or float64 sum of the batches' terms for "linear" and "weighted_mean"


def create_change(rule: BufferRule, before: Array, result: Array, microbatch: int) -> BufferChange:
    """Return the change of one pass. It is an assignment if `rule` does not reproduce `result`."""
    values = result
    with np.errstate(invalid="ignore"):
        if rule.kind == "linear":
            values = _widen_array(result) - _decay_array(before, rule.decay)
            values = np.where((result == before) & ~np.isfinite(before), 0, values)
        change = BufferChange(rule, 1, microbatch, values.reshape(-1))
        is_exact = np.array_equal(apply_change(change, before), result)
    return change if is_exact else BufferChange(ASSIGN_RULE, 1, microbatch, result.reshape(-1))


def create_mean_change(
    rule: BufferRule, before: Array, result: Array, weights: Weights, microbatch: int
) -> BufferChange:
    terms = _widen_array(result) * weights[1] - _widen_array(before) * weights[0]
    return BufferChange(rule, 1, microbatch, terms.reshape(-1))


def apply_mean_change(change: BufferChange, before: Array, weights: Weights) -> Array:
    total = _widen_array(before) * weights[0] + change.values.reshape(before.shape)
    return np.asarray(total / weights[1]).astype(before.dtype) if weights[1] else before


def get_weights(name: str, before: Tensors, after: Tensors) -> Weights:
    return float(before[name].item()), float(after[name].item())


def apply_change(change: BufferChange, before: Array) -> Array:
    """The passes of a moving average get equal weights, as those of BatchNorm do."""
    rule, count, after = change.rule, change.pass_count, change.values.reshape(before.shape)
    if rule.kind == "linear":
        if rule.decay != 1:
            after = after * ((1 - rule.decay**count) / (1 - rule.decay) / count)
        after = _decay_array(before, rule.decay**count) + after
        after = after if rule.bounds == (None, None) else np.clip(after, *rule.bounds)
    elif rule.kind in ("maximum", "minimum"):
        after = getattr(np, rule.kind)(before, after)
    return np.asarray(after).astype(before.dtype)


def combine_changes(first: BufferChange, second: BufferChange) -> BufferChange:
    first, second = sorted((first, second), key=attrgetter("microbatch"))
    rule, microbatch = second.rule, second.microbatch
    if first.rule.kind == rule.kind == "initialize":
        return first
    if rule.kind == "assign":
        return second
    if first.rule.kind == rule.kind and rule.kind in _SUMMED_KINDS:  # decays that replicas measure differ by rounding
        return BufferChange(rule, first.pass_count + second.pass_count, microbatch, first.values + second.values)
    if first.rule.kind in _SUMMED_KINDS:
        return second
    if rule.kind == "weighted_mean":
        return first
    return first._replace(microbatch=microbatch, values=apply_change(second, first.values))


def _widen_array(values: Array) -> Array:
    return values.astype(np.float64 if values.dtype.kind == "f" else np.int64)


def _decay_array(values: Array, decay: float) -> Array:
    return _widen_array(values) if decay == 1 else decay * _widen_array(values)
