"""Rare cases, scripted on the simulator. All times are simulated."""

from random import Random

import pytest

from kinetic.protocol.messages import Contribution, Forward, Handover, Kind
from tests.simulation.cluster import Cluster
from tests.simulation.faults import Faults
from tests.simulation.legacy import install_commit_record
from tests.simulation.model import State, Violation
from tests.simulation.network import RESET
from tests.simulation.progress import run_until
from tests.simulation.runs import (
    REPLICA_FAULT_NAMES,
    await_checkpoint,
    finish_job,
    run_with_broken_replica,
    run_without_failures,
    start_training,
)
from tests.simulation.scenario import Scenario, change_scenario, create_cluster
from tests.simulation.test_stalls import measure_longest_gap
from tests.simulation.throughput import measure_goodput

BATCH_BYTES = Scenario().batch_bytes
LARGE_STAGE = {"weights_bytes": 40_000_000, "activation_bytes": 1_000_000, "bytes_per_second": 1.25e7}


def count_applied(cluster):
    return [history.applied.bit_count() for history in cluster.checkers.histories]


def isolate_machine(faults, address, seconds):
    faults.block_links(lambda *pair: address in pair, seconds)


def take_checkpoint(cluster, faults=None):
    cluster.request_checkpoint()
    await_checkpoint(cluster, faults)
    return cluster.checkpoints[-1]


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
@pytest.mark.parametrize(
    "costs",
    [{"pass_seconds": 0.001}, {"pass_seconds": 10}, {"step_seconds": 10}, {**LARGE_STAGE, "latency_seconds": 0.015}],
    ids=["short passes", "long passes", "long steps", "large stages on slow links"],
)
def test_no_election_and_no_repeated_work_without_a_fault(rule, costs):
    run_without_failures(create_cluster(rule=rule, stage_count=2, microbatch_count=12, **costs))


@pytest.mark.parametrize("seed", range(3))
def test_replay_below_the_cut_passes_a_buffer_that_is_full_of_later_batches(seed):
    cluster = start_training(create_cluster(seed, stage_count=2, buffer_bytes=2 * BATCH_BYTES))
    holders = []

    def break_links_of_the_cut(sender, receiver, message):
        if type(message) is Forward and any(cut > message.batch for cut in message.cuts):
            holders.append(sender)
            return RESET
        return None

    cluster.network.filters.append(break_links_of_the_cut)
    cluster.request_checkpoint()
    run_until(cluster, lambda: holders)
    cluster.scheduler.run_for(2)
    cluster.stop_process(next(item for item in cluster.machines if item.address == holders[0]), is_power_loss=False)
    cluster.network.filters.clear()
    finish_job(cluster)
    assert len(cluster.checkpoints) == 1


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
def test_upstream_crash_loop_does_not_grow_the_memory_of_a_blocked_stage(rule):
    cluster = create_cluster(
        rule=rule, replica_count=1, microbatch_count=400, batches_per_step=8, buffer_bytes=40 * BATCH_BYTES
    )
    faults = Faults(start_training(cluster))
    isolate_machine(faults, "s2r0", 45)
    for _ in range(15):
        cluster.scheduler.run_for(3)
        faults.restart_machine(cluster.machines[0], 0.1, is_power_loss=False)
    finish_job(cluster, faults)


def test_cancelled_batches_do_not_fill_a_congested_link():
    cluster = start_training(create_cluster(replica_count=1, microbatch_count=600, pass_seconds=0.002))
    end_time, faults = cluster.scheduler.now + 10, Faults(cluster)

    def delay_batches(sender, receiver, message):
        return max(0, end_time - cluster.scheduler.now) if receiver == "s2r0" and type(message) is Forward else None

    cluster.network.filters.append(delay_batches)
    for _ in range(4):
        cluster.scheduler.run_for(2)
        faults.restart_machine(cluster.machines[0], 0.1, is_power_loss=False)
    finish_job(cluster, faults)


def restore_without_a_first_commit():
    cluster = start_training(create_cluster(max_unsaved_steps=2, durable_copies=6, microbatch_count=400))
    restored = Cluster(cluster.scenario, Random(1), take_checkpoint(cluster))
    restored.machines[-1].disk.is_full = True
    restored.scheduler.run_for(5)
    assert not restored.commit_records[0].commit
    return restored


