"""The saved state of a `torch.optim` optimizer."""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
import torch
from torch import Tensor, nn

from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Tensors

_PREFIX = "optimizer/torch"
_TENSOR_EXTENSION = 1  # MessagePack extension code; the data is the name of a saved array


def count_saved_optimizers(state: Tensors) -> int:
    return sum(name.startswith(_PREFIX) and name.endswith("/structure") for name in state)


class OptimizerState:
    """Saves and loads the state of a stage's optimizer number `index`, by the names of its `parameters`."""

    def __init__(self, optimizer: torch.optim.Optimizer, index: int, parameters: Mapping[str, nn.Parameter]) -> None:
        self._optimizer, self._prefix = optimizer, f"{_PREFIX}_{index}/" if index else f"{_PREFIX}/"
        names = {id(parameter): name for name, parameter in parameters.items()}
        members = [item for group in self._optimizer.param_groups for item in group["params"]]
        if any(id(item) not in names for item in members):
            raise ConfigError("the optimizer must be built on the parameters that are passed in, not on the model's")
        self._names = [names[id(item)] for item in members]  # by the index that `state_dict` uses
        self._initial_groups = [dict(group) for group in self._optimizer.param_groups]

    def dump_state(self) -> Tensors:
        """Return the state of each parameter, and the entries of the groups that the optimizer has changed itself."""
        arrays: Tensors = {}

        def extract_tensor(value: Any) -> msgspec.msgpack.Ext:
            if not isinstance(value, Tensor):
                raise ConfigError(f"cannot save a value of type {type(value).__name__} in the optimizer's state_dict")
            name = f"{self._prefix}{len(arrays)}"
            arrays[name] = value.contiguous().numpy(force=True)
            return msgspec.msgpack.Ext(_TENSOR_EXTENSION, name.encode())

        changes = [
            {key: value for key, value in group.items() if value is not initial.get(key) and key != "lr"}
            for group, initial in zip(self._optimizer.param_groups, self._initial_groups, strict=True)
        ]
        content = {"state": self._optimizer.state_dict()["state"], "names": self._names, "changes": changes}
        encoded = msgspec.msgpack.encode((type(self._optimizer).__name__, content), enc_hook=extract_tensor)
        arrays[f"{self._prefix}structure"] = np.frombuffer(encoded, np.uint8)
        return arrays

    def load_state(self, state: Tensors) -> None:
        saved_type, content = msgspec.msgpack.decode(
            state[f"{self._prefix}structure"].tobytes(),
            ext_hook=lambda _, name: torch.tensor(state[bytes(name).decode()]),
        )
        if saved_type != type(self._optimizer).__name__:
            raise DataError(
                f"the saved state is for {saved_type}, but the optimizer is {type(self._optimizer).__name__}"
            )
        groups = self._optimizer.state_dict()["param_groups"]
        if "names" not in content:  # releases 0.1.0 and 0.2.0 saved the whole `state_dict`
            content |= _migrate_groups(content["param_groups"], groups, self._names)
        saved_indices = {name: index for index, name in enumerate(content["names"])}
        kept = {key: value for key, value in content["state"].items() if not isinstance(key, int)}
        for index, name in enumerate(self._names):  # the groups may have changed
            if saved_indices.get(name) in content["state"]:
                kept[index] = content["state"][saved_indices[name]]
        self._optimizer.load_state_dict({"state": kept, "param_groups": groups})
        self._initial_groups = [dict(group) for group in self._optimizer.param_groups]
        for group, changes in zip(self._optimizer.param_groups, content["changes"], strict=False):
            group.update(changes)


def _migrate_groups(saved: list[dict[str, Any]], groups: list[dict[str, Any]], names: list[str]) -> dict[str, Any]:
    if [group["params"] for group in saved] != [group["params"] for group in groups]:
        raise DataError("the optimizer's parameter groups differ from those of the saved state")
    changes = [
        {key: value for key, value in old.items() if key not in new} for old, new in zip(saved, groups, strict=True)
    ]
    return {"names": names, "changes": changes}
