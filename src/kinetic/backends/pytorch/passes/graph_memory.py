"""The memory that a retained autograd graph holds."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.torch_internals import list_sparse_parts, tree_leaves
from kinetic.backends.pytorch.validation.dry_run import iterate_graph

# Measured with glibc. A recurrent layer has several nodes and tiny tensors for each frame, so these exceed its values.
_NODE_BYTES, _TENSOR_BYTES = 640, 768


@contextmanager
def record_saved_tensors(saved: list[Tensor] | None) -> Iterator[None]:
    """If `saved` is given, fill it with the tensors that autograd saves."""
    if saved is None:
        yield
        return

    def pack_tensor(tensor: Tensor) -> Tensor:
        saved.append(tensor.detach())  # the tensor itself would form a reference cycle with its graph
        return saved[-1]

    saved.clear()
    with torch.autograd.graph.saved_tensors_hooks(pack_tensor, lambda tensor: tensor):
        yield


def count_graph_bytes(outputs: Sequence[Tensor], tensors: Sequence[Tensor], module: nn.Module) -> int:
    """Return the size of the graph of `outputs` and of `tensors`, without the parameters of `module`."""
    node_count, values = 0, list[Any](tensors)
    for node in iterate_graph(outputs):
        node_count += 1
        if attributes := getattr(node, "__dict__", None):  # the context of a custom function
            values += tree_leaves(attributes)
    sizes = dict(block for value in values for block in _list_memory_blocks(value))
    for parameter in module.parameters():
        sizes.pop(parameter.untyped_storage().data_ptr(), None)
    return sum(sizes.values()) + _NODE_BYTES * node_count + _TENSOR_BYTES * len(values)


def _list_memory_blocks(value: Any) -> list[tuple[int, int]]:
    """Return the address and the size of each allocation of a tensor or an array."""
    if isinstance(value, np.ndarray):
        return [(value.ctypes.data, value.nbytes)]
    if not isinstance(value, Tensor):
        return []
    if value.layout == torch.strided:
        return [(value.untyped_storage().data_ptr(), value.untyped_storage().nbytes())]
    if value.layout == torch.sparse_coo:
        return [block for part in list_sparse_parts(value) for block in _list_memory_blocks(part)]
    if value.is_mkldnn:
        return [(id(value), value.numel() * value.element_size())]
    values = value.values()  # of a compressed or jagged layout, with at most one int64 index each
    return [(values.data_ptr(), values.numel() * (values.element_size() + 8))]
