"""Apply this machine's part of a lag schedule to the worker that uses DATA_DIR, across its restarts.

python -m benchmarks.multi_machine.inject JOB.toml DATA_DIR/0 --lag moving busy_hosts --start-time UNIX_TIME
"""

import argparse
import contextlib
import itertools
import json
import re
import signal
import sys
import time
from pathlib import Path
from typing import get_args

import psutil

from benchmarks.lag import LagMethod, inject_contention, inject_lag
from benchmarks.schedules import SCHEDULE_NAMES, LagInterval, Slot, build_schedule
from kinetic.config import load_config
from kinetic.worker.logs import LOG_NAME


def wait_for_slot(log_path: Path) -> tuple[Slot, int]:
    """Return the slot and the process id of the running worker that wrote the log."""
    while True:
        lines = log_path.read_text().splitlines() if log_path.exists() else []
        for line in reversed(lines):
            if match := re.search(r"serving stage (\d+), slot (\d+)", line):
                pid = json.loads(line)["pid"]
                if psutil.pid_exists(pid):
                    return (int(match[1]), int(match[2])), pid
                break
        time.sleep(0.5)


def merge_intervals(intervals: list[LagInterval], slot: Slot, duration_s: float) -> list[LagInterval]:
    """Return the intervals of `slot` without overlaps. Where two overlap, the larger factor applies."""
    intervals = [item for item in intervals if slot in item.slots]
    times_s = sorted({min(time_s, duration_s) for item in intervals for time_s in (item.start_s, item.end_s)})
    merged = [item for item in intervals if item.start_s == item.end_s]  # kills
    for start_s, end_s in itertools.pairwise(times_s):
        if factors := [item.factor for item in intervals if item.start_s <= start_s < item.end_s]:
            merged.append(LagInterval(start_s, end_s, (slot,), max(factors)))
    return sorted(merged, key=lambda item: item.start_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job_file", type=Path)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--lag", choices=SCHEDULE_NAMES, nargs="+", default=["moving"])
    parser.add_argument("--start-time", type=float, required=True, help="the same on every machine")
    parser.add_argument("--method", choices=get_args(LagMethod), default="signals")
    parser.add_argument("--duration-s", type=float, default=7200.0)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))  # unwinds `inject_lag`, which resumes the worker
    config = load_config(options.job_file)
    arguments = config.model.stages, config.cluster.replicas, options.duration_s, config.training.seed
    intervals = [item for name in options.lag for item in build_schedule(name, *arguments)]
    log_path = options.data_directory / LOG_NAME
    slot = wait_for_slot(log_path)[0]
    schedule = merge_intervals(intervals, slot, options.duration_s)
    inject = inject_contention if options.method == "contention" else inject_lag
    for interval in schedule:
        if options.start_time + interval.end_s > time.time():
            time.sleep(max(0.0, options.start_time + interval.start_s - time.time()))
            with contextlib.suppress(ProcessLookupError):
                inject([interval], {slot: wait_for_slot(log_path)[1]}, options.start_time, options.duration_s)


if __name__ == "__main__":
    main()
