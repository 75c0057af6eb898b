"""Pools that grow and shrink under the whole protocol. `python -m tests.simulation.pools` tabulates their goodput."""

import argparse
import math
import multiprocessing
from functools import partial

from benchmarks.schedules import generate_removals
from tests.simulation.departures import Departure, check_last_copies
from tests.simulation.progress import run_for
from tests.simulation.slot_agents import AgentPool, SlotAgent
from tests.simulation.standbys import measure_goodput, start_cluster

_START_SECONDS = 2.0  # of a new machine's command


class Pool(AgentPool):
    """Takes over the slots of a running cluster. A stage's `costs` item multiplies the time of its replicas' passes."""

    def __init__(self, cluster, costs=None):
        self._cluster, self.plan, self.store = cluster, cluster.plan, cluster.store
        self.scheduler, self.random = cluster.scheduler, cluster.random
        self._costs, self._exiting_processes = costs or [1.0] * cluster.plan.stage_count, set()
        self.start_agents(cluster.machines)

    def add_machines(self, count):
        for _ in range(count):
            name = f"joined{len(self._cluster.disks)}"
            machine = self._cluster.add_machine(None, 0, name, name)
            self.agents[machine] = SlotAgent(self, machine)
            self._cluster.start_process(machine)

    def terminate_machines(self, machines):
        """Send SIGTERM, and destroy each machine when its process exits."""

        def exit_process(machine):
            self.agents[machine].announce_exit()
            self.kill_machine(machine)
            check_last_copies(self._cluster)

        def start_departure(machine):
            process = machine.process
            if process and process.epoch is not None and process not in self._exiting_processes:
                Departure(self._cluster, machine, partial(exit_process, machine))
                self._exiting_processes.add(process)
            if machine in self.agents:  # A process that restarts meanwhile gets the signal again.
                self.scheduler.call_later(self.plan.heartbeat_seconds, start_departure, machine)

        for machine in machines:
            start_departure(machine)

    def kill_machine(self, machine):
        self._cluster.stop_process(machine, is_power_loss=self.random.random() < 0.5)
        self._cluster.machines.remove(machine)
        machine.disk.files.clear()
        del self.agents[machine]

    def get_running_process(self, machine):
        process = machine.process
        is_running = process and process.epoch is not None and not process.is_blocked
        return process if is_running and process not in self._exiting_processes else None

    def get_pool_number(self, machine):
        return machine.process.node.context.quota.number if machine.process.node else 0

    def probe_process(self, address):
        process = self._cluster.network.processes.get(address)
        return None if not process or process.is_paused else "busy" if process.is_blocked else "running"

    def restart_in_slot(self, machine, slot):
        process = machine.process
        self._exiting_processes.add(process)
        deadline = self.scheduler.now + 2 * (
            self.plan.failure_timeout_seconds + self._cluster.scenario.estimate_commit_seconds()
        )

        def poll_exit():
            if machine.process is process and not (process.prepare_exit() or self.scheduler.now > deadline):
                self.scheduler.call_later(self.plan.tick_seconds, poll_exit)
                return
            machine.slowdown /= 1 if machine.stage is None else self._costs[machine.stage]
            machine.stage, machine.slot = slot or (None, 0)
            machine.slowdown *= 1 if machine.stage is None else self._costs[machine.stage]
            if machine.process is process:
                process.restart()

        poll_exit()


def has_other_copies(cluster, machine):
    """Return whether each saved version, and any that is being saved, would survive the loss of `machine`."""
    other_ids = {other.disk.worker_id for other in cluster.machines if other is not machine}
    versions = [version for record in cluster.commit_records.values() for version in record.list_versions()]
    return cluster.plan.durable_copies > 1 and all(other_ids.intersection(version.locations) for version in versions)


