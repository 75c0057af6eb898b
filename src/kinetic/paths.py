"""Checks the paths and URLs that a command, an API function or a setting is given."""

import inspect
import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from pathlib import Path
from typing import ParamSpec, TypeVar
from urllib.parse import urlsplit

from upath import UPath

from kinetic.errors import ConfigError, FileAccessError, KineticError

# `Path` collapses the two slashes. A scheme may be chained, as in fsspec's "simplecache::s3://".
_URL_PATTERN = re.compile(r"([a-z][a-z0-9+.:-]+):(/.*)?", re.IGNORECASE | re.DOTALL)

P = ParamSpec("P")
T = TypeVar("T")
Location = Path | UPath  # a local path, or a prefix in object storage
PathOrUrl = str | os.PathLike[str]  # `guard_paths` leaves a parameter of this type to `parse_location`


def reject_url(name: str, path: object) -> None:
    """The file system would take `s3://bucket/key` for a relative path, and create the directory `s3:`."""
    if isinstance(path, str | os.PathLike) and (match := _URL_PATTERN.fullmatch(str(path).strip())):
        raise ConfigError(
            f"{name} is a URL with the scheme {match[1]}://; expected a path on a local or mounted file system. "
            "Copy the files with your storage's client, or mount it."
        )


def parse_location(name: str, value: PathOrUrl | Location) -> Location:
    """Return a `UPath` for a URL such as `s3://bucket/key`, and otherwise a `Path`."""
    text = str(value)
    if not re.match(r"(?!file:|local:)[a-z][a-z0-9+.-]+://[^/]", text, re.IGNORECASE) or "::" in text:
        reject_url(name, text)
        return Path(text)
    if (parts := urlsplit(text)).password or parts.query:  # The job record and the logs hold the URL.
        raise ConfigError(f"{name} is a URL with a password or a query; set the credentials in the environment instead")
    try:
        location = UPath(text.rstrip("/") + "/" * (not parts.path.strip("/")))
        _ = location.fs
    except (ImportError, ValueError, NotImplementedError) as error:
        raise ConfigError(f"{name} has the scheme {parts.scheme}://, which fsspec cannot open: {error}") from error
    return location


@contextmanager
def convert_storage_errors(action: str) -> Iterator[None]:
    """The clients of object storage raise their own types for a missing credential or an unreachable server."""
    try:
        yield
    except KineticError:
        raise
    except Exception as error:
        raise FileAccessError(f"cannot {action}: {type(error).__name__}: {error}") from error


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
