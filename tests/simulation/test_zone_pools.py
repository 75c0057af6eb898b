"""Where the workers of several zones go. The real `SlotFinder` of each runs against fluid stages."""

import itertools

import pytest
from msgspec.structs import replace

from kinetic.protocol.pool_record import decode_pool_record
from kinetic.protocol.zones import add_zone, get_zone
from tests.simulation.large_pools import LargePool


class ZonedPool(LargePool):
    """It starts without workers."""

    def __init__(self, *arguments, **options):
        self._next_zones = []
        super().__init__(*arguments, **options)

    def start_agents(self, machines):
        super().start_agents([])

    def start_zones(self, spread_seconds=0.0, **machine_counts):
        self._next_zones = [zone for zone, count in machine_counts.items() for _ in range(count)]
        self.random.shuffle(self._next_zones)
        self.add_machines(len(self._next_zones), spread_seconds)

    def destroy_zone(self, zone):
        self.agents = {item: agent for item, agent in self.agents.items() if get_zone(item.disk.host) != zone}

    def list_runs(self):
        """Return the zones of consecutive stages with their number of stages."""
        zones = [set() for _ in range(self.plan.stage_count)]
        for machine in self.agents:
            if machine.stage is not None:
                zones[machine.stage].add(get_zone(machine.disk.host))
        return [("".join(sorted(items)), len(list(group))) for items, group in itertools.groupby(zones)]

    def _create_machine(self, stage, slot):
        machine = super()._create_machine(stage, slot)
        machine.disk.host = add_zone(machine.disk.host, self._next_zones.pop() if self._next_zones else None)
        return machine

    def _write_heartbeats(self):
        """A new chain makes no step until every stage has a worker."""
        if not (self._step or all(self.count_replicas())):
            self.scheduler.call_later(0.1, self._write_heartbeats)
        else:
            super()._write_heartbeats()


def assert_division(pool, expected):
    """`expected` has each zone's number of stages."""
    assert sorted(pool.list_runs()) == sorted(expected.items())


@pytest.mark.parametrize(
    ("shape", "machine_counts", "expected"),
    [
        ((20, 10), {"a": 100, "b": 100}, {"a": 10, "b": 10}),
        ((12, 4), {"a": 8, "b": 24, "c": 16}, {"a": 2, "b": 6, "c": 4}),
        ((12, 1), {"a": 6, "b": 6}, {"a": 6, "b": 6}),
        ((6, 8), {"a": 46, "b": 2}, {"a": 6}),
    ],
)
def test_zones_that_start_together_get_consecutive_stages(shape, machine_counts, expected):
    pool = ZonedPool(*shape)
    pool.start_zones(**machine_counts)
    pool.scheduler.run_for(40)
    assert_division(pool, expected)
    assert pool.counts["moves"] <= 4 + len(pool.agents) // 8
    assert min(pool.count_replicas()) == min(machine_counts[zone] // count for zone, count in expected.items())


def test_zone_that_starts_later_takes_half_of_the_stages_and_the_other_takes_them_back():
    pool = ZonedPool(12, 8)
    pool.start_zones(b=48)
    pool.scheduler.run_for(10)
    assert pool.count_replicas() == [4] * 12
    pool.start_zones(3, a=48)
    pool.scheduler.run_for(40)
    assert_division(pool, {"a": 6, "b": 6})
    assert pool.count_replicas() == [8] * 12 and pool.counts["moves"] <= 36
    pool.destroy_zone("a")
    pool.scheduler.run_for(45)
    assert pool.count_replicas() == [4] * 12


def test_replacement_takes_no_slot_in_another_zone():
    pool = ZonedPool(4, 8)
    pool.start_zones(a=16, b=16)
    pool.scheduler.run_for(40)
    machine = next(item for item in pool.agents if get_zone(item.disk.host) == "b")
    pool.agents.pop(machine).announce_exit()
    pool.start_zones(a=1)
    for _ in range(30):
        pool.scheduler.run_for(1)
        assert_division(pool, {"a": 2, "b": 2})


def test_small_zone_serves_a_stage_if_the_job_needs_its_disks():
    pool = ZonedPool(6, 8)
    pool.plan = replace(pool.plan, durable_zones=2)
    pool.start_zones(a=46, b=2)
    pool.scheduler.run_for(40)
    assert pool.list_runs() == [("a", 5), ("ab", 1)]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("busy_share", [1.0, 0.01])
def test_later_zone_gets_its_slots_although_the_vacant_ones_were_in_a_costly_stage(busy_share, seed):
    """With idle workers, no spare adds speed."""
    pool = ZonedPool(2, 2, costs=[4.0, 1.0], seed=seed)
    pool.plan, pool.busy_share = replace(pool.plan, durable_zones=2), busy_share
    pool.start_zones(a=2)
    pool.scheduler.run_for(40)
    assert decode_pool_record(pool.plan, pool.store.records).slot_counts == (3, 1)
    pool.start_zones(10 * seed, b=2)
    pool.scheduler.run_for(90)
    assert pool.list_runs() == [("a", 1), ("b", 1)] and pool.count_replicas() == [2, 2]


@pytest.mark.parametrize("durable_zones", [1, 2])
def test_later_zone_takes_its_stages_from_their_only_replicas(durable_zones):
    pool = ZonedPool(4, 1)
    pool.plan = replace(pool.plan, durable_zones=durable_zones, has_standbys=True)
    pool.start_zones(a=4)
    pool.scheduler.run_for(20)
    pool.start_zones(b=4)
    for _ in range(60):
        pool.scheduler.run_for(1)
        assert all(pool.count_replicas())
    assert pool.list_runs() == [("a", 2), ("b", 2)]


@pytest.mark.parametrize("durable_zones", [1, 2])
@pytest.mark.parametrize("is_elastic", [False, True])
def test_later_zone_replaces_one_worker_if_the_job_needs_its_disks_and_no_stage_can_grow(is_elastic, durable_zones):
    pool = ZonedPool(4, 1)
    pool.plan = replace(pool.plan, durable_zones=durable_zones, is_elastic=is_elastic, has_standbys=False)
    pool.start_zones(a=10)
    pool.scheduler.run_for(20)
    pool.start_zones(b=3)
    pool.scheduler.run_for(60)
    assert pool.list_runs() == ([("a", 3), ("b", 1)] if durable_zones == 2 else [("a", 4)])
    assert pool.count_replicas() == [1] * 4
