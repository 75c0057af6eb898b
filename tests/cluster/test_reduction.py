"""Tree and sharded reduction in real processes, with kills."""

import os
import signal

import pytest
from safetensors.numpy import load_file

from kinetic import api
from tests.cluster.support import MICROBATCH_FRAMES, read_manifest, write_shards

MODEL_SOURCE = """
from torch import nn


def build_model():
    return nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 4))
"""
MICROBATCH_COUNT = 4001


@pytest.mark.parametrize(("reduction", "is_pytorch"), [("tree", False), ("sharded", False), ("sharded", True)])
def test_job_trains_each_id_once_after_kills_of_an_owner_and_a_leader(create_job, reduction, is_pytorch):
    settings = {
        "model.stages": 1 if is_pytorch else 2,
        "data.path": "shards",
        "training.learning_rate": 0.02,
        "cluster.replicas": 3,
        "cluster.reduction": reduction,
        "limits.max_staleness_steps": 32,
        "limits.max_unsaved_steps": 16,
    }
    job = create_job(settings | ({"model.factory": "user_model:build_model"} if is_pytorch else {}), MICROBATCH_COUNT)
    (job.directory / "user_model.py").write_text(MODEL_SOURCE)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    launcher = job.start_training()
    with job.check_promises() as report:
        job.wait_for_replicas()
        os.kill(job.get_pids(0)[1], signal.SIGKILL)  # the first follower is an owner under both topologies
        term = job.wait_for_progress()[0].term
        os.kill(job.get_pids(0)[0], signal.SIGKILL)
        job.wait_for_heads(lambda heads: heads[0].commit.id.term > term)
        assert launcher.wait_for_exit() == 0, launcher.read_output()
    assert report["is_complete"]
    assert any("reduces through the leader" in path.read_text() for path in job.run_directory.rglob("log.jsonl"))
    assert read_manifest(job.final_directory)["microbatch_count"] == MICROBATCH_COUNT
    job.assert_audit_passes()
    if is_pytorch:
        assert load_file(job.final_directory / "model.safetensors")["1.num_batches_tracked"] == MICROBATCH_COUNT
    else:
        assert api.evaluate_checkpoint(job.final_directory)["accuracy"] > 0.8
