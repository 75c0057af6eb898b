"""Checkpoints behind a backlog, while stages wait for true gradients, and under `delayed`. All times are simulated."""

from contextlib import closing

import pytest

from kinetic.job.checkpoints import _fetch_cut
from kinetic.job.export_lease import ExportLease
from kinetic.protocol.messages import Contribution
from kinetic.protocol.stage.pins import PIN_COUNT
from tests.simulation.cluster import Cluster
from tests.simulation.faults import Faults
from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import await_checkpoint, check_audit, finish_job, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.standbys import scale_slowdown
from tests.simulation.test_export import SimulatedRun

ENDLESS = {"microbatch_count": 10**6, "max_unsaved_steps": 10**6, "max_staleness_steps": 2000}


def count_saved_batches(cluster):
    return min(history.applied.bit_count() for history in cluster.checkers.histories)


def start_backlog(slow_stage, seconds, **changes):
    cluster = start_training(create_cluster(**{"replica_count": 1, **ENDLESS} | changes))
    scale_slowdown(cluster, slow_stage, 10)
    run_for(cluster, seconds)
    return cluster


def test_checkpoint_does_not_wait_for_the_backlog_of_a_lagging_stage():
    cluster = start_backlog(1, 30, stage_count=2)
    cluster.request_checkpoint()
    run_for(cluster, 30)
    assert cluster.checkpoints


@pytest.mark.parametrize(("slow_stage", "replica_count"), [(1, 1), (2, 2)])
def test_each_request_waits_for_a_part_of_the_backlog_and_pins_stay_bounded(slow_stage, replica_count):
    cluster = start_backlog(slow_stage, 20, replica_count=replica_count, max_staleness_steps=400)
    for _ in range(8):
        saved_count = count_saved_batches(cluster)
        cluster.request_checkpoint()
        await_checkpoint(cluster)
        assert 0 <= cluster.checkpoints[-1].cut - saved_count <= 400 / 6 * cluster.plan.batches_per_step
        pin_count = max(len(record.pins) for record in cluster.commit_records.values())
        assert pin_count <= cluster.plan.advance_pin_count + PIN_COUNT
    assert cluster.checkers.window.get_lead_steps() > 300
    scale_slowdown(cluster, slow_stage, 0.1)
    run_for(cluster, 60)
    assert {len(record.pins) for record in cluster.commit_records.values()} == {PIN_COUNT}
    check_audit(cluster)


@pytest.mark.parametrize("stage", [0, 1, 2])
def test_request_inside_a_backlog_survives_a_crash_and_its_checkpoint_restores(stage):
    cluster = start_backlog(2, 15, microbatch_count=1600)
    faults = Faults(cluster)
    cluster.request_checkpoint()
    cluster.scheduler.run_for(1.5)
    faults.restart_machine(cluster.machines[stage], 0.1, is_power_loss=False)
    await_checkpoint(cluster, faults)
    restored = Cluster(cluster.scenario, cluster.random, cluster.checkpoints[0])
    finish_job(restored)
    check_audit(restored)


@pytest.mark.parametrize(("stages", "replica_count"), [((0, 1), 1), ((0, 1), 2), ((1, 2), 2), ((0, 1, 2), 1)], ids=str)
def test_export_from_an_advance_cut_is_consistent_when_leaders_are_killed(stages, replica_count):
    """The checkers judge each pin's batches, the fit of the exported pins, and the restored job."""
    cluster = start_backlog(2, 10, replica_count=replica_count, microbatch_count=2000, max_staleness_steps=200)
    faults, run, saved_count = Faults(cluster), SimulatedRun(cluster), count_saved_batches(cluster)
    advance_cuts = {pin.state.pinned_cut for pin in cluster.commit_records[0].pins}
    terms = [cluster.commit_records[stage].term for stage in stages]
    interrupted_cuts = []

    def kill_leaders_once(reason):
        assert cluster.scheduler.now < 120, f"still waiting for {reason}"
        cut = cluster.commit_records[0].find_requested_cut(cluster.checkpoint_request)
        if not interrupted_cuts and cut in advance_cuts and cut > count_saved_batches(cluster):
            interrupted_cuts.append(cut)
            for machine in list(map(cluster.get_leader, stages)):
                faults.restart_machine(machine, 0.1, is_power_loss=False)
        cluster.scheduler.run_for(0.05)

    with closing(ExportLease(run, 1000)) as lease:
        cluster.add_checkpoint(_fetch_cut(run, lease, False, kill_leaders_once)[0])
    assert interrupted_cuts, "no request waited for an advance cut"
    assert cluster.checkpoints[0].cut >= saved_count
    scale_slowdown(cluster, 2, 0.1)
    finish_job(cluster, faults)
    assert all(cluster.commit_records[stage].term > term for stage, term in zip(stages, terms, strict=True))
    restored = Cluster(cluster.scenario, cluster.random, cluster.checkpoints[0])
    finish_job(restored)
    check_audit(restored)


