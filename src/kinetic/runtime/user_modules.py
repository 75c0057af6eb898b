"""Makes this process import the same user modules for a job as a newly started worker does."""

import importlib
import inspect
import os
import pkgutil
import site
import sys
import sysconfig
import threading
import time
import tokenize
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from io import BytesIO
from itertools import product
from pathlib import Path
from types import ModuleType
from typing import NamedTuple

import psutil

from kinetic.errors import ConfigError

_LIBRARY_PREFIXES = tuple(
    f"{directory}/"
    for directory in (
        sysconfig.get_path("stdlib"),
        *site.getsitepackages(),
        site.getusersitepackages(),
        Path(__file__).parents[1],
    )
)


class ModuleSource(NamedTuple):
    import_path: Path  # the entry of `sys.path` that provides the module
    file: Path


def find_module_source(module_name: str, import_paths: Iterable[str]) -> ModuleSource | None:
    """Return the first source file of `module_name` in `import_paths`, without importing its parent packages."""
    relative_path = module_name.replace(".", "/")
    for import_path in (Path(path).absolute() for path in import_paths):
        for file in (import_path / relative_path / "__init__.py", import_path / f"{relative_path}.py"):
            if _get_change_time(file) is not None:
                return ModuleSource(import_path, file)
    return None


def _get_change_time(file: Path) -> float | None:
    try:
        return file.stat().st_ctime
    except OSError:  # The import system also skips a directory that it cannot read.
        return None


def list_user_modules() -> dict[str, ModuleSource]:
    """Return the loaded modules that were imported by their name from outside the installed libraries."""
    sources = {}
    for name, module in sys.modules.copy().items():
        file = inspect.getattr_static(module, "__file__", None)  # `getattr` would load a lazy module
        if isinstance(file, str) and not file.startswith(_LIBRARY_PREFIXES) and name != "__main__":
            module_path, suffix = file.removesuffix(".py").removesuffix("/__init__"), f"/{name.replace('.', '/')}"
            if module_path.endswith(suffix):
                sources[name] = ModuleSource(Path(module_path.removesuffix(suffix) or "/"), Path(file))
    return sources


def _read_source(file: Path) -> bytes | None:
    try:
        return file.read_bytes()
    except OSError:
        return None


def _is_same_code(first: bytes | None, second: bytes | None) -> bool:
    """Return whether two sources differ at most in the text of their comments."""
    if first is None or second is None or first == second:
        return first == second
    try:
        return _strip_comments(first) == _strip_comments(second)
    except (SyntaxError, ValueError, tokenize.TokenError):
        return False


def _strip_comments(source: bytes) -> list[tuple[str, tuple[int, int] | None]]:
    tokens = (token for token in tokenize.tokenize(BytesIO(source).readline) if token.type != tokenize.COMMENT)
    return [(token.string, token.start if token.string.strip() else None) for token in tokens]


def _get_process_start_time() -> float:
    """`create_time` alone is up to 1 s early, because the kernel reports the boot time in whole seconds."""
    boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return boot_time + psutil.Process().create_time() - psutil.boot_time() + 1 / os.sysconf("SC_CLK_TCK")


class _EditDetector:
    """An entry of `sys.meta_path` that finds no module, and only records the time and the source of each import."""

    def __init__(self) -> None:
        self._import_times: dict[str, float] = {}
        self._sources: dict[str, bytes | None] = {}  # of the files that were unchanged since their import
        self._process_start_time = _get_process_start_time()
        self._initial_names = set(sys.modules)

    def find_spec(self, module_name: str, path: Iterable[str] | None = None, *_: object) -> None:
        self._import_times[module_name] = time.time()
        self._sources.pop(module_name, None)
        paths = [str(item) for item in path or sys.path if not f"{item}/".startswith(_LIBRARY_PREFIXES)]
        with suppress(OSError):  # The working directory may have been deleted.
            if source := find_module_source(module_name.rpartition(".")[2], paths):
                self._sources[module_name] = _read_source(source.file)

    def has_imported(self, module_name: str) -> bool:
        """Return False for a module that a library has loaded by its path, as `transformers` loads remote code."""
        return module_name in self._import_times or module_name in self._initial_names

    def is_edited(self, module_name: str, file: Path) -> bool:
        # An import before this object's creation may be as old as the process.
        if (_get_change_time(file) or 0) <= self._import_times.get(module_name, self._process_start_time):
            if module_name not in self._sources:
                self._sources[module_name] = _read_source(file)
            return False
        return module_name not in self._sources or not _is_same_code(self._sources[module_name], _read_source(file))


