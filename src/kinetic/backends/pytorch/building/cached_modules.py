"""Support for a factory that returns the same modules from every call, as under `functools.cache`.

A worker calls the factory again for each standby, and then gets modules that its running stages have changed.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from weakref import WeakKeyDictionary

from torch import nn

from kinetic.backends.pytorch.building.loading import load_module_state
from kinetic.backends.pytorch.torch_internals import move_own_tensors_to_host

# For each cached layer that a stage of this process has run: the factory's values of the attributes that passes change.
factory_values: WeakKeyDictionary[nn.Module, dict[str, Any]] = WeakKeyDictionary()


def list_stateful_layers(model: nn.Module) -> list[nn.Module]:
    return [layer for layer in model.modules() if [*layer.parameters(False), *layer.buffers(False)]]


def get_factory_value(layer: nn.Module, attribute: str, default: Any) -> Any:
    return factory_values.get(layer, {}).get(attribute, default)


def list_running_tensor_ids(model: nn.Module) -> set[int]:
    layers = [layer for layer in model.modules() if layer in factory_values]
    return {id(tensor) for layer in layers for tensor in (*layer.parameters(False), *layer.buffers(False))}


def move_idle_layers_to_host(model: nn.Module) -> None:
    if not any(layer in factory_values for layer in model.modules()):
        model.cpu()
        return
    for layer in model.modules():
        if layer not in factory_values:
            move_own_tensors_to_host(layer)


@contextmanager
def preserve_state(model: nn.Module) -> Iterator[None]:
    state = {name: tensor.clone() for name, tensor in model.state_dict().items()}
    try:
        yield
    finally:
        load_module_state(model, state)
