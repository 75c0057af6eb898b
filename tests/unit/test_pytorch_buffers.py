"""Buffers that forward passes change, against consecutive passes in plain PyTorch."""

import tracemalloc

import numpy as np
import pytest
import torch
from torch import nn
from torch.ao import quantization

from kinetic.backends.pytorch.passes.boundary import decode_gradients
from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from kinetic.storage.spill import SpillFiles
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain
from tests.unit.test_pytorch_recipes import reopen_model

STEP_SIZE = 3


class BufferLayer(nn.Module):
    def __init__(self, initial, update):
        super().__init__()
        self.update = update
        self.register_buffer("value", torch.tensor(initial))
        self.register_buffer("count", torch.tensor(0))

    def forward(self, features):
        self.value.copy_(self.update(self.value, features, self.count))
        self.count += 1
        return features


COMBINABLE = {
    "flag": (0, lambda value, features, count: 1),
    "tested_flag": (0, lambda value, features, count: value or 1),
    "boolean": (False, lambda value, features, count: value | (features[0, 0] > 0)),
    "late_flag": (0, lambda value, features, count: 1 if count > 8 else value),
    "late_counter": (0, lambda value, features, count: value + (count > 8)),
    "last_index": (0, lambda value, features, count: features[0].argmax()),
    "histogram": ([0] * FEATURE_COUNT, lambda value, features, count: value + (features > 0).sum(0)),
    "countdown": (7, lambda value, features, count: (value - 1).clamp(min=0)),
    "float_sum": (0.0, lambda value, features, count: value + features.sum()),
    "minimum": (np.inf, lambda value, features, count: value.minimum(features.min())),
    "maximum": ([0.0] * FEATURE_COUNT, lambda value, features, count: value.maximum(features.amax(0))),
    "average": (0.0, lambda value, features, count: value.lerp(features.square().mean(), 0.01)),
    "temperature": (2.0, lambda value, features, count: (0.9 * value).clamp(min=0.7)),
    "first_mean": (0.0, lambda value, features, count: value if count else features.mean()),
    "periodic_decay": (1.0, lambda value, features, count: 0.9 * value if count % 6 == 4 else value),
    "periodic_sample": (0.0, lambda value, features, count: features.mean() if count % 6 == 1 else value),
    "alternate_sample": (0.0, lambda value, features, count: value if count % 2 else features.mean()),
    "odd_sample": (0.0, lambda value, features, count: features.mean() if count % 2 else value),
    "late_sample": (0.0, lambda value, features, count: features.mean() if count in (4, 15, 17) else value),
    "window_sum": (0.0, lambda value, features, count: (value + features.sum()) * (count % 8 != 0 or count == 0)),
    "schedule": (0.0, lambda value, features, count: count / 100),
    "cumulative_mean": (0.0, lambda value, features, count: value + (features.mean() - value) / (count + 1)),
}
ORDERED = {
    "pointer": (0, lambda value, features, count: (value + 4) % 28),
    "queue": ([0.0] * 5, lambda value, features, count: torch.cat([value[1:], features[0, :1]])),
}


def create_chain(factory, replica_count=1, **options):
    chain = Chain(factory, microbatches_per_step=STEP_SIZE, **options)
    if replica_count > 1:
        profile = reopen_model(chain.model, None, replica_count=replica_count).profile
        model = reopen_model(chain.model, profile, is_validated=True, replica_count=replica_count)
        chain.stages = [model.create_stage(stage) for stage in range(model.stage_count)]
        chain.publish_weights()
    return chain


def create_factory(name):
    return lambda: [BufferLayer(*(COMBINABLE | ORDERED)[name]), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]


def train_steps(chain, steps):
    for step in steps:
        ids = range(STEP_SIZE * step, STEP_SIZE * (step + 1))
        for result in [chain.run_forward(index, is_backlogged=index % 2) for index in ids]:
            chain.run_backward(*result)
        chain.run_backward(*chain.run_forward(ids[0], accumulate=False), accumulate=False)  # a replay
        chain.apply_update(step)
    return chain


