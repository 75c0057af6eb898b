"""Interpret rows with named columns, from a table or from JSON, as clips."""

import math
import re
import statistics
import unicodedata
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path, PurePosixPath
from typing import Any

from kinetic.data.prepare.clips import Clip, InvalidClipError, LabelType, Manifest
from kinetic.data.prepare.manifests.locations import parse_audio_location, select_range
from kinetic.data.prepare.manifests.parsing import ReadOptions, convert_items, normalize_column, parse_label, parse_time
from kinetic.errors import DataError

AUDIO_COLUMNS = (
    *("audio_filepath", "audio_path", "audio", "path", "filepath", "file_path", "wav", "file", "filename"),
    *("file_name", "wav_filename", "wav_path", "wav_file", "audio_file", "audio_filename"),
)
LABEL_COLUMNS: dict[str, LabelType | None] = {
    "label": None,
    "frame_labels": "frames",
    **dict.fromkeys(("text", "transcript", "transcription", "sentence"), "transcript"),
}
# These are the labels only in a manifest that has none of LABEL_COLUMNS.
OTHER_TRANSCRIPT_COLUMNS = ("txt", "wrd", "words", "normalized_text", "raw_text", "tgt_text", "text_tn")
CHANNEL_COLUMNS = ("channel", "channel_id", "channel_index", "channel_selector", "chan")
OTHER_SPLIT_COLUMNS = ("set", "subset", "partition")  # used only if they name splits
SPLIT_VALUES = {
    **dict.fromkeys(("train", "training"), "train"),
    **dict.fromkeys(("validation", "valid", "val", "dev", "devel", "development"), "validation"),
    **dict.fromkeys(("test", "testing", "eval", "evaluation", "heldout", "holdout"), "test"),
}
_MIXED_SPLIT = "mixed"
_NEGATIONS = ("not", "non", "without", "minus", "except", "excl", "exclude", "excluding")
_TIME_COLUMN = re.compile(
    r"(?:(?:seg|segment|utt|utterance|clip|audio)_?)?"
    r"(?:(?P<start>offset|start|begin|onset)|(?P<end>end|stop)|(?P<duration>duration|dur))(?:_?time)?"
    r"(?:_?(?:(?P<seconds>s|secs?|seconds?)|(?P<milliseconds>ms|msec|milliseconds)|(?P<samples>samples?)))?"
)

Row = tuple[str, dict[str, Any]]  # ("manifest:line", values by normalized column name)


def convert_rows(path: Path, rows: Sequence[Row], invalid_rows: list[str], options: ReadOptions) -> Manifest:
    if not rows:
        raise DataError("\n".join([*invalid_rows[:10], f"{path} lists no clips"]))
    columns = list(dict.fromkeys(column for _, values in rows for column in values))
    label_column = _select_label_column(path, columns, options.label_column)
    directories = options.list_audio_directories(path.parent, path.parent / "clips")  # Common Voice has clips/
    time_columns = _find_time_columns(path, columns, rows)
    split_column = _select_split_column(columns, rows)
    if path.stem == "metadata" and "file_name" in columns and split_column not in columns:
        rows = _add_path_splits(rows)
    create_clip = partial(_create_clip, label_column, split_column, time_columns, directories)
    clips = _resolve_mixed_splits(convert_items(rows, create_clip, invalid_rows), rows, split_column)
    label_type = "transcript" if label_column in OTHER_TRANSCRIPT_COLUMNS else LABEL_COLUMNS.get(label_column)
    if label_type is None and isinstance(rows[0][1].get(label_column), list):
        label_type = "frames"
    return Manifest(clips, invalid_rows, label_column, label_type)


def _select_label_column(path: Path, columns: list[str], label_column: str | None) -> str:
    expected = [normalize_column(label_column)] if label_column else list(LABEL_COLUMNS)
    matches = [column for column in expected if column in columns]
    if not matches and not label_column:
        matches = [column for column in OTHER_TRANSCRIPT_COLUMNS if column in columns]
    if len(matches) > 1:
        raise DataError(f"{path} has the label columns {matches}; select one with --label-column")
    if not matches:
        raise DataError(f"{path} has no label column among {expected}; select one of {columns} with --label-column")
    return matches[0]


