"""Reads the samples of any byte range of a tar file, without an index.

A sample is a run of files with one key. A reader that starts inside the archive finds the next header by its checksum.
It may have missed that member's extended name, so it needs one further file to see a change of key. A sample therefore
belongs to the range with the member before the previous sample's last file, and adjacent ranges partition the samples.
"""

import re
import tarfile
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import IO, NamedTuple

from kinetic.errors import DataError

_ZERO_BLOCK = bytes(tarfile.BLOCKSIZE)
# The one field that every format has. `tarfile` also accepts NUL bytes there, which nearly silent audio can match.
_CHECKSUM_FIELD, _CHECKSUM_OFFSET = re.compile(rb" *[0-7]{3,7}[ \0]"), 148


class MemberName(NamedTuple):
    key: str
    extension: str
    ends_sample: bool = False  # even if the next file has the same key


NameSplitter = Callable[[str], MemberName | None]  # returns None for a file that belongs to no sample


class Sample(NamedTuple):
    offset: int  # of its first header
    byte_count: int  # with its headers
    key: str
    files: dict[str, bytes]  # by extension


def read_range(file: IO[bytes], start: int, stop: int, split_name: NameSplitter) -> Iterator[Sample]:
    """Yield the samples that belong to the bytes from `start` to `stop`."""
    if (offset := _find_header(file, start, stop) if start else 0) is not None:
        yield from read_samples(file, offset, split_name, stop, is_sample_start=not start)


def read_samples(
    file: IO[bytes], offset: int, split_name: NameSplitter, stop: float, *, is_sample_start: bool = True
) -> Iterator[Sample]:
    """Yield the samples from the header at `offset` that belong to the bytes before `stop`."""
    header_offset = owner_offset = offset if is_sample_start else None
    open_key: str | None = None
    sample: Sample | None = None
    for member in _iterate_members(file, offset):
        previous_offset, header_offset = header_offset, member.offset_data - tarfile.BLOCKSIZE
        if previous_offset is None or member.isdir() or not (name := split_name(member.name)):
            continue
        if not member.isfile() or member.issparse() or member.name.endswith(".tar"):
            raise DataError(f"its member {member.name!r} is a link, a tar file or sparse; expected a plain file")
        if name.key != open_key and owner_offset is not None:
            if sample:
                yield sample
            if owner_offset >= stop:
                return
            sample = Sample(member.offset, 0, name.key, {})
        owner_offset, open_key = previous_offset, None if name.ends_sample else name.key
        if sample:
            if name.extension in sample.files:
                raise DataError(f"it has two members named {member.name!r}")
            file.seek(member.offset_data)
            sample.files[name.extension] = file.read(member.size)
            padded_size = -(-member.size // tarfile.BLOCKSIZE) * tarfile.BLOCKSIZE
            sample = sample._replace(byte_count=member.offset_data + padded_size - sample.offset)
    if sample:
        yield sample


def _find_header(file: IO[bytes], start: int, stop: int) -> int | None:
    file.seek(first := -(-start // tarfile.BLOCKSIZE) * tarfile.BLOCKSIZE)
    for offset in range(first, stop, tarfile.BLOCKSIZE):
        if _CHECKSUM_FIELD.match(block := file.read(tarfile.BLOCKSIZE), _CHECKSUM_OFFSET, _CHECKSUM_OFFSET + 8):
            with suppress(tarfile.HeaderError):
                tarfile.TarInfo.frombuf(block, "utf-8", "surrogateescape")
                return offset
    return None


def _iterate_members(file: IO[bytes], offset: int) -> Iterator[tarfile.TarInfo]:
    """Continue after an end marker, as a reader that starts there does. `ignore_zeros` would skip damage too."""
    while True:
        file.seek(offset)
        try:
            with tarfile.TarFile(fileobj=file, encoding="utf-8") as archive:
                yield from archive
                file.seek(offset := archive.offset)
        except tarfile.TarError as error:
            raise DataError(f"it is damaged or compressed ({error}); expected an uncompressed tar file") from error
        if (block := file.read(tarfile.BLOCKSIZE)) != _ZERO_BLOCK:  # `tarfile` takes an invalid header for the end
            raise DataError(f"it is damaged or truncated at byte {offset:,}")
        while block == _ZERO_BLOCK:
            offset, block = offset + tarfile.BLOCKSIZE, file.read(tarfile.BLOCKSIZE)
        if not any(block):
            return
