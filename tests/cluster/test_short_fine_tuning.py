"""A short fine-tuning job on running workers learns as much as under backpropagation."""

import json
import runpy

import torch
from safetensors.torch import save_file

from tests.cluster.support import MICROBATCH_FRAMES, write_shards

STEP_COUNT = 80
MODEL_SOURCE = """
from torch import nn


def build_stages():
    return [*(nn.Sequential(nn.Linear(width, 32), nn.Tanh()) for width in (8, 32, 32)), nn.Linear(32, 4)]
"""


def test_short_fine_tuning_reaches_the_loss_of_backpropagation(create_job, tmp_path):
    settings = {
        "model.stages": 4,
        "model.factory": "user_model:build_stages",
        "model.initial_weights": "initial.safetensors",
        "data.path": write_shards(tmp_path / "data", STEP_COUNT * MICROBATCH_FRAMES),
        "training.microbatches_per_step": 1,
        "cluster.replicas": 1,
    }
    losses = {}
    for rule in ("synthetic", "backprop"):
        job = create_job(settings | {"training.rule": rule}, STEP_COUNT)
        (source_path := job.directory / "user_model.py").write_text(MODEL_SOURCE)
        torch.manual_seed(0)
        stages = runpy.run_path(source_path)["build_stages"]()
        save_file(torch.nn.Sequential(*stages).state_dict(), job.directory / "initial.safetensors")
        result = job.run_training()
        assert result.returncode == 0, result.stderr
        scores = json.loads((job.run_directory / "checkpoints" / "scores.json").read_text())["scores"]
        losses[rule] = next(score["metrics"]["loss"] for score in scores if score["name"] == "final")
    assert losses["synthetic"] < 1.05 * losses["backprop"], losses
