"""Under `backprop`, a replayed batch uses the weights of its own step at every stage. All times are simulated."""

from functools import partial
from random import Random
from types import SimpleNamespace

import pytest

from kinetic.protocol.messages import Backward
from kinetic.protocol.recovery.common_cut import INEXACT_RISK
from kinetic.protocol.stage.recomputation import select_start_pin
from tests.simulation.cluster import Cluster
from tests.simulation.faults import Faults
from tests.simulation.progress import await_recovery, run_for, run_until
from tests.simulation.recovery import Operator
from tests.simulation.runs import await_checkpoint, check_audit, finish_job, start_run, start_training
from tests.simulation.scenario import create_cluster, draw_scenario
from tests.simulation.test_store_recovery import read_risks


def start_exact_run(seed=0, **changes):
    return start_training(create_cluster(seed, **{"rule": "backprop", "microbatch_count": 1200} | changes))


def inject_faults(cluster, stage, fault_name):
    faults = Faults(cluster)
    for index in range(6):  # Most faults matter only between a batch's forward and backward passes.
        machine = cluster.find_machine(stage, is_leader=fault_name in ("leader crash", "handover"))
        if fault_name == "long pass":
            machine.process.passes.start_hang()
            cluster.scheduler.call_later(2, machine.process.passes.end_hang)
        elif fault_name == "handover":
            faults.stop_gracefully(
                machine, lambda machine=machine: faults.restart_machine(machine, 0.1, is_power_loss=False)
            )
        else:
            faults.restart_machine(machine, 0.01, is_power_loss=index % 2 == 1)
        cluster.scheduler.run_for(3.03)
        await_recovery(cluster, faults)
    finish_job(cluster, faults)
    assert not cluster.checkers.alignment.has_consent


@pytest.mark.parametrize("fault_name", ["long pass", "follower crash", "leader crash", "handover"])
@pytest.mark.parametrize("stage", [0, 1, 2])
def test_backprop_is_exact_after_a_fault(stage, fault_name):
    inject_faults(start_exact_run(commit_seconds=1.0), stage, fault_name)


@pytest.mark.parametrize("stage", [0, 1, 2])
def test_backprop_is_exact_after_a_crash_of_a_sole_replica(stage):
    inject_faults(start_exact_run(replica_count=1, commit_seconds=1.0), stage, "leader crash")


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("stage", [0, 1, 2])
def test_backprop_is_exact_after_a_crash_with_a_low_spill_threshold(stage, replica_count):
    cluster = start_exact_run(replica_count=replica_count, commit_seconds=1.0, spill_threshold_bytes=1)
    inject_faults(cluster, stage, "leader crash")


@pytest.mark.parametrize(("slow_stage", "stage"), [(0, 1), (1, 2), (0, 2)])
def test_backprop_is_exact_if_a_sole_replica_saves_and_exits_during_an_earlier_backward_pass(slow_stage, stage):
    cluster = start_exact_run(stage_count=4, replica_count=1, commit_seconds=5.0, microbatch_count=10**6)
    faults, machine = Faults(cluster), cluster.machines[stage]
    cluster.machines[slow_stage].slowdown = 50
    for _ in range(8):
        run_for(cluster, 10.3)
        faults.stop_gracefully(machine, lambda: faults.restart_machine(machine, 0.1, is_power_loss=False))
        cluster.scheduler.run_for(10)
        await_recovery(cluster, faults)


def test_backprop_is_exact_with_an_overdue_replica_and_no_fault():
    random = Random(6149)
    cluster, _ = start_run(draw_scenario(random), random, is_tracing=False)
    assert cluster.plan.rule == "backprop" and cluster.checkers.alignment.is_failure_free and cluster.overdue_addresses
    check_audit(cluster)


def test_new_leader_replays_no_batch_with_the_previous_terms_weights_before_its_own_sync():
    cluster = start_exact_run()
    run_until(cluster, lambda: all(record.common_cut for record in cluster.commit_records.values()))
    run_for(cluster, 1)  # The history no longer has the weights of step 0.
    history = cluster.get_leader(1).process.node.replica.history
    newest, history.allows_inexact_replays = SimpleNamespace(open_step=10**6), True
    assert history.find_weights(0, newest) is newest
    history.claimed_term += 1
    assert history.find_weights(0, newest) is None


