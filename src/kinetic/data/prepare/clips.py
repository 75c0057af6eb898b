"""The clip record that every manifest reader produces."""

import math
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal, NamedTuple

from kinetic.errors import DataError

LabelType = Literal["class", "frames", "transcript", "regression"]


class InvalidClipError(DataError):
    """A fault of one row or audio file, which does not affect the other clips of the corpus."""


@dataclass(frozen=True, slots=True)
class Clip:
    source: str  # "manifest:line", for error messages
    audio_path: Path
    label: str = ""  # frame labels and regression targets are separated by spaces
    start: float = 0.0  # in `time_unit` from the start of the file, before `speed` applies
    end: float = math.inf
    time_unit: Literal["seconds", "samples"] = "seconds"
    stated_seconds: float = 0.0  # the manifest's duration of the whole file, if that does not cut the clip
    split: str | None = None
    channels: tuple[str, ...] = ()  # the indices or lower-case names of the channels to average; empty for all
    has_wav_channel_order: bool = False  # whether a command has reordered the channels of an Ogg file before `channels`
    archive_offset: int | None = (
        None  # the byte at which a WAV file starts in a Kaldi archive, or a link in an Ogg chain
    )
    # The effects that a Kaldi command or a Lhotse transform would apply.
    sample_rate: int | None = None
    speed: float = 1.0
    gain: float = 1.0
    resamplings: tuple[tuple[int | None, float], ...] = ()  # each step's rate (None: the file's) and `speed` until then

    @property
    def segment(self) -> tuple[Path, int, float, float, tuple[str, ...]]:
        return self.audio_path, self.archive_offset or 0, self.start, self.end, self.channels

    def get_time_range(self, file_rate: int) -> tuple[float, float]:
        """Return the start and the end in seconds."""
        divisor = file_rate if self.time_unit == "samples" else 1
        return self.start / divisor, self.end / divisor


class ClipHeader(NamedTuple):
    """A clip's description after its file's header has resolved it."""

    sample_rate: int
    seconds: float  # an estimate if the header has no exact length
    start_seconds: float
    channels: frozenset[int]


@dataclass(frozen=True, slots=True)
class Manifest:
    clips: list[Clip]
    invalid_rows: list[str]  # an error message for each row that gave no clip
    label_column: str  # the column or file that the labels came from
    label_type: LabelType | None  # None if the name of `label_column` does not give it


def resample_clip(clip: Clip, sample_rate: int | None) -> Clip:
    """A later step to a higher rate does not restore the band that this one removes."""
    return replace(clip, sample_rate=sample_rate, resamplings=(*clip.resamplings, (sample_rate, clip.speed)))


def create_clip_error(clip: Clip, cause: str) -> InvalidClipError:
    return InvalidClipError(f"{clip.source}: {clip.audio_path} {cause}")
