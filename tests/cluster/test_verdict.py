"""A run's result is judged against its own best, and by scores of the present held-out data."""

import numpy as np
import pytest

from kinetic import api
from kinetic.training.scores import read_metrics
from tests.cluster.support import MICROBATCH_FRAMES, run_command, write_shards

MODEL_SOURCE = """
import torch
from torch import nn


class Collapse(nn.Module):
    # After `pass_limit` training passes the model permanently loses two of its four classes.
    def __init__(self, pass_limit):
        super().__init__()
        self.pass_limit = pass_limit
        self.register_buffer("pass_count", torch.tensor(0))

    def forward(self, logits):
        self.pass_count += self.training
        return logits * torch.tensor([1, 1, 0, 0]) if self.pass_count > self.pass_limit else logits


def build_model(feature_count, class_count, pass_limit):
    return [nn.Linear(feature_count, 12), nn.Sequential(nn.Linear(12, class_count), Collapse(pass_limit))]
"""
SETTINGS = {"model.stages": 2, "cluster.replicas": 1, "data.path": "shards", "training.learning_rate": 0.01}


@pytest.mark.parametrize(("pass_limit", "has_loss_excess"), [(400, True), (2400, False)])
def test_run_that_ends_above_its_best_loss_fails_although_it_beats_its_start(create_job, pass_limit, has_loss_excess):
    settings = {"model.factory": "model:build_model", "training.rule": "backprop", "monitor.evaluate_seconds": 3600}
    settings["model.arguments.pass_limit"] = pass_limit
    job = create_job(SETTINGS | settings, 4 * 640)
    (job.directory / "model.py").write_text(MODEL_SOURCE)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    result = job.run_training()
    assert result.returncode == 1 and "the run ended worse than it had been" in result.stderr, result.stderr
    assert "There is no healthy checkpoint" in result.stderr and job.final_directory.exists()
    assert (
        "Warning: The training loss has stayed at" in run_command("status", job.run_directory).stdout
    ) == has_loss_excess


def test_resumed_run_scores_its_checkpoints_again_on_changed_held_out_data(create_job):
    job = create_job(SETTINGS, 200)
    shards = write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    previous_loss = read_metrics(api.train_model(job.job_file, job.run_directory))["loss"]
    path = shards / "validation" / "0000.features.npy"
    np.save(path, np.load(path) / 2)
    metrics = read_metrics(api.train_model(job.job_file, job.run_directory))
    assert metrics == pytest.approx(api.evaluate_checkpoint(job.final_directory)) and metrics["loss"] != previous_loss
