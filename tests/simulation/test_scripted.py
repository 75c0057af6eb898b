"""Rare cases, scripted on the simulator. All times are simulated."""

import dataclasses
from random import Random

import pytest
from msgspec.structs import replace

from kinetic.protocol.messages import Forward
from tests.simulation.cluster import Cluster
from tests.simulation.faults import Faults
from tests.simulation.model import STASH_BYTES
from tests.simulation.scenario import LEADER_FAULT_NAMES, create_cluster, finish_job, run_until, run_with_broken_leader


def start_training(cluster):
    run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    return cluster


@pytest.mark.parametrize("seed", range(3))
def test_replay_below_the_cut_passes_a_buffer_that_is_full_of_later_batches(seed):
    cluster = start_training(create_cluster(seed, stage_count=2, buffer_bytes=2 * STASH_BYTES))
    holders = set()

    def drop_last_batch_below_cut(sender, receiver, message):
        is_forward_to_last_stage = type(message) is Forward and receiver.startswith("s1")
        if is_forward_to_last_stage and message.batch == cluster.heads[0].commit.state.cut - 1:
            holders.add(sender)
            return []
        return None

    cluster.network.filters.append(drop_last_batch_below_cut)
    cluster.request_checkpoint()
    run_until(cluster, lambda: cluster.heads[0].pins)
    cluster.scheduler.run_for(2)
    (holder,) = (machine for machine in cluster.machines if machine.address in holders)
    cluster.stop_process(holder, is_power_loss=False)
    cluster.network.filters.clear()
    finish_job(cluster)
    assert len(cluster.checkpoints) == 1


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
def test_upstream_crash_loop_does_not_grow_the_memory_of_a_blocked_stage(rule):
    cluster = create_cluster(
        rule=rule, replica_count=1, microbatch_count=400, batches_per_step=8, buffer_bytes=40 * STASH_BYTES
    )
    faults = Faults(start_training(cluster))
    faults.block_links(lambda sender, receiver: "s2r0" in (sender, receiver), 45)
    for _ in range(15):
        cluster.scheduler.run_for(3)
        faults.restart_machine(cluster.machines[0], 0.1, is_power_loss=False)
    finish_job(cluster, faults)


def test_unsaved_steps_are_bounded_before_the_first_commit_of_a_restore():
    cluster = start_training(create_cluster(max_unsaved_steps=2, durable_copies=6, microbatch_count=400))
    cluster.request_checkpoint()
    run_until(cluster, lambda: cluster.checkpoints)
    restored = Cluster(cluster.scenario, Random(1), cluster.checkpoints[0])
    restored.machines[-1].disk.is_full = True
    restored.scheduler.run_for(5)
    assert not restored.heads[0].commit
    assert restored.heads[0].step == cluster.heads[0].pins[0].state.step + 2
    restored.machines[-1].disk.is_full = False
    finish_job(restored)


@pytest.mark.parametrize("durable_copies", [2, 3])
@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize("fault_name", LEADER_FAULT_NAMES)
def test_job_finishes_while_a_leader_stays_broken(fault_name, stage, durable_copies):
    cluster = create_cluster(durable_copies=durable_copies)
    run_with_broken_leader(cluster, stage, fault_name)
    assert cluster.heads[stage].term == (1 if fault_name == "full disk" else 2)


def test_store_outage_causes_no_failover():
    cluster = start_training(create_cluster())
    cluster.store.outages.append(lambda address: True)
    cluster.scheduler.run_for(10)
    cluster.store.outages.clear()
    finish_job(cluster)
    assert [head.term for head in cluster.heads.values()] == [1, 1, 1]


@pytest.mark.parametrize(
    ("limits", "expected_pause"),
    [({}, None), ({"buffer_bytes": 20 * STASH_BYTES}, "buffer"), ({"max_staleness_steps": 20}, "staleness")],
)
def test_stage_that_is_cut_off_for_90_seconds(limits, expected_pause):
    plan_changes = {"microbatch_count": 3000, "buffer_bytes": 2000 * STASH_BYTES, **limits}
    cluster = start_training(create_cluster(pass_seconds=0.08, **plan_changes))
    faults = Faults(cluster)
    faults.inject_stage_cutoff(90, stage=2)
    cluster.scheduler.run_for(80)
    applied_counts = [len(history.applied) for history in cluster.checkers.histories]
    cluster.scheduler.run_for(9)
    for stage in (0, 1):
        has_advanced = len(cluster.checkers.histories[stage].applied) > applied_counts[stage]
        assert has_advanced == (expected_pause is None)
    assert {report.pause for report in cluster.heads[0].replicas} == {expected_pause}
    assert all(report.downstream_silence_seconds > 80 for report in cluster.heads[1].replicas)
    finish_job(cluster, faults)


