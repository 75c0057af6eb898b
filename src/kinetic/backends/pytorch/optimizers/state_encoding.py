"""Nested values with tensors, as MessagePack and named arrays. Decoding keeps each type and runs no user code."""

from collections import Counter, deque
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
import torch
from msgspec.msgpack import Ext
from torch import Tensor

from kinetic.errors import ConfigError
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array

# MessagePack extension codes. The data is the name of a saved array, or a type's name and its arguments.
_TENSOR_EXTENSION, _TYPED_EXTENSION = 1, 2
_NUMPY_FLOAT_DTYPES = (torch.float16, torch.float32, torch.float64)
_COLLECTION_TYPES = {"Size": torch.Size, "tuple": tuple, "set": set, "frozenset": frozenset}


class StateEncoder:
    """Collects views of the tensors in `arrays`, under `prefix`. One of `parameters` is saved as its name."""

    def __init__(self, prefix: str, parameters: Mapping[str, Tensor]) -> None:
        self.arrays: Tensors = {}
        self._prefix = prefix
        self._encoded = {id(item): _encode_typed("parameter", name) for name, item in parameters.items()}

    def encode_value(self, value: Any) -> bytes:
        return msgspec.msgpack.encode(self._convert_value(value))

    def _convert_value(self, value: Any) -> Any:
        if isinstance(value, dict):
            pairs = [(self._convert_value(key), self._convert_value(item)) for key, item in value.items()]
            if isinstance(value, Counter):  # such as the milestones of `MultiStepLR`
                return _encode_typed("Counter", pairs)
            return _encode_typed("dict", pairs) if any(isinstance(key, Ext) for key, _ in pairs) else dict(pairs)
        if isinstance(value, list):
            return list(map(self._convert_value, value))
        if isinstance(value, deque):
            return _encode_typed("deque", self._convert_value(list(value)), value.maxlen)
        for name, collection_type in _COLLECTION_TYPES.items():
            if isinstance(value, collection_type):
                return _encode_typed(name, self._convert_value(list(value)))
        return self._convert_leaf(value)

    def _convert_leaf(self, value: Any) -> Any:
        if isinstance(value, Tensor):
            if id(value) not in self._encoded:
                self._encoded[id(value)] = self._convert_tensor(value.detach().to_dense().contiguous())
            return self._encoded[id(value)]
        if isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "biufc":
            name = self._add_array(np.ascontiguousarray(value).reshape(-1).view(np.uint8))
            return _encode_typed("array", name, value.dtype.str, value.shape, isinstance(value, np.generic))
        if isinstance(value, torch.dtype | torch.device):
            return _encode_typed(type(value).__name__, str(value))
        if isinstance(value, float):
            return float(value)  # MessagePack refuses a subclass
        if value is None or isinstance(value, int | str | bytes):
            return value
        raise ConfigError(f"cannot save a value of type {type(value).__name__} in a state_dict")

    def _convert_tensor(self, tensor: Tensor) -> Ext:
        if tensor.dtype in _NUMPY_FLOAT_DTYPES or not (tensor.is_floating_point() or tensor.is_complex()):
            return Ext(_TENSOR_EXTENSION, self._add_array(tensor.numpy(force=True)).encode())
        name = self._add_array(tensor.reshape(-1).view(torch.uint8).numpy(force=True))
        return _encode_typed("tensor", name, str(tensor.dtype), tuple(tensor.shape))

    def _add_array(self, array: Array) -> str:
        name = f"{self._prefix}{len(self.arrays)}"
        self.arrays[name] = array
        return name


def _encode_typed(type_name: str, *arguments: Any) -> Ext:
    return Ext(_TYPED_EXTENSION, msgspec.msgpack.encode([type_name, *arguments]))


def decode_state(data: bytes, arrays: Tensors, parameters: Mapping[str, Any]) -> Any:
    """Return the value that `StateEncoder.encode_value` got, with copies of `arrays`."""
    dtypes = {str(item): item for item in vars(torch).values() if isinstance(item, torch.dtype)}
    tensors: dict[str, Tensor] = {}

    def get_tensor(name: str) -> Tensor:
        if name not in tensors:
            tensors[name] = torch.tensor(arrays[name])
        return tensors[name]

    def create_array(name: str, dtype: str, shape: list[int], is_scalar: bool) -> Any:
        array = arrays[name].copy().view(dtype).reshape(shape)
        return array[()] if is_scalar else array

    constructors: dict[str, Any] = {
        **_COLLECTION_TYPES,
        "dict": dict,
        "Counter": lambda pairs: Counter(dict(pairs)),
        "deque": deque,
        "array": create_array,
        "dtype": dtypes.__getitem__,
        "device": torch.device,
        "parameter": parameters.get,
        "tensor": lambda name, dtype, shape: get_tensor(name).view(dtypes[dtype]).reshape(shape),
    }

    def decode_extension(code: int, content: memoryview) -> Any:
        if code == _TENSOR_EXTENSION:
            return get_tensor(bytes(content).decode())
        type_name, *arguments = msgspec.msgpack.decode(content, ext_hook=decode_extension)
        return constructors[type_name](*arguments)

    return msgspec.msgpack.decode(data, ext_hook=decode_extension)
