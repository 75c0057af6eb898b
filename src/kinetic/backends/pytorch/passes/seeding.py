"""Seeded random numbers for user code, so that a repeated pass or step draws the same values.

Every forward pass, backward pass and step that can call user code runs inside `seed_generators`, whether or not an
earlier one has drawn a number.
"""

import random
import struct
import threading
import zlib
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any

import numpy as np
import torch
from numpy.random.mtrand import get_bit_generator, set_bit_generator
from torch import nn

from kinetic.data.factory.seeding import find_generators
from kinetic.data.factory.seeding import seed_generators as seed_own_generators

CPU = torch.device("cpu")
_LOCK = threading.RLock()  # the generators are global, and an optimizer may call the factory on its own thread
_NUMPY_GENERATOR = np.random.MT19937()  # swapping it in is much faster than saving the global state
_BASE_ATTRIBUTES = vars(nn.Module()).keys()


def derive_seed(*keys: int) -> int:
    """Return a 32-bit seed, which is all that PyTorch's CPU generator uses."""
    return zlib.crc32(struct.pack(f"<{len(keys)}q", *keys))


def lock_generators() -> AbstractContextManager[bool]:
    """Exclude `seed_generators` on other threads, for code that seeds the global generators itself."""
    return _LOCK


def find_module_generators(module: nn.Module) -> dict[str, Any]:
    """Return the random number generators that the user's own classes in `module` refer to."""
    generators: dict[str, Any] = {}
    for name, layer in module.named_modules():
        if not type(layer).__module__.startswith("torch."):
            attributes = {**vars(type(layer)), **vars(layer)}
            generators |= find_generators(
                {f"{name}.{key}": attributes[key] for key in sorted(attributes.keys() - _BASE_ATTRIBUTES)}
            )
    return generators


@contextmanager
def seed_generators(
    seed: int, device: torch.device | None, own_generators: dict[str, Any] | None = None
) -> Iterator[None]:
    """Seed `own_generators`, and for the duration of the block the global ones of PyTorch, NumPy and `random`.

    A `device` of None selects every CUDA device, for a factory, which may create its tensors on any.
    """
    # torch.manual_seed also visits every other backend, which takes longer than a small stage's forward pass.
    generators = [torch.default_generator]
    if device is None:
        generators.extend(torch.cuda.default_generators)
    elif device.type == "cuda":
        generators.append(torch.cuda.default_generators[device.index])
    with _LOCK, seed_own_generators(own_generators, seed) if own_generators else nullcontext():
        states = [generator.get_state() for generator in generators]
        python_state, numpy_generator = random.getstate(), get_bit_generator()
        try:
            for generator in generators:
                generator.manual_seed(seed)
            random.seed(seed)
            set_bit_generator(_NUMPY_GENERATOR)
            np.random.seed(seed)
            yield
        finally:
            for generator, state in zip(generators, states, strict=True):
                generator.set_state(state)
            random.setstate(python_state)
            set_bit_generator(numpy_generator)
