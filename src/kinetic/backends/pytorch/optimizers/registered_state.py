"""The objects that the user registers in `stateful`, which are saved with a stage's optimizers."""

import copy
import logging
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
from torch import Tensor

from kinetic.backends.pytorch.optimizers.state_encoding import StateEncoder, decode_state
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Tensors

logger = logging.getLogger(__name__)

STATEFUL_PREFIX = "optimizer/stateful/"
_STRUCTURE_NAME = f"{STATEFUL_PREFIX}structure"
_CONFLICTS_NAME = f"{STATEFUL_PREFIX}conflicts"  # only in a result of `join_objects`


@dataclass
class _SharedObject:
    item: Any
    initial_state: Any
    user_states: dict[int, Any] | None = None  # `SharedObjects._states` of the optimizer whose state it has now


_shared_objects: dict[int, _SharedObject] = {}  # by id, for the whole process, because an object may be a global
_LOCK = threading.RLock()


class SharedObjects:
    """One optimizer's own state of the objects in `Pipeline.stateful`.

    These outlive the optimizer: a process can lead several stages, and the same stage again from an earlier step.
    """

    def __init__(self, objects: Mapping[str, Any]) -> None:
        self._items = list(objects.values())
        self._states: dict[int, Any] = {}  # by id, while an object has the state of another optimizer

    @contextmanager
    def acquire_objects(self) -> Iterator[None]:
        if not self._items:
            yield
            return
        with _LOCK:
            for item in self._items:
                if id(item) not in _shared_objects:
                    _shared_objects[id(item)] = _SharedObject(item, copy.deepcopy(_read_state(item)))
                shared = _shared_objects[id(item)]
                if shared.user_states is not None and shared.user_states is not self._states:
                    shared.user_states[id(item)] = copy.deepcopy(_read_state(item))
                    _write_state(item, self._states.pop(id(item), copy.deepcopy(shared.initial_state)))
                shared.user_states = self._states
            yield


def require_stateful(objects: Mapping[str, Any]) -> None:
    if not isinstance(objects, Mapping):
        raise ConfigError(f"Pipeline.stateful must map names to objects, got {type(objects).__name__}")
    for name, item in objects.items():
        if not (isinstance(item, dict) or (hasattr(item, "state_dict") and hasattr(item, "load_state_dict"))):
            raise ConfigError(
                f"stateful[{name!r}] has type {type(item).__name__}; expected a dict, or an object with state_dict "
                "and load_state_dict"
            )


def dump_objects(objects: Mapping[str, Any], parameters: Mapping[str, Tensor]) -> Tensors:
    if not objects:
        return {}
    encoder, encoded = StateEncoder(STATEFUL_PREFIX, parameters), {}
    for name, item in objects.items():
        try:
            encoded[name] = encoder.encode_value(_read_state(item))
        except ConfigError as error:
            raise ConfigError(f"stateful[{name!r}]: {error}") from error
    return encoder.arrays | {_STRUCTURE_NAME: np.frombuffer(encoder.encode_value(encoded), np.uint8)}


def load_objects(objects: Mapping[str, Any], state: Tensors, parameters: Mapping[str, Tensor]) -> None:
    saved = _decode_objects(state, parameters)
    for name, item in objects.items():
        if name not in saved:
            logger.warning("The saved optimizer state has no entry for stateful[%r], which starts anew.", name)
            continue
        if _CONFLICTS_NAME in state:
            _require_same_groups(name, saved[name], _read_state(item), state[_CONFLICTS_NAME].tobytes())
        _write_state(item, saved[name])


def join_objects(sources: Sequence[Tensors]) -> Tensors:
    """Return the objects of a stage that has parameters of all `sources`. Counts are those of the last one."""
    state = {name: values for name, values in sources[-1].items() if name.startswith(STATEFUL_PREFIX)}
    if any(values.size > 1 for name, values in state.items() if name != _STRUCTURE_NAME):
        raise DataError("an entry of `stateful` holds tensors, which cannot be divided among other stages")
    *others, last = (_decode_objects(source, {}) for source in sources)
    conflicts = [
        name
        for name, value in last.items()
        if any(repr(_list_collections(other.get(name, value))) != repr(_list_collections(value)) for other in others)
    ]
    return state | {_CONFLICTS_NAME: np.frombuffer(msgspec.msgpack.encode(conflicts), np.uint8)}


def _decode_objects(state: Tensors, parameters: Mapping[str, Tensor]) -> dict[str, Any]:
    encoded = decode_state(state[_STRUCTURE_NAME].tobytes(), {}, {}) if _STRUCTURE_NAME in state else {}
    return {name: decode_state(data, state, parameters) for name, data in encoded.items()}


def _list_collections(value: Any, path: str = "") -> dict[str, list[Any]]:
    """Return the lists in `value` and the keys of its dicts, which may describe a stage's parameters or groups."""
    if isinstance(value, Mapping):
        children = [_list_collections(item, f"{path}[{key!r}]") for key, item in value.items()]
        return {f"{path}.keys()": list(value)} | {key: items for child in children for key, items in child.items()}
    if isinstance(value, list | tuple):
        children = [_list_collections(item, f"{path}[{index}]") for index, item in enumerate(value)]
        scalars = [None if child else item for item, child in zip(value, children, strict=True)]
        return {path: scalars} | {key: items for child in children for key, items in child.items()}
    return {}


def _require_same_groups(name: str, saved: Any, initial: Any, encoded_conflicts: bytes) -> None:
    """A scheduler lists a value for each parameter group, and nothing says to which layers a saved one belongs."""
    saved_lists = _list_collections(saved)
    has_other_length = any(
        items and not path.endswith(".keys()") and len(saved_lists.get(path, items)) != len(items)
        for path, items in _list_collections(initial).items()
    )
    if has_other_length or name in msgspec.msgpack.decode(encoded_conflicts):
        raise DataError(
            f"stateful[{name!r}] has values for the parameters or groups of a saved stage, such as a scheduler's "
            "rates, which cannot be divided among other stages. Keep model.stages, define the schedule with "
            "create_scheduler, or register the object under another name, so that it starts anew"
        )


def _read_state(item: Any) -> Any:
    return item.state_dict() if hasattr(item, "state_dict") else dict(item)


def _write_state(item: Any, state: Any) -> None:
    if hasattr(item, "state_dict"):
        item.load_state_dict(state)
    else:
        item.clear()
        item.update(state)
