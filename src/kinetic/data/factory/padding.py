"""Measures the values with which the user's collate function pads, so that stacked microbatches get the same."""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinetic.interfaces import Batch


def get_collated_array(batch: Batch, name: str) -> NDArray[Any] | None:
    return {**batch.extras, "features": batch.features, "labels": batch.collated_labels}.get(name)


def measure_padding(name: str, batches: Sequence[Batch], read_joined: Callable[[int, int], Batch]) -> float | None:
    """Return the constant with which the array `name` is padded, or None if `batches` show none.

    `read_joined` collates the examples of one batch together with one example of another, given their indices.
    """
    arrays = {
        index: item for index, batch in enumerate(batches) if (item := get_collated_array(batch, name)) is not None
    }
    if len({array.shape[1:] for array in arrays.values()}) < 2:
        return None
    small, *_, large = sorted(arrays, key=lambda index: np.prod(arrays[index].shape[1:]))
    joined, shape = get_collated_array(read_joined(large, small), name), arrays[small].shape[1:]
    if joined is None or not joined.ndim == arrays[large].ndim == arrays[small].ndim:
        return None
    for is_edge in (False, True):  # An augmentation may have drawn another length for the added example.
        counts = _count_constants(joined, shape, is_edge) - _count_constants(arrays[large], shape, is_edge)
        if len(counts) == 1:  # The function may sort its rows, so the added one is found by its value.
            return next(iter(counts))
    return None


def needs_exact_padding(name: str, batches: Sequence[Batch]) -> bool:
    """Return whether the array may be tokens or a mask. Other values for each frame, such as noise, may get 0."""
    if name == "features":
        return batches[0].features.dtype.kind != "f"
    arrays = [batch.extras[name] for batch in batches if name in batch.extras]
    varying_axis_count = sum(len(set(sizes)) > 1 for sizes in zip(*(item.shape[1:] for item in arrays), strict=False))
    return varying_axis_count > 1 or all(len(np.unique(item)) <= 2 for item in arrays)


def _count_constants(array: NDArray[Any], shape: tuple[int, ...], is_edge: bool) -> Counter[float]:
    """Count by value the rows that are constant outside `shape`; with `is_edge`, at the ends of the longer axes."""
    is_outside = np.ones(array.shape[1:], bool)
    stops = [size - 1 if is_edge and size > stop else stop for size, stop in zip(array.shape[1:], shape, strict=True)]
    is_outside[tuple(map(slice, stops))] = False
    return Counter(values[0].item() for row in array if len(values := np.unique(row[is_outside])) == 1)
