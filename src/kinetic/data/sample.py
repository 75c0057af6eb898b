"""A summary of the values in a job's first microbatches, with which every machine quickly detects other data.

Unlike a fingerprint it is compared with a tolerance: features round differently on different processors, and a user
may repair the example on which a job has failed. A resume compares all values too; see `digest`.
"""

import zlib
from collections.abc import Callable

import numpy as np
from msgspec import Struct

from kinetic.data.settings import DataSettings
from kinetic.data.shuffle import generate_integers
from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.interfaces import Batch, Dataset

MICROBATCH_COUNT_MAX, VALUE_COUNT_MAX = 128, 1 << 23
_SIGNS = 1 - 2 * (generate_integers(4099, "sample") & 1)  # a prime count, so that rows get different signs
_TOLERANCE = 0.01  # relative to an array's norm
_REPAIRED_SHARE_MAX = 0.05
_VARIANCE_MICROBATCH_COUNT = 16

ReadWatcher = Callable[[int, Callable[[], Batch]], Batch]  # gets the first id of a read, and a function that makes it


class _Summary(Struct, frozen=True, array_like=True):
    checksum: int  # of the shapes and the integer values
    projections: list[tuple[float, float]]  # of each float array: its norm, and its sum with pseudorandom signs

    def is_close(self, other: "_Summary") -> bool:
        return self.checksum == other.checksum and all(
            np.allclose(first, second, rtol=0, atol=_TOLERANCE * first[0])
            for first, second in zip(self.projections, other.projections, strict=True)
        )


class DataSample(Struct, frozen=True):
    summaries: list[_Summary | None] = []  # by microbatch id; None if the microbatch has an invalid example

    def list_matches(self, other: "DataSample") -> list[bool]:
        pairs = zip(self.summaries, other.summaries, strict=False)
        return [first.is_close(second) for first, second in pairs if first and second]

    def is_close(self, other: "DataSample") -> bool:
        matches = self.list_matches(other)
        return matches.count(False) <= max(int(any(matches)), _REPAIRED_SHARE_MAX * len(matches))


def read_unwatched(_microbatch_id: int, read_batch: Callable[[], Batch]) -> Batch:
    return read_batch()


def create_mismatch_error(settings: DataSettings) -> ConfigError:
    if settings.factory:
        return ConfigError(
            f"data.factory {settings.factory!r} returned other examples or tokens in this process than when the job "
            "started; sort file lists and sets, seed every shuffle, and restore any edited example. Copy a stored "
            "array before augmenting it in place"
        )
    return ConfigError(f"the data at {settings.path} differs from the data with which the job started; restore it")


def read_training_batch(dataset: Dataset, ids: range) -> Batch | None:
    """Return the examples that a pass trains on, or None if there are none, as in some ranges of tar shards."""
    batch: Batch | None = getattr(dataset, "read_training_batch", dataset.read_microbatches)(ids)
    return batch


def summarize_batch(batch: Batch) -> _Summary:
    checksum, projections = 0, []
    for array in (batch.features, batch.labels):
        checksum = zlib.crc32(repr((array.shape, array.dtype.kind)).encode(), checksum)
        if array.dtype.kind == "f":
            values = array.ravel().astype(np.float64)
            norm, total = np.linalg.norm(values), values @ np.resize(_SIGNS, len(values))
            projections.append((float(f"{norm:.4g}"), float(f"{total:.4g}")))
        else:
            checksum = zlib.crc32(array.astype("<i8").tobytes(), checksum)
    return _Summary(checksum, projections)


def sample_microbatches(dataset: Dataset, epoch_microbatches: int) -> DataSample:
    summaries: list[_Summary | None] = []
    value_count = 0
    while len(summaries) < min(epoch_microbatches, MICROBATCH_COUNT_MAX) and value_count < VALUE_COUNT_MAX:
        try:
            batch = dataset.read_microbatches(range(len(summaries), len(summaries) + 1))
        except (DataError, NonFiniteError):  # the worker that trains on it reports it
            summaries.append(None)
        else:
            summaries.append(summarize_batch(batch))
            value_count += batch.features.size
    return DataSample(summaries)


def measure_target_variance(dataset: Dataset) -> float | None:
    """Return the mean variance of the regression targets in the first microbatches, or None for other labels."""
    targets = []
    for index in range(min(dataset.microbatch_count, _VARIANCE_MICROBATCH_COUNT)):
        try:
            batch = dataset.read_microbatches(range(index, index + 1))
        except (DataError, NonFiniteError):  # the worker that trains on it reports it
            continue
        labels, lengths = batch.labels, batch.lengths if batch.label_lengths is None else batch.label_lengths
        if labels.dtype.kind != "f":
            return None
        if labels.ndim == 3 and lengths is not None:
            labels = labels[np.arange(labels.shape[1]) < lengths[:, None]]
        targets.append(labels.reshape(-1, labels.shape[-1]))
    if len({item.shape[1] for item in targets}) != 1:
        return 0.0 if targets else None
    variance = np.concatenate(targets).var(axis=0, dtype=np.float64).mean()
    return float(f"{variance:.3g}") if np.isfinite(variance) else 0.0
