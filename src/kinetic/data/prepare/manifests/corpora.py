"""Layouts without a header row: LibriSpeech, Multilingual LibriSpeech, LJSpeech and fairseq."""

import re
from collections.abc import Sequence
from pathlib import Path

from kinetic.data.prepare.manifests.kaldi import read_table
from kinetic.data.prepare.manifests.parsing import ReadOptions, read_lines
from kinetic.data.prepare.manifests.rows import Row
from kinetic.errors import DataError


def list_librispeech_rows(transcript_paths: Sequence[Path], encoding: str) -> list[Row]:
    return [
        (source, {"audio": str(path.absolute().with_name(f"{key}.flac")), "text": text})
        for path in transcript_paths
        for key, (source, text) in read_table(path, encoding).items()
    ]


def list_mls_rows(path: Path, encoding: str) -> list[Row]:
    """The audio of SPEAKER_BOOK_INDEX is audio/SPEAKER/BOOK/SPEAKER_BOOK_INDEX, as FLAC or Opus."""
    suffix = ".opus" if any(path.parent.glob("audio/*/*/*.opus")) else ".flac"
    return [
        (source, {"audio": "/".join(["audio", *key.split("_")[:2], key + suffix]), "text": text})
        for key, (source, text) in read_table(path, encoding).items()
    ]


def is_ljspeech_manifest(path: Path, lines: list[str]) -> bool:
    clip_id, delimiter, _ = next(filter(str.strip, lines), "").partition("|")
    return bool(delimiter) and f"{clip_id}.wav" in (item.name for item in path.parent.glob("wavs/*"))


def list_ljspeech_rows(path: Path, lines: list[str]) -> list[Row]:
    """A line is ID|TEXT or ID|TEXT|NORMALIZED_TEXT."""
    cells_by_line = {number: line.strip().split("|") for number, line in enumerate(lines, 1) if line.strip()}
    return [
        (f"{path}:{number}", {"audio": f"wavs/{clip_id}.wav", "text": next(filter(None, reversed(texts)), "")})
        for number, (clip_id, *texts) in cells_by_line.items()
    ]


def is_fairseq_manifest(lines: list[str]) -> bool:
    """The first line is the audio directory, and each other line has a file and its sample count."""
    return len(lines) > 1 and "\t" not in lines[0].strip() and bool(re.fullmatch(r"[^\t]+\t[0-9]+\s*", lines[1]))


def list_fairseq_rows(path: Path, lines: list[str], options: ReadOptions) -> list[Row]:
    """The labels are the lines of the file beside `path` whose suffix is `label_column`, or else `wrd`."""
    suffix = options.label_column or "wrd"
    label_path = path.with_suffix(f".{Path(suffix).name}")
    labels = read_lines(label_path, options.encoding)
    entries = [(number, line.split("\t")[0]) for number, line in enumerate(lines[1:], 2) if line.strip()]
    if len(labels) < len(entries) or any(map(str.strip, labels[len(entries) :])):
        raise DataError(f"{label_path} has {len(labels)} lines, but {path} lists {len(entries)} clips")
    root = Path() if options.audio_directory else Path(lines[0].strip())
    return [
        (f"{path}:{number}", {"audio": str(root / name), suffix: label})
        for (number, name), label in zip(entries, labels, strict=False)
    ]
