"""Trial steps that show what a step hook would do with later values of its counters, or after an edit of its values."""

import inspect
import itertools
import math
import zlib
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress

import numpy as np
from torch import Tensor, nn

from kinetic.backends.pytorch.optimizers.factory import has_attached_code
from kinetic.backends.pytorch.optimizers.updater import TorchUpdater
from kinetic.backends.pytorch.torch_internals import list_step_hooks, tree_leaves
from kinetic.backends.pytorch.validation.fingerprint import compute_fingerprint, measure_distance
from kinetic.backends.pytorch.validation.layer_counters import (
    Counts,
    add_count,
    advance_counts,
    list_increments,
    read_counts,
)
from kinetic.backends.pytorch.validation.probe import draw_values
from kinetic.backends.pytorch.validation.profile import HookRecord
from kinetic.backends.pytorch.validation.variables import Variable, find_variables, list_code_constants
from kinetic.learning.layout import Array
from kinetic.learning.schedule import StepRate

UpdaterFactory = Callable[[Array, Array], TorchUpdater]
_FIRST_STEP, _THRESHOLD_COUNT_MAX = 2, 8
_STEP_TOLERANCE = 0.1  # of the norm; an optimizer may compute in bfloat16, as Muon does
_CHECKSUM_COUNT_MAX = 64  # bounds the job record
_GRADIENT_SCALES = (1e-4, 1.0, 1e-2)  # With Adam, a limit shows only if it changes the ratio of two gradients.


def find_hook_variables(updater: TorchUpdater) -> dict[str, Variable]:
    optimizers = filter(has_attached_code, updater.optimizers)  # A scheduler also replaces `step`.
    hooks = [hook for item in optimizers for hook in (*list_step_hooks(item), vars(item).get("step"))]
    return find_variables({"hooks": hooks})


def read_hook_counts(variables: Mapping[str, Variable]) -> Counts:
    """A list or a tensor is left out, because a registered object may load its state into it."""
    return read_counts(
        {key: item for key, item in variables.items() if type(item.get_value()) in (int, itertools.count)}
    )


def _run_step(updater: TorchUpdater, gradient: Array, step: int, scale: float = 0.01) -> None:
    np.random.default_rng(step).standard_normal(dtype=np.float32, out=gradient)
    updater.apply_gradient(scale, [True] * len(updater.parameters), StepRate(step, 1.0, 1.0))


def list_effective_counters(create_updater: UpdaterFactory, weights: Array, increments: Counts) -> list[str]:
    """Return the counters of `increments` that are not saved, if a later value of them changes a step.

    The values are those at the job's end, and around each integer that the hooks refer to, such as a milestone.
    """
    gradient, initial_weights = np.zeros_like(weights), weights.copy()

    def start_updater() -> tuple[TorchUpdater, dict[str, Variable]]:
        weights[:] = initial_weights
        updater = create_updater(weights, gradient)
        for step in range(_FIRST_STEP):  # These create the counters that start as missing items.
            updater.advance_schedulers(step / updater.job_steps)
            _run_step(updater, gradient, step)
        return updater, find_hook_variables(updater)

    def run_steps(values: Sequence[Counts], *, is_advanced: bool) -> tuple[Array, list[float]]:
        (updater, _), rates = start_updater(), []
        # Each call of the factory may draw other values of the saved state, such as a pruning mask.
        weights[:] = saved_weights
        updater.load_state({name: item.copy() for name, item in state.items()})
        variables = find_hook_variables(updater)
        with advance_counts(variables, unsaved, 0):
            for step, counts in enumerate(values, _FIRST_STEP):
                for key, count in counts.items() if is_advanced else ():
                    add_count(variables[key], count - read_counts({key: variables[key]})[key])
                _run_step(updater, gradient, step)
                rates += [float(group.get("lr") or 0) for item in updater.optimizers for group in item.param_groups]
        return weights.copy(), rates

    with suppress(Exception):  # A later value may be invalid, as an index is.
        updater, variables = start_updater()
        counts, saved_weights = read_hook_counts(variables), weights.copy()
        state = {name: item.copy() for name, item in updater.dump_state().items()}
        increments = {key: increment for key, increment in increments.items() if key in counts}
        with advance_counts(variables, increments, 1):
            updater.load_state(state)
            unsaved = list_increments(counts, read_hook_counts(find_hook_variables(updater)))
        if unsaved := {key: increments[key] for key in unsaved.keys() & increments.keys()}:
            values = _select_counts(variables, counts, unsaved, math.ceil(updater.job_steps))
            del updater, variables
            expected, expected_rates = run_steps(values, is_advanced=False)
            actual, rates = run_steps(values, is_advanced=True)
            if rates != expected_rates or not np.allclose(actual, expected, rtol=1e-5, atol=1e-7):
                return sorted(unsaved)
    return []


