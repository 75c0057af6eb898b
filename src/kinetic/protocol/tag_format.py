"""The stored form of a block's version tags, which are most of a deep chain's step records (journal/audit.md).

A batch meets about the same step at each stage as at the one before, so the differences take one or two bits each.
"""

import zlib
from collections.abc import Sequence
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray


class TagMatrix(NamedTuple):
    """Both arrays have the shape (stages, batches). `terms` has one column if that holds for all batches."""

    terms: NDArray[np.uint32]
    steps: NDArray[np.uint32]


class PackedTags(Struct, array_like=True):
    terms: bytes
    first_steps: bytes  # each batch's step at the first of the stages
    difference_type: Literal["<i1", "<i4"]
    differences: bytes  # from each stage's steps to the next one's, modulo 2**32, Huffman-coded


def parse_tags(tags: Sequence[bytes]) -> TagMatrix:
    """`tags` has the same number of `TAG` values for each batch."""
    terms, steps = np.frombuffer(b"".join(tags), "<u4").reshape(len(tags), -1, 2).T
    return TagMatrix(terms[:, :1] if (terms == terms[:, :1]).all() else terms, steps)


def serialize_tags(matrix: TagMatrix) -> list[bytes]:
    return [row.tobytes() for row in np.stack(np.broadcast_arrays(matrix.terms.T, matrix.steps.T), axis=2)]


def pack_tags(matrix: TagMatrix) -> PackedTags:
    differences = (matrix.steps[1:] - matrix.steps[:-1]).view("<i4")
    narrow_differences = differences.astype("<i1")
    is_narrow = (narrow_differences == differences).all()
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    data = compressor.compress((narrow_differences if is_narrow else differences).tobytes()) + compressor.flush()
    return PackedTags(matrix.terms.tobytes(), matrix.steps[0].tobytes(), "<i1" if is_narrow else "<i4", data)


def unpack_tags(packed: PackedTags) -> TagMatrix:
    first_steps = np.frombuffer(packed.first_steps, "<u4")
    differences = np.frombuffer(zlib.decompress(packed.differences), packed.difference_type)
    values = np.concatenate([first_steps, differences], dtype="<u4", casting="unsafe").reshape(-1, len(first_steps))
    return TagMatrix(np.frombuffer(packed.terms, "<u4").reshape(len(values), -1), values.cumsum(axis=0, dtype="<u4"))
