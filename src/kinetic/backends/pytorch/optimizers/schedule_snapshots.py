"""Snapshots of schedulers, from which a new leader replays at most `SNAPSHOT_STEPS` steps.

A resume may change a schedule, and then needs the whole replay. So a snapshot has the digest of all that its schedulers
started from: their attributes, their code and the values that it refers to. If one of these cannot be described, or a
step changes one outside the schedulers' attributes, there is no snapshot.
"""

import copy
import dataclasses
import hashlib
import inspect
from argparse import Namespace
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from kinetic.backends.pytorch.optimizers.state_encoding import StateEncoder, decode_state
from kinetic.backends.pytorch.torch_internals import tree_leaves
from kinetic.data.factory.seeding import list_global_names
from kinetic.interfaces import Tensors

SNAPSHOT_STEPS = 1000
_PREFIX = "optimizer/schedule/"
_STRUCTURE_NAME = f"{_PREFIX}structure"
_SCALAR_TYPES = (type(None), bool, int, float, str, bytes, np.float64)
_PURE_MODULE_NAMES = ("math", "numpy", "torch", "bisect", "_bisect", "warnings")
_ITEM_COUNT_MAX = 1000  # of a container; a longer one may be a history


class ScheduleSnapshot(NamedTuple):
    digest: str
    step: int
    rates: list[float]  # of the parameter groups
    attributes: list[dict[str, Any]]  # of each scheduler, and of those that it holds


class ScheduleRecorder:
    """Create it before the first step of `schedulers`."""

    def __init__(self, optimizer: Optimizer, schedulers: Sequence[LRScheduler]) -> None:
        self._optimizer, self._members = optimizer, list(schedulers)
        for member in self._members:
            items = tree_leaves(vars(member))
            self._members += [item for item in items if isinstance(item, LRScheduler) and item not in self._members]
        self._code, self._digest = self._describe_code(), ""
        if self._code and _is_plain(self._list_rates()):
            # A scheduler may keep its settings in the groups, as `SWALR` does.
            groups = [{key: item for key, item in group.items() if _is_plain(item)} for group in optimizer.param_groups]
            text = repr([torch.__version__, self._code, groups, self._list_attributes()])
            self._digest = hashlib.sha256(text.encode()).hexdigest()

    def create_snapshot(self, step: int) -> ScheduleSnapshot | None:
        if self._digest and self._describe_code() == self._code and _is_plain(rates := self._list_rates()):
            return ScheduleSnapshot(self._digest, step, rates, copy.deepcopy(self._list_attributes()))
        return None

    def load_snapshot(self, snapshot: ScheduleSnapshot) -> bool:
        """Return False for a snapshot of another schedule."""
        if snapshot.digest != self._digest:
            return False
        for group, rate in zip(self._optimizer.param_groups, snapshot.rates, strict=True):
            group["lr"] = rate
        for member, attributes in zip(self._members, copy.deepcopy(snapshot.attributes), strict=True):
            vars(member).update(attributes)
        return True

    def _list_rates(self) -> list[Any]:
        return [group.get("lr") for group in self._optimizer.param_groups]

    def _list_attributes(self) -> list[dict[str, Any]]:
        return [{name: item for name, item in vars(member).items() if _is_plain(item)} for member in self._members]

    def _describe_code(self) -> str:
        """Describe all that `_list_attributes` omits. The result is empty if that is impossible."""
        known = [self._optimizer, *self._members]
        others = [
            {name: item for name, item in vars(member).items() if not _is_plain(item)} for member in self._members
        ]
        with suppress(TypeError, ValueError, RecursionError):  # `ValueError` is that of an empty closure cell
            return _describe_value([list(map(type, self._members)), others], known)
        return ""


def _is_plain(value: Any) -> bool:
    if isinstance(value, dict | list | tuple):
        items = [*value, *value.values()] if isinstance(value, dict) else value
        is_builtin = type(value).__module__ == "builtins" or type(value).__name__ == "Counter"
        return is_builtin and len(value) <= _ITEM_COUNT_MAX and all(map(_is_plain, items))
    return type(value) in _SCALAR_TYPES


def _describe_value(value: Any, known: list[Any]) -> str:
    """Raise `TypeError` for an object that may have other state. `known` collects the objects already described."""
    if _is_plain(value):
        return repr(value)
    if (index := next((index for index, item in enumerate(known) if item is value), None)) is not None:
        return f"#{index}"
    known.append(value)
    module_name = value.__name__ if inspect.ismodule(value) else str(getattr(value, "__module__", ""))
    is_named = (
        inspect.ismodule(value) or inspect.isbuiltin(value) or inspect.isfunction(value) or inspect.isclass(value)
    )
    is_pure = module_name in _PURE_MODULE_NAMES or module_name.startswith(("torch.optim", "builtins", "abc"))
    if is_named and is_pure and not getattr(value, "__closure__", None):
        return f"{module_name}.{value.__name__}"
    return f"({' '.join(_describe_value(item, known) for item in _list_parts(value))})"


def _list_parts(value: Any) -> Sequence[Any]:
    if type(value) in (list, tuple, dict) and len(value) <= _ITEM_COUNT_MAX:
        return [*value, *value.values()] if isinstance(value, dict) else value
    if type(value) is partial:
        return [value.func, value.args, value.keywords]
    if inspect.ismethod(value):
        return [value.__self__, value.__func__]
    if isinstance(value, staticmethod | classmethod):
        return [value.__func__]
    if inspect.iscode(value):
        return [value.co_code, value.co_names, value.co_consts]
    if inspect.isfunction(value):
        names = [name for name in list_global_names(value.__code__) if name in value.__globals__]
        variables = [*(cell.cell_contents for cell in value.__closure__ or ()), *map(value.__globals__.get, names)]
        return [value.__code__, value.__defaults__, value.__kwdefaults__, vars(value), *variables]
    if inspect.isclass(value) and issubclass(value, LRScheduler):
        attributes = {name: item for name, item in vars(value).items() if callable(item) or not name.startswith("__")}
        return [value.__bases__, attributes | {"__init__": None}]  # Its results are the scheduler's attributes.
    has_only_fields = dataclasses.is_dataclass(value) and not inspect.isclass(value) and _has_no_methods(type(value))
    if type(value) in (SimpleNamespace, Namespace) or has_only_fields:
        return [vars(value)]
    raise TypeError(type(value).__name__)


def _has_no_methods(kind: type) -> bool:
    attributes = (item for base in kind.__mro__ for item in vars(base).items())
    return not callable(kind.__dict__.get("__call__")) and all(
        name.startswith("__") or _is_plain(item) for name, item in attributes
    )


def dump_snapshots(snapshots: Sequence[ScheduleSnapshot | None]) -> Tensors:
    encoder = StateEncoder(_PREFIX, {})
    data = encoder.encode_value([item and list(item) for item in snapshots])
    return encoder.arrays | {_STRUCTURE_NAME: np.frombuffer(data, np.uint8)} if any(snapshots) else {}


def load_snapshots(state: Tensors) -> list[ScheduleSnapshot | None]:
    items = decode_state(state[_STRUCTURE_NAME].tobytes(), state, {}) if _STRUCTURE_NAME in state else []
    return [item and ScheduleSnapshot(*item) for item in items]
