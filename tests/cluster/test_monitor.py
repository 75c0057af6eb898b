"""Monitoring of real runs, through the command line."""

import json
import os
import re
import shutil
import signal

import pytest
import urllib3

from kinetic import api
from kinetic.protocol.version_format import decode_block, encode_block
from kinetic.storage.disk import split_segment
from tests.cluster.support import assert_refusal, run_command, wait_until
from tests.etcd import EtcdCluster
from tests.monitor_support import encode_segment

SETTINGS = {
    "cluster.replicas": 1,
    "monitor.evaluate_seconds": 0.5,
    "monitor.evaluate_frames": 256,
    "monitor.checkpoint_seconds": 0.2,
    "monitor.checkpoint_count": 1,
}


def read_log(directory, entry_type):
    path = directory / "monitor.jsonl"
    entries = map(json.loads, path.read_text().split("\n")[:-1] if path.exists() else [])
    return [entry for entry in entries if entry["type"] == entry_type]


def assert_service_outputs(directory, command):
    wait_until(lambda: len(read_log(directory, "checkpoint")) >= 2, command.read_output)
    wait_until(lambda: read_log(directory, "held_out") and read_log(directory, "training"), command.read_output)
    assert set(read_log(directory, "held_out")[0]["metrics"]) == {"loss", "accuracy"}
    wait_until(lambda: not (directory / "checkpoints" / "periodic-000001").exists(), command.read_output)
    assert list((directory / "tensorboard").glob("events.out.tfevents.*"))
    assert read_log(directory, "error") == []
    assert "binds first" in command.read_output()


def test_training_is_logged_evaluated_and_checkpointed_until_sigterm(create_job):
    job = create_job(SETTINGS)
    training = job.start_training()
    assert_service_outputs(job.run_directory, training)
    watch = job.start_command("status", job.run_directory, "--watch", "--json")
    dashboard = job.start_command("dashboard", job.run_directory, "--port", 0)
    url = wait_until(lambda: re.search(r"Dashboard: (\S+)\n", dashboard.read_output()), dashboard.read_output)[1]
    assert urllib3.request("GET", url + "snapshot.json").json()["held_out"]
    wait_until(lambda: "\n" in watch.read_output())
    assert json.loads(watch.read_output().partition("\n")[0])["saved_microbatches"] > 0
    for command in (watch, dashboard, training):
        os.kill(command.process.pid, signal.SIGTERM)
    assert [command.wait_for_exit() for command in (watch, dashboard, training)] == [0, 0, 130]
    assert "run the same command to resume" in training.read_output()
    assert "Traceback" not in training.read_output()
    assert api.get_status(job.run_directory).state == "stopped"
    newest = max((job.run_directory / "checkpoints").glob("periodic-*"))
    assert api.evaluate_checkpoint(newest)["loss"] > 0
    report = api.audit_run(job.run_directory)
    assert report.is_verified and report.checkpoint_count >= 2


def test_audit_exports_records_and_sets_its_exit_code(create_job, tmp_path):
    job = create_job({"cluster.replicas": 1}, microbatch_count=101)
    training = job.run_training()
    assert "101/101 microbatches" in training.stderr and "Held-out loss" in training.stdout
    assert "complete: 101 of 101 microbatches saved" in run_command("status", job.run_directory).stdout

    result = run_command("audit", job.run_directory, "--json", "--records", tmp_path / "records.jsonl")
    assert result.returncode == 0 and json.loads(result.stdout)["is_verified"]
    header, *records = map(json.loads, (tmp_path / "records.jsonl").read_text().splitlines())
    assert (header["format_version"], header["microbatch_count"]) == (1, 101)
    for stage in range(3):
        own_records = [record for record in records if record["stage"] == stage]
        feedback = [item for record in own_records for item in record["fed_back"]]
        assert sorted(id_ for record in own_records for id_ in record["applied"]) == list(range(101))
        assert sorted(id_ for item in feedback for id_ in item["microbatches"]) == list(range(101 if stage < 2 else 0))
        assert all([tag[0] for tag in item["tags"]] == list(range(stage, 3)) for item in feedback)

    for path in job.run_directory.glob("workers/*/records/*.log"):
        blocks = [decode_block(data) for data in split_segment(path.read_bytes())]
        for record in (record for block in blocks for record in block.records if record.step == 5):
            record.applied *= 2
        path.write_bytes(encode_segment(map(encode_block, blocks)))
    result = run_command("audit", job.run_directory)
    assert result.returncode == 1 and "applied twice" in result.stdout

    for path in job.run_directory.glob("workers/*/records"):
        shutil.rmtree(path)
    result = run_command("audit", job.run_directory)
    assert result.returncode == 3 and "Unverified: stage 2 from step 0" in result.stdout
    assert_refusal(run_command("monitor", job.run_directory, "--output", tmp_path / "output"), "monitors itself")


@pytest.fixture
def cluster_settings(tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        yield SETTINGS | {
            "model.stages": 2,
            "cluster.store": etcd.build_url(),
            "cluster.credentials": tmp_path / "credentials",
        }


def start_machines(job):
    machines = [job.start_worker(f"machine-{index}") for index in range(2)]
    job.wait_for_replicas()
    return machines


def test_monitor_serves_a_cluster_until_the_job_is_stopped(cluster_settings, create_job, tmp_path):
    job = create_job(cluster_settings)
    start_machines(job)
    monitor = job.start_command("monitor", job.job_file, "--output", tmp_path / "output")
    assert_service_outputs(tmp_path / "output", monitor)
    api.stop_run(job.job_file)
    assert monitor.wait_for_exit() == 1
    assert "Error: the job is stopped" in monitor.read_output()


def test_monitor_exports_the_final_checkpoint_of_a_cluster(cluster_settings, create_job, tmp_path):
    job = create_job(cluster_settings, microbatch_count=100)
    start_machines(job)
    result = run_command("monitor", job.job_file, "--output", tmp_path / "output")
    assert result.returncode == 0 and "Held-out loss" in result.stdout, result.stderr
    assert (tmp_path / "output" / "checkpoints" / "final" / "model.safetensors").exists()
