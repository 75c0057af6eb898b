"""Measure what the checks of a data factory cost: python -m benchmarks.data_checks RECORDINGS_DIRECTORY.

Each corpus is read as a first-stage worker reads it, with and without `data.verify_values`, and by a plain
`DataLoader` in the same process. Times are CPU time, from epoch 1 on. Run it on one core, so that a job's start uses
no other process.
"""

import argparse
import itertools
import json
import random
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import soundfile
import torch

from kinetic.config import load_config
from kinetic.data import Corpus
from kinetic.interfaces import Dataset
from kinetic.job.record import open_job_dataset, verify_worker_data
from kinetic.job.registration import resolve_job

EXAMPLE_COUNTS = {"memory": (2_000, 100_000), "files": (300, 15_000)}
MICROBATCH_FRAMES = {"memory": 64, "files": 700}
HOP_SAMPLES, ROUND_COUNT = 80, 3


class Examples(torch.utils.data.Dataset[Any]):
    """Frames in memory, or the spectrograms of WAV files."""

    def __init__(self, source: str, count: int, directory: str) -> None:
        self.count, self.paths = count, sorted(Path(directory).glob("*.wav")) if source == "files" else []
        self.frames, self.window = torch.randn(count, 40), torch.hann_window(200)
        lengths = [soundfile.info(path).frames // HOP_SAMPLES + 1 for path in self.paths]
        self.lengths = list(itertools.islice(itertools.cycle(lengths), count)) or None

    def __len__(self) -> int:
        return self.count

    def __getitem__(self, index: int) -> tuple[torch.Tensor, int]:
        if not self.paths:
            return self.frames[index], index % 10
        path = self.paths[index % len(self.paths)]
        samples = torch.from_numpy(soundfile.read(path, dtype="float32")[0])
        spectrum = torch.stft(samples, 200, HOP_SAMPLES, window=self.window, return_complex=True)
        return spectrum.abs().log1p().T, int(path.name[0])


class AugmentedExamples(Examples):
    noise_scale = 0.1

    def set_epoch(self, epoch: int) -> None:
        self.noise_scale = 0.1 / (1 + epoch)

    def __getitem__(self, index: int) -> tuple[torch.Tensor, int]:
        features, label = super().__getitem__(index)
        return features + self.noise_scale * torch.randn_like(features), label


def collate_clips(examples: list[tuple[torch.Tensor, int]]) -> tuple[torch.Tensor, ...]:
    clips, labels = zip(*examples, strict=True)
    features = torch.nn.utils.rnn.pad_sequence(list(clips), batch_first=True)
    return features, torch.tensor(labels), torch.tensor(list(map(len, clips)))


def build_corpus(source: str, count: int, directory: str, is_augmented: bool) -> Corpus:
    examples = (AugmentedExamples if is_augmented else Examples)(source, count, directory)
    collate = collate_clips if examples.paths else None
    return Corpus(examples, [examples[0]], collate=collate, class_count=10, lengths=examples.lengths)


def iterate_worker(dataset: Dataset, first_id: int) -> Iterator[int]:
    for index in itertools.count(first_id):
        yield len(dataset.read_microbatches(range(index, index + 1)).labels)


def iterate_loader(corpus: Corpus, batch_size: int) -> Iterator[int]:
    loader = torch.utils.data.DataLoader(corpus.train, batch_size, shuffle=True, collate_fn=corpus.collate)
    while True:
        yield from (len(batch[1]) for batch in loader)


def measure_example_seconds(iterators: list[Iterator[int]], duration_seconds: float) -> list[float]:
    """Each iterator reads one microbatch in turn, in a random order, so that all see the same machine."""
    seconds, example_counts = [0.0] * len(iterators), [0] * len(iterators)
    while sum(seconds) < duration_seconds:
        for index in random.sample(range(len(iterators)), len(iterators)):
            started_at = time.process_time()
            example_counts[index] += next(iterators[index])
            seconds[index] += time.process_time() - started_at
    return [total / count for total, count in zip(seconds, example_counts, strict=True)]


def measure_corpus(arguments: dict[str, Any], round_seconds: float) -> str:
    settings = [f"data.arguments.{name}={json.dumps(value)}" for name, value in arguments.items()]
    settings += ["model.stages=2", "training.epochs=20", "data.factory=benchmarks.data_checks:build_corpus"]
    settings += [f"data.microbatch_frames={MICROBATCH_FRAMES[arguments['source']]}"]
    iterators = []
    for verifies_values in ("false", "true"):
        config = load_config(None, [*settings, f"data.verify_values={verifies_values}"])
        started_at = time.process_time()
        job = resolve_job(config, [], None, None)
        created_at = time.process_time()
        verify_worker_data(job, dataset := open_job_dataset(job.config))
        start_times = f"{created_at - started_at:.1f} + {time.process_time() - created_at:.1f}"
        epoch_microbatches = job.plan.microbatch_count // 20
        iterators.append(iterate_worker(dataset, epoch_microbatches))
    batch_size = arguments["count"] / epoch_microbatches
    iterators.append(iterate_loader(build_corpus(**arguments), round(batch_size)))
    rounds = [measure_example_seconds(iterators, round_seconds) for _ in range(ROUND_COUNT)]
    columns = [[1e3 * batch_size * seconds for seconds in column] for column in zip(*rounds, strict=True)]
    ranges = [f"{min(column):.2f}-{max(column):.2f}" for column in columns]
    return " | ".join([*ranges, f"{sum(columns[1]) / sum(columns[0]) - 1:+.1%}", start_times])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recordings_directory", type=Path)
    parser.add_argument("--seconds", type=float, default=6.0, help="the duration of each of the three rounds")
    parser.add_argument("--scale", type=float, default=1.0, help="a factor on the number of examples")
    options = parser.parse_args()
    torch.set_num_threads(1)
    print("Corpus | ms a microbatch: unchecked | checked | plain | checks | s to start a job + a worker")
    for source, counts in EXAMPLE_COUNTS.items():
        for count, is_augmented in itertools.product([round(item * options.scale) for item in counts], (False, True)):
            directory = str(options.recordings_directory.absolute())
            arguments = {"source": source, "count": count, "directory": directory, "is_augmented": is_augmented}
            row = measure_corpus(arguments, options.seconds)
            print(f"{source}, {count:,}{', augmented' * is_augmented} | {row}", flush=True)


if __name__ == "__main__":
    main()
