"""Run untimed trials side by side, and print the settings that differ and the final held-out loss of each.

    python -m benchmarks.tune --data data/depth-tune "system=single_process step_frames=4096 learning_rate=0.004,0.008"

A synchronous system's loss against frames does not depend on timing, so `single_process` stands for all of them.
"""

import argparse
import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from queue import SimpleQueue

from benchmarks.report import group_results
from benchmarks.runner import run_trial
from benchmarks.trial import TRIAL_TIMEOUT_S, parse_grid


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grids", nargs="+", help="as for --grid of benchmarks.compare")
    parser.add_argument("--data", type=Path, required=True, help="shard directory")
    parser.add_argument("--cores-per-trial", type=int, default=1)
    parser.add_argument("--timeout-s", type=float, default=TRIAL_TIMEOUT_S, help="limit on one trial")
    options = parser.parse_args()
    trials = [trial for grid in options.grids for trial in parse_grid(f"{grid} data_path={options.data.resolve()}")]
    cores, size = sorted(os.sched_getaffinity(0)), options.cores_per_trial
    free_cores: SimpleQueue[list[int]] = SimpleQueue()
    for start in range(0, len(cores), size):
        free_cores.put(cores[start : start + size])

    # A trial's processes inherit the affinity of the thread that starts them.
    with ThreadPoolExecutor(free_cores.qsize(), initializer=lambda: os.sched_setaffinity(0, free_cores.get())) as pool:
        results = list(pool.map(partial(run_trial, timeout_s=options.timeout_s), trials))
    for (name, _), group in group_results(results).items():
        print(f"{name}:", *(result.error or result.final_loss for result in group))


if __name__ == "__main__":
    main()
