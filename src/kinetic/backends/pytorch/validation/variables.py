"""Finds the variables of the user's own code: attributes, items, closures and globals.

It does not enter a library's objects, such as a queue or a log writer, whose variables another thread may use.
"""

import inspect
import sys
from argparse import Namespace
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from types import CellType, CodeType, SimpleNamespace
from typing import Any, NamedTuple

from torch import nn

from kinetic.data.factory.seeding import CONTAINER_ITEMS_MAX, list_global_names

_VARIABLE_COUNT_MAX = 5000  # beside the attributes of the roots
_LIBRARY_NAMES = {"kinetic", *sys.stdlib_module_names}
_BASE_ATTRIBUTES = {name for name in vars(nn.Module()) if not name.endswith("_hooks")}


class Variable(NamedTuple):
    get_value: Callable[[], Any]
    set_value: Callable[[Any], None]


def find_variables(roots: Mapping[str, Any]) -> dict[str, Variable]:
    """Return each variable once, by a path that begins with a key of `roots`. A constant ignores an assignment."""
    variables: dict[str, Variable] = {}
    visited: dict[object, Any] = {}  # holds the objects, so that their ids stay unique
    queue, count_max = deque(roots.items()), _VARIABLE_COUNT_MAX
    for index in range(sys.maxsize):
        if not queue or (index >= len(roots) and len(variables) > count_max):
            break
        path, value = queue.popleft()
        if id(value) not in visited:
            visited[id(value)] = value
            for holder, name, variable in _list_variables(value):
                if (id(holder), name) not in visited:  # Functions share cells and globals.
                    visited[id(holder), name] = holder
                    variables[key := f"{path}.{name}".removeprefix(".")] = variable
                    queue.append((key, variable.get_value()))
                    count_max += index < len(roots)
    return variables


def list_code_constants(code: CodeType) -> Iterator[Any]:
    for constant in code.co_consts:
        if inspect.iscode(constant):
            yield from list_code_constants(constant)
        else:
            yield from constant if isinstance(constant, tuple | frozenset) else [constant]


def _is_own_module(name: object) -> bool:
    path = str(getattr(sys.modules.get(str(name)), "__dict__", {}).get("__file__"))
    return str(name).partition(".")[0] not in _LIBRARY_NAMES and "-packages/" not in path


def _list_variables(value: Any) -> Iterator[tuple[object, object, Variable]]:
    """Yield the object that holds each variable, its name there, and the variable."""
    kind = type(value)  # `isinstance` would evaluate a lazy proxy
    if issubclass(kind, dict | list | tuple):
        if len(value) <= CONTAINER_ITEMS_MAX and not _is_foreign_container(kind):
            yield from _list_items(value, list(value) if issubclass(kind, dict) else range(len(value)))
    elif kind is partial:
        yield from _list_constants(value, {"func": value.func, "args": value.args, "keywords": value.keywords})
    elif inspect.ismethod(value):
        yield from _list_constants(value, {"__self__": value.__self__, "__func__": value.__func__})
    elif inspect.isfunction(value):
        yield from _list_function_variables(value)
    elif issubclass(kind, type):
        for name in list(vars(value)) if _is_own_module(value.__module__) else ():
            if not name.startswith("__") or name == "__call__":
                yield value, name, Variable(partial(vars(value).get, name), partial(setattr, value, name))
        yield from _list_constants(value, {"__bases__": value.__bases__} if _is_own_module(value.__module__) else {})
    elif issubclass(kind, nn.Module | SimpleNamespace | Namespace) or _is_own_module(kind.__module__):
        attributes = getattr(value, "__dict__", {})
        excluded = _BASE_ATTRIBUTES if issubclass(kind, nn.Module) else ()
        yield from _list_items(attributes, [name for name in attributes if name not in excluded])
        for name in attributes.get("_non_persistent_buffers_set", ()):
            yield value, name, Variable(partial(getattr, value, name, None), partial(setattr, value, name))
        yield from _list_constants(value, {"__class__": kind})


def _is_foreign_container(kind: type) -> bool:
    return kind.__module__ not in ("builtins", "collections") and not _is_own_module(kind.__module__)


def _list_function_variables(function: Any) -> Iterator[tuple[object, object, Variable]]:
    if not _is_own_module(function.__globals__.get("__name__")):
        yield from _list_constants(function, {"__wrapped__": vars(function).get("__wrapped__")})
        return
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        if cell != CellType():
            variable = Variable(partial(getattr, cell, "cell_contents", None), partial(setattr, cell, "cell_contents"))
            yield cell, name, variable
    names = [name for name in list_global_names(function.__code__) if name in function.__globals__]
    yield from _list_items(function.__globals__, names)
    yield from _list_items(vars(function), list(vars(function)))
    defaults = {"__defaults__": function.__defaults__, "__kwdefaults__": function.__kwdefaults__}
    yield from _list_constants(function, defaults)


def _list_items(container: Any, keys: Any) -> Iterator[tuple[object, object, Variable]]:
    def get_item(key: Any) -> Any:
        if isinstance(container, dict):
            return container.get(key)
        return container[key] if key < len(container) else None

    def set_item(key: Any, value: Any) -> None:
        if isinstance(container, dict) or (isinstance(container, list) and key < len(container)):
            container[key] = value

    for key in keys:
        if isinstance(key, str | int):
            yield container, key, Variable(partial(get_item, key), partial(set_item, key))


def _list_constants(holder: object, values: dict[str, Any]) -> Iterator[tuple[object, object, Variable]]:
    for name, value in values.items():
        if value is not None:
            yield holder, name, Variable(partial(values.get, name), lambda _: None)