def parse_split(value: object) -> str | None:
    """Any word of a name such as clean-test gives its split, except a negated one, as in train_without_dev.

    Kaldi's train_dev is held out. Any other name with a training and a held-out word gives `_MIXED_SPLIT`.
    """
    text = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", unicodedata.normalize("NFKC", str(value))).lower()
    text = re.sub(r"(?<![a-z])(held|hold)[-_. ]out", r"\1out", re.sub(r"^train[-_. ]dev(?![a-z])", "dev", text))
    text = re.sub(r"(?<![a-z])(dev|devel|development)[-_. ]test(set|ing)?(?![a-z])", "dev", text)  # LDC's dev-test
    splits, is_negated = list[str](), False
    for word in re.findall(r"[a-z]+", text.replace("w/o", "without")):
        if split := SPLIT_VALUES.get(word.removesuffix("set")):
            splits += [] if is_negated else [split]
        elif word not in ("and", "or"):
            is_negated = word in _NEGATIONS or (word in ("no", "wo") and bool(splits))  # or else a language code
    if "train" in splits and len(set(splits)) > 1:
        return _MIXED_SPLIT
    return "test" if "test" in splits else next(iter(splits), None)  # cv-valid-test is a test split


def _resolve_mixed_splits(clips: list[Clip], rows: Sequence[Row], column: str) -> list[Clip]:
    """A name such as train_val is the training split if there is no other. Otherwise it may be held out."""
    mixed_clip = next((clip for clip in clips if clip.split == _MIXED_SPLIT), None)
    if mixed_clip and any(clip.split == "train" for clip in clips):
        raise DataError(
            f"{mixed_clip.source}: {column} is {dict(rows)[mixed_clip.source][column]!r}, which names both the "
            "training split and a held-out one; write train, validation or test"
        )
    return [replace(clip, split="train") if clip.split == _MIXED_SPLIT else clip for clip in clips]


def _add_path_splits(rows: Sequence[Row]) -> Sequence[Row]:
    """An AudioFolder names its splits by directories, or else in every file's name.

    A single such name may be a class, as `train` is in AudioSet.
    """
    paths = [PurePosixPath(str(values.get("file_name"))) for _, values in rows]
    directory_names = [next(filter(parse_split, path.parts[:-1]), "") for path in paths]
    file_names = [path.stem for path in paths] if all(parse_split(path.stem) for path in paths) else []
    for names in (directory_names, file_names):
        if len(set(map(parse_split, filter(None, names)))) > 1:
            pairs = zip(rows, names, strict=True)
            return [(source, values | {"split": name} if name else values) for (source, values), name in pairs]
    return rows


def _select_split_column(columns: list[str], rows: Sequence[Row]) -> str:
    if "split" not in columns:
        for column in OTHER_SPLIT_COLUMNS:
            if column in columns and any(parse_split(values.get(column)) for _, values in rows):
                return column
    return "split"


def _get_text(row: Row, columns: Iterable[str]) -> str:
    """Return the first non-empty value among `columns`; a list is joined with spaces."""
    source, values = row
    for column in columns:
        if (value := values.get(column)) is None:
            continue
        if isinstance(value, list):
            if not all(isinstance(item, str | int | float) and len(str(item).split()) == 1 for item in value):
                raise InvalidClipError(f"{source}: each item of {column} must be a number or a string without spaces")
            value = " ".join(map(str, value))
        if isinstance(value, dict):
            raise InvalidClipError(f"{source}: {column} is a JSON object; expected a string or a number")
        if isinstance(value, float) and math.isnan(value):
            raise InvalidClipError(f"{source}: {column} is NaN")
        if text := str(value).strip():
            return text
    return ""


@dataclass(frozen=True, slots=True)
class _TimeColumn:
    name: str
    unit: str | None  # "seconds", "milliseconds" or "samples"; None if the name has none, which means seconds

    def read_time(self, row: Row, description: str) -> float | None:
        """Return samples, or else seconds."""
        if not (text := _get_text(row, [self.name])):
            return None
        if self.unit in ("samples", "milliseconds") and re.fullmatch(r"[1-9][0-9]{0,2}\.[0-9]{3}", text):
            raise InvalidClipError(f"{row[0]}: {self.name} is {text!r} {self.unit}; remove any thousands separator")
        return parse_time(text, description, row[0]) / (1000 if self.unit == "milliseconds" else 1)


