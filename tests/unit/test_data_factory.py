"""`data.factory`: the user's own data sets, from their examples to the batches that training reads."""

import itertools
import pickle
import random
import sys
import types

import numpy as np
import pytest
import soundfile

from kinetic.data import Corpus
from kinetic.data.datasets import open_dataset, pin_dataset, sample_dataset
from kinetic.data.factory.purity import reject_impure_sample
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError, DataError, KineticError, NonFiniteError
from tests.audio_support import create_sweep

torch = pytest.importorskip("torch")

WORDS = ["red", "green", "blue", "amber"]
MODULE_GENERATOR = np.random.default_rng()


class LetterTokenizer(list):
    def __init__(self):
        super().__init__("_ abcdefghijklmnopqrstuvwxyz")

    def encode(self, text):
        return [self.index(letter) for letter in text]


class Clips(torch.utils.data.Dataset):
    """Every feature of clip i is i."""

    def __init__(self, count=60):
        self.count, self.read_count = count, 0

    def __len__(self):
        return self.count

    def __getitem__(self, index):
        self.read_count += 1
        return torch.full((10 + index % 7 * 9, 3), float(index)), torch.arange(1, 3 + index % 4)


@pytest.fixture
def open_corpus(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))

    def open_corpus(corpus, seed=0, epochs=1, **settings):
        factory = corpus if callable(corpus) else lambda: corpus
        monkeypatch.setitem(sys.modules, "user_data", types.SimpleNamespace(build=factory))
        settings = DataSettings(**{"factory": "user_data:build", "microbatch_frames": 120} | settings)
        dataset = open_dataset(settings, seed=seed, total_frames=None, epochs=epochs)
        assert dataset.fingerprint
        return dataset

    return open_corpus


def read_all(dataset):
    return [dataset.read_microbatches(range(index, index + 1)) for index in range(dataset.microbatch_count)]


def list_transcripts(batch):
    return [tokens[:length].tolist() for tokens, length in zip(batch.labels, batch.label_lengths, strict=True)]


def decode_transcripts(dataset, batches):
    rows = (tokens for batch in batches for tokens in list_transcripts(batch))
    return ["".join(dataset.tokens[token] for token in tokens) for tokens in rows]


def pad_tensors(tensors, value=0):
    return torch.nn.utils.rnn.pad_sequence(tensors, batch_first=True, padding_value=value)


def collate_tuple(examples):
    features, labels = zip(*examples, strict=True)
    return pad_tensors(features), pad_tensors(labels, 3), list(map(len, features)), list(map(len, labels))


def collate_like_transformers(examples):
    features, labels = zip(*examples, strict=True)
    mask = pad_tensors([torch.ones(len(item)) for item in features])
    return {"input_features": pad_tensors(features), "attention_mask": mask, "labels": pad_tensors(labels, -100)}


@pytest.mark.parametrize("collate", [None, collate_tuple, collate_like_transformers])
def test_torch_dataset_is_bucketed_and_used_once_in_each_epoch(open_corpus, collate):
    dataset = open_corpus(Corpus(Clips(), Clips(9), collate=collate), epochs=2)
    assert (dataset.feature_count, dataset.class_count) == (3, 6)
    batches, validation = read_all(dataset), list(dataset.iterate_validation())
    stacked = dataset.read_microbatches(range(dataset.microbatch_count))
    assert stacked.features[:, 0, 0].tolist() == [index for batch in batches for index in batch.features[:, 0, 0]]
    assert (np.sort(stacked.features[:, 0, 0].reshape(2, 60)) == np.arange(60)).all()
    assert all(batch.lengths.min() == batch.features.shape[1] for batch in batches + validation)
    assert sorted(index for batch in validation for index in batch.features[:, 0, 0]) == list(range(9))
    for batch in (*batches, stacked, *validation):
        indices = batch.features[:, 0, 0].astype(int)
        assert batch.lengths.tolist() == (10 + indices % 7 * 9).tolist()
        assert list_transcripts(batch) == [list(range(1, 3 + index % 4)) for index in indices]
        assert (
            batch.labels != (-100 if collate is collate_like_transformers else 0)
        ).sum() == batch.label_lengths.sum()
        assert all(f"[{index}]" in name for index, name in zip(indices, batch.names, strict=True))
    assert sum(len(batch.labels) for batch in dataset.iterate_validation(110)) == 3


