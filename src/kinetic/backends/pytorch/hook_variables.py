"""Reads, encodes and assigns the variables of step hooks: those in their closures, globals, objects and containers."""

import ast
import inspect
import itertools
import sys
import zlib
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from copy import copy
from dataclasses import is_dataclass
from enum import Enum
from functools import partial
from types import CellType, FunctionType, GeneratorType, MethodType, ModuleType, NoneType
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from kinetic.backends.pytorch.rate_assignments import is_rate_assigned
from kinetic.backends.pytorch.state_encoding import StateEncoder, decode_state, encode_reference, encode_view
from kinetic.backends.pytorch.unsaved_state import iterate_entries
from kinetic.data.factory.seeding import iterate_objects, list_global_names
from kinetic.errors import ConfigError
from kinetic.interfaces import Tensors

VariableName = tuple[str, Any]  # the path of an object, and a key in it
_CONTENT_KEY = ""  # of an array, a sequence or a set, which is one variable
_ID_PREFIX = "id:"  # of a reference to the result of `id`, which differs in each process
_COLLECTION_TYPES = (dict, list, tuple, set, deque)
_FIXED_KEY_TYPES = (list, tuple, Tensor, np.ndarray, partial, FunctionType, MethodType)  # get no new variables
_ITEM_COUNT_MAX = 10_000  # limits the time of each save
_LIBRARY_NAMES = {*sys.stdlib_module_names, "torch", "numpy", "kinetic"}
ENCODING_ERRORS = (ConfigError, OverflowError, RecursionError)
# By id: each object that holds variables of this process's newest hooks, and the values that they first had.
_FirstValues = dict[int, tuple[object, dict[Any, Any]]]
_first_values: _FirstValues = {}
_NOT_COPIED = object()
DELETED = object()  # the value of an item or an attribute that a hook has removed


