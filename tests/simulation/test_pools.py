"""Elastic jobs: the real slot policy and balancer, under the whole protocol and in a fluid model of large pools."""

from collections import Counter

import pytest

from kinetic.protocol.pool_record import POOL_KEY, decode_pool_record
from kinetic.protocol.standby.placement import place_spare_standbys
from kinetic.protocol.zones import add_zone, get_zone
from kinetic.worker.spare_queue import SPARE_PREFIX
from tests.simulation.large_pools import LargePool, replay_spot_schedule
from tests.simulation.pools import start_pool
from tests.simulation.progress import run_until
from tests.simulation.standbys import measure_goodput


def read_pool_record(pool):
    return decode_pool_record(pool.plan, pool.store.records)


def count_spares(pool):
    return sum(machine.stage is None for machine in pool.agents)


def wait_for_replica_count(cluster, pool, count):
    deadline = cluster.scheduler.now + 60
    run_until(cluster, lambda: cluster.scheduler.now > deadline or min(pool.count_replicas()) == count)
    cluster.scheduler.run_for(5)


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
def test_goodput_follows_a_pool_that_is_doubled_and_halved(rule):
    """The last stage has no backward pass, so its forward pass takes as long as the others' two."""
    cluster, pool = start_pool(3, 2, [1.0, 1.0, 2.0], rule=rule, has_standbys=rule == "synthetic", pass_seconds=0.05)
    goodput = measure_goodput(cluster, 10)
    pool.add_machines(6)
    wait_for_replica_count(cluster, pool, 4)
    assert measure_goodput(cluster, 10) > (1.8 if rule == "synthetic" else 1.3) * goodput  # its pipeline drains
    pool.terminate_machines([*cluster.get_machines(0)[1:], *cluster.get_machines(2)[1:], *cluster.get_machines(1)][:6])
    cluster.scheduler.run_for(5)
    wait_for_replica_count(cluster, pool, 2)
    assert len(cluster.machines) == 6 and pool.count_replicas() == [2, 2, 2]
    assert measure_goodput(cluster, 10) > 0.9 * goodput
    assert not any(record.is_lagging for record in cluster.commit_records.values())
    assert sum(len(record.replicas) for record in cluster.commit_records.values()) == 6  # no active standby


def test_replicas_go_to_the_stage_that_costs_twice_as_much():
    cluster, pool = start_pool(3, 3, [2.0, 1.0, 1.0], pass_seconds=0.04)
    cluster.scheduler.run_for(25)
    assert pool.count_replicas()[0] == 4
    assert measure_goodput(cluster, 8) > 0.9 * 4 / (2 * 2.0 * 0.04)  # of the capacity of its four replicas


@pytest.mark.parametrize("is_scattered", [False, True])
def test_stage_that_grows_changes_its_reduction(is_scattered):
    changes = {"scatter_bytes_min": 2000 if is_scattered else None, "scatter_replicas_min": 4, "tree_replicas_min": 5}
    cluster, pool = start_pool(2, 2, pass_seconds=0.1, **changes)

    def count_relayed_followers():
        syncs = [process.node._sync for process in cluster.get_processes(0) if process.node]
        return sum(bool(sync and sync.children and (sync.reducers is not None) == is_scattered) for sync in syncs)

    assert not count_relayed_followers()
    pool.add_machines(8)
    wait_for_replica_count(cluster, pool, 6)
    assert count_relayed_followers() >= 4 and measure_goodput(cluster, 5) > 0.8 * 6 / (2 * 0.1)


def test_stage_of_one_replica_without_standbys_gets_no_second():
    cluster, pool = start_pool(2, 1, has_standbys=False, durable_copies=2, pass_seconds=0.1)
    pool.add_machines(4)
    cluster.scheduler.run_for(30)
    assert pool.count_replicas() == [1, 1]


@pytest.mark.parametrize(("replica_count", "speed_spread"), [(2, 2), (5, 2), (5, 3)])
def test_noise_among_48_stages_on_unequal_machines_moves_no_worker(replica_count, speed_spread):
    pool = LargePool(48, replica_count, speed_spread=speed_spread, noise=0.15)
    pool.scheduler.run_for(200)
    assert not pool.counts["moves"] and pool.count_replicas() == [replica_count] * 48


def test_cost_is_found_despite_unequal_machines_and_no_worker_moves_twice():
    pool = LargePool(12, 5, costs=[2.5 if stage == 7 else 1.0 for stage in range(12)], speed_spread=2, noise=0.15)
    pool.scheduler.run_for(200)
    assert pool.count_replicas()[7] >= 9 and pool.counts["moves"] == pool.count_replicas()[7] - 5