def test_unsaved_steps_are_bounded_before_the_first_commit_of_a_restore():
    restored = restore_without_a_first_commit()
    assert restored.commit_records[0].step == restored.checkpoint.states[0].step  # the restored steps count as unsaved
    restored.machines[-1].disk.is_full = False
    finish_job(restored)


@pytest.mark.parametrize("durable_copies", [2, 3])
@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize("fault_name", REPLICA_FAULT_NAMES)
def test_job_finishes_while_a_leader_stays_broken(fault_name, stage, durable_copies):
    cluster = create_cluster(durable_copies=durable_copies)
    run_with_broken_replica(cluster, stage, fault_name)
    keeps_leader = fault_name in ("full disk", "hung pass") or fault_name.endswith(" stage")
    keeps_leader &= not (stage and " or " in fault_name)
    record = cluster.commit_records[stage]
    handover_count = record.handover_count if fault_name == "hung pass" else 0  # That leader is slow, and not dead.
    assert record.term == 2 - keeps_leader + handover_count <= 2


@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize("fault_name", REPLICA_FAULT_NAMES)
def test_job_finishes_without_an_election_while_a_follower_stays_broken(fault_name, stage):
    cluster = create_cluster()
    run_with_broken_replica(cluster, stage, fault_name, is_leader=False)
    assert [commit_record.term for commit_record in cluster.commit_records.values()] == [1, 1, 1]


def test_leader_that_alone_cannot_reach_the_borrowed_disks_is_replaced():
    cluster = create_cluster(stage_count=2, durable_copies=3)
    run_with_broken_replica(cluster, 0, "cannot reach the next stage")
    assert cluster.commit_records[0].term == 2


def test_disks_that_are_all_full_cost_one_election():
    cluster = start_training(create_cluster(microbatch_count=400))
    for is_full in (True, False):
        for machine in cluster.machines:
            machine.disk.is_full = is_full
        cluster.scheduler.run_for(20 * is_full)
        assert all("no space left" in commit_record.pause_reason for commit_record in cluster.commit_records.values())
    finish_job(cluster)
    assert max(commit_record.term for commit_record in cluster.commit_records.values()) == 2


@pytest.mark.parametrize("replica_count", [1, 2])
def test_leader_whose_snapshot_becomes_unreadable_starts_another_term(replica_count):
    cluster = start_training(create_cluster(replica_count=replica_count))
    files = cluster.get_leader(1).process.files
    for has_snapshot in (False, True):  # a new one, which no other disk has read yet
        while bool(files.snapshots) != has_snapshot:
            cluster.scheduler.run_for(0.001)
    files.snapshots.clear()
    finish_job(cluster)
    assert cluster.commit_records[1].term == 2


def test_stop_of_every_worker_starts_no_term():
    cluster = start_training(create_cluster())
    for _ in range(40):
        is_ready = [process.prepare_exit() for process in cluster.get_processes()]
        cluster.scheduler.run_for(0.05)
    assert all(is_ready) and [commit_record.term for commit_record in cluster.commit_records.values()] == [1, 1, 1]


def test_store_outage_causes_no_failover():
    cluster = start_training(create_cluster())
    cluster.store.outages.append(lambda address: True)
    cluster.scheduler.run_for(10)
    cluster.store.outages.clear()
    finish_job(cluster)
    assert [commit_record.term for commit_record in cluster.commit_records.values()] == [1, 1, 1]


@pytest.mark.parametrize(
    ("limits", "expected_pause"),
    [({}, None), ({"buffer_bytes": 20 * BATCH_BYTES}, "buffer"), ({"max_staleness_steps": 20}, "staleness")],
)
def test_stage_that_is_cut_off_for_90_seconds(limits, expected_pause):
    plan_changes = {"microbatch_count": 5000, "buffer_bytes": 2000 * BATCH_BYTES, "max_staleness_steps": 2000, **limits}
    cluster = start_training(create_cluster(pass_seconds=0.08, **plan_changes))
    faults = Faults(cluster)
    faults.inject_stage_cutoff(90, stage=2)
    cluster.scheduler.run_for(80)
    applied_counts = count_applied(cluster)
    cluster.scheduler.run_for(9)
    for stage in (0, 1):
        assert (count_applied(cluster)[stage] > applied_counts[stage]) == (expected_pause is None)
    # Without a limit, stage 0 is paced by healthy stage 1 through its window.
    assert {report.pause for report in cluster.commit_records[0 if expected_pause else 1].replicas} == {expected_pause}
    assert {report.pause for report in cluster.commit_records[0].replicas} <= {expected_pause, "window"}
    assert all(report.downstream_silence_seconds > 80 for report in cluster.commit_records[1].replicas)
    finish_job(cluster, faults)


