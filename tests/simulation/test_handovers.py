"""Handovers and early elections on the simulator, whose checkers watch every promise. All times are simulated."""

import pytest
from msgspec.structs import replace

from kinetic.protocol.messages import Handover, Join
from kinetic.protocol.records import LOADING_REASON, get_commit_record_key
from kinetic.protocol.stage.election import Election
from kinetic.protocol.stage.leader import Leader
from tests.simulation.faults import Faults
from tests.simulation.handovers import inject_faults_among_handovers, repeat_handovers, request_handover
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import await_checkpoint, check_audit, finish_job, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_stalls import measure_longest_gap

FAST_JOB = {"pass_seconds": 0.002, "latency_seconds": 0.0005, "fsync_seconds": 0.003, "failure_timeout_seconds": 1.5}


def start_job(seed=0, **changes):
    cluster = start_training(create_cluster(seed, **FAST_JOB | {"microbatch_count": 10**6} | changes))
    run_for(cluster, 1)
    return cluster


def count_terms(cluster):
    return sum(record.term - record.epoch for record in cluster.commit_records.values())


def measure_step_gap(cluster, stage, seconds):
    """Return the longest time within the next `seconds` in which no leader of `stage` makes a step, saved or not."""
    times, check_step = [cluster.scheduler.now], cluster.checkers.check_step

    def record_step(state):
        times.extend([cluster.scheduler.now] * (state.stage == stage))
        check_step(state)

    cluster.checkers.check_step = record_step
    cluster.scheduler.run_for(seconds)
    return max(end - start for start, end in zip(times, [*times[1:], cluster.scheduler.now], strict=True))


def test_claim_of_a_term_does_not_repeat_the_state_of_the_previous_leader():
    cluster = start_job()
    term = cluster.commit_records[1].term
    cluster.stop_process(cluster.find_machine(1, is_leader=True), is_power_loss=False)
    first_records, check_record = {}, cluster._handle_commit_record

    def record_claim(stage, commit_record):
        first_records.setdefault((stage, commit_record.term), commit_record)
        check_record(stage, commit_record)

    cluster._handle_commit_record = record_claim
    run_for(cluster, 10)
    assert first_records[1, term + 1].pause_reason == LOADING_REASON and cluster.commit_records[1].pause_reason is None


def test_promises_hold_under_two_thousand_handovers_with_kills_partitions_and_checkpoints():
    cluster = start_job(stage_count=3, replica_count=3, batches_per_step=3, pass_seconds=0.02)
    while count_terms(cluster) < 2000:
        faults = inject_faults_among_handovers(cluster, 10, ["crash", "partition", "pause"], 4, 0.02)
        await_checkpoint(cluster, faults)
    check_audit(cluster)
    assert len(cluster.checkpoints) >= 3


@pytest.mark.parametrize("rule", ["synthetic", "delayed", "backprop"])
def test_continual_handovers_repeat_no_pass_miss_no_cut_and_keep_saving(rule):
    cluster = start_job(rule=rule, max_staleness_steps=8)
    repeat_handovers(cluster, 0.01, lambda: False)
    for _ in range(4):
        cluster.request_checkpoint()
        await_checkpoint(cluster)
    run_for(cluster, 2)  # Under `delayed`, no batch follows a cut until the cut is complete.
    assert measure_longest_gap(cluster, 1, 2) < (0.2 if rule == "backprop" else 0.5)  # It saves at each handover.
    assert count_terms(cluster) > 40 and len(cluster.checkpoints) == 4
    assert not cluster.statistics["missed cuts"]
    assert all(record.term == 1 + record.handover_count for record in cluster.commit_records.values())
    assert max(cluster.checkers.forward_counts.values()) <= cluster.checkers.issued_count
    check_audit(cluster)


def test_successor_leads_although_the_reply_to_its_claim_is_lost():
    cluster = start_job(stage_count=1)
    leader, host = cluster.get_leader(0), cluster.find_machine(0, is_leader=False).process.hosts[0]

    def lose_reply(key, revision, value, on_result, guards=()):
        del host.swap_record
        cluster.stop_process(leader, is_power_loss=False)
        host.swap_record(key, revision, value, lambda _: on_result(None), guards)

    host.swap_record = lose_reply
    request_handover(cluster, 0)
    cluster.scheduler.run_for(3)
    assert host.node.leader and host.node.leader.term == 3


@pytest.mark.parametrize("stage", range(3))
def test_handover_does_not_wait_for_a_disk(stage):
    cluster = start_job(fsync_seconds=0.3)
    request_handover(cluster, stage)
    assert measure_step_gap(cluster, stage, 1) < 0.1 and cluster.commit_records[stage].term == 2


