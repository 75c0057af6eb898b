"""A digest of each training example of a factory, which may read any file through any library.

A machine writes the table when it verifies the data. Its workers compare each microbatch before they train on it.
"""

import time
import zlib
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from kinetic.data.digest import TOLERANCE, digest_batches, map_blocks, read_valid_batch
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.interfaces import Batch

_CHECKSUM_MASK = (1 << 24) - 1  # float32 holds it exactly
# The checksum of the integers; the norm and three projections of the features; those of all other floats; and the
# result of `_compute_row_checksums`.
_COLUMN_COUNT = 10
# A window is a range of microbatches whose comparisons share one change to epoch 0 and back.
_WINDOW_MICROBATCHES_MAX = 512
_WINDOW_SECONDS_RANGE = (0.05, 5.0)  # of reading; the maximum is far below the timeout of a pass
_WINDOW_SET_EPOCH_RATIO = 10


def _compute_row_checksums(batch: Batch) -> list[int]:
    """Return a checksum of the exact values of each row, without trailing zeros or the padding of its labels."""
    label_lengths = batch.lengths if batch.label_lengths is None else batch.label_lengths
    labels = list(batch.labels)
    if label_lengths is not None:
        labels = [row[:length] for row, length in zip(labels, label_lengths, strict=True)]
    arrays = [np.moveaxis(batch.features, batch.time_axis, 1), batch.lengths, batch.label_lengths]
    arrays += [batch.extras[name] for name in sorted(batch.extras)]
    return [
        zlib.crc32(b"|".join([item.tobytes().rstrip(b"\0") for item in row])) & _CHECKSUM_MASK
        for row in zip(labels, *(array for array in arrays if array is not None), strict=True)
    ]


def _create_row(batch: Batch | None, index: int) -> np.ndarray:
    """Return NaNs for an invalid example."""
    if batch is None or (digest := digest_batches([lambda: batch], index)) is None:
        return np.full(_COLUMN_COUNT, np.nan, np.float32)
    totals = np.zeros((2, 4))
    for name, (norm, sums) in digest.projections.items():
        totals[int(name != "features")] += [norm, *sums]
    row_checksum = _compute_row_checksums(batch)[0] if len(batch.labels) == 1 else np.nan
    return np.array([digest.checksum & _CHECKSUM_MASK, *totals.ravel(), row_checksum], np.float32)


def _digest_examples(dataset: FactoryDataset, indices: Sequence[int], epoch: int = 0) -> np.ndarray:
    def read_example(index: int) -> Batch | None:
        try:
            return dataset.read_example(index, epoch)
        except (ConfigError, DataError, NonFiniteError):  # it may still be valid as part of a microbatch
            return None

    return np.array([_create_row(read_example(index), index) for index in indices])


def create_example_table(open_dataset: Callable[[], FactoryDataset] | None, dataset: FactoryDataset) -> np.ndarray:
    return np.concatenate(map_blocks(_digest_examples, range(dataset.example_count), open_dataset, dataset))


class ExampleChecker:
    def __init__(self, dataset: FactoryDataset, table: np.ndarray, *, retries_reads: bool) -> None:
        self._dataset, self._table, self._retries_reads = dataset, table, retries_reads
        self._rows_by_schedule_id: dict[int, np.ndarray] = {}  # of the recent windows, in their own epochs
        self._switch_seconds = 0.0  # of a first read in epoch 0, since a data set may defer the work of `set_epoch`

    def read_microbatch(self, schedule_id: int, read_batch: Callable[[], Batch]) -> Batch:
        """Return the result of `read_batch`, unless one of its examples differs from the table after that call."""
        dataset, epoch = self._dataset, schedule_id // self._dataset.epoch_microbatches
        indices = dataset.list_indices(schedule_id)
        expected_rows = self._table[indices]
        try:
            batch = read_batch()
        except DataError:
            if not (self._retries_reads and dataset.can_read_first_epoch):
                raise
            self._compare_examples(indices, expected_rows, 0)  # waits for the end of a transient error
            batch = read_batch()
        # A collate function may sort its rows. Augmented rows need another read, with the table's seed.
        if not dataset.can_read_first_epoch or np.array_equal(
            np.sort(_compute_row_checksums(batch)), np.sort(expected_rows[:, -1])
        ):
            return batch
        if epoch and dataset.set_epoch_seconds is not None:
            if schedule_id not in self._rows_by_schedule_id:
                self._digest_window(schedule_id, epoch, dataset.set_epoch_seconds)
            self._compare_examples(indices, self._rows_by_schedule_id[schedule_id], epoch)
        else:
            self._compare_examples(indices, expected_rows, 0)
        return batch

    def _digest_window(self, first_id: int, epoch: int, set_epoch_seconds: float) -> None:
        """Digest the microbatches from `first_id` in `epoch`, and then compare their examples in epoch 0."""
        dataset, window = self._dataset, {}
        switch_seconds = max(set_epoch_seconds, self._switch_seconds)
        deadline = time.monotonic() + np.clip(_WINDOW_SET_EPOCH_RATIO * switch_seconds, *_WINDOW_SECONDS_RANGE)
        for schedule_id in range(first_id, (epoch + 1) * dataset.epoch_microbatches)[:_WINDOW_MICROBATCHES_MAX]:
            window[schedule_id] = _digest_examples(dataset, dataset.list_indices(schedule_id), epoch)
            if time.monotonic() >= deadline:
                break
        indices, started_at = [index for item in window for index in dataset.list_indices(item)], time.monotonic()
        self._compare_examples(indices[:1], self._table[indices[:1]], 0)
        self._switch_seconds = time.monotonic() - started_at
        self._compare_examples(indices[1:], self._table[indices[1:]], 0)
        self._rows_by_schedule_id = dict(list(self._rows_by_schedule_id.items())[-_WINDOW_MICROBATCHES_MAX:]) | window

    def _compare_examples(self, indices: list[int], expected_rows: np.ndarray, epoch: int) -> None:
        for index, expected in zip(indices, expected_rows[:, :-1], strict=True):
            if np.isnan(expected[0]):  # an invalid example may have been repaired
                continue
            actual = _create_row(read_valid_batch(partial(self._dataset.read_example, index, epoch)), index)[:-1]
            tolerances = [0, *(TOLERANCE * expected[1:].reshape(2, -1)[:, 0]).repeat(4)]
            if not (np.abs(actual - expected) <= tolerances).all():
                raise self._dataset.create_mismatch_error(index)
