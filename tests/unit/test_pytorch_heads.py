"""What the head of a PyTorch stage reads, how large it is, and when it runs."""

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.backends.pytorch.passes.stage import HEAD_SAMPLE_STEPS
from kinetic.backends.signature import describe_profile_changes
from kinetic.learning.schedule import HEAD_WARMUP_STEPS
from kinetic.learning.sums import view_sums
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, create_model
from tests.unit.test_pytorch_recipes import reopen_model


class Function(nn.Module):
    """Calls `function(layers, *tensors)`."""

    def __init__(self, function, *layers):
        super().__init__()
        self.function, self.layers = function, nn.ModuleList(layers)

    def forward(self, *tensors):
        return self.function(self.layers, *tensors)


def build_skip_stages():
    """Only the second output, which is channel-first, depends on the features. The others fit no frame."""

    def encode(layers, features, lengths):
        time = features.shape[1]
        mask = torch.full((len(features), time, time), -torch.inf).triu(1)
        skip = layers[1](features).transpose(1, 2)
        return layers[0](torch.ones_like(features)), skip, mask, torch.ones(1, time, 3), torch.tensor(0.5)

    return [
        Function(encode, nn.Linear(FEATURE_COUNT, 5), nn.Linear(FEATURE_COUNT, 11)),
        Function(lambda layers, _, skip, *others: layers[0](skip.transpose(1, 2)), nn.Linear(11, CLASS_COUNT)),
    ]


def build_adapted_stage():
    frozen = nn.Sequential(nn.Linear(FEATURE_COUNT, 2048), nn.Linear(2048, 384)).requires_grad_(False)
    return nn.Sequential(frozen, nn.Linear(384, 8, False), nn.Linear(8, 384, False))


def build_linear_stages():
    return [nn.Sequential(nn.Linear(FEATURE_COUNT, 8), nn.BatchNorm1d(8)), nn.Linear(8, CLASS_COUNT)]


def test_the_built_in_head_reads_a_skip_connection():
    chain = Chain(build_skip_stages, "clips")
    assert chain.train_steps(range(60), delay=2).measure_head_loss() < 0.3  # 1.1 without the features


def test_the_synthetic_gradient_reaches_the_weights_behind_a_skip_connection():
    chain = Chain(build_skip_stages, "clips")
    initial = chain.get_parameters()["0.layers.1.weight"]
    chain.train_steps(range(10), delay=10)  # no true gradient returns
    assert np.median(np.abs(chain.get_parameters()["0.layers.1.weight"] - initial)) > 1e-2


@pytest.mark.parametrize("token_count", [CLASS_COUNT, 20_000])
def test_the_built_in_head_has_at_most_half_of_the_trained_parameters(token_count):
    def build_stages():
        return [build_adapted_stage(), nn.Linear(384, token_count)]

    trained_count = 16 * 384
    assert 0 < create_model(build_stages).count_parameters(0) - trained_count <= trained_count / 2


def test_the_head_of_an_encoder_has_at_most_half_of_the_trained_parameters():
    def build_pipeline():
        decoder = Function(lambda layers, values: layers[0](values[:, :3]), nn.Linear(384, CLASS_COUNT))

        def compute_loss(logits, labels, lengths, label_lengths):
            return nn.functional.cross_entropy(logits[:, 0], labels[:, 0])

        return Pipeline([build_adapted_stage(), decoder], loss=compute_loss, pass_lengths=False)

    state = Chain(build_pipeline, "transcripts").train_steps(range(2)).dump_states()[0]
    assert "predictor/classifier.weight" in state
    assert state["optimizer/predictor_moments"].shape[1] <= 16 * 384 / 2


