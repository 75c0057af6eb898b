"""Kaldi data directories: `wav.scp`, optional `segments`, and labels from `text` or a `utt2*` file."""

from pathlib import Path

from kinetic.data.clips import (
    Clip,
    Manifest,
    normalize_text,
    parse_label,
    parse_seconds,
    read_lines,
    resolve_audio_path,
)
from kinetic.errors import DataError

NON_LABEL_FILES = ("utt2dur", "utt2num_frames", "utt2num_samples", "utt2uniq")


def read_kaldi_directory(
    directory: Path, label_file: str | None, audio_directory: Path | None, encoding: str
) -> Manifest:
    if not (directory / "wav.scp").exists():
        raise DataError(f"{directory} has no wav.scp; expected a Kaldi data directory or a manifest file")
    recordings = _read_table(directory / "wav.scp", encoding)
    segments_path = directory / "segments"
    segments = _read_table(segments_path, encoding) if segments_path.exists() else None
    utterances = recordings if segments is None else segments
    label_path = directory / (label_file or _select_label_file(directory))
    labels = _read_table(label_path, encoding)
    for utterance_id, (source, _) in labels.items():
        if utterance_id not in utterances:
            table_name = "wav.scp" if segments is None else "segments"
            raise DataError(f"{source}: utterance {utterance_id!r} is not in {table_name}")

    # Kaldi resolves paths against the working directory, which in a recipe is two levels above data/train.
    directories = [audio_directory] if audio_directory else [directory, Path(), directory.absolute().parent.parent]
    clips = []
    for utterance_id, (source, value) in utterances.items():
        recording_id, start_seconds, end_seconds = (
            (utterance_id, 0.0, None) if segments is None else _parse_segment(value, source)
        )
        if recording_id not in recordings:
            raise DataError(f"{source}: recording {recording_id!r} is not in wav.scp")
        if utterance_id not in labels:
            raise DataError(f"{source}: utterance {utterance_id!r} is not in {label_path}")
        recording_source, audio = recordings[recording_id]
        audio_path = resolve_audio_path(audio, directories, recording_source)
        label_source, label = labels[utterance_id]
        clips.append(Clip(source, audio_path, parse_label(label, label_source), start_seconds, end_seconds))
    return Manifest(clips, "transcript" if label_path.name == "text" else "class")


def _read_table(path: Path, encoding: str) -> dict[str, tuple[str, str]]:
    """Return ("file:line", rest of the line) by the line's first field."""
    table: dict[str, tuple[str, str]] = {}
    for line_number, line in enumerate(read_lines(path, encoding), 1):
        if not (fields := line.strip().split(maxsplit=1)):
            continue
        source, key = f"{path}:{line_number}", normalize_text(fields[0])
        if len(fields) == 1:
            raise DataError(f"{source}: id {key!r} has no value")
        if key in table:
            raise DataError(f"{source}: id {key!r} is already defined at {table[key][0]}")
        table[key] = (source, fields[1])
    if not table:
        raise DataError(f"{path} is empty")
    return table


def _parse_segment(value: str, source: str) -> tuple[str, float, float | None]:
    fields = normalize_text(value).split()
    if len(fields) != 3:
        raise DataError(f"{source}: expected 4 fields (utterance, recording, start, end), found {len(fields) + 1}")
    recording_id, start, end = fields
    is_open_ended = end.rstrip("0").rstrip(".") == "-1"
    return (
        recording_id,
        parse_seconds(start, "the start", source),
        None if is_open_ended else parse_seconds(end, "the end", source),
    )


def _select_label_file(directory: Path) -> str:
    if (directory / "text").exists():
        return "text"
    names = sorted(path.name for path in directory.glob("utt2*") if path.name not in NON_LABEL_FILES)
    # Kaldi requires utt2spk in every directory, so it is the label only if there is no other candidate.
    names = [name for name in names if name != "utt2spk"] or names
    if len(names) != 1:
        raise DataError(f"{directory} has no text file and the utt2* label files {names}; set --label-column FILE")
    return names[0]