def measure_saved_progress_gap(seed, stage, batches_per_step, *, is_leader, is_power_loss):
    """Stop one replica for good, and return the longest time in which its stage saves no update."""
    cluster = create_cluster(
        seed,
        replica_count=3,
        batches_per_step=batches_per_step,
        durable_copies=3,
        microbatch_count=100_000,
        failure_timeout_seconds=1.5,
    )
    start_training(cluster).scheduler.run_for(1 + cluster.random.random())
    cluster.stop_process(cluster.find_machine(stage, is_leader=is_leader), is_power_loss=is_power_loss)
    return measure_longest_gap(cluster, stage, 6)


@pytest.mark.parametrize("is_power_loss", [False, True])
@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize(("is_leader", "max_gap_seconds"), [(False, 1), (True, 3)])
def test_saved_progress_resumes_after_a_replica_dies(is_leader, max_gap_seconds, stage, is_power_loss):
    fault = {"is_leader": is_leader, "is_power_loss": is_power_loss}
    for batches_per_step in (2, 3):
        assert measure_saved_progress_gap(0, stage, batches_per_step, **fault) <= max_gap_seconds


def test_first_commit_reports_no_stall_while_its_copies_are_progressing():
    cluster = create_cluster(stage_count=2, replica_count=1, **LARGE_STAGE)
    late_machine = cluster.machines.pop()
    cluster.scheduler.run_for(4)
    assert "written on only" in cluster.commit_records[0].pause_reason
    cluster.machines.append(late_machine)
    cluster.start_process(late_machine)
    cluster.scheduler.run_for(4)
    assert not cluster.commit_records[0].commit and cluster.commit_records[0].pause_reason is None


@pytest.mark.parametrize(("impairment", "replica_count"), [("slow leader 10x", 2), ("killed", 4)])
def test_first_stage_keeps_most_of_its_remaining_capacity(impairment, replica_count):
    settings = {"stage_count": 2, "pass_seconds": 0.02, "replica_count": replica_count, "batches_per_step": 4}
    assert measure_goodput(impairment, 0, **settings) > 0.8


def test_checkpoint_waits_for_a_stage_that_is_cut_off_and_restores_twice():
    cluster, previous_cut = start_training(create_cluster(microbatch_count=801)), 0
    for replica_count in (1, 3):
        faults = Faults(cluster)
        faults.inject_stage_cutoff(5, stage=1)
        checkpoint = take_checkpoint(cluster, faults)
        assert cluster.scheduler.now > faults.ends_at and checkpoint.cut > previous_cut
        scenario = change_scenario(cluster.scenario, replica_count=replica_count, batches_per_step=2 + replica_count)
        cluster, previous_cut = start_training(Cluster(scenario, Random(replica_count), checkpoint)), checkpoint.cut
    finish_job(cluster)


def kill_first_leader_after_its_pin(seed):
    """The last stage is cut off, so only the replays of the first stage's next term can announce the cut to it."""
    cluster = start_training(create_cluster(seed, microbatch_count=2000))
    faults = Faults(cluster)
    faults.inject_stage_cutoff(8, stage=2)
    cluster.request_checkpoint()
    run_until(cluster, lambda: cluster.commit_records[0].pins)
    cut = cluster.commit_records[0].pins[0].state.pinned_cut
    for machine in cluster.get_machines(0) + cluster.get_machines(1):
        faults.restart_machine(machine, 0.1, is_power_loss=False)
    await_checkpoint(cluster, faults)
    if [checkpoint.cut for checkpoint in cluster.checkpoints] != [cut]:
        raise Violation("P5", f"the pinned cut {cut} did not survive a failover")


