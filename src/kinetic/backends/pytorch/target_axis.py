"""Decides whether a loss or a metric gets its float targets with or without their axis of size 1.

A `Batch` has that axis whether or not the user's data had it. Against outputs without it, PyTorch would compare every
output with every target.
"""

import re
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import permutations, product
from typing import Any, TypeVar

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.boundary import Targets
from kinetic.backends.pytorch.denominators import Arguments, draw_values

T = TypeVar("T")
_PROBE_ROW_COUNT = 11
_METRIC_TOLERANCE = 1e-4
_BROADCASTING_FUNCTION = re.compile(
    r"_*[ri]?(add|sub(tract)?|mul(tiply)?|(true_?)?div(ide)?|pow|eq|ne|[lg][te]|(min|max)(imum)?|where|isclose|dist)_*"
    r"|(_*[ri]?|logical_|bitwise_)(and|x?or)_*|(not_equal|greater|less)(_equal)?"
    r"|.*_loss|kl_div|xlogy|cosine_similarity|pairwise_distance"
)


def select_target_shape(
    run_check: Callable[[bool], T], targets: Targets, *, prefers_flat: bool = False, needs_gradient: bool = False
) -> T:
    """Return the result of `run_check(is_flat)` for the first shape with which it neither broadcasts nor raises.

    With `needs_gradient`, only an operation between a differentiable tensor and a constant one counts.
    """
    if targets.labels.is_floating_point() and targets.labels.shape[1:][-1:] == (1,):
        for is_flat in (prefers_flat, not prefers_flat):
            with suppress(Exception), _BroadcastGuard(needs_gradient):
                return run_check(is_flat)
    return run_check(False)


def prefers_flat_targets(metric: Callable[..., Any], arguments: Arguments, *, default: bool) -> bool:
    """Return `default`, unless only the other shape makes `metric` compare each output with its own target.

    Unlike `_BroadcastGuard`, this also covers a metric that computes outside PyTorch.
    """
    if not len(arguments.labels) or 1 not in arguments.labels.shape[1:]:
        return default
    rows = arguments.select_rows(torch.arange(_PROBE_ROW_COUNT) % len(arguments.labels))
    rotations: list[Callable[[Tensor], Tensor]] = [lambda labels: labels.roll(1, 0)]
    if rows.clip_axis is not None and "lengths" in rows.named:  # A loop over the clips can broadcast within each.
        rotations.insert(0, partial(_rotate_frames, lengths=rows.named["lengths"].tolist()))
    results = [_depends_on_pairs(metric, rows, default, rotation) for rotation in rotations]
    if all(results):
        return default
    other_results = [_depends_on_pairs(metric, rows, not default, rotation) for rotation in rotations]
    return not default if other_results > results else default


def _rotate_frames(labels: Tensor, lengths: list[int]) -> Tensor:
    """Rotate the one value a frame of each clip, without moving its padding."""
    frames = labels.flatten(1).clone()
    for clip, length in zip(frames, lengths, strict=True):
        clip[:length] = clip[:length].roll(1)
    return frames.view(labels.shape)


def _depends_on_pairs(
    metric: Callable[..., Any], rows: Arguments, is_flat: bool, rotate_labels: Callable[[Tensor], Tensor]
) -> bool:
    """A metric that broadcasts ignores the order of the targets. Drawn values cross the usual thresholds."""

    def compute_metric(outputs: Tensor, labels: Tensor) -> float:
        result = replace(rows, outputs=outputs.clone(), labels=labels.clone()).apply_function(metric, is_flat=is_flat)
        return float(result[0] if isinstance(result, tuple) else result)

    outputs = draw_values(rows.outputs.shape, rows.outputs.device)
    labels = draw_values(rows.labels.shape, rows.labels.device)
    for item, targets in product((outputs, 2 * outputs - 1, rows.outputs), (labels.round(), labels, rows.labels)):
        with suppress(Exception), warnings.catch_warnings(action="ignore"):
            first, second = compute_metric(item, targets), compute_metric(item, rotate_labels(targets))
            if abs(first - second) > _METRIC_TOLERANCE * max(1, abs(first)):
                return True
    return False


class _BroadcastGuard(TorchFunctionMode):
    def __init__(self, needs_gradient: bool) -> None:
        self._needs_gradient = needs_gradient

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if _BROADCASTING_FUNCTION.fullmatch(getattr(func, "__name__", "")):
            tensors = [item for item in (*args, *(kwargs or {}).values()) if isinstance(item, Tensor)]
            for first, second in permutations(tensors, 2):
                is_relevant = not self._needs_gradient or first.requires_grad != second.requires_grad
                if is_relevant and _has_extra_axis(tuple(first.shape), tuple(second.shape)):
                    raise ValueError(f"{func.__name__} would broadcast {first.shape} and {second.shape}")
        return func(*args, **kwargs or {})


def _has_extra_axis(shape: tuple[int, ...], other: tuple[int, ...]) -> bool:
    """Return whether both shapes start with the same rows, which an axis of size 1 in `shape` misaligns."""
    if not 0 < len(other) < len(shape) or shape[0] != other[0]:
        return False
    if shape[0] == 1:  # the frames of a single clip
        return _has_extra_axis(shape[1:], other[1:])
    return shape[len(shape) - len(other)] == 1 or shape == (*other, 1)
