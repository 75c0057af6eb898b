"""A model whose predictions do not depend on its input fails the run, although its loss has only fallen."""

import pytest
import torch
from safetensors.torch import save_file

from tests.cluster.support import MICROBATCH_FRAMES, write_shards

SOURCE = """
import torch
from torch import nn
from kinetic.data import Corpus
from kinetic.pytorch import Pipeline


class DeadUnits(nn.Module):
    # The output is multiplied by `factor` after `pass_limit` training passes.
    def __init__(self, pass_limit, factor):
        super().__init__()
        self.pass_limit, self.factor = pass_limit, factor
        self.register_buffer("pass_count", torch.tensor(0))

    def forward(self, values):
        self.pass_count += self.training
        return values.tanh() * (self.factor if self.pass_count > self.pass_limit else 1)


def build_model(feature_count, class_count, pass_limit, factor):
    classifier = nn.Sequential(DeadUnits(pass_limit, factor), nn.Linear(12, class_count))
    return Pipeline([nn.Linear(feature_count, 12), classifier], pass_lengths=False)


def build_clips():
    transcripts = torch.rand(160, 7, generator=torch.Generator().manual_seed(0)).argsort()[:, :2] + 1
    clips = [(torch.eye(8)[tokens].repeat_interleave(4, 0), tokens) for tokens in transcripts]
    return Corpus(clips[:128], clips[128:], class_count=8)


def build_products():
    features = torch.randn(2560, 8, generator=torch.Generator().manual_seed(0))
    examples = list(zip(features, (features[:, 0] * features[:, 1] > 0).long()))
    return Corpus(examples[:2048], examples[2048:], class_count=2)
"""


def run_training(create_job, step_count, pass_limit, factor, settings):
    settings = settings | {"model.stages": 2, "cluster.replicas": 1, "model.factory": "recipe:build_model"}
    settings |= {"model.arguments.pass_limit": pass_limit, "model.arguments.factor": factor}
    job = create_job({"training.microbatches_per_step": 1, "training.learning_rate": 0.03} | settings, step_count)
    (job.directory / "recipe.py").write_text(SOURCE)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    return job.run_training()


@pytest.mark.parametrize(("pass_limit", "exit_code"), [(1, 1), (-1, 0)], ids=["collapsed", "constant from the start"])
def test_outputs_that_become_constant_fail_a_job_of_any_length(create_job, pass_limit, exit_code):
    result = run_training(create_job, 4, pass_limit, 0, {"data.path": "shards"})
    assert result.returncode == exit_code and "has the same output for all" in result.stderr, result.stderr


@pytest.mark.parametrize(("step_count", "factor", "exit_code"), [(300, 1e-3, 1), (100, 1e-3, 0), (300, 1, 0)])
def test_model_that_emits_only_blanks_fails_unless_the_job_is_short(create_job, step_count, factor, exit_code):
    result = run_training(create_job, step_count, -1, factor, {"data.factory": "recipe:build_clips"})
    assert result.returncode == exit_code and ("emits only blanks" in result.stderr) == (factor < 1), result.stderr


@pytest.mark.parametrize(("token_shift", "exit_code"), [(0, 1), (1, 0)], ids=["pretrained", "other vocabulary"])
def test_short_job_that_loses_its_initial_transcripts_fails(create_job, tmp_path, token_shift, exit_code):
    weights = {"0.weight": 3 * torch.eye(12, 8).roll(token_shift, 1), "0.bias": torch.zeros(12)}
    weights |= {"1.0.pass_count": torch.tensor(0), "1.1.weight": 0.1 * torch.eye(8, 12), "1.1.bias": torch.zeros(8)}
    save_file(weights, path := tmp_path / "initial.safetensors")
    settings = {"data.factory": "recipe:build_clips", "model.initial_weights": path}
    result = run_training(create_job, 100, 1, 1e-3, settings)
    assert result.returncode == exit_code and "emits only blanks" in result.stderr, result.stderr


def test_built_in_model_that_never_learns_fails_the_run(create_job):
    job = create_job(
        {"model.stages": 2, "cluster.replicas": 1, "data.path": "shards", "training.learning_rate": 1e-9}, 1200
    )
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    result = job.run_training()
    assert result.returncode == 1 and "has not learned" in result.stderr, result.stderr
    assert job.final_directory.exists()


@pytest.mark.parametrize(("step_count", "factor", "exit_code"), [(300, 1e-4, 1), (100, 1e-4, 0), (300, 1, 0)])
def test_model_that_stays_at_chance_fails_unless_the_job_is_short(create_job, step_count, factor, exit_code):
    result = run_training(create_job, step_count, -1, factor, {"data.path": "shards"})
    assert (result.returncode, "has not learned" in result.stderr) == (exit_code, exit_code), result.stderr


@pytest.mark.parametrize(("learning_rate", "exit_code"), [(1e-9, 1), (0.03, 0)])
def test_model_that_never_learns_nonlinear_labels_fails_the_run(create_job, learning_rate, exit_code):
    settings = {"data.factory": "recipe:build_products", "training.learning_rate": learning_rate}
    result = run_training(create_job, 300, -1, 1, settings)
    assert (result.returncode, "untrained initial weights" in result.stderr) == (exit_code, exit_code), result.stderr