@pytest.mark.parametrize("delay_seconds", [0, 0.002, 0.02, 0.04])
@pytest.mark.parametrize("is_power_loss", [False, True])
def test_stage_rolls_back_if_the_successor_dies_with_the_transferred_steps(is_power_loss, delay_seconds):
    cluster = start_job(microbatch_count=2000, fsync_seconds=0.05)
    faults, machine = Faults(cluster), cluster.find_machine(1, is_leader=False)
    request_handover(cluster, 1)
    cluster.scheduler.run_for(delay_seconds)
    faults.restart_machine(machine, 3, is_power_loss=is_power_loss)
    assert measure_step_gap(cluster, 1, 2.5) < 1.2
    finish_job(cluster, faults)
    check_audit(cluster)


def test_successor_saves_the_transferred_steps_although_it_is_exiting():
    cluster = start_job(commit_seconds=30)
    successor, leader = cluster.find_machine(1, is_leader=False).process, cluster.get_leader(1).process.node.leader
    step = leader._stepper.step
    request_handover(cluster, 1)
    successor.prepare_exit()
    cluster.scheduler.run_for(0.005)
    run_until(cluster, successor.prepare_exit)
    assert cluster.commit_records[1].commit.state.step >= step


@pytest.mark.parametrize("exiting_roles", [["leader", "successor"], ["leader"], ["successor"], []], ids=str)
def test_leader_saves_its_steps_if_an_exit_or_a_long_step_delays_their_transfer(exiting_roles):
    cluster = start_job(commit_seconds=30)
    machines = {"leader": cluster.get_leader(1), "successor": cluster.find_machine(1, is_leader=False)}
    process = machines["leader"].process
    leader = process.node.leader
    process.steps.start_hang()
    cluster.scheduler.run_for(0.05)
    request_handover(cluster, 1)
    cluster.scheduler.run_for(0.01)
    step = leader._stepper.step
    assert leader._handover.is_transferring and leader.saved_step < step
    for role in exiting_roles:
        machines[role].process.is_leaving = True
        machines[role].process.prepare_exit()
    cluster.scheduler.run_for(0.1 if exiting_roles else 1)
    if "successor" in exiting_roles:
        cluster.stop_process(machines["successor"], is_power_loss=False)
    process.steps.end_hang()
    cluster.scheduler.run_for(0.5)
    assert leader.saved_step >= step


def test_checkers_notice_a_transfer_of_steps_that_an_earlier_term_has_not_saved(monkeypatch):
    monkeypatch.setattr(Leader, "_is_base_saved", lambda leader: True)
    with pytest.raises(Violation, match=r"P1|P2|audit"):
        cluster = start_job(fsync_seconds=0.05)
        inject_faults_among_handovers(cluster, 3, [], 1, 0.05)
        run_for(cluster, 1)
        check_audit(cluster)


def test_checkers_notice_a_transfer_without_its_step_records():
    def drop_records(_end, message):
        if type(message) is Handover:
            message.transfer = replace(message.transfer, records=[])

    cluster = start_job()
    cluster.network.on_receive = drop_records
    with pytest.raises(Violation, match="P1: the step records"):
        inject_faults_among_handovers(cluster, 1, [], 1, 0.2)


@pytest.mark.parametrize("shape", [{"replica_count": 3}, {"replica_count": 1, "has_standbys": True}], ids=str)
@pytest.mark.parametrize("stage", range(3))
@pytest.mark.parametrize(("is_power_loss", "gap_seconds_max"), [(False, 0.25), (True, 1.15)])
def test_steps_resume_soon_after_the_leader_dies(is_power_loss, gap_seconds_max, stage, shape):
    cluster = start_job(**shape)
    run_for(cluster, 4)
    cluster.stop_process(cluster.get_leader(stage), is_power_loss=is_power_loss)
    assert measure_step_gap(cluster, stage, 3) < gap_seconds_max


@pytest.mark.parametrize("fault", ["held lock", "brief pauses", "reset links", "paused job"])
def test_running_leader_is_not_replaced(fault):
    cluster = start_job(replica_count=3)
    process, terms = cluster.get_leader(1).process, []
    process.node.leader._handover._find_successor = lambda: None
    for _ in range(5):
        if fault == "held lock":
            process.block_for(2)
        elif fault == "brief pauses":
            process.pause_for(0.45)
        elif fault == "reset links":
            for end in cluster.network.get_ends(process):
                end.break_link()
        for other in cluster.get_processes() if fault == "paused job" else ():
            other.pause_for(1.1)
        cluster.scheduler.run_for(2.5)
        terms.append(cluster.commit_records[1].term)
    assert terms == [1] * 5


def test_early_elections_back_off_while_every_leader_seems_dead(monkeypatch):
    """A firewall resets the connections between the two replicas, which both reach the store."""
    cluster, times = start_job(stage_count=1, durable_copies=1, pass_seconds=0.02), []
    claim_early = Election._claim_early
    monkeypatch.setattr(
        Election, "_claim_early", lambda *items: times.append(cluster.scheduler.now) or claim_early(*items)
    )
    cluster.network.probe_process = lambda process, _, __, on_result: process.queue_event(on_result, False)
    for _ in range(120):
        for end in list(cluster.network.open_ends):
            end.break_link()
        cluster.scheduler.run_for(0.5)
    assert 4 <= len(times) <= 12


