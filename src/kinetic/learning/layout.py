"""Named parameters in one flat float32 buffer, so that a step costs a few array operations at any depth."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinetic.errors import DataError

Array = NDArray[Any]


class Layout:
    """The shape and position of each named parameter in a flat buffer."""

    def __init__(self, shapes: Mapping[str, tuple[int, ...]]) -> None:
        self.shapes = dict(shapes)
        self.slices: dict[str, slice] = {}
        self.size = 0
        for name, shape in self.shapes.items():
            self.slices[name] = slice(self.size, self.size + math.prod(shape))
            self.size += math.prod(shape)
        self._parts = [(self.slices[name], shape) for name, shape in self.shapes.items()]

    def split_buffer(self, buffer: Array, prefix: str = "") -> dict[str, Array]:
        """Return a view of `buffer` for each parameter, in layout order, keyed by `prefix` + name."""
        return {prefix + name: buffer[self.slices[name]].reshape(shape) for name, shape in self.shapes.items()}

    def list_views(self, buffer: Array) -> list[Array]:
        """Return the values of `split_buffer` without their names."""
        return [buffer[part].reshape(shape) for part, shape in self._parts]

    def list_vectors(self, buffer: Array) -> list[Array]:
        """Return each parameter's part of `buffer` as a flat view."""
        return [buffer[part] for part, _ in self._parts]

    def find_vector_indices(self) -> Array:
        """Return the flat indices of the parameters with at most one axis longer than 1, such as gains and biases."""
        parts = [part for part, shape in self._parts if sum(size > 1 for size in shape) <= 1]
        return np.concatenate([np.arange(0), *(np.arange(part.start, part.stop) for part in parts)])

    def join_tensors(self, tensors: Mapping[str, Array], prefix: str = "") -> Array:
        """Return a new flat buffer with the entries `prefix` + name of `tensors`. Other entries are ignored."""
        buffer = np.empty(self.size, np.float32)
        copy_tensors(tensors, self.split_buffer(buffer, prefix))
        return buffer

    def convert_buffer(self, buffer: Array, source: "Layout") -> Array:
        """Rearrange the last axis of `buffer` from the layout `source`. Parameters that it lacks get zeros."""
        result = np.zeros((*buffer.shape[:-1], self.size), buffer.dtype)
        for name, _ in self.shapes.items() & source.shapes.items():
            result[..., self.slices[name]] = buffer[..., source.slices[name]]
        return result


def copy_tensors(tensors: Mapping[str, Array], destinations: Mapping[str, Array]) -> None:
    """Fill each destination from the saved tensor of its name, or raise `DataError`."""
    for name, destination in destinations.items():
        if name not in tensors:
            raise DataError(f"The saved weights have no tensor {name!r}; they belong to a different model.")
        if tensors[name].shape != destination.shape:
            raise DataError(f"The saved tensor {name!r} has shape {tensors[name].shape}; expected {destination.shape}.")
        destination[...] = tensors[name]
        if not np.isfinite(destination).all():
            raise DataError(f"The saved tensor {name!r} contains NaN or infinity.")
