"""The adapter's numerics, against plain PyTorch where it offers a reference."""

import gc
import random
import weakref

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from kinetic.backends.pytorch.passes.device_sums import DeviceOperations
from kinetic.backends.pytorch.pipeline import get_unsplit_model
from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.interfaces import Batch
from kinetic.learning.accumulator import GradientAccumulator
from kinetic.learning.layout import Layout
from kinetic.learning.rule import Agreement
from kinetic.pytorch import Pipeline, compute_ctc_loss, split_sequential
from tests.learning_support import decode_sums
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, SampleDataset, convert_to_tensors, create_model

RULES = ["synthetic", "backprop", "delayed"]


def create_sgd(parameters, learning_rate):
    return torch.optim.SGD(parameters.values(), learning_rate)


def create_adam(parameters, learning_rate):
    return torch.optim.Adam(parameters.values(), learning_rate)


def build_mlp(middle=nn.Identity):
    return nn.Sequential(
        nn.Linear(FEATURE_COUNT, 12), middle(), nn.ReLU(inplace=True), nn.Linear(12, 9), nn.Tanh(), nn.Linear(9, 4)
    )


def split_mlp(middle=nn.Identity, **options):
    return lambda: Pipeline(split_sequential(build_mlp(middle), [2, 5]), pass_lengths=False, **options)


class Frontend(nn.Module):
    """Returns activations, lengths, a boolean mask, an additive mask and a differentiable skip connection."""

    def __init__(self, stride):
        super().__init__()
        self.convolution = nn.Conv1d(FEATURE_COUNT, 8, stride, stride=stride)

    def forward(self, features, lengths):
        values = self.convolution(features.transpose(1, 2)).transpose(1, 2)
        lengths = lengths // self.convolution.stride[0]
        is_padding = torch.arange(values.shape[1], device=values.device) >= lengths[:, None]
        additive_mask = torch.zeros_like(is_padding, dtype=torch.float32).masked_fill(is_padding, -torch.inf)
        return values, lengths, is_padding, additive_mask, values.sin()


class Encoder(nn.Module):
    def __init__(self):
        super().__init__()
        self.attention = nn.TransformerEncoderLayer(8, 2, 16, dropout=0.0, batch_first=True)
        self.recurrent = nn.LSTM(8, 5, batch_first=True, bidirectional=True)  # reads the padding too

    def forward(self, values, lengths, is_padding, additive_mask, skip):
        assert (is_padding.dtype, additive_mask.requires_grad) == (torch.bool, False)
        values = self.attention(values, src_key_padding_mask=additive_mask)
        return checkpoint(self.recurrent, values + skip, use_reentrant=False)[0], lengths


class Output(nn.Linear):
    def forward(self, values, lengths, *_):
        return super().forward(values), lengths


def build_sequence_stages(stride):
    return [Frontend(stride), Encoder(), Output(10, CLASS_COUNT)]


def compute_reference_loss(model, batch):
    features, labels = torch.tensor(batch.features), torch.tensor(batch.labels)
    if batch.lengths is None:
        if labels.is_floating_point():
            return functional.mse_loss(model(features), labels)
        return functional.cross_entropy(model(features), labels.long())
    values = (features, torch.tensor(batch.lengths))
    for stage in model:
        values = stage(*values)
    logits, lengths = values
    if batch.label_lengths is None:
        return functional.cross_entropy(logits.transpose(1, 2), labels.long(), ignore_index=0)  # 0 marks the padding
    log_probabilities, label_lengths = logits.log_softmax(-1).transpose(0, 1), torch.tensor(batch.label_lengths)
    return functional.ctc_loss(log_probabilities, labels, lengths, label_lengths, reduction="sum") / label_lengths.sum()


def assert_same_arrays(actual, expected, tolerance=0.0):
    assert actual.keys() == expected.keys()
    for name in expected:
        np.testing.assert_allclose(actual[name], expected[name], rtol=tolerance, atol=tolerance, err_msg=name)


