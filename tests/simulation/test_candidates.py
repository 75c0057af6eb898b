"""The likely successors of a large stage's leader, to which its followers keep connections."""

from collections import defaultdict

import pytest

from kinetic.protocol.messages import OpenHop, Subscribe, Sync
from tests.simulation.host import NodeHost
from tests.simulation.progress import run_until
from tests.simulation.scenario import create_cluster
from tests.simulation.test_noisy_hosts import get_leader


def start_cluster(replica_count, seconds=4):
    settings = {"stage_count": 2, "replica_count": replica_count, "batches_per_step": replica_count}
    settings |= {"microbatch_count": 10**6, "failure_timeout_seconds": 1.5, "reduction": "tree"}
    cluster = create_cluster(0, **settings, has_standbys=True, outruns_slower_stages=False)
    run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    cluster.scheduler.run_for(seconds)
    return cluster


@pytest.fixture
def prepared_addresses(monkeypatch):
    """Return the addresses to which each node has prepared links, by the node's stage and address."""
    addresses = defaultdict(set)
    monkeypatch.setattr(
        NodeHost, "prepare_links", lambda host, address, _: addresses[host.stage, host.address].add(address)
    )
    return addresses


def set_slowdown(machines, slowdown):
    for machine in machines:
        machine.slowdown, machine.is_contended = slowdown, slowdown > 1


@pytest.mark.parametrize("is_whole_stage", [False, True])
def test_every_follower_has_prepared_links_to_the_successor(prepared_addresses, is_whole_stage):
    cluster = start_cluster(8)
    leader = get_leader(cluster)
    followers = {item.report.member.address for item in leader.standbys.list_followers()}
    prepared = {address: prepared_addresses[0, address] | {address} for address in followers}
    assert len(followers) == 16
    machines = [machine for machine in cluster.machines if machine.stage == 0]
    set_slowdown(machines if is_whole_stage else [cluster.get_leader(0)], 4.0)
    cluster.scheduler.run_for(1)
    successor = get_leader(cluster).followers.leader
    assert (get_leader(cluster).term, successor.is_standby) == (leader.term + 1, is_whole_stage)
    assert all(successor.address in addresses for addresses in prepared.values())


def test_handovers_keep_the_same_candidates(prepared_addresses):
    cluster = start_cluster(8)
    prepared_addresses.clear()
    term = get_leader(cluster).term
    for _ in range(4):
        machine = cluster.get_leader(0)
        set_slowdown([machine], 4.0)
        run_until(cluster, lambda machine=machine: cluster.get_leader(0) not in (None, machine))
        set_slowdown([machine], 1.0)
        cluster.scheduler.run_for(2)
    assert get_leader(cluster).term >= term + 4
    assert len(set().union(*(addresses for key, addresses in prepared_addresses.items() if key[0] == 0))) == 3


@pytest.mark.parametrize(("slowdown", "expected_count"), [(2.5, 0), (8.0, 1)])
def test_backoff_after_overloaded_leaders_delays_no_handover_under_severe_lag(slowdown, expected_count):
    cluster = start_cluster(8)
    leader = get_leader(cluster)
    leader._handover.overload_count = 4
    set_slowdown([machine := cluster.get_leader(0)], slowdown)
    cluster.scheduler.run_for(1)
    assert machine.process.detector.is_slow and cluster.commit_records[0].term == leader.term + expected_count


def test_slow_leader_keeps_its_term_while_a_large_stage_starts():
    cluster = start_cluster(8, seconds=0)
    machine = cluster.get_leader(0)
    set_slowdown([machine], 4.0)
    cluster.scheduler.run_for(2)
    assert machine.process.detector.is_slow and cluster.commit_records[0].term == 1
    cluster.scheduler.run_for(2)
    assert cluster.get_leader(0) is not machine


def test_sender_keeps_its_ready_links_when_the_next_stage_changes():
    cluster, dials = start_cluster(8), []
    outbox = cluster.get_leader(0).process.node.replica._outbox
    cluster.network.filters.append(lambda _, __, message: dials.append(message) if type(message) is OpenHop else None)
    addresses = list(outbox._ring)
    for rank in range(len(addresses)):
        outbox.set_members(rank, addresses, [], skips_steps=False)
    assert len(outbox._receivers) < len(addresses) and not dials


def test_small_stage_prepares_no_links(prepared_addresses):
    start_cluster(4)
    assert not prepared_addresses


def test_relay_keeps_a_subscription_that_precedes_its_first_sync():
    cluster, subscriptions = start_cluster(8), []
    leader = get_leader(cluster)
    relays = {item.report.member.address for item in leader.followers.members if item.is_relay}

    def delay_relay_syncs(sender, receiver, message):
        if type(message) is Subscribe and message.stage == 0 and message.is_relayed and message.term > leader.term:
            subscriptions.append((sender, receiver))
        is_new = type(message) is Sync and message.term > leader.term and message.parent == receiver
        return 0.01 if is_new and receiver in relays else None

    cluster.network.filters.append(delay_relay_syncs)
    set_slowdown([cluster.get_leader(0)], 4.0)
    cluster.scheduler.run_for(1)
    assert any(receiver in relays for _, receiver in subscriptions)
    assert len(subscriptions) == len(set(subscriptions))
