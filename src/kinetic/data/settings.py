"""The `[data]` table of a job file."""

from typing import Annotated

from msgspec import Meta, Struct


class DataSettings(Struct, frozen=True, forbid_unknown_fields=True):
    path: str | None = None  # shard directory; None selects the built-in generator
    microbatch_frames: Annotated[int, Meta(gt=0, le=65536)] = 64