def test_cost_that_lasts_less_than_the_delay_moves_no_worker():
    pool = LargePool(6, 5)
    for stage in [*range(6)] * 2:
        pool.costs[stage] = 1.9
        pool.scheduler.run_for(6 * pool.plan.failure_timeout_seconds)
        pool.costs[stage] = 1.0
    assert not pool.counts["moves"] and read_pool_record(pool).costs == (1.0,) * 6


def test_no_worker_moves_if_the_passes_do_not_limit_the_job():
    pool = LargePool(6, 5, costs=[2.0, 1.0, 1.0, 1.0, 1.0, 1.0])
    pool.busy_share = 0.1
    pool.scheduler.run_for(60)
    assert not pool.counts["moves"] and read_pool_record(pool).costs[0] > 1.7


def test_workers_stay_spares_until_they_suffice_for_every_stage():
    pool = LargePool(6, 4)
    pool.add_machines(5)
    pool.scheduler.run_for(40)
    assert count_spares(pool) == 5 and POOL_KEY not in pool.store.records
    pool.add_machines(2)
    pool.scheduler.run_for(12)
    assert count_spares(pool) == 1 and pool.count_replicas() == [5] * 6


def test_spares_divide_the_standbys_of_48_stages():
    pool = LargePool(48, 2)
    pool.add_machines(24)
    pool.scheduler.run_for(2 * pool.plan.failure_timeout_seconds)
    ranks = [agent._finder.standby_rank for machine, agent in pool.agents.items() if machine.stage is None]
    placements = [place_spare_standbys(pool.plan, 0, rank=rank) for rank in ranks]
    assert Counter(stage for stages, count in placements for stage in stages[:count]) == dict.fromkeys(range(48), 3)


def test_records_of_dead_spares_expire_and_add_no_slots():
    pool = LargePool(6, 4)
    pool.add_machines(6)
    pool.scheduler.run_for(0.5)
    for machine in [machine for machine in pool.agents if machine.stage is None][1:]:
        del pool.agents[machine]
    pool.scheduler.run_for(20)
    assert sum(key.startswith(SPARE_PREFIX) for key in pool.store.records) == 1
    assert read_pool_record(pool).slot_counts == (4,) * 6


@pytest.mark.parametrize("has_notice", [True, False])
def test_halved_pool_is_levelled_with_the_fewest_moves_and_restored(has_notice):
    pool = LargePool(12, 10)
    pool.scheduler.run_for(3)
    pool.remove_machines(60, has_notice=has_notice)
    move_count = sum(max(0, 5 - count) for count in pool.count_replicas())
    pool.scheduler.run_for(25)
    assert pool.count_replicas() == [5] * 12 and pool.counts["moves"] == move_count
    assert read_pool_record(pool).replica_counts == (5,) * 12
    pool.add_machines(60, 3)
    pool.scheduler.run_for(7 * pool.plan.failure_timeout_seconds)  # so none has waited for a dead worker's timeout
    assert pool.count_replicas() == [10] * 12 and pool.counts["moves"] == move_count


def test_spot_schedule_leaves_nine_tenths_of_the_present_capacity_without_standbys():
    pool = LargePool(12, 10)
    replay_spot_schedule(pool, 90)
    assert pool.measure_share(90) > 0.9 and not pool.counts["moves"]


def test_store_traffic_of_1000_workers_is_bounded_while_the_pool_doubles():
    pool = LargePool(48, 10)
    pool.scheduler.run_for(1)
    pool.counts.clear()
    pool.scheduler.run_for(10)
    assert not pool.counts["writes"] and pool.counts["reads"] < 10 * 20
    pool.counts.clear()
    pool.add_machines(520, 3)
    pool.scheduler.run_for(15)
    assert pool.count_replicas() == [20] * 48
    assert pool.counts["reads"] < 520 * 20 and pool.counts["writes"] < 520 * 8 and pool.counts["bytes"] < 520 * 400_000


def test_workers_of_a_second_zone_take_consecutive_stages():
    pool = LargePool(6, 4)
    pool.add_machines(24)
    pool.scheduler.run_for(0.0001)
    for machine in pool.agents:
        machine.disk.host = add_zone(machine.disk.host, "b" if machine.stage is None else "a")
    pool.scheduler.run_for(40)
    zones = [{get_zone(machine.disk.host) for machine in pool.agents if machine.stage == stage} for stage in range(6)]
    assert zones == [{"a"}] * 3 + [{"b"}] * 3 and pool.count_replicas() == [8] * 6
