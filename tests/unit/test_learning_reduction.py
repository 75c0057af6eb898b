"""Sums of encoded terms."""

import numpy as np
import pytest

from kinetic.backends.pytorch.reduction import PytorchReducer
from kinetic.backends.pytorch.side_terms import SideTerms, SkippedClips
from kinetic.learning import terms as terms_module
from kinetic.learning.reduction import FlatReducer
from tests.learning_support import decode_terms


def encode_terms(vector, row_count, wire_dtype, trailer=b""):
    statistics = terms_module.Statistics(*(row_count * factor for factor in range(7, 0, -1)))
    return terms_module.encode_terms(np.array(vector if row_count else [], np.float32), statistics, wire_dtype, trailer)


def reduce_terms(reducer, terms):
    return reducer.sum_terms(terms, is_feedback=False)


@pytest.mark.parametrize("wire_dtype", ["bfloat16", "float32"])
@pytest.mark.parametrize("size", [0, 1, 7, 1001])
@pytest.mark.parametrize("row_counts", [[3], [0, 3, 5, 0, 2]])
def test_vectors_and_statistics_are_summed(wire_dtype, size, row_counts):
    vectors = np.random.default_rng(0).integers(-40, 40, (len(row_counts), size))  # their sums are exact in bfloat16
    terms = [encode_terms(vector, count, wire_dtype) for vector, count in zip(vectors, row_counts, strict=True)]
    vector, statistics = decode_terms(reduce_terms(FlatReducer(wire_dtype), terms))
    assert vector.tolist() == vectors[np.nonzero(row_counts)].sum(axis=0).tolist()
    assert list(statistics) == [sum(row_counts) * factor for factor in range(7, 0, -1)]


def test_bfloat16_sum_is_rounded_once():
    terms = [encode_terms([value], 1, "bfloat16") for value in (256, 0.5, 0.5, 0.5, 0.5)]
    assert decode_terms(reduce_terms(FlatReducer("bfloat16"), terms))[0].tolist() == [258]


def test_pytorch_side_terms_count_once():
    buffers = [{"mean": (1, np.array([1.0, 2.0]))}, {"mean": (2, np.array([4.0, 8.0])), "count": (1, np.array([3.0]))}]
    terms = []
    for factor, item in enumerate(buffers, 1):
        side_terms = SideTerms()
        side_terms.buffers, side_terms.skipped = item, SkippedClips(1, [f"clip {factor}"])
        terms.append(encode_terms(np.arange(9) * factor, 4, "bfloat16", side_terms.encode_terms()))
    result, total = reduce_terms(PytorchReducer("bfloat16"), terms), SideTerms()
    total.add_encoded(terms_module.view_terms(result).trailer)
    assert decode_terms(result)[0].tolist() == list(range(0, 27, 3))
    summed_buffers = {name: (count, values.tolist()) for name, (count, values) in total.buffers.items()}
    assert summed_buffers == {"mean": (3, [5.0, 10.0]), "count": (1, [3.0])}
    assert total.skipped == SkippedClips(2, ["clip 1", "clip 2"])
