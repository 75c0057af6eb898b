"""Measures the unit of a user's loss for the margins of the divergence tests, and its minimum for the lead limit."""

import math
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from kinetic.backends.pytorch.losses.ctc import CtcRecorder
from kinetic.backends.pytorch.losses.sums import HEAD_ACTIVATIONS, Loss
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.learning.divergence import CROSS_ENTROPY_SCALE

_FLOOR_SHARE_MIN = 0.1  # of the loss of zero outputs; most losses fall below it in a few steps, which ends the search
_FLOOR_STEP_COUNT = 40


def measure_constant_loss(loss: Loss, samples: Iterable[tuple[Sequence[Tensor], Targets]], class_count: int) -> float:
    """Return about the loss of a constant prediction, or 0 if `loss` is undefined for one."""
    values = [0.0]
    for outputs, targets in samples:
        with suppress(Exception), torch.no_grad():  # The user's function may refuse outputs that no model gave.
            if targets.labels.is_floating_point():
                values.append(_measure_median_loss(loss, outputs, targets))
            else:
                values.append(CROSS_ENTROPY_SCALE * _measure_weight(loss, outputs, targets, class_count))
    return float(f"{max(filter(math.isfinite, values)):.3g}")


def measure_loss_floor(loss: Loss, samples: Iterable[tuple[Sequence[Tensor], Targets]]) -> float:
    """Return the part of `loss` that no outputs remove, such as a constant term, or 0 if it is small or unknown."""
    if loss.profile.uses_stage_tensors or list(loss.module.parameters()):  # Training would lower that part.
        return 0.0
    floors = []
    with suppress(Exception), torch.enable_grad():  # The user's function may refuse outputs that no model gave.
        for outputs, targets in samples:
            if not (floor := _minimize_loss(loss, outputs, targets)):
                return 0.0
            floors.append(floor)
    return min(floors, default=0.0)


def _minimize_loss(loss: Loss, outputs: Sequence[Tensor], targets: Targets) -> float:
    """Descend on the outputs themselves. Rprop uses only the gradient's signs, so the loss may have any unit."""
    tensors = [
        torch.zeros_like(item, dtype=torch.float32, requires_grad=True) if item.is_floating_point() else item
        for item in outputs
    ]
    variables, values = [item for item in tensors if item.requires_grad], []
    step_size = (targets.labels.is_floating_point() and targets.labels.nan_to_num().abs().max().item()) or 4.0
    optimizer = torch.optim.Rprop(variables, step_size, step_sizes=(0.0, 4 * step_size))
    for _ in range(_FLOOR_STEP_COUNT):
        activated = [HEAD_ACTIVATIONS[loss.profile.head_activation](tensors[0]), *tensors[1:]]
        arguments = loss.create_arguments(loss.signature, activated, targets)
        value = loss.call_function(arguments.copy_to(arguments.outputs.device))
        values.append(value.item())
        if not _FLOOR_SHARE_MIN * abs(values[0]) < values[-1] < math.inf:
            return 0.0
        optimizer.zero_grad()
        torch.autograd.backward(value, inputs=variables)
        optimizer.step()
    return min(values) if min(values) < values[0] else 0.0  # Zero outputs may be a saddle point.


def _measure_median_loss(loss: Loss, outputs: Sequence[Tensor], targets: Targets) -> float:
    """Return the loss of predicting each target's median, which padding moves less than its mean."""
    arguments = loss.create_arguments(loss.signature, outputs, targets)
    labels = arguments.labels
    axis = 1 if loss.profile.is_time_last and arguments.clip_axis is not None else -1
    rows = labels.movedim(axis, -1) if labels.ndim > 1 else labels[:, None]
    medians = rows.flatten(0, -2).median(0).values.expand_as(rows).movedim(-1, axis)
    if labels.numel() != arguments.outputs.numel():  # Quantiles or a distribution's parameters have no known layout.
        zeros = HEAD_ACTIVATIONS[loss.profile.head_activation](torch.zeros_like(arguments.outputs))
        return loss.call_function(replace(arguments, outputs=zeros, labels=labels - medians.reshape_as(labels))).item()
    predictions = medians.reshape_as(arguments.outputs).to(arguments.outputs, copy=True)
    return loss.call_function(replace(arguments, outputs=predictions, labels=labels.clone())).item()


def _measure_weight(loss: Loss, outputs: Sequence[Tensor], targets: Targets, class_count: int) -> float:
    """Return the loss of a uniform prediction, over the standard cross-entropy or CTC loss of that prediction."""
    uniform = HEAD_ACTIVATIONS[loss.profile.head_activation](torch.zeros_like(outputs[0]))
    with (recorder := CtcRecorder()):
        value = loss.call_function(loss.create_arguments(loss.signature, [uniform, *outputs[1:]], targets)).item()
    if not recorder.calls:
        return value / math.log(max(2, class_count))
    call: dict[str, Any] = recorder.calls[0] | {"reduction": "sum", "zero_infinity": True}
    return value * sum(map(int, call["target_lengths"])) / functional.ctc_loss(**call).item()
