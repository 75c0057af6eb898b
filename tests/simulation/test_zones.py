"""Jobs in several zones. `ZonedCluster` checks the zones of every commit and of every change of the roster."""

import pytest

from kinetic.protocol import roster_editor
from kinetic.protocol.recovery.state import STATUS_KEY, decode_status
from kinetic.protocol.stage import commit_record_writer
from kinetic.protocol.zones import get_zone
from tests.simulation.copies import destroy_disks
from tests.simulation.departures import list_holders, remove_machines
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.recovery import read_roster
from tests.simulation.runs import check_audit, finish_job, start_training
from tests.simulation.zones import (
    FAILOVER_TIMEOUT_COUNT,
    create_zoned_cluster,
    destroy_zone,
    run_zone_seed,
    start_replacements,
)


def start_job(zones, **changes):
    return start_training(create_zoned_cluster(zones, pass_seconds=0.1, **changes))


def list_stage_zones(cluster):
    return ["".join(sorted(cluster.list_zones(stage))) for stage in range(cluster.plan.stage_count)]


def await_zone_quorum(cluster, expected):
    deadline = cluster.scheduler.now + FAILOVER_TIMEOUT_COUNT
    run_until(cluster, lambda: cluster.store.server.roster.zone_quorum == expected or cluster.scheduler.now > deadline)
    assert cluster.store.server.roster.zone_quorum == expected


def lose_second_zone(cluster):
    start_replacements(cluster, destroy_zone(cluster, "b"), "a")
    cluster.scheduler.run_for(FAILOVER_TIMEOUT_COUNT)
    run_for(cluster, 2)
    assert all(record.commit.is_single_zone for record in cluster.commit_records.values())


def move_last_stage(cluster, zone):
    machines = cluster.get_machines(cluster.plan.stage_count - 1)
    start_replacements(cluster, machines, zone)
    remove_machines(cluster, machines)


@pytest.mark.parametrize(("zones", "replica_count"), [("aaabbb", 1), ("aabb", 2), ("ab", 3)])
def test_commits_stay_in_their_zone_by_default(zones, replica_count):
    cluster = start_job(zones, replica_count=replica_count, durable_zones=1, has_standbys=True)
    run_for(cluster, 3)
    assert list_stage_zones(cluster) == list(zones)


def test_zone_with_too_few_disks_uses_another():
    assert list_stage_zones(start_job("aaab", replica_count=2, durable_zones=1))[-1] == "ab"


def test_stages_far_from_the_other_zone_send_it_one_copy():
    cluster = start_job("aaaaaab", replica_count=3)
    run_for(cluster, 2)
    for stage in range(6):
        assert sorted(get_zone(machine.disk.host) for machine in list_holders(cluster, stage)) == ["a", "a", "b"]


def test_window_covers_the_round_trip_to_another_zone():
    step_counts = []
    for is_measured in (False, True):
        cluster = create_zoned_cluster(
            "ab", replica_count=1, durable_copies=1, durable_zones=1, pass_seconds=0.001, latency_seconds=0.02
        )
        start_training(cluster).machines[0].process.detector.remote_round_trips |= {"s1r0": 0.04} if is_measured else {}
        run_for(cluster, 3)
        step_counts.append(cluster.commit_records[1].step)
    assert step_counts[1] > 1.8 * step_counts[0]


def test_slow_stage_gets_only_standbys_of_its_zone():
    cluster = start_job("aabb", replica_count=2, durable_zones=1, has_standbys=True)
    run_for(cluster, 5)
    for machine in cluster.get_machines(1):
        machine.slowdown, machine.is_contended = 10, True
    members = set()
    for _ in range(30):
        run_for(cluster, 0.2)
        members.update(member for member in cluster.commit_records[1].get_members() if member.is_standby)
    assert {member.zone for member in cluster.commit_records[1].standbys} >= {"b"}
    assert {member.zone for member in members} == {"a"}


def test_loss_of_a_zone_loses_saved_versions_by_default():
    with pytest.raises(Violation, match="has no copy"):
        cluster = start_job("ab", durable_zones=1)
        run_for(cluster, 2)
        destroy_zone(cluster, "b")


def test_job_continues_in_one_zone_and_spreads_again():
    cluster = start_job("ab", microbatch_count=1200)
    cluster.request_checkpoint()
    run_for(cluster, 3)
    lose_second_zone(cluster)
    move_last_stage(cluster, "c")
    run_for(cluster, 10)
    assert not read_roster(cluster.store.server).allows_single_zone
    for stage, record in cluster.commit_records.items():
        assert record.pins and all(cluster.list_zones(stage, item) == {"a", "c"} for item in record.list_versions())
    start_replacements(cluster, destroy_zone(cluster, "a"), "d")
    finish_job(cluster)
    check_audit(cluster)


@pytest.mark.parametrize(("zones", "saves"), [("ab", False), ("abb", False), ("abc", True)])
def test_zone_that_is_cut_off_loses_its_stages_only_to_two_others(zones, saves):
    """Bug 1203. Both sides reach the store."""
    run_for(cluster := start_job(zones, replica_count=3, has_standbys=True, microbatch_count=10**5), 3)
    addresses = {machine.address for machine in cluster.list_machines("a")}
    cluster.network.add_partition(lambda sender, receiver: (sender in addresses) != (receiver in addresses))
    cluster.scheduler.run_for(2 * cluster.plan.failure_timeout_seconds)
    commit_id = cluster.commit_records[0].commit_id
    cluster.scheduler.run_for(FAILOVER_TIMEOUT_COUNT * cluster.plan.failure_timeout_seconds)
    assert not cluster.statistics["single-zone commits"]
    assert (cluster.commit_records[0].commit_id > commit_id) == saves


