"""Measure how soon real workers notice lag and its end, and count their false alarms.

    python -m benchmarks.detection --stages 4 --methods none signals:0.01 contention sleep link

Each episode slows one stage's worker by `--factor`. `signals:PERIOD` is a SIGSTOP duty cycle, `sleep` lengthens the
passes as a slow GPU does, and `link` delays all of the worker's messages. Further arguments are job settings.
"""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks.detection_hooks import DIRECTORY_VARIABLE, FAULT, open_fault
from benchmarks.kinetic_trial import get_pids, wait_for_start
from benchmarks.lag import inject_contention, inject_lag
from benchmarks.schedules import LagInterval, Slot
from kinetic.config import load_config
from kinetic.worker.launcher import launch_local_run
from tests.hooks import create_hook_environment

_SETTINGS = ["model.width=32", "training.microbatches_per_step=4", "training.total_frames=2000000000"]

Change = tuple[float, int, bool]  # the Unix time, the process id and the new verdict


def inject_episode(method: str, slot: Slot, pid: int, options: argparse.Namespace) -> None:
    name, _, period = method.partition(":")
    arguments = [LagInterval(0.0, options.seconds, (slot,), options.factor)], {slot: pid}, time.time(), options.seconds
    if name == "signals":
        inject_lag(*arguments, float(period))
    elif name == "contention":
        inject_contention(*arguments)
    else:
        open_fault()[:] = FAULT.pack(pid, options.factor if name == "sleep" else 1, options.delay * (name == "link"))
    time.sleep(max(0.0, arguments[2] + options.seconds - time.time()))
    open_fault()[:] = FAULT.pack(0, 1, 0)


def summarize_episodes(episodes: list[tuple[float, float, int]], changes: list[Change], end_time: float) -> list[str]:
    """`episodes` are the start, the end and the process id, which is 0 without lag."""
    changes = [change for change in changes if episodes[0][0] <= change[0] < end_time]
    onsets, recoveries, relapse_count = [], [], 0
    for start, end, pid in episodes:
        times = [at for at, other, is_slow in changes if other == pid and is_slow and start <= at < end]
        onsets += [at - start for at in times[:1]]
        relapse_count += len(times[1:])
        later = [(at, is_slow) for at, other, is_slow in changes if other == pid and times and at >= end]
        recoveries += [at - end for at, is_slow in later[:1] if not is_slow]
    alarms = [
        at
        for at, pid, is_slow in changes
        if is_slow and not any(pid == other and start <= at < end + 0.1 for start, end, other in episodes)
    ]
    ranges = [
        f"{1000 * statistics.median(item):.0f} / {1000 * max(item):.0f}" if item else ""
        for item in (onsets, recoveries)
    ]
    detected = f"{len(onsets)} of {sum(bool(pid) for *_, pid in episodes)}"
    return [detected, *ranges, str(relapse_count), f"{len(alarms)} in {end_time - episodes[0][0]:.0f} s"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--methods", nargs="+", default=["none", "signals:0.01", "signals:0.1", "contention", "sleep"])
    parser.add_argument("--stages", type=int, default=4)
    parser.add_argument("--episodes", type=int, default=6, help="for each method")
    parser.add_argument("--seconds", type=float, default=1.0, help="of an episode, and of the pause after it")
    parser.add_argument("--factor", type=float, default=4.0)
    parser.add_argument("--delay", type=float, default=0.03, help="of a slow link, in seconds")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    config = load_config(None, [*_SETTINGS, f"model.stages={options.stages}", *options.set])
    with tempfile.TemporaryDirectory() as name:
        (directory := Path(name)).joinpath("fault").write_bytes(FAULT.pack(0, 1, 0))
        (directory / "changes").touch()
        os.environ.update(
            {DIRECTORY_VARIABLE: name} | create_hook_environment("benchmarks.detection_hooks:install_detection_hooks")
        )
        *worker_cores, injector_core = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, worker_cores)  # A worker that wakes on the injector's core would delay its signals.
        with launch_local_run(config, directory / "run", [], None) as (run, check_health):
            os.sched_setaffinity(0, [injector_core])
            wait_for_start(run, check_health)
            time.sleep(3)
            pids = sorted(get_pids(run).items())
            print(
                "| method | detected | onset, median / max ms | recovery | relapses | false alarms |\n"
                + "|---" * 6
                + "|"
            )
            for method in options.methods:
                episodes = []
                for index in range(options.episodes):
                    (slot, pid), started_at = pids[index % len(pids)], time.time()
                    inject_episode(method, slot, pid, options)
                    episodes.append((started_at, time.time(), pid * (method != "none")))
                    time.sleep(options.seconds)
                    check_health()
                rows = map(str.split, (directory / "changes").read_text().splitlines())
                changes = [(float(at), int(pid), is_slow == "1") for at, pid, is_slow in rows]
                print(f"| {' | '.join([method, *summarize_episodes(episodes, changes, time.time())])} |", flush=True)


if __name__ == "__main__":
    main()
