"""Jobs in several zones: their cluster, its checker, and the loss of a zone.

python -m tests.simulation.zones FIRST_SEED SEED_COUNT
"""

import sys
from collections import Counter
from random import Random

from kinetic.protocol.roster import ROSTER_KEY
from kinetic.protocol.zones import add_zone, get_zone
from tests.simulation.cluster import Cluster
from tests.simulation.copies import destroy_disks
from tests.simulation.departures import check_last_copies, remove_machines
from tests.simulation.model import Violation
from tests.simulation.progress import run_for
from tests.simulation.recovery import read_roster
from tests.simulation.runs import check_audit, finish_job, run_with_faults, start_training
from tests.simulation.scenario import change_scenario, create_scenario, draw_scenario

FAILOVER_TIMEOUT_COUNT = 24  # 8 in a single zone, 4 for each of the two checks and a leader's read, and an election


class ZonedCluster(Cluster):
    """`zones` has the zone of each stage's new machines."""

    def __init__(self, scenario, random, zones, **options):
        self.zones = list(zones)
        super().__init__(scenario, random, **options)

    def add_machine(self, stage, slot, address, host):
        return super().add_machine(stage, slot, address, add_zone(host, self.zones[stage]))

    def list_machines(self, zone):
        return [machine for machine in self.machines if get_zone(machine.disk.host) == zone]

    def list_zones(self, stage, version=None):
        """Return the zones of the listed disks that have synced `version`, by default the stage's newest."""
        hosts = self.checkers.durability.list_synced_hosts(stage, version or self.commit_records[stage].commit)
        return set(map(get_zone, hosts))

    def _handle_store_write(self, server, key, value):
        previous_roster = server.roster
        previous_ids = {stage: record.commit_id for stage, record in server.commit_records.items()}
        super()._handle_store_write(server, key, value)
        if self.plan.durable_zones < 2 or not server.is_trusted or not server.state or server.state.coordinator:
            return
        record = read_roster(server)
        for stage, item in server.commit_records.items():
            if item.commit and len(self.list_zones(stage, item.commit)) < 2:
                is_new = item.commit_id != previous_ids.get(stage)
                self.statistics["single-zone commits"] += is_new
                if record.active.zone_quorum > 1 or (is_new and not record.allows_single_zone):
                    raise Violation("zones", f"stage {stage} has {item.commit} in one zone under {record}")
        if key == ROSTER_KEY and record.active != previous_roster:
            synced_ids = self.roster_checker._synced_ids.get(record.active.id, set()) & previous_roster.hosts.keys()
            zones = {get_zone(previous_roster.hosts[worker_id]) for worker_id in synced_ids}
            if previous_roster.zone_quorum > max(1, len(zones)):
                raise Violation("zones", f"{record.active} is active, but only the zones {zones} have it")
            self.statistics["zone quorums"] += record.active.zone_quorum > previous_roster.zone_quorum


def create_zoned_cluster(zones, seed=0, **changes):
    defaults = {"replica_count": 3, "durable_copies": 3, "durable_zones": 2, "microbatch_count": 10**4}
    return ZonedCluster(create_scenario(stage_count=len(zones), **defaults | changes), Random(seed), zones)


def destroy_zone(cluster, zone):
    """Destroy the zone's machines and disks without notice, and return those machines."""
    cluster.print_trace("fault", f"zone {zone} is lost")
    destroy_disks(cluster, machines := cluster.list_machines(zone))
    cluster.machines = [machine for machine in cluster.machines if machine not in machines]
    check_last_copies(cluster)
    return machines


def start_replacements(cluster, machines, zone):
    for machine in machines:
        cluster.zones[machine.stage], name = zone, f"spare{len(cluster.disks)}"
        cluster.start_process(cluster.add_machine(machine.stage, machine.slot, name, name))


def run_with_zone_losses(cluster):
    """Lose or evacuate one zone after another, sometimes with the store. Its stages move to any other zone."""
    random, timeout_seconds = cluster.random, cluster.plan.failure_timeout_seconds
    start_training(cluster)
    for index in range(3):
        if random.random() < 0.5:
            cluster.request_checkpoint()
        run_for(cluster, random.uniform(0, 14) * timeout_seconds)
        versions = [
            (stage, item) for stage, record in cluster.commit_records.items() for item in record.list_versions()
        ]
        if cluster.is_finished() or any(len(cluster.list_zones(*version)) < 2 for version in versions):
            continue
        snapshot, zone = dict(cluster.store.records), random.choice(cluster.zones)
        has_zone_quorum = cluster.store.server.roster.zone_quorum > 1
        if random.random() < 0.25:
            remove_machines(cluster, machines := cluster.list_machines(zone), spread_seconds=random.random())
        else:
            machines = destroy_zone(cluster, zone)
            cluster.statistics["lost zones"] += 1
            if has_zone_quorum and random.random() < 0.7:
                cluster.statistics["lost zones with the store"] += 1
                cluster.store.replace_server(random.choice([{}, snapshot]))
        start_replacements(cluster, machines, random.choice([f"new{index}", *sorted(set(cluster.zones) - {zone})]))
        cluster.scheduler.run_for(FAILOVER_TIMEOUT_COUNT * timeout_seconds)
    finish_job(cluster)  # without an operator


def run_zone_seed(seed, *, is_tracing=False):
    random = Random(seed)
    if seed % 2:
        scenario = draw_scenario(random)
        zone_count = min(random.choice([2, 3]), scenario.plan.stage_count)
        copy_count = min(scenario.plan.durable_copies, zone_count)
        scenario = change_scenario(scenario, host_count=1000, durable_zones=min(2, copy_count))
        zones = ["abc"[stage * zone_count // scenario.plan.stage_count] for stage in range(scenario.plan.stage_count)]
        run_with_faults(cluster := ZonedCluster(scenario, random, zones, is_tracing=is_tracing))
    else:
        changes = {"durable_copies": random.choice([2, 3]), "has_standbys": random.random() < 0.5}
        changes |= {"rule": random.choice(["synthetic"] * 3 + ["backprop"]), "pass_seconds": 0.1}
        changes["has_standbys"] &= changes["rule"] == "synthetic"
        cluster = create_zoned_cluster(
            random.choice(["ab", "abb", "abc", "abc"]), seed, microbatch_count=800, **changes
        )
        cluster.is_tracing = is_tracing
        run_with_zone_losses(cluster)
    check_audit(cluster)
    return cluster.statistics


def main():
    first_seed, seed_count = map(int, sys.argv[1:])
    statistics = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        try:
            statistics += run_zone_seed(seed, is_tracing=seed_count == 1)
        except Violation as error:
            statistics["failures"] += 1
            print(f"seed {seed}: {error}", flush=True)
    print(dict(statistics))


if __name__ == "__main__":
    main()