def build_task(kind, **options):
    if kind in ("classes", "regression"):
        return split_mlp(**options)()
    return Pipeline(build_sequence_stages(2 if kind == "transcripts" else 1), **options)


@pytest.mark.parametrize("is_backlogged", [False, True])
@pytest.mark.parametrize("kind", ["classes", "regression", "clips", "transcripts"])
def test_backprop_step_and_evaluation_equal_plain_pytorch(kind, is_backlogged):
    chain = Chain(lambda: build_task(kind, create_optimizer=create_sgd), kind, rule="backprop", learning_rate=0.5)
    reference = build_mlp() if kind in ("classes", "regression") else nn.Sequential(*build_task(kind).stages)
    reference.load_state_dict(convert_to_tensors(chain.get_parameters()))
    batch = chain.dataset.read_microbatches(range(7, 8))
    loss = compute_reference_loss(reference, batch)
    assert chain.model.evaluate(chain.get_parameters(), [batch])["loss"] == pytest.approx(loss.item(), rel=1e-4)

    loss.backward()
    torch.optim.SGD(reference.parameters(), 0.5).step()
    chain.train_steps([7], is_backlogged=is_backlogged)
    expected = {name: value.numpy() for name, value in reference.state_dict().items()}
    assert_same_arrays(chain.get_parameters(), expected, 1e-5)
    assert chain.leaders[0].get_metrics()["loss"] == pytest.approx(loss.item(), rel=1e-4)


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("kind", ["classes", "regression", "clips", "transcripts"])
def test_every_rule_trains_every_stage(kind, rule):
    chain = Chain(lambda: build_task(kind), kind, rule=rule, wire_dtype="bfloat16")
    initial, initial_loss = chain.get_parameters(), chain.evaluate_model()["loss"]
    result = chain.train_steps(range(50), delay=0 if rule == "backprop" else 3).evaluate_model()
    assert result["loss"] < 0.5 * initial_loss
    assert result.get("accuracy", 1) > 0.9 and result.get("error_rate", 0) < 0.3
    assert ("error_rate" in result, "accuracy" in result) == (kind == "transcripts", kind in ("classes", "clips"))
    assert not any(np.array_equal(value, initial[name]) for name, value in chain.get_parameters().items())


class RandomScale(nn.Dropout):
    def forward(self, values):
        return super().forward(values) * (1 + random.random() + np.random.rand())


@pytest.mark.parametrize("rule", ["synthetic", "delayed"])
def test_late_recomputation_equals_retained_graph_with_dropout_and_batch_norm(rule):
    # The bias before BatchNorm has a zero gradient, whose rounding error Adam would scale up to a full step.
    factory = split_mlp(lambda: nn.Sequential(nn.BatchNorm1d(12), RandomScale()), create_optimizer=create_sgd)
    retained = Chain(factory, rule=rule, learning_rate=0.05).train_steps(range(12), delay=5)
    recomputed = Chain(factory, rule=rule, learning_rate=0.05).train_steps(range(12), delay=5, is_backlogged=True)
    for actual, expected in zip(recomputed.dump_states(), retained.dump_states(), strict=True):
        assert_same_arrays(actual, expected, 1e-5)


@pytest.mark.parametrize("is_backlogged", [False, True])
def test_late_and_repeated_backward_uses_the_weights_of_its_forward_pass(is_backlogged):
    chain = Chain(lambda: build_task("clips"), "clips")
    gradient, saved_contexts = chain.run_forward(3, accumulate=False, is_backlogged=is_backlogged)
    late_saved_context = chain.run_forward(3, accumulate=False, is_backlogged=is_backlogged)[1][1]
    expected = chain.stages[1].backward(saved_contexts[1], gradient, accumulate=False)
    chain.train_steps(range(5))
    assert [chain.stages[1].backward(late_saved_context, gradient, accumulate=False) for _ in range(2)] == [
        expected
    ] * 2
    assert late_saved_context.nbytes == 0


