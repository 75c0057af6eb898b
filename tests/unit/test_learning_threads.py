"""The vector arithmetic of a large stage on several threads."""

import threading

import numpy as np
import pytest

from kinetic import native
from kinetic.interfaces import Arrival
from kinetic.learning import threads
from kinetic.learning.layout import Layout
from kinetic.learning.optimizer import FlatOptimizer, StageParameters
from kinetic.learning.settings import PredictorSettings, TrainingSettings
from kinetic.learning.sums import Statistics, encode_sums


def train_stage(optimizer_name):
    layout, head_layout = Layout({"a": (800, 700), "b": (700,), "c": (90, 700), "d": (50, 90)}), Layout({"h": (9, 50)})
    generator = np.random.default_rng(0)

    def draw_values(size):
        return generator.standard_normal(size, np.float32)

    def draw_sums(size):
        return encode_sums(draw_values(size), Statistics(8, 8, 0, 8, 1, 1, 1), "bfloat16")

    stage = StageParameters(
        *(layout, head_layout, lambda: draw_values(layout.size), lambda: draw_values(head_layout.size)),
        **{"stage_count": 3, "is_last": False, "has_random_weights": True, "has_trained_weights": False},
        **{"is_held": False, "is_normalized": False},
    )
    optimizer = FlatOptimizer(stage, TrainingSettings(optimizer=optimizer_name), PredictorSettings(), None)
    for step in range(12):
        optimizer.add_interim(draw_sums(layout.size + 4), Arrival(1, 2, 2))
        optimizer.add_feedback(draw_sums(layout.size + 4), Arrival(1, 4, 4, 1, 1))
        optimizer.add_update(draw_sums(layout.size + head_layout.size + 5))
        optimizer.apply_update(step, 0.3)
    return optimizer.dump_state() | {"weights": np.frombuffer(optimizer.dump_weights(), np.uint8)}


@pytest.mark.parametrize("optimizer_name", ["adamw", "soap"])
def test_state_does_not_depend_on_the_thread_count(monkeypatch, optimizer_name):
    unsliced = train_stage(optimizer_name)
    monkeypatch.setattr(threads, "SLICE_SIZE", 50_000)
    expected = train_stage(optimizer_name)
    monkeypatch.setattr(threads, "_thread_count", 4)
    actual = train_stage(optimizer_name)
    assert [name for name, values in expected.items() if not np.array_equal(values, actual[name])] == []
    assert np.allclose(actual["model/a"], unsliced["model/a"], atol=1e-5)


def test_error_on_another_thread_reaches_the_caller(monkeypatch):
    monkeypatch.setattr(threads, "_thread_count", 2)
    barrier = threading.Barrier(2, timeout=60)

    def fail_on_other_thread(_):
        barrier.wait()
        if threading.current_thread() is not threading.main_thread():
            raise MemoryError

    with pytest.raises(MemoryError):
        threads.call_each(fail_on_other_thread, [0, 1], 2 * threads.SLICE_SIZE)


def test_vectors_of_different_lengths_are_refused():
    with pytest.raises(ValueError, match="differ in length"):
        vectors = (np.zeros(count * threads.SLICE_SIZE, np.float32) for count in (2, 3))
        threads.call_on_slices(native.sum_products, *vectors)
