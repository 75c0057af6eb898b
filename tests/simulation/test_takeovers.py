"""Standbys take over a whole stage of many replicas."""

from kinetic.protocol.messages import Join, Sync
from kinetic.protocol.replica.outbox import _TAKEOVER_STEPS
from tests.simulation.progress import run_until
from tests.simulation.scenario import create_cluster
from tests.simulation.test_candidates import set_slowdown
from tests.simulation.test_noisy_hosts import get_leader

REPLICA_COUNT = 8


def start_cluster(stage_count, **changes):
    settings = {"stage_count": stage_count, "replica_count": REPLICA_COUNT, "batches_per_step": REPLICA_COUNT}
    settings |= {"microbatch_count": 10**6, "failure_timeout_seconds": 1.5, "reduction": "tree", "has_standbys": True}
    cluster = create_cluster(0, **settings | {"outruns_slower_stages": False} | changes)
    run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    cluster.scheduler.run_for(4)
    return cluster


def record_messages(cluster, message_type):
    """Return a list that gets the time, sender, receiver and message of each one that is sent."""
    messages = []

    def record_message(sender, receiver, message):
        if type(message) is message_type:
            messages.append((cluster.scheduler.now, sender, receiver, message))

    cluster.network.filters.append(record_message)
    return messages


def list_active_standbys(leader):
    members = [item.report.member for item in leader.followers.members]
    return [member.address for member in members if member.is_standby and leader.routing.get_count(member.address)]


def test_host_of_a_standby_runs_no_batch_of_its_own_stage_and_relays_none():
    cluster = start_cluster(9)
    set_slowdown(cluster.get_machines(4), 4.0)
    cluster.scheduler.run_for(1.2)
    hosts = list_active_standbys(get_leader(cluster, 4))
    assert len(hosts) == REPLICA_COUNT
    for stage in (0, 1, 2, 3, 5, 6, 7, 8):
        leader = get_leader(cluster, stage)
        lent = [item for item in leader.followers.members if item.report.member.address in hosts]
        assert not any(leader.routing.get_count(item.report.member.address) or item.is_relay for item in lent)
    set_slowdown(cluster.get_machines(4), 1.0)
    cluster.scheduler.run_for(3)
    for machine in cluster.machines:
        assert get_leader(cluster, machine.stage).routing.get_count(machine.address)


def test_first_verdicts_of_a_slow_stage_activate_all_of_its_standbys():
    cluster = start_cluster(3)
    machines = [machine for machine in cluster.get_machines(1) if machine is not cluster.get_leader(1)]
    set_slowdown(machines[:4], 4.0)
    counts = []
    for _ in range(100):
        cluster.scheduler.run_for(0.02)
        counts += [len(list_active_standbys(host.node.leader)) for host in cluster.get_hosts(1) if host.node.leader]
    assert max(counts) == REPLICA_COUNT
    assert counts[-1] == 4  # The others have no verdict, so they get their batches back.


def test_earlier_stage_trains_on_before_slow_replicas_up_to_the_wider_window():
    cluster = start_cluster(2, has_standbys=False)
    machines = [machine for machine in cluster.get_machines(1) if machine is not cluster.get_leader(1)]
    set_slowdown(machines[:6], 2.2)
    for machine in cluster.get_machines(0):
        machine.slowdown = 0.2
    cluster.scheduler.run_for(4)
    window, leader = cluster.checkers.window, get_leader(cluster, 1)
    assert not leader.is_lagging
    assert _TAKEOVER_STEPS <= window.get_lead_steps(0, 1) <= _TAKEOVER_STEPS + window.lead_steps_max
    set_slowdown(machines, 1.0)
    cluster.scheduler.run_for(4)
    assert window.get_lead_steps(0, 1) <= window.lead_steps_max


def test_join_after_a_handover_causes_one_sync():
    cluster = start_cluster(2)
    term, machine = get_leader(cluster).term, cluster.get_leader(0)
    joins, syncs = record_messages(cluster, Join), record_messages(cluster, Sync)
    late_address = next(item.address for item in cluster.get_machines(0)[::-1] if item is not machine)
    cluster.network.filters.append(lambda sender, _, item: 0.1 * (type(item) is Join and sender == late_address))
    set_slowdown([machine], 4.0)
    run_until(cluster, lambda: any(item[2] == late_address and item[3].term > term for item in syncs))
    cluster.scheduler.run_for(0.1)
    synced_at = next(time for time, _, receiver, sync in syncs if receiver == late_address and sync.term > term)
    assert synced_at > min(item[0] for item in joins) + 0.1
    assert [receiver for time, _, receiver, _ in syncs if time == synced_at] == [late_address]
