"""The tasks, and the preparation of their shards."""

import argparse
import fcntl
import math
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from benchmarks.real_models.corpus import UtteranceKind, write_corpus, write_manifest
from kinetic import api

EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
HELD_OUT_COUNTS = {"validation": 300, "test": 600}  # settings are chosen on "validation" and reported on "test"


@dataclass(frozen=True)
class Task:
    job_file: Path
    utterance_count: int  # of the training split
    has_waveforms: bool  # or else log-mel frames
    overrides: tuple[str, ...] = ()
    kind: UtteranceKind = "string"  # torch.distributed.pipelining needs one shape, and so padded strings


TASKS = {
    "wav2vec2": Task(EXAMPLES_DIRECTORY / "wav2vec2/job.toml", 1200, has_waveforms=True, overrides=("model.stages=7",)),
    "whisper": Task(Path(__file__).with_name("whisper.toml"), 2400, has_waveforms=True),
    "whisper_digits": Task(
        Path(__file__).with_name("whisper.toml"),
        8000,
        has_waveforms=True,
        overrides=("model.arguments.is_pooled=true",),
        kind="digit",
    ),
    "deep_conformer": Task(
        Path(__file__).with_name("deep_conformer.toml"), 24_000, has_waveforms=False, kind="padded_string"
    ),
    "large_conformer": Task(
        Path(__file__).with_name("large_conformer.toml"), 4096, has_waveforms=False, kind="padded_string"
    ),
}


def prepare_task(task: Task, archive_path: Path, directory: Path, data_fraction: float) -> None:
    """Write one data set for each held-out split under `directory`, unless it exists. They share the training rows."""
    if directory.exists():
        return
    with tempfile.TemporaryDirectory(dir=directory.parent) as name:
        counts = HELD_OUT_COUNTS | {"train": task.utterance_count}
        counts = {split: math.ceil(data_fraction * count) for split, count in counts.items()}
        rows = write_corpus(archive_path, Path(name), counts, task.kind)
        for split in HELD_OUT_COUNTS:
            manifest_path, shard_directory = Path(name, f"{split}.jsonl"), Path(name, "shards", split)
            write_manifest(manifest_path, rows, split)
            if task.has_waveforms:
                arguments = [EXAMPLES_DIRECTORY / "wav2vec2/write_shards.py", manifest_path, shard_directory]
            else:
                arguments = ["-m", "kinetic", "prepare", manifest_path, "--output", shard_directory]
            subprocess.run([sys.executable, *arguments], check=True, stdout=sys.stderr)
        Path(name, "shards").rename(directory)


def add_job_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("archive_path", type=Path, help="a tar file of the Free Spoken Digit Dataset's recordings")
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--set", action="append", default=[], dest="overrides", metavar="TABLE.KEY=VALUE")
    parser.add_argument("--data-fraction", type=float, default=1.0, help="of each split's utterances, in new shards")
    parser.add_argument("--directory", type=Path, default=Path("runs/real-models"), help="holds the shards and the run")


def prepare_job(options: argparse.Namespace) -> api.JobConfig:
    """Prepare the task's shards and make its factory importable."""
    task, data_directory = TASKS[options.task], options.directory / options.task
    options.directory.mkdir(parents=True, exist_ok=True)
    with data_directory.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)  # concurrent runs share the shards
        prepare_task(task, options.archive_path, data_directory, options.data_fraction)
    sys.path.insert(0, str(task.job_file.parent))
    overrides = [f"data.path={data_directory / 'validation'}", f"training.seed={options.seed}"]
    return api.load_config(task.job_file, [*task.overrides, *overrides, *options.overrides])
