"""Jobs whose workers share a GPU, through the command line and real worker processes."""

import json
import os
import subprocess
import sys

import pytest
import torch
from safetensors.torch import load_file

from tests.cluster.support import run_command
from tests.cluster.test_pytorch_jobs import (
    EXAMPLES,
    PLAIN_PYTORCH_SOURCE,
    create_user_job,  # noqa: F401
    train_and_audit,
    write_transcribed_clips,
)

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
CUDA = {"model.device": "cuda"}


def test_result_of_a_cuda_job_gives_the_same_loss_without_a_gpu(create_user_job):  # noqa: F811
    job = create_user_job(CUDA)
    metrics = train_and_audit(job)
    assert metrics["accuracy"] > 0.7
    options = {"cwd": job.directory, "env": os.environ | {"CUDA_VISIBLE_DEVICES": ""}}
    plain_loss = float(subprocess.check_output([sys.executable, "-c", PLAIN_PYTORCH_SOURCE], **options))
    command = [sys.executable, "-m", "kinetic", "evaluate", job.final_directory, "--json"]
    for output in (run_command(*command[3:]).stdout, subprocess.check_output(command, **options)):
        assert json.loads(output)["loss"] == pytest.approx(plain_loss, rel=1e-4)


def test_cuda_job_with_replicas_counts_each_microbatch_once_after_kills(create_user_job):  # noqa: F811
    job = create_user_job(CUDA | {"cluster.replicas": 2, "limits.max_staleness_steps": 16}, microbatch_count=3000)
    job.block_completion()
    job.log_passes()
    launcher = job.start_training()
    job.wait_for_replicas()
    for stage in (1, 0):
        term = job.run.read_commit_records()[stage].term
        job.kill_in_pass(job.get_pids(stage)[0])
        job.wait_for_commit_records(lambda records, stage=stage, term=term: records[stage].commit.id.term > term)
    job.allow_completion()
    assert launcher.wait_for_exit() == 0, launcher.read_output()
    job.assert_lost_passes_were_repeated()
    job.assert_audit_passes()
    assert load_file(job.final_directory / "model.safetensors")["norm.num_batches_tracked"] == 3000
    assert json.loads(run_command("evaluate", job.final_directory, "--json").stdout)["accuracy"] > 0.7


def test_conformer_example_learns_transcripts_on_cuda(create_job):
    job = create_job(microbatch_count=None)
    job.job_file = EXAMPLES / "ctc" / "job.toml"
    write_transcribed_clips(job.directory / "shards")
    overrides = CUDA | {
        "data.path": job.directory / "shards",
        "data.microbatch_frames": 96,
        "model.stages": 2,
        "model.arguments": "{width=16, block_count=2}",
        "training.epochs": 20,
        "training.learning_rate": 0.01,
    }
    assert train_and_audit(job, *(f"--set={name}={value}" for name, value in overrides.items()))["error rate"] < 0.2
