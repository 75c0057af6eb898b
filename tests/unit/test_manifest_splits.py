"""A clip that its manifest marks as held out is never a training clip."""

import json

import pytest

from kinetic.data.prepare.manifests.formats import read_manifest
from kinetic.data.prepare.manifests.parsing import ReadOptions
from kinetic.errors import DataError

SEGMENTS = [{"start": 0, "end": 1, "label": "x"}]
CLIP = {"wav": "a.wav", "label": "x"}


def read_splits(path, text):
    path.with_name("a.wav").touch()
    path.write_text(text)
    return [clip.split for clip in read_manifest(path, ReadOptions(None, None, "utf-8")).clips]


@pytest.mark.parametrize("column", ["split", "subset"])
@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (["train_nodev", "train_no_dev", "train_dev"], ["train", "train", "validation"]),
        (["clean-train", "clean-test", "dev93", "eval92"], ["train", "test", "validation", "test"]),
        (["trainset", "TestSet", "held-out"], ["train", "test", "test"]),
        (["train_without_dev", "train_no_test", "train_wo_dev_and_test", "nb_no_test"], [*3 * ["train"], "test"]),
        (["train_val", "train+dev", "test_no_train_overlap"], ["train", "train", "test"]),
        (["not_train", "non-test", "train_dev_sp"], ["validation"]),
        (["", "other", "test"], ["test"]),  # the other rows are invalid
    ],
)
def test_any_word_of_a_split_name_holds_a_clip_out(tmp_path, column, values, expected):
    text = "\n".join([f"audio,label,{column}", *(f"a.wav,x,{value}" for value in values)])
    assert read_splits(tmp_path / "m.csv", text) == expected


@pytest.mark.parametrize(
    ("document", "expected"),
    [
        ([{"path": "a.wav", "subset": name, "segments": SEGMENTS} for name in ("train", "test")], ["train", "test"]),
        ({"train": {"test_1": CLIP}, "test": {"2": CLIP}}, ["train", "test"]),
        ({"train": {"data": [CLIP]}, "dev": {"data": [CLIP]}}, ["train", "validation"]),
        ({"train_1": CLIP, "test_1": CLIP}, [None, None]),
    ],
)
def test_split_of_a_recording_or_of_a_group_applies_to_its_clips(tmp_path, document, expected):
    assert read_splits(tmp_path / "m.json", json.dumps(document)) == expected


def test_name_of_two_splits_is_refused_beside_a_training_split(tmp_path):
    with pytest.raises(DataError, match=r"m\.csv:3: split is 'train_val', which names both"):
        read_splits(tmp_path / "m.csv", "audio,label,split\na.wav,x,train\na.wav,x,train_val")
