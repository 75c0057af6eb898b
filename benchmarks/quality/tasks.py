"""Benchmark tasks with the `Dataset` interface. The speech task is any shard directory."""

from abc import ABC, abstractmethod
from collections.abc import Iterator

import numpy as np

from kinetic.data.datasets import open_dataset
from kinetic.data.settings import DataSettings
from kinetic.interfaces import Batch, Dataset
from kinetic.learning.layout import Array


class _FunctionTask(ABC):
    """Labels are a fixed function of standard normal features, which are drawn anew for each microbatch."""

    feature_count: int
    class_count: int
    fingerprint: str

    def __init__(self, seed: int, row_count: int, microbatch_count: int) -> None:
        self._seed, self._row_count, self.microbatch_count = seed, row_count, microbatch_count

    @abstractmethod
    def compute_labels(self, features: Array) -> Array: ...

    def read_microbatches(self, ids: range) -> Batch:
        return self._create_batch([self._draw_features((1, self._seed, index), self._row_count) for index in ids])

    def iterate_validation(self, frame_limit: int | None = None) -> Iterator[Batch]:
        for index in range(max(1, (frame_limit or 32768) // 1024)):
            yield self._create_batch([self._draw_features((2, index), 1024)])

    def _draw_features(self, seed: tuple[int, ...], row_count: int) -> Array:
        return np.random.default_rng(seed).standard_normal((row_count, self.feature_count), np.float32)

    def _create_batch(self, parts: list[Array]) -> Batch:
        features = np.concatenate(parts)
        return Batch(features, self.compute_labels(features).astype(np.int32))


class DepthTask(_FunctionTask):
    """Imitation of a random six-layer tanh network, on which 4 stages are clearly worse than 48."""

    feature_count, class_count, fingerprint = 16, 10, "depth"

    def __init__(self, seed: int, row_count: int, microbatch_count: int) -> None:
        super().__init__(seed, row_count, microbatch_count)
        generator = np.random.default_rng(99)
        self._layers = [(generator.standard_normal((16, 16)) * 0.4).astype(np.float32) for _ in range(6)]
        self._output = generator.standard_normal((16, 10)).astype(np.float32)

    def compute_labels(self, features: Array) -> Array:
        for layer in self._layers:
            features = np.tanh(features @ layer)
        return (features @ self._output).argmax(axis=1)


class PendulumTask(_FunctionTask):
    """The sector that the first of four coupled pendulums reaches from its start state. Never used for tuning."""

    feature_count, class_count, fingerprint = 8, 16, "pendulum"

    def compute_labels(self, features: Array) -> Array:
        angles, velocities = features.T[:4].copy(), features.T[4:].copy()
        for _ in range(12):
            velocities -= 0.25 * (np.sin(angles) + np.sin(angles - angles[[1, 2, 3, 0]]))
            angles += 0.25 * velocities
        return np.floor(angles[0] / (2 * np.pi) * self.class_count) % self.class_count


def open_task(name: str, speech_path: str | None, seed: int, row_count: int, microbatch_count: int) -> Dataset:
    """Open "depth", "pendulum", "generator", "teacher" (both built in) or "speech" (the shards at `speech_path`)."""
    if name in ("depth", "pendulum"):
        return {"depth": DepthTask, "pendulum": PendulumTask}[name](seed, row_count, microbatch_count)
    if name not in ("generator", "teacher") and (name != "speech" or speech_path is None):
        raise ValueError(f"task is {name!r}; expected depth, pendulum, generator, teacher, or speech with --speech")
    settings = DataSettings(
        path=speech_path if name == "speech" else None,
        generator="teacher" if name == "teacher" else "spectra",
        microbatch_frames=row_count,
    )
    return open_dataset(settings, seed=seed, total_frames=row_count * microbatch_count, epochs=None)