def test_dropout_mask_depends_only_on_the_ids_and_leaves_global_generators_alone():
    class ConstantInput(nn.Linear):
        def forward(self, features):
            return functional.dropout(super().forward(torch.ones_like(features)))

    chain = Chain(lambda: [ConstantInput(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT)])
    python_state, torch_state = random.getstate(), torch.get_rng_state()
    first, other, repeated = (chain.run_forward(index)[1][0].forward_pass.outputs[0] for index in (0, 1, 0))
    assert torch.equal(first, repeated) and not torch.equal(first, other)
    assert random.getstate() == python_state and torch.equal(torch.get_rng_state(), torch_state)


@pytest.mark.parametrize("momentum", [0.1, None])
@pytest.mark.parametrize("rule", RULES)
def test_batch_norm_counts_each_accepted_batch_once(rule, momentum):
    chain = Chain(lambda: [nn.BatchNorm1d(FEATURE_COUNT, momentum=momentum), nn.Linear(6, CLASS_COUNT)], rule=rule)
    reference = nn.BatchNorm1d(FEATURE_COUNT, momentum=momentum)
    for step in range(4):
        chain.run_backward(*chain.run_forward(99))
        chain.stages[0].take_update(is_remote=True)  # a contribution that the leader refused
        chain.run_backward(*chain.run_forward(98, accumulate=False), accumulate=False)  # a replay
        for _ in range(step + 1):
            chain.run_backward(*chain.run_forward(step, is_backlogged=True))
            reference(torch.tensor(chain.dataset.read_microbatches(range(step, step + 1)).features))
        chain.apply_update(step)
    parameters = chain.get_parameters()
    assert parameters["0.num_batches_tracked"] == 10
    for name, expected in reference.named_buffers():
        np.testing.assert_allclose(parameters[f"0.{name}"], expected, rtol=1e-5, atol=1e-6)


@pytest.mark.parametrize("rule", RULES)
def test_batch_norm_accepts_a_microbatch_of_one_frame(rule, monkeypatch):
    chain = Chain(split_mlp(lambda: nn.BatchNorm1d(12)), rule=rule)
    initial, batch = chain.get_parameters(), chain.dataset.read_microbatches(range(1))
    with monkeypatch.context() as patch:
        patch.setattr(SampleDataset, "read_microbatches", lambda *_: Batch(batch.features[:1], batch.labels[:1]))
        chain.train_steps([0], is_backlogged=True)
    assert not np.array_equal(chain.get_parameters()["0.weight"], initial["0.weight"])
    assert chain.train_steps([1]).get_parameters()["1.num_batches_tracked"] == 1


def test_batch_of_empty_transcripts_trains(monkeypatch):
    chain = Chain(lambda: build_task("transcripts"), "transcripts")
    batch = chain.dataset.read_microbatches(range(1))
    silence = Batch(batch.features, batch.labels[:, :0], batch.lengths, 0 * batch.label_lengths)
    monkeypatch.setattr(SampleDataset, "read_microbatches", lambda *_: silence)
    assert 0.5 * chain.evaluate_model()["loss"] > chain.train_steps(range(20)).evaluate_model()["loss"]


def test_evaluation_counts_clips_that_are_too_short_for_their_transcript():
    chain = Chain(lambda: build_task("transcripts"), "transcripts")
    labels = np.array([[1, 2], [1, 1]], np.int32)  # after subsampling, 2 frames fit only the first
    batch = Batch(np.ones((2, 4, FEATURE_COUNT), np.float32), labels, np.array([4, 4]), np.array([2, 2]))
    assert chain.model.evaluate(chain.get_parameters(), [batch])["unalignable_clips"] == 1


@pytest.mark.parametrize("is_backlogged", [False, True])
def test_stage_may_use_autocast_parametrizations_and_rebind_parameter_data(is_backlogged):
    class MixedPrecision(nn.Linear):
        def forward(self, values):
            self.weight.data = self.weight.data.clamp(-100, 100)
            with torch.autocast("cpu", torch.bfloat16):
                return super().forward(values)

    def build_stages():
        return [nn.utils.parametrizations.spectral_norm(nn.Linear(6, 8)), MixedPrecision(8, 8), MixedPrecision(8, 4)]

    chain = Chain(build_stages, lookahead_steps=0).train_steps(range(60), delay=2, is_backlogged=is_backlogged)
    assert chain.evaluate_model()["accuracy"] > 0.9
    chain.run_forward(0)
    np.testing.assert_array_equal(chain.stages[2]._module.weight.detach(), chain.get_parameters()["2.weight"])


