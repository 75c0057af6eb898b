"""The division of the stages among zones, and the spread of copies."""

import time
from random import Random
from types import SimpleNamespace

import pytest

from kinetic.network.echo import EchoReply, EchoService
from kinetic.protocol.lag import LagDetector
from kinetic.protocol.zones import Spread, add_zone, divide_stages, get_zone
from tests.simulation.scenario import DEFAULT_PLAN


def list_spares(**worker_counts):
    return [(zone, None) for zone, count in worker_counts.items() for _ in range(count)]


def list_holders(zones, replica_count):
    return [(zone, stage) for stage, zone in enumerate(zones) for _ in range(replica_count)]


def test_failure_domain_carries_its_zone():
    assert get_zone(add_zone("node/10.0.0.1", "eu-1a")) == "eu-1a"
    assert add_zone("rack@3", None) == "rack@3"
    assert get_zone("rack@3") == ""


def test_spread_reserves_its_last_copy_for_another_zone():
    hosts = [add_zone(name, name[0]) for name in ("a1", "a1", "a2", "a3", "b1", "b2")]
    assert Spread(3).select_hosts(hosts) == [hosts[0], hosts[2], hosts[3]]
    assert Spread(3, 2).select_hosts(hosts) == [hosts[0], hosts[2], hosts[4]]
    assert Spread(3, 2).count_missing(hosts[:4]) == 1


@pytest.mark.parametrize(
    ("costs", "worker_counts", "expected"),
    [
        ([1] * 4, {"a": 3}, {"a": range(4)}),
        ([1] * 48, {"b": 480, "a": 480}, {"a": range(24), "b": range(24, 48)}),
        ([1] * 48, {"a": 479, "b": 481}, {"a": range(24), "b": range(24, 48)}),
        ([1] * 6, {"a": 4, "b": 12, "c": 8}, {"a": range(1), "b": range(1, 4), "c": range(4, 6)}),
        ([1, 1, 1, 3], {"a": 6, "b": 6}, {"a": range(3), "b": range(3, 4)}),
        ([1] * 48, {"a": 948, "b": 12}, {"a": range(48), "b": range(0)}),
        ([1, 1, 1, 9], {"a": 2, "b": 2}, {"a": range(2), "b": range(2, 4)}),
        ([1] * 4, {"a": 1, "b": 1}, {"a": range(2), "b": range(2, 4)}),
    ],
)
def test_zones_get_consecutive_stages_by_their_size(costs, worker_counts, expected):
    assert divide_stages(costs, list_spares(**worker_counts)) == expected


def test_small_zone_shares_the_last_stage_if_the_job_needs_its_disks():
    division = divide_stages([1] * 48, list_spares(a=948, b=12, c=1), durable_zones=2)
    assert division == {"a": range(48), "b": range(47, 48), "c": range(0)}


def test_division_changes_only_for_a_clear_gain():
    holders = list_holders("b" * 24 + "a" * 24, 20)
    assert divide_stages([1] * 48, holders + list_spares(a=45)) == {"b": range(24), "a": range(24, 48)}
    division = divide_stages([1] * 48, list_holders("a" * 48, 10) + list_spares(b=480))
    assert division == {"a": range(24), "b": range(24, 48)}


def test_division_covers_each_stage_once_whatever_the_order_of_the_workers():
    random = Random(0)
    for _ in range(300):
        costs = [random.uniform(0.1, 3) for _ in range(random.randint(1, 12))]
        stages = [None, *range(len(costs))]
        workers = [(random.choice("abc"), random.choice(stages)) for _ in range(random.randint(len(costs), 40))]
        division = divide_stages(costs, workers)
        assert sorted(stage for stages in division.values() for stage in stages) == list(range(len(costs)))
        assert division == divide_stages(costs, random.sample(workers, len(workers)))


@pytest.mark.parametrize(("peer_zone", "is_slow"), [("a", True), ("b", False)])
def test_only_late_echoes_from_its_own_zone_make_a_worker_slow(peer_zone, is_slow):
    detector, network = LagDetector(DEFAULT_PLAN), SimpleNamespace(interceptors={}, list_peer_links=dict)
    EchoService(network, detector, lambda: 0.0, "a")
    for index in range(4):
        reply = EchoReply(time.monotonic() - 0.04, 0.0001, peer_zone)
        network.interceptors[EchoReply](SimpleNamespace(probe_address=f"peer{index}"), reply)
    assert detector.is_slow == is_slow
    assert len(detector.remote_round_trips) == (0 if is_slow else 4)
