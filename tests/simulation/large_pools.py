"""Tabulates the store traffic and the moves of pools of 48 x 20: `python -m tests.simulation.large_pools`.

Only the slots are simulated. The stages are a fluid model that writes heartbeats, so 2,000 workers take seconds.
"""

import argparse
from collections import defaultdict
from dataclasses import dataclass
from random import Random

import msgspec

from benchmarks.schedules import generate_removals
from kinetic.protocol.pool_record import decode_pool_record
from kinetic.protocol.records import CommitRecord, Member, ProcessLoad, ReplicaReport, get_commit_record_key
from tests.simulation.environment import Disk, Scheduler, Store
from tests.simulation.scenario import create_scenario
from tests.simulation.slot_agents import AgentPool, SlotAgent

_START_SECONDS = 1.0  # from a worker's claim until its stage lists it
_BATCH_SECONDS = 0.01
_LOAD = ProcessLoad(0.9, 10**8, 10**8, 10**6, 10**9, 1.1, 0.5)


@dataclass(eq=False)
class Machine:
    stage: int | None
    slot: int
    address: str
    disk: Disk
    slowdown: float
    started_at: float = -_START_SECONDS


class LargePool(AgentPool):
    """The machines' speeds differ by up to `speed_spread`, and each report has a log-normal error of `noise`."""

    def __init__(self, stage_count=48, replica_count=20, *, costs=None, speed_spread=1.0, noise=0.05, seed=0):
        self.plan = create_scenario(
            stage_count=stage_count,
            replica_count=replica_count,
            batches_per_step=2 * replica_count,
            failure_timeout_seconds=1.5,
            is_elastic=True,
        ).plan
        self.scheduler, self.random = Scheduler(), Random(seed)
        self.store = Store(self.scheduler, self.random, lambda *_: None)
        self.costs, self._speed_spread, self._noise = costs or [1.0] * stage_count, speed_spread, noise
        self._machine_count = self._step = self._number = 0
        self.busy_share = 1.0  # of the slowest stage's time
        self.work_seconds = self.present_seconds = 0.0  # in machines of median speed
        self.start_agents([self._create_machine(*divmod(i, replica_count)) for i in range(stage_count * replica_count)])
        self._write_heartbeats()

    def add_machines(self, count, spread_seconds=0.0):
        def add_machine():
            machine = self._create_machine(None, 0)
            self.agents[machine] = SlotAgent(self, machine)

        for _ in range(count):
            self.scheduler.call_later(spread_seconds * self.random.random(), add_machine)

    def remove_machines(self, count, *, has_notice):
        for machine in self.random.sample(list(self.agents), count):
            if has_notice:
                self.agents[machine].announce_exit()
            del self.agents[machine]

    def measure_share(self, seconds):
        """Run for `seconds`, and return the share of the present machines' capacity that the slowest stage allows."""
        self.work_seconds = self.present_seconds = 0.0
        self.scheduler.run_for(seconds)
        return self.work_seconds / self.present_seconds

    def get_running_process(self, machine):
        return machine.started_at

    def get_pool_number(self, machine):
        return self._number if self.scheduler.now > machine.started_at + _START_SECONDS else 0

    def probe_process(self, address):
        return None

    def restart_in_slot(self, machine, slot):
        (machine.stage, machine.slot), machine.started_at = slot or (None, 0), self.scheduler.now

    def _create_machine(self, stage, slot):
        self._machine_count += 1
        name, slowdown = f"{self._machine_count:016x}", self._speed_spread ** self.random.random()
        return Machine(stage, slot, f"10.0.0.1:{self._machine_count}", Disk(name, f"host{name}"), slowdown)

    def _write_heartbeats(self):
        seconds, machines = self.plan.failure_timeout_seconds / 3, defaultdict(list)
        self.scheduler.call_later(seconds, self._write_heartbeats)
        self._step, self._number = self._step + 1, decode_pool_record(self.plan, self.store.records).number
        for machine in self.agents:
            if machine.stage is not None and self.scheduler.now >= machine.started_at + _START_SECONDS:
                machines[machine.stage].append(machine)
        rates = [sum(1 / item.slowdown for item in machines[stage]) / cost for stage, cost in enumerate(self.costs)]
        self.work_seconds += seconds * min(rates) * sum(self.costs)
        self.present_seconds += seconds * sum(1 / machine.slowdown for machine in self.agents)
        for stage, rate in enumerate(rates):
            if reports := tuple(
                self._create_report(item, self.busy_share * min(rates) / rate) for item in machines[stage]
            ):
                record = CommitRecord(1, reports[0].member, replicas=reports, step=self._step)
                self.store.write_record(get_commit_record_key(stage), msgspec.msgpack.encode(record))

    def _create_report(self, machine, pass_share):
        member = Member(machine.disk.worker_id, machine.address, machine.disk.host, machine.slot)
        seconds = _BATCH_SECONDS * self.costs[machine.stage] * machine.slowdown
        capacity = self.random.lognormvariate(0, self._noise) / seconds
        return ReplicaReport(member, None, *[10**5] * 9, {}, _LOAD, capacity, pass_share=pass_share)


def replay_spot_schedule(pool, seconds, start_seconds=2.0):
    """Schedule the removals of `benchmarks.schedules`. A replacement takes `start_seconds` to start."""
    for removal in generate_removals("spot", pool.plan.stage_count, pool.plan.replica_count, seed=0):
        if removal.time_s > seconds:
            return
        count = len(removal.slots)
        pool.scheduler.call_later(removal.time_s, lambda count=count: pool.remove_machines(count, has_notice=True))
        pool.scheduler.call_later(removal.time_s + start_seconds, pool.add_machines, count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", type=int, default=48)
    parser.add_argument("--replicas", type=int, default=20)
    options = parser.parse_args()
    pool, half_count = LargePool(options.stages, options.replicas), options.stages * options.replicas // 2
    phases = {
        "steady": lambda: None,
        "40 spares": lambda: pool.add_machines(40),
        "spot schedule": lambda: replay_spot_schedule(pool, 60),
        "halved by SIGTERM": lambda: pool.remove_machines(half_count + 40, has_notice=True),
        "restored": lambda: pool.add_machines(half_count, 5),
        "halved by kills": lambda: pool.remove_machines(half_count, has_notice=False),
        "restored again": lambda: pool.add_machines(half_count, 5),
        "doubled": lambda: pool.add_machines(2 * half_count, 5),
    }
    print("| phase of 60 s | workers | reads, writes a second per worker | MB/s | moves | share | in its second half |")
    print("|---" * 7 + "|")
    for name, start_phase in phases.items():
        pool.counts.clear()
        start_phase()
        shares, counts, count = [pool.measure_share(30) for _ in range(2)], pool.counts, len(pool.agents)
        traffic = (
            f"{counts['reads'] / 60 / count:.3f}, {counts['writes'] / 60 / count:.3f} | {counts['bytes'] / 60e6:.1f}"
        )
        print(
            f"| {name} | {count} | {traffic} | {counts['moves']} | {sum(shares) / 2:.0%} | {shares[1]:.0%} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
