"""Trace a job on this machine while its workers are killed and stopped at random, then recompute it in one process.

    python -m tests.replay --output DIR [--duration-s 30] [--lag | --partitions] [--set TABLE.KEY=VALUE]

The exit code is 1 if a saved version or a step record differs from the replay. The replay keeps every version and
activation in memory, so use small stages.
"""

import argparse
import json
import random
import sys
import time
from collections.abc import Callable
from dataclasses import asdict
from functools import partial
from pathlib import Path

from kinetic.job.run import Run
from tests.promises import partitions
from tests.promises.jobs import inject_random_fault, launch_job, list_overrides
from tests.promises.network import STORE_HOSTS, launch_cluster
from tests.promises.observe import open_run
from tests.promises.scenarios import BASE_SETTINGS, PAUSE_S_MAX, inject_fault_under_lag, is_whole, wait_until
from tests.replay import trace
from tests.replay.comparison import SavedVersions, compare_replay, fetch_saved_versions
from tests.replay.replayer import Replayer


def inject_faults(run: Run, inject_fault: Callable[..., object], options: argparse.Namespace) -> SavedVersions:
    """Return the versions that were saved after each fault."""
    generator, faults, saved_versions = random.Random(options.seed), [], SavedVersions()
    wait_until(lambda: is_whole(run))
    deadline = time.monotonic() + options.duration_s
    while time.monotonic() < deadline:
        faults.append(inject_fault(generator=generator))
        time.sleep(generator.uniform(0, PAUSE_S_MAX))
        saved_versions |= partitions.retry_store_request(partial(fetch_saved_versions, run))
    print(json.dumps({"faults": faults}))
    return saved_versions


def report_replay(run: Run, saved_versions: SavedVersions, trace_directory: Path) -> int:
    """Print the comparison, and return the exit code."""
    result = compare_replay(run, Replayer(run, trace.read_calls(trace_directory)), saved_versions)
    print(json.dumps({**asdict(result), "differences": result.differences[:10]}))
    return int(bool(result.differences))


def replay_local_job(options: argparse.Namespace, environment: dict[str, str]) -> int:
    with launch_job(options.output, list_overrides(BASE_SETTINGS) + options.set, environment) as launcher:
        run = open_run(options.output / "run")
        if options.lag:
            inject_fault = partial(inject_fault_under_lag, run, launcher.pid, actions=("kill", "stop", "random"))
        else:
            inject_fault = partial(inject_random_fault, run, launcher.pid, stop_s_max=PAUSE_S_MAX)
        saved_versions = inject_faults(run, inject_fault, options)
    with run:
        return report_replay(run, saved_versions, options.output / "trace")


def replay_cluster_job(options: argparse.Namespace, environment: dict[str, str]) -> int:
    settings = BASE_SETTINGS | dict(map(partitions.parse_override, options.set))
    with launch_cluster(options.output, settings, environment) as network, open_run(options.output / "job.toml") as run:
        inject_fault = partial(partitions.inject_network_fault, run, network, actions=(None, "kill"))
        saved_versions = inject_faults(run, inject_fault, options)
        partitions.wait_for_recovery(run)
        # Isolated workers still serve their files to the client, but commit nothing and use no result of each other.
        with network.drop_packets(partitions.list_pairs(network.worker_hosts, [*STORE_HOSTS, *network.worker_hosts])):
            time.sleep(PAUSE_S_MAX)
            return report_replay(run, saved_versions, options.output / "trace")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--duration-s", type=float, default=30.0)
    parser.add_argument("--seed", type=int, default=0, help="of the faults")
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--lag", action="store_true", help="slow a stage before each fault, so that it gets guests")
    modes.add_argument("--partitions", action="store_true", help="inject the faults of tests.promises.partitions")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    options = parser.parse_args()
    replay_job = replay_cluster_job if options.partitions else replay_local_job
    sys.exit(replay_job(options, trace.create_environment(options.output / "trace")))


if __name__ == "__main__":
    main()
