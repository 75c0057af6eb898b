"""Tabulates goodput against its fluid bound, with one impaired replica: `python -m tests.simulation.throughput`.

The fluid bound is the capacity of the weakest stage if its replicas never waited. A batch costs two passes at a stage.
"""

import argparse
import multiprocessing

from tests.simulation.progress import run_until
from tests.simulation.scenario import create_cluster

_MEASURED_SECONDS = 8
_STAGE_COUNT = 4
_PASS_SECONDS = 0.01
IMPAIRMENTS = {  # the share of its capacity that the replica keeps
    "none": 1,
    "slow 2x": 1 / 2,
    "slow 10x": 1 / 10,
    "slow leader 10x": 1 / 10,
    "killed": 0,
    "paused": 0,
    "pauses 0.3 s each second": 0.7,
}


def measure_goodput(impairment, stage, **changes):
    """Return the batches a second that the slowest stage saves, as a share of the fluid bound."""
    settings = {"stage_count": _STAGE_COUNT, "pass_seconds": _PASS_SECONDS, "latency_seconds": 0.001}
    settings |= {"microbatch_count": 10**7, "failure_timeout_seconds": 1.5, "max_staleness_steps": 2000}
    cluster = create_cluster(**settings | changes)
    histories, scheduler = cluster.checkers.histories, cluster.scheduler
    run_until(cluster, lambda: all(history.applied for history in histories))
    machine = cluster.find_machine(stage, is_leader="leader" in impairment)
    if impairment.startswith("slow"):
        machine.slowdown, machine.is_contended = 1 / IMPAIRMENTS[impairment], True
    elif impairment == "killed":
        cluster.stop_process(machine, is_power_loss=False)
    elif impairment == "paused":
        machine.process.pause_for(1000)
    elif impairment != "none":
        for seconds in range(2 * _MEASURED_SECONDS):
            scheduler.call_later(seconds, machine.process.pause_for, 0.3)
    scheduler.run_for(4)
    counts = [history.applied.bit_count() for history in histories]
    scheduler.run_for(_MEASURED_SECONDS)
    count = min(history.applied.bit_count() - count for history, count in zip(histories, counts, strict=True))
    capacity = (cluster.plan.replica_count - 1 + IMPAIRMENTS[impairment]) / (2 * cluster.scenario.pass_seconds)
    return count / _MEASURED_SECONDS / capacity


def measure_row(shape):
    replica_count, batches_per_step, stage = shape
    shares = [
        measure_goodput(name, stage, replica_count=replica_count, batches_per_step=batches_per_step)
        for name in IMPAIRMENTS
    ]
    return f"| {' | '.join([*map(str, shape), *(f'{share:.0%}' for share in shares)])} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=2)
    shapes = [(count, share * count, stage) for count in (2, 4, 8) for share in (1, 4) for stage in (0, 1)]
    columns = ["replicas", "batches a step", "stage", *IMPAIRMENTS]
    print(f"| {' | '.join(columns)} |\n|{'---|' * len(columns)}")
    with multiprocessing.Pool(parser.parse_args().processes) as pool:
        print(*pool.imap(measure_row, shapes), sep="\n")


if __name__ == "__main__":
    main()
