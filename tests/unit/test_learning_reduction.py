"""Sums of encoded sums."""

import numpy as np
import pytest

from kinetic.backends.pytorch.passes.reduction import PytorchReducer
from kinetic.backends.pytorch.passes.side_sums import SideSums, SkippedClips
from kinetic.learning import sums as sums_module
from kinetic.learning.reduction import FlatReducer
from tests.learning_support import decode_sums


def encode_sums(vector, row_count, wire_dtype, trailer=b""):
    statistics = sums_module.Statistics(
        *(row_count * factor for factor in range(len(sums_module.Statistics._fields), 0, -1))
    )
    return sums_module.encode_sums(np.array(vector if row_count else [], np.float32), statistics, wire_dtype, trailer)


def reduce_sums(reducer, sums):
    return reducer.merge_sums(sums, is_feedback=False)


@pytest.mark.parametrize("wire_dtype", ["bfloat16", "float32"])
@pytest.mark.parametrize("size", [0, 1, 7, 1001])
@pytest.mark.parametrize("row_counts", [[3], [0, 3, 5, 0, 2]])
def test_vectors_and_statistics_are_summed(wire_dtype, size, row_counts):
    vectors = np.random.default_rng(0).integers(-40, 40, (len(row_counts), size))  # their sums are exact in bfloat16
    sums = [encode_sums(vector, count, wire_dtype) for vector, count in zip(vectors, row_counts, strict=True)]
    vector, statistics = decode_sums(reduce_sums(FlatReducer(wire_dtype), sums))
    assert vector.tolist() == vectors[np.nonzero(row_counts)].sum(axis=0).tolist()
    assert list(statistics) == [
        sum(row_counts) * factor for factor in range(len(sums_module.Statistics._fields), 0, -1)
    ]


@pytest.mark.parametrize("wire_dtype", ["bfloat16", "float32"])
@pytest.mark.parametrize("size", [1, 32, 1001])
def test_sums_that_are_merged_in_chunks_equal_those_merged_whole(wire_dtype, size):
    reducer, side_sums = PytorchReducer(wire_dtype), SideSums()
    side_sums.ids = [5]
    vectors = np.random.default_rng(0).standard_normal((3, size))
    sums = [encode_sums(vector, 3, wire_dtype, side_sums.encode_sums()) for vector in vectors]
    terms = zip(*(reducer.split_sum(item, 64) for item in sums), strict=True)
    chunks = [reducer.merge_chunks(index, list(map(bytes, items))) for index, items in enumerate(terms)]
    assert bytes(reducer.join_sum(chunks)) == bytes(reduce_sums(reducer, sums))
    assert bytes(reducer.join_weights(reducer.split_weights(sums[0], 64))) == bytes(sums[0])


def test_sum_without_a_vector_or_of_another_dtype_is_not_split():
    reducer = FlatReducer("bfloat16")
    assert not reducer.split_sum(encode_sums([], 0, "bfloat16"), 64)
    assert not reducer.split_sum(encode_sums(range(100), 1, "float32"), 64)


def test_bfloat16_sum_is_rounded_once():
    sums = [encode_sums([value], 1, "bfloat16") for value in (256, 0.5, 0.5, 0.5, 0.5)]
    assert decode_sums(reduce_sums(FlatReducer("bfloat16"), sums))[0].tolist() == [258]


def test_pytorch_side_sums_count_once():
    buffers = [{"mean": (1, np.array([1.0, 2.0]))}, {"mean": (2, np.array([4.0, 8.0])), "count": (1, np.array([3.0]))}]
    sums = []
    for factor, item in enumerate(buffers, 1):
        side_sums = SideSums()
        side_sums.buffers, side_sums.skipped = item, SkippedClips(1, [f"clip {factor}"])
        sums.append(encode_sums(np.arange(9) * factor, 4, "bfloat16", side_sums.encode_sums()))
    result, total = reduce_sums(PytorchReducer("bfloat16"), sums), SideSums()
    total.add_encoded(sums_module.view_sums(result).trailer)
    assert decode_sums(result)[0].tolist() == list(range(0, 27, 3))
    summed_buffers = {name: (count, values.tolist()) for name, (count, values) in total.buffers.items()}
    assert summed_buffers == {"mean": (3, [5.0, 10.0]), "count": (1, [3.0])}
    assert total.skipped == SkippedClips(2, ["clip 1", "clip 2"])
