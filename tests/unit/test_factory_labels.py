"""The meaning of a factory's labels does not depend on one example or on one microbatch."""

import collections
import random
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from kinetic.config import load_config
from kinetic.data import Corpus
from kinetic.errors import ConfigError, DataError
from kinetic.runtime.evaluation import create_initial_parameters, evaluate_model
from kinetic.runtime.registration import resolve_job
from tests.unit import test_data_factory
from tests.unit.test_data_factory import EpochExamples, read_all, torch

open_corpus = test_data_factory.open_corpus


def collate_clips(examples):
    features, targets = (
        test_data_factory.pad_tensors(list(map(torch.tensor, arrays))) for arrays in zip(*examples, strict=True)
    )
    return features, targets, [len(item) for item, _ in examples]


@pytest.mark.parametrize("collate", [None, collate_clips])
def test_one_float_for_each_frame_is_a_frame_target(open_corpus, collate):
    examples = [(np.arange(time)[:, None] * [1.0, 1.0], np.arange(time) / 2) for time in (20, 21, 40)]
    dataset = open_corpus(Corpus(examples, examples, collate=collate))
    assert dataset.class_count == 1
    for batch in [*read_all(dataset), *dataset.iterate_validation()]:
        assert np.array_equal(batch.labels, batch.features[..., :1] / 2)


@pytest.mark.parametrize("float_indices", [range(1, 40, 2), [1]])
def test_whole_targets_may_be_integers(open_corpus, float_indices):
    examples = [(np.ones(2), 3.5 if index in float_indices else 3) for index in range(40)]
    dataset = open_corpus(Corpus(examples, examples), microbatch_frames=1)
    assert dataset.class_count == 1
    assert {(batch.labels.dtype.kind, batch.labels.shape) for batch in read_all(dataset)} == {("f", (1, 1))}


def test_empty_transcript_may_be_alone_in_its_microbatch(open_corpus):
    examples = [(np.ones((9, 2)), [1, 2]), (np.ones((30, 2)), [])]
    assert sorted(batch.label_lengths[0] for batch in read_all(open_corpus(Corpus(examples, examples)))) == [0, 2]


def test_one_clip_with_a_missing_frame_label_does_not_select_transcripts(open_corpus):
    examples = [(np.ones((9, 2)), [1] * (9 if index else 8)) for index in range(8)]
    dataset = open_corpus(Corpus(examples, examples[1:]), microbatch_frames=9)
    with pytest.raises(DataError, match=r"train\[0\].*expected one for each frame"):
        read_all(dataset)


def test_named_tuple_is_read_by_its_names(open_corpus):
    result = collections.namedtuple("Result", "features labels label_lengths")(np.ones((1, 9, 2)), [[1, 2, 0]], [2])
    batch = open_corpus(Corpus([0], [0], collate=lambda _: result)).read_microbatches(range(1))
    assert (batch.lengths.tolist(), batch.label_lengths.tolist()) == ([9], [2])


def test_set_epoch_reaches_every_part_of_a_long_concatenation(open_corpus):
    parts = torch.utils.data.ConcatDataset([EpochExamples(1) for _ in range(300)])
    dataset = open_corpus(Corpus(parts, EpochExamples(1)), microbatch_frames=300)
    assert (dataset.read_microbatches(range(2, 3)).features[:, 1] == 2).all()


def build_channel_first_corpus():
    return Corpus(*2 * [[(np.ones((4, 10), "f"), np.ones((10, 1), "f"))]])


class ChannelFirstEncoder(torch.nn.Conv1d):
    def forward(self, features, lengths):
        return super().forward(features).transpose(1, 2)


def build_channel_first_model():
    return [ChannelFirstEncoder(4, 3, 1), torch.nn.Linear(3, 1)]