@pytest.mark.parametrize(
    ("buffer_bytes", "count_max", "seed"), [(1 << 40, 20, 0), (20 * 2000, 13, 0), *((1, 5, seed) for seed in range(4))]
)
def test_weights_are_kept_only_for_incomplete_steps_and_within_the_buffer(buffer_bytes, count_max, seed):
    """The bound is half of the buffer and at least 2 steps, 2 more up to the next cut, and the newest version."""
    cluster = start_exact_run(seed, buffer_bytes=buffer_bytes, microbatch_count=10**6)
    for _ in range(300):
        run_for(cluster, 0.1)
        assert max(len(host.node.replica.history) for host in cluster.get_hosts()) <= count_max
    assert cluster.commit_records[0].step > 2 * count_max


def test_follower_with_a_small_buffer_keeps_the_weights_of_two_steps():
    cluster = start_exact_run(buffer_bytes=1, microbatch_count=10**6)
    for _ in range(100):
        run_for(cluster, 0.1)
        histories = [host.node.replica.history for host in cluster.get_hosts()]
        assert max(len(history) for history in histories if not history.is_leading()) <= 2


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("seed", range(3))
def test_backprop_is_exact_after_a_crash_of_every_worker(seed, replica_count):
    cluster = start_exact_run(seed, replica_count=replica_count, commit_seconds=1.0)
    faults = Faults(cluster)
    for _ in range(6):
        cluster.scheduler.run_for(3.03)
        for machine in cluster.machines:
            faults.restart_machine(machine, 0.01, is_power_loss=False)
        await_recovery(cluster, faults)
    finish_job(cluster, faults)
    check_audit(cluster)


@pytest.mark.parametrize("gap_seconds", [0.3, 0.9, 1.4, 2.1])
def test_backprop_is_exact_if_the_stages_exit_or_crash_one_after_another(gap_seconds):
    cluster = start_exact_run(replica_count=1, commit_seconds=1.0)
    faults = Faults(cluster)
    for index in range(12):
        cluster.scheduler.run_for(gap_seconds)
        machine = cluster.machines[index % 3]
        restart = partial(faults.restart_machine, machine, 0.1, is_power_loss=index % 4 == 0)
        faults.stop_gracefully(machine, restart) if index % 2 and machine.process else restart()
    finish_job(cluster, faults)
    check_audit(cluster)


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("snapshot", ["current", "old", "empty"])
def test_backprop_is_exact_after_a_crash_of_every_worker_and_a_recovery_of_the_store(snapshot, replica_count):
    cluster = start_exact_run(replica_count=replica_count, commit_seconds=1.0)
    faults = Faults(cluster)
    for _ in range(2):
        old_records = dict(cluster.store.records)
        run_for(cluster, 3)
        run_until(cluster, lambda: len({record.commit.state.step for record in cluster.commit_records.values()}) > 1)
        for machine in cluster.machines:
            faults.restart_machine(machine, 0.5, is_power_loss=False)
        records = {"current": dict(cluster.store.records), "old": old_records, "empty": {}}
        cluster.store.replace_server(records[snapshot])
        await_recovery(cluster, faults)
    finish_job(cluster, faults)
    assert cluster.statistics["recoveries"] == 2
    check_audit(cluster)


def is_copy_request(message):
    return type(message) is tuple and message[0] == "serve_copy"


def remove_pins(cluster, stage):
    """Delete every copy of the stage's versions before its saved one. Return each one's disk, key and data."""
    keys = {key for disk in cluster.disks.values() for key in disk.files}
    keys = {key for key in keys if key[0] == stage and key[1] < cluster.commit_records[stage].commit.id}
    return [(disk, key, disk.files.pop(key)) for disk in cluster.disks.values() for key in keys & disk.files.keys()]


