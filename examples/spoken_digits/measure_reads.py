"""Print the CPU time of shuffled reads: measure_reads.py [SHARD_DIRECTORY]. Without it, the generator is measured."""

import sys
import time

from kinetic.data.datasets import open_dataset
from kinetic.data.settings import DataSettings

FRAMES_PER_RUN = 1 << 19


def main() -> None:
    settings = DataSettings(path=sys.argv[1] if len(sys.argv) > 1 else None)
    dataset = open_dataset(settings, seed=0, total_frames=10 * FRAMES_PER_RUN, epochs=None)
    next_id = FRAMES_PER_RUN // settings.microbatch_frames
    for start in range(0, next_id, 16):  # maps the pages and builds the tables
        dataset.read_microbatches(range(start, start + 16))
    for id_count in (1, 4, 16):
        results = []
        for _ in range(3):
            frame_count, start_seconds = 0, time.process_time()
            while frame_count < FRAMES_PER_RUN - 1024:
                batch = dataset.read_microbatches(range(next_id, next_id + id_count))
                frame_count += len(batch.features) if batch.lengths is None else int(batch.lengths.sum())
                next_id += id_count
            results.append((time.process_time() - start_seconds) / frame_count * 1e6)
        print(f"{id_count * settings.microbatch_frames} frames: {min(results):.2f} to {max(results):.2f} us a frame")


if __name__ == "__main__":
    main()
