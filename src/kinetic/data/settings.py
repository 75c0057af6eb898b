"""The `[data]` table of a job file."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

CLASS_COUNT_MAX = 65536


class DataSettings(Struct, frozen=True, forbid_unknown_fields=True):
    path: str | None = None  # shard directory; None selects the built-in generator
    microbatch_frames: Annotated[int, Meta(gt=0, le=65536)] = 64
    # "frames" shuffles single frames and "clips" shuffles whole clips; "auto" selects clips only for transcripts.
    unit: Literal["auto", "frames", "clips"] = "auto"
    # For shards without metadata.json. None reads the training labels and takes the largest plus one.
    class_count: Annotated[int, Meta(gt=0, le=CLASS_COUNT_MAX)] | None = None
