"""The adapter on a GPU, against the same chain on the CPU."""

import pytest
import torch
from torch import nn
from torch.nn import functional

from kinetic.backends.pytorch.passes.device_sums import DeviceOperations
from kinetic.errors import ConfigError
from kinetic.learning.accumulator import HostOperations
from kinetic.learning.sums import view_sums
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, create_model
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


class Recurrent(nn.LSTM):
    def forward(self, values):
        self.flatten_parameters()
        return super().forward(values)[0]


class ReallocatedWeight(nn.Linear):
    def forward(self, values):
        self.bias.data = self.bias.data.clone()  # as `flatten_parameters` does under cuDNN
        return super().forward(values) * self.bias


class PackedRecurrent(nn.LSTM):
    def forward(self, values, lengths):
        packed = nn.utils.rnn.pack_padded_sequence(values, lengths, batch_first=True, enforce_sorted=False)
        return nn.utils.rnn.pad_packed_sequence(super().forward(packed)[0], batch_first=True)


class HostLengths(nn.Linear):
    def forward(self, values, lengths):
        return super().forward(values), lengths.cpu()


class Classifier(nn.Linear):
    def compute_loss(self, outputs, labels):
        return functional.cross_entropy(outputs * self.bias.exp(), labels)


class DecoderLoss(nn.LSTM):
    def forward(self, outputs, labels, lengths, label_lengths):
        log_probabilities = super().forward(outputs)[0].log_softmax(-1).transpose(0, 1)
        losses = functional.ctc_loss(log_probabilities, labels, lengths, label_lengths, reduction="none")
        return (losses / label_lengths).mean()


def build_recipe(name):
    stages, weights = [nn.Linear(FEATURE_COUNT, 8), Classifier(8, CLASS_COUNT)], torch.linspace(0.5, 2, CLASS_COUNT)
    options = {
        "class_weights": {"loss": nn.CrossEntropyLoss(weights)},
        "metric_module": {"metrics": {"weighted": nn.CrossEntropyLoss(weights)}},
        "loss_method": {"loss": stages[-1].compute_loss},
        "recurrent_loss": {"loss": DecoderLoss(CLASS_COUNT, CLASS_COUNT, batch_first=True)},
    }.get(name, {})
    if name == "host_lengths":
        stages = [HostLengths(FEATURE_COUNT, 8), PackedRecurrent(8, 8), HostLengths(8, CLASS_COUNT)]
    elif name in ("flatten_parameters", "frozen_recurrent"):
        stages.insert(1, Recurrent(8, 8, batch_first=True))
    elif name == "reallocated_weight":
        stages.insert(1, ReallocatedWeight(8, 8))
    if name == "frozen_recurrent":
        nn.ModuleList(stages[:2]).requires_grad_(False).eval()
    return Pipeline(stages, create_optimizer=create_sgd, pass_lengths=name == "host_lengths", **options)


@pytest.mark.parametrize("rule", ["synthetic", "delayed"])
@pytest.mark.parametrize(
    "name",
    [
        *("class_weights", "metric_module", "loss_method", "recurrent_loss"),
        *("host_lengths", "flatten_parameters", "reallocated_weight", "frozen_recurrent"),
    ],
)
def test_recipe_on_cuda_equals_that_on_the_cpu(name, rule, monkeypatch):
    def sketch_on_host(_, gradients, *arguments):
        arrays = [None if item is None else item.numpy(force=True) for item in gradients]
        return HostOperations().sketch_gradients(arrays, *arguments)

    monkeypatch.setattr(DeviceOperations, "sketch_gradients", sketch_on_host)  # a device draws other random signs
    kind = "transcripts" if name == "recurrent_loss" else "clips"
    expected, actual = (
        Chain(lambda: build_recipe(name), kind, rule=rule, model=model, learning_rate=0.3) for model in (None, CUDA)
    )
    for chain in (expected, actual):
        chain.train_steps(range(10), delay=3)
    assert_same_arrays(actual.get_parameters(), expected.get_parameters(), 1e-3)
    assert actual.evaluate_model()["loss"] == pytest.approx(expected.evaluate_model()["loss"], rel=1e-3)


def test_the_seed_applies_to_weights_that_the_factory_creates_on_cuda():
    def build_stages():
        return [nn.Linear(FEATURE_COUNT, 8, device="cuda"), nn.Linear(8, CLASS_COUNT, device="cuda")]

    assert_same_arrays(*(Chain(build_stages, model=CUDA).get_parameters() for _ in range(2)), 0)


def test_a_counter_with_a_small_effect_is_refused_on_cuda():
    class CountingLayer(nn.Linear):
        count = 0

        def forward(self, values):
            self.count += 1
            return super().forward(values) * (1.003 if self.count > 500 else 1)

    with pytest.raises(ConfigError, match="count"):
        create_model(lambda: [CountingLayer(FEATURE_COUNT, CLASS_COUNT)], model=CUDA)


def test_a_shed_batch_sends_no_vector_from_cuda():
    chain = Chain(split_mlp(), model=CUDA)
    chain.stages[0].forward(chain.weights[0], range(1), b"", accumulate=True, is_backlogged=False, is_shedding=True)
    assert not len(view_sums(chain.stages[0].take_update(is_remote=True)).items)
