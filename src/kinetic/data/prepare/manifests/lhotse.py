"""Lhotse's cut and supervision manifests. Lhotse itself would need PyTorch, and it runs `command` sources."""

import math
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from kinetic.data.prepare.clips import Clip, InvalidClipError, Manifest, resample_clip
from kinetic.data.prepare.manifests.documents import parse_json
from kinetic.data.prepare.manifests.locations import parse_audio_location, select_range
from kinetic.data.prepare.manifests.parsing import ReadOptions, convert_items, parse_label, read_lines
from kinetic.data.prepare.manifests.rows import AUDIO_COLUMNS, Row
from kinetic.errors import DataError

FACTORY_ADVICE = "train on the CutSet through data.factory instead"
_SPEED_RANGE = (0.1, 10.0)


class _Source(Struct):
    type: str
    channels: list[int]
    source: str


class _Transform(Struct):
    name: str
    kwargs: dict[str, Any] = {}


class _Recording(Struct):
    sources: list[_Source]
    transforms: list[_Transform] | None = None


class _Interval(Struct):
    start: float
    duration: float
    channel: int | list[int] = 0


class _Cut(_Interval, kw_only=True):
    recording: _Recording
    supervisions: list[dict[str, Any]] = []


def is_lhotse_row(values: dict[str, Any]) -> bool:
    if values.keys() & set(AUDIO_COLUMNS):
        return False
    is_supervision = {"id", "recording_id", "start", "duration"} <= values.keys()
    return is_supervision or str(values.get("type")).endswith("Cut") or "sources" in values


def convert_lhotse_rows(path: Path, rows: Sequence[Row], invalid_rows: list[str], options: ReadOptions) -> Manifest:
    """A cut is one clip. Supervisions are joined with the recordings manifest beside them."""
    if "sources" in rows[0][1]:
        raise DataError(f"{path} lists Lhotse recordings, which have no labels; pass the supervisions or the cuts")
    if "recording_id" in rows[0][1]:
        recordings_path = path.with_name(path.name.replace("supervisions", "recordings"))
        if recordings_path == path or not recordings_path.exists():
            raise DataError(f"{path} lists Lhotse supervisions, but has no matching recordings manifest beside it")
        recording_rows = parse_json(recordings_path, read_lines(recordings_path, options.encoding), invalid_rows)
        recordings = {str(values.get("id")): values for _, values in recording_rows}
        rows = [
            (source, values | {"recording": recordings.get(str(values.get("recording_id"))), "is_supervision": True})
            for source, values in rows
        ]
    label_key, directories = options.label_column or "text", options.list_audio_directories(path.parent)
    clips = convert_items(rows, lambda row: _create_clip(row, label_key, directories), invalid_rows)
    return Manifest(clips, invalid_rows, label_key, "transcript" if label_key == "text" else None)


def _create_clip(row: Row, label_key: str, directories: Sequence[Path]) -> Clip:
    source, values = row
    if values.get("type") in ("MixedCut", "PaddingCut"):
        raise InvalidClipError(f"{source}: a {values['type']} is not one audio file; {FACTORY_ADVICE}")
    if values.get("is_supervision"):
        values = values | {"supervisions": [values | {"start": 0}]}
    try:
        cut = msgspec.convert(values, _Cut, strict=False)
        intervals = msgspec.convert(cut.supervisions, list[_Interval], strict=False)
    except msgspec.ValidationError as error:
        raise InvalidClipError(f"{source}: expected a Lhotse cut or supervision with a recording: {error}") from error
    if not (0 <= cut.start < math.inf and 0 <= cut.duration < math.inf):
        raise InvalidClipError(f"{source}: start is {cut.start} and duration is {cut.duration}; expected seconds")
    if any(item.start < -0.01 or item.start + item.duration > cut.duration + 0.01 for item in intervals):
        raise InvalidClipError(f"{source}: a supervision extends beyond the cut, so its label does not fit the audio")
    ordered = sorted(cut.supervisions, key=lambda supervision: float(supervision["start"]))
    labels = [supervision.get(label_key, (supervision.get("custom") or {}).get(label_key)) for supervision in ordered]
    texts = [parse_label("" if label is None else str(label), source) for label in labels or [None]]
    if label_key != "text" and len(set(texts)) > 1:
        raise InvalidClipError(f"{source}: the supervisions of the cut differ in {label_key}")
    clip = _apply_transforms(_select_source(cut, directories, source), cut.recording.transforms or [])
    label = " ".join(texts) if label_key == "text" else texts[0]
    return replace(select_range(clip, cut.start, cut.start + cut.duration), label=label)


def _select_source(cut: _Cut, directories: Sequence[Path], source: str) -> Clip:
    channels = cut.channel if isinstance(cut.channel, list) else [cut.channel]
    audio = next((item for item in cut.recording.sources if set(channels) <= set(item.channels)), None)
    if audio is None or audio.type not in ("file", "command"):
        raise InvalidClipError(f"{source}: no single local file has the channels {channels}; {FACTORY_ADVICE}")
    clip = parse_audio_location(audio.source + ("|" if audio.type == "command" else ""), directories, source)
    return replace(clip, channels=clip.channels or tuple(str(audio.channels.index(channel)) for channel in channels))


def _apply_transforms(clip: Clip, transforms: list[_Transform]) -> Clip:
    for transform in transforms:
        match transform.name, transform.kwargs:
            case "Speed", {"factor": float(factor) | int(factor)} if _SPEED_RANGE[0] <= factor <= _SPEED_RANGE[1]:
                clip = resample_clip(replace(clip, speed=clip.speed * factor), clip.sample_rate)
            case "Volume", {"factor": float(factor) | int(factor)}:
                clip = replace(clip, gain=clip.gain * factor)
            case "Resample", {"target_sampling_rate": int(rate)} if rate > 0:
                clip = resample_clip(clip, rate)
            case _:
                raise InvalidClipError(f"{clip.source}: the transform {transform.name} is unknown; {FACTORY_ADVICE}")
    return clip
