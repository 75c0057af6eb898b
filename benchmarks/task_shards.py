"""Write shards of a task that needs a deep model: `python -m benchmarks.task_shards depth data/depth --purpose report`.

The two purposes share the task's function and no rows, so settings and targets are chosen on other data than they are
reported on.
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.quality.tasks import open_task

PURPOSES = ("tune", "report")
VALIDATION_FRAMES = 32_768


def write_task_shards(task_name: str, purpose: str, train_frames: int, output_directory: Path) -> None:
    for index, (split, frame_count) in enumerate({"train": train_frames, "validation": VALIDATION_FRAMES}.items()):
        seed = 1000 + 2 * PURPOSES.index(purpose) + index
        (output_directory / split).mkdir(parents=True)
        if task_name == "sequence":
            from benchmarks.sequence_task import CLIP_FRAMES, SequenceTask  # It imports PyTorch.

            batch = SequenceTask(seed, frame_count, 1).read_microbatches(range(1))
            np.save(output_directory / split / "0000.lengths.npy", np.full(frame_count // CLIP_FRAMES, CLIP_FRAMES))
        else:
            batch = open_task(task_name, None, seed, frame_count, 1).read_microbatches(range(1))
        np.save(output_directory / split / "0000.features.npy", batch.features)
        np.save(output_directory / split / "0000.labels.npy", batch.labels)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("task", choices=("depth", "pendulum", "sequence"))
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--purpose", choices=PURPOSES, default="report")
    parser.add_argument("--train-frames", type=int, default=2**23)
    options = parser.parse_args()
    if options.output_directory.exists():
        parser.error(f"output_directory {options.output_directory} already exists")
    write_task_shards(options.task, options.purpose, options.train_frames, options.output_directory)


if __name__ == "__main__":
    main()
