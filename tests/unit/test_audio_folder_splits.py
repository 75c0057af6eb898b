"""An AudioFolder's directories are its splits, as they are for `datasets`."""

import numpy as np
import pytest
import soundfile

from kinetic.data.prepare.manifests.formats import read_manifest
from kinetic.data.prepare.manifests.parsing import ReadOptions
from kinetic.data.prepare.splits import split_clips
from kinetic.errors import DataError


def read_clips(root, directories):
    for directory in directories:
        (root / directory).mkdir(parents=True)
        soundfile.write(root / directory / "test.wav", np.zeros(800), 8000)
    (root / "metadata.csv").write_text("file_name,label\n" + "".join(f"{name}/test.wav,a\n" for name in directories))
    return read_manifest(root, ReadOptions(None, None, "utf-8-sig")).clips


@pytest.mark.parametrize(
    ("directories", "expected"),
    [
        (["data/train", "data/test"], ["train", "test"]),
        (["train/car", "dev-clean/train", "test/car"], ["train", "validation", "test"]),
        (["car", "train"], [None, None]),
    ],
)
def test_directories_name_the_splits(tmp_path, directories, expected):
    assert [clip.split for clip in read_clips(tmp_path, directories)] == expected


def test_clip_outside_the_split_directories_is_refused(tmp_path):
    with pytest.raises(DataError, match=r"metadata\.csv:4: split is missing"):
        split_clips(read_clips(tmp_path, ["train", "test", "other"]), [], 0.1, 0)


@pytest.mark.parametrize(
    ("names", "expected"),
    [(["train_0", "test-0"], ["train", "test"]), (["train_horn", "test_tone", "dog"], [None, None, None])],
)
def test_file_names_give_the_splits_if_all_have_one(tmp_path, names, expected):
    for name in names:
        soundfile.write(tmp_path / f"{name}.wav", np.zeros(800), 8000)
    (tmp_path / "metadata.csv").write_text("file_name,label\n" + "".join(f"{name}.wav,a\n" for name in names))
    assert [clip.split for clip in read_manifest(tmp_path, ReadOptions(None, None, "utf-8-sig")).clips] == expected
