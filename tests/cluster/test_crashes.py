"""Signals to workers and launchers, and damaged or lost files, during a run on one machine."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from kinetic.protocol.ledger import decode_ids
from tests.cluster.support import (
    THROTTLED,
    assert_refusal,
    corrupt_file,
    hash_files,
    is_running,
    read_manifest,
    stop_processes,
    wait_until,
)


def list_version_files(job, stage):
    commit, workers = job.run.read_commit_records()[stage].commit, job.run.read_workers()
    name = f"versions/{stage:04d}/{commit.id.term}-{commit.id.number}.safetensors"
    return [Path(workers[worker_id].data_dir, name) for worker_id in commit.locations]


@pytest.mark.parametrize(("rule", "microbatch_count"), [("synthetic", 4001), ("backprop", 2001), ("delayed", 8001)])
def test_job_trains_each_id_once_after_kills_of_a_follower_a_leader_and_every_process(
    create_job, rule, microbatch_count
):
    # The small K keeps few batches in flight, so that each wait for progress consumes a small part of the job.
    job = create_job({"training.rule": rule, "limits.max_staleness_steps": 32}, microbatch_count)
    job.block_completion()
    job.log_passes()
    launcher = job.start_training()
    with job.check_promises() as report:
        job.wait_for_replicas()
        job.kill_in_pass(job.get_pids(2)[1])
        term = job.wait_for_progress()[1].term
        job.kill_in_pass(job.get_pids(1)[0])
        job.wait_for_commit_records(lambda commit_records: commit_records[1].commit.id.term > term)
        job.wait_for_progress()
        launcher.kill_group()
        assert not job.run.is_complete(job.run.read_commit_records())
        job.allow_completion()
        result = job.run_training()
        assert result.returncode == 0, result.stderr
    assert report["is_complete"]
    job.assert_lost_passes_were_repeated()
    assert read_manifest(job.final_directory)["microbatch_count"] == microbatch_count
    job.assert_audit_passes()


def test_stopped_leader_is_replaced_and_fenced_when_it_continues(create_job):
    job = create_job()
    job.start_training()
    with job.check_promises():
        job.wait_for_replicas()
        term = job.run.read_commit_records()[0].term
        with stop_processes(job.get_pids(0)[:1]):
            job.wait_for_commit_records(
                lambda commit_records: (
                    commit_records[0].commit.id.term > term and job.count_own_replicas(commit_records[0]) == 1
                )
            )
            job.wait_for_progress()
        job.wait_for_replicas()
        job.wait_for_progress()


@pytest.mark.parametrize(
    ("send_signal", "number"), [(os.killpg, signal.SIGINT), (os.kill, signal.SIGKILL)], ids=["ctrl-c", "kill"]
)
def test_no_process_outlives_the_launcher(create_job, send_signal, number):
    job = create_job({"cluster.replicas": 1, **THROTTLED})
    launcher = job.start_training()
    job.wait_for_replicas()
    descendants = launcher.list_descendants()
    assert len(descendants) > 3
    with stop_processes(job.get_pids(1)):
        send_signal(launcher.process.pid, number)
        assert launcher.wait_for_exit() != 0
        wait_until(lambda: not any(map(is_running, descendants)))
    assert "Traceback" not in launcher.read_output()


def test_sigterm_saves_the_steps_that_were_made(create_job):
    job = create_job({"cluster.replicas": 1, "cluster.commit_seconds": 1, "cluster.failure_timeout_seconds": 6})
    launcher = job.start_training()
    job.wait_for_commit_records(lambda commit_records: commit_records[2].step > commit_records[2].commit.state.step)
    launcher.process.terminate()
    commit_records = job.run.read_commit_records()
    launcher.wait_for_exit()
    for stage, commit_record in job.run.read_commit_records().items():
        assert commit_record.commit.state.step == commit_record.step >= commit_records[stage].step
    assert "Traceback" not in launcher.read_output()


def test_second_launcher_is_refused_and_the_first_continues(create_job):
    job = create_job({"cluster.replicas": 1, **THROTTLED})
    job.start_training()
    job.wait_for_replicas()
    secret = (job.run_directory / "secret").read_bytes()
    assert_refusal(job.run_training(), "in use by another Kinetic process")
    assert (job.run_directory / "secret").read_bytes() == secret
    assert not job.run.read_control().is_stopped
    job.wait_for_progress()


def test_stage_with_emptied_data_directories_continues_from_a_borrowed_disk(create_job):
    job = create_job()
    launcher = job.start_training()
    with job.check_promises():
        job.wait_for_replicas()
        job.wait_for_progress()
        launcher.kill_group()
        for directory in (job.run_directory / "workers").glob("0001-*"):
            shutil.rmtree(directory)
        job.start_training()
        job.wait_for_progress()


@pytest.mark.usefixtures("without_standbys")
def test_stage_waits_while_every_copy_is_corrupt_and_continues_from_one_valid_copy(create_job):
    job = create_job({"cluster.replicas": 1, **THROTTLED})
    job.start_training()
    with job.check_promises():
        job.wait_for_progress()
        (pid,) = job.get_pids(1)
        with stop_processes([pid]):
            commit, paths = job.run.read_commit_records()[1].commit, list_version_files(job, 1)
            assert len(paths) == 3
            for path in paths:
                corrupt_file(path)
            os.kill(pid, signal.SIGKILL)
        commit_records = job.wait_for_commit_records(
            lambda commit_records: (commit_records[1].pause_reason or "").count("is damaged") == 3
        )
        assert commit_records[1].commit == commit
        assert "is damaged" in job.get_status()["stages"][1]["reason"]
        corrupt_file(paths[-1])
        commit_records = job.wait_for_progress()
        assert decode_ids(commit_records[1].commit.state.applied) > decode_ids(commit.state.applied)


def test_run_is_refused_while_every_copy_is_corrupt_and_continues_from_one_valid_copy(create_job):
    job = create_job({"cluster.replicas": 1, **THROTTLED})
    launcher = job.start_training()
    job.wait_for_progress()
    launcher.process.terminate()
    launcher.wait_for_exit()
    commit, paths = job.run.read_commit_records()[1].commit, list_version_files(job, 1)
    for path in paths:
        corrupt_file(path)
    hashes = hash_files(job.run_directory / "workers")
    assert_refusal(job.run_training(), "0002-00 has a damaged file", "kinetic recover --accept-loss")
    assert hash_files(job.run_directory / "workers") == hashes and job.run.read_commit_records()[1].commit == commit
    corrupt_file(paths[-1])
    job.start_training()
    assert decode_ids(job.wait_for_progress()[1].commit.state.applied) > decode_ids(commit.state.applied)
    job.assert_audit_passes()


def test_run_continues_without_its_store(create_job):
    job = create_job({"cluster.replicas": 1, **THROTTLED})
    launcher = job.start_training()
    job.wait_for_replicas()
    launcher.kill_group()
    saved_records = job.run.read_commit_records()
    shutil.rmtree(job.run_directory / "store")
    job.start_training()
    records = job.wait_for_commit_records(lambda _: True)
    assert all(records[stage].commit.state.step >= item.commit.state.step for stage, item in saved_records.items())
    job.wait_for_progress()
    job.assert_audit_passes()