def test_exporter_skips_advance_cuts_that_every_stage_had_passed_before_the_request():
    cluster = start_backlog(2, 15)
    scale_slowdown(cluster, 2, 0.001)  # the last stage now passes cuts long before their gradients reach the first
    scale_slowdown(cluster, 1, 4)
    run_for(cluster, 3)
    saved_count, run = count_saved_batches(cluster), SimulatedRun(cluster)
    with closing(ExportLease(run, 1000)) as lease:
        pins = _fetch_cut(run, lease, False, lambda _: run_for(cluster, 0.2))[0]
    assert pins[0].state.pinned_cut >= saved_count


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("limits", [{"trust": 0.0}, {"lead_fraction_max": 1 / 16}], ids=["no trust", "last step"])
@pytest.mark.parametrize("stage", [0, 1, 2])
def test_request_and_crash_do_not_stall_a_stage_that_awaits_true_gradients(stage, limits, replica_count):
    for seed in range(4):
        cluster = start_training(create_cluster(seed, replica_count=replica_count, microbatch_count=160, **limits))
        faults, is_last_step = Faults(cluster), "trust" not in limits
        cluster.machines[-1].slowdown = 5
        run_until(cluster, lambda run=cluster, step=39 * is_last_step: run.checkers.issued_count > 2 * step)
        cluster.request_checkpoint()
        cluster.scheduler.run_for(0.2 * seed)
        machine = cluster.find_machine(stage, is_leader=replica_count == 1 or seed % 2 == 0)
        faults.restart_machine(machine, 0.1, is_power_loss=seed == 3)
        await_checkpoint(cluster, faults)
        assert is_last_step or cluster.checkpoints
        finish_job(cluster, faults)


@pytest.mark.parametrize(("replica_count", "batches_per_step"), [(2, 1), (3, 2)])
def test_delayed_neither_misses_a_cut_nor_merges_steps_at_one(replica_count, batches_per_step):
    shape = {"replica_count": replica_count, "batches_per_step": batches_per_step, "max_staleness_steps": 30}
    cluster = start_training(create_cluster(rule="delayed", microbatch_count=10**5, pass_seconds=0.004, **shape))
    for index in range(6):
        slow_address = cluster.find_machine(1 + index % 2, is_leader=False).address

        def select_delay(sender, receiver, message, slow_address=slow_address):
            return 0.8 if sender == slow_address and type(message) is Contribution else None

        cluster.network.filters[:] = [select_delay]
        cluster.request_checkpoint()
        await_checkpoint(cluster)
    assert not cluster.statistics["missed cuts"]
    states = [state for history in cluster.checkers.histories for state in history.states]
    assert max(len(state.updates) for state in states) <= 2 * batches_per_step


def test_abandoned_requests_do_not_move_the_next_cut_to_the_end_of_the_backlog():
    cluster = start_backlog(1, 20, max_staleness_steps=400)
    scale_slowdown(cluster, 1, 10)
    for _ in range(10):
        cluster.request_checkpoint()
        run_for(cluster, 2)
    cut = cluster.commit_records[0].find_requested_cut(cluster.checkpoint_request)
    assert cut and cut - count_saved_batches(cluster) <= 400 / 6 * cluster.plan.batches_per_step
    await_checkpoint(cluster)


@pytest.mark.parametrize("request_seconds", [0, 0.2, 1])
def test_request_does_not_pause_stages_that_cannot_save(request_seconds):
    limits = ENDLESS | {"max_unsaved_steps": 400}
    cluster = start_training(create_cluster(replica_count=1, durable_copies=3, **limits))
    cluster.machines[2].disk.is_full = True
    cluster.scheduler.call_later(request_seconds, cluster.request_checkpoint)
    cluster.scheduler.run_for(40)
    assert min(record.step - record.commit.state.step for record in cluster.commit_records.values()) > 350
    cluster.machines[2].disk.is_full = False
    await_checkpoint(cluster)
    check_audit(cluster)


@pytest.mark.parametrize("fsync_seconds", [0.01, 0.5])
def test_request_waits_for_a_part_of_a_backlog_that_formed_within_one_commit_period(fsync_seconds):
    costs = {"pass_seconds": 0.002, "fsync_seconds": fsync_seconds}
    cluster = start_backlog(1, 6, stage_count=2, max_staleness_steps=400, commit_seconds=10, **costs)
    applied_count = cluster.commit_records[1].step * cluster.plan.batches_per_step
    assert count_saved_batches(cluster) and cluster.checkers.window.get_lead_steps() > 300
    cluster.request_checkpoint()
    await_checkpoint(cluster)
    assert (cluster.checkpoints[0].cut - applied_count) // cluster.plan.batches_per_step <= 400 / 4
    check_audit(cluster)


@pytest.mark.parametrize("is_killed", [False, True])
def test_request_shares_the_unreached_cut_of_another_exporter(is_killed):
    cluster = start_backlog(1, 20, max_staleness_steps=400)
    scale_slowdown(cluster, 1, 10)
    run, cuts = SimulatedRun(cluster), []
    with closing(ExportLease(run, 1000)) as first, closing(ExportLease(run, 1000)) as second:
        for lease in (first, second):
            assert lease.issue_request()
            run_until(cluster, lambda request=lease.request: cluster.commit_records[0].find_requested_cut(request))
            cuts.append(cluster.commit_records[0].find_requested_cut(lease.request))
            if is_killed:
                lease._is_closed.set()  # The entry stays in the store.
    assert cuts[0] == cuts[1] > count_saved_batches(cluster)
