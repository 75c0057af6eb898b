"""Compare the training data that a process reads with the data on which its job was started."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import numpy as np

from kinetic.data.datasets import ShardDataset
from kinetic.data.digest import (
    DataDigest,
    Exclusion,
    count_changed_blocks,
    digest_arrays,
    digest_batches,
    digest_microbatches,
    find_invalid_examples,
    iterate_block_matches,
    matches_changed_blocks,
)
from kinetic.data.example_table import ExampleChecker, create_example_table
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.data.factory.measurement import cache_measurements, digest_measurements, read_measurements
from kinetic.data.factory.thread_limits import disable_thread_limit
from kinetic.data.sample import DataSample, sample_microbatches
from kinetic.data.settings import DataSettings
from kinetic.data.shuffle import compute_fingerprint
from kinetic.errors import ConfigError, KineticError
from kinetic.interfaces import Batch

_EXCLUSION_COUNT_MAX = 4096  # bounds the job record; with more, the blocks of invalid examples have no digest
_WORKER_READ_SECONDS_MAX = 10.0  # a longer epoch would make each restart of a worker an outage
_TIMED_MICROBATCH_COUNT = 16
_LATER_EPOCHS_TIMEOUT_SECONDS = 5.0  # reading them all would take three times as long as the job's own reads
_CHECK_INTERVAL_RATIO = 100  # a running worker's checks take at most 1% of its time


class VerifiedData(NamedTuple):
    digest: DataDigest | None
    exclusions: list[Exclusion]  # the invalid examples, which `digest` leaves out
    file_signature: str | None  # of the shard files that were read
    held_out_digest: DataDigest | None
    example_table_digest: str | None  # identifies a table in this machine's cache


def _stat_files(paths: Sequence[Path]) -> dict[int, tuple[int, int]]:
    """Return the size and the modification time by inode."""
    results = []
    for path in paths:
        with suppress(FileNotFoundError):  # a memory map outlasts its file
            results.append(path.stat())
    return {result.st_ino: (result.st_size, result.st_mtime_ns) for result in results}


def _has_short_epoch(dataset: FactoryDataset) -> bool:
    """Return whether a worker can read all data when it starts."""
    ids, started_at = range(dataset.epoch_microbatches)[:_TIMED_MICROBATCH_COUNT], time.monotonic()
    for microbatch_id in ids:
        with suppress(KineticError):
            dataset.read_microbatches(range(microbatch_id, microbatch_id + 1))
        if (time.monotonic() - started_at) * dataset.epoch_microbatches / len(ids) >= _WORKER_READ_SECONDS_MAX:
            return False
    return True


class DataVerifier:
    def __init__(self, dataset: ShardDataset | FactoryDataset, settings: DataSettings, expected: VerifiedData) -> None:
        self._dataset, self._settings, self._expected = dataset, settings, expected
        self._paths = dataset.list_training_files() if isinstance(dataset, ShardDataset) else []
        self._file_states, self._next_check_at = _stat_files(self._paths), 0.0
        self._file_signature = compute_fingerprint(self._file_states) if self._paths else None

    @property
    def has_verified_files(self) -> bool:
        return self._file_signature is not None and self._file_signature == self._expected.file_signature

    def verify_values(self, open_dataset: Callable[[], FactoryDataset], *, is_new_job: bool) -> VerifiedData:
        """Read all training data, compare it with the expected digest, and describe it as it is now."""
        if is_new_job and isinstance(self._dataset, FactoryDataset):
            self._dataset.reject_ambiguous_time_axis()
        compute_digest = partial(self._compute_digest, open_dataset=open_dataset, checks_purity=is_new_job)
        self._compare_digest(digest := compute_digest(self._expected.exclusions), open_dataset)
        if self._expected.exclusions:  # they may have been repaired
            digest = compute_digest([])
        exclusions = [] if all(digest) else self._find_exclusions(digest)
        digest = digest if all(digest) else compute_digest(exclusions)  # also after a transient error
        table_digest = self._write_example_table(open_dataset)
        if (
            is_new_job
            and isinstance(self._dataset, FactoryDataset)
            and self._dataset.reject_impure_microbatches(_LATER_EPOCHS_TIMEOUT_SECONDS)
            and _has_short_epoch(self._dataset)
            and count_changed_blocks(digest, self._compute_digest(exclusions))
        ):
            raise ConfigError(
                "reading later epochs changed the examples of epoch 0, so a microbatch could not be repeated after a "
                "failure. Copy a stored array before augmenting it in place"
            )
        return VerifiedData(digest, exclusions, self._file_signature, self._digest_held_out(), table_digest)

    def _write_example_table(self, open_dataset: Callable[[], FactoryDataset]) -> str | None:
        if not isinstance(dataset := self._dataset, FactoryDataset):
            return None
        cache_measurements(table := create_example_table(open_dataset, dataset))
        return digest_measurements(table)

    def _read_example_table(self) -> np.ndarray | None:
        key = self._expected.example_table_digest
        table = read_measurements(key) if key else None
        return table if table is not None and digest_measurements(table) == key else None

    def _digest_held_out(self) -> DataDigest:
        if isinstance(self._dataset, ShardDataset):
            return digest_arrays(self._dataset.list_held_out_files(), [])
        with suppress(KineticError):  # the evaluation reports it
            return [digest_batches(self._dataset.iterate_held_out_readers(), 0)]
        return [None]

    def is_held_out_untrained(
        self, layout_fingerprint: str | None, sample: DataSample, open_dataset: Callable[[], FactoryDataset]
    ) -> bool:
        """Return whether the held-out or the training split is unchanged, so that no example has moved between them."""
        dataset, expected = self._dataset, self._expected
        held_out = expected.held_out_digest
        if held_out and all(held_out) and not count_changed_blocks(held_out, self._digest_held_out()):
            return True
        if layout_fingerprint not in (None, dataset.layout_fingerprint):
            return False
        if not sample.is_close(sample_microbatches(dataset, dataset.epoch_microbatches)):
            return False
        if not expected.digest or self.has_verified_files:
            return True
        return not self._count_changed_blocks(self._compute_digest(expected.exclusions, open_dataset), open_dataset)

    def verify_worker(self, layout_fingerprint: str | None, sample: DataSample) -> None:
        """Check a data set that a worker has opened after its machine verified the data, and watch its shard files."""
        dataset, verifies_values = self._dataset, self._settings.verify_values
        if layout_fingerprint not in (None, dataset.layout_fingerprint):
            raise self._create_worker_error()
        actual = sample_microbatches(dataset, dataset.epoch_microbatches)
        if not (all(sample.list_matches(actual)) if verifies_values else sample.is_close(actual)):
            raise self._create_worker_error()
        if isinstance(dataset, ShardDataset):
            dataset.check_files = self._check_files
            if not self.has_verified_files:
                self._verify_worker_values()
        elif self._expected.digest:
            self._watch_examples(dataset, self._expected.digest)

    def _watch_examples(self, dataset: FactoryDataset, digest: DataDigest) -> None:
        if (table := self._read_example_table()) is None:
            table = create_example_table(None, dataset)  # valid if `digest` matches afterwards
        elif not _has_short_epoch(dataset):
            dataset.read_checked = ExampleChecker(dataset, table, retries_reads=True).read_microbatch
            return
        self._verify_worker_values()
        checker = ExampleChecker(dataset, table, retries_reads=False)
        matches = iterate_block_matches(dataset, self._expected.exclusions, digest)

        def read_checked(schedule_id: int, read_batch: Callable[[], Batch]) -> Batch:
            self._compare_due_block(dataset, matches)
            return checker.read_microbatch(schedule_id, read_batch)

        dataset.read_checked = read_checked

    def _compare_due_block(self, dataset: FactoryDataset, matches: Iterator[bool]) -> None:
        """A block has other seeds than the table, so its augmentation may read other files."""
        if dataset.can_read_first_epoch and (started_at := time.monotonic()) >= self._next_check_at:
            read_checked, dataset.read_checked = dataset.read_checked, None
            try:
                if not next(matches, True):
                    raise self._create_worker_error()
            finally:
                dataset.read_checked = read_checked
                self._next_check_at = started_at + _CHECK_INTERVAL_RATIO * (time.monotonic() - started_at)

    def _check_files(self) -> None:
        """A memory map shows an edit in place, but not a replaced file. The checks take at most 1% of the time."""
        if (started_at := time.monotonic()) < self._next_check_at:
            return
        states = _stat_files(self._paths)
        self._next_check_at = started_at + _CHECK_INTERVAL_RATIO * (time.monotonic() - started_at)
        if any(self._file_states.get(inode, state) != state for inode, state in states.items()):
            self._verify_worker_values()
            self._file_states = states

    def _verify_worker_values(self) -> None:
        expected = self._expected
        if expected.digest and count_changed_blocks(expected.digest, self._compute_digest(expected.exclusions)):
            self._next_check_at = 0.0
            raise self._create_worker_error()

    def _create_worker_error(self) -> ConfigError:
        if isinstance(self._dataset, FactoryDataset):
            return self._dataset.create_mismatch_error()
        return ConfigError(
            f"the data at {self._settings.path} differs from the data with which the job started; restore it and resume"
        )

    def _compute_digest(
        self,
        exclusions: list[Exclusion],
        open_dataset: Callable[[], FactoryDataset] | None = None,
        *,
        checks_purity: bool = False,
    ) -> DataDigest:
        if isinstance(self._dataset, ShardDataset):
            return digest_arrays(self._paths, exclusions)
        _ = self._dataset.fingerprint  # calls the factory, which must not count as reading time
        return digest_microbatches(
            open_dataset, self._dataset, exclusions, self._expected.digest, checks_purity=checks_purity
        )

    def _count_changed_blocks(self, digest: DataDigest, open_dataset: Callable[[], FactoryDataset]) -> int:
        expected = self._expected.digest or digest
        if (block_count := count_changed_blocks(expected, digest)) and isinstance(self._dataset, FactoryDataset):
            with disable_thread_limit(), suppress(KineticError):
                if matches_changed_blocks(open_dataset(), self._expected.exclusions, expected, digest):
                    return 0
        return block_count

    def _compare_digest(self, digest: DataDigest, open_dataset: Callable[[], FactoryDataset]) -> None:
        if block_count := self._count_changed_blocks(digest, open_dataset):
            raise ConfigError(
                f"the data at {self._settings.path or self._settings.factory} differs from the data that was trained "
                f"on, in {block_count} of {len(digest)} blocks. To continue with these edits, set "
                "data.verify_values = false."
            )

    def _find_exclusions(self, digest: DataDigest) -> list[Exclusion]:
        if isinstance(self._dataset, ShardDataset):
            found = self._dataset.find_invalid_rows()
        else:
            found = find_invalid_examples(self._dataset, digest)
        exclusions = list(islice(found, _EXCLUSION_COUNT_MAX + 1))
        return exclusions if len(exclusions) <= _EXCLUSION_COUNT_MAX else []
