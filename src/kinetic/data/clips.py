"""The clip record that every manifest reader produces, and the parsing that the readers share."""

import math
import re
import unicodedata
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from kinetic.errors import DataError

LabelType = Literal["class", "frames", "transcript", "regression"]

# Editors substitute typographic quotation marks, which would otherwise become separate tokens.
_ASCII_QUOTES = str.maketrans("\u2018\u2019\u201c\u201d", "''\"\"", "\u200b\ufeff")
_DECIMAL_COMMA = re.compile(r"(?![1-9][0-9]{0,2},[0-9]{3}$)[0-9]+,[0-9]+")  # not 1,234, which may be an integer


@dataclass(frozen=True, slots=True)
class Clip:
    source: str  # "manifest:line", for error messages
    audio_path: Path
    label: str  # frame labels and regression targets are separated by spaces
    start_seconds: float = 0.0
    end_seconds: float | None = None
    split: str | None = None

    @property
    def segment(self) -> tuple[Path, float, float]:
        return self.audio_path, self.start_seconds, self.end_seconds or math.inf


@dataclass(frozen=True, slots=True)
class Manifest:
    clips: list[Clip]
    label_type: LabelType  # the default for the column or file that the labels came from


def read_lines(path: Path, encoding: str) -> list[str]:
    try:
        with path.open(encoding=encoding) as file:
            return file.readlines()
    except OSError as error:
        raise DataError(f"{path} cannot be read: {error.strerror}") from error
    except (UnicodeError, LookupError) as error:
        raise DataError(f"{path} cannot be decoded ({error}); save it as UTF-8 or set --encoding") from error


def normalize_text(text: str) -> str:
    return " ".join(unicodedata.normalize("NFC", text).translate(_ASCII_QUOTES).split())


def parse_label(text: str, source: str) -> str:
    label = normalize_text(text)
    if not label or re.search(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]", label):
        raise DataError(f"{source}: the label " + (f"{label!r} has a control character" if label else "is empty"))
    return label


def parse_seconds(text: str, name: str, source: str) -> float:
    try:
        seconds = float(text.replace(",", ".") if _DECIMAL_COMMA.fullmatch(text) else text)
    except ValueError:
        seconds = math.nan
    if not 0 <= seconds < math.inf:
        raise DataError(f"{source}: {name} is {text!r}; expected non-negative seconds with a decimal point, as in 1.25")
    return seconds


def resolve_audio_path(text: str, directories: Sequence[Path], source: str) -> Path:
    """Return the first existing file for `text` under `directories`. Windows separators are accepted."""
    if text.endswith("|"):
        raise DataError(f"{source}: {text!r} is a command, which is never run; convert the audio and name the file")
    try:
        for directory in directories:
            for name in (text, text.replace("\\", "/"), unicodedata.normalize("NFC", text)):
                if (path := directory / Path(name).expanduser()).is_file():
                    return path.resolve()
    except (OSError, RuntimeError) as error:
        raise DataError(f"{source}: audio file {text!r} cannot be accessed: {error}") from error
    searched = "" if Path(text).is_absolute() else f" under {directories[0].absolute()}; see --audio-directory"
    raise DataError(f"{source}: audio file {text!r} does not exist{searched}")
