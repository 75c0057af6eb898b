"""Decides whether the functions that a job record names may run, and from where they are imported.

A checkpoint's manifest and a cluster's store are data that someone else may have written. A function in such a record
runs only if the user has named it with the same arguments: in the job file of this command, or in an earlier job on
this account. The allowlist has one file for each function of those earlier jobs.
"""

import hashlib
import logging
import os
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from kinetic.config import JobConfig
from kinetic.errors import ConfigError
from kinetic.job.record import Job, list_import_paths
from kinetic.job.user_modules import find_module_source
from kinetic.storage.files import write_file

_FORMAT_VERSION = 1

logger = logging.getLogger(__name__)


class FunctionReference(NamedTuple):
    setting: str
    name: str  # "module:function"
    arguments: str = "{}"  # as canonical JSON

    @property
    def module_name(self) -> str:
        return self.name.partition(":")[0]

    def __str__(self) -> str:
        return f"{self.setting}={self.name!r}" + (f" with arguments {self.arguments}" if self.arguments != "{}" else "")


class _Entry(Struct, frozen=True):
    import_paths: list[str]  # this machine's, which may differ from those in a cluster's job record
    module_file: str | None = None
    module_sha256: str | None = None


def list_factories(config: JobConfig) -> list[FunctionReference]:
    return [
        FunctionReference(f"{table}.factory", settings.factory, _encode_json(settings.arguments).decode())
        for table, settings in (("model", config.model), ("data", config.data))
        if settings.factory
    ]


def list_functions(config: JobConfig) -> list[FunctionReference]:
    callback = config.monitor.callback
    return list_factories(config) + ([FunctionReference("monitor.callback", callback)] if callback else [])


def list_inherited_functions(recorded: JobConfig, config: JobConfig) -> list[FunctionReference]:
    """Return the functions whose names or arguments `config` may have from `recorded`, before its overrides."""
    factories = list_factories(recorded)
    settings = {factory.setting for factory in factories}
    return factories + [
        function
        for function in list_functions(config)
        if function.setting not in settings and (function.arguments != "{}" or function in list_functions(recorded))
    ]


def require_same_factories(job: Job, config: JobConfig, source_description: str, remedy: str = "") -> None:
    """Raise `ConfigError` unless the user's `config` names the factories of `job` with the same arguments."""
    recorded, named = list_factories(job.config), list_factories(config)
    if recorded != named:
        raise ConfigError(
            f"{source_description} has {_describe_functions(recorded)}, but the job file has "
            f"{_describe_functions(named)}. Only what the job file names is run, so both must agree.{remedy}"
        )


def allow_functions(
    config: JobConfig, import_paths: list[str], recorded_paths: list[str], *, overwrite: bool = True
) -> None:
    """Allow the functions of the user's `config` for checkpoints whose job has `recorded_paths` as its import paths.

    A command that imports nothing must not `overwrite` the paths from which another one has imported them.
    """
    try:
        for function in list_functions(config):
            if not overwrite and _read_entry(function, recorded_paths):
                continue
            path = _get_entry_path(function, recorded_paths)
            path.parent.mkdir(0o700, parents=True, exist_ok=True)
            write_file(path, _encode_json(_create_entry(function, import_paths)), mode=0o600)
    except OSError as error:
        logger.warning(
            "Cannot write the allowlist of functions (%s), so `evaluate` and `train --from` will need the job file. "
            "XDG_STATE_HOME selects another directory.",
            error,
        )


def resolve_import_paths(job: Job, functions: list[FunctionReference], remedy: str, *, is_trusted: bool) -> list[str]:
    """Return the import paths for those `functions` of `job` that a command without a job file will run.

    Raises `ConfigError`, with `remedy`, for a function whose module has been replaced by another of the same name, or
    that is not in the allowlist unless `job` `is_trusted`.
    """
    entries = {function: entry for function in functions if (entry := _read_entry(function, job.import_paths))}
    if not is_trusted and (unknown := [function for function in functions if function not in entries]):
        raise ConfigError(
            f"the checkpoint has {_describe_functions(unknown)}, which is not in this user's allowlist of "
            f"functions, so nothing was run. If you trust that code, {remedy}."
        )
    paths = [path for entry in entries.values() for path in entry.import_paths]
    import_paths = job.import_paths if is_trusted else list(dict.fromkeys(paths))
    if not is_trusted and not any(
        Path(path).is_dir() for path in import_paths
    ):  # the project has moved, or has no code
        import_paths = list_import_paths(None)
    for function, expected in entries.items():
        actual = _create_entry(function, import_paths)
        is_moved = actual.module_sha256 == expected.module_sha256 and not find_module_source(
            function.module_name, expected.import_paths
        )
        if expected.module_file and actual.module_file != expected.module_file and not is_moved:
            found = f"resolves to {actual.module_file}, whose contents differ" if actual.module_file else "is missing"
            raise ConfigError(
                f"the job imported {function.setting} from {expected.module_file}, but the module "
                f"{function.module_name!r} now {found}. To select the module, {remedy}."
            )
    return import_paths


def _describe_functions(functions: Iterable[FunctionReference]) -> str:
    return " and ".join(map(str, functions)) or "no factory"


def _encode_json(value: Any) -> bytes:
    return msgspec.json.encode(value, order="sorted")


def _get_entry_path(function: FunctionReference, recorded_paths: list[str]) -> Path:
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")  # noqa: PTH111 (never raises)
    key = _encode_json([_FORMAT_VERSION, function, list(dict.fromkeys(recorded_paths))])
    return Path(state_directory, "kinetic", "allowlist", hashlib.sha256(key).hexdigest())


def _create_entry(function: FunctionReference, import_paths: list[str]) -> _Entry:
    if not (source := find_module_source(function.module_name, import_paths + sys.path)):
        return _Entry(import_paths)
    return _Entry(import_paths, str(source.file), hashlib.sha256(source.file.read_bytes()).hexdigest())


def _read_entry(function: FunctionReference, recorded_paths: list[str]) -> _Entry | None:
    path = _get_entry_path(function, recorded_paths)
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Entry) if path.stat().st_uid == os.getuid() else None
    except (OSError, msgspec.DecodeError):
        return None
