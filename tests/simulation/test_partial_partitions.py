"""Workers that reach the store but not most of their peers. All times are simulated."""

from random import Random

import pytest

from tests.simulation.cluster import Cluster
from tests.simulation.pools import start_pool
from tests.simulation.progress import run_until
from tests.simulation.standbys import measure_goodput, start_cluster
from tests.simulation.test_rollbacks import start_machines, start_stage
from tests.simulation.test_store_recovery import stop_machines

_RESUME_SECONDS = 10


def start_job(stage_count, replica_count, seed=0):
    settings = {"pass_seconds": 0.02, "commit_seconds": 0.25, "durable_copies": 3, "outruns_slower_stages": False}
    return start_cluster(stage_count, replica_count, seed=seed, **settings)


def count_saved_batches(cluster):
    return min(history.applied.bit_count() for history in cluster.checkers.histories)


def assert_saves_resume(cluster):
    """Every stage saves batches that were issued after the fault, and goes on doing so."""
    cluster.scheduler.run_for(0.5)
    for _ in range(3):
        issued_count = cluster.checkers.issued_count
        cluster.scheduler.run_for(_RESUME_SECONDS - 0.5)
        assert count_saved_batches(cluster) > issued_count


def split_machines(cluster, machines):
    addresses = {machine.address for machine in machines}
    cluster.network.add_partition(lambda source, target: (source in addresses) != (target in addresses))


@pytest.mark.parametrize("stage", [0, 1])
def test_larger_side_continues_without_a_leader_and_two_of_its_followers(stage):
    cluster = start_job(2, 6)
    leader = cluster.get_leader(stage)
    split_machines(cluster, [leader, *[item for item in cluster.get_machines(stage) if item is not leader][:2]])
    assert_saves_resume(cluster)


@pytest.mark.parametrize(
    ("stage_count", "replica_count", "stage"),
    [(2, 6, 1), (3, 2, 1), (4, 4, 0), (6, 1, 0), (6, 1, 2), (6, 1, 5), (12, 1, 7)],
)
def test_standbys_continue_a_stage_that_reaches_only_the_store(stage_count, replica_count, stage):
    cluster = start_job(stage_count, replica_count)
    split_machines(cluster, cluster.get_machines(stage))
    assert_saves_resume(cluster)


@pytest.mark.xfail(strict=True, reason="bug 981: each side of the partition has all copies of some stage's version")
def test_one_half_of_the_machines_continues_the_chain():
    cluster = start_job(6, 1)
    split_machines(cluster, [machine for stage in range(3) for machine in cluster.get_machines(stage)])
    assert_saves_resume(cluster)


def test_halves_that_each_lack_a_saved_version_wait_and_lose_no_step():
    """Bug 981. Either half could continue the chain only from before a saved step, which the checkers forbid."""
    cluster = start_job(6, 1)
    rate, halves = measure_goodput(cluster, 2), (cluster.machines[:3], cluster.machines[3:])
    split_machines(cluster, halves[0])
    saved = {stage: record.commit for stage, record in cluster.commit_records.items()}
    for half in halves:
        worker_ids = {machine.disk.worker_id for machine in half}
        assert any(worker_ids.isdisjoint(commit.locations) for commit in saved.values())
    cluster.scheduler.run_for(20)
    cluster.network.remove_partition(cluster.network.partitions[0])
    assert measure_goodput(cluster, _RESUME_SECONDS) > rate / 2


@pytest.mark.parametrize("count", [6, 12])
def test_saves_resume_after_the_lowest_addresses_are_cut_off(monkeypatch, count):
    """Bug 981. Those have the first slots of each stage, and lead only the last stage."""
    add_machine, start_process = Cluster.add_machine, Cluster.start_process

    def add_numbered_machine(cluster, stage, slot, _, host):
        return add_machine(cluster, stage, slot, f"10.0.0.{4 * slot + stage}", host)

    def start_in_order(cluster, machine):
        rank = machine.slot if machine.stage == 3 else 5 - machine.slot
        cluster.scheduler.call_later(0.2 * rank, start_process, cluster, machine)

    monkeypatch.setattr(Cluster, "add_machine", add_numbered_machine)
    monkeypatch.setattr(Cluster, "start_process", start_in_order)
    cluster = start_job(4, 6)
    split_machines(cluster, [machine for machine in cluster.machines if 4 * machine.slot + machine.stage < count])
    cluster.scheduler.run_for(_RESUME_SECONDS)
    assert all(measure_goodput(cluster, 2) for _ in range(3))


@pytest.mark.parametrize(("seed", "count"), [(1, 8), (2, 12), (23, 8)])
def test_smaller_side_keeps_the_holders_that_its_records_no_longer_list(monkeypatch, seed, count):
    """Bug 1440. The addresses and the leaders are random, and each stage has a copy among the higher addresses."""
    add_machine, start_process, generator = Cluster.add_machine, Cluster.start_process, Random(seed)
    generator.shuffle(numbers := list(range(24)))

    def add_numbered_machine(cluster, stage, slot, _, host):
        return add_machine(cluster, stage, slot, f"10.0.0.{numbers[6 * stage + slot]}", host)

    def start_later(cluster, machine):
        cluster.scheduler.call_later(generator.random(), start_process, cluster, machine)

    monkeypatch.setattr(Cluster, "add_machine", add_numbered_machine)
    monkeypatch.setattr(Cluster, "start_process", start_later)
    cluster = start_job(4, 6)
    split_machines(cluster, [item for item in cluster.machines if numbers[6 * item.stage + item.slot] < count])
    cluster.scheduler.run_for(_RESUME_SECONDS)
    assert measure_goodput(cluster, 2)


def test_no_worker_moves_while_a_partition_stalls_the_chain():
    """Bug 1320. The records list only the replicas that their leaders reach."""
    cluster, pool = start_pool(3, 6)
    holder_ids = cluster.commit_records[2].commit.locations
    split_machines(cluster, [machine for machine in cluster.machines if machine.disk.worker_id in holder_ids])
    cluster.scheduler.run_for(5)
    assert not measure_goodput(cluster, 30)
    assert not pool.counts["moves"]


@pytest.mark.parametrize("stage", [1, 5])
def test_standbys_continue_a_stage_that_an_isolated_worker_claims_after_a_recovery(stage):
    """Bug 1022. The recovery restarts the standbys, so none has had a sync of the stage."""
    cluster = start_job(6, 1)
    split_machines(cluster, cluster.get_machines(stage))
    assert_saves_resume(cluster)
    cluster.store.replace_server(cluster.store.records)
    run_until(cluster, lambda: cluster.statistics["recoveries"])
    cluster.scheduler.run_for(_RESUME_SECONDS)
    assert_saves_resume(cluster)


def test_recovery_ends_although_its_first_coordinator_reaches_only_the_store():
    """Bug 913."""
    cluster = start_stage(5, durable_copies=3)
    isolated, *others = cluster.machines
    stop_machines(cluster, cluster.machines)
    split_machines(cluster, [isolated])
    cluster.store.replace_server(cluster.store.records)
    start_machines(cluster, [isolated])
    cluster.scheduler.run_for(2)
    assert cluster.store.server.state.coordinator
    start_machines(cluster, others)
    cluster.scheduler.run_for(_RESUME_SECONDS)
    assert cluster.statistics["recoveries"] == 1
