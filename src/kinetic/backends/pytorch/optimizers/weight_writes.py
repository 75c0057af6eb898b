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
    is_higher_order,
    list_written_arguments,
    tree_leaves,
)
from kinetic.learning.layout import Array


class WeightWriteDetector(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Observes the operators of post hooks, since a clamp changes no value until a weight reaches its bound.

    A possible branch after a read of the weights counts as a write, as in `if weight.norm() > limit`.
    `parameters` are views of `weights`.
    """

    supports_higher_order_operators = True

    def __init__(self, weights: Array, parameters: Sequence[Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._weights, self._parameters = weights, parameters
        self._addresses, self._has_read = set[int](), False
        self.has_write = False

    @contextmanager
    def observe_hooks(self, optimizer: Optimizer) -> Iterator[None]:
        hooks = get_step_post_hooks(optimizer)
        originals = {} if self.has_write else dict(hooks)
        # `set_stance` raises inside a compiled `step`.
        call_hook = torch.compiler.disable(self._call_hook)  # type: ignore[no-untyped-call]
        hooks.update({key: partial(call_hook, hook) for key, hook in originals.items()})
        try:
            yield
        finally:
            hooks.update({key: hook for key, hook in originals.items() if key in hooks})

    def __torch_dispatch__(
        self, func: Any, types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        self._has_read = self._has_read or self._contains_weights((args, kwargs))
        self.has_write |= is_higher_order(func) or self._contains_weights(
            list_written_arguments(func, args, kwargs or {})
        )
        result = func(*args, **kwargs or {})
        self.has_write = self.has_write or (self._has_read and _is_condition(func, args, result))
        return result

    def _call_hook(self, hook: Callable[..., object], *arguments: object) -> None:
        addresses, square_sum = _list_addresses(self._parameters), native.sum_squares(self._weights)
        self._addresses, self._has_read = set(addresses), False
        with self, torch.compiler.set_stance("force_eager"):  # `fullgraph=True` raises under a dispatch mode
            hook(*arguments)
        # Neither an assignment to `data` nor NumPy calls an operator.
        self.has_write |= addresses != _list_addresses(self._parameters)
        self.has_write |= bool(square_sum != native.sum_squares(self._weights))

    def _contains_weights(self, tree: object) -> bool:
        return not self._addresses.isdisjoint(_list_addresses(tree))


def _is_condition(operator: Any, args: Sequence[Any], result: object) -> bool:
    """Return whether `result` is a truth value, or has a length that depends on a boolean tensor in `args`."""
    has_mask = any(isinstance(item, Tensor) and item.dtype == torch.bool for item in tree_leaves(args))
    return isinstance(result, bool) or (has_mask and torch.Tag.dynamic_output_shape in operator.tags)


def _list_addresses(tree: object) -> list[int]:
    tensors = (item for item in tree_leaves(tree) if isinstance(item, Tensor) and item.layout == torch.strided)
    return [item.untyped_storage().data_ptr() for item in tensors if item.numel()]
