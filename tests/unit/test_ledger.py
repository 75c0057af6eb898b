import pytest
from pyroaring import BitMap

from kinetic.protocol.ledger import decode_ids, encode_ids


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