def test_features_of_one_shape_whose_last_axis_fits_the_labels_need_time_axis():
    settings = [
        f"data.factory={__name__}:build_channel_first_corpus",
        f"model.factory={__name__}:build_channel_first_model",
    ]
    assert resolve_job(load_config(None, [*settings, "data.time_axis=-1"]), [], None, None)
    with pytest.raises(ConfigError, match=r"set data\.time_axis"):
        resolve_job(load_config(None, settings), [], None, None)


def write_shards(directory, seed, labels):
    for split in ("train", "validation"):
        (directory / split).mkdir(parents=True, exist_ok=True)
        np.save(directory / split / "0000.features.npy", np.random.default_rng(seed).random((len(labels), 4), "f"))
        np.save(directory / split / "0000.labels.npy", labels)
    return directory


@pytest.fixture
def evaluate_shards(tmp_path):
    config = load_config(None, ["model.stages=2", f"data.path={write_shards(tmp_path, 0, np.arange(999) % 2)}"])
    job = resolve_job(config, [], None, None)
    parameters = create_initial_parameters(job.config, [], job.model_profile)
    return lambda directory=None: evaluate_model(job, parameters, directory)


def test_evaluation_refuses_another_split_unless_it_is_named(evaluate_shards, tmp_path):
    assert evaluate_shards()["loss"] > 0
    write_shards(tmp_path, 1, np.arange(999) % 2)
    with pytest.raises(ConfigError, match="may have been trained on"):
        evaluate_shards()
    assert evaluate_shards(tmp_path)["loss"] > 0


def test_evaluation_refuses_another_label_type(evaluate_shards, tmp_path):
    with pytest.raises(DataError, match="are for regression, but the model was trained for classification"):
        evaluate_shards(write_shards(tmp_path / "other", 0, np.eye(2)[np.arange(999) % 2]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 80: clips of one length count as one frame each")
def test_clips_of_one_length_fill_a_microbatch_by_their_frames(open_corpus):
    examples = [(np.ones((50 if index == 1 else 100, 2)), index % 2) for index in range(64)]
    assert (
        max(len(batch.labels) for batch in read_all(open_corpus(Corpus(examples, examples), microbatch_frames=1000)))
        < 12
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 85: a lazy CutSet that shrinks repeats cuts")
def test_shrinking_cut_set_repeats_no_cut(open_corpus, tmp_path):
    lhotse = pytest.importorskip("lhotse")
    lhotse.CutSet([lhotse.MonoCut(str(index), 0, 1, 0) for index in range(40)]).to_file(tmp_path / "cuts.jsonl")
    cuts = lhotse.load_manifest_lazy(tmp_path / "cuts.jsonl")
    train = cuts.filter(lambda _: random.random() < 0.5)
    corpus = Corpus(train, cuts, collate=lambda items: ([[float(cut.id)] for cut in items], [0] * len(items)))
    count = (dataset := open_corpus(corpus, microbatch_frames=100)).epoch_microbatches
    for epoch in range(8):
        ids = dataset.read_microbatches(range(epoch * count, (epoch + 1) * count)).features
        assert len(np.unique(ids)) == len(ids)


@pytest.mark.xfail(strict=True, raises=DataError, reason="bug 90: a data set is read in other threads than its own")
def test_data_set_in_sqlite_is_read_from_any_thread(open_corpus):
    def build_corpus():
        connection = sqlite3.connect(":memory:")
        return Corpus([0], [0], collate=lambda items: (connection.execute("select 0.5").fetchall(), items))

    with ThreadPoolExecutor(1) as executor:
        assert executor.submit(read_all, open_corpus(build_corpus)).result()[0].features == 0.5


@pytest.mark.xfail(strict=True, raises=DataError, reason="bug 97: frame classes at another rate may not include 0")
def test_frame_classes_at_another_rate_include_class_0(open_corpus):
    examples = [(np.ones((8, 2)), [0, 1, 1, 0])]
    assert read_all(open_corpus(Corpus(examples, examples)))[0].labels.tolist() == [[0, 1, 1, 0]]
