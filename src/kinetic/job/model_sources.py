"""Keeps the user's source code the same for every process of a job, until the job is resumed."""

import ast
import hashlib
import inspect
import linecache
import pkgutil
import re
import sys
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import decode_source, find_spec
from itertools import accumulate
from pathlib import Path
from types import CodeType

from kinetic.errors import ConfigError
from kinetic.job.user_modules import ModuleSource, find_module_source, is_user_file, list_user_modules

_PATHLESS_PREFIX = "pathless:"  # of a digest that leaves out paths
_PATH_NAME = re.compile(r"(\b|_)(path|dir|directory|folder|root|file)s?$", re.IGNORECASE)
_sources: dict[str, bytes] = {}  # by file; see `freeze_sources`


def _read_source(file: Path) -> bytes:
    return _sources[str(file)] if str(file) in _sources else file.read_bytes()


def compute_source_digests(
    factory: str | None, import_paths: list[str], earlier_modules: Container[str] | None = None
) -> dict[str, str]:
    """Digest the module of `factory`, the user's modules that it imports, and those in `import_paths` with a layer.

    `earlier_modules` were loaded before the first call of `factory`. The others include its dynamic imports.
    """
    if not factory:
        return {}
    names = [factory.partition(":")[0], getattr(pkgutil.resolve_name(factory), "__module__", "")]
    modules = list_user_modules()
    executed_names = [name for name in modules if earlier_modules is not None and name not in earlier_modules]
    names += filter(_has_layer_class, executed_names)
    layer_names = [name for name in executed_names if _has_layer(name, modules[name].file)]
    imported_names = _list_imported_modules(names, modules)
    names += [
        name
        for name, source in modules.items()
        if (name in imported_names or find_module_source(name, import_paths)) and _has_layer(name, source.file)
    ]
    imported_names += _list_imported_modules(layer_names, modules)
    return {
        name: digest
        for name in dict.fromkeys(names + imported_names)
        if (digest := _compute_digest(name, import_paths, ignores_paths=name not in names))
    }


def _list_imported_modules(names: list[str], modules: dict[str, ModuleSource]) -> list[str]:
    """Return the `modules` that `names` import, also indirectly."""
    imported_names = [name for name in dict.fromkeys(names) if name in modules]
    for importer in imported_names:
        for name in _iterate_imports(importer, modules[importer].file):
            if name in modules and name not in imported_names:
                imported_names.append(name)
    return imported_names


def _iterate_imports(module_name: str, file: Path) -> Iterator[str]:
    """Yield each name that an import statement in `file` can load, with its parent packages."""
    package = module_name if file.name == "__init__.py" else module_name.rpartition(".")[0]
    with suppress(OSError, SyntaxError):
        for node in ast.walk(ast.parse(_read_source(file))):
            if isinstance(node, ast.Import | ast.ImportFrom):
                level, parent = getattr(node, "level", 0), getattr(node, "module", None)
                parents = [package.rsplit(".", level - 1)[0] if level else None, parent]
                for alias in node.names:
                    yield from accumulate(".".join(filter(None, [*parents, alias.name])).split("."), "{}.{}".format)


def list_changed_modules(digests: Mapping[str, str], import_paths: list[str]) -> list[str]:
    return [name for name, digest in digests.items() if _is_changed(name, digest, import_paths)]


def _is_changed(module_name: str, digest: str, import_paths: list[str]) -> bool:
    """The first records of format version 4 have the digest of `ast.unparse`."""
    compute_digest = partial(
        _compute_digest, module_name, import_paths, ignores_paths=digest.startswith(_PATHLESS_PREFIX)
    )
    return compute_digest() not in (None, digest) and compute_digest(format_tree=ast.unparse) != digest


def require_same_sources(digests: Mapping[str, str], import_paths: list[str]) -> None:
    if names := list_changed_modules(digests, import_paths):
        raise ConfigError(
            f"the source of the model's module {', '.join(names)} differs from the running job's. Restore it, or to "
            "adopt it, run `kinetic stop` and `kinetic resume`."
        )