def test_other_buffers_follow_accepted_passes_and_reach_the_replicas():
    class Tracker(nn.Module):
        def __init__(self):
            super().__init__()
            self.register_buffer("call_count", torch.tensor(0))
            self.register_buffer("scale", torch.tensor(1.0))
            self.register_buffer("mask", torch.tensor([-torch.inf]))
            self.register_buffer("cache", torch.zeros(1), persistent=False)

        def forward(self, values):
            self.call_count += 1
            self.scale = self.scale * 0.5
            return values * self.scale

    chain = Chain(split_mlp(Tracker))
    for step in range(3):
        for index in range(2):
            chain.run_backward(*chain.run_forward(index, is_backlogged=True))
        chain.apply_update(step)
    parameters = chain.get_parameters()
    assert (parameters["1.call_count"], parameters["1.scale"], parameters["1.mask"]) == (6, 0.5**6, [-np.inf])
    assert "1.cache" not in parameters


def build_frozen(seed=None):
    if seed is not None:
        torch.manual_seed(seed)
    model = build_mlp(lambda: nn.BatchNorm1d(12).eval())
    model[:2].requires_grad_(False)
    model[3].bias.requires_grad_(False)
    return split_sequential(model.append(nn.Identity()), [2, 4, 5, 6])


@pytest.mark.parametrize("rule", RULES)
def test_frozen_parameters_stay_frozen_and_stages_need_no_parameters(rule):
    chain = Chain(build_frozen, rule=rule, wire_dtype="bfloat16")
    initial = chain.get_parameters()
    final = chain.train_steps(range(5), delay=1).get_parameters()
    changed = {name for name in initial if not np.array_equal(initial[name], final[name])}
    assert changed == {"3.weight", "5.weight", "5.bias"}


def test_restored_frozen_parameters_override_those_of_the_factory():
    original = Chain(lambda: build_frozen(1)).train_steps(range(2))
    restored = Chain(lambda: build_frozen(2), states=original.dump_states())
    assert restored.run_forward(5)[1][1].payload == original.run_forward(5)[1][1].payload


def test_replica_refuses_weights_of_a_leader_with_other_frozen_parameters():
    chain, other = Chain(lambda: build_frozen(1)), Chain(lambda: build_frozen(2))
    chain.leaders = other.leaders
    chain.publish_weights()
    with pytest.raises(ConfigError, match="differ between replicas"):
        chain.run_forward(0)


@pytest.mark.parametrize("create_optimizer", [None, create_adam])
@pytest.mark.parametrize("create_head", [None, lambda stage: nn.Linear([12, 9][stage], CLASS_COUNT)])
def test_training_continues_identically_from_saved_state(create_optimizer, create_head):
    factory = split_mlp(lambda: nn.BatchNorm1d(12), create_optimizer=create_optimizer, create_head=create_head)
    original = Chain(factory).train_steps(range(4))
    restored = Chain(factory, states=original.dump_states()).train_steps(range(4, 8))
    for actual, expected in zip(restored.dump_states(), original.train_steps(range(4, 8)).dump_states(), strict=True):
        assert_same_arrays(actual, expected)


@pytest.mark.parametrize("create_optimizer", [None, create_sgd])
def test_saved_state_of_another_optimizer_is_refused(create_optimizer):
    states = Chain(split_mlp(create_optimizer=create_adam)).train_steps(range(1)).dump_states()
    with pytest.raises(DataError, match="optimizer"):
        Chain(split_mlp(create_optimizer=create_optimizer), states=states)


