import random
from itertools import count

import pytest
from pyroaring import BitMap

from kinetic.protocol.ledger import Ledger, contains_prefix, decode_ids, encode_ids


@pytest.mark.parametrize("prefix_count", [0, 7, 2**20 - 1, 2**20, 2**20 + 1, 345_600_000, 2**31])
@pytest.mark.parametrize("offsets", [[], [1, 2, 9, 70_000]])
def test_encoded_size_is_independent_of_the_prefix(prefix_count, offsets):
    ids = BitMap(range(prefix_count)) | BitMap(prefix_count + offset for offset in offsets)
    expected, data = ids.copy(), encode_ids(ids)
    assert len(data) < 300
    assert not decode_ids(data) ^ expected and not ids ^ expected


def test_ledger_of_format_version_3_is_decoded():
    ids = BitMap(range(5_000_000)) | BitMap([6_000_000])
    assert not decode_ids(ids.serialize()) ^ ids


@pytest.mark.parametrize("first_index", [0, 2**20 - 40, 345_600_000])
@pytest.mark.parametrize("seed", range(3))
def test_ledger_matches_a_bitmap(first_index, seed):
    generator, expected = random.Random(seed), BitMap(range(first_index))
    ledger = Ledger(expected.serialize())
    for start in range(first_index, first_index + 100, 2):
        added, batches = (BitMap(generator.sample(range(max(0, start - 8), start + 8), 3)) for _ in range(2))
        if start % 3 == 0:
            ledger |= added
        elif start % 3 == 1:
            added.add_range(0, max(0, start - 9))
            ledger |= Ledger(encode_ids(added))
        else:
            added = BitMap(range(max(0, start - 5)))
            ledger.add_prefix(len(added))
        expected |= added
        assert not ledger.expand_ids() ^ expected and not decode_ids(encode_ids(ledger)) ^ expected
        assert len(ledger) == len(expected) and (not expected or ledger.max() == expected.max())
        assert ledger.intersect(batches) == expected.intersect(batches)
        assert list(ledger.select_missing(batches)) == [batch for batch in batches if batch not in expected]
        for index in (0, *batches):
            assert (index in ledger) == (index in expected)
            assert ledger.contains_prefix(index) == contains_prefix(expected, index)
        for index in batches:
            assert ledger.find_missing_id(index) == next(item for item in count(index) if item not in expected)


def test_size_of_a_ledger_in_memory_is_independent_of_its_prefix():
    ledger = Ledger(encode_ids(BitMap(range(345_600_000))))
    ledger |= BitMap([7, 345_600_000, 345_600_002])
    assert (ledger.prefix_count, list(ledger._later_ids)) == (345_600_001, [345_600_002])
