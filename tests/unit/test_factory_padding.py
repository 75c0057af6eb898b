"""Kinetic pads only with the values of the user's collate function, and never by more than in training."""

import sys
import types

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.utils.rnn import pad_sequence

from kinetic.backends.pytorch.passes.boundary import convert_batch
from kinetic.backends.pytorch.passes.seeding import CPU
from kinetic.data import Corpus
from kinetic.data.datasets import open_dataset
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests import pytorch_support
from tests.pytorch_support import Chain, convert_to_tensors


@pytest.fixture
def open_corpus(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))

    def open_corpus(corpus, microbatch_frames=2):
        monkeypatch.setitem(sys.modules, "padded_data", types.SimpleNamespace(build_corpus=lambda: corpus))
        settings = DataSettings(
            factory="padded_data:build_corpus", microbatch_frames=microbatch_frames, has_blank=False
        )
        dataset = open_dataset(settings, seed=0, total_frames=None, epochs=2)
        monkeypatch.setattr(pytorch_support, "SampleDataset", lambda *_: dataset)
        return dataset

    return open_corpus


def collate_tokens(examples, label_padding, has_label_lengths=True):
    examples = sorted(examples, key=len, reverse=True)
    tokens = pad_sequence(examples, True, 31)
    batch = {"features": tokens, "labels": pad_sequence([item[1:] for item in examples], True, label_padding)}
    batch |= {"padding_mask": tokens == 31, "additive_mask": torch.where(tokens == 31, -torch.inf, 0)}
    batch |= {"phones": pad_sequence(examples, True, -100)}
    return batch | ({"label_lengths": [len(item) - 1 for item in examples]} if has_label_lengths else {})


def create_token_corpus(lengths, collate):
    examples = [2 + torch.arange(length) for length in lengths]
    return Corpus(examples, examples, collate=collate, lengths=[1] * len(examples), class_count=32)


@pytest.mark.parametrize("lengths", [range(3, 19), [9, 4, 12, 6] * 16], ids=["other_probes", "equal_probes"])
@pytest.mark.parametrize("options", [(-1,), (1,), (1, False), (-100,), (0,)])
@pytest.mark.parametrize("size", [1, 3])
def test_model_gets_the_padding_of_the_collate_function(open_corpus, lengths, options, size):
    dataset = open_corpus(create_token_corpus(lengths, lambda items: collate_tokens(items, *options)))
    for start in range(5):
        (tokens,), targets = convert_batch(
            dataset.read_microbatches(range(start, start + size)), CPU, pass_lengths=False
        )
        order = (tokens != 31).sum(1).argsort(descending=True)
        expected = collate_tokens([row[row != 31] for row in tokens], *options)
        for name, values in {"features": tokens, "labels": targets.labels.long(), **targets.extras}.items():
            torch.testing.assert_close(values[order], expected[name], msg=name)


@pytest.mark.parametrize("size", [1, 3])
def test_default_collator_marks_its_padding_in_a_padding_mask(open_corpus, size):
    examples = [
        {"features": np.ones((time, 2)), "labels": time % 2, "padding_mask": np.zeros(time, bool)}
        for time in range(3, 19)
    ]
    dataset = open_corpus(Corpus(examples, examples, lengths=[1] * len(examples)))
    (features,), targets = convert_batch(dataset.read_microbatches(range(size)), CPU, pass_lengths=False)
    assert targets.extras["padding_mask"].any() and targets.extras["padding_mask"].equal(features[..., 0] == 0)


def test_padding_that_is_no_constant_is_not_guessed(open_corpus):
    def collate(items):
        batch = collate_tokens(items, -100)
        return batch | {"pair_mask": batch["padding_mask"][:, None].expand(-1, batch["features"].shape[1], -1)}

    with pytest.raises(ConfigError, match=r"pads 'pair_mask' with no constant value; set cluster\.batch_microbatches"):
        open_corpus(create_token_corpus(range(3, 19), collate)).read_microbatches(range(8))


