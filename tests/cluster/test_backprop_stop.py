"""Under `backprop`, a resume is exact although the stages have saved different steps."""

import shutil
import signal
import time

import numpy as np
import psutil
import pytest
from safetensors.numpy import load_file

from kinetic import api
from kinetic.storage.disk import DiskReader
from tests.cluster.support import TIMEOUT_SECONDS, wait_until

MODEL_SOURCE = """
import ctypes
import os
import time
from pathlib import Path

import torch
from torch import nn

DELAY_PATH = Path(__file__).with_name("delay")


class DelayedBackward(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs):
        return inputs.clone()

    @staticmethod
    def backward(context, gradient):
        if DELAY_PATH.exists():
            DELAY_PATH.unlink(missing_ok=True)
            library = ctypes.PyDLL(None) if os.environ.get("HOLDS_LOCK") else time
            library.sleep(int(os.environ.get("DELAY_SECONDS", 8)))
        return gradient


class DelayedLinear(nn.Linear):
    def forward(self, inputs):
        return DelayedBackward.apply(super().forward(inputs))


def build_stages(feature_count, class_count, delayed_stage=0):
    shapes = (feature_count, 8), (8, 8), (8, class_count)
    return [(DelayedLinear if stage == delayed_stage else nn.Linear)(*shape) for stage, shape in enumerate(shapes)]
"""
SETTINGS = {"training.rule": "backprop", "cluster.replicas": 1, "cluster.durable_copies": 2}


def create_delayed_job(create_job, settings, **options):
    job = create_job(SETTINGS | {"model.factory": "delayed_model:build_stages"} | settings, **options)
    (job.directory / "delayed_model.py").write_text(MODEL_SOURCE)
    return job


def start_delay(job):
    job.wait_for_replicas()
    (delay_path := job.directory / "delay").touch()
    wait_until(lambda: not delay_path.exists(), job.describe_state)


def assert_equal_weights(job, reference_job):
    for launcher in (job.start_training(), reference_job.start_training()):
        assert launcher.wait_for_exit() == 0, launcher.read_output()
    weights, expected = (load_file(item.final_directory / "model.safetensors") for item in (job, reference_job))
    np.testing.assert_equal(weights, expected)


@pytest.mark.parametrize(
    ("action", "delayed_stage", "holds_lock"),
    [("signal", 0, ""), ("stop", 1, ""), ("signal", 1, "1"), ("kill", 0, ""), ("kill and delete the store", 0, "")],
)
def test_resumed_job_has_the_weights_of_an_uninterrupted_job(create_job, action, delayed_stage, holds_lock):
    # With several microbatches a step, timing decides the order of the additions.
    settings = {"training.microbatches_per_step": 1, "model.arguments.delayed_stage": delayed_stage}
    job, reference_job = (create_delayed_job(create_job, settings, microbatch_count=200) for _ in range(2))
    job.environment["HOLDS_LOCK"] = holds_lock
    job.block_completion()
    training = job.start_training()
    start_delay(job)
    if action == "stop":
        api.stop_run(job.location)
    elif action == "signal":
        training.process.terminate()
    else:
        job.wait_for_commit_records(lambda records: records[2].commit.state.step > records[0].step)
        training.kill_group()
    training.wait_for_exit()
    if action.endswith("delete the store"):
        shutil.rmtree(job.location / "store")
    job.allow_completion()
    assert_equal_weights(job, reference_job)


def test_resume_without_the_common_cut_needs_consent(create_job):
    job = create_delayed_job(create_job, {"training.microbatches_per_step": 1}, microbatch_count=200)
    job.environment["DELAY_SECONDS"] = str(int(TIMEOUT_SECONDS))
    job.block_completion()
    training = job.start_training()
    start_delay(job)
    job.wait_for_commit_records(lambda records: records[2].commit.state.step > records[0].step)
    training.kill_group()
    saved_id = job.run.read_commit_records()[2].commit.id
    for disk in map(DiskReader, (job.location / "workers").glob("*/")):
        for stage, commit_id in disk.list_version_ids():
            if stage == 2 and commit_id < saved_id:
                disk.get_version_path(stage, commit_id).unlink()
    job.allow_completion()
    assert (result := job.run_training()).returncode != 0
    assert "Exactness may be lost" in result.stderr and "--accept-loss" in result.stderr
    assert api.recover_run(job.location, accept_loss=True).is_recovered
    assert (result := job.run_training()).returncode == 0, result.stderr
    job.assert_audit_passes()


