"""Channel-first targets, ignored classes, the lengths of clips with one label, and seeds that a module sets."""

import sys

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.backends.pytorch.model import PytorchModel
from kinetic.errors import ConfigError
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


def compute_masked_error(outputs, labels, lengths):
    return (outputs - labels).square().mean(1)[torch.arange(outputs.shape[-1]) < lengths[:, None]].mean()


@pytest.mark.parametrize(
    ("output_kind", "loss"),
    [
        ("flat", nn.MSELoss()),
        ("frames", None),
        ("pooled", None),
        ("pooled", nn.MSELoss()),
    ],
)
def test_as_many_float_targets_as_frames_follow_the_models_output(output_kind, loss):
    class Model(nn.Linear):
        def forward(self, features, lengths):
            if output_kind == "pooled":
                return super().forward(features[:, 0])
            return super().forward(features)[..., 0 if output_kind == "flat" else slice(1)]

    features, lengths = np.random.default_rng(0).standard_normal((3, 9, 4), "f"), np.array([9, 4, 6])
    batch = Batch(features, features[..., 0].copy(), extras={"lengths": lengths})
    chain = Chain(lambda: Pipeline([Model(4, 9)], loss=loss), transform=lambda _: batch).train_steps(range(2))
    zeros = {name: np.zeros_like(values) for name, values in chain.get_parameters().items()}
    labels = batch.labels[np.arange(9) < lengths[:, None]] if output_kind in ("flat", "frames") else batch.labels
    assert chain.model.evaluate(zeros, [batch])["loss"] == pytest.approx(np.square(labels).mean())


@pytest.mark.parametrize("channel_count", [1, 2])
def test_a_loss_that_masks_another_axis_than_time_is_refused(channel_count):
    waveforms = np.random.default_rng(0).standard_normal((4, channel_count, 20), "f")

    def create_chain(loss, batch):
        def build_pipeline():
            return Pipeline([nn.Conv1d(channel_count, channel_count, 1)], loss=loss, pass_lengths=False)

        return Chain(build_pipeline, transform=lambda _: batch)

    batch = Batch(waveforms, waveforms, np.full(4, channel_count))
    create_chain(compute_clip_loss, batch)
    create_chain(compute_masked_error, Batch(waveforms, waveforms.swapaxes(1, 2), np.full(4, 20), time_axis=2))
    with pytest.raises(ConfigError, match=r"set data\.time_axis"):
        create_chain(compute_masked_error, batch)


@pytest.mark.parametrize(("is_metric", "scale"), [(True, 1), (True, 2), (False, 2)])
def test_a_metric_or_a_scaled_mask_of_another_axis_than_time_is_refused(is_metric, scale):
    def compute_error(outputs, labels, lengths):
        return compute_masked_error(outputs, labels, scale * lengths)

    def build_pipeline():
        options = {"loss": nn.L1Loss(), "metrics": {"error": compute_error}} if is_metric else {"loss": compute_error}
        return Pipeline([nn.ConvTranspose1d(1, 1, scale, scale)], pass_lengths=False, **options)

    waveforms = np.random.default_rng(0).standard_normal((4, 1, 20), "f")
    with pytest.raises(ConfigError, match=r"set data\.time_axis"):
        Chain(build_pipeline, transform=lambda _: Batch(waveforms, waveforms.repeat(scale, 2), np.full(4, 1)))
