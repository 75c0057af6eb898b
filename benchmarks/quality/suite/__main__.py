"""Prints each task's final held-out loss over that of backpropagation with the same seed.

    python -m benchmarks.quality.suite --archive spoken-digits.tar 'lag=none,late_last,moving seed=0,1,2'

An argument is a grid of `key=value,value`. `task` names a task of tasks.toml, and defaults to all of them. `lag` is a
name of `benchmarks.schedules`, for workers, or the delay in steps for one process. "outages" stops the last stage's
workers for 90 s at the start, in the middle and near the end.
`length` multiplies the step count, a key with a dot is a job setting, and any other key is a label.
Finished runs are reused.
"""

import argparse
import json
import statistics
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from benchmarks.quality.run import expand_grid
from benchmarks.quality.suite.data import SPEECH_NAMES
from benchmarks.quality.suite.jobs import TASKS, Options, prepare_task, run_job
from benchmarks.quality.suite.training import Measurements


def get_reference(options: Options) -> Options:
    """Backpropagation does not depend on timing, so it runs in one process."""
    keys = ("task", "seed", "length", "training.learning_rate", "model.stages")
    return {key: options[key] for key in keys if key in options} | {"lag": "0", "training.rule": "backprop"}


def encode_options(options: Options) -> str:
    return json.dumps(options, sort_keys=True)


def print_table(jobs: list[Options], results: dict[str, Measurements]) -> None:
    groups = defaultdict[tuple[str, str], list[Measurements]](list)
    for options in jobs:
        label = " ".join(f"{key}={value}" for key, value in options.items() if key not in ("task", "seed"))
        result, reference = results[encode_options(options)], results[encode_options(get_reference(options))]
        groups[options["task"], label].append(result | {"ratio": result["loss"] / reference["loss"]})
    print("| Task | Settings | Loss ratio | Worst seed | Seconds | Lead | Stall in an outage, s |")
    print("|---|---|---|---|---|---|---|")
    for (task_name, label), group in sorted(groups.items()):
        ratios = [item["ratio"] for item in group]
        columns = [[item[key] for item in group if key in item] for key in ("seconds", "lead_steps", "stall_seconds")]
        cells = [f"{statistics.fmean(ratios):.2f}", f"{max(ratios):.2f}"]
        cells += [f"{statistics.fmean(column):.0f}" if column else "" for column in columns]
        print(f"| {task_name} | {label} | {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grids", nargs="+")
    parser.add_argument("--archive", type=Path, help="a tar file of the spoken digits, which four tasks need")
    parser.add_argument("--directory", type=Path, default=Path("runs/suite"), help="holds the shards and results.jsonl")
    parser.add_argument("--processes", type=int, default=1, help="the number of concurrent jobs")
    arguments = parser.parse_args()
    directory, task_names = (
        arguments.directory.absolute(),
        [name for name, task in TASKS.items() if arguments.archive or task.data not in SPEECH_NAMES],
    )
    jobs = [
        job for grid in arguments.grids for job in expand_grid(f"task={','.join(task_names)} seed=0 lag=none {grid}")
    ]
    if unknown_names := {options["task"] for options in jobs} - set(task_names):
        parser.error(f"the tasks {sorted(unknown_names)} do not exist or need --archive; expected any of {task_names}")
    directory.mkdir(parents=True, exist_ok=True)
    (results_path := directory / "results.jsonl").touch()
    results = {encode_options(key): value for key, value in map(json.loads, results_path.read_text().splitlines())}
    missing = {key: job for job in [*map(get_reference, jobs), *jobs] if (key := encode_options(job)) not in results}
    # Workers are forked, which is safe only in a process that has run no PyTorch model.
    with ProcessPoolExecutor(arguments.processes, max_tasks_per_child=1) as pool:
        tasks = [TASKS[options["task"]] for options in missing.values()]
        for task in {task.data: task for task in tasks}.values():
            pool.submit(prepare_task, task, arguments.archive, directory).result()
        futures = {pool.submit(run_job, options, directory): key for key, options in missing.items()}
        for future in as_completed(futures):
            key = futures[future]
            results[key] = future.result()
            with results_path.open("a") as file:
                file.write(json.dumps([missing[key], results[key]]) + "\n")
    print_table(jobs, results)


if __name__ == "__main__":
    main()
