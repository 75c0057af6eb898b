"""Measures a buffer's `BufferRule`, by repeating forward passes from other values of that buffer.

Several replicas run a step's passes from the same values, so only a rule can give the result of consecutive passes.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from kinetic.backends.pytorch.buffers.changes import (
    ASSIGN_RULE,
    INITIALIZE_RULE,
    SUM_RULE,
    BufferRule,
    Weights,
    get_weights,
)
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array

PassFunction = Callable[[Tensors], Tensors]  # from the buffers before one batch's pass to those after it
_PASS_COUNT = 3
_CONDITIONAL_RULE = replace(ASSIGN_RULE, is_conditional=True)
_TOLERANCE_ULPS = 100
_MEAN_EPSILON = float(np.finfo(np.float32).eps)  # the rate of a float64 mean may be computed in float32


class _Trial(NamedTuple):
    before: Array
    result: Array


_Trials = dict[str, _Trial]  # of one buffer in one pass, by the keys of `_create_trial_values`


def measure_rules(
    functions: Sequence[PassFunction], values: Tensors, known_rules: Mapping[str, BufferRule], microbatch_count: int
) -> dict[str, BufferRule | None]:
    """Return a rule, or None if none fits, for each buffer outside `known_rules` that the passes change."""
    passes = []
    for index in range(_PASS_COUNT):
        function = functions[index % len(functions)]
        passes.append((function, values, values := function(values)))

    weights = {
        name: [get_weights(name, before, after) for _, before, after in passes]
        for name, array in values.items()
        if array.size == 1
    }

    def fit_rules(names: list[str]) -> dict[str, BufferRule | None]:
        with np.errstate(all="ignore"):
            trials = [_run_trials(*item, names, microbatch_count) for item in passes]
            return {name: _fit_rule([item[name] for item in trials], weights) for name in names}

    names = [
        name
        for name in values
        if name not in known_rules and any(old[name].tobytes() != new[name].tobytes() for _, old, new in passes)
    ]
    # Varying all buffers at once takes fewer passes, but fails for one that is computed from another.
    rules = {name: rule or fit_rules([name])[name] for name, rule in fit_rules(names).items()} if names else {}
    counter_names = [name for name in values if (rule := known_rules.get(name) or rules.get(name)) and rule.increment]
    for function, before, after in passes if counter_names else ():
        # An assignment that only counters select can recur within a step. One that a flag guards cannot.
        assigned = [name for name in names if rules[name] == INITIALIZE_RULE and (before[name] != after[name]).any()]
        with suppress(Exception):  # a flag claims that the buffers are initialized
            results = function(after | {name: before[name] for name in counter_names + assigned}) if assigned else {}
            rules |= {name: _CONDITIONAL_RULE for name in assigned if results[name].tobytes() != before[name].tobytes()}
    return rules


def _run_trials(
    function: PassFunction, before: Tensors, result: Tensors, names: list[str], microbatch_count: int
) -> dict[str, _Trials]:
    trials = {name: {"actual": _Trial(before[name], result[name])} for name in names}
    values = {name: _create_trial_values(before[name], result[name], microbatch_count) for name in names}
    for key in values[names[0]]:
        with suppress(Exception):  # a trial value may be invalid, as an index is
            results = function(before | {name: values[name][key] for name in names})
            for name in names:
                trials[name][key] = _Trial(values[name][key], results[name])
    return trials


def _create_trial_values(before: Array, result: Array, microbatch_count: int) -> Tensors:
    end = result.astype(np.float64)
    start = np.where(np.isfinite(before), before, end)
    low, high = np.minimum(start, end), np.maximum(start, end)
    scale = max(_get_magnitude(start), _get_magnitude(end)) or 1.0
    values = {
        "repeated": end,
        "near": start + 1e-6 * scale,
        "high": high + scale,
        "low": low / 2 * (before.dtype.kind != "b") if (low >= 0).all() else low - scale,
        "final": start + microbatch_count * np.nan_to_num(end - start),
    }
    return {key: np.asarray(value).astype(before.dtype) for key, value in values.items()}


def _fit_rule(passes: list[_Trials], weights: dict[str, list[Weights]]) -> BufferRule | None:
    """`weights` has the values of each scalar buffer around each of `passes`."""
    active = [trials for trials in passes if not all(np.array_equal(*trial) for trial in trials.values())]
    assignment = _CONDITIONAL_RULE if len(active) < len(passes) else ASSIGN_RULE
    assignment = INITIALIZE_RULE if len(active) == 1 and active[0] is not passes[-1] else assignment
    for rule in (assignment, BufferRule("maximum"), BufferRule("minimum"), *_iterate_linear_rules(active[-1])):
        if all(len(trials) > 1 and _matches_rule(rule, trials) for trials in active):
            return replace(rule, increment=_find_increment(passes)) if rule == SUM_RULE else rule
    if active[0] is passes[0] and len(active) > 1 and _matches_rule(ASSIGN_RULE, passes[0]):
        for rule in (BufferRule("maximum"), BufferRule("minimum"), *_iterate_linear_rules(active[-1])):
            is_matching = all(len(trials) > 1 and _matches_rule(rule, trials) for trials in active[1:])
            if is_matching:
                return replace(rule, is_initialized_by_pass=True)
    for name, pairs in weights.items() if passes[0]["actual"].before.dtype.kind == "f" else ():
        if all(
            0 <= old < new and len(trials) > 1 and _matches_rule(BufferRule("linear", old / new), trials, _MEAN_EPSILON)
            for (old, new), trials in zip(pairs, passes, strict=True)
        ):
            return BufferRule("weighted_mean", weight_name=name)
    # A codebook depends on its previous value only through the choice of the nearest codes.
    is_locally_constant = all(
        "near" in trials
        and not np.array_equal(trials["near"].before, trials["actual"].before)
        and np.array_equal(trials["near"].result, trials["actual"].result)
        for trials in active
    )
    return assignment if is_locally_constant else None


def _find_increment(passes: list[_Trials]) -> int:
    if passes[0]["actual"].before.size != 1:
        return 0
    first, *others = (float(trials["actual"].result.item() - trials["actual"].before.item()) for trials in passes)
    return int(first) if first.is_integer() and all(other == first for other in others) else 0


def _iterate_linear_rules(trials: _Trials) -> Iterator[BufferRule]:
    actual, decays = trials["actual"], []
    for key in ("high", "low") if actual.before.dtype.kind == "f" else ():
        if key in trials:
            step, response = (np.subtract(*pair, dtype=np.float64) for pair in zip(trials[key], actual, strict=True))
            if abs((decay := float((step * response).sum() / np.square(step).sum())) - 1) > 5e-7:
                decays.append(decay)
    yield from (BufferRule("linear", decay) for decay in decays)
    yield SUM_RULE
    for decay in [*decays, 1.0] if "final" in trials else []:
        yield BufferRule("linear", decay, (float(trials["final"].result.min()), None))
        yield BufferRule("linear", decay, (None, float(trials["final"].result.max())))


def _matches_rule(rule: BufferRule, trials: _Trials, epsilon_min: float = 0.0) -> bool:
    reference = trials.get({"maximum": "low", "minimum": "high"}.get(rule.kind, "actual"), trials["actual"])
    if rule.kind == "linear" and not np.isfinite(reference.before).all():  # an observer starts at infinity
        reference = trials.get("repeated", reference)
    for before, result in trials.values():
        expected, magnitude = reference.result, _get_magnitude(reference.result)
        if rule.kind == "linear":
            if not np.isfinite(before).all():
                continue
            expected = expected + rule.decay * np.subtract(before, reference.before, dtype=np.float64)
            expected = expected if rule.bounds == (None, None) else np.clip(expected, *rule.bounds)
            magnitude = max(magnitude, _get_magnitude(before))
        elif rule.kind in ("maximum", "minimum"):
            expected = getattr(np, rule.kind)(before, expected)
        epsilon = max(float(np.finfo(result.dtype).eps), epsilon_min) if result.dtype.kind == "f" else 0.0
        if not np.allclose(result, expected, rtol=0, atol=min(_TOLERANCE_ULPS * epsilon, 0.005) * magnitude):
            return False
    return True


def _get_magnitude(values: Array) -> float:
    return float(np.abs(values[np.isfinite(values)]).max(initial=0))
