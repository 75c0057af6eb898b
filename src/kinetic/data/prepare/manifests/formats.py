"""Select the reader for a manifest file or a corpus directory."""

from pathlib import Path

from kinetic.data.prepare.clips import Manifest
from kinetic.data.prepare.manifests import corpora
from kinetic.data.prepare.manifests.documents import parse_json
from kinetic.data.prepare.manifests.kaldi import read_kaldi_directory
from kinetic.data.prepare.manifests.lhotse import convert_lhotse_rows, is_lhotse_row
from kinetic.data.prepare.manifests.parsing import ReadOptions, read_lines
from kinetic.data.prepare.manifests.rows import convert_rows
from kinetic.data.prepare.manifests.tables import parse_table
from kinetic.errors import DataError

# Kaldi and ESPnet; Hugging Face's AudioFolder and LJSpeech; Multilingual LibriSpeech.
DIRECTORY_MANIFESTS = ("wav.scp", "metadata.csv", "metadata.jsonl", "transcripts.txt")


def read_manifest(path: Path, options: ReadOptions) -> Manifest:
    if path.is_dir():
        return _read_directory(path, options)
    if path.name == "wav.scp":
        return read_kaldi_directory(path.parent, options)
    lines = read_lines(path, options.encoding)
    first_line = next(filter(None, map(str.strip, lines)), "")
    invalid_rows: list[str] = []
    if {".json", ".jsonl"} & {suffix.lower() for suffix in path.suffixes} or first_line.startswith("{"):
        rows = parse_json(path, lines, invalid_rows)
        if rows and is_lhotse_row(rows[0][1]):
            return convert_lhotse_rows(path, rows, invalid_rows, options)
    elif path.name == "transcripts.txt" and (path.parent / "audio").is_dir() and first_line[:1].isdecimal():
        rows = corpora.list_mls_rows(path, options.encoding)
    elif corpora.is_ljspeech_manifest(path, lines):
        rows = corpora.list_ljspeech_rows(path, lines)
    elif corpora.is_fairseq_manifest(lines):
        rows = corpora.list_fairseq_rows(path, lines, options)
    else:
        rows = parse_table(path, lines, invalid_rows)
    return convert_rows(path, rows, invalid_rows, options)


def _read_directory(directory: Path, options: ReadOptions) -> Manifest:
    for name in DIRECTORY_MANIFESTS:
        if (directory / name).is_file():
            return read_manifest(directory / name, options)
    # The depth is that of one LibriSpeech subset, so that its parent does not merge training and test subsets.
    if transcript_paths := sorted(directory.glob("*/*/[!.]*.trans.txt")):
        return convert_rows(directory, corpora.list_librispeech_rows(transcript_paths, options.encoding), [], options)
    raise DataError(
        f"{directory} has none of {', '.join(DIRECTORY_MANIFESTS)} and SPEAKER/CHAPTER/*.trans.txt; "
        "expected a Kaldi data directory with audio, one subset of a corpus, or a manifest file"
    )