@pytest.mark.parametrize("seed", range(3))
def test_pinned_cut_survives_a_failover_of_the_first_stage(seed):
    kill_first_leader_after_its_pin(seed)


def restore_pins_that_were_made_in_reverse_order(seed):
    """One update of the first stage is late, so that the other stages pin the cut first and save more feedback."""
    cluster = start_training(create_cluster(seed, batches_per_step=8, microbatch_count=400))

    def delay_update(sender, receiver, message):
        is_selected = type(message) is Contribution and message.kind == Kind.UPDATE and message.cut_batches
        return 3 if is_selected and sender.startswith("s0") and not cluster.commit_records[0].pins else None

    cluster.network.filters.append(delay_update)
    cluster.request_checkpoint()
    await_checkpoint(cluster)
    finish_job(Cluster(cluster.scenario, Random(1), cluster.checkpoints[0]))


@pytest.mark.parametrize("seed", range(3))
def test_restore_replays_the_feedback_that_an_earlier_pin_lacks(seed):
    restore_pins_that_were_made_in_reverse_order(seed)


def test_pin_survives_the_successive_loss_of_every_disk_that_held_it():
    cluster = start_training(create_cluster(replica_count=3, microbatch_count=100_000, pass_seconds=0.1))
    take_checkpoint(cluster)
    faults, (pin,) = Faults(cluster), cluster.commit_records[1].pins
    for worker_id in pin.locations:
        machine = next(item for item in cluster.machines if item.disk.worker_id == worker_id)
        faults.restart_machine(machine, 1, is_power_loss=True)
        machine.disk.files.clear()
        machine.disk = cluster.create_disk(machine.disk.host)
        cluster.scheduler.run_for(8)
    (repaired,) = cluster.commit_records[1].pins
    assert repaired.id == pin.id and cluster.checkers.consistency.read_pin(1, repaired)


def test_stage_without_a_valid_copy_waits_and_says_so():
    cluster = start_training(create_cluster(replica_count=1))
    machine = cluster.machines[1]
    cluster.stop_process(machine, is_power_loss=True)
    cluster.scheduler.run_for(0.1)
    key = (1, cluster.commit_records[1].commit.id)
    copies = {disk: disk.files.pop(key) for disk in cluster.disks.values() if key in disk.files}
    cluster.start_process(machine)
    cluster.scheduler.run_for(10)
    assert cluster.commit_records[1].commit.id == key[1]
    assert "waiting for a valid copy" in cluster.commit_records[1].pause_reason
    disk, data = copies.popitem()
    disk.files[key] = data
    finish_job(cluster)


def test_failover_completes_although_loading_takes_longer_than_the_resignation_timeout():
    cluster = start_training(create_cluster())
    for machine in cluster.machines:
        machine.read_seconds = 6
    faults = Faults(cluster)
    faults.restart_machine(cluster.get_leader(1), 1, is_power_loss=False)
    finish_job(cluster, faults)
    assert cluster.commit_records[1].term == 2


def test_lone_leader_keeps_its_term_through_commits_that_take_longer_than_the_resignation_timeout():
    cluster = create_cluster(stage_count=2, durable_copies=3, microbatch_count=12, **LARGE_STAGE)
    cluster.machines.pop()
    finish_job(cluster)
    assert cluster.commit_records[1].term == 1


def run_slow_handover():
    cluster = start_training(create_cluster(step_seconds=0.5, pass_seconds=0.001, microbatch_count=120))
    leader = cluster.get_leader(1)
    leader.slowdown, leader.is_contended = 10, True
    finish_job(cluster)
    assert cluster.commit_records[1].term == 2
    cluster.checkers.check_repeated_work(1)


def test_slow_handover_does_not_restart_attempts_in_a_loop():
    run_slow_handover()


