"""The kinds of tar shards that a `Corpus` accepts."""

import gzip
import importlib
import json
import os
import re
from collections.abc import Callable, Iterable
from functools import lru_cache
from pathlib import PurePosixPath
from typing import Any

from kinetic.data.factory.collation import TargetKind, pad_examples
from kinetic.data.factory.cuts import pad_cuts, remove_commands
from kinetic.data.factory.tar.archive import Sample
from kinetic.errors import ConfigError, DataError

_CACHED_MANIFEST_COUNT = 64
Url = str | os.PathLike[str]


class WebDatasetShards:
    """Uncompressed tar files, in which consecutive members with one name before the first dot form a sample.

    `urls` are paths or URLs, with wildcards or ranges such as `{0000..0099}`. `decode` turns a dict of `__key__` and
    the members' bytes by extension into an example. `storage_options` go to fsspec.
    """

    def __init__(
        self, urls: Url | Iterable[Url], decode: Callable[[dict[str, Any]], Any] = dict, **storage_options: Any
    ) -> None:
        import fsspec  # Its import would slow every command.

        patterns = [str(item) for item in ([urls] if isinstance(urls, str | os.PathLike) else urls)]
        if not patterns or any(item.startswith("pipe:") for item in patterns):
            raise ConfigError(
                "expected the paths or URLs of tar files, such as s3://bucket/{00..99}.tar, and no command"
            )
        self.decode, self.filesystem = decode, fsspec.url_to_fs(patterns[0], **storage_options)[0]
        self.paths: list[str] = []
        for url in (url for pattern in patterns for url in _expand_ranges(pattern)):
            filesystem, path = fsspec.url_to_fs(url, **storage_options)
            if filesystem.protocol != self.filesystem.protocol:
                raise ConfigError(f"{url} and {patterns[0]} are on different file systems")
            if not (paths := sorted(filesystem.glob(path)) if "*" in path else [path]):
                raise DataError(f"no file matches {url}")
            self.paths += paths
        self.sizes: list[int] = self.filesystem.sizes(self.paths)

    def split_name(self, name: str) -> tuple[str, str]:
        directory, separator, file_name = name.rpartition("/")
        stem, _, extension = file_name.partition(".")
        return directory + separator + stem, extension.lower()

    def decode_samples(self, samples: Iterable[tuple[str, Sample]]) -> Any:
        """`samples` has the path of each sample's shard too."""
        return [self.decode({"__key__": sample.key, "__url__": path, **sample.files}) for path, sample in samples]

    def collate_examples(self, examples: Any, *, is_time_last: bool, target_kind: TargetKind) -> dict[str, Any]:
        return pad_examples(examples, is_time_last=is_time_last, target_kind=target_kind)


class SharShards(WebDatasetShards):
    """A directory of Lhotse Shar. Its examples are cuts that hold the data of `field`: "recording" or "features"."""

    def __init__(self, directory: Url, field: str = "recording", **storage_options: Any) -> None:
        super().__init__(f"{str(directory).rstrip('/')}/{field}.*.tar", **storage_options)
        self._field, self._get_cuts = field, lru_cache(_CACHED_MANIFEST_COUNT)(self._read_cuts)

    def split_name(self, name: str) -> tuple[str, str]:
        key, _, extension = name.rpartition(".")
        return key, extension

    def decode_samples(self, samples: Iterable[tuple[str, Sample]]) -> Any:
        return importlib.import_module("lhotse").CutSet.from_cuts([self._create_cut(*item) for item in samples])

    def collate_examples(self, examples: Any, *, is_time_last: bool, target_kind: TargetKind) -> dict[str, Any]:
        return pad_cuts(examples)

    def _create_cut(self, path: str, sample: Sample) -> Any:
        deserialize_item = importlib.import_module("lhotse.serialization").deserialize_item
        if "json" not in sample.files or sample.key not in (lines := self._get_cuts(path)):
            raise DataError(f"cut {sample.key} has no {self._field} in {path}, or is not in that shard's manifest")
        cut, manifest = (deserialize_item(json.loads(text)) for text in (lines[sample.key], sample.files["json"]))
        [(extension, data)] = (item for item in sample.files.items() if item[0] != "json")
        importlib.import_module("lhotse.shar.utils").fill_shar_placeholder(manifest, data, f"{sample.key}.{extension}")
        setattr(cut, self._field, manifest)
        return remove_commands(cut if self._field == "features" else cut.drop_features())

    def _read_cuts(self, path: str) -> dict[str, bytes]:
        """Return the lines of the manifest beside the shard `path`, by cut id."""
        directory, _, name = path.rpartition("/")
        data = self.filesystem.cat_file(f"{directory}/cuts{PurePosixPath(name).suffixes[-2]}.jsonl.gz")
        return {json.loads(line)["id"]: line for line in gzip.decompress(data).splitlines()}


def _expand_ranges(pattern: str) -> list[str]:
    if not (match := re.search(r"\{(\d+)\.\.(\d+)\}", pattern)):
        return [pattern]
    return [
        f"{pattern[: match.start()]}{number:0{len(match[1])}d}{rest}"
        for number in range(int(match[1]), int(match[2]) + 1)
        for rest in _expand_ranges(pattern[match.end() :])
    ]
