"""Trace a job on this machine while its workers are killed and stopped at random, then recompute it in one process.

    python -m tests.replay --output DIR [--duration-s 30] [--lag] [--set TABLE.KEY=VALUE]

The exit code is 1 if a saved version or a step record differs from the replay. The replay keeps every version and
activation in memory, so use small stages.
"""

import argparse
import json
import random
import sys
import time
from dataclasses import asdict
from pathlib import Path

from tests.promises.jobs import inject_random_fault, launch_job, list_overrides
from tests.promises.observe import open_run
from tests.promises.scenarios import BASE_SETTINGS, PAUSE_S_MAX, inject_fault_under_lag, is_whole, wait_until
from tests.replay import trace
from tests.replay.comparison import SavedVersions, compare_replay, fetch_saved_versions
from tests.replay.replayer import Replayer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--duration-s", type=float, default=30.0)
    parser.add_argument("--seed", type=int, default=0, help="of the faults")
    parser.add_argument("--lag", action="store_true", help="slow a stage before each fault, so that it gets guests")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    options = parser.parse_args()
    generator, faults, saved_versions = random.Random(options.seed), [], SavedVersions()
    environment = trace.create_environment(options.output / "trace")
    with launch_job(options.output, list_overrides(BASE_SETTINGS) + options.set, environment) as launcher:
        run = open_run(options.output / "run")
        wait_until(lambda: is_whole(run))
        deadline = time.monotonic() + options.duration_s
        while time.monotonic() < deadline:
            if options.lag:
                faults.append(inject_fault_under_lag(run, launcher.pid, generator, ("kill", "stop", "random")))
            else:
                faults.append(inject_random_fault(run, launcher.pid, generator, PAUSE_S_MAX))
            time.sleep(generator.uniform(0, PAUSE_S_MAX))
            saved_versions |= fetch_saved_versions(run)
    with run:
        result = compare_replay(run, Replayer(run, trace.read_calls(options.output / "trace")), saved_versions)
    print(json.dumps({"faults": faults, **asdict(result), "differences": result.differences[:10]}))
    sys.exit(bool(result.differences))


if __name__ == "__main__":
    main()