def spread_with_an_isolated_stage(cluster):
    """A second zone returns, which the middle stage cannot reach."""
    addresses = {machine.address for machine in cluster.get_machines(1)}
    new_addresses = {f"spare{len(cluster.disks) + index}" for index in range(cluster.plan.replica_count)}
    cluster.network.add_partition(lambda sender, receiver: sender in addresses and receiver in new_addresses)
    move_last_stage(cluster, "c")
    cluster.scheduler.run_for(12)


def test_leader_with_an_expired_permission_saves_nothing_in_one_zone():
    lose_second_zone(cluster := start_job("aaab"))
    spread_with_an_isolated_stage(cluster)
    assert not read_roster(cluster.store.server).allows_single_zone
    assert "1 of durable_zones=2" in cluster.commit_records[1].pause_reason


def test_checker_notices_a_commit_without_its_guard(monkeypatch):
    lose_second_zone(cluster := start_job("aaab"))
    monkeypatch.setattr(commit_record_writer, "list_location_guards", lambda *_: [])
    with pytest.raises(Violation, match="in one zone"):
        spread_with_an_isolated_stage(cluster)


@pytest.mark.parametrize("zone", "abc")
def test_three_zones_survive_the_loss_of_one_with_the_store(zone):
    cluster = start_job("abc", microbatch_count=400)
    await_zone_quorum(cluster, 2)
    machines = destroy_zone(cluster, zone)
    cluster.store.replace_server({})
    start_replacements(cluster, machines, "b" if zone == "a" else "a")
    finish_job(cluster)
    check_audit(cluster)


@pytest.mark.parametrize(("zones", "further_count"), [("ab", 0), ("abc", 1)])
def test_recovery_waits_for_disks_that_may_have_continued_alone(zones, further_count):
    cluster = start_job(zones)
    run_for(cluster, 10)
    destroy_zone(cluster, "a")
    for machine in cluster.list_machines("b")[:further_count]:
        cluster.stop_process(machine, is_power_loss=True)
    recovery_count = cluster.statistics["recoveries"]
    cluster.store.replace_server({})
    cluster.scheduler.run_for(30)
    risks = decode_status(cluster.store.records, STATUS_KEY, cluster.store.server.state).risks
    assert sum("has not reported" in risk for risk in risks) == 3 + further_count
    assert cluster.statistics["recoveries"] == recovery_count


@pytest.mark.parametrize(("zones", "copy_count"), [("aab", 2), ("aaaabb", 3)])
def test_zone_with_few_replicas_admits_replacements_after_the_loss_of_the_other(zones, copy_count):
    cluster = start_job(zones, replica_count=1, durable_copies=copy_count, microbatch_count=200)
    run_for(cluster, 6)
    start_replacements(cluster, destroy_zone(cluster, "a"), "b")
    cluster.scheduler.run_for(FAILOVER_TIMEOUT_COUNT)
    finish_job(cluster)
    check_audit(cluster)


def test_job_starts_although_its_first_stage_is_long_alone():
    cluster = create_zoned_cluster("ab", replica_count=1, durable_copies=2, microbatch_count=20)
    cluster.machines.remove(late_machine := cluster.machines[1])
    cluster.scheduler.run_for(10)
    cluster.machines.append(late_machine)
    cluster.start_process(late_machine)
    finish_job(cluster)


def test_zone_quorum_falls_so_that_a_second_zone_may_be_lost():
    cluster = start_job("abc")
    await_zone_quorum(cluster, 2)
    start_replacements(cluster, destroy_zone(cluster, "c"), "a")
    await_zone_quorum(cluster, 1)
    lose_second_zone(cluster)


def test_checker_notices_a_roster_change_in_one_zone(monkeypatch):
    cluster = start_job("abc")
    await_zone_quorum(cluster, 2)
    monkeypatch.setattr(
        roster_editor, "compute_quorum_spread", lambda *_: cluster.plan.copy_spread._replace(zone_count=1)
    )
    monkeypatch.setattr(
        roster_editor, "_order_disks", lambda roster, _: sorted(roster.hosts, key=lambda name: roster.hosts[name][-1])
    )
    cluster.network.add_partition(lambda sender, receiver: sender.startswith("spare") and receiver[:2] in ("s1", "s2"))
    with pytest.raises(Violation, match="only the zones"):
        machines = destroy_zone(cluster, "b")
        start_replacements(cluster, machines, "a")
        cluster.scheduler.run_for(20)


@pytest.mark.parametrize("is_announced", [False, True])
def test_lost_or_leaving_copy_is_replaced_in_the_other_zone(is_announced):
    cluster = start_job("aab", microbatch_count=40)
    finish_job(cluster)
    run_for(cluster, 1)
    machines = [machine for machine in list_holders(cluster, 0) if machine in cluster.list_machines("b")]
    if is_announced:
        remove_machines(cluster, machines)
    else:
        destroy_disks(cluster, machines)
        cluster.machines.remove(*machines)
        cluster.scheduler.run_for(8)
    assert sorted(get_zone(machine.disk.host) for machine in list_holders(cluster, 0)) == ["a", "a", "b"]
    destroy_zone(cluster, "a")


@pytest.mark.parametrize("seed", range(6))
def test_seed_keeps_every_promise(seed):
    assert run_zone_seed(seed)
