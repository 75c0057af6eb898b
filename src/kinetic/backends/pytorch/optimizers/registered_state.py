"""The objects that the user registers in `stateful`, which are saved with a stage's optimizers."""

import copy
import logging
import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import numpy as np
from torch import Tensor

from kinetic.backends.pytorch.optimizers.state_encoding import StateEncoder, decode_state
from kinetic.errors import ConfigError
from kinetic.interfaces import Tensors

logger = logging.getLogger(__name__)

STATEFUL_PREFIX = "optimizer/stateful/"
_STRUCTURE_NAME = f"{STATEFUL_PREFIX}structure"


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
    encoded = decode_state(state[_STRUCTURE_NAME].tobytes(), {}, {}) if _STRUCTURE_NAME in state else {}
    for name, item in objects.items():
        if name in encoded:
            _write_state(item, decode_state(encoded[name], state, parameters))
        else:
            logger.warning("The saved optimizer state has no entry for stateful[%r], which starts anew.", name)


def _read_state(item: Any) -> Any:
    return item.state_dict() if hasattr(item, "state_dict") else dict(item)


def _write_state(item: Any, state: Any) -> None:
    if hasattr(item, "state_dict"):
        item.load_state_dict(state)
    else:
        item.clear()
        item.update(state)
