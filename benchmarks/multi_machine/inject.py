"""Apply this machine's part of a lag schedule to the worker that uses DATA_DIR, across its restarts.

python -m benchmarks.multi_machine.inject JOB.toml DATA_DIR/0 --lag moving --start-time UNIX_TIME
"""

import argparse
import contextlib
import json
import re
import signal
import sys
import time
from pathlib import Path
from typing import get_args

import psutil

from benchmarks.lag import LagMethod, inject_contention, inject_lag
from benchmarks.schedules import SCHEDULE_NAMES, LagInterval, build_schedule
from kinetic.config import load_config
from kinetic.worker.logs import LOG_NAME

DURATION_S = 7200.0


def wait_for_slot(log_path: Path) -> tuple[tuple[int, int], int]:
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job_file", type=Path)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--lag", choices=SCHEDULE_NAMES, default="moving")
    parser.add_argument("--start-time", type=float, required=True, help="the same on every machine")
    parser.add_argument("--method", choices=get_args(LagMethod), default="signals")
    parser.add_argument(
        "--slow-stage", type=int, nargs=3, metavar=("STAGE", "START_S", "END_S"), help="also keep this stage 4x slower"
    )
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))  # unwinds `inject_lag`, which resumes the worker
    config = load_config(options.job_file)
    schedule = build_schedule(
        options.lag, config.model.stages, config.cluster.replicas, DURATION_S, config.training.seed
    )
    log_path = options.data_directory / LOG_NAME
    slot = wait_for_slot(log_path)[0]
    schedule = [interval for interval in schedule if slot in interval.slots]
    if options.slow_stage and options.slow_stage[0] == slot[0]:
        _, start_s, end_s = options.slow_stage
        schedule = [interval for interval in schedule if interval.end_s <= start_s or interval.start_s >= end_s]
        schedule = sorted([*schedule, LagInterval(start_s, end_s, (slot,), 4.0)], key=lambda item: item.start_s)
    inject = inject_contention if options.method == "contention" else inject_lag
    for interval in schedule:
        if options.start_time + interval.end_s > time.time():
            time.sleep(max(0.0, options.start_time + interval.start_s - time.time()))
            with contextlib.suppress(ProcessLookupError):
                inject([interval], {slot: wait_for_slot(log_path)[1]}, options.start_time, DURATION_S)


if __name__ == "__main__":
    main()
