"""Check on a sample that an example depends only on its index, the epoch and the seed.

Replicas read different microbatches, in any order of epochs, and repeat some after a failure.
"""

import math
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from kinetic.data.factory.collation import FIELD_KEYS
from kinetic.data.sample import MICROBATCH_COUNT_MAX, VALUE_COUNT_MAX
from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.interfaces import Batch

if TYPE_CHECKING:
    from kinetic.data.factory.dataset import FactoryDataset

_TOLERANCE = 1e-4  # relative to an array's largest value
_SET_EPOCH_SECONDS_MAX = 5.0  # for one pass over the epochs

BatchReader = Callable[..., Batch]  # its arguments select another seed


def _find_different_row(first: NDArray[Any], second: NDArray[Any]) -> int | None:
    """Floats may differ by rounding. Return -1 if the shapes differ."""
    if first.shape != second.shape:
        return -1
    if np.array_equal(first, second):
        return None
    is_equal = first == second
    if first.dtype.kind == "f":
        scale = np.abs(first[np.isfinite(first)]).max(initial=0)
        is_equal = np.isclose(first, second, rtol=0, atol=_TOLERANCE * scale, equal_nan=True)
    return None if is_equal.all() else int(np.argwhere(~is_equal)[0, 0])


def require_equal_batches(expected: Iterable[Batch], actual: Iterable[Batch], *, epoch: int | None = None) -> None:
    """`epoch` is that of the batches, if another epoch was set between the two reads."""
    for first, second in zip(expected, actual, strict=True):
        pairs = [(name, getattr(first, name), getattr(second, name)) for name in FIELD_KEYS]
        if first.names:  # Probes have no names, and identify a corpus by these fields alone.
            pairs += [(name, array, second.extras.get(name)) for name, array in first.extras.items()]
        for name, *arrays in pairs:
            if (row := _find_different_row(*map(np.asarray, arrays))) is not None:
                raise _create_error(first.names[row] if first.names and row >= 0 else "training examples", name, epoch)


def _create_error(examples: str, array_name: str, epoch: int | None) -> ConfigError:
    message = (
        f"reading {examples} twice with one seed gave different {array_name}, so a microbatch could not be repeated "
        "after a failure. Copy a stored array before augmenting it in place, and draw random numbers from `random`, "
        "`numpy.random` or `torch`, or from a generator that the data set or the collate function keeps"
    )
    if epoch is not None:
        message += (
            f". The {array_name} after set_epoch({epoch}) must not depend on the earlier calls of set_epoch: derive "
            "all state from the epoch alone, as in `self.augment = epoch < 5`, and do not shuffle in place"
        )
    return ConfigError(message)


def require_repeatable(read_batch: BatchReader, batch: Batch, *, epoch: int | None = None) -> None:
    """Read `batch` again. Before that, a read with another seed exposes an augmentation in place."""
    with suppress(DataError, NonFiniteError):  # no microbatch has this seed
        read_batch("purity")
    require_equal_batches([batch], [read_batch()], epoch=epoch)


def _read_twice(epoch: int, read_batch: BatchReader) -> list[tuple[int, BatchReader, Batch]]:
    with suppress(DataError, NonFiniteError):  # the worker that trains on it reports it
        require_repeatable(read_batch, batch := read_batch())
        return [(epoch, read_batch, batch)]
    return []


def reject_impure_sample(dataset: "FactoryDataset", sample_size: int) -> None:
    """Check the first `sample_size` microbatches; with `set_epoch`, also their examples in the later epochs.

    Those epochs are set in ascending order, as in a plain loop. Then every read is repeated in descending order.
    """
    dataset.set_epoch(0)  # `_read_twice` would suppress its error
    reads = [item for index in range(sample_size) for item in _read_twice(0, partial(dataset.read_microbatch, index))]
    if not (reads and dataset.has_set_epoch):
        return
    epochs, mean_size = _select_later_epochs(dataset), np.mean([batch.features.size for *_, batch in reads])
    read_count = min(MICROBATCH_COUNT_MAX, math.ceil(VALUE_COUNT_MAX / mean_size), len(epochs) * sample_size)
    for number, epoch in enumerate(epochs):
        dataset.set_epoch(epoch)
        for index in range(number * read_count // len(epochs), (number + 1) * read_count // len(epochs)):
            reads += _read_twice(epoch, partial(dataset.read_in_epoch, index % sample_size, epoch))
    for epoch, read_batch, batch in reversed(reads):
        with suppress(DataError, NonFiniteError):
            require_equal_batches([batch], [read_batch()], epoch=epoch)


def _select_later_epochs(dataset: "FactoryDataset") -> range:
    """Return all later epochs of the job, or evenly spaced ones up to the last if `set_epoch` is slow."""
    last_epoch, started_at = max(1, dataset.get_epoch(dataset.microbatch_count - 1)), time.monotonic()
    dataset.set_epoch(1)
    stride = int(last_epoch * (time.monotonic() - started_at) / _SET_EPOCH_SECONDS_MAX) + 1
    return range(last_epoch, 0, -stride)[::-1]
