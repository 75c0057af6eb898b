"""Tabulates goodput under 4x lag as a share of the lag-free goodput: `python -m tests.simulation.standbys`."""

import argparse
import multiprocessing
from functools import partial
from random import Random

from benchmarks.schedules import build_schedule
from tests.simulation.progress import run_until
from tests.simulation.scenario import create_cluster

_WARM_UP_SECONDS = 3


def start_cluster(stage_count, replica_count, speed_spread=1.0, costs=None, **changes):
    """Return a running job whose machines differ in speed by up to `speed_spread`, and its stages by `costs`."""
    settings = {"pass_seconds": 0.0025, "step_seconds": 0.0003, "latency_seconds": 0.001, "commit_seconds": 0.1}
    settings |= {"microbatch_count": 10**8, "failure_timeout_seconds": 1.5, "max_staleness_steps": 2000}
    settings |= {"batches_per_step": 2 * replica_count, "reduction": "tree" if replica_count >= 8 else "leader"}
    settings |= {"stage_count": stage_count, "replica_count": replica_count, "has_standbys": True}
    cluster, random = create_cluster(**settings | changes), Random(0)
    for machine in cluster.machines:
        machine.slowdown = speed_spread ** random.random() * (costs[machine.stage] if costs else 1)
    run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    cluster.scheduler.run_for(_WARM_UP_SECONDS)
    return cluster


def scale_slowdown(cluster, stage, factor):
    for machine in cluster.get_machines(stage):
        machine.slowdown, machine.is_contended = factor * machine.slowdown, factor > 1


def measure_goodput(cluster, seconds):
    def count_saved_batches():
        return min(history.applied.bit_count() for history in cluster.checkers.histories)

    count = count_saved_batches()
    cluster.scheduler.run_for(seconds)
    return (count_saved_batches() - count) / seconds


def measure_schedule(options, name, has_standbys):
    cluster = start_cluster(
        options.stages, options.replicas, options.spread, pass_seconds=options.pass_seconds, has_standbys=has_standbys
    )
    for interval in build_schedule(name, options.stages, options.replicas, options.seconds, seed=0):
        for seconds, factor in ((interval.start_s, interval.factor), (interval.end_s, 1 / interval.factor)):
            cluster.scheduler.call_later(seconds, scale_slowdown, cluster, interval.slots[0][0], factor)
    return measure_goodput(cluster, options.seconds), sum(cluster.standby_pass_counts.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", type=int, default=6)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--spread", type=float, default=1.0, help="the ratio of the machines' extreme speeds")
    parser.add_argument("--pass-seconds", type=float, default=0.0025)
    parser.add_argument("--seconds", type=float, default=20.0)
    options = parser.parse_args()
    cases = [
        ("none", True),
        *((name, has_standbys) for name in ("moving", "slow_stage") for has_standbys in (False, True)),
    ]
    with multiprocessing.Pool(len(cases)) as pool:
        results = pool.starmap(partial(measure_schedule, options), cases)
    print("| lag | standbys | batches a second | share | their passes |\n|---|---|---|---|---|")
    for (name, has_standbys), (goodput, pass_count) in zip(cases, results, strict=True):
        print(f"| {name} | {has_standbys} | {goodput:.0f} | {goodput / results[0][0]:.0%} | {pass_count} |")


if __name__ == "__main__":
    main()
