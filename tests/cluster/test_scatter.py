"""The reduce-scatter in real processes."""

import numpy as np
from safetensors.numpy import load_file

from tests.cluster.support import MICROBATCH_FRAMES, wait_until, write_shards

# The weights exceed 4 MiB in float32. The first reducer to add 10 chunks dies before it has sent the total.
MODEL_SOURCE = """
import itertools, os, signal
from pathlib import Path

from torch import nn, optim

from kinetic.learning.reduction import FlatReducer
from kinetic.pytorch import Pipeline

counter, merge_chunks = itertools.count(1), FlatReducer.merge_chunks


def merge_or_die(self, index, chunks):
    if next(counter) == 10:
        try:
            Path(__file__).with_name("killed").touch(exist_ok=False)
            os.kill(os.getpid(), signal.SIGKILL)
        except FileExistsError:
            pass
    return merge_chunks(self, index, chunks)


FlatReducer.merge_chunks = merge_or_die


def build_model():
    layers = nn.Linear(8, 1024), nn.Tanh(), nn.Linear(1024, 1024), nn.Tanh(), nn.Linear(1024, 4)
    return Pipeline([nn.Sequential(*layers)], create_optimizer=lambda items, rate: optim.SGD(items.values(), rate))
"""


def test_job_that_loses_a_reducer_in_a_round_has_the_weights_of_a_single_replica(create_job):
    settings = {
        "model.stages": 1,
        "model.factory": "user_model:build_model",
        "data.path": "shards",
        "training.learning_rate": 0.01,
        "training.rule": "backprop",
        "training.wire_dtype": "float32",
        "training.microbatches_per_step": 4,
    }
    job, reference_job = jobs = [create_job(settings | {"cluster.replicas": count}, 4 * 80) for count in (4, 1)]
    for item in jobs:
        (item.directory / "user_model.py").write_text(MODEL_SOURCE)
        write_shards(item.directory / "shards", 64 * MICROBATCH_FRAMES)
    job.block_completion()
    launcher = job.start_training()
    wait_until(lambda: (job.directory / "killed").exists() or launcher.process.poll() is not None)
    job.allow_completion()
    assert launcher.wait_for_exit() == 0, launcher.read_output()
    assert (result := reference_job.run_training()).returncode == 0, result.stderr
    weights, expected = (load_file(item.final_directory / "model.safetensors") for item in jobs)
    for name, values in expected.items():
        np.testing.assert_allclose(weights[name], values, atol=1e-6)
    job.assert_audit_passes()
