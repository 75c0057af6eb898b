"""Turns the result of a layer's `get_extra_state` into a buffer, so that it is saved and loaded like any tensor.

A tensor is saved as it is, and any other object as the bytes of `torch.save`.
"""

import io
import pickle
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.torch_internals import EXTRA_STATE_NAME, tree_leaves, tree_map_only
from kinetic.errors import ConfigError


class _SortedSet(set[Any]):
    """It is saved as a set, with the same bytes in every process."""

    def __reduce__(self) -> tuple[Any, ...]:
        return set, (sorted(self, key=repr),)


def register_extra_states(model: nn.Module) -> None:
    for name, layer in model.named_modules():
        if type(layer).get_extra_state is nn.Module.get_extra_state or _is_registered(layer):
            continue
        state = layer.get_extra_state()
        if any(state is tensor for tensor in (*layer.parameters(), *layer.buffers())):  # it is saved as a tied tensor
            continue
        layer.register_buffer(EXTRA_STATE_NAME, _encode_state(name, state))
        vars(layer)["get_extra_state"] = partial(getattr, layer, EXTRA_STATE_NAME)
        if not isinstance(state, Tensor):
            vars(layer)["set_extra_state"] = partial(_set_encoded_state, layer)


def require_constant_extra_states(model: nn.Module) -> None:
    """Call this after some passes. Only the changes of real buffers reach a stage's leader."""
    for name, layer in model.named_modules():
        if not _is_registered(layer):
            continue
        current, saved = type(layer).get_extra_state(layer), getattr(layer, EXTRA_STATE_NAME)
        if _list_values(current) != _list_values(saved if isinstance(current, Tensor) else _decode_state(saved)):
            raise ConfigError(
                f"get_extra_state of the layer {name!r} returns another value after a pass, but it is saved only as "
                "the factory returned it. Keep the state that forward changes in a buffer"
            )


def _is_registered(layer: nn.Module) -> bool:
    return isinstance(vars(layer).get("get_extra_state"), partial)


def _list_values(state: Any) -> list[Any]:
    """Return the contents of `state`, in a form in which NaN equals NaN."""
    leaves = tree_leaves(tree_map_only(Tensor, Tensor.tolist, state))
    return [repr(item) if isinstance(item, float) else item for item in leaves]


def _encode_state(name: str, state: Any) -> Tensor:
    if isinstance(state, Tensor):
        return state.detach().cpu().clone()
    try:
        torch.save(tree_map_only(set, _SortedSet, state), file := io.BytesIO())
        encoded = torch.from_numpy(np.frombuffer(file.getbuffer(), np.uint8))
        _decode_state(encoded)
    except (pickle.PickleError, AttributeError, TypeError) as error:
        raise ConfigError(
            f"get_extra_state of the layer {name!r} returns a {type(state).__name__} that torch.save and "
            f"torch.load(weights_only=True) do not support: {error}"
        ) from error
    return encoded


def _decode_state(encoded: Tensor) -> Any:
    return torch.load(io.BytesIO(encoded.numpy(force=True).tobytes()), map_location="cpu", weights_only=True)


def _set_encoded_state(layer: nn.Module, encoded: Tensor) -> None:
    type(layer).set_extra_state(layer, _decode_state(encoded))
