"""The Slurm script with real workers and etcd. Small scripts replace `srun` and `scontrol`."""

import os
import shlex
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from kinetic import api
from kinetic.job.access import update_control
from kinetic.storage.files import is_directory_locked
from tests.cluster.support import MICROBATCH_FRAMES, TIMEOUT_SECONDS, is_running, read_manifest, wait_until
from tests.etcd import EtcdCluster

SCRIPT_PATH = Path(__file__).parents[2] / "examples" / "slurm" / "train.sbatch"
PROGRAMS = {
    "kinetic": f'exec {shlex.quote(sys.executable)} -m kinetic "$@"',
    "python3": f'exec {shlex.quote(sys.executable)} "$@"',
    "scontrol": 'echo "$@" >> scontrol.txt',
    "srun": 'while [[ $1 == --* ]]; do shift; done\nfor rank in $RANKS; do SLURM_PROCID=$rank "$@" & done\nwait $!',
}


@pytest.fixture
def job(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    (tmp_path / "bin").mkdir()
    for name, text in PROGRAMS.items():
        (tmp_path / "bin" / name).write_text(f"#!/bin/bash\n{text}\n")
        (tmp_path / "bin" / name).chmod(0o755)
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {
            "model.stages": 2,
            "cluster.replicas": 1,
            "cluster.durable_copies": 1,
            "cluster.store": etcd.build_url(),
            "cluster.credentials": tmp_path / "credentials",
            "monitor.checkpoint_seconds": 0.2,
        }
        yield create_job(settings)


@contextmanager
def start_allocation(job, ranks="0 1"):
    """Run the script. As under Slurm, every process of the allocation is killed at its end."""
    variables = {"RANKS": ranks, "SLURM_JOB_ID": "7", "SLURM_CPUS_PER_TASK": "2"}
    variables["PATH"] = f"{job.directory.parent / 'bin'}:{os.environ['PATH']}"
    with (job.directory / "slurm.log").open("wb") as log:
        script = subprocess.Popen(
            ["bash", SCRIPT_PATH],
            cwd=job.directory,
            env=os.environ | variables,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        yield script
    finally:
        with suppress(ProcessLookupError):
            os.killpg(script.pid, signal.SIGKILL)
        script.wait()


def wait_for_output(job, text):
    wait_until(lambda: text in (job.directory / "slurm.log").read_text(), job.describe_state)


def signal_time_limit(script):
    script.send_signal(signal.SIGUSR1)
    return script.wait(TIMEOUT_SECONDS)


def test_allocation_is_requeued_only_after_progress(job):
    with start_allocation(job) as script:
        wait_for_output(job, "Checkpoint ")
        initial_count = api.get_status(job.job_file).saved_microbatches
        wait_until(lambda: api.get_status(job.job_file).saved_microbatches > initial_count)
        processes = psutil.Process(script.pid).children(recursive=True)
        assert signal_time_limit(script) == 0, job.describe_state()
        assert not is_directory_locked(job.directory / "output")
    wait_until(lambda: not any(map(is_running, processes)))
    assert (job.directory / "scontrol.txt").read_text() == "requeue 7\n"
    assert list(job.directory.glob("output/checkpoints/periodic-*/manifest.json"))

    with start_allocation(job, ranks="2") as script:  # Neither stage's disk is there.
        wait_for_output(job, "2 stages")
        assert signal_time_limit(script) == 1
    assert "Not requeued" in job.describe_state()
    assert (job.directory / "scontrol.txt").read_text() == "requeue 7\n"


def test_complete_job_is_exported_audited_and_stopped(job):
    job.settings["training.total_frames"] = 100 * MICROBATCH_FRAMES
    job.write_job_file()
    for expected_text in ("Violations: 0", "already complete"):
        with start_allocation(job) as script:
            assert script.wait(TIMEOUT_SECONDS) == 0, job.describe_state()
        assert expected_text in (job.directory / "slurm.log").read_text()
    assert read_manifest(job.directory / "output" / "checkpoints" / "final")["microbatch_count"] == 100
    assert job.run.read_control().is_stopped


def test_allocation_ends_when_the_workers_refuse_to_start(job):
    job.settings["cluster.credentials"] = "absent"
    job.write_job_file()
    with start_allocation(job) as script:
        assert script.wait(TIMEOUT_SECONDS) == 1
    assert "has no readable" in job.describe_state() and not (job.directory / "scontrol.txt").exists()


def test_failed_job_is_reported_by_the_monitor_and_not_requeued(job):
    with start_allocation(job) as script:
        wait_for_output(job, "2 stages")
        update_control(job.run.store, lambda control: replace(control, failure="stage 1: an error in the model"))
        assert script.wait(TIMEOUT_SECONDS) == 1
    assert "an error in the model" in (job.directory / "output" / "monitor.jsonl").read_text()
    assert not (job.directory / "scontrol.txt").exists() and not (job.directory / "output" / "complete").exists()
