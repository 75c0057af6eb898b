"""Advance pins on disks of limited capacity. All times are simulated."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from kinetic.job.checkpoints import _fetch_cut
from kinetic.job.export_lease import ExportLease
from kinetic.protocol.stage.pins import PIN_COUNT
from kinetic.protocol.version_format import select_unlisted_files
from tests.simulation.faults import Faults
from tests.simulation.process import Process
from tests.simulation.runs import await_checkpoint, check_audit, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_checkpoint_latency import ENDLESS, start_backlog
from tests.simulation.test_export import SimulatedRun


def report_low_disks(monkeypatch, is_low):
    get_load = Process.load.fget
    load = property(lambda process: replace(get_load(process), is_disk_low=is_low(process.disk)))
    monkeypatch.setattr(Process, "load", load)


def limit_disk_capacity(cluster, file_count_max):
    """Periodically prune each disk as a worker does, and refuse writes while it holds `file_count_max` files."""
    for disk in (machine.disk for machine in cluster.machines):
        for stage, record in cluster.commit_records.items():
            commit_ids = [commit_id for file_stage, commit_id in disk.files if file_stage == stage]
            keys = [(stage, commit_id) for commit_id in select_unlisted_files(commit_ids, record, disk.worker_id)]
            cluster.checkers.durability.check_deletions(disk, keys)
            for key in keys:
                del disk.files[key]
        disk.is_full = len(disk.files) >= file_count_max
    cluster.scheduler.call_later(0.05, limit_disk_capacity, cluster, file_count_max)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_job_saves_again_after_advance_pins_have_filled_the_disks(monkeypatch, is_restarted):
    cluster = start_backlog(3, 30, stage_count=4, durable_copies=3)
    limit_disk_capacity(cluster, 22)
    assert sum(machine.disk.is_full for machine in cluster.machines) >= 2
    cluster.scheduler.run_for(10)
    report_low_disks(monkeypatch, lambda disk: len(disk.files) >= 18)
    for machine in cluster.machines if is_restarted else ():
        Faults(cluster).restart_machine(machine, 0.1, is_power_loss=False)
    saved_steps = {stage: record.commit.state.step for stage, record in cluster.commit_records.items()}
    cluster.scheduler.run_for(60)
    assert all(record.commit.state.step > saved_steps[stage] for stage, record in cluster.commit_records.items())
    assert not any(machine.disk.is_full for machine in cluster.machines)
    check_audit(cluster)


@pytest.mark.parametrize("low_stage", [0, 5, 7])
def test_one_low_disk_releases_the_advance_pins_of_every_stage_and_checkpoints_continue(monkeypatch, low_stage):
    cluster = start_backlog(7, 20, stage_count=8, max_staleness_steps=300)
    assert len(cluster.commit_records[0].pins) > PIN_COUNT
    report_low_disks(monkeypatch, lambda disk: disk is cluster.machines[low_stage].disk)
    cluster.scheduler.run_for(10)
    assert not any(record.pins for record in cluster.commit_records.values())
    cluster.request_checkpoint()
    await_checkpoint(cluster)


@pytest.mark.parametrize("delay_seconds", [0, 0.2, 0.4, 0.6, 0.8, 1, 2])
def test_export_completes_if_advance_pins_are_released_during_its_request(monkeypatch, delay_seconds):
    cluster = start_backlog(2, 10, max_staleness_steps=200)
    run, low_at = SimulatedRun(cluster), cluster.scheduler.now + delay_seconds
    report_low_disks(monkeypatch, lambda _: cluster.scheduler.now >= low_at)

    def advance_time(reason):
        assert cluster.scheduler.now < 200, f"still waiting for {reason}"
        cluster.scheduler.run_for(0.05)

    with closing(ExportLease(run, 1000)) as lease:
        cluster.add_checkpoint(_fetch_cut(run, lease, False, advance_time)[0])
    check_audit(cluster)


def test_repeated_requests_keep_two_pins_on_a_low_disk(monkeypatch):
    cluster = start_backlog(2, 10, max_staleness_steps=200)
    report_low_disks(monkeypatch, lambda _: True)
    for _ in range(10):
        cluster.request_checkpoint()
        cluster.scheduler.run_for(5)
        assert max(len(record.pins) for record in cluster.commit_records.values()) <= PIN_COUNT


@pytest.mark.parametrize("request_count", [1, PIN_COUNT])
def test_requested_pins_survive_a_low_disk_before_the_stage_has_polled_the_request(monkeypatch, request_count):
    cluster = start_training(create_cluster(stage_count=4, replica_count=1, pass_seconds=0.005, **ENDLESS))
    report_low_disks(monkeypatch, lambda _: True)
    Faults(cluster).restart_machine(cluster.machines[1], 0.3, is_power_loss=False)  # shifts the phase of its polls
    cluster.scheduler.run_for(5)
    for _ in range(3):
        for _ in range(request_count):
            cluster.request_checkpoint()
            cluster.scheduler.run_for(0.45)
        cluster.scheduler.run_for(2)
        requested_cuts = cluster.commit_records[0].list_requested_cuts()
        assert requested_cuts[-1][0] == cluster.checkpoint_request
        for record in cluster.commit_records.values():
            assert {pin.state.pinned_cut for pin in record.pins} == {cut for _, cut in requested_cuts}
