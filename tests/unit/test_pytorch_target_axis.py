"""Float targets with one value a row have an axis of size 1, which a loss or a metric must not broadcast."""

from dataclasses import replace

import pytest
import torch
from torch import nn
from torch.nn import functional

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
        lambda outputs, labels: (((outputs > 0) & (labels > 0.5)).sum(), (labels > 0.5).sum()),
        lambda outputs, labels: torch.logical_xor(outputs > -9, labels > 9).sum(),
    ],
    ids=["recall", "constant"],
)
def test_a_metric_does_not_broadcast_with_any_operation(kind, output_type, metric):
    def compute_loss(outputs, labels):  # selects the targets' shape that `metric` would broadcast
        return compute_error(outputs[:, 0] if output_type is nn.Linear else outputs[:, None], labels)

    expected = train_model(kind, output_type, compute_loss, lambda *tensors: metric(*map(torch.flatten, tensors)))
    actual = train_model(kind, output_type, compute_loss, metric)
    assert actual.evaluate_model() == pytest.approx(expected.evaluate_model())