class _ImportState:
    """`sys.path` and `sys.modules` are global, so they serve the running commands, or else the last one."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._command_paths: list[list[str]] = []  # of each running command
        self._import_paths: list[str] = []
        self._initial_packages: set[str] | None = None  # the top-level names that were loaded before the first job
        self._edit_detector = _EditDetector()
        sys.meta_path.insert(0, self._edit_detector)

    def add_command(self, import_paths: list[str]) -> None:
        with self._lock:
            if names := sorted(
                {name for paths in self._command_paths for name in self._list_conflicts(import_paths, paths)}
            ):
                raise ConfigError(
                    f"another Kinetic call in this process uses other code for the module {', '.join(names)}. "
                    "Python keeps one module for each name, so use a separate process for each job."
                )
            self.activate_paths(import_paths, reload_edited=True)
            self._command_paths.append(import_paths)

    def remove_command(self, import_paths: list[str]) -> None:
        with self._lock:
            self._command_paths.remove(import_paths)

    def list_edited_modules(self) -> dict[str, ModuleSource]:
        return {
            name: source
            for name, source in list_user_modules().items()
            if self._edit_detector.has_imported(name) and self._edit_detector.is_edited(name, source.file)
        }

    def _list_conflicts(self, import_paths: list[str], running_paths: list[str]) -> Iterator[str]:
        yield from self.list_edited_modules()
        names = {module.name for module in pkgutil.iter_modules(import_paths)}
        for first, second in product(map(Path, import_paths), map(Path, running_paths)):
            names.update(_list_shared_modules(first, second))  # `iter_modules` omits namespace packages
        for name in names:
            sources = (find_module_source(name, paths) for paths in (import_paths, running_paths))
            if len({source.file.resolve() for source in sources if source}) > 1:
                yield name

    def activate_paths(self, import_paths: list[str], reload_edited: bool) -> None:
        with self._lock:
            import_paths = import_paths + [
                path for paths in self._command_paths for path in paths if path not in import_paths
            ]
            previous_paths, self._import_paths = self._import_paths, list(import_paths)
            remaining_paths = sys.path.copy()
            for path in filter(remaining_paths.__contains__, previous_paths):
                remaining_paths.remove(path)
            sys.path[:] = import_paths + remaining_paths
            if reload_edited or import_paths != previous_paths:
                importlib.invalidate_caches()
                self._unload_stale_modules(set(map(Path, previous_paths)), reload_edited)

    def _unload_stale_modules(self, previous_paths: set[Path], reload_edited: bool) -> None:
        """Modules refer to each other, so a stale one also unloads its directory's modules and the previous job's."""
        sources = list_user_modules()
        if self._initial_packages is None:
            self._initial_packages = {name.partition(".")[0] for name in sources}
        stale_paths = previous_paths - {Path(path).absolute() for path in sys.path}
        for name, source in sources.items():
            is_edited = reload_edited and self._edit_detector.is_edited(name, source.file)
            if is_edited or _is_shadowed(name, source):
                stale_paths.add(source.import_path)
        if any(source.import_path in stale_paths for source in sources.values()):
            for name, source in sources.items():
                is_initial = name.partition(".")[0] in self._initial_packages
                if source.import_path in stale_paths or (source.import_path in previous_paths and not is_initial):
                    _unload_module(name)


def _list_shared_modules(first: Path, second: Path) -> Iterator[str]:
    """Yield the names of the modules that two directories both have, at any depth."""
    if first.resolve() != second.resolve() and os.access(second, os.R_OK):
        for path in first.glob("*"):
            if path.suffix == ".py" and (second / path.name).exists():
                yield path.stem
            elif path.name.isidentifier() and (second / path.name).is_dir():
                yield from (f"{path.name}.{name}" for name in _list_shared_modules(path, second / path.name))


def _is_shadowed(module_name: str, source: ModuleSource) -> bool:
    expected = find_module_source(module_name, sys.path)
    return expected is not None and expected.file != source.file and expected.file.resolve() != source.file.resolve()


def _unload_module(module_name: str) -> None:
    """Also unload its parents: a namespace package has no file, but keeps its submodules as attributes."""
    while module_name:
        sys.modules.pop(module_name, None)
        module_name = module_name.rpartition(".")[0]


_STATE = _ImportState()
list_edited_modules = _STATE.list_edited_modules


@contextmanager
def reserve_import_paths(import_paths: list[str]) -> Iterator[None]:
    """Activate `import_paths` for a command and unload edited modules. No other thread may replace its modules."""
    _STATE.add_command(import_paths)
    try:
        yield
    finally:
        _STATE.remove_command(import_paths)


def activate_import_paths(import_paths: list[str]) -> None:
    """Put `import_paths` first in `sys.path`, in place of the previous job's, and unload shadowed modules."""
    _STATE.activate_paths(import_paths, reload_edited=False)


def list_sibling_packages(module_name: str) -> set[str]:
    """Return the top-level names of the user's loaded modules that are in the import path of `module_name`."""
    sources = list_user_modules()
    import_path = sources[module_name].import_path if module_name in sources else None
    return {name.partition(".")[0] for name, source in sources.items() if source.import_path == import_path}


@contextmanager
def hide_loaded_modules(packages: set[str]) -> Iterator[None]:
    """Make the block import private copies of the top-level `packages`."""

    def pop_modules() -> dict[str, ModuleType]:
        return {name: sys.modules.pop(name) for name in list(sys.modules) if name.partition(".")[0] in packages}

    modules = pop_modules()
    try:
        yield
    finally:
        pop_modules()
        sys.modules.update(modules)


@contextmanager
def restore_working_directory() -> Iterator[None]:
    """Undo the `os.chdir` of a callback, after which the relative paths of a data set would name other files."""
    descriptor = os.open(".", os.O_PATH)  # unlike a path, it outlasts a rename
    try:
        yield
    finally:
        os.fchdir(descriptor)
        os.close(descriptor)
