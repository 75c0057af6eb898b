"""The supervisor restarts a worker that crashes or hangs, and gives up on one that never trains."""

import pytest

MODEL_SOURCE = """
import ctypes
import os
import signal
import sys
import time
from pathlib import Path

import torch
from torch import nn

from kinetic.pytorch import Pipeline

LOG_PATH = Path(__file__).with_name("faults.txt")


def raise_error(error):
    raise error


FAULTS = {
    "out of memory": lambda: raise_error(torch.OutOfMemoryError("CUDA out of memory")),
    "device error": lambda: raise_error(torch.AcceleratorError("CUDA error: uncorrectable ECC error encountered")),
    "kill": lambda: os.kill(os.getpid(), signal.SIGKILL),
    "hang": lambda: ctypes.PyDLL(None).sleep(10**6),  # holds the interpreter lock
}


class Layer(nn.Linear):
    call_count = 0

    def forward(self, values):
        self.call_count += "supervisor" in sys.argv[0]
        time.sleep(0.01)
        index = len(LOG_PATH.read_text())
        if self.call_count == self.faulty_call and index < len(self.faults):
            LOG_PATH.write_text("x" * (index + 1))
            FAULTS[self.faults[index]]()
        return super().forward(values)


def build_model(feature_count, class_count, faults, faulty_call):
    layer = Layer(8, class_count)
    layer.faults, layer.faulty_call = faults, faulty_call
    return Pipeline([nn.Linear(feature_count, 8), layer], verify_passes=False)  # so that each call is a real pass
"""
SLOW_OPTIMIZER_SOURCE = """
import sys
import time

import torch

from kinetic.pytorch import Pipeline


def create_optimizer(parameters, learning_rate):
    time.sleep(14 * ("supervisor" in sys.argv[0]))  # over 40 failure timeouts
    return torch.optim.AdamW(parameters.values(), learning_rate)


def build_model(feature_count, class_count):
    return Pipeline([torch.nn.Linear(feature_count, class_count)], create_optimizer=create_optimizer)
"""


@pytest.fixture
def run_faulty_job(create_job):
    def run_job(faults, faulty_call, microbatch_count):
        """Each process of stage 1 has the next of `faults` in its forward pass number `faulty_call`."""
        settings = {"model.factory": "faulty_model:build_model", "model.stages": 2, "cluster.replicas": 1}
        settings |= {"model.arguments.faults": faults, "model.arguments.faulty_call": faulty_call}
        job = create_job(
            settings | {"cluster.failure_timeout_seconds": 0.3 if "hang" in faults else 1.5}, microbatch_count
        )
        (job.directory / "faulty_model.py").write_text(MODEL_SOURCE)
        (job.directory / "faults.txt").touch()
        return job, job.run_training(), len((job.directory / "faults.txt").read_text())

    return run_job


@pytest.mark.usefixtures("without_standbys")
def test_job_fails_after_five_crashes_without_progress(run_faulty_job):
    _, result, fault_count = run_faulty_job(["out of memory", "kill"] * 10, 1, 100)
    assert (result.returncode, fault_count) == (1, 5)
    assert "has crashed 5 times without training a batch" in result.stderr and "CUDA out of memory" in result.stderr


def test_any_number_of_crashes_with_progress_between_them_is_survived(run_faulty_job):
    job, result, fault_count = run_faulty_job(["device error", "out of memory"] * 3, 80, 600)
    assert (result.returncode, fault_count) == (0, 6), result.stderr
    job.assert_audit_passes()


@pytest.mark.parametrize("faulty_call", [1, 20], ids=["first pass", "later pass"])
def test_only_replica_of_a_stage_is_restarted_when_its_pass_hangs(run_faulty_job, faulty_call):
    job, result, fault_count = run_faulty_job(["hang"], faulty_call, 100)
    assert (result.returncode, fault_count) == (0, 1), result.stderr
    assert "a pass or step has not returned" in result.stderr
    job.assert_audit_passes()


def test_slow_optimizer_construction_has_the_timeout_of_a_build(create_job):
    settings = {"model.factory": "slow_model:build_model", "model.stages": 1, "cluster.replicas": 1}
    job = create_job(settings | {"cluster.failure_timeout_seconds": 0.3}, 16)
    (job.directory / "slow_model.py").write_text(SLOW_OPTIMIZER_SOURCE)
    result = job.run_training()
    assert result.returncode == 0 and "has not returned" not in result.stderr, result.stderr
