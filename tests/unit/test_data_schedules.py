"""The mapping of microbatch ids to examples."""

import numpy as np
import pytest

from kinetic.data.schedules import ShuffledSchedule
from kinetic.data.shuffle import Permutation


@pytest.mark.parametrize("batch_microbatches", [1, 7, 100])
def test_shuffled_batches_follow_each_epochs_permutation_across_its_cached_blocks(batch_microbatches):
    schedule = ShuffledSchedule(20_050, 20_050, 100, 3)
    expected = np.concatenate([Permutation(20_050, "train", 3, epoch).map_range(0, 20_050) for epoch in range(3)])
    schedule.map_ids(range(1)).fill(0)  # A caller may modify its result.
    starts = range(0, 500, batch_microbatches)
    actual = np.concatenate([schedule.map_ids(range(start, start + batch_microbatches)) for start in starts])
    np.testing.assert_array_equal(actual, expected[: len(actual)])
