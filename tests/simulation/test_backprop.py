"""Under `backprop`, a replayed batch uses the weights of its own step at every stage. All times are simulated."""

from functools import partial

import pytest

from kinetic.protocol.messages import Backward
from kinetic.protocol.stage.recomputation import select_start_pin
from tests.simulation.faults import Faults
from tests.simulation.progress import await_recovery, run_for, run_until
from tests.simulation.runs import check_audit, finish_job, run_seed, start_training
from tests.simulation.scenario import create_cluster


def start_exact_run(seed=0, **changes):
    cluster = start_training(create_cluster(seed, **{"rule": "backprop", "microbatch_count": 1200} | changes))
    cluster.checkers.alignment.may_lose_pins = False
    return cluster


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
    assert not cluster.checkers.alignment.has_lost_pin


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
    run_seed(6149)


def test_new_leader_replays_no_batch_with_the_previous_terms_weights_before_its_own_sync():
    run_seed(567)


@pytest.mark.parametrize(("buffer_bytes", "count_max"), [(1 << 40, 20), (20 * 2000, 13), (1, 5)])
def test_weights_are_kept_only_for_incomplete_steps_and_within_the_buffer(buffer_bytes, count_max):
    """The bound is half of the buffer and at least 2 steps, 2 more up to the next cut, and the newest version."""
    cluster = start_exact_run(buffer_bytes=buffer_bytes, microbatch_count=10**6)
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


def test_stage_continues_from_its_saved_version_if_its_pin_is_lost():
    cluster = start_exact_run(replica_count=1)
    cluster.checkers.alignment.may_lose_pins = True
    run_until(cluster, lambda: select_start_pin(cluster.commit_records[1]))
    faults, pin = Faults(cluster), select_start_pin(cluster.commit_records[1])
    for machine in cluster.machines:
        faults.restart_machine(machine, 0.01, is_power_loss=False)
        machine.disk.files.pop((1, pin.id), None)
    finish_job(cluster, faults)
    assert cluster.checkers.alignment.has_lost_pin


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
