"""Manifests with one row for each clip: CSV, TSV (including Common Voice) and JSON Lines (including NeMo)."""

import csv
import json
import math
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from kinetic.data.clips import (
    Clip,
    LabelType,
    Manifest,
    normalize_text,
    parse_label,
    parse_seconds,
    read_lines,
    resolve_audio_path,
)
from kinetic.data.kaldi import read_kaldi_directory
from kinetic.errors import DataError

AUDIO_COLUMNS = (
    "audio_filepath",
    "audio_path",
    "audio",
    "path",
    "filepath",
    "file_path",
    "wav",
    "file",
    "filename",
    "file_name",
)
LABEL_COLUMNS: dict[str, LabelType] = {
    "label": "class",
    "frame_labels": "frames",
    "text": "transcript",
    "transcript": "transcript",
    "transcription": "transcript",
    "sentence": "transcript",
}
START_COLUMNS = ("offset", "start", "start_time")
END_COLUMNS = ("end", "end_time", "stop")
SPLIT_VALUES = {
    "train": "train",
    "training": "train",
    "validation": "validation",
    "valid": "validation",
    "val": "validation",
    "dev": "validation",
    "test": "test",
}
DELIMITERS = ",\t;|"
HEADER_SEARCH_LINES = 20

Row = tuple[str, dict[str, Any]]  # ("manifest:line", values by column)


def read_manifest(path: Path, *, label_column: str | None, audio_directory: Path | None, encoding: str) -> Manifest:
    if path.is_dir() or path.name == "wav.scp":
        return read_kaldi_directory(path if path.is_dir() else path.parent, label_column, audio_directory, encoding)
    lines = read_lines(path, encoding)
    first_line = next((line for line in lines if line.strip()), "").lstrip()
    is_json = path.suffix.lower() in (".json", ".jsonl") or first_line.startswith("{")
    rows = list(_parse_json_lines(path, lines) if is_json else _parse_table(path, lines))
    if not rows:
        raise DataError(f"{path} lists no clips")
    columns = list(dict.fromkeys(column for _, values in rows for column in values))
    label_column = _select_label_column(path, columns, label_column)
    # Common Voice keeps its audio in clips/, and NeMo also resolves paths against the working directory.
    directories = [audio_directory] if audio_directory else [path.parent, path.parent / "clips", Path()]
    clips = [_create_clip(row, label_column, directories) for row in rows]
    is_list = isinstance(rows[0][1][label_column], list)
    return Manifest(clips, "frames" if is_list else LABEL_COLUMNS.get(label_column, "class"))


def _normalize_column(name: str) -> str:
    return normalize_text(name).lower().replace(" ", "_").replace("-", "_")


def _select_label_column(path: Path, columns: list[str], label_column: str | None) -> str:
    expected = [_normalize_column(label_column)] if label_column else list(LABEL_COLUMNS)
    matches = [column for column in expected if column in columns]
    if len(matches) > 1:
        raise DataError(f"{path} has the label columns {matches}; select one with --label-column")
    if not matches:
        raise DataError(f"{path} has no label column among {expected}; select one of {columns} with --label-column")
    return matches[0]


def _parse_json_lines(path: Path, lines: list[str]) -> Iterator[Row]:
    for line_number, line in enumerate(lines, 1):
        if not line.strip():
            continue
        source = f"{path}:{line_number}"
        try:
            values = json.loads(line)
        except (ValueError, RecursionError) as error:
            raise DataError(f"{source}: expected one JSON object on each line ({error})") from error
        if not isinstance(values, dict):
            raise DataError(f"{source}: expected one JSON object on each line, found {type(values).__name__}")
        yield source, {_normalize_column(key): value for key, value in values.items()}


def _find_header(path: Path, lines: list[str]) -> tuple[int, str, list[str]]:
    """Return the index, the delimiter and the columns of the first line that names an audio column and another."""
    for index, line in enumerate(lines[:HEADER_SEARCH_LINES]):
        for delimiter in DELIMITERS:
            cells = next(csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True))
            columns = [_normalize_column(cell) for cell in cells]
            if sum(map(bool, columns)) > 1 and any(column in AUDIO_COLUMNS for column in columns):
                return index, delimiter, columns
    raise DataError(
        f"{path} has no header row that names a label column and an audio column ({', '.join(AUDIO_COLUMNS)})"
    )


