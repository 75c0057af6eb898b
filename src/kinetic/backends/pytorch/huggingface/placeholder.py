"""A tensor that has a shape but no values. It stands for what another stage computes or owns."""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

from kinetic.backends.pytorch.torch_internals import disable_tensor_subclasses, tree_leaves, tree_map_only
from kinetic.errors import ConfigError

SPLIT_REMEDY = "Write its stages as modules (docs/own-model.md)"
FOREIGN_VALUES_CAUSE = f"an earlier stage's values other than its blocks' results. {SPLIT_REMEDY}"
_METADATA_NAMES = frozenset(["__get__", "__set__", "__len__", "size", "dim", "numel", "is_floating_point"])
_CONSTANT_NAMES = frozenset(["ones_like", "zeros_like", "full_like", "new_ones", "new_zeros", "new_full"])


class Placeholder(Tensor):
    """Every operation on its values is skipped, and returns a `Placeholder` of the result's shape."""

    @classmethod
    def __torch_function__(
        cls, function: Callable[..., Any], types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        name = getattr(function, "__name__", "")
        if name == "__setitem__" and isinstance(args[0], cls):  # A boolean index has no shape without its values.
            return None
        with disable_tensor_subclasses():
            if name in _METADATA_NAMES:
                result = function(*args, **(kwargs or {}))
                return result.as_subclass(cls) if isinstance(result, Tensor) else result
            if name in _CONSTANT_NAMES:  # Masks and lengths may be derived from a shape. A float result may be filled.
                result = function(*args, **(kwargs or {}))
                is_filled = result.is_floating_point() and "ones" not in name
                return create_placeholder(result.shape, result.dtype, result.device) if is_filled else result
            if name == "__setitem__" or (name.endswith("_") and name[0] != "_" and not isinstance(args[0], cls)):
                raise ValueError(f"{name} writes values of another stage into a tensor of this stage")
            devices = [item.device for item in tree_leaves((args, kwargs)) if isinstance(item, Tensor)]
            device = max(devices, key=lambda item: item.type != "cpu")
            args, kwargs = tree_map_only((Tensor, torch.device), _convert_to_meta, (args, kwargs or {}))
            try:
                result = function(*args, **kwargs)
            except NotImplementedError as error:  # The operation needs values.
                raise ConfigError(f"{name} needs {FOREIGN_VALUES_CAUSE}") from error
            return tree_map_only(Tensor, lambda item: create_placeholder(item.shape, item.dtype, device), result)


def create_placeholder(shape: torch.Size, dtype: torch.dtype, device: torch.device) -> Placeholder:
    """Its one stored value is NaN, so that code which bypasses `__torch_function__` cannot give a plausible result."""
    value = torch.full((), torch.nan if dtype.is_floating_point else 0, dtype=dtype, device=device)
    return value.expand(shape).as_subclass(Placeholder)


def _convert_to_meta(value: Any) -> Any:
    return (
        torch.empty(value.shape, dtype=value.dtype, device="meta")
        if isinstance(value, Tensor)
        else torch.device("meta")
    )
