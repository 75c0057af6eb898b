"""Other replicas run the batches of a follower that freezes in a pass, and each batch still counts once."""

import numpy as np
import psutil
from safetensors.numpy import load_file

from tests.cluster.support import MICROBATCH_FRAMES, wait_until, write_shards
from tests.replay.trace import Forward

MODEL_SOURCE = """
import os
import signal
from pathlib import Path

from torch import nn


class FreezingLinear(nn.Linear):
    def forward(self, inputs):
        if (path := Path(__file__).with_name(f"freeze-{os.getpid()}")).exists():
            path.unlink()
            os.kill(os.getpid(), signal.SIGSTOP)
        return super().forward(inputs)


def build_stages():
    return [nn.Sequential(FreezingLinear(8, 16), nn.BatchNorm1d(16), nn.ReLU()), FreezingLinear(16, 4)]
"""
MICROBATCH_COUNT = 1200
SETTINGS = {"model.stages": 2, "model.factory": "user_model:build_stages", "data.path": "shards"}
SETTINGS |= {"cluster.replicas": 3, "training.rule": "backprop", "training.wire_dtype": "float32"}


def create_pytorch_job(create_job):
    job = create_job(SETTINGS, MICROBATCH_COUNT)
    (job.directory / "user_model.py").write_text(MODEL_SOURCE)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    return job


def find_newest_id(job):
    return max(call.first_id for call in job.read_trace() if isinstance(call, Forward))


def freeze_follower(job, stage):
    """Resume it once the stage has run a later step, so that its own pass ends as a duplicate."""
    process = psutil.Process(job.get_pids(stage)[1])
    (job.directory / f"freeze-{process.pid}").touch()
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED, job.describe_state)
    next_step_id = find_newest_id(job) + job.settings["training.microbatches_per_step"]
    wait_until(lambda: find_newest_id(job) >= next_step_id, job.describe_state)
    process.resume()


def test_backprop_reaches_the_same_weights_if_followers_freeze(create_job):
    job, reference_job = create_pytorch_job(create_job), create_pytorch_job(create_job)
    job.trace_workers()
    job.block_completion()
    launchers = job.start_training(), reference_job.start_training()
    with job.check_promises():
        for stage in range(2):
            job.wait_for_replicas()
            freeze_follower(job, stage)
        job.allow_completion()
        for launcher in launchers:
            assert launcher.wait_for_exit() == 0, launcher.read_output()
    job.assert_audit_passes()
    weights, expected = (load_file(item.final_directory / "model.safetensors") for item in (job, reference_job))
    assert weights["0.1.num_batches_tracked"] == MICROBATCH_COUNT
    for name in ("0.0.weight", "0.1.weight", "1.weight", "1.bias"):  # The order of the sums differs.
        np.testing.assert_allclose(weights[name], expected[name], atol=1e-4)