def test_lost_copy_of_a_pin_is_repaired_although_terms_are_short():
    cluster = start_job(replica_count=3, pass_seconds=0.01)
    cluster.request_checkpoint()
    await_checkpoint(cluster)
    run_for(cluster, 1)
    repeat_handovers(cluster, 0.2, lambda: False)
    key = 1, (pin := cluster.commit_records[1].pins[-1]).id
    del cluster.disks[pin.locations[0]].files[key]
    run_for(cluster, 6)
    assert sum(key in disk.files for disk in cluster.disks.values()) >= cluster.plan.durable_copies


def test_transfer_may_take_longer_than_the_failure_timeout():
    cluster = start_job()
    cluster.network.filters.append(lambda _, __, message: 6 * (type(message) is Handover))
    cluster.store.extra_latencies.append(0.2)
    successor = cluster.find_machine(1, is_leader=False)
    request_handover(cluster, 1)
    cluster.scheduler.run_for(5.9)
    assert not any(host.node.replica.is_stranded for host in cluster.get_hosts(1))
    cluster.scheduler.run_for(2)
    assert cluster.get_leader(1) is successor and cluster.commit_records[1].term == 2
    assert successor.process.node.leader._first_term == 1


def test_leader_backs_off_from_a_successor_that_cannot_write_to_the_store():
    cluster = start_job(stage_count=1, pass_seconds=0.02)
    process = cluster.find_machine(0, is_leader=False).process
    process.hosts[0].swap_record = lambda *items: cluster.scheduler.call_later(0.1, process.queue_event, items[3], None)
    repeat_handovers(cluster, 0.05, lambda: False)
    run_for(cluster, 60)
    assert 2 < cluster.commit_records[0].term < 8


@pytest.mark.parametrize("stage", range(3))
def test_steps_do_not_wait_until_a_slow_predecessor_has_joined(stage):
    cluster = start_job(batches_per_step=6, allows_old_weights=False)
    machine = cluster.get_leader(stage)
    machine.slowdown, machine.is_contended = 4, True
    cluster.network.filters.append(
        lambda sender, _, message: float(sender == machine.address and type(message) is Join)
    )
    while cluster.commit_records[stage].term == 1:
        cluster.scheduler.run_for(0.005)
    assert measure_step_gap(cluster, stage, 0.9) < 0.1


def test_leader_that_has_recomputed_weights_keeps_the_term_until_the_common_cut_advances():
    """The followers' buffers hold no history, so each successor replays the steps since the common cut."""
    timers = {"fsync_seconds": 0.03, "commit_seconds": 2, "failure_timeout_seconds": 1.0}
    cluster = start_job(rule="backprop", buffer_bytes=53_000, replica_count=3, batches_per_step=6, **timers)
    cluster.checkers.forward_counts.clear()
    issued_count = cluster.checkers.issued_count
    repeat_handovers(cluster, 0.01, lambda: False)
    cluster.scheduler.run_for(10)
    assert count_terms(cluster) > 15
    assert max(cluster.checkers.forward_counts.values()) < 3 * (cluster.checkers.issued_count - issued_count)


@pytest.mark.parametrize(("stage", "replica_count"), [(0, 3), (1, 5), (3, 3)])
def test_standbys_continue_a_stage_whose_machines_all_lose_power(stage, replica_count):
    shape = {"stage_count": 4, "replica_count": replica_count, "batches_per_step": replica_count}
    cluster = start_job(durable_copies=3, has_standbys=True, pass_seconds=0.02, **shape)
    run_for(cluster, 3)
    for machine in cluster.get_machines(stage):
        cluster.stop_process(machine, is_power_loss=True)
    assert measure_step_gap(cluster, stage, 9) < 6
    run_for(cluster, 4)
    assert measure_longest_gap(cluster, stage, 2) < 1.5


def test_reports_that_precede_the_claim_reach_the_new_leader():
    cluster = start_job(stage_count=2, microbatch_count=3000)
    node = cluster.get_leader(0).process.node
    cluster.store.extra_latencies.append(0.2)
    request_handover(cluster, 0)
    while node.leader or not node.replica.inbox.attempts:
        cluster.scheduler.run_for(0.001)
    node.replica.inbox.return_attempt(next(iter(node.replica.inbox.attempts.values())))
    node.send_due_report()
    finish_job(cluster)


def test_standby_that_relays_sums_is_not_idle():
    node = next(host.node for host in start_job(has_standbys=True).get_hosts() if host.node.is_idle)
    node._relay = object()
    node._update_share()
    assert not node.is_idle


def test_node_closes_its_earlier_term_when_it_claims_another():
    """It may not yet have learned that the earlier term has ended."""
    cluster = start_job()
    node = cluster.get_leader(1).process.node
    previous, (_, revision) = node.leader, cluster.store.records[get_commit_record_key(1)]
    node._start_term(replace(cluster.commit_records[1], term=3), revision, None, None)
    assert previous.is_fenced and node.leader is not previous
