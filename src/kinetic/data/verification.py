"""Compare all training data with the data on which a job was started. Only its start and its resumes do that."""

from contextlib import suppress
from itertools import islice
from typing import NamedTuple

from kinetic.data.datasets import ShardDataset
from kinetic.data.digest import (
    BlockMapper,
    DataDigest,
    Exclusion,
    count_changed_blocks,
    digest_arrays,
    digest_batches,
    digest_microbatches,
    find_invalid_examples,
)
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.data.sample import DataSample, sample_microbatches
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError, KineticError

_EXCLUSION_COUNT_MAX = 4096  # bounds the job record; with more, the blocks of invalid examples have no digest


class VerifiedData(NamedTuple):
    digest: DataDigest | None
    exclusions: list[Exclusion]  # the invalid examples, which `digest` leaves out
    held_out_digest: DataDigest | None


class DataVerifier:
    def __init__(
        self,
        dataset: ShardDataset | FactoryDataset,
        settings: DataSettings,
        expected: VerifiedData,
        map_blocks: BlockMapper,
    ) -> None:
        self._dataset, self._settings, self._expected, self._map_blocks = dataset, settings, expected, map_blocks

    def verify_values(self) -> VerifiedData:
        """Read all training data, compare it with the expected digest, and describe it as it is now."""
        digest = self._compute_digest(self._expected.exclusions)
        if block_count := count_changed_blocks(self._expected.digest or digest, digest):
            cause = " An augmentation with an unseeded generator has the same effect." if self._settings.factory else ""
            raise ConfigError(
                f"the data at {self._settings.path or self._settings.factory} differs from the data that was trained "
                f"on, in {block_count} of {len(digest)} blocks.{cause} To continue with these edits, set "
                "data.verify_values = false."
            )
        if self._expected.exclusions:  # they may have been repaired
            digest = self._compute_digest([])
        exclusions = [] if all(digest) else self._find_exclusions(digest)
        digest = digest if all(digest) else self._compute_digest(exclusions)  # also after a transient error
        return VerifiedData(digest, exclusions, self._digest_held_out())

    def is_held_out_untrained(self, layout_fingerprint: str | None, sample: DataSample) -> bool:
        """Return whether the held-out or the training split is unchanged, so that no example has moved between them."""
        dataset, (digest, exclusions, held_out) = self._dataset, self._expected
        if held_out and all(held_out) and not count_changed_blocks(held_out, self._digest_held_out()):
            return True
        if layout_fingerprint not in (None, dataset.layout_fingerprint):
            return False
        if not sample.is_close(sample_microbatches(dataset, dataset.epoch_microbatches)):
            return False
        return not (digest and count_changed_blocks(digest, self._compute_digest(exclusions)))

    def _digest_held_out(self) -> DataDigest:
        if isinstance(self._dataset, ShardDataset):
            return digest_arrays(self._dataset.list_held_out_files(), [])
        with suppress(KineticError):  # the evaluation reports it
            return [digest_batches(self._dataset.iterate_held_out_readers(), 0)]
        return [None]

    def _compute_digest(self, exclusions: list[Exclusion]) -> DataDigest:
        if isinstance(self._dataset, ShardDataset):
            return digest_arrays(self._dataset.list_training_files(), exclusions)
        if self._dataset.is_unindexed:
            return []
        _ = self._dataset.fingerprint  # calls the factory, which must not count as reading time
        return digest_microbatches(self._dataset, self._map_blocks, exclusions, self._expected.digest)

    def _find_exclusions(self, digest: DataDigest) -> list[Exclusion]:
        if isinstance(self._dataset, ShardDataset):
            found = self._dataset.find_invalid_rows()
        else:
            found = find_invalid_examples(self._dataset, digest)
        exclusions = list(islice(found, _EXCLUSION_COUNT_MAX + 1))
        return exclusions if len(exclusions) <= _EXCLUSION_COUNT_MAX else []
