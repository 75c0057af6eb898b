"""Jobs whose loss and metrics take the batch, or whose CTC blank is not id 0, on real worker processes."""

import json
import runpy

import pytest

from tests.cluster.support import run_command

torch = pytest.importorskip("torch")

RECIPE_SOURCE = """
from functools import partial

import torch
from torch import nn

from kinetic.data import Corpus
from kinetic.pytorch import Pipeline, compute_ctc_loss


class Encoder(nn.Linear):
    def forward(self, waveforms, lengths):
        return super().forward(waveforms[..., None]).relu()


class Separator(nn.Linear):
    def forward(self, values):
        return super().forward(values).mT


class LargestError:
    def reset(self):
        self.value = 0.0

    def update(self, outputs, batch):
        self.value = max(self.value, list_errors(outputs, batch).abs().max())

    def compute(self):
        return self.value


def list_errors(outputs, batch):
    return (outputs - batch["labels"]).mT[torch.arange(outputs.shape[2]) < batch["lengths"][:, None]]


def compute_loss(outputs, batch):
    errors = list_errors(outputs, batch)
    return errors.square().sum(), errors.numel()


def build_separator():
    stages = [Encoder(1, 16), nn.Linear(16, 16), Separator(16, 2)]
    return Pipeline(stages, loss=compute_loss, metrics={"largest_error": LargestError()})


def build_mixtures():
    generator = torch.Generator().manual_seed(0)
    waveforms = [torch.randn(1600 + 160 * (index % 9), generator=generator) for index in range(100)]
    examples = [(values, torch.stack([values.relu(), values.clamp(max=0)])) for values in waveforms]
    return Corpus(examples[20:], examples[:20])


def build_recognizer():
    return Pipeline([nn.Linear(5, 16), nn.Linear(16, 5)], loss=partial(compute_ctc_loss, blank=4), pass_lengths=False)


def build_transcripts():
    transcripts = [(index + torch.arange(2 + index % 3)) % 4 for index in range(100)]
    examples = [(3 * torch.eye(5)[tokens.repeat_interleave(3)], tokens) for tokens in transcripts]
    return Corpus(examples[20:], examples[:20], class_count=5)
"""


def train_recipe(create_job, model_factory, data_factory, stage_count):
    settings = {
        "model.factory": f"recipe:{model_factory}",
        "model.stages": stage_count,
        "data.factory": f"recipe:{data_factory}",
        "data.microbatch_frames": 40,
        "training.epochs": 15,
        "training.microbatches_per_step": 4,
        "training.learning_rate": 0.03,
        "cluster.replicas": 2,
    }
    job = create_job(settings, None)
    (job.directory / "recipe.py").write_text(RECIPE_SOURCE)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    job.assert_audit_passes()
    return job, json.loads(run_command("evaluate", job.final_directory, "--json").stdout)


def test_replicas_train_on_sources_of_unequal_length_and_evaluate_as_pytorch_does(create_job):
    from safetensors.torch import load_file

    job, metrics = train_recipe(create_job, "build_separator", "build_mixtures", 3)
    recipe = runpy.run_path(str(job.directory / "recipe.py"))
    model = torch.nn.Sequential(*recipe["build_separator"]().stages).requires_grad_(False)
    model.load_state_dict(load_file(job.final_directory / "model.safetensors"))
    examples = recipe["build_mixtures"]().validation
    errors = torch.cat([model[1:](model[0](waveform[None], None))[0] - sources for waveform, sources in examples], 1)
    assert metrics["loss"] == pytest.approx(errors.square().mean().item(), rel=1e-3)
    assert metrics["largest_error"] == pytest.approx(errors.abs().max().item(), rel=1e-3)
    assert metrics["loss"] < 0.02  # the best linear model has 0.09


def test_a_vocabulary_whose_blank_is_the_last_id_trains(create_job):
    assert train_recipe(create_job, "build_recognizer", "build_transcripts", 2)[1]["error_rate"] < 0.1