def test_parameter_groups_keep_their_relative_learning_rates():
    def create_optimizer(parameters, learning_rate):
        groups = [{"params": [value], "lr": learning_rate * ("weight" in name)} for name, value in parameters.items()]
        return torch.optim.SGD(groups)

    chain = Chain(split_mlp(create_optimizer=create_optimizer))
    initial, final = chain.get_parameters(), chain.train_steps(range(3)).get_parameters()
    assert all(np.array_equal(initial[name], final[name]) == ("bias" in name) for name in initial)


@pytest.mark.parametrize("has_head", [False, True])
@pytest.mark.parametrize("kind", ["classes", "clips", "transcripts"])
def test_custom_loss_and_head_train_under_the_synthetic_rule(kind, has_head):
    def compute_loss(*arguments):
        return 7 + (compute_ctc_loss if kind == "transcripts" else functional.cross_entropy)(*arguments)

    def create_head(stage):
        return nn.Linear([12, 9][stage], CLASS_COUNT) if kind == "classes" else Output([8, 10][stage], CLASS_COUNT)

    chain = Chain(lambda: build_task(kind, loss=compute_loss, create_head=create_head if has_head else None), kind)
    initial_loss = chain.evaluate_model()["loss"] - 7
    assert 0 < chain.train_steps(range(50), delay=2).evaluate_model()["loss"] - 7 < 0.5 * initial_loss
    assert all(7 < leader.get_metrics()["loss"] < 7 + 1.5 * initial_loss for leader in chain.leaders)
    assert ("predictor/bias" in chain.dump_states()[0]) == has_head


@pytest.mark.parametrize("kind", ["classes", "clips"])
def test_synthetic_gradient_is_the_same_through_a_custom_and_the_built_in_loss(kind):
    built_in = Chain(lambda: build_task(kind), kind)
    custom = Chain(lambda: build_task(kind, loss=nn.CrossEntropyLoss()), kind)
    expected, actual = (chain.run_forward(1)[1][1].estimate.sketch for chain in (built_in, custom))
    np.testing.assert_allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize("is_backlogged", [False, True])
@pytest.mark.parametrize("kind", ["classes", "regression", "clips", "transcripts"])
def test_feedback_sums_are_the_true_gradient(kind, is_backlogged):
    synthetic, backprop = (Chain(lambda: build_task(kind), kind, rule=rule) for rule in ("synthetic", "backprop"))
    backprop.run_backward(*backprop.run_forward(1))
    synthetic.run_backward(*synthetic.run_forward(1, is_backlogged=is_backlogged))
    for stage, reference in zip(synthetic.stages[:-1], backprop.stages, strict=False):
        expected = decode_sums(reference.take_update(is_remote=False))[0]
        assert np.abs(expected).max() > 1e-3
        np.testing.assert_allclose(decode_sums(stage.take_feedback(is_remote=False))[0], expected, atol=1e-5)


@pytest.mark.parametrize("is_backlogged", [False, True])
def test_payload_gradient_and_weights_may_be_read_only_views(is_backlogged):
    results = []
    for convert in (bytes, lambda data: memoryview(b"x" + data)[1:]):
        chain = Chain(lambda: [nn.Linear(6, 8), nn.Linear(8, 8), nn.Linear(8, CLASS_COUNT)])
        payload, saved_contexts = b"", []
        for stage, leader in zip(chain.stages, chain.leaders, strict=True):
            weights = stage.load_weights(convert(leader.dump_weights()))
            payload, saved_context = stage.forward(
                weights, range(1), convert(payload), accumulate=True, is_backlogged=is_backlogged
            )
            saved_contexts.append(saved_context)
        gradient = chain.stages[1].backward(saved_contexts[1], convert(payload), accumulate=True)
        results.append((payload, gradient, chain.stages[1].take_feedback(is_remote=False)))
    assert results[0] == results[1]


