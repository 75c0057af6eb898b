"""Jobs with a user's PyTorch model, through the command line and real worker processes."""

import json
import runpy
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file

from tests.cluster.support import MICROBATCH_FRAMES, assert_refusal, run_command, write_shards

EXAMPLES = Path(__file__).parents[2] / "examples"

MODEL_SOURCE = """
import os
from collections import OrderedDict
from pathlib import Path

import torch
from torch import nn


class Output(nn.Linear):
    failing_call, call_count = None, 0

    def forward(self, values):
        self.call_count += 1
        if self.call_count == self.failing_call:
            with Path(__file__).with_name("failures.txt").open("a") as log:
                print(os.getpid(), file=log)
            raise ValueError("bad batch")
        return super().forward(values)


def build_model(failing_call=None):
    output = Output(16, 4)
    output.failing_call = failing_call
    return nn.Sequential(
        OrderedDict(
            frozen=nn.Linear(8, 20).requires_grad_(False),
            input=nn.Linear(20, 16),
            norm=nn.BatchNorm1d(16),
            activation=nn.ReLU(),
            dropout=nn.Dropout(0.1),
            output=output,
        )
    )


def build_pipeline():
    from kinetic.pytorch import Pipeline, split_sequential

    return Pipeline(
        split_sequential(build_model(), [5]),
        loss=nn.L1Loss(),
        create_optimizer=lambda parameters, learning_rate: torch.optim.RAdam(parameters.values(), learning_rate),
        create_head=lambda stage: nn.Linear(16, 4),
    )


def build_tied():
    encoder, decoder = nn.Linear(8, 8), nn.Linear(8, 8)
    decoder.weight = nn.Parameter(encoder.weight.t())
    return nn.Sequential(OrderedDict(encoder=encoder, decoder=decoder))
"""

PLAIN_PYTORCH_SOURCE = """
import sys

sys.modules["kinetic"] = None  # importing it now fails

import numpy as np, torch
from safetensors.torch import load_file
from user_model import build_model

model = build_model().eval()
model.load_state_dict(load_file("run/checkpoints/final/model.safetensors"))
features, labels = (torch.tensor(np.load(f"shards/validation/0000.{name}.npy")) for name in ("features", "labels"))
print(torch.nn.functional.cross_entropy(model(features), labels.long()).item())
"""


@pytest.fixture
def create_user_job(create_job):
    def create(settings, microbatch_count=200):
        defaults = {
            "model.factory": "user_model:build_model",
            "model.stages": 2,
            "data.path": "shards",
            "training.learning_rate": 0.02,
            "cluster.replicas": 1,
        }
        job = create_job(defaults | settings, microbatch_count)
        (job.directory / "user_model.py").write_text(MODEL_SOURCE)
        write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
        return job

    return create


def build_user_model(job):
    return runpy.run_path(str(job.directory / "user_model.py"))["build_model"]()


def train_and_audit(job, *arguments):
    """Return the held-out metrics that `kinetic train` prints."""
    result = job.run_training(*arguments)
    assert result.returncode == 0, result.stderr
    job.assert_audit_passes()
    metrics = (metric.strip().rpartition(" ") for metric in result.stdout.rpartition("Held-out ")[2].split(", "))
    return {name: float(value) for name, _, value in metrics}


def test_result_loads_in_plain_pytorch_and_gives_the_same_loss(create_user_job):
    job = create_user_job({})
    train_and_audit(job)
    metrics = json.loads(run_command("evaluate", job.final_directory, "--json").stdout)
    output = subprocess.check_output([sys.executable, "-c", PLAIN_PYTORCH_SOURCE], cwd=job.directory)
    assert metrics["loss"] == pytest.approx(float(output), rel=1e-5)
    assert metrics["accuracy"] > 0.7


@pytest.mark.parametrize("rule", ["backprop", "delayed"])
def test_training_starts_from_a_weights_file_and_keeps_frozen_parameters(create_user_job, rule):
    job = create_user_job({"training.rule": rule, "model.initial_weights": "initial.safetensors"})
    initial = build_user_model(job).state_dict()
    initial["norm.num_batches_tracked"] += 1000
    save_file(initial, job.directory / "initial.safetensors")
    assert train_and_audit(job)["accuracy"] > 0.7
    final = load_file(job.final_directory / "model.safetensors")
    assert final["norm.num_batches_tracked"] == 1200
    assert {name for name in initial if torch.equal(initial[name], final[name])} == {"frozen.weight", "frozen.bias"}


