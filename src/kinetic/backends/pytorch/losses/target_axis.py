"""Decides whether a loss or a metric gets its float targets with or without their axis of size 1.

A `Batch` has that axis whether or not the user's data had it. Against outputs without it, PyTorch would compare every
output with every target. So the function is called with both shapes, and is refused if that leaves two answers.
"""

import re
import warnings
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import permutations, product
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.losses.batch_functions import BATCH_REMEDY
from kinetic.backends.pytorch.losses.denominators import Arguments, draw_values
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.seeding import seed_generators
from kinetic.errors import ConfigError

Evaluate = Callable[[Arguments, bool], Any]  # calls a loss or a metric; the flag removes the targets' axis of size 1
_PROBE_ROW_COUNT = 11
_TOLERANCE = 1e-4
_BROADCASTING_FUNCTION = re.compile(
    r"_*[ri]?(add|sub(tract)?|mul(tiply)?|(true_?)?div(ide)?|pow|eq|ne|[lg][te]|(min|max)(imum)?|where|isclose|dist)_*"
    r"|(_*[ri]?|logical_|bitwise_)(and|x?or)_*|(not_equal|greater|less)(_equal)?"
    r"|.*_loss|kl_div|xlogy|cosine_similarity|pairwise_distance"
)


def needs_flat_targets(evaluate: Evaluate, arguments: Arguments, targets: Targets, *, is_loss: bool) -> bool:
    """Return whether the function must get `arguments.labels` without their axis of size 1."""
    if not (targets.labels.is_floating_point() and targets.labels.shape[1:][-1:] == (1,) and len(arguments.labels)):
        return False
    rows = arguments.select_rows(torch.arange(_PROBE_ROW_COUNT) % len(arguments.labels))
    is_collated_flat = None if targets.collated_labels is None else 1 not in targets.collated_labels.shape[1:]
    outputs, labels = (draw_values(item.shape, item.device) for item in (rows.outputs, rows.labels))
    # Drawn values cross the usual thresholds, which an untrained model's outputs may not.
    pairs = product((rows.outputs, outputs, 2 * outputs - 1), (rows.labels, labels.flip(0), labels.flip(0).round()))
    probes = [arguments, *(replace(rows, outputs=first, labels=second) for first, second in pairs)]
    with_axis, flat = (
        [_evaluate_probe(evaluate, probe, is_flat, is_loss) for probe in probes] for is_flat in (False, True)
    )
    for index in (1, 0):  # One row hides a broadcast, and repeated rows do not fit what a stage has stored.
        if (with_axis[index] is None) != (flat[index] is None):
            return with_axis[index] is None
    if not any(map(_is_different, with_axis, flat)):
        return bool(is_collated_flat)
    if is_collated_flat == (rows.outputs.ndim < rows.labels.ndim):  # as collated, the targets match the outputs
        return bool(is_collated_flat)
    raise ConfigError(
        f"for outputs of shape {tuple(arguments.outputs.shape)}, its result differs between targets of shape "
        f"{tuple(arguments.labels.shape)} and the same targets without their axis of size 1. {BATCH_REMEDY}"
    )


def get_value(result: Any) -> float:
    """Return the value of a loss or a metric, or its sum if it also has a count."""
    return float(torch.as_tensor(result[0] if isinstance(result, tuple) else result).detach())


def _evaluate_probe(evaluate: Evaluate, probe: Arguments, is_flat: bool, is_loss: bool) -> float | None:
    """Return None if the function raises or broadcasts. In a loss, only operations with one gradient count."""
    device = probe.outputs.device
    probe = replace(probe, outputs=probe.outputs.detach().requires_grad_(is_loss))
    try:
        with seed_generators(0, device), warnings.catch_warnings(action="ignore"), torch.set_grad_enabled(is_loss):
            probe = probe.copy_to(device)
            with _BroadcastGuard(needs_gradient=is_loss):
                return get_value(evaluate(probe, is_flat))
    except Exception:
        return None


def _is_different(first: float | None, second: float | None) -> bool:
    return first is not None and second is not None and abs(first - second) > _TOLERANCE * max(abs(first), _TOLERANCE)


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