def change_pool_randomly(cluster, faults, fault_names):
    """Several times, add machines or remove half of them, among other faults. One of those may get no notice."""
    pool, random, plan = Pool(cluster), cluster.random, cluster.plan
    count_min = max(plan.stage_count, plan.durable_copies)
    for _ in range(random.randint(2, 3)):
        machines = list(cluster.machines)
        if random.random() < 0.5 and len(machines) <= 12:
            cluster.print_trace("fault", "machines join")
            pool.add_machines(random.choice([1, len(machines), random.randint(1, len(machines))]))
        else:
            removed = random.sample(machines, max(0, min(len(machines) // 2, len(machines) - count_min)))
            pool.add_machines(
                max(0, plan.durable_copies - len({item.disk.host for item in machines if item not in removed}))
            )
            cluster.print_trace("fault", f"SIGTERM to {[machine.address for machine in removed]}")
            if removed and has_other_copies(cluster, removed[0]) and random.random() < 0.5:
                pool.kill_machine(removed.pop(0))
            pool.terminate_machines(removed)
            while any(machine in pool.agents for machine in removed):
                cluster.scheduler.run_for(0.1)
        for _ in range(3):
            if random.random() < 0.3:
                cluster.request_checkpoint()
            if fault_names:
                faults.inject_random_fault(fault_names)
            cluster.scheduler.run_for(random.uniform(0, 8) * plan.failure_timeout_seconds)
        cluster.scheduler.run_for(max(0.0, faults.ends_at - cluster.scheduler.now))
    faults.ends_at = cluster.scheduler.now + 24 * plan.failure_timeout_seconds * (0 in pool.count_replicas())
    cluster.statistics["moves by the balancer"] += pool.counts["moves"]
    cluster.statistics["replicas beyond the plan"] += sum(max(0, n - plan.replica_count) for n in pool.count_replicas())


def start_pool(stage_count, replica_count, costs=None, **changes):
    """Return a running job and its pool. A step has `4 * replica_count` batches unless `changes` says otherwise."""
    settings = {"is_elastic": True, "batches_per_step": 4 * replica_count, "pass_seconds": 0.02, "durable_copies": 3}
    settings |= {"outruns_slower_stages": False, "commit_seconds": 0.25}
    cluster = start_cluster(stage_count, replica_count, costs=costs, **settings | changes)
    return cluster, Pool(cluster, costs)


def replay_spot_schedule(cluster, pool, seconds, seed=0):
    def replace_machines(count):
        machines = [machine for machine in cluster.machines if pool.get_running_process(machine)]
        pool.terminate_machines(cluster.random.sample(machines, count))
        cluster.scheduler.call_later(_START_SECONDS, pool.add_machines, count)

    for removal in generate_removals("spot", cluster.plan.stage_count, cluster.plan.replica_count, seed):
        if removal.time_s > seconds:
            return
        cluster.scheduler.call_later(removal.time_s, replace_machines, len(removal.slots))


def measure_case(options, case):
    name, is_elastic = case
    stage_count, worker_count, costs = options.stages, options.stages * options.replicas, None
    if name == "one stage costs 3":
        costs = [3.0 if stage == 1 else 1.0 for stage in range(stage_count)]
    cluster, pool = start_pool(
        stage_count,
        options.replicas,
        costs,
        is_elastic=is_elastic,
        rule=options.rule,
        has_standbys=options.rule == "synthetic",
        allows_old_weights=not options.no_overlap,
    )
    if name == "halved":
        pool.terminate_machines(cluster.random.sample(cluster.machines, worker_count // 2))
    pool.add_machines(worker_count * (name == "doubled"))
    if name == "spot":
        replay_spot_schedule(cluster, pool, math.ceil(options.seconds))
    else:
        cluster.scheduler.run_for(options.seconds)
    goodput = measure_goodput(cluster, options.seconds if name == "spot" else 10)
    run_for(cluster, 1)
    return f"| {name} | {is_elastic} | {goodput:.0f} | {pool.counts['moves']} | {pool.count_replicas()} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", type=int, default=4)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--rule", default="synthetic")
    parser.add_argument("--no-overlap", action="store_true", help="as with a PyTorch model")
    parser.add_argument("--seconds", type=float, default=40.0, help="of the spot schedule, or before the measurement")
    options = parser.parse_args()
    names = "unchanged", "spot", "halved", "doubled", "one stage costs 3"
    print("| pool | elastic | batches a second | moves | replicas |\n|---|---|---|---|---|")
    with multiprocessing.Pool(3) as processes:
        cases = [(name, is_elastic) for name in names for is_elastic in (False, True)]
        print(*processes.imap(partial(measure_case, options), cases), sep="\n")


if __name__ == "__main__":
    main()