@pytest.mark.parametrize(
    ("action", "replica_count", "delayed_stage", "early_signal"),
    [("signal", 2, 0, None), ("stop", 2, 0, None), ("stop", 1, 1, signal.SIGTERM), ("stop", 1, 1, signal.SIGKILL)],
)
def test_resumed_cluster_has_the_weights_of_an_uninterrupted_job(
    create_job, cluster_settings, action, replica_count, delayed_stage, early_signal
):
    """`early_signal` ends the second machine before the others."""

    def start_machines():
        options = [("--processes", 3)] * 2 if replica_count == 2 else [("--stage", stage) for stage in range(3)]
        return [job.start_worker(f"machine{index}", *arguments) for index, arguments in enumerate(options)]

    settings = {"training.microbatches_per_step": 1, "model.arguments.delayed_stage": delayed_stage}
    settings["training.wire_dtype"] = "float32"  # Otherwise only a follower's sums are rounded.
    job, reference_job = (
        create_delayed_job(create_job, settings | changes, microbatch_count=200)
        for changes in (cluster_settings | {"cluster.replicas": replica_count}, {})
    )
    job.block_completion()
    machines = start_machines()
    start_delay(job)
    if early_signal:
        machines[1].process.send_signal(early_signal)
        machines[1].wait_for_exit()
    if action == "stop":
        api.stop_run(job.location)
    else:
        for machine in machines:
            machine.process.terminate()
    for machine in machines:
        machine.wait_for_exit()
    job.allow_completion()
    if action == "stop":
        api.resume_run(job.job_file)
    start_machines()
    assert (result := reference_job.run_training()).returncode == 0, result.stderr
    api.export_checkpoint(job.job_file, job.final_directory, is_final=True, timeout_seconds=TIMEOUT_SECONDS)
    weights, expected = (load_file(item.final_directory / "model.safetensors") for item in (job, reference_job))
    np.testing.assert_equal(weights, expected)
    job.assert_audit_passes()


def test_job_that_is_killed_repeatedly_has_the_weights_of_an_uninterrupted_job(create_job):
    settings = SETTINGS | {"training.microbatches_per_step": 1, "data.microbatch_frames": 256, "model.width": 64}
    job, reference_job = (create_job(settings, microbatch_count=16 * 6000) for _ in range(2))
    for step in (500, 1500, 2500):
        training = job.start_training()
        job.wait_for_commit_records(lambda records, step=step: all(item.step > step for item in records.values()))
        training.kill_group()
    assert_equal_weights(job, reference_job)


@pytest.mark.parametrize("dead_stage", [0, 1])
def test_workers_save_and_exit_if_a_stage_is_dead(create_job, cluster_settings, dead_stage):
    job = create_job(SETTINGS | cluster_settings | {"cluster.commit_seconds": 600, "limits.max_unsaved_steps": 10**6})
    workers = {stage: job.start_worker(f"machine{stage}", "--stage", stage) for stage in range(3)}
    expected = job.wait_for_commit_records(lambda records: all(record.step for record in records.values()))
    psutil.Process(job.get_pids(dead_stage)[0]).suspend()
    del workers[dead_stage]
    for worker in workers.values():
        worker.process.terminate()
    for stage, worker in workers.items():
        worker.wait_for_exit()
        record = job.run.read_commit_records()[stage]
        assert record.commit.state.step == record.step >= expected[stage].step, job.describe_state()


@pytest.mark.parametrize(("rule", "holds_lock"), [("backprop", ""), ("synthetic", "1")])
def test_one_machine_exits_during_a_long_pass_of_another_stage(create_job, cluster_settings, rule, holds_lock):
    settings = {"training.rule": rule, "model.arguments.delayed_stage": 1, "cluster.durable_copies": 1}
    job = create_delayed_job(create_job, cluster_settings | settings)
    job.environment |= {"HOLDS_LOCK": holds_lock, "DELAY_SECONDS": "55"}
    workers = [job.start_worker(f"machine{stage}", "--stage", stage) for stage in range(3)]
    start_delay(job)
    started_at = time.monotonic()
    workers[0].process.terminate()
    workers[0].wait_for_exit()
    assert time.monotonic() - started_at < 45
