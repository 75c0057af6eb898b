"""Moves the arrays of a saved context to disk."""

from collections.abc import Callable

import numpy as np

from kinetic.learning.layout import Array


def spill_array(values: Array, spill_bytes: Callable[[bytes], bytes]) -> Array:
    """The result is read-only."""
    return np.frombuffer(spill_bytes(values.tobytes()), values.dtype).reshape(values.shape)