def _find_time_columns(path: Path, columns: list[str], rows: Sequence[Row]) -> dict[str, list[_TimeColumn]]:
    """Return the columns for `start`, `end` and `duration`. Columns in seconds come first."""
    result: dict[str, list[_TimeColumn]] = {"start": [], "end": [], "duration": []}
    for match in filter(None, map(_TIME_COLUMN.fullmatch, columns)):
        if all(values.get(match.string) is None for _, values in rows):  # NeMo's tools write `"offset": null`
            continue
        role, *units = (name for name, text in match.groupdict().items() if text)
        if match["start"] == "offset" and any(column.startswith("onset") for column in columns):
            role = "end"  # as in sound event annotations
        result[role].append(_TimeColumn(match.string, units[0] if units else None))
    for candidates in result.values():
        candidates.sort(key=lambda column: column.unit == "samples")
    if all(result.values()) and result["start"][0].unit is None and result["end"][0].unit is None:
        unit = _infer_unit(path, rows, *(candidates[0] for candidates in result.values()))
        for role in ("start", "end"):
            result[role][0] = replace(result[role][0], unit=unit)
    return result


def _infer_unit(
    path: Path, rows: Sequence[Row], start: _TimeColumn, end: _TimeColumn, duration: _TimeColumn
) -> str | None:
    """Return the unit of `start` and `end`, from the ratio of their difference to the duration in seconds."""
    ratios = []
    for row in rows if duration.unit != "samples" else ():
        with suppress(InvalidClipError):  # reported when the row is converted
            first, last, seconds = (column.read_time(row, column.name) for column in (start, end, duration))
            if first is not None and last and seconds:
                ratios.append((last - first) / seconds)
    ratio = statistics.median(ratios) if ratios else 1.0
    if ratio < 10:
        return None
    if 980 < ratio < 1020:
        return "milliseconds"
    # In SpeechBrain's `start` and `stop`, the duration may be that of the whole recording.
    if ratio > 7000 or (start.name, end.name) == ("start", "stop"):
        return "samples"
    raise DataError(
        f"{path}: {end.name} minus {start.name} is about {ratio:.0f} times {duration.name}, so their unit is unknown; "
        "name the columns start_seconds and end_seconds, start_ms and end_ms, or start_sample and end_sample"
    )


def _apply_time_range(clip: Clip, row: Row, columns: dict[str, list[_TimeColumn]]) -> Clip:
    source, values = row
    times: dict[str, float] = {}
    is_in_samples: dict[str, bool] = {}
    for role, candidates in columns.items():
        # NeMo cuts a clip at its duration. Elsewhere, a duration without a start is descriptive and often rounded.
        if role == "duration" and ("end" in times or not ("start" in times or "audio_filepath" in values)):
            continue
        for column in candidates:
            if (value := column.read_time(row, f"the {role}")) is not None:
                times[role], is_in_samples[role] = value, column.unit == "samples"
                break
    has_empty_start = "start" not in times and any(
        values.get(column.name, 0) in ("", None) for column in columns["start"]
    )
    if has_empty_start and _get_text(row, [column.name for column in columns["end"] + columns["duration"]]):
        raise InvalidClipError(f"{source}: the start is empty, but the row has an end or a duration; write 0 for zero")
    start = times.get("start", 0.0)
    end = times.get("end", start + times.get("duration", math.inf))
    if not times and (clip.start, clip.end, clip.speed) == (0, math.inf, 1):
        for column in (item for item in columns["duration"] if item.unit != "samples"):
            with suppress(DataError):
                clip = replace(clip, stated_seconds=column.read_time(row, "the duration") or 0.0)
    if not any(is_in_samples.values()):
        return select_range(clip, start, end)
    if not all(is_in_samples.values()) or (clip.start, clip.end, clip.speed) != (0, math.inf, 1):
        raise InvalidClipError(f"{source}: the row mixes sample indices with times in seconds")
    return replace(clip, start=start, end=end, time_unit="samples")


def _create_clip(
    label_column: str,
    split_column: str,
    time_columns: dict[str, list[_TimeColumn]],
    directories: Sequence[Path],
    row: Row,
) -> Clip:
    source, values = row
    if not (audio := _get_text(row, AUDIO_COLUMNS)):
        raise InvalidClipError(f"{source}: the audio path is missing; expected one of {', '.join(AUDIO_COLUMNS)}")
    clip = parse_audio_location(audio, directories, source)
    label = parse_label(_get_text(row, [label_column]), source)
    split = None
    if split_column in values and (split := parse_split(split_text := _get_text(row, [split_column]))) is None:
        raise InvalidClipError(f"{source}: {split_column} is {split_text!r}; expected train, validation or test")
    names = re.findall(r"[^\s,\[\]]+", _get_text(row, CHANNEL_COLUMNS).lower())
    channels = tuple(name.removesuffix(".0") for name in names if name not in ("average", "mono", "stereo", "both"))
    return _apply_time_range(
        replace(clip, label=label, split=split, channels=clip.channels or channels), row, time_columns
    )
