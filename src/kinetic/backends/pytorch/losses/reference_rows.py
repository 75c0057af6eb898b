"""Measures the denominator of each batch's loss.

The dry run sees two batches of an untrained model. It misses a mask that applies to later examples only, and one that
depends on the outputs, as in hard example mining. So the last stage and the evaluation append each batch to a few fixed
rows, whose gradient then shrinks by the ratio of the two denominators.
"""

import math
from collections.abc import Container, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import replace
from functools import cached_property
from typing import Any

import torch
from torch import Tensor

from kinetic.backends.pytorch.losses.denominators import (
    EMPTY_COUNT,
    Arguments,
    compare_gradients,
    compute_output_gradient,
    compute_row_gradients,
    draw_values,
    join_arguments,
    measure_ratio,
    prepare_measurement,
)
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.passes.boundary import Targets, convert_batch
from kinetic.backends.pytorch.passes.frames import Sample, get_returned_lengths
from kinetic.backends.pytorch.passes.seeding import CPU
from kinetic.backends.pytorch.validation.profile import ReferenceRows
from kinetic.interfaces import Dataset


def select_reference_rows(loss: Loss, ids: range, sample: Sample) -> ReferenceRows | None:
    """Return None if no row of `sample`, which holds the microbatches `ids`, has a gradient."""
    (first, *others), targets = sample
    arguments = loss.create_arguments(loss.signature, [draw_values(first.shape, first.device), *others], targets)
    if not len(arguments.labels):
        return None
    norms = compute_row_gradients(loss.call_function, arguments).norm(dim=1)
    # A loss may squeeze a single row, or require that the longest clip fills the padded tensors.
    maxima = [norms, *(values for values in (*arguments.lengths, arguments.named.get("lengths")) if values is not None)]
    rows = sorted({int(values.argmax()) for values in maxima})
    rows *= 2 if len(rows) == 1 else 1
    selected = arguments.select_rows(torch.tensor(rows))
    joined = arguments.select_rows(torch.tensor([*rows, *range(len(norms))]))
    ratio = _measure_growth(loss, selected, _compute_gradient(loss, joined))
    if not 0 < ratio < math.inf:
        return None
    lengths = get_returned_lengths(*sample)
    return ReferenceRows(
        microbatches=(ids.start, ids.stop),
        rows=rows,
        output_shape=tuple(first.shape),
        output_lengths=None if lengths is None else lengths.tolist(),
        label_count=loss.prepare_targets(targets, first.device).label_count / ratio,
    )


