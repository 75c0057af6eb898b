"""Held-out metrics whose value is not that of any single batch or token."""

from types import SimpleNamespace

import numpy as np
import pytest
from torch import nn

from kinetic.backends.pytorch.evaluation.metrics import _create_decoder
from kinetic.errors import ConfigError
from kinetic.interfaces import Batch
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


def compute_margin(outputs, labels):
    """It raises without an example of both classes."""
    return outputs[labels == 0, 0].min() - outputs[labels == 1, 0].max()


def create_chain(metric):
    return Chain(lambda: Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], metrics={"margin": metric}))


def evaluate_in_batches(chain, labels, batch_count):
    features, labels = np.random.default_rng(0).standard_normal((len(labels), FEATURE_COUNT), "f"), np.int32(labels)
    batches = map(Batch, np.split(features, batch_count), np.split(labels, batch_count))
    return chain.model.evaluate(chain.get_parameters(), batches)["margin"]


@pytest.mark.parametrize("labels", [[0, 0, 0, 0, 1, 1], [0, 0, 0, 1, 1, 1], [0, 1, 1, 1, 1, 1]])
def test_metric_may_be_undefined_for_single_batches(labels):
    chain = create_chain(compute_margin)
    assert evaluate_in_batches(chain, labels, 3) == pytest.approx(evaluate_in_batches(chain, labels, 1))


def test_error_of_a_batch_whose_value_is_needed_is_reported():
    chain = create_chain(lambda outputs, labels: (compute_margin(outputs, labels), 1))
    for labels in ([0, 0, 0, 1], [0, 1, 1, 1]):
        with pytest.raises(ConfigError, match="margin"):
            evaluate_in_batches(chain, labels, 2)
    with pytest.raises(ConfigError, match="margin"):
        create_chain(lambda outputs, labels: outputs.missing_attribute)


def test_marked_pieces_are_words_although_a_token_is_a_space():
    decode = _create_decoder(SimpleNamespace(tokens=["<blank>", " ", "▁one", "▁t", "wo", "x"]), 0)
    assert decode([2, 3, 4, 1, 5]).split() == ["one", "two", "x"]
