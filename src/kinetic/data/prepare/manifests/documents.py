"""Split JSON Lines files and JSON documents into rows."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from kinetic.data.prepare.manifests.parsing import normalize_column
from kinetic.data.prepare.manifests.rows import (
    AUDIO_COLUMNS,
    CHANNEL_COLUMNS,
    LABEL_COLUMNS,
    OTHER_SPLIT_COLUMNS,
    OTHER_TRANSCRIPT_COLUMNS,
    Row,
    parse_split,
)
from kinetic.errors import DataError

# GigaSpeech and WenetSpeech list recordings under `audios`, and the clips of each under `segments`.
CLIP_LIST_KEYS = ("audios", "segments", "data", "clips", "utterances", "items")
_RECORDING_COLUMNS = (*AUDIO_COLUMNS, *CHANNEL_COLUMNS, "split", *OTHER_SPLIT_COLUMNS)  # they apply to its segments


def parse_json(path: Path, lines: list[str], invalid_rows: list[str]) -> list[Row]:
    """An item of a document is named by its keys, as in `train.json[3]`, because `json` reports no line numbers."""
    try:
        document = json.loads("".join(lines))
    except (ValueError, RecursionError) as error:
        rows = list(_parse_json_lines(path, lines, invalid_rows))
        if len(rows) < len(invalid_rows):
            raise DataError(f"{path} is neither JSON ({error}) nor JSON Lines: {invalid_rows[0]}") from error
        return rows
    return list(_list_rows(f"{path}:1" if _is_clip(document) else str(path), document, {}, invalid_rows))


def _parse_json_lines(path: Path, lines: list[str], invalid_rows: list[str]) -> Iterator[Row]:
    for line_number, line in enumerate(lines, 1):
        if line.strip():
            source = f"{path}:{line_number}"
            try:
                value = json.loads(line.lstrip("\ufeff"))
            except (ValueError, RecursionError) as error:
                invalid_rows.append(f"{source}: expected one JSON object on each line ({error})")
            else:
                yield from _list_rows(source, value, {}, invalid_rows)


def _is_clip(value: Any) -> bool:
    return isinstance(value, dict) and not all(isinstance(item, dict) for item in value.values())


def _is_group(value: Any) -> bool:
    """The key of a group of clips may name their split. The key of a clip or a recording is its id."""
    return not isinstance(value, dict) or set(AUDIO_COLUMNS).isdisjoint(map(normalize_column, value))


def _list_rows(source: str, value: Any, inherited: dict[str, Any], invalid_rows: list[str]) -> Iterator[Row]:
    if isinstance(value, list) or (isinstance(value, dict) and not _is_clip(value)):  # SpeechBrain has clips by id
        for key, item in enumerate(value) if isinstance(value, list) else value.items():
            group = {"split": key} if parse_split(key) and _is_group(item) else {}
            yield from _list_rows(f"{source}[{key!r}]", item, inherited | group, invalid_rows)
        return
    if not isinstance(value, dict):
        invalid_rows.append(f"{source}: expected one JSON object for each clip, found {type(value).__name__}")
        return
    values = _flatten_audio({normalize_column(key): item for key, item in value.items()})
    if isinstance(subsets := values.get("subsets"), list):  # GigaSpeech and WenetSpeech
        values["split"] = next((name for name in ("dev", "test") if name in str(subsets).lower()), "train")
    list_key = next((key for key in CLIP_LIST_KEYS if isinstance(values.get(key), list)), None)
    # A row with its own label is one clip, and its segments are only an alignment.
    if list_key is None or values.keys() & {*LABEL_COLUMNS, *OTHER_TRANSCRIPT_COLUMNS}:
        yield source, inherited | values
    else:
        shared = {name: item for name, item in values.items() if name in _RECORDING_COLUMNS}
        yield from _list_rows(f"{source}[{list_key!r}]", values[list_key], inherited | shared, invalid_rows)


def _flatten_audio(values: dict[str, Any]) -> dict[str, Any]:
    """Hugging Face writes `"audio": {"path": ...}`, and SpeechBrain `"wav": {"file": ..., "start": SAMPLE, ...}`."""
    for column in AUDIO_COLUMNS:
        if isinstance(audio := values.get(column), dict):
            values[column] = audio.get("path") or audio.get("file")
            values |= {f"{key}_sample": audio[key] for key in ("start", "stop") if key in audio}
    return values
