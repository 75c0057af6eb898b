"""The meaning of a factory's labels does not depend on one example or on one microbatch."""

import collections
import json
import random
from pathlib import Path

import numpy as np
import pytest

from kinetic.config import load_config
from kinetic.data import Corpus
from kinetic.errors import ConfigError, DataError
from kinetic.job.evaluation import create_initial_parameters, evaluate_model
from kinetic.job.record import open_job_dataset
from kinetic.job.registration import resolve_job
from tests.unit import test_data_factory
from tests.unit.test_data_factory import EpochExamples, list_transcripts, pad_tensors, read_all, torch

Pipeline = pytest.importorskip("kinetic.pytorch").Pipeline
open_corpus = test_data_factory.open_corpus
SELECTED_IDS = []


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


@pytest.mark.parametrize("class_count", [None, 4])
@pytest.mark.parametrize("float_index", [0, 1, 3])
def test_one_whole_float_label_is_a_class(open_corpus, float_index, class_count):
    examples = [(np.ones(2), 3.0 if index == float_index else index % 3) for index in range(40)]
    dataset = open_corpus(Corpus(examples, examples, class_count=class_count), microbatch_frames=4)
    labels = dataset.read_microbatches(range(10)).labels
    assert (dataset.class_count, labels.dtype.kind) == (4, "i")
    assert sorted(labels) == sorted(label for _, label in examples)


def build_labelled_corpus(path):
    examples = [(np.ones(2), label) for label in json.loads(Path(path).read_text())]
    return Corpus(examples, examples[4:8])


@pytest.mark.parametrize("missing_index", [0, 3, 35])
def test_one_missing_class_label_can_be_repaired(tmp_path, missing_index):
    (path := tmp_path / "labels.json").write_text(
        json.dumps([np.nan if index == missing_index else index % 4 for index in range(640)])
    )
    settings = [f"data.factory={__name__}:build_labelled_corpus", f"data.arguments.path={path}", "model.stages=2"]
    config = load_config(None, [*settings, "data.microbatch_frames=1"])
    stored = resolve_job(config, [], None, None)
    path.write_text(json.dumps([index % 4 for index in range(640)]))
    dataset = open_job_dataset(resolve_job(config, [], stored, None).config)
    assert (dataset.class_count, dataset.read_microbatches(range(640)).labels.dtype.kind) == (4, "i")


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


def build_channel_first_corpus(frame_count):
    return Corpus(*2 * [[(np.ones((4, frame_count), "f"), np.ones((frame_count, 1), "f"))]])


class ChannelFirstEncoder(torch.nn.Conv1d):
    def forward(self, features, lengths):
        return super().forward(features).transpose(1, 2)


def build_channel_first_model():
    return [ChannelFirstEncoder(4, 3, 1), torch.nn.Linear(3, 1)]


