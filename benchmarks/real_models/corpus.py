"""Noisy strings of digits, composed from the Free Spoken Digit Dataset.

A model solves the clean single digits almost perfectly, so its loss depends on a few clips and varies severalfold
between seeds. Strings with noise keep the loss away from zero. No recording is in two splits.
"""

import io
import json
import string
import tarfile
from collections import defaultdict
from pathlib import Path
from typing import Literal

import numpy as np
import soundfile
import soxr

from examples.spoken_digits.write_manifests import DIGIT_WORDS

SAMPLE_RATE = 8000
UTTERANCE_SAMPLES_MAX = 12_800
SPLIT_TAKES = {"test": range(5), "validation": range(5, 10), "train": range(10, 50)}

Recording = tuple[str, np.ndarray]  # the word and its samples
UtteranceKind = Literal["digit", "string", "padded_string"]
WORD_COUNT_BOUNDS = {"digit": (1, 2), "string": (2, 4), "padded_string": (2, 6)}  # the upper bound is exclusive


def read_recordings(archive_path: Path, takes: range) -> list[list[Recording]]:
    """Return each speaker's recordings, scaled to unit power."""
    speakers = defaultdict(dict)
    with tarfile.open(archive_path) as archive:
        for member in archive:
            if not member.name.endswith(".wav"):
                continue
            digit, speaker, take = Path(member.name).stem.split("_")
            if int(take) in takes:
                samples, _ = soundfile.read(io.BytesIO(archive.extractfile(member).read()), dtype="float32")
                speakers[speaker][digit, take] = DIGIT_WORDS[int(digit)], samples / samples.std()
    return [[items[key] for key in sorted(items)] for _, items in sorted(speakers.items())]


def compose_utterance(
    recordings: list[Recording], generator: np.random.Generator, kind: UtteranceKind
) -> tuple[str, np.ndarray]:
    """Join recordings at 0.9 to 1.1 times their speed, and add white noise 0 to 20 dB below them.

    In a padded string they fill at least 90% of the longest duration, and noise fills the rest. The transcript of a
    single digit is one letter, which stands for its class.
    """
    is_padded = kind == "padded_string"
    while True:
        chosen = [
            recordings[index]
            for index in generator.choice(len(recordings), generator.integers(*WORD_COUNT_BOUNDS[kind]))
        ]
        parts = [(samples, generator.integers(0, SAMPLE_RATE // 20, 2)) for _, samples in chosen]
        speed = generator.uniform(0.9, 1.1)
        length = round(sum(len(samples) + sum(padding) for samples, padding in parts) / speed)
        if (0.9 * UTTERANCE_SAMPLES_MAX if is_padded else 0) <= length <= UTTERANCE_SAMPLES_MAX:
            break
    samples = soxr.resample(np.concatenate([np.pad(*part) for part in parts]), SAMPLE_RATE * speed, SAMPLE_RATE)[
        :length
    ]
    if is_padded:
        samples = np.pad(samples, (0, UTTERANCE_SAMPLES_MAX - len(samples)))
    samples = samples + generator.normal(0, 10 ** (-generator.uniform(0, 20) / 20), len(samples))
    text = " ".join(word for word, _ in chosen)
    return string.ascii_uppercase[DIGIT_WORDS.index(text)] if kind == "digit" else text, 0.5 * samples / np.abs(
        samples
    ).max()


def write_corpus(
    archive_path: Path, directory: Path, utterance_counts: dict[str, int], kind: UtteranceKind
) -> list[dict[str, str]]:
    """Write WAV files to `directory` and return their manifest rows. A larger count only appends utterances."""
    rows = []
    for split_index, (split, takes) in enumerate(SPLIT_TAKES.items()):
        speakers, generator = read_recordings(archive_path, takes), np.random.default_rng(split_index)
        for index in range(utterance_counts[split]):
            text, samples = compose_utterance(speakers[index % len(speakers)], generator, kind)
            rows.append({"audio": f"{split}-{index}.wav", "text": text, "split": split})
            soundfile.write(directory / rows[-1]["audio"], samples, SAMPLE_RATE)
    return rows


def write_manifest(path: Path, rows: list[dict[str, str]], held_out_split: str) -> None:
    """Write the training rows, and the rows of `held_out_split` as the validation split."""
    names = {"train": "train", held_out_split: "validation"}
    path.write_text(
        "".join(json.dumps(row | {"split": names[row["split"]]}) + "\n" for row in rows if row["split"] in names)
    )
