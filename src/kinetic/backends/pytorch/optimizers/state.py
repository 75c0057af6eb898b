"""The saved state of a `torch.optim` optimizer."""

from collections.abc import Container, Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.optimizers.rate_owners import RATE_REMEDY, RateSource, assign_rates
from kinetic.backends.pytorch.optimizers.state_encoding import StateEncoder, decode_state
from kinetic.backends.pytorch.torch_internals import STEP_FLAG_NAME, tree_leaves
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Tensors

_PREFIX = "optimizer/torch"
_STANDARD_ENTRIES = ("state", "param_groups")
_UNSAVED_ATTRIBUTES = (*_STANDARD_ENTRIES, "defaults", STEP_FLAG_NAME)
_PARAMETER_KEYS = ("params", "param_names")
_OLD_RATE_KEY = "kinetic_own_lr"  # in format 4: the rate that the user's code had assigned to the group, or None


def get_state_prefix(index: int) -> str:
    return f"{_PREFIX}_{index}/" if index else f"{_PREFIX}/"


def count_saved_optimizers(state: Tensors) -> int:
    return sum(name.startswith(_PREFIX) and name.endswith("/structure") for name in state)


class OptimizerState:
    """Saves and loads the state of a stage's optimizer number `index`, by the names of its `parameters`.

    The state is the `state_dict`, the attributes, and the same of each optimizer in an attribute. Group entries and
    attributes that still have their initial values are hyperparameters, which a later factory may change. `lr` is
    saved only if the user's code owns it.
    """

    def __init__(
        self, optimizer: torch.optim.Optimizer, index: int, parameters: Mapping[str, nn.Parameter], source: RateSource
    ) -> None:
        self._rate_source, self._unsaved_keys = source, _PARAMETER_KEYS + (() if source == "user" else ("lr",))
        self._optimizer, self._prefix = optimizer, get_state_prefix(index)
        self._parameters, names = parameters, {id(parameter): name for name, parameter in parameters.items()}
        if not _has_only_parameters(optimizer, names):
            raise ConfigError("the optimizer must be built on the parameters that are passed in, not on the model's")
        self._group_names = [[names[id(item)] for item in group["params"]] for group in optimizer.param_groups]
        self._names = [name for group in self._group_names for name in group]  # by the index that `state_dict` uses
        self._initial_groups = [self._encode_entries(group, self._unsaved_keys) for group in optimizer.param_groups]
        self._initial_attributes = self._encode_entries(vars(optimizer), _UNSAVED_ATTRIBUTES)
        self._wrapped = {
            name: OptimizerState(item, index, parameters, source)
            for name, item in vars(optimizer).items()
            if isinstance(item, torch.optim.Optimizer) and item is not optimizer and _has_only_parameters(item, names)
        }

    def dump_state(self) -> Tensors:
        encoder = StateEncoder(self._prefix, self._parameters)
        encoded = encoder.encode_value([type(self._optimizer).__name__, self._get_content()])
        return encoder.arrays | {f"{self._prefix}structure": np.frombuffer(encoded, np.uint8)}

    def load_state(self, state: Tensors) -> None:
        saved_type, content = decode_state(state[f"{self._prefix}structure"].tobytes(), state, self._parameters)
        if saved_type != type(self._optimizer).__name__:
            raise DataError(
                f"the saved state is for {saved_type}, but the optimizer is {type(self._optimizer).__name__}"
            )
        rates = [group.get("lr") for group in self._optimizer.param_groups]
        self._load_content(content)
        if self._rate_source != "user":  # A wrapper's `state_dict` may have the rate in an entry of its own.
            assign_rates(self._optimizer.param_groups, rates)

    def _get_content(self) -> dict[str, Any]:
        optimizer, state_dict = self._optimizer, self._optimizer.state_dict()
        live_ids = set(map(id, tree_leaves(list(optimizer.state.values()))))
        return {
            "state": state_dict.get("state", {}),
            "is_verbatim": live_ids.issuperset(map(id, tree_leaves(state_dict.get("state", {})))),
            "entries": {key: value for key, value in state_dict.items() if key not in _STANDARD_ENTRIES},
            "names": self._names,
            "group_names": self._group_names,
            "changes": [
                self._select_changes(group, initial, self._unsaved_keys)
                for group, initial in zip(optimizer.param_groups, self._initial_groups, strict=True)
            ],
            "attributes": self._select_changes(vars(optimizer), self._initial_attributes, _UNSAVED_ATTRIBUTES),
            "wrapper_state": self._get_wrapper_state(),
            "wrapped": {name: state._get_content() for name, state in self._wrapped.items()},
        }

    def _get_wrapper_state(self) -> dict[Any, Any]:
        """The `state_dict` of a wrapper may be that of the optimizer that it wraps."""
        state = self._optimizer.state
        is_own = self._wrapped and all(item._optimizer.state is not state for item in self._wrapped.values())
        return {key: value for key, value in state.items() if is_own and isinstance(key, nn.Parameter)}

    def _load_content(self, content: dict[str, Any]) -> None:
        optimizer, state_dict = self._optimizer, self._optimizer.state_dict()
        if "names" not in content:  # releases 0.1.0 and 0.2.0 saved the whole `state_dict`
            content |= _migrate_groups(content["param_groups"], state_dict["param_groups"], self._names)
        entries, attributes = content.get("entries", {}), content.get("attributes", {})
        unnamed = [key for key, value in (entries | attributes).items() if has_arrays(value)]
        if unnamed and content["names"] != self._names:
            raise DataError(
                f"the parameters of {type(optimizer).__name__} have changed since its state was saved, and its entry "
                f"{unnamed[0]!r} cannot be matched to them by name"
            )
        saved_indices = {name: index for index, name in enumerate(content["names"])}
        kept = {key: value for key, value in content["state"].items() if not isinstance(key, int)}
        for index, name in enumerate(self._names):  # the groups may have changed
            if saved_indices.get(name) in content["state"]:
                kept[index] = content["state"][saved_indices[name]]
        is_verbatim = content.get("is_verbatim", True)
        castable = {key: _omit_numpy(value) for key, value in kept.items() if is_verbatim and isinstance(key, int)}
        _load_in_place(optimizer, state_dict | entries | ({"state": kept | castable} if "state" in state_dict else {}))
        for index, name in enumerate(self._names):
            if index in kept and is_verbatim:  # `load_state_dict` casts each tensor to float32
                optimizer.state[self._parameters[name]].update(kept[index])
        for name in self._wrapped.keys() & content.get("wrapped", {}).keys():
            self._wrapped[name]._load_content(content["wrapped"][name])
        wrapper_state = content.get("wrapper_state", {})
        optimizer.state.update({key: value for key, value in wrapper_state.items() if key is not None})
        vars(optimizer).update(attributes)
        self._initial_groups = [self._encode_entries(group, self._unsaved_keys) for group in optimizer.param_groups]
        saved_groups = zip(content.get("group_names", self._group_names), content["changes"], strict=False)
        changes_by_name = {name: changes for names, changes in saved_groups for name in names}
        for group, names in zip(optimizer.param_groups, self._group_names, strict=True):
            changes: dict[str, Any] = next((changes_by_name[name] for name in names if name in changes_by_name), {})
            group.update(self._convert_changes(changes))

    def _convert_changes(self, changes: dict[str, Any]) -> dict[str, Any]:
        """Return a group's saved changes for the current owner of `lr`."""
        if (assigned_rate := changes.get(_OLD_RATE_KEY)) is not None:
            if self._rate_source == "training":
                raise DataError(
                    f"the saved state of {type(self._optimizer).__name__} has the rate {assigned_rate:g}, which its "
                    f"step or a step hook assigned to lr. {RATE_REMEDY}"
                )
            changes = changes | {"lr": assigned_rate}
        return {key: value for key, value in changes.items() if key not in (*self._unsaved_keys, _OLD_RATE_KEY)}

    def _encode_entries(self, entries: Mapping[str, Any], excluded: Container[str]) -> dict[str, bytes | None]:
        """Return a snapshot of each entry that can be saved. It is None for one with arrays, which is always saved."""
        snapshots: dict[str, bytes | None] = {}
        tensors = [item for value in self._parameters.values() for item in (value, value.grad) if item is not None]
        addresses = {tensor.data_ptr() for tensor in tensors}
        for key, value in entries.items():
            if key in excluded or any(isinstance(x, Tensor) and x.data_ptr() in addresses for x in tree_leaves(value)):
                continue
            with suppress(ConfigError):  # a function or another object that the factory creates
                encoder = StateEncoder("", {})
                encoded = encoder.encode_value(value)
                scalars = (array.tobytes() for array in encoder.arrays.values())
                snapshots[key] = None if has_arrays(value) else b"".join([encoded, *scalars])
        return snapshots

    def _select_changes(
        self, entries: Mapping[str, Any], initial: Mapping[str, bytes | None], excluded: Container[str]
    ) -> dict[str, Any]:
        snapshots = self._encode_entries(entries, excluded)
        return {key: entries[key] for key, data in snapshots.items() if data is None or data != initial.get(key)}


