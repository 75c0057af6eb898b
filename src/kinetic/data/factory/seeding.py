"""Seed the random number generators of the user's data code, so that augmentation depends only on a microbatch's id."""

import functools
import inspect
import random
import sys
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from types import ModuleType
from typing import Any

import numpy as np

from kinetic.data.shuffle import generate_integers

# These bound the search, which would otherwise visit every example and every library.
_OBJECT_COUNT_MAX = 5000
CONTAINER_ITEMS_MAX = 256
_DATA_METHODS = ("__call__", "__getitem__", "__getitems__", "forward")
_LIBRARY_NAMES = {
    "kinetic",
    "numpy",
    "torch",
    "torchaudio",
    "lhotse",
    "datasets",
    "transformers",
    *sys.stdlib_module_names,
}


def _is_generator(value: Any) -> bool:
    torch = sys.modules.get("torch")
    generator_types = (random.Random, np.random.Generator, np.random.RandomState, *([torch.Generator] if torch else []))
    return issubclass(type(value), generator_types)  # `isinstance` would evaluate a lazy proxy


def find_generators(roots: Mapping[str, Any]) -> dict[str, Any]:
    """Return the generators that `roots` refer to, by a path that is the same in every process."""
    return {path: value for path, value in iterate_objects(roots) if _is_generator(value)}


def iterate_objects(roots: Mapping[str, Any], count_max: int = _OBJECT_COUNT_MAX) -> Iterator[tuple[str, Any]]:
    """Yield the objects that `roots` refer to, with their paths. Classes and modules are searched last."""
    queue, namespaces = deque(roots.items()), deque[tuple[str, Any]]()
    visited: dict[int, Any] = {}  # holds the objects, so that their ids stay unique
    while (queue or namespaces) and len(visited) < count_max:
        path, value = (queue or namespaces).popleft()
        if id(value) in visited or isinstance(value, str | bytes | int | float):
            continue
        visited[id(value)] = value
        yield path, value
        for name, item in _list_references(value):
            (namespaces if isinstance(item, type | ModuleType) else queue).append((f"{path}.{name}", item))


def _list_references(value: Any) -> list[tuple[Any, Any]]:
    if isinstance(value, type | ModuleType):
        module_name = value.__module__ if isinstance(value, type) else value.__name__
        if str(module_name).partition(".")[0] in _LIBRARY_NAMES:
            return []
        attributes = [(name, item) for name, item in vars(value).items() if not name.startswith("__")]
        if isinstance(value, ModuleType):  # its other attributes depend on what each process has imported
            return [(name, item) for name, item in attributes if _is_generator(item)]
        return [*attributes, *enumerate(value.__bases__)]
    if isinstance(value, dict | list | tuple):
        items = value.items() if isinstance(value, dict) else enumerate(value)
        is_small = len(value) <= CONTAINER_ITEMS_MAX
        return [(key, item) for key, item in items if isinstance(key, str | int)] if is_small else []
    if isinstance(value, functools.partial):
        return list(enumerate([value.func, value.args, value.keywords]))
    if inspect.ismethod(value):
        return list(enumerate([value.__self__, value.__func__]))
    if inspect.isfunction(value):
        cells = [cell.cell_contents for cell in value.__closure__ or () if cell != type(cell)()]
        names = [name for name in list_global_names(value.__code__) if name in value.__globals__]
        names = [] if _is_compiler_module(value.__globals__.get("__name__")) else names
        return [*enumerate([*cells, value.__defaults__]), *((name, value.__globals__[name]) for name in names)]
    if _is_compiler_module(type(value).__module__) and not hasattr(type(value), "forward"):
        return []
    methods = [(name, getattr(type(value), name)) for name in _DATA_METHODS if hasattr(type(value), name)]
    return [*getattr(value, "__dict__", {}).items(), *methods, ("__class__", type(value))]


def _is_compiler_module(name: object) -> bool:
    """The caches and counters of `torch.compile` are no state of the user's."""
    return str(name).startswith(("torch._dynamo", "torch._inductor", "torch._functorch"))


def list_global_names(code: Any) -> Iterator[str]:
    yield from code.co_names
    for constant in filter(inspect.iscode, code.co_consts):  # comprehensions and inner functions
        yield from list_global_names(constant)


@contextmanager
def seed_generators(generators: Mapping[str, Any], *key: int | str) -> Iterator[list[Any]]:
    """Seed `generators`, and for the block the global ones of `random`, NumPy and PyTorch. Yield them all."""
    seeded = {"random": random, "numpy": np.random}
    with ExitStack() as stack:
        stack.callback(random.setstate, random.getstate())
        stack.callback(np.random.set_state, np.random.get_state(legacy=False))
        if torch := sys.modules.get("torch"):
            seeded["torch"] = torch.default_generator
            stack.callback(torch.default_generator.set_state, torch.default_generator.get_state())
        for path, generator in {**generators, **seeded}.items():
            seed = int(generate_integers(1, *key, path)[0]) >> 31
            if isinstance(generator, np.random.Generator):
                generator.bit_generator.state = type(generator.bit_generator)(seed).state
            else:
                (getattr(generator, "manual_seed", None) or generator.seed)(seed)
        yield [*generators.values(), *seeded.values()]


def draws_random_numbers(function: Callable[[], object], generators: Mapping[str, Any]) -> bool:
    """Return whether a call of `function` advances one of `generators`, or a global generator."""
    with seed_generators(generators, "draws") as seeded:
        expected = list(map(_draw_number, seeded))
    with seed_generators(generators, "draws") as seeded:
        function()
        return list(map(_draw_number, seeded)) != expected


def _draw_number(generator: Any) -> float:
    if hasattr(generator, "random"):
        return float(generator.random())
    return float(sys.modules["torch"].rand((), generator=generator, device=generator.device))