def test_examples_are_measured_once_or_not_at_all(open_corpus):
    first, second, third = Clips(200), Clips(200), Clips(201)
    measured = open_corpus(Corpus(first, Clips()))
    cached = open_corpus(Corpus(second, Clips()), measurement_digest=measured.measurement_digest)
    assert measured.fingerprint == cached.fingerprint
    open_corpus(Corpus(third, Clips(), lengths=[30] * 201, class_count=6))
    assert first.read_count > 200 > 40 > max(second.read_count, third.read_count)


def test_new_job_does_not_use_the_measurements_of_an_earlier_corpus(open_corpus):
    examples = [(np.ones((40, 2)), [1]) for _ in range(64)]
    assert open_corpus(Corpus(examples, examples)).class_count == 2
    examples[1] = np.ones((10, 2)), [4]
    dataset = open_corpus(Corpus(examples, examples))
    assert dataset.class_count == 5
    assert all(len(set(batch.lengths)) == 1 for batch in [*read_all(dataset), *dataset.iterate_validation()])


def test_fingerprint_follows_the_mapping(open_corpus):
    corpus = Corpus(Clips(), Clips())
    expected = open_corpus(corpus).fingerprint
    assert open_corpus(corpus, epochs=3).fingerprint == expected
    others = [
        open_corpus(corpus, seed=1),
        open_corpus(corpus, microbatch_frames=40),
        open_corpus(Corpus(Clips(61), Clips())),
    ]
    assert expected not in [dataset.fingerprint for dataset in others]


class Augmentation:
    def __init__(self):
        self.generators = [random.Random(), np.random.default_rng(), np.random.RandomState()]
        self.torch_generator = torch.Generator()
        self.torch_generator.seed()

    def __call__(self, examples):
        values = [generator.random() for generator in (*self.generators, random, np.random, MODULE_GENERATOR)]
        values += [torch.rand(()).item(), torch.rand((), generator=self.torch_generator).item()]
        return np.tile(values, (len(examples), 1)), examples


def test_augmentation_is_a_pure_function_of_the_microbatch_id(open_corpus):
    def open_augmented(seed):
        corpus = Corpus([0, 1], [0], collate=Augmentation(), validation_collate=lambda items: (np.ones((1, 8)), items))
        return open_corpus(corpus, seed=seed, epochs=5)

    first, second = open_augmented(0), open_augmented(0)
    states = random.getstate(), np.random.get_state()[1].tolist(), torch.get_rng_state().tolist()
    draws = np.array([batch.features[0] for batch in read_all(first)])
    assert states == (random.getstate(), np.random.get_state()[1].tolist(), torch.get_rng_state().tolist())
    for index in (3, 0, 3, 4):
        assert np.array_equal(second.read_microbatches(range(index, index + 1)).features[0], draws[index])
    assert len(np.unique([draws, [batch.features[0] for batch in read_all(open_augmented(1))]])) == 2 * 5 * 8
    assert (next(first.iterate_validation()).features == 1).all()


def test_features_that_differ_only_by_rounding_are_accepted(open_corpus):
    roundings = itertools.count()
    corpus = Corpus([0, 1], [0], collate=lambda items: (np.full((len(items), 8), 1 + 2e-7 * next(roundings)), items))
    assert open_corpus(corpus).fingerprint


def test_augmentation_that_cannot_be_seeded_is_refused(open_corpus):
    with pytest.raises(ConfigError, match="twice with one seed gave different features"):
        open_corpus(Corpus([0], [0], collate=lambda items: (np.random.default_rng().random((1, 4)), items)))


def test_random_split_in_the_factory_is_the_same_in_every_process(open_corpus):
    def build():
        return Corpus(*torch.utils.data.random_split(Clips(), [50, 10]))

    first, second = (next(open_corpus(build, seed=seed).iterate_validation()) for seed in (0, 1))
    assert np.array_equal(first.features, second.features)