def restart_without_pin(replica_count, loses_store):
    """Restart all workers once stage 1 alone has saved its newest steps. Return the cluster and its removed files."""
    cluster = start_exact_run(replica_count=replica_count, commit_seconds=5.0)
    records, leader = cluster.commit_records, cluster.get_leader(1)
    run_until(cluster, lambda: all(record.common_cut for record in records.values()))
    run_for(cluster, 1)
    while not leader.process.prepare_exit():
        cluster.scheduler.run_for(0.001)
    assert records[1].count_saved_batches() > records[0].count_saved_batches()
    for machine in cluster.machines:
        Faults(cluster).restart_machine(machine, 0.01, is_power_loss=False)
    files = remove_pins(cluster, 1)
    if loses_store:
        cluster.store.replace_server({})
    counts = [record.count_saved_batches() for record in records.values()]
    cluster.scheduler.run_for(40 * cluster.plan.failure_timeout_seconds)
    assert [record.count_saved_batches() for record in records.values()] == counts
    return cluster, files


@pytest.mark.parametrize("loses_store", [False, True])
@pytest.mark.parametrize("replica_count", [1, 2])
def test_backprop_waits_for_a_missing_pin_and_is_exact_once_it_returns(replica_count, loses_store):
    cluster, files = restart_without_pin(replica_count, loses_store)
    if loses_store:
        assert read_risks(cluster) == (INEXACT_RISK,)
    else:
        run_until(cluster, lambda: "kinetic recover --force" in cluster.commit_records[1].pause_reason)
    for disk, key, data in files:
        disk.files[key] = data
    finish_job(cluster)
    check_audit(cluster)


@pytest.mark.parametrize("loses_store", [False, True])
@pytest.mark.parametrize("replica_count", [1, 2])
def test_backprop_continues_without_its_pin_on_consent_and_is_exact_after_the_next_cut(replica_count, loses_store):
    cluster, _ = restart_without_pin(replica_count, loses_store)
    faults, records, alignment = Faults(cluster), cluster.commit_records, cluster.checkers.alignment
    Operator(cluster, faults)
    run_until(cluster, lambda: all(item.inexact_cut and not item.allows_inexact_replays for item in records.values()))
    assert alignment.has_consent
    alignment.has_consent = False
    inject_faults(cluster, 1, "leader crash")


def test_leader_stops_waiting_for_a_pin_that_the_common_cut_has_passed():
    cluster = start_exact_run(replica_count=1, commit_seconds=2.0)
    records = cluster.commit_records
    while not (records[1].common_cut and select_start_pin(records[1])):
        cluster.scheduler.run_for(0.001)
    cluster.scheduler.run_for(0.01)  # The later stages save that cut too.
    remove_pins(cluster, 1)
    Faults(cluster).restart_machine(cluster.get_leader(1), 0.01, is_power_loss=False)
    finish_job(cluster)


@pytest.mark.parametrize("stage", [0, 1])
def test_restored_run_is_exact_if_the_store_is_lost_before_a_stage_has_saved(stage):
    source = start_exact_run(replica_count=1, microbatch_count=240)
    source.request_checkpoint()
    await_checkpoint(source)
    finish_job(source)
    cluster = Cluster(source.scenario, source.random, source.checkpoints[0])
    address, records = cluster.machines[stage].address, cluster.commit_records
    cluster.machines[stage].disk.is_full = True  # Otherwise it would have an unacknowledged version.
    cluster.network.filters.append(
        lambda sender, _, message: 100 if sender == address and is_copy_request(message) else None
    )
    run_until(cluster, lambda: 2 in records and records[2].count_saved_batches() > cluster.checkpoint.cut)
    assert not records[stage].commit
    for machine in cluster.machines:
        Faults(cluster).restart_machine(machine, 0.01, is_power_loss=False)
    cluster.machines[stage].disk.is_full = False
    cluster.network.filters.clear()
    cluster.store.replace_server({})
    finish_job(cluster)


def test_backprop_is_exact_if_a_sole_replica_saves_a_step_and_crashes_before_sending_its_gradient():
    cluster = start_exact_run(replica_count=1, commit_seconds=0.2)
    faults, machine = Faults(cluster), cluster.machines[1]
    cluster.network.filters.append(
        lambda sender, _, message: 10 if sender == machine.address and type(message) is Backward else None
    )
    cluster.scheduler.run_for(1)
    faults.restart_machine(machine, 0.01, is_power_loss=False)
    cluster.network.filters.clear()
    finish_job(cluster, faults)


def test_backprop_is_exact_after_a_crash_with_a_small_buffer():
    inject_faults(start_exact_run(commit_seconds=1.0, buffer_bytes=1), 0, "leader crash")
