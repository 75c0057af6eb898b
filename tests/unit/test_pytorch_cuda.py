"""The adapter on a GPU, against the same chain on the CPU."""

import pytest
import torch
from torch import nn

from tests.pytorch_support import CLASS_COUNT, Chain
from tests.unit.test_pytorch_training import (
    RULES,
    Output,
    RandomScale,
    assert_same_arrays,
    build_frozen,
    build_task,
    create_sgd,
    split_mlp,
)

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
CUDA = {"device": "cuda"}


@pytest.fixture(autouse=True)
def disable_tensor_float32(monkeypatch):
    monkeypatch.setattr(torch.backends.cudnn, "allow_tf32", False)


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("kind", ["classes", "regression", "clips", "transcripts"])
def test_training_on_cuda_equals_training_on_the_cpu(kind, rule):
    expected, actual = (
        Chain(lambda: build_task(kind, create_optimizer=create_sgd), kind, rule=rule, model=model, learning_rate=0.05)
        for model in (None, CUDA)
    )
    for chain in (expected, actual):
        chain.train_steps(range(8), delay=2)
    assert_same_arrays(actual.get_parameters(), expected.get_parameters(), 1e-3)
    assert actual.evaluate_model()["loss"] == pytest.approx(expected.evaluate_model()["loss"], rel=1e-3)


@pytest.mark.parametrize("rule", ["synthetic", "delayed"])
def test_recomputation_on_cuda_replays_dropout_and_batch_norm(rule):
    factory = split_mlp(lambda: nn.Sequential(nn.BatchNorm1d(12), RandomScale()), create_optimizer=create_sgd)
    retained, recomputed = (
        Chain(factory, rule=rule, model=CUDA).train_steps(range(12), delay=5, is_backlogged=is_backlogged)
        for is_backlogged in (False, True)
    )
    assert_same_arrays(recomputed.get_parameters(), retained.get_parameters(), 1e-5)


def test_custom_head_trains_on_cuda():
    def build_pipeline():
        return build_task("transcripts", create_head=lambda stage: Output([8, 10][stage], CLASS_COUNT))

    chain = Chain(build_pipeline, "transcripts", model=CUDA, wire_dtype="bfloat16")
    assert 0.5 * chain.evaluate_model()["loss"] > chain.train_steps(range(50), delay=2).evaluate_model()["loss"]


def test_state_from_the_cpu_restores_frozen_parameters_on_cuda():
    original = Chain(lambda: build_frozen(1)).train_steps(range(2))
    restored = Chain(lambda: build_frozen(2), states=original.dump_states(), model=CUDA)
    for chain in (original, restored):
        chain.train_steps(range(2, 4))
    assert_same_arrays(restored.get_parameters(), original.get_parameters(), 1e-3)