class DenominatorMeter:
    def __init__(self, loss: Loss, dataset: Dataset, device: torch.device) -> None:
        self._loss, self._dataset, self._device = loss, dataset, device
        self._reference, self._tolerance = loss.profile.reference_rows, loss.profile.loss_tolerance

    def compute_sum(
        self, outputs: Sequence[Tensor], targets: Targets, context: AbstractContextManager[Any] | None = None
    ) -> tuple[Tensor, float | None]:
        """Return the loss times its denominator, and that number. `context` encloses the loss's call on the batch.

        None means that the loss has no denominator on this batch, and was multiplied by `targets.label_count`.
        """
        loss = self._loss
        if loss.takes_batch:
            with context or nullcontext():
                return loss.compute_total(loss.create_arguments(loss.signature, outputs, targets))
        # This call is first, because a loss may consume the auxiliary terms that the stage has stored for it.
        with context or nullcontext():
            loss_sum = loss.compute_sum([outputs[0].clone(), *outputs[1:]] if self._reference else outputs, targets)
        if self._reference is None or targets.label_count == EMPTY_COUNT:
            return loss_sum, targets.label_count
        arguments = loss.create_arguments(loss.signature, [tensor.detach() for tensor in outputs], targets)
        with prepare_measurement(loss.module):
            count = self._measure_count(self._reference, arguments, targets.label_count)
        if count == EMPTY_COUNT:  # the mean may be NaN
            return loss.compute_sum(outputs, replace(targets, label_count=count)), count
        return (loss_sum, None) if math.isnan(count) else (loss_sum * (count / targets.label_count), count)

    def _measure_count(self, reference: ReferenceRows, arguments: Arguments, expected_count: float) -> float:
        loss, fixed = self._loss, _select_inputs(self._reference_arguments, arguments.named)
        if arguments.labels.ndim != fixed.labels.ndim:  # held-out classes cannot be joined to soft training labels
            return expected_count
        if arguments.named.keys() != fixed.named.keys():  # the further inputs must not change the weights of the rows
            common = _select_inputs(arguments, fixed.named)
            ratio, common_ratio = map(self._measure_row_ratio, (arguments, common))
            is_same = math.isclose(1 + ratio, 1 + common_ratio, rel_tol=self._tolerance)
            return self._measure_count(reference, common, expected_count) if is_same else math.nan
        joined = join_arguments([fixed, arguments], getattr(self._dataset, "label_padding", 0))
        gradient = _compute_gradient(loss, joined)
        ratio = _measure_growth(loss, fixed, gradient)
        if math.isclose(ratio * reference.label_count, expected_count, rel_tol=self._tolerance):
            return expected_count
        own_gradient = gradient[len(fixed.labels) :]
        if not own_gradient.any():
            is_padded = fixed.labels.shape[1:] != arguments.labels.shape[1:]
            padded_ratio = _measure_padded_growth(loss, joined, gradient, range(len(fixed.labels)))
            if abs(ratio) < self._tolerance or abs(padded_ratio) < self._tolerance:
                return EMPTY_COUNT
            return expected_count if is_padded or not ratio > 0 else ratio * reference.label_count
        # The two ratios are reciprocal, unless the loss depends on the padding that joining has added.
        inverse = _measure_growth(loss, arguments, own_gradient)
        if ratio > 0 and math.isclose(1 + inverse, 1 + 1 / ratio, rel_tol=self._tolerance):
            return ratio * reference.label_count
        ratio = _measure_padded_growth(loss, joined, gradient, range(len(fixed.labels)))
        inverse = _measure_padded_growth(loss, joined, gradient, range(len(fixed.labels), len(joined.labels)))
        if ratio > 0 and math.isclose(1 + inverse, 1 + 1 / ratio, rel_tol=self._tolerance):
            return ratio * reference.label_count
        is_mean = not math.isnan(self._measure_row_ratio(arguments))
        return expected_count if is_mean or not gradient.isfinite().all() else math.nan

    def _measure_row_ratio(self, arguments: Arguments) -> float:
        rows = torch.arange(len(arguments.labels))
        return measure_ratio(self._loss.call_function, arguments, rows, rows[::3], self._tolerance)

    @cached_property
    def _reference_arguments(self) -> Arguments:
        loss, reference = self._loss, self._reference
        assert reference is not None
        _, targets = convert_batch(
            self._dataset.read_microbatches(range(*reference.microbatches)), CPU, pass_lengths=False
        )
        outputs = [draw_values(reference.output_shape, self._device)]
        outputs += [] if reference.output_lengths is None else [torch.tensor(reference.output_lengths)]
        arguments = loss.create_arguments(loss.signature, outputs, loss.prepare_targets(targets, self._device))
        return arguments.select_rows(torch.tensor(reference.rows))


def _compute_gradient(loss: Loss, arguments: Arguments) -> Tensor:
    return compute_output_gradient(loss.call_function, arguments)


def _measure_growth(loss: Loss, part: Arguments, joined_gradient: Tensor) -> float:
    """Return the denominator of the other rows over that of `part`, with whose rows `joined_gradient` starts."""
    alone = _compute_gradient(loss, part)
    return compare_gradients(alone, joined_gradient[tuple(map(slice, alone.shape))], loss.profile.loss_tolerance)


def _measure_padded_growth(loss: Loss, joined: Arguments, joined_gradient: Tensor, rows: range) -> float:
    """Like `_measure_growth`, for `rows` with the padding that joining has added. Return NaN if the loss refuses it."""
    try:
        return _measure_growth(loss, joined.select_rows(torch.tensor(rows)), joined_gradient[rows.start :])
    except Exception:  # a loss may require that the longest clip fills the padded tensors
        return math.nan


def _select_inputs(arguments: Arguments, names: Container[str]) -> Arguments:
    return replace(arguments, named={name: values for name, values in arguments.named.items() if name in names})
