"""A first-stage worker's comparisons of its data with the job's sample: at its start, and while it trains."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from kinetic.data.datasets import ShardDataset
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.data.factory.purity import require_repeatable
from kinetic.data.factory.reader import retry_read
from kinetic.data.sample import DataSample, create_mismatch_error, sample_microbatches, summarize_batch
from kinetic.data.settings import DataSettings
from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import Batch

_ELAPSED_TIME_RATIO = 100  # checks take at most 1% of a worker's time,
_LOADING_TIME_RATIO = 25  # and at most 4% of the time that it spends on loading


def require_same_sample(settings: DataSettings, expected: DataSample, actual: DataSample) -> None:
    if not (all(expected.list_matches(actual)) if settings.verify_values else expected.is_close(actual)):
        raise create_mismatch_error(settings)


class DataWatcher:
    def __init__(self, dataset: ShardDataset | FactoryDataset, settings: DataSettings, sample: DataSample) -> None:
        self._dataset, self._settings, self._sample = dataset, settings, sample
        self._check_count, self._is_checking = 0, False
        self._next_check_at = self._remaining_loading_seconds = 0.0

    def start_watching(self, layout_fingerprint: str | None) -> None:
        dataset, settings = self._dataset, self._settings
        if layout_fingerprint not in (None, dataset.layout_fingerprint):
            raise create_mismatch_error(settings)
        require_same_sample(settings, self._sample, sample_microbatches(dataset, dataset.epoch_microbatches))
        # A job of mapping version 1 may have a `set_epoch` that cannot return to epoch 0.
        has_set_epoch = isinstance(dataset, FactoryDataset) and dataset.has_set_epoch
        is_watched = settings.verify_values and not (has_set_epoch and settings.mapping_version == 1)
        dataset.watch_read = self._watch_read if is_watched else lambda _, read_batch: retry_read(read_batch)

    def _watch_read(self, microbatch_id: int, read_batch: Callable[[], Batch]) -> Batch:
        if self._is_checking:
            return read_batch()
        started_at = time.monotonic()
        batch = retry_read(read_batch)
        ended_at = time.monotonic()
        self._remaining_loading_seconds -= ended_at - started_at
        if self._remaining_loading_seconds <= 0 and ended_at >= self._next_check_at:
            self._is_checking = True
            try:
                self._check_next_microbatch(microbatch_id, batch)
            finally:
                self._is_checking = False
            seconds = time.monotonic() - ended_at
            self._next_check_at = ended_at + _ELAPSED_TIME_RATIO * seconds
            self._remaining_loading_seconds = _LOADING_TIME_RATIO * seconds
        return batch

    def _check_next_microbatch(self, microbatch_id: int, batch: Batch) -> None:
        """Compare one microbatch of the sample, and then repeat `batch`. That also restores and checks its epoch."""
        dataset, summaries = self._dataset, self._sample.summaries
        self._check_count = (self._check_count or microbatch_id) + 1  # Replicas start at different indices.
        index = self._check_count % len(summaries)
        with suppress(DataError, NonFiniteError):  # the pass that trains on it reports it
            actual = summarize_batch(dataset.read_microbatches(range(index, index + 1)))
            if (expected := summaries[index]) and not expected.is_close(actual):
                raise create_mismatch_error(self._settings)
        if isinstance(dataset, FactoryDataset):
            epoch = dataset.get_epoch(microbatch_id) if dataset.has_set_epoch else None
            with suppress(DataError, NonFiniteError):
                require_repeatable(partial(dataset.read_microbatch, microbatch_id), batch, epoch=epoch)
