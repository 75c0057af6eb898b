"""Kaldi data directories: `wav.scp`, optional `segments`, and labels from `text` or a `utt2*` file."""

import math
from dataclasses import replace
from functools import cache
from pathlib import Path

from kinetic.data.prepare.clips import Clip, InvalidClipError, Manifest
from kinetic.data.prepare.manifests.locations import parse_audio_location, select_range
from kinetic.data.prepare.manifests.parsing import (
    ReadOptions,
    convert_items,
    normalize_text,
    parse_label,
    parse_time,
    read_lines,
)
from kinetic.errors import DataError

NON_LABEL_FILES = ("utt2dur", "utt2num_frames", "utt2num_samples", "utt2uniq")

Table = dict[str, tuple[str, str]]  # ("file:line", rest of the line) by the line's first field


def read_kaldi_directory(directory: Path, options: ReadOptions) -> Manifest:
    recordings = read_table(directory / "wav.scp", options.encoding)
    segments = _read_optional_table(directory / "segments", options.encoding)
    sides = _read_optional_table(directory / "reco2file_and_channel", options.encoding)
    utterances = segments or recordings
    label_path = directory / (options.label_column or _select_label_file(directory))
    labels = read_table(label_path, options.encoding)
    # In a recipe, paths are relative to the directory two levels above data/train.
    directories = options.list_audio_directories(directory, Path(), directory.absolute().parent.parent)

    @cache
    def read_recording(recording_id: str) -> Clip:
        source, location = recordings[recording_id]
        clip = parse_audio_location(location, directories, source)
        if recording_id in sides and not clip.channels and not location.endswith("|"):
            side = sides[recording_id][1].lower().split()[-1:]
            return replace(clip, channels=tuple({"1": "a", "2": "b"}.get(name, name) for name in side))
        return clip

    def create_clip(utterance_id: str) -> Clip:
        source, value = utterances[utterance_id]
        recording_id, *fields = _split_segment(value, source) if segments else [utterance_id]
        if recording_id not in recordings:
            raise InvalidClipError(f"{source}: recording {recording_id!r} is not in wav.scp")
        if utterance_id not in labels:
            raise InvalidClipError(f"{source}: utterance {utterance_id!r} is not in {label_path}")
        label_source, label = labels[utterance_id]
        clip = replace(read_recording(recording_id), source=source, label=parse_label(label, label_source))
        return _select_segment(clip, *fields) if fields else clip

    invalid_rows = [
        f"{source}: utterance {utterance_id!r} is not in {'segments' if segments else 'wav.scp'}"
        for utterance_id, (source, _) in labels.items()
        if utterance_id not in utterances
    ]
    clips = convert_items(utterances, create_clip, invalid_rows)
    return Manifest(clips, invalid_rows, label_path.name, "transcript" if label_path.name.startswith("text") else None)


def read_table(path: Path, encoding: str) -> Table:
    table: Table = {}
    for line_number, line in enumerate(read_lines(path, encoding), 1):
        if not (fields := line.strip().split(maxsplit=1)):
            continue
        source, key, value = f"{path}:{line_number}", normalize_text(fields[0]), "".join(fields[1:])
        if table.setdefault(key, (source, value))[1] != value:
            raise DataError(f"{source}: id {key!r} is already defined at {table[key][0]}")
    if not table:
        raise DataError(f"{path} is empty")
    return table


def _read_optional_table(path: Path, encoding: str) -> Table:
    return read_table(path, encoding) if path.exists() else {}


def _split_segment(value: str, source: str) -> list[str]:
    fields = normalize_text(value).split()
    if len(fields) not in (3, 4):
        raise InvalidClipError(
            f"{source}: expected 4 fields (utterance, recording, start, end) and an optional channel, "
            f"found {len(fields) + 1}"
        )
    return fields


def _select_segment(clip: Clip, start: str, end: str, channel: str = "") -> Clip:
    is_open_ended = end.partition(".")[0] == "-1"
    end_seconds = math.inf if is_open_ended else parse_time(end, "the end", clip.source)
    clip = select_range(clip, parse_time(start, "the start", clip.source), end_seconds)
    return replace(clip, channels=(channel.lower(),)) if channel and not clip.channels else clip


def _select_label_file(directory: Path) -> str:
    if (directory / "text").exists():
        return "text"
    names = sorted(path.name for path in directory.glob("utt2*") if path.name not in NON_LABEL_FILES)
    # Kaldi requires utt2spk in every directory, so it is the label only if there is no other candidate.
    names = [name for name in names if name != "utt2spk"] or names
    if len(names) != 1:
        raise DataError(f"{directory} has no text file and the utt2* label files {names}; set --label-column FILE")
    return names[0]
