"""Detects and removes the reduced precision of a pass, whose rounding errors would hide a small change of the model."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.torch_internals import TorchDispatchMode, is_functional, tree_map_only

_HALF_DTYPES = (torch.bfloat16, torch.float16)
# A GPU may round their float32 operands to TF32, depending on global flags.
_PRODUCT_NAMES = {f"aten::{name}" for name in ("mm", "addmm", "bmm", "baddbmm", "addbmm", "convolution", "_cudnn_rnn")}


class PrecisionMeter(TorchFunctionMode):
    """Collects the dtypes of less than 32 bits that operations return, as under `torch.autocast`."""

    def __init__(self) -> None:
        self.reduced_dtypes: set[str] = set()

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        result = func(*args, **kwargs or {})
        if isinstance(result, Tensor) and result.is_floating_point() and result.element_size() < 4:
            self.reduced_dtypes.add(str(result.dtype))
        return result


class FullPrecisionMode(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Replaces bfloat16 and float16 by float32, also in the casts of autocast, and computes products in float64."""

    def __torch_dispatch__(
        self, func: Any, types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if func.is_view:  # A view must have the dtype of its base.
            return func(*args, **kwargs or {})
        args, kwargs = tree_map_only(
            torch.dtype, lambda dtype: torch.float32 if dtype in _HALF_DTYPES else dtype, (args, kwargs or {})
        )
        if is_functional(func):
            args, kwargs = _convert_tensors((args, kwargs), _HALF_DTYPES, torch.float32)
        if func.name() in _PRODUCT_NAMES and args[0].dtype == torch.float32:
            args, kwargs = _convert_tensors((args, kwargs), [torch.float32], torch.float64)
            return _convert_tensors(func(*args, **kwargs), [torch.float64], torch.float32)
        return func(*args, **kwargs)


def _convert_tensors(tree: Any, source_dtypes: Sequence[torch.dtype], dtype: torch.dtype) -> Any:
    return tree_map_only(Tensor, lambda tensor: tensor.to(dtype) if tensor.dtype in source_dtypes else tensor, tree)
