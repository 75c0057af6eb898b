"""Checks the paths that a command, an API function or a setting is given."""

import inspect
import os
import re
from collections.abc import Callable
from functools import wraps
from typing import ParamSpec, TypeVar

from kinetic.errors import ConfigError, FileAccessError, KineticError

# `Path` collapses the two slashes. A scheme may be chained, as in fsspec's "simplecache::s3://".
_URL_PATTERN = re.compile(r"([a-z][a-z0-9+.:-]+):(/.*)?", re.IGNORECASE | re.DOTALL)

P = ParamSpec("P")
T = TypeVar("T")


def reject_url(name: str, path: object) -> None:
    """The file system would take `s3://bucket/key` for a relative path, and create the directory `s3:`."""
    if isinstance(path, str | os.PathLike) and (match := _URL_PATTERN.fullmatch(str(path).strip())):
        raise ConfigError(
            f"{name} is a URL with the scheme {match[1]}://; expected a path on a local or mounted file system. "
            "Copy the files with your storage's client, or mount it."
        )


def guard_paths(function: Callable[P, T]) -> Callable[P, T]:
    """Refuse a URL for each parameter that accepts a `Path`, and convert an `OSError` to a `FileAccessError`."""
    signature = inspect.signature(function)
    path_names = {name for name, item in signature.parameters.items() if re.search(r"\bPath\b", str(item.annotation))}

    @wraps(function)
    def call_function(*arguments: P.args, **options: P.kwargs) -> T:
        for name, value in signature.bind(*arguments, **options).arguments.items():
            if name in path_names:
                reject_url(name, value)
        try:
            return function(*arguments, **options)
        except KineticError:
            raise
        except OSError as error:
            raise FileAccessError(str(error)) from error

    return call_function
