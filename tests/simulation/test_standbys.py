"""Standbys on the simulator, whose checkers watch every promise meanwhile. All times are simulated."""

from collections import defaultdict
from random import Random

import pytest

from kinetic.protocol.messages import Assign, Forward
from tests.simulation.cluster import Cluster
from tests.simulation.departures import remove_machines
from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import await_checkpoint
from tests.simulation.scenario import change_scenario
from tests.simulation.standbys import measure_goodput, scale_slowdown, start_cluster

SETTINGS = {"pass_seconds": 0.02, "outruns_slower_stages": False}


def start_chain(stage_count=4, replica_count=1, spare_count=0, **changes):
    cluster = start_cluster(stage_count, replica_count, **SETTINGS | {"batches_per_step": replica_count} | changes)
    for index in range(spare_count):
        cluster.start_process(cluster.add_machine(None, 0, f"spare{index}", f"spare{index}"))
    run_for(cluster, 2 * spare_count)
    return cluster


def list_active_standbys(cluster):
    return [host for host in cluster.get_hosts() if host.node.context.member.is_standby and not host.node.is_idle]


def count_restarts(cluster):
    return sum(host.node.replica.create_report(has_leader=True).restart_count for host in cluster.get_hosts())


@pytest.mark.parametrize("replica_count", [1, 2, 4])
@pytest.mark.parametrize("stage", [0, 2, 3])
def test_standbys_replace_a_slow_stage_and_return_it_without_a_repeated_pass(stage, replica_count):
    cluster = start_chain(4, replica_count, batches_per_step=2 * replica_count)
    goodput = measure_goodput(cluster, 4)
    assert not cluster.standby_pass_counts
    scale_slowdown(cluster, stage, 8)
    run_for(cluster, 3)
    assert {host.stage for host in list_active_standbys(cluster)} == {stage}
    assert cluster.commit_records[stage].leader.is_standby and not cluster.commit_records[stage].is_lagging
    # The first slow pass holds the interpreter lock, so its replica may count as frozen and lose that step's batches.
    assert (restart_count := count_restarts(cluster)) <= cluster.reroutable_count
    assert measure_goodput(cluster, 4) > 0.55 * goodput
    cluster.request_checkpoint()
    await_checkpoint(cluster)
    scale_slowdown(cluster, stage, 1 / 8)
    run_for(cluster, 5)
    assert not list_active_standbys(cluster) and not cluster.commit_records[stage].leader.is_standby
    assert measure_goodput(cluster, 4) > 0.95 * goodput
    assert count_restarts(cluster) == restart_count and not cluster.statistics["missed cuts"]


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_standbys_continue_after_one_of_their_hosts_fails_and_the_slow_replicas_get_no_batch(is_power_loss):
    cluster = start_cluster(4, 4, pass_seconds=0.02)
    goodput = measure_goodput(cluster, 2)
    scale_slowdown(cluster, 1, 4)
    cluster.scheduler.run_for(1)
    cluster.stop_process(cluster.get_machines(3)[-1], is_power_loss=is_power_loss)
    cluster.scheduler.run_for(6)
    replicas = [process.node.replica for process in cluster.get_processes(1)]
    forward_counts = [replica.forward_count for replica in replicas]
    cluster.scheduler.run_for(4)
    assert measure_goodput(cluster, 4) > 0.6 * goodput
    assert [replica.forward_count for replica in replicas] == forward_counts


def test_backlog_waits_for_the_links_to_new_standbys():
    cluster = start_cluster(3, 8, pass_seconds=0.02, batches_per_step=24)
    replicas, inbox_counts = [host.node.replica for host in cluster.get_hosts(1)], []
    scale_slowdown(cluster, 1, 4)
    for _ in range(50):
        cluster.scheduler.run_for(0.1)
        inbox_counts.append(max(len(replica.inbox.list_queued()) for replica in replicas))
    assert list_active_standbys(cluster) and max(inbox_counts[30:]) <= 1.25 * max(inbox_counts[:30])


def test_idle_standby_gets_no_weights_and_is_not_a_replica_in_the_commit_record():
    cluster = start_chain()
    standbys = [host for host in cluster.get_hosts() if host.node.context.member.is_standby]
    assert {host.stage for host in standbys} == set(range(4))
    assert all(host.node.is_idle and not +host.model.usage for host in standbys)
    for stage, record in cluster.commit_records.items():
        assert record.get_members() == [record.leader] and record.term == 1
        assert {member.address for member in record.standbys} == {h.address for h in standbys if h.stage == stage}