def _has_layer(module_name: str, file: Path) -> bool:
    return _has_layer_class(module_name) or bool(re.search(rb"\bnn\.", _read_source(file)))


def _has_layer_class(module_name: str) -> bool:
    classes = [value for value in vars(sys.modules[module_name]).values() if issubclass(type(value), type)]
    # A placeholder class for a missing dependency raises in `hasattr`.
    return any(inspect.getattr_static(value, "forward", None) is not None for value in classes)


class _PathRemover(ast.NodeTransformer):
    """A module without a layer may hold the paths of one machine."""

    def visit_Constant(self, node: ast.Constant) -> ast.AST:
        return ast.Constant("/") if isinstance(node.value, str) and "/" in node.value else node

    def visit_AnnAssign(self, node: ast.AnnAssign) -> ast.AST | None:
        return None if _PATH_NAME.search(ast.unparse(node.target)) else self.generic_visit(node)

    def visit_Assign(self, node: ast.Assign) -> ast.AST | None:
        return None if _PATH_NAME.search(ast.unparse(node.targets[0])) else self.generic_visit(node)


def _format_tree(node: object) -> str:
    """Unlike `ast.unparse` and `ast.dump`, it omits the quotes and the empty parts in which Python versions differ."""
    if isinstance(node, list):
        return f"[{','.join(map(_format_tree, node))}]"
    if not isinstance(node, ast.AST):
        return ascii(node)
    fields = dict(ast.iter_fields(node))
    if isinstance(node, ast.JoinedStr):
        fields["values"] = [part for part in node.values if getattr(part, "value", None) != ""]
    texts = (f"{name}={_format_tree(value)}" for name, value in fields.items() if value not in (None, []))
    return f"{type(node).__name__}({','.join(texts)})"


def _iterate_search_paths(module_name: str, import_paths: list[str]) -> Iterator[str]:
    """A package from `pip install -e` may be outside `sys.path`. Finding a top-level name imports nothing."""
    yield from import_paths + sys.path
    with suppress(ValueError, ImportError):
        if spec := find_spec(module_name.partition(".")[0]):
            yield from (str(Path(path).parent) for path in spec.submodule_search_locations or [spec.origin or ""])


def _compute_digest(
    module_name: str,
    import_paths: list[str],
    *,
    ignores_paths: bool,
    format_tree: Callable[[ast.AST], str] = _format_tree,
) -> str | None:
    """Comments and formatting do not count."""
    if not (source := find_module_source(module_name, _iterate_search_paths(module_name, import_paths))):
        return None
    try:
        tree = ast.parse(_read_source(source.file))
    except (OSError, SyntaxError):  # Importing the module reports it.
        return None
    if ignores_paths and all(isinstance(node, ast.Import) for node in _PathRemover().visit(tree).body):
        return None
    return _PATHLESS_PREFIX * ignores_paths + hashlib.sha256(format_tree(tree).encode()).hexdigest()


class _SnapshotLoader(SourceFileLoader):
    source: bytes

    def get_code(self, fullname: str) -> CodeType:
        return compile(self.source, self.path, "exec", dont_inherit=True)


class _SnapshotFinder:
    def find_spec(self, module_name: str, path: Sequence[str] | None = None, *_: object) -> ModuleSpec | None:
        spec = PathFinder.find_spec(module_name, path)
        if not (spec and spec.origin and type(spec.loader) is SourceFileLoader and is_user_file(spec.origin)):
            return spec
        spec.loader = loader = _SnapshotLoader(module_name, spec.origin)
        loader.source = _sources[spec.origin] = _read_source(Path(spec.origin))
        # TorchScript and tracebacks read this cache, which never checks an entry without a modification time.
        linecache.cache[spec.origin] = 0, None, decode_source(loader.source).splitlines(keepends=True), spec.origin
        return spec


def freeze_sources(sources: Mapping[str, bytes]) -> Mapping[str, bytes]:
    """Make this process and its forks import `sources`, whatever is written to their files later.

    The user's other modules keep the contents of their first import. Return a live view of both, by file.
    """
    _sources.update(sources)
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _SnapshotFinder())
    return _sources
