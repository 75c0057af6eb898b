"""Choosing where to split an `nn.Sequential`."""

import time
from collections.abc import Sequence
from itertools import pairwise
from typing import Any

import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.torch_internals import tree_leaves, tree_map_only
from kinetic.errors import ConfigError

Layers = Sequence[tuple[str, nn.Module]]  # with their names
_TIMING_REPEAT_COUNT = 2
# A measured split must shorten the slowest stage by more than timing noise, so that most jobs stay reproducible.
_GAIN_MIN, _GAIN_SECONDS_MIN = 0.15, 0.002


def split_by_parameters(layers: Layers, stage_count: int) -> list[int]:
    """Return the split indices that minimize the largest stage's parameter count. They avoid ties if they can."""
    if not 1 <= stage_count <= len(layers):
        raise ConfigError(f"cannot split {len(layers)} layers into {stage_count} stages")
    sizes = [sum(parameter.numel() for parameter in layer.parameters()) for _, layer in layers]
    indices, allowed = balance_sizes(sizes, stage_count), _list_untied_indices(layers)
    if set(indices) <= set(allowed) or len(allowed) < stage_count - 1:
        return indices
    return _balance_groups(sizes, allowed, stage_count)


def split_by_time(layers: Layers, seconds: Sequence[float], valid: set[int], stage_count: int) -> list[int]:
    """Return the split indices that minimize the slowest stage's time, if that is clearly less than by parameters.

    `valid` has the indices at which a stage may start. A layer without parameters stays with the preceding layer.
    """
    fallback = split_by_parameters(layers, stage_count)
    allowed = [
        index
        for index in _list_untied_indices(layers)
        if index in valid and any(True for _ in layers[index][1].parameters())
    ]
    if len(allowed) < stage_count - 1:
        return fallback
    measured = _balance_groups([round(1e6 * value) for value in seconds], allowed, stage_count)
    slowest, fallback_slowest = (
        max(sum(seconds[start:stop]) for start, stop in pairwise([0, *indices, len(layers)]))
        for indices in (measured, fallback)
    )
    is_faster = fallback_slowest - slowest > max(_GAIN_MIN * fallback_slowest, _GAIN_SECONDS_MIN)
    return measured if is_faster or not set(fallback) <= valid else fallback


def measure_layer(layer: nn.Module, value: Any, device: torch.device) -> tuple[float, Any]:
    """Return the least time of a forward and a backward pass, and the output. Values may be nested containers."""
    read_clock = time.perf_counter if device.type == "cuda" else time.thread_time  # which other processes affect less
    durations = []
    for _ in range(_TIMING_REPEAT_COUNT):
        copy = tree_map_only(Tensor, lambda item: item.detach().requires_grad_(item.requires_grad).clone(), value)
        inputs, start = _list_tensors(copy), read_clock()
        result = layer(copy)
        outputs = [item for item in _list_tensors(result) if item.requires_grad]
        sources = [item for item in (*inputs, *layer.parameters()) if item.requires_grad]
        if outputs and sources:
            torch.autograd.grad(outputs, sources, [torch.ones_like(item) for item in outputs], allow_unused=True)
        if device.type == "cuda":
            torch.cuda.synchronize(device)
        durations.append(read_clock() - start)
    return min(durations), result


def _list_tensors(value: Any) -> list[Tensor]:
    return [item for item in tree_leaves(value) if isinstance(item, Tensor)]


def _list_untied_indices(layers: Layers) -> list[int]:
    """Return the split indices that separate no two uses of a saved tensor."""
    first_indices, tied = dict[int, int](), set[int]()
    for index, (_, layer) in enumerate(layers):
        for tensor in layer.state_dict(keep_vars=True).values():
            tied.update(range(first_indices.setdefault(id(tensor), index) + 1, index + 1))
    return sorted(set(range(1, len(layers))) - tied)


def _balance_groups(sizes: list[int], allowed: list[int], stage_count: int) -> list[int]:
    group_sizes = [sum(sizes[start:stop]) for start, stop in pairwise([0, *allowed, len(sizes)])]
    return [allowed[index - 1] for index in balance_sizes(group_sizes, stage_count)]


def balance_sizes(sizes: list[int], stage_count: int) -> list[int]:
    """Return the split indices that minimize the largest sum. Layers of size 0 stay with the preceding layer."""

    def split_greedily(limit: int) -> list[int]:
        indices, total = [], 0
        for index, size in enumerate(sizes):
            if total + size > limit:
                indices.append(index)
                total = 0
            total += size
        return indices

    low, high = max(sizes), sum(sizes)
    while low < high:
        middle = (low + high) // 2
        low, high = (low, middle) if len(split_greedily(middle)) < stage_count else (middle + 1, high)
    indices = split_greedily(low)
    unused = sorted(set(range(1, len(sizes))) - set(indices), key=lambda index: (-sizes[index], index))
    return sorted(indices + unused[: stage_count - 1 - len(indices)])