def test_batch_norm_counts_each_microbatch_once_after_kills_with_own_loss_optimizer_and_head(create_user_job):
    settings = {"model.factory": "user_model:build_pipeline", "cluster.replicas": 2, "limits.max_staleness_steps": 16}
    job = create_user_job(settings, microbatch_count=3000)
    for directory in (job.directory / "shards").iterdir():
        np.save(directory / "0000.labels.npy", np.load(directory / "0000.features.npy")[:, :4])
    job.block_completion()
    job.log_passes()
    launcher = job.start_training()
    job.wait_for_replicas()
    for stage in (1, 0):  # the first kill makes stage 0 replay batches, and the second loses its unsaved steps
        term = job.run.read_commit_records()[stage].term
        job.kill_in_pass(job.get_pids(stage)[0])
        job.wait_for_commit_records(
            lambda commit_records, stage=stage, term=term: commit_records[stage].commit.id.term > term
        )
    job.allow_completion()
    assert launcher.wait_for_exit() == 0, launcher.read_output()
    job.assert_lost_passes_were_repeated()
    job.assert_audit_passes()

    model = build_user_model(job).eval()
    model.load_state_dict(load_file(job.final_directory / "model.safetensors"))
    assert model.norm.num_batches_tracked == 3000
    features = torch.tensor(np.load(job.directory / "shards/validation/0000.features.npy"))
    assert (model(features) - features[:, :4]).abs().mean() < 0.3  # 0.8 for a constant output


def test_parameters_that_share_memory_are_refused_by_name_before_any_worker_starts(create_user_job):
    job = create_user_job({"model.factory": "user_model:build_tied"})
    assert_refusal(job.run_training(), "'encoder.weight' and 'decoder.weight'")
    assert not job.run_directory.exists()


def test_exception_in_user_code_stops_the_job_with_its_stage_and_traceback_and_a_fix_resumes_it(create_user_job):
    job = create_user_job({"model.arguments.failing_call": 20})
    result = job.run_training()
    assert result.returncode == 1
    for text in ("stage 1", "Traceback", "user_model.py", "ValueError: bad batch"):
        assert text in result.stderr
    assert len((job.directory / "failures.txt").read_text().split()) == 2  # the error, and the repeat that confirms it

    (job.directory / "user_model.py").write_text(MODEL_SOURCE.replace('raise ValueError("bad batch")', "pass"))
    train_and_audit(job)
    assert load_file(job.final_directory / "model.safetensors")["norm.num_batches_tracked"] == 200


def write_transcribed_clips(directory):
    """Each of 3 tokens is 6 noisy frames of its own feature."""
    generator = np.random.default_rng(0)
    for split in ("train", "validation"):
        transcripts = [generator.permutation(3)[: generator.integers(1, 4)] + 1 for _ in range(64)]
        tokens = np.concatenate(transcripts).astype(np.int32)
        token_counts = np.array([len(transcript) for transcript in transcripts], np.int32)
        features = np.eye(4)[tokens.repeat(6)] + 0.1 * generator.standard_normal((6 * len(tokens), 4))
        arrays = {"features": features.astype(np.float32), "labels": tokens, "lengths": 6 * token_counts}
        (directory / split).mkdir(parents=True)
        for name, array in (arrays | {"label_lengths": token_counts}).items():
            np.save(directory / split / f"0000.{name}.npy", array)


def test_conformer_example_learns_transcripts_of_clips_of_varying_length(create_job):
    job = create_job(microbatch_count=None)
    job.job_file = EXAMPLES / "ctc" / "job.toml"
    write_transcribed_clips(job.directory / "shards")
    overrides = [
        f"data.path={job.directory / 'shards'}",
        "data.microbatch_frames=96",
        "model.stages=2",
        "model.arguments={width=16, block_count=2}",
        "training.epochs=20",
        "training.learning_rate=0.01",
    ]
    assert train_and_audit(job, *(f"--set={override}" for override in overrides))["error rate"] < 0.2


def test_dense_example_trains_on_the_generator(create_job):
    job = create_job()
    job.job_file = EXAMPLES / "dense_pytorch" / "job.toml"
    assert train_and_audit(job, "--set=model.stages=2", "--set=training.total_frames=100_000")["accuracy"] > 0.15
