"""Tabulates goodput with busy single hosts: `python -m tests.simulation.busy_hosts 6x20:5`.

A busy host runs for a share of every 10 ms, as under `benchmarks.lag`, and the busy hosts change every 2 s. Passes hold
the interpreter lock and messages take processor time, as for a dense stage of width 64 on one-core machines.
"""

import argparse
import multiprocessing
from functools import partial
from random import Random
from unittest import mock

from kinetic.job.planning import _TREE_REPLICAS_MIN
from tests.simulation.process import Process
from tests.simulation.progress import run_until
from tests.simulation.scenario import create_cluster

_EPISODE_SECONDS, _PERIOD_SECONDS = 2, 0.01
_MESSAGE_SECONDS = 0.00008  # of processor time, for each event and each message sent
_COSTS = {"pass_seconds": 0.001, "step_seconds": 0.0005, "latency_seconds": 0.001}
_COSTS |= {"weights_bytes": 50_000, "activation_bytes": 30_000, "passes_hold_lock": True, "fsync_seconds": 0.004}
CASES = {
    "overlap": {},
    "exact steps": {"allows_old_weights": False},
    "backprop": {"rule": "backprop", "advance_pin_count": 0},
}


class OneCoreProcess(Process):
    """Its events and passes share one core, which it has for the first 1 / `busy_factor` of every period."""

    busy_factor, _free_at = 1.0, 0.0

    def draw_seconds(self, seconds):
        return self._occupy_core(super().draw_seconds(seconds)) - self.scheduler.now

    def _occupy_core(self, seconds):
        """Return the time at which `seconds` of further work end."""
        start = max(self._free_at, self.scheduler.now)
        slice_seconds = _PERIOD_SECONDS / self.busy_factor
        index, offset = divmod(start + self._clock_offset, _PERIOD_SECONDS)
        count, rest = divmod(min(offset, slice_seconds) + seconds, slice_seconds)
        self._free_at = max(start, (index + count) * _PERIOD_SECONDS + rest - self._clock_offset)
        return self._free_at

    def _measure_stall(self):
        def count_running_seconds(time):
            index, offset = divmod(time + self._clock_offset, _PERIOD_SECONDS)
            return index * slice_seconds + min(offset, slice_seconds)

        if self.busy_factor == 1:
            super()._measure_stall()
        elif seconds := (now := self.scheduler.now) - self._measured_at:
            slice_seconds = _PERIOD_SECONDS / self.busy_factor
            stall_seconds = seconds - count_running_seconds(now) + count_running_seconds(self._measured_at)
            self._measured_at, self._stall_seconds = now, self._stall_seconds + stall_seconds
            self.detector.record_stall(self.now, seconds, stall_seconds)

    def _run_events(self):
        self._is_scheduled = True
        self.scheduler.call_at(self._occupy_core(_MESSAGE_SECONDS * len(self._events)), self._handle_events)

    def _handle_events(self):
        sent_count = self.sent_count
        super()._run_events()
        self._occupy_core(_MESSAGE_SECONDS * (self.sent_count - sent_count))


def start_cluster(stage_count, replica_count, seed=0, **changes):
    settings = {"stage_count": stage_count, "replica_count": replica_count, "batches_per_step": 2 * replica_count}
    settings |= {"microbatch_count": 10**7, "failure_timeout_seconds": 1.5, "max_staleness_steps": 2000}
    settings |= {"reduction": "tree" if replica_count >= _TREE_REPLICAS_MIN else "leader", "durable_copies": 3}
    cluster = create_cluster(seed, **_COSTS | settings | {"outruns_slower_stages": False} | changes)
    with mock.patch("tests.simulation.cluster.Process", OneCoreProcess):
        run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    cluster.scheduler.run_for(1)
    return cluster


def measure_rate(cluster, seconds, busy_count=0, factors=(4, 16), *, includes_leaders=False):
    """Return the distinct batches a second that reach the last stage."""
    random, forwarded, last_stage = Random(1), cluster.checkers.forwarded, cluster.plan.stage_count - 1
    count = forwarded[last_stage].bit_count()
    for _ in range(seconds // _EPISODE_SECONDS):
        leaders = [] if includes_leaders else [cluster.get_leader(stage) for stage in cluster.commit_records]
        machines = random.sample([machine for machine in cluster.machines if machine not in leaders], busy_count)
        for machine in machines:
            machine.process.busy_factor = factors[0] * (factors[1] / factors[0]) ** random.random()
        cluster.scheduler.run_for(_EPISODE_SECONDS)
        for machine in machines:
            machine.process.busy_factor = 1.0
    return (forwarded[last_stage].bit_count() - count) / seconds


def measure_cell(arguments, item):
    shape, case, is_busy = item
    size, busy_count = shape.split(":")
    has_standbys = arguments.standbys and case != "backprop"
    cluster = start_cluster(*map(int, size.split("x")), has_standbys=has_standbys, **CASES[case])
    seconds = arguments.seconds if is_busy else _EPISODE_SECONDS
    return measure_rate(
        cluster, seconds, is_busy * int(busy_count), arguments.factors, includes_leaders=arguments.leaders
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="+", metavar="STAGESxREPLICAS:BUSY_HOSTS")
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--factors", type=float, nargs=2, default=(4, 16), help="the range of the slowdowns")
    parser.add_argument("--leaders", action="store_true", help="leaders can be busy too")
    parser.add_argument("--standbys", action="store_true")
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    rows = [(shape, case) for shape in arguments.shapes for case in CASES]
    print("| shape | steps | batches/s | with busy hosts | share |\n|---|---|---|---|---|")
    with multiprocessing.Pool(arguments.processes) as pool:
        rates = pool.imap(partial(measure_cell, arguments), [(*row, is_busy) for row in rows for is_busy in (0, 1)])
        for (shape, case), usual_rate, rate in zip(rows, rates, rates, strict=True):
            print(f"| {shape} | {case} | {usual_rate:.0f} | {rate:.0f} | {rate / usual_rate:.0%} |", flush=True)


if __name__ == "__main__":
    main()
