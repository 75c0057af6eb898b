"""Assign clips to the training and validation splits."""

import math
from collections.abc import Mapping
from functools import cache
from pathlib import Path
from types import MappingProxyType
from typing import Any

from kinetic.data.prepare.clips import Clip, ClipHeader
from kinetic.data.shuffle import Permutation
from kinetic.errors import DataError

_TIME_TOLERANCE_SECONDS = 0.001
_ESTIMATE_TOLERANCE_SECONDS = 0.25  # between a rounded duration and the length in a header, such as that of an MP3 file


def find_aliases(headers: Mapping[Clip, ClipHeader]) -> dict[Clip, Clip]:
    """Map the clips that describe the same audio in different ways, as with and without a duration, to one of them."""
    groups: dict[tuple[object, ...], list[Clip]] = {}
    aliases, resolve_path = {}, cache(Path.resolve)
    for clip, header in headers.items():
        groups.setdefault((resolve_path(clip.audio_path), clip.archive_offset, header.channels), []).append(clip)
    for clips in groups.values():
        first, *others = sorted(
            clips, key=lambda clip: (headers[clip].start_seconds, headers[clip].seconds, clip.segment)
        )
        for clip in others:
            tolerance = _ESTIMATE_TOLERANCE_SECONDS if math.inf in (clip.end, first.end) else _TIME_TOLERANCE_SECONDS
            if (
                headers[clip].start_seconds - headers[first].start_seconds < _TIME_TOLERANCE_SECONDS
                and abs(headers[clip].seconds - headers[first].seconds) < tolerance
            ):
                aliases[clip] = first
            else:
                first = clip
    return aliases


def split_clips(
    clips: list[Clip],
    validation_clips: list[Clip],
    validation_fraction: float,
    seed: int,
    aliases: Mapping[Clip, Clip] = MappingProxyType({}),
) -> dict[str, list[Clip]]:
    """Return the `train` and `validation` clips, and the `test` clips, which are not written.

    The held-out clips are `validation_clips`; or else the rows marked validation; or else the rows marked test; or
    else a seeded share of the clips. Marked rows that are not selected count as `test`.
    """
    splits: dict[str, list[Clip]] = {"train": [], "validation": list(validation_clips), "test": []}
    has_split_column = any(clip.split for clip in clips)
    for clip in clips:
        if has_split_column and clip.split is None:
            raise DataError(f"{clip.source}: split is missing, but other rows have one")
        splits["test" if validation_clips and clip.split == "validation" else clip.split or "train"].append(clip)
    if not splits["train"]:
        raise DataError(f"{clips[0].source}: neither this row nor any other has the split train")
    if not splits["validation"]:
        if splits["test"]:
            splits["validation"], splits["test"] = splits["test"], []
        else:
            splits["train"], splits["validation"] = _hold_out_share(splits["train"], validation_fraction, seed, aliases)

    training_sources = {aliases.get(clip, clip).segment: clip.source for clip in splits["train"]}
    for clip in splits["validation"]:
        if (segment := aliases.get(clip, clip).segment) in training_sources:
            raise DataError(
                f"{clip.source}: {clip.audio_path} is held out, but it is also a training clip at "
                f"{training_sources[segment]}"
            )
    return splits


def _hold_out_share(
    clips: list[Clip], fraction: float, seed: int, aliases: Mapping[Clip, Clip]
) -> tuple[list[Clip], list[Clip]]:
    """The choice does not depend on the row order, and rows that repeat a clip stay in the same split."""
    # Copies of a segment at other speeds have rounded times, so such a corpus is split by recording.
    key_name = "audio_path" if any(clip.speed != 1 for clip in clips) else "segment"

    def get_key(clip: Clip) -> Any:
        return getattr(aliases.get(clip, clip), key_name)

    segments = sorted(set(map(get_key, clips)))
    if len(segments) < 2:
        raise DataError(f"{clips[0].source}: this is the only clip; training and validation need at least one each")
    count = min(max(1, round(fraction * len(segments))), len(segments) - 1)
    held_out = {segments[index] for index in Permutation(len(segments), "held out", seed).map_range(0, count).tolist()}
    training_clips = [clip for clip in clips if get_key(clip) not in held_out]
    return training_clips, [clip for clip in clips if get_key(clip) in held_out]
