"""Reusable float32 arrays for intermediate results.

Every pass writes to the same addresses, which keeps them in the cache. The arrays start on a cache line, because
a 64-byte vector that spans two lines is slow to load and to store.
"""

import math
import threading

import numpy as np

from kinetic.learning.layout import Array

_LINE_BYTES, _ITEM_BYTES = 64, 4


def allocate_floats(size: int) -> Array:
    """Return an uninitialized float32 vector that starts on a cache line."""
    memory = np.empty(size + _LINE_BYTES // _ITEM_BYTES, np.float32)
    start = -memory.ctypes.data % _LINE_BYTES // _ITEM_BYTES
    return memory[start : start + size]


class _Workspace(threading.local):
    def __init__(self) -> None:
        self.buffers: dict[str, Array] = {}
        self.views: dict[str, Array] = {}


_workspace = _Workspace()


def get_scratch(name: str, *shape: int) -> Array:
    """Return an uninitialized array. Its content is valid until this thread asks for `name` again."""
    view = _workspace.views.get(name)
    if view is None or view.shape != shape:
        size, buffers = math.prod(shape), _workspace.buffers
        if name not in buffers or len(buffers[name]) < size:
            buffers[name] = allocate_floats(size)
        view = _workspace.views[name] = buffers[name][:size].reshape(shape)
    return view
