"""Detects post hooks that may constrain the weights. Only those need a `BoundedLookahead`, which is costly."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from kinetic import native
from kinetic.backends.pytorch.torch_internals import (
    TorchDispatchMode,
    get_step_post_hooks,
    is_scalar_conversion,
    list_written_arguments,
    tree_leaves,
)
from kinetic.learning.layout import Array


class WeightWriteDetector(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Observes the operators of post hooks, since a clamp changes no value until a weight reaches its bound.

    A branch on a boolean tensor after a read of the weights counts as a write, as in `if weight.norm() > limit`.
    `parameters` are views of `weights`.
    """

    def __init__(self, weights: Array, parameters: Sequence[Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._weights, self._parameters = weights, parameters
        self._addresses, self._has_read = set[int](), False
        self.has_write = False

    @contextmanager
    def observe_hooks(self, optimizer: Optimizer) -> Iterator[None]:
        hooks = get_step_post_hooks(optimizer)
        originals = {} if self.has_write else dict(hooks)
        hooks.update({key: partial(self._call_hook, hook) for key, hook in originals.items()})
        try:
            yield
        finally:
            hooks.update({key: hook for key, hook in originals.items() if key in hooks})

    def __torch_dispatch__(
        self, func: Any, types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        self._has_read = self._has_read or self._contains_weights((args, kwargs))
        is_branch = self._has_read and is_scalar_conversion(func) and args[0].dtype == torch.bool
        self.has_write |= is_branch or self._contains_weights(list_written_arguments(func, args, kwargs or {}))
        return func(*args, **kwargs or {})

    def _call_hook(self, hook: Callable[..., object], *arguments: object) -> None:
        addresses, square_sum = _list_addresses(self._parameters), native.sum_squares(self._weights)
        self._addresses, self._has_read = set(addresses), False
        with self:
            hook(*arguments)
        # Neither an assignment to `data` nor NumPy calls an operator.
        self.has_write |= addresses != _list_addresses(self._parameters)
        self.has_write |= bool(square_sum != native.sum_squares(self._weights))

    def _contains_weights(self, tree: object) -> bool:
        return not self._addresses.isdisjoint(_list_addresses(tree))


def _list_addresses(tree: object) -> list[int]:
    tensors = (item for item in tree_leaves(tree) if isinstance(item, Tensor) and item.layout == torch.strided)
    return [item.untyped_storage().data_ptr() for item in tensors if item.numel()]
