"""Finds the user's modules, and selects the directories from which this process imports them."""

import importlib
import inspect
import os
import pkgutil
import site
import sys
import sysconfig
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

_LIBRARY_PREFIXES = tuple(
    f"{directory}/"
    for directory in (
        sysconfig.get_path("stdlib"),
        *site.getsitepackages(),
        site.getusersitepackages(),
        Path(__file__).parents[1],
    )
)
_LOCK = threading.RLock()
_active_paths: list[str] = []


class ModuleSource(NamedTuple):
    import_path: Path  # the entry of `sys.path` that provides the module
    file: Path


def find_module_source(module_name: str, import_paths: Iterable[str]) -> ModuleSource | None:
    """Return the first source file of `module_name` in `import_paths`, without importing its parent packages."""
    relative_path = module_name.replace(".", "/")
    for import_path in (Path(path).absolute() for path in import_paths):
        for file in (import_path / relative_path / "__init__.py", import_path / f"{relative_path}.py"):
            if os.path.isfile(file):  # noqa: PTH113 (like an import, it skips a directory that it cannot read)
                return ModuleSource(import_path, file)
    return None


def is_user_file(file: str) -> bool:
    """A directory of installed packages may also come from `pip install --target`, a `.pth` file or Nix."""
    other_paths = (path for path in sys.path if path not in _active_paths and file.startswith(f"{path}/"))
    return not (file.startswith(_LIBRARY_PREFIXES) or any(map(_has_distributions, other_paths)))


@cache
def _has_distributions(directory: str) -> bool:
    return bool(directory) and any(Path(directory).glob("*.dist-info"))


def list_user_modules() -> dict[str, ModuleSource]:
    """Return the loaded modules that were imported by their name from outside the installed libraries."""
    sources = {}
    for name, module in sys.modules.copy().items():
        file = inspect.getattr_static(module, "__file__", None)  # `getattr` would load a lazy module
        if isinstance(file, str) and is_user_file(file) and name != "__main__":
            module_path, suffix = file.removesuffix(".py").removesuffix("/__init__"), f"/{name.replace('.', '/')}"
            if module_path.endswith(suffix):
                sources[name] = ModuleSource(Path(module_path.removesuffix(suffix) or "/"), Path(file))
    return sources


def _is_shadowed(module_name: str, source: ModuleSource) -> bool:
    expected = find_module_source(module_name, sys.path)
    return expected is not None and expected.file != source.file and expected.file.resolve() != source.file.resolve()


def _unload_module(module_name: str) -> None:
    """Also unload its parents: a namespace package has no file, but keeps its submodules as attributes."""
    while module_name:
        sys.modules.pop(module_name, None)
        module_name = module_name.rpartition(".")[0]


def activate_import_paths(import_paths: list[str]) -> None:
    """Put `import_paths` first in `sys.path`, in place of the previous job's, and unload the modules that they shadow.

    Modules refer to each other, so a shadowed one also unloads the others of its directory.
    """
    with _LOCK:
        if import_paths == _active_paths == sys.path[: len(import_paths)]:
            return
        for path in filter(sys.path.__contains__, _active_paths):
            sys.path.remove(path)
        _active_paths[:] = sys.path[:0] = import_paths
        importlib.invalidate_caches()
        sources = list_user_modules()
        stale_paths = {source.import_path for name, source in sources.items() if _is_shadowed(name, source)}
        for name, source in sources.items():
            if source.import_path in stale_paths:
                _unload_module(name)


def import_object(name: str, import_paths: list[str]) -> Any:
    """Import "package:name" into this process, whose other threads may do so for other jobs."""
    with _LOCK:
        activate_import_paths(import_paths)
        return pkgutil.resolve_name(name)


@contextmanager
def restore_working_directory() -> Iterator[None]:
    """Undo the `os.chdir` of a callback, after which the relative paths of a data set would name other files."""
    descriptor = os.open(".", os.O_PATH)  # unlike a path, it outlasts a rename
    try:
        yield
    finally:
        os.fchdir(descriptor)
        os.close(descriptor)
