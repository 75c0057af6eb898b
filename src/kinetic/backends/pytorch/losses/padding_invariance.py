"""Measures whether the outputs of a padded example equal those of the example alone (journal/label-padding.md)."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from kinetic.interfaces import Batch

# The fractions of the padding that the two references keep. A convolution may read the first half despite any mask.
_KEPT_FRACTIONS = (0.0, 0.5)
_ROUNDING_ERROR_MAX = 1e-5  # relative to the norm of the outputs
# For each error, the other one must exceed ratio * error + margin. A recurrent layer's response to the second half
# decays to the rounding error at a rate that depends on any input, so those comparisons need a larger difference.
_ERROR_RATIOS = np.array([10, 1000, 1000, 1000])
_ERROR_MARGINS = np.array([0, 1e-4, 1e-4, 1e-4])


def measure_padding_errors(
    compute_outputs: Callable[[Batch], Sequence[torch.Tensor]], batch: Batch, frame_mask: NDArray[np.bool_]
) -> NDArray[np.float64]:
    """Return the relative change of one example's outputs under three changes of its padding.

    These remove all of it, remove its second half, and assign other features to that half. The fourth error is the
    third one with the outputs of the padded frames. `frame_mask` marks the padded frames.
    An error is NaN if the model does not accept the shorter input.
    """
    lengths = (~frame_mask).sum(1)
    row = int(np.abs(2 * lengths - frame_mask.shape[1]).argmin())
    crop_example = partial(_crop_example, batch, row, int(lengths[row]))

    def compute_first_output(trial: Batch) -> torch.Tensor:
        return compute_outputs(trial)[0].detach().double()

    padded, errors = compute_first_output(trial := crop_example(1)), np.full(len(_ERROR_RATIOS), np.nan)
    middle = (lengths[row] + frame_mask.shape[1]) // 2
    np.moveaxis(trial.features, batch.time_axis, 1)[:, middle:] = batch.features.max()
    errors[3] = _measure_error(changed := compute_first_output(trial), padded)
    with suppress(Exception):
        unpadded = compute_first_output(crop_example(0))
        valid = tuple(map(slice, unpadded.shape))
        for index, fraction in enumerate(_KEPT_FRACTIONS):
            expected = compute_first_output(crop_example(fraction))[valid] if fraction else unpadded
            errors[index] = _measure_error(padded[valid], expected)
        errors[2] = _measure_error(changed[valid], padded[valid])
    return errors


def _measure_error(actual: torch.Tensor, expected: torch.Tensor) -> float:
    return float((actual - expected).norm() / expected.norm())


def compare_padding_errors(errors: NDArray[np.float64], baseline: NDArray[np.float64], *, is_zero_input: bool) -> int:
    """Return the number of errors that vanish only in `baseline`, minus the number that vanish only in `errors`.

    The last two also vanish with a mask of SpecAugment, so they count only for an input that is 0 in all valid frames.
    """

    def count_matches(first: NDArray[np.float64], second: NDArray[np.float64]) -> int:
        is_match = (first <= _ROUNDING_ERROR_MAX) & (second > _ERROR_RATIOS * first + _ERROR_MARGINS)
        return int(is_match[: None if is_zero_input else -2].sum())

    return count_matches(baseline, errors) - count_matches(errors, baseline)


def _crop_example(batch: Batch, row: int, length: int, kept_fraction: float) -> Batch:
    """Return the first `length` frames of `row` with `kept_fraction` of its padding.

    The row appears twice, because a model may squeeze a batch of one.
    """
    time, rows = batch.features.shape[batch.time_axis], [row, row]

    def crop_array(name: str, array: NDArray[Any]) -> NDArray[Any]:
        mask, shape = batch.padding_masks.get(name), array.shape[1:]
        if name == "features":
            sizes = [length if axis == batch.time_axis else size for axis, size in enumerate(shape, 1)]
        elif mask is not None and mask.any():
            sizes = [int(indices.max(initial=-1)) + 1 for indices in (~mask[row]).nonzero()]
        else:
            sizes = [length if size == time else size for size in shape]
        stops = (size + int(kept_fraction * (padded - size)) for size, padded in zip(sizes, shape, strict=True))
        return np.ascontiguousarray(array[rows][(slice(None), *map(slice, stops))])

    # If `batch` has no padding, the frames after `length` stand in for it.
    features = crop_array("features", batch.features)
    np.moveaxis(features, batch.time_axis, 1)[:, length:] = batch.padding_values.get("features", 0)
    extras = {name: crop_array(name, array) for name, array in batch.extras.items()}
    if "lengths" in extras:
        extras["lengths"] = extras["lengths"].clip(max=length)
    if "attention_mask" in extras and batch.extras["attention_mask"].shape[1:] == (time,):
        extras["attention_mask"][:, length:] = 0
    return replace(
        batch,
        features=features,
        labels=crop_array("labels", batch.labels),
        lengths=None if batch.lengths is None else batch.lengths[rows].clip(max=length),
        label_lengths=None if batch.label_lengths is None else batch.label_lengths[rows],
        names=None,
        extras=extras,
        collated_labels=None if batch.collated_labels is None else crop_array("labels", batch.collated_labels),
        padding_masks={},
    )