def _load_in_place(optimizer: torch.optim.Optimizer, state_dict: dict[str, Any]) -> None:
    """Keep the identity of `state` and `param_groups`, which an optimizer may share with one that it wraps."""
    items = [item for item in (optimizer, *vars(optimizer).values()) if isinstance(item, torch.optim.Optimizer)]
    items = [item for item in items if {"state", "param_groups"} <= vars(item).keys()]  # a wrapper may have properties
    originals = [(item, item.state, item.param_groups) for item in items]
    optimizer.load_state_dict(state_dict)
    for item, state, groups in originals:
        state.update(item.state)
        for group, loaded in zip(groups, item.param_groups, strict=True):
            group.update(loaded)
        item.state, item.param_groups = state, groups


def _omit_numpy(state: dict[str, Any]) -> dict[str, Any]:
    """`load_state_dict` raises for a NumPy array."""
    return {key: value for key, value in state.items() if np.ndarray not in map(type, tree_leaves(value))}


def _has_only_parameters(optimizer: torch.optim.Optimizer, ids: Container[int]) -> bool:
    return all(id(item) in ids for group in optimizer.param_groups for item in group["params"])


def has_arrays(value: Any) -> bool:
    return any(isinstance(item, Tensor | np.ndarray) and item.ndim for item in tree_leaves(value))


def _migrate_groups(saved: list[dict[str, Any]], groups: list[dict[str, Any]], names: list[str]) -> dict[str, Any]:
    if [group["params"] for group in saved] != [group["params"] for group in groups]:
        raise DataError("the optimizer's parameter groups differ from those of the saved state")
    changes = [
        {key: value for key, value in old.items() if key not in new} for old, new in zip(saved, groups, strict=True)
    ]
    return {"names": names, "changes": changes}