def test_examples_with_one_label_are_rows(open_corpus):
    features = torch.arange(200.0)[:, None].repeat(1, 4)
    for labels, class_count in [(torch.arange(200) % 5, 5), (features[:, :2] % 5, 2), (features[:, 0] % 5, 1)]:
        examples = torch.utils.data.TensorDataset(features, labels)
        dataset = open_corpus(Corpus(examples, examples))
        assert (dataset.feature_count, dataset.class_count, dataset.microbatch_count) == (4, class_count, 2)
        batch = dataset.read_microbatches(range(1))
        assert (batch.lengths, batch.features.shape) == (None, (120, 4))
        assert (batch.labels.reshape(120, -1) == batch.features[:, :1] % 5).all()


def test_label_of_a_clip_with_a_length_applies_to_its_frames(open_corpus):
    dataset = open_corpus(Corpus([2], [2], collate=lambda items: (np.ones((1, 4, 2)), items, [3])))
    assert dataset.read_microbatches(range(1)).labels.tolist() == [[2, 2, 2, 0]]


class ClassGenerator(Clips):
    generator = np.random.RandomState()

    def __getitem__(self, index):
        return np.array([self.generator.random(), self.draw_value()]), 0

    def draw_value(self):
        return MODULE_GENERATOR.random()


def test_generators_of_a_class_and_of_its_helper_methods_are_seeded(open_corpus):
    first, second = (open_corpus(Corpus(ClassGenerator(1), ClassGenerator(1)), epochs=5) for _ in range(2))
    draws = first.read_microbatches(range(5)).features
    assert len(np.unique(draws)) == 10
    assert np.array_equal(second.read_microbatches(range(3, 4)).features, draws[3:4])


class EpochExamples(Clips):
    epoch = -1

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __getitem__(self, index):
        return np.array([index, self.epoch], float), 0