def test_held_out_clips_are_not_padded_if_the_training_clips_are_crops(open_corpus):
    held_out = [(np.full((8 + index % 5, 2), index + 1.0), index % 2) for index in range(20)]
    dataset = open_corpus(Corpus([(clip[:8], label) for clip, label in held_out], held_out), 64)
    clips = [clip for batch in dataset.iterate_validation() for clip in batch.features]
    np.testing.assert_equal(sorted(clips, key=np.max), [clip for clip, _ in held_out])


def compute_soft_loss(outputs, labels):
    labels = labels if labels.is_floating_point() else functional.one_hot(labels, 4)
    return -(labels * outputs.log_softmax(-1)).sum(-1).mean()


@pytest.mark.parametrize("loss", [nn.CrossEntropyLoss(), compute_soft_loss])
def test_held_out_classes_fit_soft_training_labels(open_corpus, loss):
    def collate_soft_labels(items):
        features, labels = torch.utils.data.default_collate(items)
        return features, 0.05 + 0.8 * functional.one_hot(labels, 4)

    def build_model():
        return nn.Sequential(nn.Linear(4, 8), nn.Linear(8, 4))

    features, model = torch.randn(30, 4, generator=torch.Generator().manual_seed(0)), build_model()
    rows = list(zip(features, features.argmax(1), strict=True))
    open_corpus(Corpus(rows, rows, collate=collate_soft_labels, validation_collate=torch.utils.data.default_collate), 8)
    chain = Chain(lambda: Pipeline(list(build_model()), loss=loss))
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    expected = functional.cross_entropy(model(features), features.argmax(1)).item()
    assert chain.evaluate_model()["loss"] == pytest.approx(expected, rel=1e-5)


class Scorer(nn.Linear):
    def forward(self, values):
        return super().forward(values.amax(1)).squeeze(-1)


def test_head_fits_one_score_for_each_clip(open_corpus, caplog):
    clips = [(torch.full((4 + index, 2), index / 8), index / 8 + 0.01) for index in range(16)]
    open_corpus(Corpus(clips, clips), 30)
    chain = Chain(lambda: Pipeline([nn.Linear(2, 8), Scorer(8, 1)], loss=nn.MSELoss(), pass_lengths=False))
    start_loss = chain.evaluate_model()["loss"]
    assert chain.train_steps(range(10)).evaluate_model()["loss"] < start_loss
    assert chain.measure_head_loss() > 0 and "predictor" not in caplog.text


def test_held_out_batches_stay_whole_if_kinetic_pads_nothing(open_corpus):
    examples = [{"features": np.ones((12, 2)), "labels": index % 2, "lengths": 3 + index % 9} for index in range(20)]
    [batch] = open_corpus(Corpus(examples, examples), 10_000).iterate_validation()
    assert len(batch.labels) == 20


def test_held_out_classes_fit_soft_labels_of_the_training_examples(open_corpus):
    train = [(np.ones(4, np.float32), np.full(4, 0.25, np.float32))] * 8
    held_out = [(np.ones(4, np.float32), index % 4) for index in range(8)]
    [batch] = open_corpus(Corpus(train, held_out), 64).iterate_validation()
    assert batch.labels.dtype.kind == "i" and batch.labels.tolist() == [0, 1, 2, 3] * 2


def test_stacking_accepts_values_for_each_frame_without_a_constant_padding(open_corpus):
    def collate(items):
        batch = collate_tokens(items, -100)
        return batch | {"noise": torch.randn(batch["features"].shape)}

    batch = open_corpus(create_token_corpus(range(3, 19), collate)).read_microbatches(range(8))
    assert batch.extras["noise"].shape == batch.features.shape


def test_stacking_keeps_the_meaning_of_an_attention_mask_whose_true_is_padding(open_corpus):
    def collate(items):
        batch = collate_tokens(items, -100)
        return batch | {"attention_mask": batch["padding_mask"], "lengths": (~batch["padding_mask"]).sum(1)}

    batch = open_corpus(create_token_corpus(range(3, 19), collate)).read_microbatches(range(8))
    assert np.array_equal(batch.extras["attention_mask"], batch.features == 31)
