"""Tabulates traffic against cluster size, then runs each size under faults: `python -m tests.simulation.scale 48x20`.

Each replica handles the same number of batches a second at every size, and the timers are those of a cluster job.
"""

import argparse
import time

from kinetic.job.planning import _TREE_REPLICAS_MIN
from tests.simulation.faults import FAULT_NAMES, Faults
from tests.simulation.progress import run_until
from tests.simulation.runs import check_audit, finish_job
from tests.simulation.scenario import create_cluster

_PASS_SECONDS = 0.04  # about 11 batches a second per replica
_MEASURED_SECONDS = 4
_COLUMNS = (
    "size | batches/s | messages/s per follower | per leader | busiest process | store reads/s | keys/s | read MB/s"
    " | swaps/s | faults | failovers | checkpoints | forward passes per batch and stage | simulated s | wall s"
)


def measure_traffic(cluster):
    """Return the rates of a fault-free interval, as table cells."""
    store, processes, history = cluster.store, cluster.get_processes(), cluster.checkers.histories[-1]

    def read_counters():
        totals = [
            history.applied.bit_count(),
            store.read_count,
            store.read_key_count,
            store.read_bytes,
            store.swap_count,
        ]
        return totals + [process.sent_count for process in processes]

    before = read_counters()
    cluster.scheduler.run_for(_MEASURED_SECONDS)
    rates = [(after - count) / _MEASURED_SECONDS for count, after in zip(before, read_counters(), strict=True)]
    batch_rate, read_rate, key_rate, byte_rate, swap_rate, *message_rates = rates
    means = []
    for is_leader in (False, True):
        group = [rate for rate, p in zip(message_rates, processes, strict=True) if bool(p.node.leader) == is_leader]
        means.append(sum(group) / max(1, len(group)))
    cells = [f"{rate:.0f}" for rate in (batch_rate, *means, max(message_rates), read_rate, key_rate)]
    return [*cells, f"{byte_rate / 1e6:.2f}", f"{swap_rate:.0f}"]


def run_size(stage_count, replica_count, *, seed=0, fault_count=40):
    started_at = time.monotonic()
    cluster = create_cluster(
        seed,
        pass_seconds=_PASS_SECONDS,
        latency_seconds=0.001,
        stage_count=stage_count,
        replica_count=replica_count,
        batches_per_step=replica_count,
        microbatch_count=2 * replica_count * (300 + 4 * stage_count),
        durable_copies=3,
        reduction="tree" if replica_count >= _TREE_REPLICAS_MIN else "leader",
        has_standbys=True,
        interim_backlog_steps=10,
        failure_timeout_seconds=1.5,
    )
    run_until(cluster, lambda: cluster.checkers.histories[0].fed_back)
    cluster.scheduler.run_for(2)
    cells = measure_traffic(cluster)
    faults = Faults(cluster)
    cluster.request_checkpoint()
    for _ in range(fault_count):
        faults.inject_random_fault(FAULT_NAMES + ["slow_stage"] * 5)
        cluster.scheduler.run_for(0.4)
    finish_job(cluster, faults)
    check_audit(cluster)
    forward_ratio = cluster.checkers.forward_counts.total() / (cluster.plan.batch_count * stage_count)
    failover_count = sum(commit_record.term - 1 for commit_record in cluster.commit_records.values())
    cells += [fault_count, failover_count, len(cluster.checkpoints), f"{forward_ratio:.2f}"]
    return [
        f"{stage_count} x {replica_count}",
        *cells,
        round(cluster.scheduler.now),
        round(time.monotonic() - started_at),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="+", metavar="STAGESxREPLICAS")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    print(f"| {_COLUMNS} |\n|{'---|' * (_COLUMNS.count('|') + 1)}")
    for size in arguments.sizes:
        cells = run_size(*map(int, size.split("x")), seed=arguments.seed)
        print(f"| {' | '.join(map(str, cells))} |", flush=True)


if __name__ == "__main__":
    main()
