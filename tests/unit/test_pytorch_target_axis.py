"""Float targets with one value a row have an axis of size 1, which a loss or a metric must not broadcast."""

from dataclasses import replace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from kinetic.interfaces import Batch
from kinetic.pytorch import Pipeline
from tests.pytorch_support import FEATURE_COUNT, Chain
from tests.unit.test_pytorch_training import assert_same_arrays, create_sgd

pytestmark = pytest.mark.filterwarnings("ignore:Using a target size")


class ScalarOutput(nn.Linear):
    def forward(self, values):
        return super().forward(values).squeeze(-1)


def compute_error(outputs, labels):
    return (outputs - labels).square().mean()


def compute_padded_error(outputs, labels, lengths):
    return (outputs - labels).square()[torch.arange(labels.shape[1]) < lengths[:, None]].mean()


def compute_ranking_error(outputs, labels):
    return (outputs - outputs.T - (labels - labels.T)).square().mean()


def train_model(kind, output_type, loss, metric=None, **options):
    def build_pipeline():
        stages, metrics = [nn.Linear(FEATURE_COUNT, 8), output_type(8, 1)], {"error": metric or loss}
        return Pipeline(stages, loss=loss, metrics=metrics, create_optimizer=create_sgd, pass_lengths=False, **options)

    def select_target(batch):
        return replace(batch, labels=batch.features[..., :1].copy())

    return Chain(build_pipeline, kind, transform=select_target, microbatches_per_step=2).train_steps(range(3))


@pytest.mark.parametrize(
    ("kind", "output_type", "loss", "metric"),
    [
        ("regression", ScalarOutput, compute_error, None),
        ("clips", ScalarOutput, compute_error, None),
        ("clips", ScalarOutput, nn.MSELoss(), None),
        ("clips", ScalarOutput, compute_padded_error, None),
        ("clips", nn.Linear, lambda outputs, labels: functional.mse_loss(outputs[:, 0], labels), compute_error),
        ("clips", ScalarOutput, lambda outputs, labels: compute_error(outputs, labels[:, 0]), compute_error),
    ],
)
def test_a_function_gets_targets_in_the_shape_that_it_does_not_broadcast(kind, output_type, loss, metric):
    expected, actual = train_model(kind, nn.Linear, compute_error), train_model(kind, output_type, loss, metric)
    assert_same_arrays(actual.get_parameters(), expected.get_parameters(), 1e-5)
    assert actual.evaluate_model() == pytest.approx(expected.evaluate_model(), rel=1e-4)


def test_a_pairwise_loss_keeps_the_axis():
    shapes = set()

    def compute_loss(outputs, labels):
        shapes.add(labels.shape[1:])
        return compute_ranking_error(outputs, labels)

    train_model("regression", nn.Linear, compute_loss, count_labels=lambda *_: 1).evaluate_model()
    assert shapes == {(1,)}


def test_a_quantile_loss_gets_targets_to_which_it_adds_the_axis_itself():
    def train_quantiles(convert_labels):
        def compute_loss(outputs, labels):
            errors, quantiles = convert_labels(labels) - outputs, torch.tensor([0.1, 0.5, 0.9])
            return torch.maximum(quantiles * errors, (quantiles - 1) * errors).mean()

        chain = train_model("regression", lambda width, _: nn.Linear(width, 3), compute_loss, count_labels=lambda *_: 1)
        return chain.evaluate_model()

    expected = train_quantiles(lambda labels: labels.reshape(-1, 1))
    assert train_quantiles(lambda labels: labels.unsqueeze(-1)) == pytest.approx(expected)


@pytest.mark.parametrize("kind", ["regression", "clips"])
@pytest.mark.parametrize("output_type", [ScalarOutput, nn.Linear])
@pytest.mark.parametrize(
    "metric",
    [
        lambda outputs, labels: np.abs(outputs.numpy() - labels.numpy()).mean(),
        lambda outputs, labels: np.mean((np.array(outputs.tolist()) > 0.5) == (np.array(labels.tolist()) > 0.5)),
        lambda outputs, labels: (((outputs > 0) & (labels > 0.5)).sum(), (labels > 0.5).sum()),
        lambda outputs, labels: torch.logical_xor(outputs > -9, labels > 9).sum(),
    ],
    ids=["numpy", "lists", "recall", "constant"],
)
def test_a_metric_does_not_broadcast_with_any_operation(kind, output_type, metric):
    def compute_loss(outputs, labels):  # selects the targets' shape that `metric` would broadcast
        return compute_error(outputs[:, 0] if output_type is nn.Linear else outputs[:, None], labels)

    expected = train_model(kind, output_type, compute_loss, lambda *tensors: metric(*map(torch.flatten, tensors)))
    actual = train_model(kind, output_type, compute_loss, metric)
    assert actual.evaluate_model() == pytest.approx(expected.evaluate_model())


def test_a_metric_does_not_broadcast_if_a_training_microbatch_has_one_row():
    def build_pipeline():
        metrics = {"error": lambda outputs, labels: np.square(outputs[:, 0].numpy() - labels.numpy()).mean()}
        return Pipeline([nn.Linear(FEATURE_COUNT, 1)], metrics=metrics)

    features = np.random.default_rng(0).standard_normal((8, FEATURE_COUNT), np.float32)
    chain = Chain(build_pipeline, "regression", transform=lambda _: Batch(features[:1], features[:1, :1]))
    metrics = chain.model.evaluate(chain.get_parameters(), [Batch(features, features[:, :1])])
    assert metrics["error"] == pytest.approx(metrics["loss"], rel=1e-5)


@pytest.mark.parametrize("output_type", [ScalarOutput, nn.Linear])
def test_a_loss_that_truncates_its_last_axis_gets_flat_targets(output_type):
    def compute_loss(outputs, labels):
        outputs = outputs.flatten()
        count = min(outputs.shape[-1], labels.shape[-1])
        return functional.mse_loss(outputs[..., :count], labels[..., :count])

    expected = train_model("clips", nn.Linear, compute_error, count_labels=lambda *_: 1)
    actual = train_model("clips", output_type, compute_loss, count_labels=lambda *_: 1)
    assert_same_arrays(actual.get_parameters(), expected.get_parameters(), 1e-5)


def compute_truncated_error(estimate, target, length):
    count = min(estimate.shape[-1], target.shape[-1], length)
    return functional.l1_loss(estimate[..., :count], target[..., :count])


def compute_numpy_error(estimate, target, length):
    return np.abs(estimate.numpy()[:length] - target.numpy()[:length]).mean()


@pytest.mark.parametrize("compute_clip_error", [compute_truncated_error, compute_numpy_error])
def test_a_loop_over_clips_does_not_broadcast_within_a_clip(compute_clip_error):
    def evaluate_model(convert_target):
        def compute_mean(outputs, labels, lengths):
            return sum(map(compute_clip_error, outputs, map(convert_target, labels), lengths.tolist())) / len(lengths)

        loss = compute_mean if compute_clip_error is compute_truncated_error else nn.MSELoss()
        output_type = ScalarOutput if loss is compute_mean else nn.Linear

        def compute_metric(outputs, labels, lengths):
            return compute_mean(outputs.flatten(1), labels, lengths)

        return train_model("clips", output_type, loss, compute_metric).evaluate_model()

    assert evaluate_model(lambda target: target) == pytest.approx(evaluate_model(torch.flatten))