def test_standby_that_returns_a_batch_before_it_has_weights_is_idle_again():
    cluster = start_chain(3, 2)
    node = next(host.node for host in cluster.get_hosts(0) if host.node.context.member.is_standby)
    node.replica.inbox.handle_assign(Assign([10**6], []))
    node.replica.inbox.return_attempt(node.replica.inbox.attempts[10**6])
    assert node.replica.is_idle


def test_spare_takes_a_slow_stage_at_the_full_rate_and_stores_no_copy():
    cluster = start_chain(spare_count=1)
    goodput = measure_goodput(cluster, 4)
    scale_slowdown(cluster, 1, 8)
    run_for(cluster, 2)
    assert [host.process.machine for host in list_active_standbys(cluster)] == [cluster.machines[-1]]
    assert measure_goodput(cluster, 4) > 0.95 * goodput
    assert cluster.get_leader(1) is cluster.machines[-1] and not cluster.machines[-1].disk.files


def test_stage_moves_on_when_the_host_of_its_standby_becomes_slow():
    cluster = start_chain(6)
    scale_slowdown(cluster, 1, 8)
    run_for(cluster, 2)
    assert cluster.get_leader(1).stage == 5
    scale_slowdown(cluster, 5, 8)
    run_for(cluster, 3)
    assert {cluster.get_leader(stage).stage for stage in (1, 5)}.isdisjoint({1, 5})


@pytest.mark.parametrize("is_power_loss", [False, True])
@pytest.mark.parametrize("replica_count", [1, 2])
def test_chain_trains_on_after_all_machines_of_a_stage_have_failed(replica_count, is_power_loss):
    cluster = start_chain(4, replica_count, durable_copies=3)
    goodput = measure_goodput(cluster, 4)
    for machine in cluster.get_machines(1):
        cluster.stop_process(machine, is_power_loss=is_power_loss)
    cluster.scheduler.run_for(4 * cluster.plan.failure_timeout_seconds)
    assert measure_goodput(cluster, 4) > 0.4 * goodput


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_standby_that_starts_after_the_death_of_its_stage_takes_over(is_power_loss):
    """Bug 1201: it has never had a sync, and no recovery has left the stage's record vacant."""
    cluster = start_chain(6, durable_copies=3)
    goodput = measure_goodput(cluster, 2)
    addresses = {host.node.context.member.address for host in cluster.get_hosts() if host.node.context.stage == 2}
    machines = [machine for machine in cluster.machines if machine.address in addresses]
    for machine in machines:
        cluster.stop_process(machine, is_power_loss=is_power_loss)
    for machine in machines:
        if machine.stage != 2:
            cluster.start_process(machine)
    cluster.scheduler.run_for(14 * cluster.plan.failure_timeout_seconds)
    assert cluster.commit_records[2].leader.is_standby and not cluster.statistics["recoveries"]
    assert measure_goodput(cluster, 4) > 0.4 * goodput


@pytest.mark.parametrize("spare_count", [0, 1])
def test_sole_replica_that_leaves_hands_its_stage_to_a_standby(spare_count):
    cluster = start_chain(spare_count=spare_count)
    counts, history = [], cluster.checkers.histories[1]
    for seconds in range(8):
        cluster.scheduler.call_later(seconds, lambda: counts.append(history.applied.bit_count()))
    remove_machines(cluster, [cluster.machines[1]])
    run_for(cluster, 8)
    assert len(set(counts)) == 8 and cluster.commit_records[1].leader.is_standby


@pytest.mark.parametrize("delay_seconds", [0, 0.013, 0.03, 0.07])
@pytest.mark.parametrize("stage", [0, 1, 3])
def test_no_step_waits_for_the_exit_of_a_sole_replica_that_leaves(stage, delay_seconds):
    cluster = start_chain()
    cluster.scheduler.run_for(delay_seconds)
    counts, history = [], cluster.checkers.histories[stage]
    for index in range(6):
        cluster.scheduler.call_later(index / 2, lambda: counts.append(history.applied.bit_count()))
    remove_machines(cluster, cluster.get_machines(stage))
    run_for(cluster, 3)
    assert len(set(counts)) == 6


def test_stage_that_is_always_far_slower_than_the_others_gets_standbys():
    cluster = start_chain(4, 2, batches_per_step=8, has_standbys=False)
    expected = measure_goodput(cluster, 4)
    cluster = Cluster(change_scenario(cluster.scenario, has_standbys=True), Random(0))
    for machine in cluster.get_machines(1):
        machine.slowdown = 4
    run_for(cluster, 10)
    assert set(cluster.standby_pass_counts) == {1} and measure_goodput(cluster, 4) > 0.55 * expected