def _select_counts(
    variables: Mapping[str, Variable], counts: Counts, increments: Counts, step_count: int
) -> list[Counts]:
    """Return the counters' values before each trial step. A hook may test one before or after it advances it."""
    values = [item.get_value() for key, item in variables.items() if key not in increments]
    values += [item for value in values if inspect.isfunction(value) for item in list_code_constants(value.__code__)]
    ends = {key: counts[key] + increment * (step_count - _FIRST_STEP - 1) for key, increment in increments.items()}
    ranges = {key: range(counts[key], end, 1 if increments[key] > 0 else -1) for key, end in ends.items()}
    thresholds = {item for item in values if type(item) is int and item > 1 and any(item in r for r in ranges.values())}
    return [
        {key: threshold - offset * increments[key] for key, counted in ranges.items() if threshold in counted}
        for threshold in sorted(thresholds)[-_THRESHOLD_COUNT_MAX:]
        for offset in (1, 0)
    ] + [ends]


def list_hook_checksums(updater: TorchUpdater) -> list[int]:
    """Return one for each number, flag and string that the hooks refer to."""
    values = {key: item.get_value() for key, item in find_hook_variables(updater).items()}
    texts = [f"{key}={value!r}" for key, value in values.items() if type(value) in (int, float, bool, str)]
    return [zlib.crc32(text.encode(errors="replace")) for text in texts]


def _measure_steps(create_updater: UpdaterFactory, size: int) -> list[list[float]]:
    """Return fingerprints of the changes that a few steps make to drawn weights."""
    weights, gradient, fingerprints = draw_values("weights", [size], -1, 1).numpy(), np.zeros(size, np.float32), []
    updater = create_updater(weights, gradient)
    for step, scale in enumerate(_GRADIENT_SCALES):
        previous = weights.copy()
        updater.advance_schedulers(step / updater.job_steps)
        _run_step(updater, gradient, step, scale)
        fingerprints.append(list(map(float, compute_fingerprint(np.subtract(weights, previous, previous)))))
    return fingerprints


def record_hooks(create_updater: UpdaterFactory, size: int) -> HookRecord | None:
    """The record omits the values that another call of the factory changes, such as clocks.

    There is none if the hooks may change state that outlives their optimizer, such as a global moving average, because
    the trial steps of `has_edited_hooks` would corrupt that state in a worker.
    """

    def create_empty_updater() -> TorchUpdater:
        return create_updater(np.zeros(size, np.float32), np.zeros(size, np.float32))

    with suppress(Exception):  # Drawn weights may be invalid.
        if not (checksums := list_hook_checksums(first := create_empty_updater())):
            return None
        first_tensors, first_lengths = _list_tensors(first), _list_lengths(first)
        second = create_empty_updater()
        if first_tensors.keys() & _list_tensors(second).keys():
            return None
        repeated = set(list_hook_checksums(second))
        checksums = [item for item in checksums if item in repeated]
        del first, first_tensors, second
        fingerprints, later = _measure_steps(create_updater, size), create_empty_updater()
        if not set(checksums) <= set(list_hook_checksums(later)) or first_lengths != _list_lengths(later):
            return None
        del later
        if np.allclose(fingerprints, _measure_steps(create_updater, size), rtol=1e-4):  # The factory may draw a mask.
            return HookRecord(checksums[:_CHECKSUM_COUNT_MAX], fingerprints)
    return None


def _list_tensors(updater: TorchUpdater) -> dict[int, object]:
    """Return the tensors, arrays and modules that the hooks refer to, by id."""
    values = tree_leaves([item.get_value() for item in find_hook_variables(updater).values()])
    return {id(item): item for item in values if issubclass(type(item), Tensor | np.ndarray | nn.Module)}


def _list_lengths(updater: TorchUpdater) -> dict[str, int]:
    values = {key: item.get_value() for key, item in find_hook_variables(updater).items()}
    return {key: len(value) for key, value in values.items() if issubclass(type(value), dict | list | deque | set)}


def has_edited_hooks(create_updater: UpdaterFactory, size: int, record: HookRecord) -> bool:
    """Another value causes trial steps, because it may be only a process id or the name of a log file."""
    checksums = list_hook_checksums(create_updater(np.zeros(size, np.float32), np.zeros(size, np.float32)))
    if set(record.checksums) <= set(checksums):
        return False
    with suppress(Exception):
        fingerprints = np.array(_measure_steps(create_updater, size))
        return measure_distance(np.array(record.fingerprints), fingerprints) > _STEP_TOLERANCE
    return False