def test_weights_that_reach_only_a_second_output_learn_from_late_true_gradients():
    class TwoOutputs(nn.Linear):
        def forward(self, features):
            return super().forward(features).chunk(2, dim=1)

    class SecondInput(nn.Module):
        def forward(self, first, second):
            return second

    chain = Chain(lambda: [TwoOutputs(6, 2 * CLASS_COUNT), SecondInput()], weight_decay=0, wire_dtype="bfloat16")
    assert 0.25 * chain.evaluate_model()["loss"] > chain.train_steps(range(80), delay=2).evaluate_model()["loss"]


def test_weights_tied_within_a_stage_stay_tied_under_both_names():
    def build_stages():
        first, second = nn.Linear(6, 6), nn.Linear(6, 6)
        second.weight = first.weight
        return [nn.Sequential(first, second), nn.Linear(6, CLASS_COUNT)]

    parameters = Chain(build_stages).train_steps(range(3)).get_parameters()
    np.testing.assert_array_equal(parameters["0.0.weight"], parameters["0.1.weight"])
    nn.Sequential(*build_stages()).load_state_dict(convert_to_tensors(parameters))


@pytest.mark.parametrize("rule", RULES)
def test_non_finite_output_raises_and_accumulates_nothing(rule):
    factors = [1.0]

    class Scale(nn.BatchNorm1d):
        def forward(self, values):
            return super().forward(values) * factors[0]

    chain = Chain(split_mlp(lambda: Scale(12)), rule=rule)
    empty_sums = chain.stages[0].take_update(is_remote=True)
    factors[0] = float("nan")
    with pytest.raises(NonFiniteError):
        chain.run_forward(0)
    assert chain.stages[0].take_update(is_remote=True) == empty_sums


def test_a_worker_keeps_only_its_own_stage():
    references = []

    def build_stages():
        stages = split_mlp()().stages
        references[:] = [weakref.ref(next(stage.parameters())) for stage in stages]
        return stages

    model = create_model(build_stages)
    stage, leader = model.create_stage(1), model.create_optimizer(1, None)
    gc.collect()
    assert [reference() is not None for reference in references] == [False, True, False]
    assert stage.load_weights(leader.dump_weights())


def test_unalignable_training_clips_are_named_counted_and_saved(monkeypatch):
    chain = Chain(lambda: build_task("transcripts"), "transcripts")
    assert chain.train_steps([0]).leaders[-1].get_notice() is None
    labels, features = np.array([[1, 2], [1, 1]], np.int32), np.ones((2, 4, FEATURE_COUNT), np.float32)
    batch = Batch(features, labels, np.array([4, 4]), np.array([2, 2]), ["long.wav", "short.wav"])
    with monkeypatch.context() as patch:
        patch.setattr(SampleDataset, "read_microbatches", lambda *_: batch)
        chain.run_forward(1, accumulate=False)
        chain.train_steps(range(1, 4))
    restored = chain.model.create_optimizer(2, chain.dump_states()[2])
    assert restored.get_metrics()["unalignable_clips"] == 3
    assert restored.get_notice().endswith("skipped 3 times; the first are: short.wav")