@pytest.mark.parametrize("frame_count", [10, 3])
def test_features_of_one_shape_whose_last_axis_fits_the_labels_need_time_axis(frame_count):
    settings = [
        f"data.arguments.frame_count={frame_count}",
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


def test_clips_of_one_length_fill_a_microbatch_by_their_frames(open_corpus):
    examples = [(np.ones((50 if index == 1 else 100, 2)), index % 2) for index in range(64)]
    assert (
        max(len(batch.labels) for batch in read_all(open_corpus(Corpus(examples, examples), microbatch_frames=1000)))
        < 12
    )


@pytest.mark.parametrize("shape", [(100, 2), (16000,)])
def test_one_short_clip_is_found_despite_a_class_count(open_corpus, shape):
    examples = [(np.ones(shape)[:: 2 if index == 1 else 1], index % 2) for index in range(64)]
    corpus = Corpus(examples, examples, class_count=2)
    assert open_corpus(corpus, microbatch_frames=1000).epoch_microbatches == 7
    assert open_corpus(corpus, microbatch_frames=1000, mapping_version=1).epoch_microbatches == 1


def build_shrinking_corpus(path, probability=0.5):
    cuts = pytest.importorskip("lhotse").load_manifest_lazy(path)

    def collate_ids(items):
        return [[float(cut.id)] for cut in items], [0] * len(items)

    def select_cut(cut):
        if random.random() < probability:
            SELECTED_IDS.append(float(cut.id))
            return True
        return False

    return Corpus(cuts.filter(select_cut), cuts, collate=collate_ids, class_count=2)


@pytest.fixture
def cuts_path(tmp_path):
    lhotse = pytest.importorskip("lhotse")
    cuts = [lhotse.MonoCut(str(index), 0, 1, 0) for index in range(200)]
    lhotse.CutSet(cuts).to_file(path := tmp_path / "cuts.jsonl")
    return path


def test_shrinking_cut_set_gives_each_cut_of_an_epoch_once(open_corpus, cuts_path):
    dataset = open_corpus(lambda: build_shrinking_corpus(cuts_path), microbatch_frames=150)
    count, cut_counts = (
        dataset.epoch_microbatches,
        [len(dataset.read_microbatches(range(dataset.epoch_microbatches)).labels)],
    )
    for epoch in range(1, 16):
        SELECTED_IDS.clear()
        ids = dataset.read_microbatches(range(epoch * count, (epoch + 1) * count)).features[:, 0]
        assert sorted(ids) == SELECTED_IDS
        cut_counts.append(len(ids))
    assert min(cut_counts) < cut_counts[0]


@pytest.mark.parametrize("length", ["training.epochs=16", "training.total_frames=160000"])
def test_epoch_with_fewer_cuts_than_microbatches_gives_each_cut_once(cuts_path, length):
    settings = [f"data.factory={__name__}:build_shrinking_corpus", f"data.arguments.path={cuts_path}", length]
    config = load_config(None, [*settings, "model.stages=2", "data.microbatch_frames=100"])
    job = resolve_job(config, [], resolve_job(config, [], None, None), None)
    dataset, actual_ids, expected_ids = open_job_dataset(job.config), [], []
    assert dataset.fingerprint
    for microbatch_id in range(dataset.epoch_microbatches, job.plan.microbatch_count):
        SELECTED_IDS.clear()
        batch = dataset.read_microbatches(range(microbatch_id, microbatch_id + 1))
        if SELECTED_IDS:  # The read has started an epoch.
            expected_ids.append(SELECTED_IDS.copy())
            actual_ids.append([])
        actual_ids[-1] = sorted([*actual_ids[-1], *batch.features[:, 0]])
    assert min(map(len, expected_ids[:-1])) < dataset.epoch_microbatches
    if config.training.epochs:
        assert actual_ids == expected_ids and len(actual_ids) == 15
    else:
        assert actual_ids[:-1] == expected_ids[:-1] and job.plan.microbatch_count == 1600


STRIDED_LABELS = [[0, 1, 1, 0], [1, 0, 0], [1, 1, 0, 1, 0]]


def build_strided_corpus(has_collate):
    def collate_padded(examples):
        features, labels = ([torch.tensor(item) for item in items] for items in zip(*examples, strict=True))
        return pad_tensors(features), pad_tensors(labels, -100), list(map(len, features))

    examples = [(np.ones((2 * len(labels), 2), "f"), labels) for labels in STRIDED_LABELS]
    return Corpus(examples, examples, collate=collate_padded if has_collate else None)


class Subsampler(torch.nn.Linear):
    def forward(self, features, lengths):
        return super().forward(features[:, ::2]), lengths // 2


class Classifier(torch.nn.Linear):
    def forward(self, features, lengths):
        return super().forward(features), lengths


def build_strided_model(loss):
    return Pipeline([Subsampler(2, 3), Classifier(3, 2)], loss=loss)


@pytest.mark.parametrize("source", ["examples", "collate", "shards"])
def test_labels_at_another_rate_include_class_0_unless_the_loss_is_ctc(tmp_path, source):
    settings = [
        f"data.factory={__name__}:build_strided_corpus",
        f"data.arguments.has_collate={int(source == 'collate')}",
    ]
    if source == "shards":
        settings, lengths = [f"data.path={tmp_path}"], np.array(list(map(len, STRIDED_LABELS)))
        arrays = {"features": np.ones((24, 2), "f"), "labels": np.concatenate(STRIDED_LABELS)}
        for split in ("train", "validation"):
            (tmp_path / split).mkdir()
            for name, array in (arrays | {"lengths": 2 * lengths, "label_lengths": lengths}).items():
                np.save(tmp_path / split / f"0000.{name}.npy", array)
    settings += [f"model.factory={__name__}:build_strided_model", "data.bucket_clips=false"]
    job = resolve_job(load_config(None, [*settings, "model.arguments.loss=cross_entropy"]), [], None, None)
    assert all(job.data_digest) and not job.data_exclusions
    assert sorted(list_transcripts(read_all(open_job_dataset(job.config))[0])) == sorted(STRIDED_LABELS)
    parameters = create_initial_parameters(job.config, [], job.model_profile)
    parameters = {name: np.zeros_like(values) for name, values in parameters.items()}
    assert evaluate_model(job, parameters, None) == pytest.approx({"loss": np.log(2), "accuracy": 0.5})
    with pytest.raises(DataError, match=r"label 0|id 0"):
        resolve_job(load_config(None, [*settings, "model.arguments.loss=ctc"]), [], None, None)


def build_split_corpus(directory):
    """The labels do not depend on the indices of the examples, as in a stratified split."""
    features = np.random.default_rng(0).random((1000, 4), "f")[np.load(f"{directory}/order.npy")]
    examples = list(zip(features, np.arange(1000) % 2, strict=True))
    return Corpus(examples[:900], examples[900:], class_count=2)


@pytest.mark.parametrize(
    ("swapped_indices", "verifies_values", "is_refused"),
    [
        ([701, 951], "true", True),
        (range(1000), "false", True),
        ([701, 703], "true", False),
        ([951, 953], "true", False),
    ],
)
def test_evaluation_refuses_a_trained_example_that_is_now_held_out(
    tmp_path, swapped_indices, verifies_values, is_refused
):
    np.save(tmp_path / "order.npy", order := np.arange(1000))
    settings = [f"data.factory={__name__}:build_split_corpus", f"data.arguments.directory={tmp_path}", "model.stages=2"]
    job = resolve_job(load_config(None, [*settings, f"data.verify_values={verifies_values}"]), [], None, None)
    parameters = create_initial_parameters(job.config, [], job.model_profile)
    expected = evaluate_model(job, parameters, None)
    order[list(swapped_indices)] = list(swapped_indices)[::-1]
    np.save(tmp_path / "order.npy", order)
    if is_refused:
        with pytest.raises(ConfigError, match="may have been trained on"):
            evaluate_model(job, parameters, None)
    else:
        assert evaluate_model(job, parameters, None) == pytest.approx(expected)


def build_regression_corpus(path):
    examples = [(np.full(4, target, "f"), target) for target in np.load(path)]
    return Corpus(examples[:300], examples[300:])


def compute_batch_loss(outputs, batch):
    return (outputs[:, 0] - batch["labels"]).square().sum(), len(outputs)


def build_regression_model(path):
    loss = compute_batch_loss if json.loads(Path(path).read_text()) else torch.nn.MSELoss()
    return Pipeline([torch.nn.Linear(4, 8), torch.nn.Linear(8, 1)], loss=loss)


@pytest.mark.parametrize("took_batch", [False, True])
def test_loss_may_gain_or_lose_its_batch_parameter_while_edited_data_is_refused(tmp_path, took_batch):
    np.save(data_path := tmp_path / "targets.npy", targets := np.random.default_rng(0).random(320, "f"))
    (loss_path := tmp_path / "takes_batch.json").write_text(json.dumps(took_batch))
    settings = [f"data.factory={__name__}:build_regression_corpus", f"data.arguments.path={data_path}"]
    settings += [f"model.factory={__name__}:build_regression_model", f"model.arguments.path={loss_path}"]
    config = load_config(None, [*settings, "data.microbatch_frames=2", "training.rule=backprop"])
    stored = resolve_job(config, [], None, None)
    parameters = create_initial_parameters(stored.config, [], stored.model_profile)
    expected_loss = evaluate_model(stored, parameters, None)["loss"]
    loss_path.write_text(json.dumps(not took_batch))
    resumed = resolve_job(config, [], stored, None)
    assert resumed.config.data.keeps_labels != took_batch
    assert resolve_job(config, [], resumed, None).data_digest == resumed.data_digest
    assert evaluate_model(stored, parameters, None)["loss"] == pytest.approx(expected_loss)
    targets[[7, 310]] = targets[[310, 7]]
    np.save(data_path, targets)
    for job in (stored, resumed):
        with pytest.raises(ConfigError, match="differs from the data that was trained on"):
            resolve_job(config, [], job, None)
        with pytest.raises(ConfigError, match="may have been trained on"):
            evaluate_model(job, parameters, None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 80: clips of one shape count as one frame each")
def test_clips_that_are_cropped_to_one_length_fill_a_microbatch_by_their_frames(open_corpus):
    examples = [(np.ones((100, 2)), index % 2) for index in range(60)]
    assert open_corpus(Corpus(examples, examples), microbatch_frames=1000).epoch_microbatches == 6


def test_cut_set_may_have_fewer_cuts_than_microbatches(open_corpus, cuts_path):
    read_all(open_corpus(lambda: build_shrinking_corpus(cuts_path), epochs=16, microbatch_frames=100))


def test_cut_set_may_shrink_after_four_equal_epochs(open_corpus, cuts_path):
    read_all(open_corpus(lambda: build_shrinking_corpus(cuts_path, 0.9995), epochs=64, microbatch_frames=100))


class CurriculumCollator:
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def select_cut(self, cut):
        return self.epoch != 6 or int(cut.id) < 10

    def __call__(self, cuts):
        return [[float(self.epoch), float(cut.id)] for cut in cuts], [0] * len(cuts)


@pytest.mark.parametrize("microbatch_frames", [100, 1000])
def test_filter_that_follows_set_epoch_gives_each_cut_once(open_corpus, cuts_path, microbatch_frames):
    cuts, collator = pytest.importorskip("lhotse").load_manifest_lazy(cuts_path), CurriculumCollator()
    corpus = Corpus(cuts.filter(collator.select_cut), cuts, collate=collator, class_count=2)
    batches = read_all(open_corpus(corpus, epochs=8, microbatch_frames=microbatch_frames))
    expected = [[epoch, index] for epoch in range(8) for index in range(10 if epoch == 6 else 200)]
    assert sorted(row for batch in batches for row in batch.features.tolist()) == expected


def record_cut(cut):
    SELECTED_IDS.append(cut.id)
    return cut


@pytest.mark.parametrize(
    ("transform_cuts", "expected_pass_count"),
    [
        (lambda cuts: cuts.map(record_cut).shuffle(), 0),
        (lambda cuts: cuts.filter(record_cut), 1),
        (lambda cuts: cuts.shuffle().filter(record_cut), 1),
        (lambda cuts: cuts.filter(record_cut).mix(cuts), 1),
        (lambda cuts: cuts.mux(cuts, cuts.filter(record_cut)), 1),
        (lambda cuts: cuts.mix(cuts).filter(record_cut), 7),
        (lambda cuts: cuts.map(lambda cut: cut.truncate(duration=random.uniform(0.5, 1))).filter(record_cut), 8),
    ],
)
def test_start_counts_each_epoch_only_if_counts_can_differ(open_corpus, cuts_path, transform_cuts, expected_pass_count):
    cuts = pytest.importorskip("lhotse").load_manifest_lazy(cuts_path)
    features = pytest.importorskip("lhotse.testing.dummies").dummy_features(0)
    type(cuts)([cut.copy(features=features) for cut in cuts]).to_file(cuts_path)
    dataset = open_corpus(Corpus(transform_cuts(cuts), cuts, collate=collate_durations, class_count=2), epochs=8)
    SELECTED_IDS.clear()
    assert dataset.microbatch_count and len(SELECTED_IDS) == 200 * expected_pass_count


def collate_durations(cuts):
    return [[float(cut.duration)] for cut in cuts], [0] * len(cuts)


def test_resume_does_not_count_the_epochs_again(cuts_path, monkeypatch):
    settings = [f"data.factory={__name__}:build_shrinking_corpus", f"data.arguments.path={cuts_path}"]
    config = load_config(None, [*settings, "model.stages=2", "training.epochs=16"])
    stored = resolve_job(config, [], None, None)
    monkeypatch.setattr("kinetic.data.factory.cuts.LhotseSource.count_epoch_examples", None)
    assert resolve_job(config, [], stored, None).config.data.short_epochs == stored.config.data.short_epochs != []


def test_short_epoch_that_the_start_has_missed_names_its_remedy(open_corpus, cuts_path):
    corpus = build_shrinking_corpus(cuts_path, 0.9995)
    with pytest.raises(ConfigError, match=r"fewer cuts in epoch.*raise data\.microbatch_frames"):
        read_all(open_corpus(corpus, epochs=64, microbatch_frames=100, short_epochs=[]))
    assert read_all(open_corpus(lambda: build_shrinking_corpus(cuts_path, 0.9995), epochs=64, microbatch_frames=200))
    settings = [f"data.factory={__name__}:build_shrinking_corpus", f"data.arguments.path={cuts_path}"]
    settings += ["model.stages=2", "training.epochs=16", "data.microbatch_frames=200"]
    assert resolve_job(load_config(None, settings), [], None, None)


def build_frame_value_corpus():
    return Corpus(*2 * [[{"features": np.ones((4, 3), "f"), "labels": np.arange(3.0), "speaker": "a"}]])


class SpeakerEncoder(torch.nn.Conv1d):
    def forward(self, features, speaker):
        return super().forward(features)


def build_frame_value_model(needs_speaker=False):
    return [(SpeakerEncoder if needs_speaker else torch.nn.Conv1d)(4, 2, 1), torch.nn.Conv1d(2, 1, 1)]


FRAME_VALUE_SETTINGS = [
    f"data.factory={__name__}:build_frame_value_corpus",
    f"model.factory={__name__}:build_frame_value_model",
    "data.time_axis=-1",
]


def test_clips_of_one_shape_may_have_one_float_for_each_frame():
    job = resolve_job(load_config(None, FRAME_VALUE_SETTINGS), [], None, None)
    parameters = create_initial_parameters(job.config, [], job.model_profile)
    parameters = {name: np.zeros_like(values) for name, values in parameters.items()}
    assert evaluate_model(job, parameters, None) == pytest.approx({"loss": 5 / 3})


def test_lengths_do_not_replace_a_required_input_that_is_no_array():
    with pytest.raises(ConfigError, match="stage 0 needs 'speaker'"):
        resolve_job(load_config(None, [*FRAME_VALUE_SETTINGS, "model.arguments.needs_speaker=true"]), [], None, None)


class ByteLevelTokenizer(list):
    def encode(self, text):
        return [1, 2]


def build_byte_level_corpus():
    examples = [(np.ones((8, 2)), "a b")]
    return Corpus(examples, examples, tokenizer=ByteLevelTokenizer(["<blank>", "a", "\u0120b", "##-"]))


def build_activity_corpus():
    examples = [(np.ones((time, 2)), np.ones(time) / 2) for time in (20, 21, 40)]
    return Corpus(examples, examples, collate=lambda items: collate_clips(items)[:2])


def test_run_of_0_3_0_keeps_the_fingerprint_of_its_byte_level_tokens(open_corpus):
    dataset = open_corpus(build_byte_level_corpus, mapping_version=1)
    assert dataset.fingerprint == "b620d96c22427847"  # from release 0.3.0
    assert dataset.tokens == ["<blank>", "a", " b", "##-"]


@pytest.mark.parametrize(("mapping_version", "expected_shape"), [(1, (2, 21)), (2, (2, 21, 1))])
def test_run_of_0_3_0_keeps_the_shape_of_frame_targets_without_lengths(open_corpus, mapping_version, expected_shape):
    dataset = open_corpus(build_activity_corpus, mapping_version=mapping_version, microbatch_frames=81)
    assert read_all(dataset)[0].labels.shape == expected_shape


@pytest.mark.parametrize(("part_count", "is_called"), [(20, True), (300, False)])
def test_run_of_0_3_0_keeps_its_calls_of_set_epoch(open_corpus, part_count, is_called):
    parts = torch.utils.data.ConcatDataset([EpochExamples(1) for _ in range(part_count)])
    dataset = open_corpus(Corpus(parts, EpochExamples(1)), microbatch_frames=part_count, mapping_version=1)
    assert set(dataset.read_microbatches(range(2, 3)).features[:, 1] == 2) == {is_called}


def test_waveforms_of_different_lengths_may_have_channel_first_sources_if_the_loss_takes_the_batch(open_corpus):
    examples = [(np.ones(time), np.ones((2, time)) / 2) for time in (1600, 1610)]
    dataset = open_corpus(Corpus(examples, examples), keeps_labels=True)
    assert [set(batch.lengths) for batch in read_all(dataset)] == [{1600, 1610}]
    for batch in (*read_all(dataset), *dataset.iterate_validation()):
        np.testing.assert_array_equal(batch.labels, batch.features[:, None].repeat(2, 1) / 2, strict=True)


@pytest.mark.parametrize("source_shape", [(), (2,)])
def test_whole_clips_are_held_out_beside_fixed_crops(open_corpus, source_shape):
    def create_examples(times):
        return [(np.ones(time), np.full((*source_shape, time), 0.5)) for time in times]

    dataset = open_corpus(Corpus(create_examples([8] * 20), create_examples([9, 12, 7])), microbatch_frames=100)
    for batches in (dataset.iterate_validation(), (read_batch() for read_batch in dataset.iterate_held_out_readers())):
        assert sorted(batch.labels.shape for batch in batches) == [(1, *source_shape, time) for time in (7, 9, 12)]


@pytest.mark.parametrize("is_closure", [False, True])
def test_filter_follows_set_epoch_from_epoch_0(open_corpus, cuts_path, is_closure):
    cuts, collator = pytest.importorskip("lhotse").load_manifest_lazy(cuts_path), CurriculumCollator()
    collator.epoch = 6
    selected_cuts = cuts.filter((lambda cut: bool(collator.select_cut(cut))) if is_closure else collator.select_cut)
    batches = read_all(open_corpus(Corpus(selected_cuts, cuts, collate=collator, class_count=2), epochs=1))
    assert sorted(row for batch in batches for row in batch.features.tolist()) == [[0, index] for index in range(200)]


def test_sources_from_a_collate_function_keep_their_layout(open_corpus):
    def collate(examples):
        time = min(len(mixture) for mixture, _ in examples)
        return tuple(np.stack([item[..., :time] for item in items]) for items in zip(*examples, strict=True))

    examples = [(np.ones(time), np.ones((2, time)) / 2) for time in (1600, 1610)]
    assert {batch.labels.shape[1] for batch in read_all(open_corpus(Corpus(examples, examples, collate=collate)))} == {
        2
    }
