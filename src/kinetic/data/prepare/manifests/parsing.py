"""The parsing of text, times and paths that all manifest readers share."""

import bz2
import gzip
import lzma
import math
import os
import re
import unicodedata
import zlib
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO, TypeVar

from kinetic.data.prepare.clips import Clip, InvalidClipError
from kinetic.errors import DataError

OPENERS: dict[str, Callable[..., IO[str]]] = {".gz": gzip.open, ".bz2": bz2.open, ".xz": lzma.open}
# Editors substitute typographic quotation marks, which would otherwise become separate tokens.
_ASCII_QUOTES = str.maketrans("\u2018\u2019\u201c\u201d", "''\"\"", "\u200b\ufeff")
_DECIMAL_COMMA = re.compile(r"(?![1-9][0-9]{0,2},[0-9]{3}$)[0-9]+,[0-9]+")  # not 1,234, which may be an integer
_TIMECODE = re.compile(r"(?:([0-9]+):)?([0-9]+):([0-5][0-9](?:[.,][0-9]+)?)")
_ROOT_PLACEHOLDER = re.compile(r"^(\$data_(root|folder)|\{data_(root|folder)\})/")  # SpeechBrain

Item = TypeVar("Item")


@dataclass(frozen=True, slots=True)
class ReadOptions:
    label_column: str | None
    audio_directory: Path | None
    encoding: str

    def list_audio_directories(self, *defaults: Path) -> list[Path]:
        """Most toolkits resolve paths against the working directory, so it follows `defaults`."""
        return [self.audio_directory] if self.audio_directory else [*defaults, Path()]


def read_lines(path: Path, encoding: str) -> list[str]:
    try:
        with OPENERS.get(path.suffix.lower(), open)(path, "rt", encoding=encoding) as file:
            return list(file)
    except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
        raise DataError(f"{path} cannot be read: {getattr(error, 'strerror', None) or error}") from error
    except (UnicodeError, LookupError) as error:
        raise DataError(f"{path} cannot be decoded ({error}); save it as UTF-8 text or set --encoding") from error


def convert_items(items: Iterable[Item], convert: Callable[[Item], Clip], invalid_rows: list[str]) -> list[Clip]:
    """Return the clip of each valid item, and append the error of each other one to `invalid_rows`."""
    clips = []
    for item in items:
        try:
            clips.append(convert(item))
        except InvalidClipError as error:
            invalid_rows.append(str(error))
    return clips


def normalize_text(text: str) -> str:
    return " ".join(unicodedata.normalize("NFC", text).translate(_ASCII_QUOTES).split())


def normalize_column(name: str) -> str:
    return re.sub(r"[ _\-()\[\]]+", "_", normalize_text(name).lower()).strip("_")


def parse_label(text: str, source: str) -> str:
    label = normalize_text(text)
    if not label or re.search(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]", label):
        cause = f"{label!r} has a control character" if label else "is empty"
        raise InvalidClipError(f"{source}: the label {cause}")
    return label


def parse_time(text: str, name: str, source: str) -> float:
    """Return a non-negative number, or the seconds of a timecode such as 01:02:03.5."""
    if match := _TIMECODE.fullmatch(text):
        return 3600 * float(match[1] or 0) + 60 * float(match[2]) + float(match[3].replace(",", "."))
    try:
        value = float(text.replace(",", ".") if _DECIMAL_COMMA.fullmatch(text) else text)
    except ValueError:
        value = math.nan
    if not 0 <= value < math.inf:
        raise InvalidClipError(
            f"{source}: {name} is {text!r}; expected a non-negative number with a decimal point, as in 1.25"
        )
    return value


def resolve_audio_path(text: str, directories: Sequence[Path], source: str) -> Path:
    """Return the first existing file for `text` under `directories`. Windows separators are accepted."""
    relative_name = _ROOT_PLACEHOLDER.sub("", text)
    names = [relative_name, relative_name.replace("\\", "/"), unicodedata.normalize("NFC", relative_name)]
    names.append(os.fsdecode(relative_name.encode(errors="replace")))  # file names are UTF-8 even if the locale is not
    try:
        for directory in directories:
            for name in names:
                if (path := directory / Path(name).expanduser()).is_file():
                    # A link's target may lack the suffix by which audio without a header is identified.
                    return path.resolve() if path.resolve().suffix == path.suffix else path.absolute()
    except (OSError, RuntimeError) as error:
        raise InvalidClipError(f"{source}: audio file {text!r} cannot be accessed: {error}") from error
    searched = "" if Path(text).is_absolute() else f" under {directories[0].absolute()}; see --audio-directory"
    raise InvalidClipError(f"{source}: audio file {text!r} does not exist{searched}")
