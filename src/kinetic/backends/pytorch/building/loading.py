"""Loads a module's tensors so that its load hooks run."""

from collections.abc import Mapping
from contextlib import suppress

from torch import Tensor, nn


def load_module_state(module: nn.Module, state: Mapping[str, Tensor], *, is_strict: bool = True) -> None:
    """An override of `load_state_dict` may derive other state, but may also expect another format."""
    options = {} if is_strict else {"strict": False}
    if not _is_overridden(module, "load_state_dict") or _is_overridden(module, "state_dict"):
        module.load_state_dict(state, **options)
        return
    state = {name: tensor.detach().clone() for name, tensor in state.items()}  # they may be the module's own
    with suppress(Exception):
        module.load_state_dict({name: tensor.clone() for name, tensor in state.items()}, **options)
    nn.Module.load_state_dict(module, state, strict=is_strict)


def _is_overridden(module: nn.Module, method_name: str) -> bool:
    return getattr(getattr(module, method_name), "__func__", None) is not getattr(nn.Module, method_name)
