"""The gradient mode of a program that calls the Python API changes no result."""

import pytest
import torch
from torch import nn

from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


def build_pipeline():
    stages = [nn.Sequential(nn.Linear(FEATURE_COUNT, 8), nn.BatchNorm1d(8)), nn.Linear(8, CLASS_COUNT)]
    return Pipeline(stages, loss=lambda outputs, labels: nn.functional.cross_entropy(outputs, labels))


def run_client_operations():
    """A client checks the model, evaluates it, and repeats training passes in its test for a collapse."""
    chain = Chain(build_pipeline)
    chain.run_forward(0)
    return chain.model.profile, chain.evaluate_model(), chain.stages[-1].take_update(is_remote=True)


@pytest.mark.parametrize("disable_gradients", [torch.no_grad, torch.inference_mode])
def test_a_client_may_have_disabled_gradients(disable_gradients):
    expected = run_client_operations()
    with disable_gradients():
        assert run_client_operations() == expected
        assert not torch.is_grad_enabled()