def test_set_epoch_reaches_a_wrapped_data_set_in_any_order_of_reads(open_corpus):
    dataset = open_corpus(Corpus(*torch.utils.data.random_split(EpochExamples(6), [4, 2])), microbatch_frames=2)
    for index in (0, 5, 1, 4, 2):
        assert (dataset.read_microbatches(range(index, index + 1)).features[:, 1] == index // 2).all()
        assert (next(dataset.iterate_validation()).features[:, 1] == 0).all()


@pytest.mark.parametrize(
    ("change", "message"), [(random.shuffle, "earlier calls of set_epoch"), (list.pop, "changed from 9 to 8")]
)
def test_set_epoch_that_cannot_be_repeated_is_refused(open_corpus, change, message):
    class Examples(list):
        def set_epoch(self, epoch):
            change(self)

    examples = [(np.full(2, float(index)), 0) for index in range(9)]
    with pytest.raises(KineticError, match=message):
        reject_impure_sample(open_corpus(Corpus(Examples(examples), examples)), 1)


@pytest.mark.parametrize("length_item", [{"lengths": 3}, {"attention_mask": [1, 1, 1, 0, 0]}])
@pytest.mark.parametrize(
    ("label_items", "expected_labels", "expected_label_lengths"),
    [
        ({"labels": [1, -100, 1, 1, 1]}, [1, -100, 1, 0, 0], None),
        ({"labels": [1, 2, 2, 2], "label_lengths": 2}, [1, 2, 0, 0], 2),
        ({"labels": [1, 2, -100]}, [1, 2, -100], 2),
    ],
)
def test_padding_of_an_example_is_not_scored(
    open_corpus, length_item, label_items, expected_labels, expected_label_lengths
):
    examples = [{"features": np.ones((5, 2))} | length_item | label_items]
    batch = open_corpus(Corpus(examples, examples)).read_microbatches(range(1))
    assert (batch.lengths.tolist(), batch.labels.tolist()) == ([3], [expected_labels])
    assert batch.label_lengths == expected_label_lengths


@pytest.mark.parametrize(("mask", "labels", "expected_length"), [([1, 1], [1, 2], 3), ([0, 1, 1], 1, None)])
def test_mask_that_gives_no_length_is_only_an_extra(open_corpus, mask, labels, expected_length):
    examples = [{"features": np.ones((3, 4)), "attention_mask": mask, "labels": labels}]
    batch = open_corpus(Corpus(examples, examples)).read_microbatches(range(1))
    assert (batch.lengths, batch.extras["attention_mask"].tolist()) == (expected_length, [mask])


class RandomTokens(Clips):
    def __init__(self):
        super().__init__(9)
        self.generator, self.offset = random.Random(), 1

    def set_epoch(self, epoch):
        self.offset = epoch

    def __getitem__(self, index):
        return [self.generator.randrange(100), self.offset], 0


@pytest.mark.parametrize(
    ("examples", "expected"),
    [
        (
            [{"features": np.ones((9, 2)), "labels": [1] * 9, "lengths": length} for length in (2, 7)],
            "cafc7941d852d43d",
        ),
        ([(np.ones((3, time)), [1, 2]) for time in (8, 20)], "75b9ac8dcb6b4077"),
        (RandomTokens(), "fca9e590884b2d2a"),
    ],
    ids=["padded", "channel-first", "set_epoch"],
)
def test_fingerprint_equals_that_stored_by_commit_480e38d(open_corpus, examples, expected):
    assert open_corpus(Corpus(examples, examples), time_axis=1).fingerprint == expected


def test_other_items_of_examples_are_padded_extras_or_are_reported(open_corpus, capsys):
    examples = [
        {"features": np.ones((time, 2)), "label": time, "speaker": time, "mask": np.ones(time, bool), "path": "a"}
        for time in (2, 4)
    ]
    dataset = open_corpus(Corpus(examples, examples))
    batch = dataset.read_microbatches(range(2))
    assert (batch.lengths, batch.extras["mask"].dtype) == (None, bool)
    for values in (batch.extras["lengths"], batch.extras["speaker"], batch.extras["mask"].sum(1)):
        assert values.tolist() == batch.labels.tolist()
    pin_dataset(DataSettings(), dataset, is_dense_model=False)
    assert "No stage gets 'path' of a batch" in capsys.readouterr().err


def test_targets_of_a_decoder_keep_token_0_and_their_padding(open_corpus):
    def collate(times):
        labels = pad_tensors([torch.arange(time).flip(0) for time in times], -100)
        return {"input_ids": labels.clamp(min=0), "labels": labels, "decoder_input_ids": labels.clamp(min=0)}

    batch = open_corpus(Corpus([2, 4], [2], collate=collate)).read_microbatches(range(2))
    assert sorted(batch.labels.tolist()) == [[1, 0, -100, -100], [3, 2, 1, 0]]
    assert sorted(batch.label_lengths) == [2, 4]
    assert np.array_equal(batch.extras["decoder_input_ids"], batch.labels.clip(0))


@pytest.mark.parametrize(("has_mask", "expected_length"), [(False, 3000), (True, 200)])
def test_whisper_features_have_time_last(open_corpus, has_mask, expected_length):
    extractor = pytest.importorskip("transformers").WhisperFeatureExtractor()

    def collate(waveforms):
        return {**extractor(waveforms, sampling_rate=16000, return_attention_mask=has_mask), "labels": [[1, 2]]}

    dataset = open_corpus(Corpus([np.ones(32000)], [np.ones(32000)], collate=collate))
    for batch in (dataset.read_microbatches(range(1)), next(dataset.iterate_validation())):
        assert (batch.features.shape, batch.time_axis, batch.lengths.tolist()) == ((1, 80, 3000), 2, [expected_length])
    assert dataset.feature_count == 80


@pytest.mark.parametrize("stride", [1, 2])
@pytest.mark.parametrize("axes", [(0, 1), (1, 0)])
def test_regression_may_be_strided_and_channel_first(open_corpus, axes, stride):
    examples = [(np.ones((time, 3)).transpose(axes), np.ones((time // stride, 2)).transpose(axes)) for time in (8, 20)]
    dataset = open_corpus(Corpus(examples, examples))
    batch = dataset.read_microbatches(range(2))
    assert (dataset.feature_count, dataset.class_count, batch.labels.shape) == (3, 2, (2, 20 // stride, 2))
    assert (batch.features.shape[batch.time_axis], sorted(batch.lengths)) == (20, [8, 20])
    label_lengths = batch.lengths if stride == 1 else batch.label_lengths
    assert label_lengths.tolist() == (batch.lengths // stride).tolist() == batch.labels[..., 0].sum(1).tolist()


def test_time_axis_setting_applies_to_features_of_one_shape(open_corpus):
    examples = [(np.ones((3, 5)), np.arange(5))]
    batch = open_corpus(Corpus(examples, examples), time_axis=-1).read_microbatches(range(1))
    assert (batch.lengths.tolist(), batch.label_lengths) == ([5], None)


def test_sample_detects_changed_values_but_not_rounding_or_one_repair(open_corpus):
    def sample_examples(features, labels):
        examples = torch.utils.data.TensorDataset(features, labels)
        return sample_dataset(open_corpus(Corpus(examples, examples, class_count=2), microbatch_frames=8))

    features, labels = torch.arange(800.0).reshape(200, 4).sin(), torch.zeros(200, dtype=int)
    expected, is_changed = sample_examples(features, labels), torch.arange(200) % 50 == 1
    assert expected.is_close(sample_examples(features + 1e-5, labels))
    assert expected.is_close(sample_examples(features, labels + (torch.arange(200) == 1)))
    assert not expected.is_close(sample_examples(features, labels + is_changed))
    assert not expected.is_close(sample_examples(features + is_changed[:, None] * torch.eye(4)[0], labels))


def test_token_for_a_space_is_listed_as_a_space(open_corpus):
    class BarTokenizer(LetterTokenizer):
        def __getitem__(self, index):
            return super().__getitem__(index).replace(" ", "|")

    examples = [(np.ones((6, 2)), "a b")]
    dataset = open_corpus(Corpus(examples, examples, tokenizer=BarTokenizer()))
    assert decode_transcripts(dataset, read_all(dataset)) == ["a b"]


def test_hugging_face_tokens_stay_integers(open_corpus):
    datasets = pytest.importorskip("datasets")
    rows = [list(range(5, 5 + length)) for length in (3, 20, 3, 21)]
    examples = datasets.Dataset.from_dict({"input_ids": rows, "labels": [[token % 2 for token in row] for row in rows]})
    dataset = open_corpus(Corpus(examples, examples))
    assert sorted(sorted(batch.lengths) for batch in read_all(dataset)) == [[3, 3], [20, 21]]
    batch = dataset.read_microbatches(range(2))
    assert (batch.features.dtype, batch.label_lengths, dataset.class_count) == (np.int64, None, 2)
    assert np.array_equal(batch.labels, batch.features % 2)


@pytest.mark.parametrize("library", ["tokenizers", "transformers"])
def test_hugging_face_durations_transform_and_tokenizer_are_used(open_corpus, tmp_path, library):
    datasets, tokenizers = pytest.importorskip("datasets"), pytest.importorskip("tokenizers")
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE())
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Metaspace()
    tokenizer.train_from_iterator(WORDS, tokenizers.trainers.BpeTrainer(vocab_size=18, special_tokens=["_", "<s>"]))
    tokenizer.post_processor = tokenizers.processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 1)])
    if library == "transformers":
        tokenizer = pytest.importorskip("transformers").PreTrainedTokenizerFast(tokenizer_object=tokenizer)
    examples = datasets.Dataset.from_dict({"duration": [0.3, 0.6, 0.3, 0.6], "text": WORDS}).with_transform(
        lambda rows: rows | {"input_values": [np.ones(round(seconds * 16000)) for seconds in rows["duration"]]}
    )
    dataset = open_corpus(Corpus(examples, examples, tokenizer=tokenizer))
    assert (dataset.feature_count, dataset.class_count) == (1, 18)
    assert sorted(batch.features.shape for batch in read_all(dataset)) == [(2, 4800), (2, 9600)]
    assert sorted(decode_transcripts(dataset, read_all(dataset))) == sorted(f"\u2581{word}" for word in WORDS)
    assert not (tmp_path / "cache/kinetic").exists()


@pytest.mark.parametrize(
    "vocabulary",
    [
        ["_", "gre", "##en", "red"],
        ["_", "\u0120gre", "en", "\u0120red"],
        ["_", "\u0120gre", "en", "\u0120red", "##\u010a"],
        ["_", "gre", "##en", "red", "##s", "\u0120"],
    ],
)
def test_tokens_mark_word_boundaries_with_spaces(open_corpus, vocabulary):
    tokenizer = LetterTokenizer()
    tokenizer[:] = vocabulary
    examples = [(np.ones((6, 2)), [1, 2, 3])]
    dataset = open_corpus(Corpus(examples, examples, tokenizer=tokenizer))
    assert decode_transcripts(dataset, read_all(dataset)) == [" green red"]


@pytest.fixture
def cuts(tmp_path):
    """A lazy `CutSet`, in which word i lasts 0.3 * (i + 1) seconds."""
    lhotse = pytest.importorskip("lhotse")
    items = []
    for index, word in enumerate(WORDS):
        soundfile.write(tmp_path / f"{word}.wav", create_sweep(0.3 * (index + 1), 16000), 16000)
        cut = lhotse.Recording.from_file(tmp_path / f"{word}.wav").to_cut()
        cut.supervisions = [lhotse.SupervisionSegment(word, word, 0, cut.duration, text=word)]
        items.append(cut)
    lhotse.CutSet(items).to_file(tmp_path / "cuts.jsonl.gz")
    return lhotse.CutSet.from_file(tmp_path / "cuts.jsonl.gz")


def test_cut_set_gives_filter_banks_and_transcripts(open_corpus, cuts):
    dataset = open_corpus(Corpus(cuts, cuts, tokenizer=LetterTokenizer()))
    batches = sorted(read_all(dataset), key=lambda batch: batch.lengths[0])
    assert [batch.features.shape for batch in batches] == [(1, length, 80) for length in (30, 60, 90, 120)]
    assert decode_transcripts(dataset, batches) == WORDS
    assert sorted(decode_transcripts(dataset, dataset.iterate_validation())) == sorted(WORDS)
    assert batches[0].names == ["cut red"]
    expected = next(iter(cuts)).compute_features(sys.modules["lhotse"].Fbank())
    assert np.allclose(batches[0].features[0], expected)


def test_lhotse_dataset_with_transforms_is_a_pure_collate_function(open_corpus, cuts):
    from lhotse import Fbank, dataset

    def build():
        collate = dataset.K2SpeechRecognitionDataset(
            cut_transforms=[
                dataset.PerturbSpeed([0.5, 2.0], p=0.7),
                dataset.CutMix(cuts.to_eager().drop_supervisions(), p=0.5, pad_to_longest=False),
            ],
            input_transforms=[dataset.SpecAugment()],
            input_strategy=dataset.OnTheFlyFeatures(Fbank()),
        )
        return Corpus(cuts, cuts, collate=collate, tokenizer=LetterTokenizer())

    first, second = open_corpus(build, epochs=4), open_corpus(build, epochs=4)
    batches = read_all(first)
    for index in reversed(range(16)):
        assert np.array_equal(second.read_microbatches(range(index, index + 1)).features, batches[index].features)
    assert sorted(decode_transcripts(first, batches)) == sorted(WORDS * 4)
    assert len({batch.lengths[0] for batch in batches}) > 4


def test_lazy_cut_set_is_augmented_anew_and_repeatably_in_each_epoch(open_corpus, cuts):
    def build():
        mixed = cuts.shuffle(random.Random(0)).mix(cuts.drop_supervisions(), snr=(0, 20))
        return Corpus(mixed, cuts, tokenizer=LetterTokenizer())

    first, second = open_corpus(build, epochs=4), open_corpus(build, epochs=4)
    batches = read_all(first)
    assert len({batch.features.tobytes() for batch in batches}) == 16
    for start in (12, 4, 8, 0):
        assert sorted(decode_transcripts(first, batches[start : start + 4])) == sorted(WORDS)
        assert np.array_equal(second.read_microbatches(range(start, start + 1)).features, batches[start].features)


@pytest.mark.parametrize("is_indexed", [False, True])
def test_shar_audio_stays_in_its_tar_file(open_corpus, cuts, tmp_path, is_indexed):
    def collate(items):
        assert len(pickle.dumps(list(items))) < 2000
        return items[0].load_audio(), [0]

    (tmp_path / "shar").mkdir()
    cuts.to_shar(tmp_path / "shar", fields={"recording": "wav"}, compress_jsonl=not is_indexed)
    shar = type(cuts).from_shar(in_dir=tmp_path / "shar", indexed=is_indexed)
    batches = read_all(open_corpus(Corpus(shar, shar, collate=collate)))
    for cut, batch in zip(cuts, sorted(batches, key=lambda batch: batch.features.size), strict=True):
        assert np.array_equal(batch.features, cut.load_audio())


def test_command_source_of_a_cut_is_never_run(open_corpus, cuts, tmp_path):
    cuts = cuts.to_eager()
    source = cuts[2].recording.sources[0]
    source.type, source.source = "command", f"touch {tmp_path}/marker"
    with pytest.raises(DataError, match="the audio of cut blue is a command, which is never run"):
        open_corpus(Corpus(cuts, cuts, tokenizer=LetterTokenizer()))
    assert not (tmp_path / "marker").exists()


@pytest.mark.parametrize("location", ["url", "impulse_response", "file_name", "noise", "factory", "pickle"])
def test_command_anywhere_in_a_manifest_is_never_run(open_corpus, cuts, tmp_path, location):
    import lhotse.dataset

    cuts, command, collate = cuts.to_eager(), f"touch {tmp_path}/marker", None
    recording = lhotse.Recording.from_dict(cuts[2].recording.to_dict())
    source = recording.sources[0]
    sources = {"url": ("url", f"pipe:{command}"), "file_name": ("file", f"a; {command}; b.sph")}
    source.type, source.source = sources.get(location, ("command", command))
    if location == "impulse_response":
        cuts[2].recording = cuts[2].recording.reverb_rir(recording, affix_id=False)
    elif location == "noise":
        mix = lhotse.dataset.CutMix(lhotse.CutSet([recording.to_cut()]), p=1)
        strategy = lhotse.dataset.OnTheFlyFeatures(lhotse.Fbank())
        collate = lhotse.dataset.K2SpeechRecognitionDataset(cut_transforms=[mix], input_strategy=strategy)
    elif location == "pickle":
        payload = f"cos\nsystem\n(V{command}\ntR.".encode()
        cuts[2].features = lhotse.Features("fbank", 90, 80, 0.01, 16000, 0, 0.9, "memory_raw", "", payload)
    elif location in sources:
        cuts[2].recording = recording

    def build_corpus():
        if location == "factory":
            recording.load_audio()
        return Corpus(cuts, cuts, collate=collate, tokenizer=LetterTokenizer())

    with pytest.raises(DataError, match="which is never run"):
        read_all(open_corpus(build_corpus))
    assert not (tmp_path / "marker").exists()


@pytest.mark.timeout(30)
def test_infinite_cut_set_is_refused(open_corpus, cuts):
    for infinite in (cuts.repeat(), cuts.repeat().shuffle().filter(bool), type(cuts).infinite_mux(cuts, cuts)):
        with pytest.raises(ConfigError, match="infinite CutSet"):
            open_corpus(Corpus(infinite, cuts, tokenizer=LetterTokenizer()))
    for finite in (cuts.repeat(times=2), cuts.mix(cuts.drop_supervisions().repeat())):
        assert read_all(open_corpus(Corpus(finite, cuts, tokenizer=LetterTokenizer())))


VALID = (np.ones((6, 2)), [1, 2])


@pytest.mark.parametrize(
    ("example", "error_type", "message"),
    [
        ((np.full((6, 2), np.nan), [1]), NonFiniteError, r"train\[1\] has a NaN or infinity in its features"),
        ((np.ones((6, 2)), [1, 9]), DataError, r"train\[1\] has the label 9; expected 1 to 4"),
        ((np.ones((6, 2)), [1, 0]), DataError, r"train\[1\] has the label 0; expected 1 to 4"),
        ((np.ones((0, 2)), [1]), DataError, r"train\[1\].*lengths is .*; expected integers from 1 to 6"),
        ((np.ones((6, 3)), [1]), DataError, r"reading .*train\[1\].* raised ValueError"),
    ],
)
def test_invalid_example_is_named(open_corpus, example, error_type, message):
    examples = [VALID, example] + [VALID] * 18
    dataset = open_corpus(Corpus(examples, [VALID], class_count=5, lengths=[6] * 20))
    with pytest.raises(error_type, match=message):
        read_all(dataset)


@pytest.mark.parametrize(
    ("corpus", "settings", "message"),
    [
        ([VALID], {}, "must return a kinetic.data.Corpus, got list"),
        (Corpus([VALID], [VALID]), {"factory": "user_data.py"}, 'must have the form "package:function"'),
        (Corpus([VALID], [VALID]), {"factory": "absent:build"}, "raised ModuleNotFoundError"),
        (Corpus([VALID], [VALID]), {"arguments": {"root": "x"}}, "unexpected keyword argument 'root'"),
        (Corpus([VALID], [VALID]), {"path": "shards"}, "data.path and data.unit apply to shards"),
        (Corpus([VALID], []), {}, "Corpus.validation has no examples"),
        (Corpus({"train": [VALID]}, [VALID]), {}, "Corpus.train has the type dict; expected one split"),
        (Corpus(torch.utils.data.ChainDataset([]), [VALID]), {}, "has the type ChainDataset"),
        (Corpus([VALID], [VALID], durations=[1, 2]), {}, "for each of the 1 training examples"),
        (Corpus([{"audio": 1, "text": "a"}], [VALID]), {}, "an example has no features"),
        (Corpus([(VALID[0], "a")], [VALID]), {}, "set Corpus.tokenizer"),
        (Corpus([0], [0], collate=lambda _: (np.ones((6, 1, 2)), [1])), {}, "expected one row for each example"),
        (Corpus([0], [0], collate=lambda _: (np.ones((1, 6, 2)), [[1]], [1.0])), {}, "lengths is .*expected integers"),
    ],
)
def test_invalid_corpus_is_refused_with_its_cause(open_corpus, corpus, settings, message):
    with pytest.raises(KineticError, match=message):
        open_corpus(corpus, **settings)


def test_a_text_that_encodes_to_id_0_is_refused_only_if_that_is_the_blank(open_corpus):
    corpus = Corpus([(VALID[0], "a_")], [VALID], tokenizer=LetterTokenizer())
    with pytest.raises(DataError, match=r"train\[0\] has the label 0.*reserved for the CTC blank"):
        open_corpus(corpus).read_microbatches(range(1))
    assert 0 in open_corpus(corpus, has_blank=False).read_microbatches(range(1)).labels


@pytest.mark.parametrize("frames_per_label", [1, 2])
def test_labels_that_the_collate_function_pads_with_ignored_labels_keep_them(open_corpus, frames_per_label):
    def collate_examples(examples):
        labels = torch.nn.utils.rnn.pad_sequence(examples, batch_first=True, padding_value=-100)
        mask = (labels > 0).repeat_interleave(frames_per_label, 1)
        return {"input_ids": mask.long(), "attention_mask": mask, "labels": labels}

    examples = [torch.tensor([1]), torch.tensor([2, 1])]
    dataset = open_corpus(Corpus(examples, examples, collate=collate_examples), bucket_clips=False)
    assert sorted(dataset.read_microbatches(range(1)).labels.tolist()) == [[1, -100], [2, 1]]
    assert dataset.label_padding == -100