class HookVariables:
    """The variables in the objects that `hooks` refer to now, apart from the state of `optimizers`."""

    def __init__(self, hooks: Sequence[Any], optimizers: Sequence[Optimizer], parameters: Mapping[str, Tensor]) -> None:
        groups = [group for item in optimizers for group in item.param_groups]
        named_objects: dict[str, Any] = {f"parameters.{name}": item for name, item in parameters.items()}
        named_objects |= {f"groups.{index}": group for index, group in enumerate(groups)}
        id_names = {str(id(item)): _ID_PREFIX + path for path, item in named_objects.items()}
        objects = {
            ".".join(id_names.get(key, key) for key in path.split(".")): item
            for path, item in iterate_objects({"hooks": hooks})
        }
        saved_ids = {*map(id, groups), *(id(item.state) for item in optimizers)}
        weights = [parameter for group in groups for parameter in group["params"]]
        excluded = [path for path, item in objects.items() if id(item) in saved_ids or not _is_hook_object(item)]
        for path, item in objects.items():
            if inspect.isfunction(item) and _is_library_function(item):
                excluded += [f"{path}.{name}" for name in list_global_names(item.__code__)]
            elif issubclass(type(item), Tensor) and (item.is_sparse or _is_view(item, weights)):
                excluded.append(path)
        prefixes = tuple(f"{path}." for path in excluded)
        self._global_prefixes = tuple(
            f"{path}.{name}."
            for path, item in objects.items()
            if inspect.isfunction(item)
            for name in item.__globals__.keys() & set(list_global_names(item.__code__)) - set(item.__code__.co_freevars)
        )
        self._objects = {f"{path}.{type(item).__name__}": item for path, item in objects.items()}
        self._owners = {path: item for path, item in self._objects.items() if not path.startswith(prefixes)}
        self._factory_objects = self._objects | named_objects | {"deleted": DELETED}
        self._optimizers, self._parameters = optimizers if hooks else [], parameters
        self._paths_by_storage = {
            _identify_storage(item): f"parameters.{name}" for name, item in parameters.items() if item.numel()
        }
        self.update_references()
        self._reused_records = self._record_first_values() if hooks else {}

    def update_references(self) -> None:
        """Give paths to the objects in the optimizers' state, which a step or a load may have created."""
        objects: dict[str, Any] = {}
        for index, optimizer in enumerate(self._optimizers):
            objects[f"state.{index}"] = optimizer.state
            for name, parameter in self._parameters.items():
                if isinstance(state := optimizer.state.get(parameter), dict):
                    objects[path := f"state.{index}.{name}"] = state
                    objects |= {f"{path}.{key}": item for key, item in state.items() if isinstance(item, Tensor)}
        self._objects = objects | self._factory_objects
        self._paths_by_id = {id(item): path for path, item in self._objects.items()}

    def read_values(self) -> dict[VariableName, Any]:
        return {(path, key): value for path, item in self._owners.items() for key, value in _read_entries(item).items()}

    def has_constant_key(self, name: VariableName) -> bool:
        """Return whether the key is a string or a number that, unlike an object's id, is the same in every process."""
        return type(name[1]) in (str, int, float) and name[1] not in self._paths_by_id

    def list_iterators(self) -> dict[VariableName, Any]:
        """Their positions cannot be read."""
        return {
            name: value
            for name, value in self.read_values().items()
            if issubclass(type(value), Iterator) and not hasattr(value, "write")
        }

    def has_irreplaceable_iterator(self) -> bool:
        """Return whether earlier hooks have advanced an iterator, or a failed replay could close a global one."""
        return any(
            id(value) in self._reused_records or (self._is_global(name) and _is_generator_of_weights(value))
            for name, value in self.list_iterators().items()
        )

    def read_first_values(self, names: Sequence[VariableName]) -> dict[VariableName, Any]:
        """Return the first values of those variables that earlier hooks of this process have used, as globals are."""
        values = {name: self._get_first_entries(name).get(name[1], _NOT_COPIED) for name in names}
        return {name: _copy_plain_value(value) for name, value in values.items() if value is not _NOT_COPIED}

    def list_added_names(self) -> set[VariableName]:
        """Return the items and attributes that earlier hooks of this process have added."""
        return {
            name
            for name in self.read_values()
            if self.has_constant_key(name) and id(self._get_holder(name)) in self._reused_records
            if name[1] not in self._get_first_entries(name) and not inspect.isfunction(self._owners[name[0]])
        }

    def _get_first_entries(self, name: VariableName) -> dict[Any, Any]:
        return self._reused_records.get(id(self._get_holder(name)), (None, {}))[1]

    def _get_holder(self, name: VariableName) -> object:
        """A new function may share its globals or a cell with an earlier one."""
        if not inspect.isfunction(item := self._owners.get(name[0])):
            return item
        return dict(zip(item.__code__.co_freevars, item.__closure__ or (), strict=True)).get(name[1], item.__globals__)

    def _record_first_values(self) -> _FirstValues:
        """Return the records that `_first_values` already had."""
        items = [item for item in self._owners.values() if not issubclass(type(item), _FIXED_KEY_TYPES)]
        records = {id(item): (item, dict[Any, Any]()) for item in (*items, *self.list_iterators().values())}
        for name, value in self.read_values().items():
            holder, first_value = self._get_holder(name), _copy_plain_value(value)
            if id(holder) in records or first_value is not _NOT_COPIED:  # A record keeps its object in memory.
                records.setdefault(id(holder), (holder, {}))[1][name[1]] = first_value
        reused = {key: record for key, record in _first_values.items() if key in records}
        _first_values.clear()
        _first_values.update(records | reused)
        return reused

    def _is_global(self, name: VariableName) -> bool:
        """Return whether the variable is a global, or in an object that a global refers to."""
        return f"{name[0].rpartition('.')[0]}.{name[1]}.".startswith(self._global_prefixes)

    def compute_checksum(self, value: Any) -> int:
        try:
            data, arrays, _ = self.encode_value(value)
        except ENCODING_ERRORS:
            return len(value) if type(value) is list else id(value)  # `read_values` copies lists
        return hash(tuple(zlib.crc32(item) for item in (data, *(array.tobytes() for array in arrays.values()))))

    def encode_value(self, value: Any, prefix: str = "") -> tuple[bytes, Tensors, list[str]]:
        """Return the structure, its arrays, and the paths of the factory's objects that it refers to."""
        encoder = _VariableEncoder(prefix, self._paths_by_id, self._paths_by_storage)
        return encoder.encode_value(value), encoder.arrays, encoder.paths

    def decode_value(self, data: bytes, arrays: Tensors) -> Any:
        ids = {_ID_PREFIX + path: object_id for object_id, path in self._paths_by_id.items()}
        return decode_state(data, arrays, self._objects | ids)

    def has_paths(self, paths: Sequence[str]) -> bool:
        return self._objects.keys() >= set(paths)

    def assign_values(self, values: Mapping[VariableName, Any]) -> None:
        for (path, key), value in values.items():
            _assign_entry(self._objects[path], key, value)

    def is_shared(self, hook: Any, names: Sequence[VariableName]) -> bool:
        """Return whether `hook` refers to one of the variables `names`."""
        objects = [item for path, item in iterate_objects({"": hook}) if "._optimizer_step_" not in path]  # not hooks
        keys = {(id(owner), key) for item in objects for owner, key, _, _ in iterate_entries(item)}
        return any(
            (id(owner), key) in keys and ((path, key) in names or (path, _CONTENT_KEY) in names)
            for path, item in self._owners.items()
            for owner, key, _, _ in iterate_entries(item)
        )

    def delete_values(self, names: set[VariableName]) -> None:
        self.assign_values(dict.fromkeys(names, DELETED))