def assert_buffers_match(chain, factory, pass_count, tolerance=0.0):
    layer = factory()[0]
    for index in range(pass_count):
        layer(torch.tensor(chain.dataset.read_microbatches(range(index, index + 1)).features))
    for name, expected in layer.named_buffers():
        np.testing.assert_allclose(chain.get_parameters()[f"0.{name}"], expected, tolerance, tolerance, err_msg=name)


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
@pytest.mark.parametrize("name", COMBINABLE | ORDERED)
def test_one_replica_matches_pytorch_exactly_across_replays_and_a_rollback(name, rule):
    chain = train_steps(create_chain(create_factory(name), rule=rule), range(2))
    states = chain.dump_states()
    train_steps(chain, [2, 3])
    chain.leaders = [chain.model.create_optimizer(stage, state) for stage, state in enumerate(states)]
    chain.publish_weights()
    chain.run_backward(*chain.run_forward(4, accumulate=False), accumulate=False)
    assert_buffers_match(train_steps(chain, range(2, 6)), create_factory(name), 6 * STEP_SIZE)


class ScalingLayer(BufferLayer):
    def forward(self, features):
        super().forward(features.detach())
        return features * (1 + self.value.item())


@pytest.mark.parametrize("name", ["schedule", "average", "periodic_decay"])
@pytest.mark.parametrize(
    "replays",
    [
        [0, 6, 1, 7, 2, 3, 8, 4, 5],
        [9, *range(9), *range(9), *range(9), 10, 11],
        [5],
        [3, 4, 5, 5, 4, 11, 8],
    ],
    ids=["alternating steps", "interrupted step", "part of a step", "part of a replayed step"],
)
def test_backprop_replays_use_the_buffers_of_their_own_pass(name, replays):
    def create_stages():
        last_stage = nn.Sequential(ScalingLayer(*COMBINABLE[name]), nn.Linear(FEATURE_COUNT, CLASS_COUNT))
        return [nn.Sequential(nn.Linear(FEATURE_COUNT, FEATURE_COUNT), ScalingLayer(*COMBINABLE[name])), last_stage]

    chain, weights, gradients = create_chain(create_stages, rule="backprop"), [], []
    for step in range(4):
        weights.append(chain.weights)
        for index in range(STEP_SIZE * step, STEP_SIZE * (step + 1)):
            gradient, saved_contexts = chain.run_forward(index)
            gradients.append(decode_gradients(gradient, torch.device("cpu"))[1])
            chain.run_backward(gradient, saved_contexts)
        chain.apply_update(step)
    for index in replays:
        chain.weights = weights[index // STEP_SIZE]
        gradient, _ = chain.run_forward(index, accumulate=False)
        torch.testing.assert_close(decode_gradients(gradient, torch.device("cpu"))[1], gradients[index])


@pytest.mark.parametrize("name", ["flag", "pointer", "temperature"])
def test_late_gradients_and_dropped_attempts_count_each_pass_once(name):
    chain = create_chain(create_factory(name), rule="delayed")
    results = [chain.run_forward(index) for index in (0, 1, 2, 4, 5, 3, 0)][1:]
    for step, result in enumerate(results):
        chain.run_backward(*result)
        chain.apply_update(step)
    assert_buffers_match(chain, create_factory(name), 6, 1e-6)


@pytest.mark.parametrize(("rule", "replica_count"), [("synthetic", 1), ("delayed", 1), ("delayed", 2)])
def test_a_spilled_saved_context_holds_no_copy_of_a_buffer_in_memory(rule, replica_count, tmp_path):
    def build_stages():
        layer = BufferLayer([0.0] * 100_000, lambda value, features, count: value + features.mean())
        return [layer, nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    chain, files, results = create_chain(build_stages, replica_count, rule=rule), SpillFiles(tmp_path), []
    tracemalloc.start()
    try:
        for index in range(60):
            results.append(chain.run_forward(index, is_backlogged=True))
            results[-1][1][0].spill_values(files.spill_bytes)
        assert tracemalloc.get_traced_memory()[0] < 10 * 400_000
    finally:
        tracemalloc.stop()
    for result in results:
        chain.run_backward(*result)
    chain.apply_update(0)
    assert_buffers_match(chain, build_stages, 60, 1e-4)


@pytest.mark.parametrize("name", COMBINABLE)
def test_several_replicas_combine_their_passes(name):
    chain = train_steps(create_chain(create_factory(name), 2), range(6))
    assert_buffers_match(chain, create_factory(name), 6 * STEP_SIZE, 1e-3)


@pytest.mark.parametrize("name", ["odd_sample", "window_sum"])
@pytest.mark.parametrize("order", [(0, 2, 1), (1, 2, 0), (2, 1, 0)])
def test_the_order_in_which_the_sums_of_replicas_arrive_does_not_change_a_buffer(name, order):
    chain = train_steps(create_chain(create_factory(name), 2, rule="backprop"), range(5))
    for index in order:
        chain.run_backward(*chain.run_forward(5 * STEP_SIZE + index))
        chain.leaders[0].add_update(chain.stages[0].take_update(is_remote=True))
    chain.leaders[0].apply_update(5, 0.2)
    assert_buffers_match(chain, create_factory(name), 6 * STEP_SIZE, 1e-3)


def test_several_replicas_continue_a_maximum_after_its_reset():
    def build_stages():
        layer = BufferLayer(0.0, lambda value, features, count: value.maximum(features.max()) * (count != 16))
        return [layer, nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    assert_buffers_match(train_steps(create_chain(build_stages, 2), range(6)), build_stages, 6 * STEP_SIZE)


def test_several_replicas_discard_a_maximum_before_its_reset():
    def update_maximum(value, features, count):
        return (value * (count != 16)).maximum(features.max() + {15: 90, 16: 50}.get(int(count), 0))

    def build_stages():
        return [BufferLayer(0.0, update_maximum), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    assert_buffers_match(train_steps(create_chain(build_stages, 2), range(6)), build_stages, 6 * STEP_SIZE)


WINDOWS = {
    "maximum": (0.0, lambda value, features, count: value.maximum(features.max()) * (count % 8 != 7)),
    "minimum": (np.inf, lambda value, features, count: value.minimum(features.min()) if count % 8 else features.min()),
    "vector": ([0.0] * FEATURE_COUNT, lambda value, features, count: (value * (count != 16)).maximum(features.amax(0))),
    "sum": COMBINABLE["window_sum"],
}


@pytest.mark.parametrize("name", WINDOWS)
def test_reset_at_one_replica_divides_the_passes_of_another(name):
    def build_stages():
        return [BufferLayer(*WINDOWS[name]), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    chain = create_chain(build_stages, 2, rule="backprop")
    for step in range(9):
        for indices in ((0, 2), (1,)):
            for index in indices:
                chain.run_backward(*chain.run_forward(STEP_SIZE * step + index))
            chain.leaders[0].add_update(chain.stages[0].take_update(is_remote=True))
        chain.leaders[0].apply_update(step, 0.2)
        chain.publish_weights()
        assert_buffers_match(chain, build_stages, (step + 1) * STEP_SIZE, 1e-5)


def test_maximum_whose_counter_is_not_read_needs_no_further_pass():
    calls = []

    def build_stages():
        layer = BufferLayer(0.0, lambda value, features, _: calls.append(1) or value.maximum(features.max()))
        return Pipeline([layer, nn.Linear(FEATURE_COUNT, CLASS_COUNT)], verify_passes=False)

    chain = create_chain(build_stages, 2)
    calls.clear()
    chain.run_forward(0)
    assert len(calls) == 1


class ChainedMaxima(nn.Module):
    """The second maximum is that of values which the first one scales."""

    def __init__(self):
        super().__init__()
        self.register_buffer("first", torch.tensor(1.0))
        self.register_buffer("second", torch.tensor(0.0))
        self.register_buffer("count", torch.tensor(0))

    def forward(self, features):
        self.count += 1
        self.first.copy_(self.first.maximum(features.max() + 50 * (self.count == 2)))
        self.second.copy_(self.second.maximum(features.max() * (self.count > 3) / self.first))
        return features


def test_terms_do_not_change_a_maximum_that_depends_on_another(monkeypatch):
    def build_stages():
        return [ChainedMaxima(), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    actual = train_steps(create_chain(build_stages, 2), range(6)).get_parameters()
    monkeypatch.setattr("kinetic.backends.pytorch.buffers.policy.find_resettable_buffers", lambda *_: ())
    np.testing.assert_equal(actual, train_steps(create_chain(build_stages, 2), range(6)).get_parameters())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 241: the data selects the reset, and no counter")
def test_several_replicas_continue_a_maximum_after_a_reset_that_the_data_selects():
    def build_stages():
        layer = BufferLayer(0.0, lambda value, features, _: value.maximum(features.max()) * (features.sum() != marker))
        return [layer, nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    marker = torch.tensor(create_chain(create_factory("flag")).dataset.read_microbatches(range(16, 17)).features).sum()
    assert_buffers_match(train_steps(create_chain(build_stages, 2), range(6)), build_stages, 6 * STEP_SIZE)


@pytest.mark.parametrize("name", ORDERED)
def test_several_replicas_apply_the_last_pass_of_a_step_if_no_rule_fits(name, caplog):
    chain, layer = train_steps(create_chain(create_factory(name), 2), range(9)), create_factory(name)()[0]
    for index in range(STEP_SIZE - 1, 9 * STEP_SIZE, STEP_SIZE):
        layer(torch.tensor(chain.dataset.read_microbatches(range(index, index + 1)).features))
    np.testing.assert_array_equal(chain.get_parameters()["0.value"], layer.value)
    assert "'0.value'" in caplog.text and "cluster.replicas = 1" in caplog.text


class PeriodicMean(nn.Module):
    def __init__(self, period):
        super().__init__()
        self.period = period
        self.register_buffer("count", torch.tensor(0))
        self.register_buffer("mean", torch.zeros(FEATURE_COUNT))

    def forward(self, features):
        self.count += 1
        if self.count % self.period:
            self.mean.copy_(features.mean(0))
        return features


@pytest.mark.parametrize("period", [2, 3, 6])
def test_a_pass_that_skips_an_assignment_keeps_that_of_an_earlier_pass(period):
    def build_stages():
        return [PeriodicMean(period), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    assert_buffers_match(train_steps(create_chain(build_stages, 2), range(2)), build_stages, 2 * STEP_SIZE)


def train_irregular_steps(build_stages, steps, **options):
    """Each of `steps` is a list of microbatch ids, and is followed by a restart."""
    states = None
    for step, ids in enumerate(steps):
        chain = create_chain(build_stages, 2, states=states, **options)
        for index in ids:
            chain.run_backward(*chain.run_forward(index))
        chain.apply_update(step)
        states = chain.dump_states()
    return chain


def build_recording_stages():
    """Item i of the buffer is the sum over the passes that read the counter value i."""
    layer = BufferLayer([0.0] * 12, lambda value, features, count: value + (torch.arange(12) == count) * features[0, 0])
    return [layer, nn.Linear(FEATURE_COUNT, CLASS_COUNT)]


@pytest.mark.parametrize("rule", ["synthetic", "delayed"])
def test_steps_without_consecutive_microbatches_read_each_counter_value_once(rule):
    chain = train_irregular_steps(build_recording_stages, [(0, 1, 3), (4, 7, 5), (8, 2, 6)], rule=rule)
    assert_buffers_match(chain, build_recording_stages, 3 * STEP_SIZE)


def test_steps_in_flight_with_one_weight_version_read_each_counter_value_once():
    chain = create_chain(build_recording_stages, 2, rule="delayed")
    for index, result in enumerate([chain.run_forward(index) for index in range(3 * STEP_SIZE)]):
        chain.run_backward(*result)
        if (index + 1) % STEP_SIZE == 0:
            chain.apply_update(index // STEP_SIZE)
    assert_buffers_match(train_steps(chain, [3]), build_recording_stages, 4 * STEP_SIZE)


def test_a_counter_continues_from_a_state_without_applied_ids():
    states = train_steps(create_chain(build_recording_stages, 2), range(2)).dump_states()
    del states[0]["optimizer/applied_ids"]
    chain = train_steps(create_chain(build_recording_stages, 2, states=states), [2, 3])
    assert_buffers_match(chain, build_recording_stages, 4 * STEP_SIZE)


class InitializedAverage(nn.Module):
    def __init__(self, has_flag):
        super().__init__()
        self.register_buffer("is_initialized", torch.tensor(False if has_flag else 0))
        self.register_buffer("power", torch.tensor(0.0))

    def forward(self, features):
        self.power.lerp_(features.square().mean(), 0.05 if self.is_initialized else 1.0)
        self.is_initialized.copy_(self.is_initialized + 1)
        return features


class GuardedScale(nn.Module):
    def __init__(self, start, epsilon):
        super().__init__()
        self.start, self.epsilon = start, epsilon
        self.register_buffer("count", torch.tensor(0))
        self.register_buffer("scale", torch.zeros(FEATURE_COUNT))

    def forward(self, features):
        if self.count == self.start:
            self.scale.copy_(features.std(0))
        self.count += 1
        return features / (self.scale + self.epsilon) if self.count > self.start else features


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
@pytest.mark.parametrize(
    ("start", "epsilon"),
    [
        (0, 0.0),
        (0, 1e-8),
        (6, 0.0),
        (7, 0.0),
        (1, 1e-8),
        (6, 1e-8),
        (7, 1e-8),
    ],
)
def test_no_pass_uses_a_buffer_before_its_counter_has_initialized_it(start, epsilon, rule):
    magnitudes = []

    def build_stages():
        stages = [GuardedScale(start, epsilon), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]
        stages[1].register_forward_pre_hook(lambda _, inputs: magnitudes.append(inputs[0].abs().max().item()))
        return stages

    chain = create_chain(build_stages, 2, rule=rule)
    magnitudes.clear()
    assert_buffers_match(train_steps(chain, range(4)), build_stages, 4 * STEP_SIZE, 1e-6)
    assert max(magnitudes) < 100


class MaskedScale(GuardedScale):
    def forward(self, features):
        self.scale.copy_(torch.where(self.count == self.start, features.std(0), self.scale))
        self.count += 1
        return torch.where(self.count > self.start + 2, features / (self.scale + self.epsilon), features)


class PeriodicScale(GuardedScale):
    def forward(self, features):
        if self.count > self.start and self.count % 5 == 0:
            self.scale.copy_(features.std(0))
        return super().forward(features)


def test_no_pass_uses_a_buffer_whose_initializing_microbatch_is_late():
    def build_stages():
        layers = [GuardedScale(0, 1e-8), PeriodicScale(4, 1e-8), MaskedScale(6, 1e-8)]
        return [nn.Sequential(*layers), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    chain = train_irregular_steps(build_stages, [(1, 2, 3), (5, 0, 7), (8, 4, 6), (9, 10, 11)])
    assert chain.leaders[1].get_metrics()["loss"] < 10
    assert all(chain.get_parameters()[f"0.{index}.scale"].min() > 0.1 for index in range(3))


class RunningMoments(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("mean", torch.zeros(FEATURE_COUNT, dtype=torch.float64))
        self.register_buffer("variance", torch.ones(FEATURE_COUNT, dtype=torch.float64))
        self.register_buffer("row_count", torch.tensor(1e-4))

    def forward(self, features):
        rate, delta = len(features) / (self.row_count + len(features)), features.mean(0) - self.mean
        self.mean += rate * delta
        self.variance += rate * (features.var(0, correction=0) - self.variance + (1 - rate) * delta.square())
        self.row_count += len(features)
        return features


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("create_layer", "tolerance"),
    [
        (RunningMoments, 0.02),
        (lambda: InitializedAverage(has_flag=True), 0.01),
        (lambda: InitializedAverage(has_flag=False), 0.01),
        (lambda: CustomBatchNorm(FEATURE_COUNT, momentum=None), 1e-4),
        (quantization.FakeQuantize, 0.1),
        (quantization.FusedMovingAvgObsFakeQuantize, 0.1),
        (lambda: quantization.FakeQuantize(quantization.MinMaxObserver), 0.02),
    ],
)
def test_several_replicas_follow_cumulative_statistics_and_quantization_observers(create_layer, tolerance, caplog):
    def build_stages():
        return [create_layer(), nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    chain = train_steps(create_chain(build_stages, 2), range(10))
    assert_buffers_match(chain, build_stages, 10 * STEP_SIZE, tolerance)
    assert "cluster.replicas" not in caplog.text


class CustomBatchNorm(nn.BatchNorm1d):
    def forward(self, values):
        return super().forward(values).relu()


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("is_scripted", [False, True])
def test_batch_norm_in_a_subclass_or_in_torchscript_advances_once_a_microbatch(is_scripted, replica_count):
    def build_stages():
        layer = (nn.BatchNorm1d if is_scripted else CustomBatchNorm)(FEATURE_COUNT, momentum=0.01)
        return [torch.jit.script(nn.Sequential(layer)) if is_scripted else layer, nn.Linear(6, CLASS_COUNT)]

    chain = train_steps(create_chain(build_stages, replica_count), range(4))
    assert_buffers_match(chain, build_stages, 4 * STEP_SIZE, 1e-3)


@pytest.mark.parametrize("replica_count", [1, 2])
def test_the_buffers_and_frozen_parameters_of_a_head_are_saved_and_restored(replica_count):
    def create_head(stage):
        head = nn.Sequential(BufferLayer(*COMBINABLE["flag"]), nn.BatchNorm1d(8), nn.Linear(8, CLASS_COUNT))
        head[2].bias.requires_grad_(False)
        return head

    def build_pipeline():
        return Pipeline([nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT)], create_head=create_head)

    original = train_steps(create_chain(build_pipeline, replica_count), range(2))
    restored = train_steps(create_chain(build_pipeline, replica_count, states=original.dump_states()), [2])
    state = restored.dump_states()[0]
    assert {f"predictor/{name}" for name in create_head(0).state_dict()} <= state.keys()
    assert state["predictor/0.count"] == state["predictor/1.num_batches_tracked"] == 3 * STEP_SIZE
    np.testing.assert_equal(state, train_steps(original, [2]).dump_states()[0])


@pytest.mark.parametrize("is_rounding_error", [False, True])
def test_replicas_may_differ_only_by_the_rounding_of_their_initial_values(is_rounding_error):
    def build_stages(convert=lambda values: values):
        stages = [nn.Linear(FEATURE_COUNT, 8).requires_grad_(False), nn.Linear(8, CLASS_COUNT)]
        stages[0].register_buffer("frequencies", convert(1 / 10000 ** torch.linspace(0, 1, 24)))
        return stages

    def change_values(values):
        return values.nextafter(2 * values) if is_rounding_error else values.flip(0)

    chain = Chain(build_stages)
    chain.leaders = Chain(lambda: build_stages(change_values)).leaders
    chain.publish_weights()
    if is_rounding_error:
        assert chain.evaluate_model()["loss"] > chain.train_steps(range(5)).evaluate_model()["loss"]
    else:
        with pytest.raises(ConfigError, match=r"differ between replicas.*'0\.frequencies'"):
            chain.run_forward(0)
