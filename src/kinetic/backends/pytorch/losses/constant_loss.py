"""Measures the unit of a user's loss, which the margins of the divergence tests need."""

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