def test_an_untrusted_head_runs_on_a_sample_of_the_steps_and_the_stage_still_learns():
    calls = []

    def predict_constant(layers, values):
        calls.append(None)
        return layers[0](0 * values)

    def build_pipeline():
        return Pipeline(
            build_linear_stages(), create_head=lambda _: Function(predict_constant, nn.Linear(8, CLASS_COUNT))
        )

    chain = Chain(build_pipeline, microbatches_per_step=1).train_steps(range(HEAD_WARMUP_STEPS), delay=1)
    assert len(calls) >= HEAD_WARMUP_STEPS
    before = chain.get_parameters()
    calls.clear()
    step_count = HEAD_WARMUP_STEPS + 3 * HEAD_SAMPLE_STEPS
    after = chain.train_steps(range(HEAD_WARMUP_STEPS, step_count), delay=1).get_parameters()
    assert len(calls) == 3
    assert after["0.1.num_batches_tracked"] == step_count
    assert np.abs(after["0.0.weight"] - before["0.0.weight"]).max() > 0.02


def test_a_shedding_stage_skips_its_head_and_sends_the_same_output():
    chain = Chain(build_linear_stages)
    stage, results = chain.stages[0], []
    for is_shedding in (False, True):
        options = {"accumulate": True, "is_backlogged": False, "is_shedding": is_shedding}
        payload, _ = stage.forward(chain.weights[0], range(1), b"", **options)
        sums = view_sums(stage.take_update(is_remote=True))
        assert (sums.statistics.row_count, sums.statistics.shed_rows) == (16, 16 * is_shedding)
        assert bool(sums.items.size) != is_shedding
        results.append((payload, bytes(sums.trailer)))
    assert results[0] == results[1]


@pytest.mark.parametrize(("whitening", "change_min"), [(False, 1e-3), (True, 0)])
def test_frozen_stages_at_the_start_of_the_chain_run_no_backward_pass(whitening, change_min):
    flags = []

    def record_flag(layers, values):
        flags.append(values.requires_grad)
        return layers[0](values)

    def build_stages():
        layers = [nn.Linear(FEATURE_COUNT, FEATURE_COUNT).requires_grad_(index == 2) for index in range(4)]
        return [Function(record_flag, layer) for layer in [*layers, nn.Linear(FEATURE_COUNT, CLASS_COUNT)]]

    chain = Chain(build_stages, whitening=whitening)
    initial = chain.get_parameters()["2.layers.0.weight"]
    flags.clear()
    chain.train_steps(range(1))
    assert flags == [False, False, False, True, True]
    assert np.abs(chain.get_parameters()["2.layers.0.weight"] - initial).min() > change_min


def test_a_version_5_state_with_another_head_size_keeps_the_stage_and_gets_an_untrusted_head():
    chain = Chain(build_linear_stages).train_steps(range(10))
    states = chain.dump_states()
    states[0]["optimizer/averages"][0] = 5
    states[0]["predictor/out"] = np.zeros((20_000, 8), np.float32)
    restored = Chain(build_linear_stages, states=states)
    assert restored.evaluate_model() == chain.evaluate_model()
    assert restored.leaders[0].get_metrics()["trust"] == 0
    assert restored.train_steps(range(10, 30)).evaluate_model()["loss"] < chain.evaluate_model()["loss"]


@pytest.mark.parametrize("is_frozen_first", [False, True])
def test_the_head_keeps_its_size_and_weights_when_its_stage_is_frozen_or_unfrozen(is_frozen_first):
    is_frozen = is_frozen_first

    def build_stages():
        frozen = nn.Linear(8, 1024).requires_grad_(not is_frozen)
        return [nn.Sequential(nn.Linear(FEATURE_COUNT, 8), frozen), nn.Linear(1024, CLASS_COUNT)]

    chain = Chain(build_stages).train_steps(range(2))
    is_frozen, state = not is_frozen_first, chain.dump_states()[0]
    profile = reopen_model(chain.model, chain.model.profile).profile
    assert describe_profile_changes(chain.model.profile, profile, allows_freezing=True) == ""
    restored = reopen_model(chain.model, profile, is_validated=True).create_optimizer(0, state).dump_state()
    assert (restored["predictor/up"] == state["predictor/up"]).all()
