"""Open bugs of the store's recovery, on the simulator. All times are simulated."""

import time

import pytest

from kinetic.job.recovery.host import ThreadedHost
from kinetic.protocol.lineage import BRANCH_COUNT, HOLDER_COUNT, LOGGED_BRANCH_COUNT
from kinetic.protocol.records import UNCOMMITTED_TERMS_MAX
from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.copies import destroy_disks
from tests.simulation.departures import remove_machines
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for
from tests.simulation.runs import finish_job, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_backprop import restart_without_pin
from tests.simulation.test_rollbacks import lose_power, resume_on_a_memory_snapshot, start_machines, start_stage
from tests.simulation.test_store_recovery import list_holders, read_risks, stop_machines
from tests.unit.test_directory_recovery import RunDirectory, check_returned_disk
from tests.unit.test_missed_versions import (
    acknowledge_commits,
    empty_store,
    fork_history,
    log_branches,
    recover_without_late_disk,
    repeat_lost_commit,
    restore_all_disks,
    restore_backup_without_one_disk,
    start_branches,
    write_ancestors,
    write_blocks,
    write_branch,
)


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 720: a short pause is no gap")
def test_job_continues_from_every_saved_step_after_a_memory_snapshot_that_is_restored_within_a_short_pause():
    try:
        resume_on_a_memory_snapshot(seconds=3.5)
    except Violation as violation:
        check_promise(not str(violation).startswith("P1"), str(violation))
        raise


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 501: two rolled-back disks hide a late holder")
def test_job_continues_from_every_saved_step_after_snapshots_of_the_store_and_two_holders():
    cluster = start_stage(5, durable_copies=3)
    *restored, late = holders = list_holders(cluster, 0)
    records, snapshots = dict(cluster.store.records), [(dict(item.disk.files), item.disk.state) for item in restored]
    stop_machines(cluster, [machine for machine in cluster.machines if machine not in holders])
    run_for(cluster, 2)
    stop_machines(cluster, holders)
    for machine, snapshot in zip(restored, snapshots, strict=True):
        machine.disk.files, machine.disk.state = snapshot
    cluster.store.replace_server(records)
    start_machines(cluster, [machine for machine in cluster.machines if machine is not late])
    try:
        cluster.scheduler.run_for(20)
    except Violation as violation:
        check_promise(not str(violation).startswith("P1"), str(violation))
        raise


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 720: an unannounced commit looks like one in flight")
def test_late_disk_keeps_a_single_lost_commit_although_it_has_failed_before_the_announcement(tmp_path):
    fork_history(run := RunDirectory(tmp_path), 2, [20], 3, [21, 31])
    check_promise(check_returned_disk(run, "c")[1], "the disk has deleted the version")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 720: an empty store has no holder table")
def test_late_disk_keeps_a_commit_that_a_restored_leader_has_repeated_although_the_store_was_emptied(tmp_path):
    lost = repeat_lost_commit(run := RunDirectory(tmp_path))
    recover_without_late_disk(run, has_store=False)
    check_promise(check_returned_disk(run, "c")[1] == [lost.sha256], "the disk has deleted the version")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 720: the holder table names HOLDER_COUNT disks")
def test_late_disk_keeps_a_commit_that_a_restored_leader_has_repeated_although_many_holders_have_followed(tmp_path):
    lost = repeat_lost_commit(run := RunDirectory(tmp_path))
    commits = write_branch(run, run.read_record(0).commit, 1, range(50, 51 + HOLDER_COUNT), "a", is_new=False)
    for index, commit in enumerate(commits):
        acknowledge_commits(run, [commit], ["a", f"other-{index}"])
    check_promise(check_returned_disk(run, "c")[1] == [lost.sha256], "the disk has deleted the version")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1522: a branch does not name its parent's step")
def test_late_disk_reports_no_lost_steps_for_a_branch_without_a_step(tmp_path):
    fork_history(run := RunDirectory(tmp_path), 2, [10, 10], 3, [21, 31])
    warning, _ = check_returned_disk(run, "c")
    check_promise(warning is None, f"the disk warns: {warning}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1362: only the clocks order two restores")
def test_empty_store_continues_the_later_restore_although_the_clock_was_set_back(tmp_path, monkeypatch):
    def restore_with_later_clock():
        with monkeypatch.context() as patch:
            patch.setattr(ThreadedHost, "wall_time", time.time() + 7200)
            restore_all_disks(run)

    _, saved = restore_backup_without_one_disk(run := RunDirectory(tmp_path), restore_with_later_clock)
    empty_store(run)
    assert run.recover(accepts_loss=True).is_recovered
    check_promise(run.read_record(0).commit.sha256 == saved.sha256, "the job continues the history that it has left")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 912: a step record block names no branch")
