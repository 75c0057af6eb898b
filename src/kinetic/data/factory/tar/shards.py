"""The kinds of tar shards that a `Corpus` accepts."""

import gzip
import importlib
import json
import math
import os
from collections.abc import Callable, Iterable
from functools import cache, lru_cache
from pathlib import PurePosixPath
from typing import Any

from kinetic.data.factory.collation import TargetKind, pad_examples
from kinetic.data.factory.cuts import pad_cuts, remove_commands
from kinetic.data.factory.tar.archive import MemberName, Sample, read_samples
from kinetic.data.factory.tar.patterns import list_shards
from kinetic.errors import DataError

_CACHED_MANIFEST_COUNT = 64
Url = str | os.PathLike[str]


class WebDatasetShards:
    """Uncompressed tar files, in which consecutive members with one name before the first dot form a sample.

    `urls` are paths or URLs, with a shell's wildcards and braces such as `{0000..0099}`, and may be joined by `::`.
    `decode` turns a dict of `__key__` and the members' bytes by extension into an example. `storage_options` go to
    fsspec.
    """

    def __init__(
        self, urls: Url | Iterable[Url], decode: Callable[[dict[str, Any]], Any] = dict, **storage_options: Any
    ) -> None:
        patterns = [str(item) for item in ([urls] if isinstance(urls, str | os.PathLike) else urls)]
        self.decode, (self.filesystem, self.paths) = decode, list_shards(patterns, storage_options)
        self.sizes: list[int] = self.filesystem.sizes(self.paths)

    def split_name(self, name: str) -> MemberName | None:
        """Files without an extension, and hidden ones such as the `._NAME` of macOS, belong to no sample."""
        directory, separator, file_name = name.rpartition("/")
        stem, dot, extension = file_name.partition(".")
        return MemberName(directory + separator + stem, extension.lower()) if stem and dot else None

    def decode_samples(self, samples: Iterable[tuple[str, Sample]]) -> Any:
        """`samples` has the path of each sample's shard too."""
        return [self._decode_sample(*item) for item in samples]

    def collate_examples(self, examples: Any, *, is_time_last: bool, target_kind: TargetKind) -> dict[str, Any]:
        return pad_examples(examples, is_time_last=is_time_last, target_kind=target_kind)

    def _decode_sample(self, path: str, sample: Sample) -> Any:
        try:
            return self.decode({"__key__": sample.key, "__url__": path, **sample.files})
        except Exception as error:
            error.add_note(f"in sample {sample.key!r} of {path}, whose consecutive members are {list(sample.files)}")
            raise


class SharShards(WebDatasetShards):
    """A directory of Lhotse Shar. Its examples are cuts that hold the data of `field`: "recording" or "features"."""

    def __init__(self, directory: Url, field: str = "recording", **storage_options: Any) -> None:
        super().__init__(f"{str(directory).rstrip('/')}/{field}.*tar", **storage_options)  # the number is optional
        self._field, self._get_cuts = field, lru_cache(_CACHED_MANIFEST_COUNT)(self._read_cuts)
        self._get_line_numbers = cache(self._read_line_numbers)

    def split_name(self, name: str) -> MemberName | None:
        """A cut has a data file and then a manifest. Its id may have dots anywhere, and may repeat."""
        key, dot, extension = name.rpartition(".")
        is_sample_file = dot and "/" not in extension and not PurePosixPath(name).name.startswith("._")
        return MemberName(key, extension, extension in ("json", "nometa")) if is_sample_file else None

    def decode_samples(self, samples: Iterable[tuple[str, Sample]]) -> Any:
        return importlib.import_module("lhotse").CutSet.from_cuts([self._create_cut(*item) for item in samples])

    def collate_examples(self, examples: Any, *, is_time_last: bool, target_kind: TargetKind) -> dict[str, Any]:
        return pad_cuts(examples)

    def _create_cut(self, path: str, sample: Sample) -> Any:
        deserialize_item = importlib.import_module("lhotse.serialization").deserialize_item
        if "json" not in sample.files or not (lines := self._get_cuts(path).get(sample.key)):
            raise DataError(f"cut {sample.key} has no {self._field} in {path}, or is not in that shard's manifest")
        line = next(iter(lines.values())) if len(lines) == 1 else lines.get(self._get_line_numbers(path)[sample.offset])
        if line is None:
            raise DataError(f"the cuts with the id {sample.key} have other positions in {path} than in its manifest")
        cut, manifest = (deserialize_item(json.loads(text)) for text in (line, sample.files["json"]))
        [(extension, data)] = (item for item in sample.files.items() if item[0] != "json")
        importlib.import_module("lhotse.shar.utils").fill_shar_placeholder(manifest, data, f"{sample.key}.{extension}")
        setattr(cut, self._field, manifest)
        return remove_commands(cut if self._field == "features" else cut.drop_features())

    def _read_cuts(self, path: str) -> dict[str, dict[int, bytes]]:
        """Return the lines of the manifest beside the shard `path`, by cut id and line number."""
        directory, _, name = path.rpartition("/")
        manifest_path = f"{directory}/cuts{name.removeprefix(self._field).removesuffix('.tar')}.jsonl"
        try:
            data = gzip.decompress(self.filesystem.cat_file(f"{manifest_path}.gz"))
        except FileNotFoundError:  # `to_shar(compress_jsonl=False)`
            data = self.filesystem.cat_file(manifest_path)
        lines: dict[str, dict[int, bytes]] = {}
        for number, line in enumerate(data.splitlines()):
            lines.setdefault(json.loads(line)["id"], {})[number] = line
        return lines

    def _read_line_numbers(self, path: str) -> dict[int, int]:
        """Lhotse pairs samples and lines by position. Only a shard with a repeated id needs this pass to count them."""
        with self.filesystem.open(path, "rb") as file:
            samples = read_samples(file, 0, self.split_name, math.inf)
            return {sample.offset: number for number, sample in enumerate(samples)}
