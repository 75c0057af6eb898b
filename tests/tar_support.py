"""WebDataset shards in which every feature of sample i's first frame is i."""

import io
import tarfile

import numpy as np

SHARD_SAMPLES = 50


def write_shard(path, members, tar_format=tarfile.PAX_FORMAT):
    """`members` has names with their bytes, or with None for a directory."""
    with tarfile.open(path, "w", format=tar_format) as archive:
        for name, data in members:
            member = tarfile.TarInfo(name)
            member.mtime, member.size = 1.5, len(data or b"")  # The fraction needs an extended header.
            member.type = tarfile.DIRTYPE if data is None else tarfile.REGTYPE
            archive.addfile(member, io.BytesIO(data or b""))


def write_shards(directory, sample_count, long_number=None):
    for shard, first in enumerate(range(0, sample_count, SHARD_SAMPLES)):
        members = []
        for number in range(first, min(first + SHARD_SAMPLES, sample_count)):
            features = np.zeros((1000 if number == long_number else 20 + number % 7 * 9, 64), np.float32)
            features[0], features[1:, number % 4] = number, 1
            np.save(file := io.BytesIO(), features)
            members += [(f"{number:06d}.npy", file.getvalue()), (f"{number:06d}.txt", str(number % 4).encode())]
        write_shard(directory / f"{shard:03d}.tar", members)


def decode_sample(sample):
    features = np.load(io.BytesIO(sample["npy"]))
    return features, np.full(len(features), int(sample["txt"]))