def measure_saved_progress_gap(seed, stage, *, is_leader, is_power_loss):
    """Stop one replica for good, and return the longest time in which its stage saves no update."""
    cluster = create_cluster(
        seed, replica_count=3, durable_copies=3, microbatch_count=100_000, failure_timeout_seconds=1.5
    )
    start_training(cluster).scheduler.run_for(1 + cluster.random.random())
    leader = cluster.get_leader(stage)
    machine = next(other for other in cluster.machines if other.stage == stage and (other is leader) == is_leader)
    history, gap_seconds, saved_at = cluster.checkers.histories[stage], 0, cluster.scheduler.now
    cluster.stop_process(machine, is_power_loss=is_power_loss)
    for _ in range(600):
        applied_count = len(history.applied)
        cluster.scheduler.run_for(0.01)
        gap_seconds = max(gap_seconds, cluster.scheduler.now - saved_at)
        if len(history.applied) > applied_count:
            saved_at = cluster.scheduler.now
    return gap_seconds


@pytest.mark.parametrize("is_power_loss", [False, True])
@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize(("is_leader", "max_gap_seconds"), [(False, 1), (True, 3)])
def test_saved_progress_resumes_after_a_replica_dies(is_leader, max_gap_seconds, stage, is_power_loss):
    assert measure_saved_progress_gap(0, stage, is_leader=is_leader, is_power_loss=is_power_loss) <= max_gap_seconds


def test_checkpoint_waits_for_a_stage_that_is_cut_off_and_restores_twice():
    cluster, expected_cut = start_training(create_cluster(microbatch_count=801)), 0
    for replica_count in (1, 3):
        faults = Faults(cluster)
        faults.inject_stage_cutoff(5, stage=1)
        cluster.request_checkpoint()
        run_until(cluster, lambda cluster=cluster: cluster.checkpoints, faults)
        (checkpoint,) = cluster.checkpoints
        assert cluster.scheduler.now > faults.ends_at and checkpoint.cut > expected_cut
        scenario = dataclasses.replace(cluster.scenario, plan=replace(cluster.plan, replica_count=replica_count))
        cluster, expected_cut = start_training(Cluster(scenario, Random(replica_count), checkpoint)), checkpoint.cut
    finish_job(cluster)


def test_stage_without_a_valid_copy_waits_and_says_so():
    cluster = start_training(create_cluster(replica_count=1))
    machine = cluster.machines[1]
    cluster.stop_process(machine, is_power_loss=True)
    cluster.scheduler.run_for(0.1)
    key = (1, cluster.heads[1].commit.id)
    copies = {disk: disk.files.pop(key) for disk in cluster.disks.values() if key in disk.files}
    cluster.start_process(machine)
    cluster.scheduler.run_for(10)
    assert cluster.heads[1].commit.id == key[1]
    assert "waiting for a valid copy" in cluster.heads[1].pause_reason
    disk, data = copies.popitem()
    disk.files[key] = data
    finish_job(cluster)


def test_backprop_replay_of_an_earlier_step_evicts_a_later_step_from_a_full_buffer():
    cluster = create_cluster(rule="backprop", replica_count=1, batches_per_step=8, buffer_bytes=STASH_BYTES)
    process = start_training(cluster).machines[1].process
    faults = Faults(cluster)
    faults.block_links(lambda sender, receiver: "s2r0" in (sender, receiver), 8)
    cluster.scheduler.run_for(3)
    assert process.model.usage.stash_count == 8
    for batch in range(8):
        payload = cluster.registry.encode_value((0, cluster.plan.get_microbatch_ids(batch)))
        process.receive_message("departed", Forward(session=1, ticket=batch, batch=batch, cut=0, payload=payload))
    cluster.scheduler.run_for(1)
    assert process.model.usage.stash_count == 8
    finish_job(cluster, faults)


def test_failover_completes_although_loading_takes_longer_than_the_resignation_timeout():
    cluster = start_training(create_cluster())
    for machine in cluster.machines:
        machine.read_seconds = 6
    faults = Faults(cluster)
    faults.restart_machine(cluster.get_leader(1), 1, is_power_loss=False)
    finish_job(cluster, faults)


def test_replacement_at_another_address_cancels_the_attempts_of_its_predecessor():
    cluster = start_training(create_cluster(stage_count=4, replica_count=1, microbatch_count=400))
    faults = Faults(cluster)
    faults.block_links(lambda sender, receiver: "s3r0" in (sender, receiver), 25)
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
    faults.block_links(lambda sender, receiver: "s6r0" in (sender, receiver), 40)
    for stage in (1, 2, 3):
        cluster.scheduler.run_for(10)
        faults.restart_machine(cluster.machines[stage], 0.1, is_power_loss=False)
    finish_job(cluster, faults)
    assert cluster.checkers.forward_counts[6] < 1.25 * cluster.plan.batch_count
