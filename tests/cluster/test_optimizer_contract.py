"""An optimizer that assigns `lr` on running workers: the refusal, the remedy, and a failover."""

import json
import os
import signal

import pytest

MODEL_SOURCE = """
from pathlib import Path

import torch
from torch import nn

from kinetic.pytorch import Pipeline

COUNTS = {"step": 0}


def create_optimizer(parameters, learning_rate, stateful):
    optimizer, name = torch.optim.AdamW(parameters.values(), learning_rate), next(iter(parameters))
    stateful["decay"] = decay = {"step": 0}

    def set_rate(*_):
        COUNTS["step"] += 1
        decay["step"] += 1
        if COUNTS["step"] > 20:
            optimizer.param_groups[0]["lr"] *= decay["step"] / (decay["step"] + 1)
        values = optimizer.state[parameters[name]]["step"].item(), COUNTS["step"], optimizer.param_groups[0]["lr"]
        with Path(__file__).with_name(f"{name}.jsonl").open("a") as file:
            print(list(values), file=file)

    optimizer.register_step_post_hook(set_rate)
    return optimizer


def build_pipeline(feature_count, class_count):
    stages = [nn.Linear(feature_count, 8), nn.Linear(8, class_count)]
    return Pipeline(stages, create_optimizer=create_optimizer, stateful={"counts": COUNTS})
"""


def test_an_assignment_stops_the_job_which_resumes_with_the_flag_and_survives_failovers(create_job):
    settings = {"model.factory": "own_rate:build_pipeline", "model.stages": 2, "training.learning_rate": 0.01}
    job = create_job(settings, 1200)
    (model_path := job.directory / "own_rate.py").write_text(MODEL_SOURCE)
    result = job.run_training()
    assert result.returncode == 1
    assert 'assigns param_groups[0]["lr"]' in result.stderr and "owns_learning_rate=True" in result.stderr

    model_path.write_text(MODEL_SOURCE.replace("stateful={", "owns_learning_rate=True, stateful={"))
    for path in job.directory.glob("*.weight.jsonl"):
        path.unlink()
    job.block_completion()
    command = job.start_training()
    job.wait_for_commit_records(lambda records: min(record.commit.state.step for record in records.values()) > 30)
    for stage in (0, 1):
        job.wait_for_replicas()
        os.kill(job.get_pids(stage)[0], signal.SIGKILL)
        job.wait_for_progress()
    job.allow_completion()
    assert command.wait_for_exit() == 0, job.describe_state()
    for stage in (0, 1):
        rows = list(map(json.loads, (job.directory / f"{stage}.weight.jsonl").read_text().splitlines()))
        rows = [row for row in rows if row[0] > 5]  # after the trial steps at start
        assert rows[-1][0] > 200 and all(adam_step == step for adam_step, step, _ in rows)
        assert [rate for *_, rate in rows] == pytest.approx([0.01 * min(1, 21 / (step + 1)) for step, *_ in rows])