def test_copied_step_records_of_a_branch_that_the_job_has_left_delay_no_recovery(tmp_path):
    lost, _ = fork_history(run := RunDirectory(tmp_path), 2, [20, 30], 1, [21, 31, 41])
    write_blocks(run, "c", [(lost[0].id, lost[1].id)])
    assert check_returned_disk(run, "c")[0]
    run.open_disk("d").append_blocks(list(run.open_disk("c").read_newest_blocks(1 << 20)))  # as an evacuation does
    check_promise((report := run.recover()).is_recovered, report.describe_state())


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 500: a roster without a quorum admits no disk")
def test_spares_replace_lost_disks_while_one_copy_survives():
    cluster = start_stage(3)
    destroy_disks(cluster, lost := [machine for machine in cluster.machines if machine is not cluster.get_leader(0)])
    for machine in lost:
        Faults(cluster).start_spare(0, machine.slot)
    cluster.scheduler.run_for(1)
    commit_id = cluster.commit_records[0].commit.id
    cluster.scheduler.run_for(30)
    check_promise(cluster.commit_records[0].commit.id > commit_id, cluster.commit_records[0].pause_reason)


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 510: disks that have left stay in the roster")
def test_disks_that_have_left_delay_no_recovery_before_their_replacements_join():
    cluster = start_stage(3, durable_copies=3)
    remove_machines(cluster, machines := cluster.machines[:2])
    cluster.store.replace_server({})
    for machine in machines:
        Faults(cluster).start_spare(0, machine.slot)
    cluster.scheduler.run_for(30)
    check_promise(cluster.statistics["recoveries"], f"the recovery waits: {read_risks(cluster)}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 583: each follower's restart repeats its batches")
def test_recovery_after_an_outage_of_the_store_repeats_each_unsaved_batch_once():
    """With `gap_seconds`, the first stage's followers reach the new store one by one, and before their leader."""
    for seed, gap_seconds in [(0, 0.3), *((seed, 0) for seed in range(6, 12))]:
        cluster = start_training(create_cluster(seed, stage_count=2, replica_count=8, microbatch_count=800))
        run_for(cluster, 1)
        leader_address, connected_addresses = cluster.get_leader(0).address, set()
        cluster.store.outages.append(lambda address, connected=connected_addresses: address not in connected)
        cluster.scheduler.run_for(2)
        cluster.store.replace_server(cluster.store.records)
        plan, checkers = cluster.plan, cluster.checkers
        unsaved_count = checkers.issued_count - checkers.complete.bit_count()
        for machine in cluster.get_machines(0):
            if gap_seconds and machine.address != leader_address:
                connected_addresses.add(machine.address)
                cluster.scheduler.run_for(gap_seconds)
        cluster.store.outages.clear()
        finish_job(cluster)
        count_max = plan.batch_count + unsaved_count + plan.window_steps * plan.batches_per_step
        check_promise(checkers.forward_counts[0] <= count_max, f"{checkers.forward_counts[0]} passes; max {count_max}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1190: ancestors precede the branch log")
def test_disk_reports_no_ancestor_after_more_branches_than_the_log_has(tmp_path):
    log_branches(run := RunDirectory(tmp_path), write_ancestors(run, has_lineage=True), LOGGED_BRANCH_COUNT)
    warning, _ = check_returned_disk(run, "c")
    check_promise(warning is None, f"the disk warns: {warning}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1190: without a check, the branch log has a gap")
@pytest.mark.parametrize("has_lineage", [False, True])
@pytest.mark.parametrize("branch_count", [BRANCH_COUNT, BRANCH_COUNT + 1, 3 * BRANCH_COUNT])
def test_disk_reports_no_ancestor_after_branches_that_no_holder_has_logged(tmp_path, branch_count, has_lineage):
    start_branches(run := RunDirectory(tmp_path), write_ancestors(run, has_lineage), branch_count, has_checks=False)
    warning, _ = check_returned_disk(run, "c")
    check_promise(warning is None, f"the disk warns: {warning}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 504: the last copy may be a snapshot")
@pytest.mark.parametrize(("replica_count", "lost_count"), [(3, 1), (5, 2)])
def test_power_failure_that_leaves_a_copy_of_every_version_needs_no_operator(replica_count, lost_count):
    cluster = lose_power(0, replica_count, lost_count, restarts_store=True)
    cluster.scheduler.run_for(30)
    check_promise(cluster.statistics["recoveries"], f"the recovery waits: {read_risks(cluster)}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 520: an exact replay needs the lost pin")
def test_backprop_continues_without_the_operator_after_the_loss_of_its_common_cut():
    cluster, _ = restart_without_pin(1, loses_store=True)
    check_promise(cluster.statistics["recoveries"], f"the recovery waits: {read_risks(cluster)}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1070: a full disk cannot be fenced")
def test_workers_with_full_disks_start_although_one_machine_is_missing():
    def run_job(has_full_disks):
        cluster = start_stage(5, durable_copies=3)
        stop_machines(cluster, cluster.machines)
        for machine in cluster.machines:
            machine.disk.is_full = has_full_disks
        start_machines(cluster, cluster.machines[1:])
        cluster.scheduler.run_for(10)
        return all(process.epoch is not None for process in cluster.get_processes())

    assert run_job(has_full_disks=False)
    check_promise(run_job(has_full_disks=True), "no worker has left the recovery after 10 s")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1072: a disk's later epoch starts no recovery")
def test_job_continues_after_a_recovery_in_another_store_has_fenced_its_only_copy():
    def run_job(is_forced):
        cluster = start_stage(2, durable_copies=1)
        leader, other = cluster.get_leader(0), cluster.find_machine(0, is_leader=False)
        assert list_holders(cluster, 0) == [leader]
        stop_machines(cluster, [leader])
        leader.disk.state = leader.disk.state.raise_epoch(2 * UNCOMMITTED_TERMS_MAX)
        cluster.start_process(leader)
        if is_forced:
            other.process.force_recovery()
        cluster.scheduler.run_for(30)
        return leader.process is not None and leader.process.epoch is not None

    assert run_job(is_forced=True)
    check_promise(run_job(is_forced=False), "the holder's worker has not joined the job after 30 s")
