"""Run the code of a corpus that works only in the thread that created it, such as one with an SQLite connection."""

import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, TypeVar

from kinetic.errors import KineticError

T = TypeVar("T")

_DEFINITION_TYPES = (type, FunctionType, BuiltinFunctionType, type(cache(len)))
_SINGLE_IMPORT_PACKAGES = {"__main__", "kinetic", "numpy", "torch", *sys.stdlib_module_names}


class CorpusThread:
    """Without `is_dedicated`, each function runs in the thread of its caller."""

    def __init__(self, *, is_dedicated: bool) -> None:
        self._executor = ThreadPoolExecutor(1, "corpus") if is_dedicated else None
        self._thread_id = self._executor.submit(threading.get_ident).result() if self._executor else None

    def call_function(self, function: Callable[[], T]) -> T:
        if self._executor is None or threading.get_ident() == self._thread_id:
            return function()
        return self._executor.submit(function).result()


def is_thread_error(error: KineticError) -> bool:
    return "SQLite objects created in a thread can only be used" in str(error)


def iterate_connection_packages(module_name: str) -> Iterator[set[str]]:
    """Yield growing sets of the top-level packages that may hold an SQLite connection.

    The first has the package of `module_name` and those that refer to `sqlite3`. Each next one adds their referrers.
    """
    references: dict[str, set[str]] = {}
    for name, module in sys.modules.copy().items():
        if (package := name.partition(".")[0]) not in _SINGLE_IMPORT_PACKAGES and issubclass(type(module), ModuleType):
            references.setdefault(package, set()).update(map(_get_package, list(_get_globals(module).values())))
    packages: set[str] = set()
    referred = {"sqlite3", "_sqlite3"}
    while (
        added := {module_name.partition(".")[0], *(key for key in references if references[key] & referred)} - packages
    ):
        packages, referred = packages | added, added
        yield packages


def _get_globals(module: object) -> dict[str, Any]:
    namespace: dict[str, Any] = object.__getattribute__(module, "__dict__")  # `vars` would load a lazy module
    return namespace


def _get_package(value: object) -> str:
    if issubclass(type(value), ModuleType):  # `isinstance` would evaluate a lazy proxy
        return str(_get_globals(value).get("__name__")).partition(".")[0]
    definition = value if issubclass(type(value), _DEFINITION_TYPES) else type(value)
    return str(getattr(definition, "__module__", None)).partition(".")[0]


def is_thread_bound(example_readers: Iterable[Callable[[], object]]) -> bool:
    """Return whether one of `example_readers` succeeds in this thread and fails in another, or needs a third."""
    with ThreadPoolExecutor(1) as executor:
        for read_example in example_readers:
            try:
                read_example()
            except KineticError as error:  # An invalid example is reported when it is used.
                if is_thread_error(error):
                    return True
            else:
                if isinstance(executor.submit(read_example).exception(), KineticError):
                    return True
    return False
