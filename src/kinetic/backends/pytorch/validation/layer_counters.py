"""Finds the counters among the attributes of a stage's layers, so that a probe can run with their final values.

Replicas share a job's passes, so a worker's own count may never reach a threshold that one process would. Its periodic
probes then see no change.
"""

from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from torch import Tensor, nn

_ADDED_ITEM_COUNT_MAX = 1 << 20

Counts = dict[tuple[str, str], int]  # by the path of the layer and the name of the attribute


def read_counts(module: nn.Module) -> Counts:
    """Return the unsaved integers, and the lengths of the lists."""
    counts = {}
    for path, layer in module.named_modules():
        buffers = {name: getattr(layer, name) for name in vars(layer).get("_non_persistent_buffers_set", ())}
        for name, value in (vars(layer) | buffers).items():
            if type(value) in (list, deque):
                counts[path, name] = len(value)
            elif type(value) is int or (type(value) is Tensor and value.numel() == 1 and not value.is_floating_point()):
                counts[path, name] = int(value)
    return counts


def list_increments(before: Counts, after: Counts) -> Counts:
    return {key: count - before[key] for key, count in after.items() if before.get(key, count) != count}


@contextmanager
def advance_counts(module: nn.Module, increments: Mapping[tuple[str, str], int], pass_count: int) -> Iterator[None]:
    layers = dict(module.named_modules())
    originals = {key: getattr(layers[key[0]], key[1]) for key in increments}
    for (path, name), value in originals.items():
        count = increments[path, name] * pass_count
        items = list(value)[-1:] * min(count, _ADDED_ITEM_COUNT_MAX) if isinstance(value, list | deque) else None
        setattr(layers[path], name, value + (count if items is None else type(value)(items)))
    try:
        yield
    finally:
        for (path, name), value in originals.items():
            setattr(layers[path], name, value)