class _VariableEncoder(StateEncoder):
    """Saves each object of the factory as its path, and refuses a value that would be decoded as another type."""

    def __init__(self, prefix: str, paths_by_id: Mapping[int, str], paths_by_storage: Mapping[object, str]) -> None:
        super().__init__(prefix, {})
        self._paths_by_id, self._paths_by_storage, self.paths = paths_by_id, paths_by_storage, list[str]()

    def _convert_value(self, value: Any) -> Any:
        if type(value) is int and (path := self._paths_by_id.get(value)):
            self.paths.append(path)
            return encode_reference(_ID_PREFIX + path)
        if type(value) in (bool, int, float, str, bytes) or value is None:
            return value
        if path := self._paths_by_id.get(id(value)):
            self.paths.append(path)
            return encode_reference(path)
        if type(value) is Tensor and (path := self._paths_by_storage.get(_identify_storage(value))):
            self.paths.append(path)
            return encode_view(path, value)
        if isinstance(value, (*_COLLECTION_TYPES, int, str)) and type(value) not in _COLLECTION_TYPES:
            raise ConfigError(f"cannot save a value of type {type(value).__name__}")
        if isinstance(value, _COLLECTION_TYPES) and len(value) > _ITEM_COUNT_MAX:
            raise ConfigError(f"cannot save more than {_ITEM_COUNT_MAX} items, got {len(value)}")
        return super()._convert_value(value)


def _identify_storage(tensor: Tensor) -> object:
    return (tensor.untyped_storage().data_ptr(), tensor.dtype) if tensor.layout == torch.strided else None


def _copy_plain_value(value: Any) -> Any:
    """Copy a scalar, a collection of scalars, or a short array."""
    if type(value) is Tensor:
        return value.detach().clone() if value.numel() <= _ITEM_COUNT_MAX else _NOT_COPIED
    if type(value) is np.ndarray:
        return value.copy() if value.size <= _ITEM_COUNT_MAX else _NOT_COPIED
    items = value if type(value) in (list, tuple, set) else [value]
    is_plain = all(issubclass(type(item), int | float | str | np.generic | Enum | NoneType) for item in items)
    return copy(value) if is_plain else _NOT_COPIED


def _is_generator_of_weights(value: Any) -> bool:
    """Return whether `value` is a generator whose variables refer to an optimizer or a parameter."""
    if type(value) is not GeneratorType or not (frame := value.gi_frame):
        return False
    roots = {name: frame.f_globals.get(name) for name in list_global_names(frame.f_code)} | dict(frame.f_locals)
    return any(issubclass(type(item), Optimizer | nn.Parameter) for _, item in iterate_objects(roots))


def _is_library_function(function: Any) -> bool:
    return str(function.__globals__.get("__name__")).partition(".")[0] in _LIBRARY_NAMES


def _is_hook_object(item: Any) -> bool:
    """Other objects, such as a scheduler or a library's logger, may count what a restart does not restore."""
    kind = type(item)
    if issubclass(kind, Optimizer | LRScheduler | nn.Module | nn.Parameter | type | ModuleType):
        return False
    if issubclass(kind, (*_COLLECTION_TYPES, Tensor, partial, FunctionType, MethodType)) or is_dataclass(kind):
        return True
    methods = [method for base in kind.__mro__ for method in vars(base).values() if isinstance(method, FunctionType)]
    return all(method.__name__ == "__init__" for method in methods) or any(
        "-packages" not in method.__code__.co_filename or is_rate_assigned(method.__code__)
        for method in methods
        if not _is_library_function(method)
    )


def _is_view(tensor: Tensor, weights: Sequence[Tensor]) -> bool:
    return any(0 <= tensor.data_ptr() - item.data_ptr() < item.nbytes for item in weights)


def _read_count_arguments(counter: object) -> list[float]:
    return list(ast.literal_eval(f"[{repr(counter).removeprefix('count(')[:-1]}]"))


def _read_entries(item: Any) -> dict[Any, Any]:
    if isinstance(item, Tensor | np.ndarray):
        return {_CONTENT_KEY: item[...]}  # another object, which is encoded by its values
    if isinstance(item, list | set | deque):
        return {_CONTENT_KEY: list(item)}
    entries = item
    if not isinstance(item, dict):
        defaults = vars(type(item)) if hasattr(item, "__dict__") else {}
        entries = {key: value for key, value in defaults.items() if type(value) in (bool, int, float)}
        entries |= {key: value for _, key, value, _ in iterate_entries(item)}
    return {
        key: _read_count_arguments(value)[0] if type(value) is itertools.count else value
        for key, value in entries.items()
    }


def _assign_entry(item: Any, key: Any, value: Any) -> None:
    if value is DELETED:
        _get_namespace(item).pop(key, None)
    elif isinstance(item, Tensor | np.ndarray):
        (item.detach() if isinstance(item, Tensor) else item)[...] = value
    elif isinstance(item, list | set | deque):
        item.clear()
        (item.update if isinstance(item, set) else item.extend)(value)
    elif inspect.isfunction(item) and item.__closure__ and key in item.__code__.co_freevars:
        cell = item.__closure__[item.__code__.co_freevars.index(key)]
        cell.cell_contents = value if cell == CellType() else _convert_count(cell.cell_contents, value)
    else:
        entries = _get_namespace(item)
        entries[key] = _convert_count(entries.get(key), value)


def _get_namespace(item: Any) -> dict[Any, Any]:
    return item if isinstance(item, dict) else item.__globals__ if inspect.isfunction(item) else vars(item)


def _convert_count(previous: object, value: Any) -> Any:
    return itertools.count(value, *_read_count_arguments(previous)[1:]) if type(previous) is itertools.count else value