def test_stage_that_was_slow_from_its_start_is_measured_again_and_loses_its_standbys():
    cluster = Cluster(start_chain(4, 2, batches_per_step=4).scenario, Random(0))
    for machine in cluster.get_machines(1):
        machine.slowdown = 12
    run_for(cluster, 15)
    assert not any(process.node.batch_share for process in cluster.get_processes(1))
    for machine in cluster.get_machines(1):
        machine.slowdown = 1
    run_for(cluster, 60)
    assert not list_active_standbys(cluster)


def test_stage_lags_through_the_trials_of_its_slow_replicas_if_the_user_has_set_limits():
    cluster = start_chain(2, 2, batches_per_step=1, outruns_slower_stages=True)
    for machine in cluster.get_machines(1):
        machine.slowdown = 5
    run_until(cluster, lambda: cluster.commit_records[1].leader.is_standby)
    term = cluster.commit_records[1].term
    for _ in range(400):
        cluster.scheduler.run_for(0.02)
        leaders = [host.node.leader for host in cluster.get_hosts(1) if host.node.leader]
        assert all(leader.is_lagging for leader in leaders if leader.routing.version[0])
    assert cluster.commit_records[1].term > term + 1


def test_slower_stage_that_mostly_waits_for_its_links_gets_no_standby():
    """Bug 697."""
    cluster = start_chain(3, 1, activation_bytes=4_000_000, bytes_per_second=1e7)
    cluster = Cluster(change_scenario(cluster.scenario, pass_seconds=0.002), Random(0))
    cluster.get_machines(1)[0].slowdown = 4
    run_for(cluster, 20)
    assert not cluster.standby_pass_counts


def test_standby_keeps_the_term_although_another_offers_somewhat_more_time():
    """Bug 696."""
    cluster = start_chain(5)
    scale_slowdown(cluster, 2, 8)
    run_for(cluster, 3)
    record = cluster.commit_records[2]
    for host in cluster.get_hosts(2):
        if host.node.context.member.is_standby:
            host.node.set_time_share(0.5 if host.node.leader else 0.9)
            host.node.set_time_share = lambda _: None
    run_for(cluster, 3)
    assert record.leader.is_standby and cluster.commit_records[2].term == record.term


def test_one_slow_replica_of_many_gets_no_standby_from_another_stage():
    cluster = start_chain(3, 8)
    machine = cluster.find_machine(1, is_leader=False)
    machine.slowdown, machine.is_contended = 8, True
    run_for(cluster, 3)
    assert not cluster.standby_pass_counts


def test_standbys_are_in_other_failure_domains_than_their_stage():
    cluster = start_chain(6, host_count=3)  # The preferred stage of each process is on its own machine.
    for stage in range(5):
        own, *standbys = cluster.machines[stage].process.hosts
        assert [cluster.machines[item.stage].disk.host != own.process.disk.host for item in standbys] == [True, True]


def test_three_hosts_take_turns_with_the_steps_of_a_slow_stage_whose_step_is_one_batch():
    cluster = start_chain(8)
    goodput = measure_goodput(cluster, 10)
    scale_slowdown(cluster, 2, 6)
    run_for(cluster, 3)
    assert [host.node.batch_share > 0 for host in list_active_standbys(cluster)] == [True] * 3
    assert measure_goodput(cluster, 20) > 0.84 * goodput  # 0.80 with one host


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1581: three hosts make one step too few at first")
@pytest.mark.parametrize("baseline_seconds", [3, 10])
def test_three_hosts_reach_their_rate_in_the_first_seconds_after_a_takeover(baseline_seconds):
    cluster = start_chain(8)
    goodput = measure_goodput(cluster, baseline_seconds)
    scale_slowdown(cluster, 2, 6)
    run_for(cluster, 3)
    assert measure_goodput(cluster, 5) > 0.84 * goodput


def test_each_batch_to_or_from_hosts_that_take_turns_is_acknowledged_at_once():
    """The link's next batch may be a window later, so a deferred acknowledgement would wait for the next tick."""
    cluster = start_chain(5)
    scale_slowdown(cluster, 2, 8)
    run_for(cluster, 3)
    on_send, flags = cluster.network.on_send, defaultdict(set)  # by the sending stage

    def record_forward(end, message, byte_count):
        if type(message) is Forward:
            flags[end.stage].add(message.needs_credit)
        on_send(end, message, byte_count)

    cluster.network.on_send = record_forward
    run_for(cluster, 2)
    assert flags[1] == flags[2] == {True} and False in flags[0] | flags[3]


def test_least_busy_process_leads_each_stage_of_a_lag_that_moves():
    cluster = start_chain(6)
    for stage in (1, 3, 2, 0):
        scale_slowdown(cluster, stage, 8)
        run_for(cluster, 2)
        assert cluster.get_leader(stage).stage == 5
        scale_slowdown(cluster, stage, 1 / 8)
