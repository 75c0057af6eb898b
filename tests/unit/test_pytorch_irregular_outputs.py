"""Outputs that a built-in head cannot imitate, or that lose an axis for one example, do not stop a job."""

from dataclasses import replace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


class Classifier(nn.Linear):
    def __init__(self, reshape):
        super().__init__(8, CLASS_COUNT)
        self.reshape = reshape

    def forward(self, values):
        return self.reshape(super().forward(values))


def sum_flat_losses(outputs, batch):
    logits = outputs.view(-1, CLASS_COUNT)
    return functional.cross_entropy(logits, batch["labels"].long(), reduction="sum"), len(logits)


def sum_normalized_losses(outputs, batch):
    assert torch.allclose(outputs.norm(dim=1), torch.tensor(5.0))
    return sum_flat_losses(outputs, batch)


@pytest.mark.parametrize(
    ("reshape", "loss"),
    [(torch.flatten, sum_flat_losses), (lambda values: 5 * functional.normalize(values), sum_normalized_losses)],
)
def test_stage_without_a_fitting_head_learns_from_true_gradients(reshape, loss, caplog):
    chain = Chain(lambda: Pipeline([nn.Linear(FEATURE_COUNT, 8), Classifier(reshape).requires_grad_(False)], loss=loss))
    assert "set Pipeline.create_head" in caplog.text
    start_loss = chain.evaluate_model()["loss"]
    assert chain.train_steps(range(60), delay=2).evaluate_model()["loss"] < 0.3 * start_loss


@pytest.mark.parametrize("rule", ["backprop", "synthetic"])
@pytest.mark.parametrize("single_times", [(8,), (12,), (16,), (4, 8, 12, 16)])
def test_classifier_may_squeeze_the_outputs_of_one_clip(rule, single_times):
    def label_clips(batch):
        rows = [int(batch.lengths.argmax())] if batch.lengths.max() in single_times else slice(None)
        labels = batch.labels[rows][:, :1].repeat(batch.labels.shape[1], axis=1)
        return replace(batch, features=batch.features[rows], labels=labels, lengths=batch.lengths[rows])

    def train_model(reshape):
        def build_pipeline():
            return Pipeline([nn.Linear(FEATURE_COUNT, 8), Classifier(reshape)], pass_lengths=False)

        chain = Chain(build_pipeline, "clips", transform=label_clips, rule=rule).train_steps(range(12))
        return chain.get_parameters(), chain.evaluate_model()

    actual = train_model(lambda values: values.mean(1, keepdim=True).squeeze())
    np.testing.assert_equal(actual, train_model(lambda values: values.mean(1)))
