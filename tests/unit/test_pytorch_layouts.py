"""Channel-first targets, ignored classes, the lengths of clips with one label, and seeds that a module sets."""

import sys

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.backends.pytorch.model import PytorchModel
from kinetic.interfaces import Batch
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, SampleDataset


def compute_clip_loss(outputs, labels, lengths):
    return (outputs - labels).square().mean()


@pytest.mark.parametrize(("shape", "loss"), [((1, 9), compute_clip_loss), ((5, 5), None)])
def test_channel_first_outputs_are_compared_with_targets_of_the_same_layout(shape, loss):
    features = np.random.default_rng(0).standard_normal((4, *shape), np.float32)
    batch = Batch(features, features.swapaxes(1, 2).copy(), np.full(4, shape[1]), time_axis=2)

    def build_pipeline():
        return Pipeline([nn.Conv1d(shape[0], shape[0], 1, bias=False)], loss=loss, pass_lengths=False)

    identity = {"0.weight": np.eye(shape[0], dtype=np.float32)[..., None]}
    assert Chain(build_pipeline, transform=lambda _: batch).model.evaluate(identity, [batch])["loss"] < 1e-9


def test_accuracy_omits_the_class_that_the_loss_ignores():
    def build_pipeline():
        return Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT, bias=False)], loss=nn.CrossEntropyLoss(ignore_index=0))

    identity = np.eye(FEATURE_COUNT, dtype=np.float32)
    batch = Batch(identity[[1, 1, 2, 2]], np.array([0, 0, 2, 3]))
    assert Chain(build_pipeline).model.evaluate({"0.weight": identity[:CLASS_COUNT]}, [batch])["accuracy"] == 0.5


def convert_to_clip_labels(batch):
    return Batch(batch.features, batch.labels[:, 0], extras={"lengths": batch.lengths})


@pytest.mark.parametrize("is_pooled", [False, True])
def test_clips_with_one_label_reach_the_first_stage_with_their_lengths(is_pooled):
    class Encoder(nn.Linear):
        def forward(self, features, input_lengths=None):
            assert torch.equal(input_lengths, features.any(2).sum(1))
            return super().forward(features[:, 0] if is_pooled else features)

    chain = Chain(lambda: [Encoder(6, 8), nn.Linear(8, CLASS_COUNT)], "clips", transform=convert_to_clip_labels)
    assert chain.evaluate_model()["loss"] > chain.train_steps(range(30)).evaluate_model()["loss"]


def test_a_seed_that_the_module_sets_when_imported_does_not_change_the_first_model(tmp_path, monkeypatch):
    source = "import torch\ntorch.manual_seed(1234)\ndef build_stages():\n    return [torch.nn.Linear(6, 4)]\n"
    (tmp_path / "seeding_model.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    settings = ModelSettings(factory="seeding_model:build_stages"), TrainingSettings(rule="backprop")
    models = [PytorchModel(*settings, PredictorSettings(), SampleDataset()) for _ in range(2)]
    sys.modules.pop("seeding_model", None)
    np.testing.assert_equal(*(model.create_optimizer(0, None).dump_state() for model in models))