@pytest.mark.parametrize("frame_shape", [(40, 384), (384, 40), (64, 16, 16), (15360,), (4096,), (8, 8)])
def test_built_in_head_is_small_for_any_frame_shape(frame_shape):
    class Expansion(nn.Linear):
        def forward(self, features):
            return super().forward(features).repeat(1, np.prod(frame_shape) // 64).view(-1, *frame_shape)

    class Reduction(nn.Linear):
        def forward(self, values):
            return super().forward(values.flatten(1)[:, :64])

    chain = Chain(lambda: [Expansion(FEATURE_COUNT, 64), Reduction(64, CLASS_COUNT)], learning_rate=1e-4)
    assert chain.model.count_parameters(0) < 300_000
    initial_loss = chain.train_steps([0]).leaders[0].get_metrics()["loss"]
    assert chain.train_steps(range(1, 20)).leaders[0].get_metrics()["loss"] < initial_loss


def test_out_of_memory_raises_memory_error():
    sizes = [0]

    class Allocation(nn.Identity):
        def forward(self, values):
            torch.empty(sizes[0])
            return values

    chain = Chain(split_mlp(Allocation))
    sizes[0] = 1 << 55
    for run_pass in (lambda: chain.run_forward(0), lambda: Chain(split_mlp(Allocation))):
        with pytest.raises(MemoryError):
            run_pass()


@pytest.mark.parametrize("is_backlogged", [False, True])
@pytest.mark.parametrize("kind", ["classes", "transcripts"])
def test_interim_sums_are_the_gradient_of_the_senders_head_times_its_trust(kind, is_backlogged):
    chain = Chain(lambda: build_task(kind), kind, lookahead_steps=0)
    options = {"accumulate": False, "is_backlogged": is_backlogged, "needs_interim": True}

    def run_forward():
        payload, saved_context = chain.stages[0].forward(chain.weights[0], range(50, 51), b"", **options)
        assert saved_context.take_interim() == b""
        return saved_context, chain.stages[1].forward(chain.weights[1], range(50, 51), payload, **options)[
            1
        ].take_interim()

    chain.train_steps(range(5)).leaders[1]._rule.true_agreement = Agreement(prior_trust=0.5)
    chain.publish_weights()
    saved_context, interim = run_forward()
    assert chain.stages[0].backward(saved_context, interim, accumulate=True, is_interim=True) == b""
    vector, statistics = decode_sums(chain.stages[0].take_interim(is_remote=False))

    state, batch = chain.dump_states()[1], chain.dataset.read_microbatches(range(50, 51))
    up, down, out = (torch.tensor(state[f"predictor/{name}"]) for name in ("up", "down", "out"))

    class Head(nn.Module):
        def forward(self, values, *lengths):
            values = functional.rms_norm(values, values.shape[-1:])
            values = values + functional.linear(values, up[:, :-1], up[:, -1]).relu() @ down.T
            logits = functional.rms_norm(values, values.shape[-1:]) @ out.T
            return (logits, *lengths) if lengths else logits

    stages = build_task(kind).stages
    get_unsplit_model(Pipeline(stages)).load_state_dict(convert_to_tensors(chain.get_parameters()))
    loss = compute_reference_loss(nn.Sequential(*stages[:2], Head()), batch)
    expected = torch.cat([item.flatten() for item in torch.autograd.grad(loss, list(stages[0].parameters()))])
    assert statistics.row_count == 0.5 * (len(batch.labels) if kind == "classes" else batch.label_lengths.sum())
    np.testing.assert_allclose(vector[: len(expected)] / statistics.row_count, expected, rtol=2e-3, atol=1e-5)


@pytest.mark.parametrize("wire_dtype", ["float32", "bfloat16"])
def test_sums_that_are_summed_on_the_device_equal_those_of_the_host(wire_dtype):
    layout, generator = Layout({"large": (90, 70), "unused": (3,), "small": (5,)}), np.random.default_rng(0)
    synthetic, noise = generator.standard_normal((2, layout.size), np.float32)
    results = []
    for operations, convert in ((None, np.array), (DeviceOperations(layout.size, torch.device("cpu")), torch.tensor)):
        sums = GradientAccumulator(layout, Layout({"head": (2,)}), wire_dtype, operations)
        first, second = ([convert(item[:6300]), None, convert(item[-5:])] for item in (synthetic, synthetic + noise))
        for seed in range(20):
            estimate = sums.add_synthetic(first, [convert(noise[:2])], 4, 1.5, seed)
            sums.add_interim(estimate, second, 4, 0.5)
            sums.add_feedback(estimate, second, 4, 2.5, 0.3)
        takes = (sums.take_update, sums.take_interim, sums.take_feedback, sums.take_feedback)
        results.append([decode_sums(take_sums(is_remote=True)) for take_sums in takes])
        with pytest.raises(NonFiniteError):
            sums.add_feedback(estimate, [first[0], None, np.inf * first[2]], 4, 2.5, 0.3)
    for (expected, expected_statistics), (actual, statistics) in zip(*results, strict=True):
        np.testing.assert_allclose(actual, expected, rtol=1e-2)
        assert statistics == pytest.approx(expected_statistics, rel=0.1)