def _split_common_voice_line(line: str) -> list[str]:
    """Common Voice sentences may have unescaped, unbalanced quotation marks, so only a well-formed cell is unquoted."""
    cells = line.rstrip("\n").split("\t")
    return [cell[1:-1].replace('""', '"') if re.fullmatch(r'"([^"]|"")*"', cell) else cell for cell in cells]


def _split_cells(path: Path, lines: list[str], start: int, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    trimmed_lines = (line.rstrip(" \n") + "\n" for line in lines[start:])
    reader = csv.reader(trimmed_lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = start + 1
    try:
        for cells in reader:
            yield line_number, cells
            line_number = start + reader.line_num + 1
    except csv.Error as error:
        raise DataError(f"{path}:{line_number}: the row is malformed ({error}); check its quotation marks") from error


def _parse_table(path: Path, lines: list[str]) -> Iterator[Row]:
    if not any(line.strip() for line in lines):
        return
    header_index, delimiter, columns = _find_header(path, lines)
    if duplicates := sorted({column for column in columns if column and columns.count(column) > 1}):
        raise DataError(f"{path}:{header_index + 1}: the header repeats the columns {duplicates}")
    column_count = max(index for index, column in enumerate(columns) if column) + 1
    numbered_cells: Iterable[tuple[int, list[str]]]
    if delimiter == "\t" and "client_id" in columns:
        numbered_cells = enumerate(map(_split_common_voice_line, lines[header_index + 1 :]), header_index + 2)
    else:
        numbered_cells = _split_cells(path, lines, header_index + 1, delimiter)
    for line_number, cells in numbered_cells:
        cells = [cell.strip() for cell in cells]
        if any(cells[column_count:]):
            raise DataError(
                f"{path}:{line_number}: the row has more cells than the header's {column_count}; "
                f"put quotation marks around a value that contains {delimiter!r}"
            )
        is_repeated_header = len(cells) == len(columns) and all(
            _normalize_column(cell) == column for cell, column in zip(cells, columns, strict=True)
        )
        if any(cells) and not is_repeated_header:
            cells += [""] * (len(columns) - len(cells))
            yield f"{path}:{line_number}", {name: cell for name, cell in zip(columns, cells, strict=False) if name}


def _get_text(row: Row, columns: Iterable[str]) -> str:
    """Return the first non-empty value among `columns`; a list is joined with spaces."""
    source, values = row
    for column in columns:
        if (value := values.get(column)) is None:
            continue
        if isinstance(value, list):
            if not all(isinstance(item, str | int | float) and len(str(item).split()) == 1 for item in value):
                raise DataError(f"{source}: each item of {column} must be a number or a string without spaces")
            value = " ".join(map(str, value))
        if isinstance(value, dict):
            raise DataError(f"{source}: {column} is a JSON object; expected a string or a number")
        if isinstance(value, float) and math.isnan(value):
            raise DataError(f"{source}: {column} is NaN")
        if text := str(value).strip():
            return text
    return ""


def _parse_time_range(row: Row) -> tuple[float, float | None]:
    source, values = row
    start, end, duration = (_get_text(row, columns) for columns in (START_COLUMNS, END_COLUMNS, ["duration"]))
    if not start and (end or duration) and any(values.get(column) == "" for column in START_COLUMNS):
        raise DataError(f"{source}: the start is empty, but the row has an end or a duration; write 0 if it is zero")
    start_seconds = parse_seconds(start or "0", "the start", source)
    if end:
        return start_seconds, parse_seconds(end, "the end", source)
    # NeMo cuts a clip at its duration. Elsewhere, a duration without a start is descriptive and often rounded.
    if duration and (start or "audio_filepath" in values):
        return start_seconds, start_seconds + parse_seconds(duration, "duration", source)
    return start_seconds, None


def _create_clip(row: Row, label_column: str, directories: Sequence[Path]) -> Clip:
    source, values = row
    if not (audio := _get_text(row, AUDIO_COLUMNS)):
        raise DataError(f"{source}: the audio path is missing; expected one of {', '.join(AUDIO_COLUMNS)}")
    audio_path = resolve_audio_path(audio, directories, source)
    label = parse_label(_get_text(row, [label_column]), source)
    start_seconds, end_seconds = _parse_time_range(row)
    split = None
    if "split" in values:
        split_text = _get_text(row, ["split"])
        if (split := SPLIT_VALUES.get(split_text.lower())) is None:
            raise DataError(f"{source}: split is {split_text!r}; expected train, validation or test")
    return Clip(source, audio_path, label, start_seconds, end_seconds, split)
