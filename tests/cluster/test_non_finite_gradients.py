"""A user's backward pass returns NaN or infinity for one frame, although its input and its forward pass are finite."""

import re

import numpy as np
import pytest

from kinetic.job.record import open_job_dataset
from kinetic.protocol.ledger import decode_ids
from tests.cluster.support import MICROBATCH_FRAMES, write_shards

MICROBATCH_COUNT = 64
STAGE_COUNT = 3

MODEL_SOURCE = """
import torch
from torch import nn


class Stage(nn.Linear):
    # Column 7 passes through each stage unchanged. A zero in it marks the frame that triggers the fault.
    fault = None

    def forward(self, values):
        marker = values[:, 7:].detach()
        tensors = {"input": values[:, :7].clone(), "weight": self.weight.clone()}
        if self.fault and torch.is_grad_enabled() and (marker == 0).any():
            name, value = self.fault
            tensors[name].register_hook(lambda gradient: torch.full_like(gradient, value))
        output = nn.functional.linear(tensors["input"], tensors["weight"], self.bias)
        return torch.cat([output, marker], dim=1) if self.out_features == 7 else output


def build_model(faulty_stage, tensor_name, value):
    stages = [Stage(7, 7), Stage(7, 7), Stage(7, 4)]
    stages[faulty_stage].fault = tensor_name, float(value)
    return nn.Sequential(*stages)
"""


@pytest.mark.parametrize(
    ("rule", "faulty_stage", "tensor_name", "value"),
    [("synthetic", 0, "weight", "nan"), ("synthetic", 1, "input", "inf"), ("backprop", 2, "weight", "inf")],
)
def test_non_finite_gradient_is_located_and_never_saved(create_job, rule, faulty_stage, tensor_name, value):
    settings = {
        "model.factory": "user_model:build_model",
        "model.stages": STAGE_COUNT,
        "model.arguments.faulty_stage": faulty_stage,
        "model.arguments.tensor_name": tensor_name,
        "model.arguments.value": value,
        "data.path": "shards",
        "training.rule": rule,
        "cluster.replicas": 1,
    }
    job = create_job(settings, MICROBATCH_COUNT)
    (job.directory / "user_model.py").write_text(MODEL_SOURCE)
    path = write_shards(job.directory / "shards", MICROBATCH_COUNT * MICROBATCH_FRAMES) / "train" / "0000.features.npy"
    features = np.load(path)
    features[:, 7] = np.arange(len(features)) != 500
    np.save(path, features)

    result = job.run_training()
    assert result.returncode == 1 and "Traceback" not in result.stderr, result.stderr
    location = re.search(rf"stage {faulty_stage}: microbatch (\d+): NaN.* gradient", result.stderr)
    assert location, result.stderr
    microbatch_id = int(location[1])
    batch = open_job_dataset(job.run.config).read_microbatches(range(microbatch_id, microbatch_id + 1))
    assert (batch.features[:, 7] == 0).any()
    start_counts = [log_path.read_text().count("serving stage") for log_path in job.run_directory.rglob("log.jsonl")]
    assert start_counts == [1] * STAGE_COUNT
    commits = job.assert_saved_versions_are_finite()
    assert not any(microbatch_id in decode_ids(commit.state.complete) for commit in commits.values())
