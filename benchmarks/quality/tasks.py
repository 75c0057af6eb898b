"""Synthetic benchmark tasks with the `Dataset` interface."""

from collections.abc import Iterator

import numpy as np

from kinetic.interfaces import Batch


class DepthTask:
    """Imitation of a random six-layer tanh network, on which 4 stages are clearly worse than 48."""

    feature_count, class_count, fingerprint = 16, 10, "depth"

    def __init__(self, seed: int, row_count: int, microbatch_count: int) -> None:
        self._seed, self._row_count, self.microbatch_count = seed, row_count, microbatch_count
        generator = np.random.default_rng(99)
        self._layers = [(generator.standard_normal((16, 16)) * 0.4).astype(np.float32) for _ in range(6)]
        self._output = generator.standard_normal((16, 10)).astype(np.float32)

    def _draw_batch(self, seed: tuple[int, ...], row_count: int) -> Batch:
        features = hidden = np.random.default_rng(seed).standard_normal((row_count, 16), np.float32)
        for layer in self._layers:
            hidden = np.tanh(hidden @ layer)
        return Batch(features, (hidden @ self._output).argmax(axis=1).astype(np.int32))

    def read_microbatches(self, ids: range) -> Batch:
        batches = [self._draw_batch((1, self._seed, index), self._row_count) for index in ids]
        return Batch(np.concatenate([b.features for b in batches]), np.concatenate([b.labels for b in batches]))

    def iterate_validation(self, frame_limit: int | None = None) -> Iterator[Batch]:
        return (self._draw_batch((2, index), 1024) for index in range(max(1, (frame_limit or 32768) // 1024)))
