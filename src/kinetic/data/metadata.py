"""`metadata.json` of a shard directory. `prepare` writes it; for shards written with NumPy it is optional."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from kinetic.errors import DataError

METADATA_NAME = "metadata.json"
Task = Literal["classification", "regression", "transcription"]


class FeatureExtraction(Struct, frozen=True):
    """What inference needs to reproduce the stored features, which are `(log_mel - mean) / deviation`."""

    sample_rate: int
    mel_count: int
    window_samples: int
    hop_samples: int
    mean: list[float]
    deviation: list[float]


class Metadata(Struct, frozen=True, forbid_unknown_fields=True):
    format_version: Literal[1]
    context_frames: Annotated[int, Meta(ge=0)] = 0  # neighbouring frames on each side of an example
    class_names: list[str] | None = None  # by label; for transcripts, index 0 is the blank
    token_unit: Literal["characters", "words"] | None = None  # of transcripts
    frame_counts: dict[str, int] = {}  # by split; detects a missing shard
    content_digest: str | None = None
    extraction: FeatureExtraction | None = None


def read_metadata(directory: Path) -> Metadata:
    path = directory / METADATA_NAME
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Metadata)
    except FileNotFoundError:
        return Metadata(format_version=1)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise DataError(f"{path} is invalid: {error}") from error
