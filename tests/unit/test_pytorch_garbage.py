"""Reference cycles in user code and in optimizers must not accumulate in a worker, which rarely collects by itself."""

import gc
from collections import deque
from types import SimpleNamespace
from weakref import WeakSet

import pytest
import torch
from torch import nn

from kinetic.backends.pytorch.passes import garbage
from kinetic.pytorch import Pipeline
from kinetic.worker.stage_builder import StageBuilder
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain
from tests.unit.test_pytorch_backward import Layer


@pytest.fixture(autouse=True)
def disable_automatic_collection():
    gc.disable()
    yield
    gc.enable()


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.mark.parametrize(("lifetime_passes", "growth_bytes"), [(0, 0), (3, 1 << 30)])
def test_the_cycles_of_forward_passes_are_freed(lifetime_passes, growth_bytes, monkeypatch):
    cycles, recent_cycles = WeakSet(), deque(maxlen=lifetime_passes)

    def create_cycle(layer, values):
        cycles.add(cycle := Cycle())
        recent_cycles.append(cycle)
        return layer.linear(values)

    monkeypatch.setattr(garbage, "_INTERVAL_SECONDS_MIN", 0)
    monkeypatch.setattr(garbage, "_INTERVAL_RATIO", 0)
    monkeypatch.setattr("kinetic.backends.pytorch.passes.stage.garbage_collector", garbage.GarbageCollector())
    monkeypatch.setattr(garbage, "_read_resident_bytes", lambda: 0)
    chain = Chain(lambda: [Layer(create_cycle)])
    cycles.clear()  # those of the dry run
    chain.train_steps(range(10))
    monkeypatch.setattr(garbage, "_read_resident_bytes", lambda: growth_bytes)
    chain.train_steps(range(10, 20))
    assert len(cycles) <= lifetime_passes + 1


def test_a_new_term_frees_the_optimizer_of_the_previous_one():
    optimizers = WeakSet()

    def create_optimizer(parameters, learning_rate):
        optimizers.add(optimizer := torch.optim.AdamW(parameters.values(), learning_rate))
        return [optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)]

    chain = Chain(lambda: Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer))
    (state,) = chain.train_steps(range(2)).dump_states()
    job = SimpleNamespace(recovery_count=0, config=SimpleNamespace(model=SimpleNamespace(factory="recipe:build")))
    builder = StageBuilder(job, 0, None, None, None)
    optimizers.clear()
    for _ in range(4):
        builder.create_optimizer(chain.model, state)
    assert len(optimizers) <= 1


def test_cycles_that_outlive_a_pass_are_freed_as_soon_as_memory_grows(monkeypatch):
    collector, cycles = garbage.GarbageCollector(), WeakSet()
    monkeypatch.setattr(garbage, "_read_resident_bytes", lambda: len(cycles) << 30)
    times = (0.025 * index for index in range(100))  # All passes end within the shortest interval of 1 s.
    monkeypatch.setattr(garbage, "time", SimpleNamespace(monotonic=times.__next__, thread_time=float))
    for _ in range(20):
        cycles.add(_newest := Cycle())
        collector.collect_cycles()
        assert len(cycles) <= 3


def test_growth_without_cycles_causes_few_full_collections(monkeypatch):
    collector, generations = garbage.GarbageCollector(), []
    monkeypatch.setattr(garbage, "_INTERVAL_SECONDS_MIN", 3600)
    monkeypatch.setattr(garbage, "_READ_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(gc, "collect", lambda generation=2: generations.append(generation) or 5)
    for index in range(20):
        monkeypatch.setattr(garbage, "_read_resident_bytes", lambda index=index: index << 30)
        collector.collect_cycles()
    assert generations.count(2) == 3


def test_heap_is_trimmed_after_futile_collections_only_once_cycles_appear(monkeypatch):
    """Bug 1503. Each pass touches 1 GiB of the heap, which stays resident until it is trimmed."""

    def trim_heap():
        memory.bytes, memory.trim_count = 0, memory.trim_count + 1

    def run_passes(object_count):
        monkeypatch.setattr(gc, "collect", lambda generation=2: object_count)
        for _ in range(20):
            memory.bytes += 1 << 30
            collector.collect_cycles()
        return memory.trim_count

    collector, memory = garbage.GarbageCollector(), SimpleNamespace(bytes=0, trim_count=0)
    monkeypatch.setattr(garbage, "_read_resident_bytes", lambda: memory.bytes)
    monkeypatch.setattr(garbage, "release_free_memory", trim_heap)
    times = (2.0 * index for index in range(1000))  # Each pass is longer than the interval.
    monkeypatch.setattr(garbage, "time", SimpleNamespace(monotonic=times.__next__, thread_time=float))
    assert run_passes(object_count=0) == 6
    assert run_passes(object_count=5) > 6