@pytest.mark.parametrize("stage", [0, 1])
def test_lost_leader_costs_one_replay_of_the_batches_in_flight(stage):
    """Its links close before the next term begins, and only that shows whether the unsaved weights survive."""
    shape = {"rule": "delayed", "replica_count": 3, "max_staleness_steps": 20, "microbatch_count": 80}
    cluster = create_cluster(pass_seconds=0.001, step_seconds=0.02, **shape)

    def count_backward_passes():
        saved_context_count = sum(host.model.usage["saved_contexts"] for host in cluster.get_hosts(stage))
        return cluster.checkers.forward_counts[stage] - saved_context_count

    while count_backward_passes() < 10:
        cluster.scheduler.run_for(0.001)
    cluster.stop_process(cluster.get_leader(stage), is_power_loss=True)
    finish_job(cluster)
    cluster.checkers.check_repeated_work(2)


def test_stage_continues_if_the_successor_never_takes_over():
    cluster = start_training(create_cluster(replica_count=3, microbatch_count=600))
    cluster.network.filters.append(lambda _, __, message: RESET if type(message) is Handover else None)
    leader = cluster.get_leader(1)
    leader.slowdown, leader.is_contended = 10, True
    finish_job(cluster)
    assert cluster.get_leader(1) is not leader


def test_replacement_at_another_address_cancels_the_attempts_of_its_predecessor():
    cluster = start_training(create_cluster(stage_count=4, replica_count=1, microbatch_count=400))
    faults = Faults(cluster)
    isolate_machine(faults, "s3r0", 25)
    cluster.scheduler.run_for(10)
    machine = cluster.machines[1]
    cluster.stop_process(machine, is_power_loss=True)
    machine.address = "replacement"
    cluster.start_process(machine)
    finish_job(cluster, faults)
    assert cluster.checkers.forward_counts[3] < 1.25 * cluster.plan.batch_count


def test_successive_crashes_behind_a_backlog_do_not_multiply_the_replays():
    cluster = start_training(create_cluster(stage_count=7, replica_count=1, microbatch_count=400))
    faults = Faults(cluster)
    isolate_machine(faults, "s6r0", 40)
    for stage in (1, 2, 3):
        cluster.scheduler.run_for(10)
        faults.restart_machine(cluster.machines[stage], 0.1, is_power_loss=False)
    finish_job(cluster, faults)
    assert cluster.checkers.forward_counts[6] < 1.25 * cluster.plan.batch_count


def restart_the_first_stage_at_its_limit(seed):
    cluster = create_cluster(seed, stage_count=3, replica_count=1, max_staleness_steps=20, microbatch_count=400)
    cluster.machines[-1].slowdown = 20
    faults = Faults(start_training(cluster))
    for _ in range(3):
        cluster.scheduler.run_for(5)
        faults.restart_machine(cluster.machines[0], 0.1, is_power_loss=False)
    finish_job(cluster, faults)
    return cluster


def test_replays_do_not_let_a_stage_run_more_than_k_steps_ahead():
    assert restart_the_first_stage_at_its_limit(0).commit_records[0].term == 4  # `check_staleness` bounds the lead


@pytest.mark.parametrize("stage", [0, 1])
def test_machine_that_joins_a_slow_stage_takes_its_share(stage):
    cluster = create_cluster(batches_per_step=12, microbatch_count=100_000)
    for machine in cluster.get_machines(stage):
        machine.slowdown = 4
    faults = Faults(start_training(cluster))
    for _ in range(2):
        faults.start_spare(stage, len(cluster.get_machines(stage)))
        cluster.machines[-1].slowdown = 4
    cluster.scheduler.run_for(3)
    before = [process.node.replica.forward_count for process in cluster.get_processes(stage)]
    cluster.scheduler.run_for(10)
    after = [process.node.replica.forward_count for process in cluster.get_processes(stage)]
    counts = [count - previous for count, previous in zip(after, before, strict=True)]
    assert min(counts) > 0.7 * max(counts) and sum(counts) > 0.8 * 4 * 10 / (2 * 4 * cluster.scenario.pass_seconds)


def test_stage_of_release_0_2_0_resumes_at_its_staleness_limit_with_its_next_step_fed_back():
    cluster = create_cluster(stage_count=2, max_staleness_steps=4, microbatch_count=80)
    install_commit_record(
        cluster, State(0, None, 9, 1, 5, applied=0b1111_0011_1111, fed_back=0b1111_1111), complete=0b11_1111
    )
    install_commit_record(cluster, State(1, None, 3, 1, 0, applied=0b1111_1111), complete=0)
    finish_job(cluster)
