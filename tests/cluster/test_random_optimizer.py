"""An optimizer that draws random numbers waits for its worker's running forward pass."""

from tests.cluster.support import wait_until

MODEL_SOURCE = """
import os
import time
from pathlib import Path

import torch
from torch import nn

from kinetic.pytorch import Pipeline


class DelayedLinear(nn.Linear):
    def forward(self, inputs):
        if (path := Path(__file__).with_name(f"delay-{os.getpid()}")).exists():
            time.sleep(20)
            path.unlink()
        return super().forward(inputs)


def create_optimizer(parameters, learning_rate):
    optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
    optimizer.register_step_post_hook(lambda *_: torch.rand(()))
    return optimizer


def build_pipeline(feature_count, class_count):
    return Pipeline([nn.Linear(feature_count, 8), DelayedLinear(8, class_count)], create_optimizer=create_optimizer)
"""


def test_leader_does_not_resign_during_its_long_pass(create_job):
    job = create_job({"model.factory": "noisy_model:build_pipeline", "model.stages": 2, "cluster.move_workers": False})
    (job.directory / "noisy_model.py").write_text(MODEL_SOURCE)
    job.start_training()
    job.wait_for_replicas()
    job.wait_for_commit_records(lambda records: records[1].step > 500)  # The first passes lengthen the timeouts.
    (delay_path := job.directory / f"delay-{job.get_pids(1)[0]}").touch()
    wait_until(lambda: not delay_path.exists(), job.describe_state)
    logs = [path.read_text() for path in job.run_directory.glob("workers/0001-*/log.jsonl")]
    assert len(logs) == 2 and "this leader cannot step" not in "".join(logs)
