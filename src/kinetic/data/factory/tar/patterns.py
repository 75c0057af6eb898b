"""Expands the patterns that name tar shards, in the notation of WebDataset and of a shell."""

import glob
import inspect
from collections.abc import Iterator
from typing import Any

from braceexpand import braceexpand

from kinetic.errors import ConfigError, DataError


def list_shards(patterns: list[str], storage_options: dict[str, Any]) -> tuple[Any, list[str]]:
    """Return the shards' file system and their paths in it."""
    import fsspec  # Its import would slow every command.

    if not patterns or any(part.startswith("pipe:") for pattern in patterns for part in pattern.split("::")):
        raise ConfigError("expected the paths or URLs of tar files, such as s3://bucket/{00..99}.tar, and no command")
    try:
        urls = [url for pattern in patterns for part in _split_pattern(pattern) for url in braceexpand(part, False)]
    except ValueError as error:
        raise ConfigError(f"invalid shard pattern: {error}") from error
    first_filesystem, paths = fsspec.url_to_fs(urls[0], **storage_options)[0], []
    for url in urls:
        filesystem, path = fsspec.url_to_fs(url, **storage_options)
        if filesystem.protocol != first_filesystem.protocol:
            raise ConfigError(f"{url} and {urls[0]} are on different file systems")
        if not (matches := _expand_wildcards(filesystem, path)):
            raise DataError(f"no file matches {url}")
        paths += matches
    return first_filesystem, paths


def _split_pattern(pattern: str) -> Iterator[str]:
    """`::` separates patterns, except after a file system that wraps another, as in `simplecache::s3://bucket`."""
    import fsspec

    chain = []
    for part in pattern.split("::"):
        chain.append(part)
        protocol = part.partition("://")[0]
        is_protocol = protocol in fsspec.available_protocols()
        if not (is_protocol and "target_protocol" in _list_parameters(fsspec.get_filesystem_class(protocol))):
            yield "::".join(chain)
            chain = []
    if chain:
        yield "::".join(chain)


def _list_parameters(filesystem_class: type) -> set[str]:
    return {name for base in filesystem_class.__mro__ for name in inspect.signature(base.__init__).parameters}  # type: ignore[misc]


def _expand_wildcards(filesystem: Any, path: str) -> list[str]:
    """As in a shell, a wildcard skips hidden files. `?` and `[` may also be literal, and are so in an HTTP URL."""
    is_http = path.startswith(("http://", "https://"))  # Its `exists` would report an outage as a missing file.
    if "*" not in path and (is_http or not glob.has_magic(path) or filesystem.exists(path)):
        return [path]
    return sorted(match for match in filesystem.glob(path) if match.count("/.") <= path.count("/."))
