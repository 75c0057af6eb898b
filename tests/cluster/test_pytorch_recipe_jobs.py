"""Features of PyTorch recipes that only running workers exercise."""

import importlib
import json
import re
import shutil
import sys
from pathlib import Path

import pytest
from safetensors.numpy import load_file

from tests.cluster.support import MICROBATCH_FRAMES, assert_refusal, run_command, write_shards

ATTENTION_DIRECTORY = Path(__file__).parents[2] / "examples" / "attention"

SCHEDULED_SOURCE = """
from pathlib import Path

import torch
from torch import nn

from kinetic.pytorch import Pipeline


class ClassifierLoss(nn.Linear):
    def forward(self, embeddings, labels):
        return nn.functional.cross_entropy(super().forward(embeddings), labels)


class RecordingAdamW(torch.optim.AdamW):
    def step(self):
        with Path(__file__).with_name("rates.txt").open("a") as file:
            print(self.param_groups[0]["lr"], file=file)
        super().step()


def create_optimizers(parameters, learning_rate):
    matrices, biases = ([item for item in parameters.values() if item.ndim == rank] for rank in (2, 1))
    create_adamw = RecordingAdamW if "loss.bias" in parameters else torch.optim.AdamW
    return [torch.optim.Muon(matrices, learning_rate), create_adamw(biases, learning_rate)]


def build_pipeline():
    loss = ClassifierLoss(8, 4)
    nn.init.zeros_(loss.weight)  # nothing is learned unless it is trained
    return Pipeline(
        [nn.Linear(8, 8), nn.Linear(8, 8)],
        loss=loss,
        create_optimizer=create_optimizers,
        create_scheduler=torch.optim.lr_scheduler.CosineAnnealingLR,
        average_decay=0.5,
    )
"""

COMPILED_SOURCE = """
import threading

import torch
from torch import nn

from kinetic.data import Corpus
from kinetic.pytorch import Pipeline

THREAD_SETTINGS = threading.local()


class Input(nn.Linear):
    def forward(self, features):
        assert not self.training or THREAD_SETTINGS.is_set
        return super().forward(features)


def build_pipeline():
    THREAD_SETTINGS.is_set = True
    layers = nn.Sequential(nn.Linear(8, 8), nn.LayerNorm(8), nn.GELU(), nn.Linear(8, 4))
    return Pipeline([Input(5, 8), torch.compile(layers, backend="aot_eager", dynamic=True)], pass_lengths=False)


def build_corpus():
    examples = [(torch.randn(length, 5), torch.tensor([1, 1, 2, 2, 3])) for length in (4, 6, 6, *range(10, 50))]
    return Corpus(examples, examples[-4:])
"""


def read_final_metrics(run_directory):
    return json.loads((run_directory / "checkpoints" / "scores.json").read_text())["scores"][-1]["metrics"]


def test_the_attention_example_matches_its_plain_twin(create_job, monkeypatch):
    job = create_job()
    shutil.copytree(ATTENTION_DIRECTORY, job.directory, dirs_exist_ok=True)
    assert sum(len((job.directory / name).read_text().splitlines()) for name in ("port.py", "job.toml")) < 60
    for path in (job.directory / "port.py", job.directory / "train_plain.py"):  # 100 held-out clips instead of 1,000
        path.write_text(path.read_text().replace("generate_examples(1000,", "generate_examples(100,"))
    # Each step is one epoch, so the order of the clips does not matter.
    settings = {"rule": "backprop", "wire_dtype": "float32", "epochs": 10, "microbatches_per_step": 12}
    result = job.run_training(
        *(f"--set=training.{key}={value}" for key, value in settings.items()),
        *("--set=data.arguments.clip_count=12", "--set=data.microbatch_frames=1"),
    )
    assert result.returncode == 0, result.stderr
    monkeypatch.syspath_prepend(job.directory)
    expected = importlib.import_module("train_plain").train_model(0, clip_count=12, batch_size=12, epoch_count=10)
    del sys.modules["train_plain"], sys.modules["recipe"]
    assert read_final_metrics(job.run_directory) == pytest.approx(expected, rel=1e-3)


def test_a_finished_run_with_a_trained_loss_is_extended_with_larger_steps_on_the_recomputed_schedule(create_job):
    settings = {"model.factory": "scheduled:build_pipeline", "model.stages": 2, "cluster.replicas": 1}
    job = create_job(settings | {"data.path": "shards", "training.learning_rate": 0.1}, 160)
    (job.directory / "scheduled.py").write_text(SCHEDULED_SOURCE)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    assert read_final_metrics(job.run_directory)["loss"] < 0.7
    assert load_file(job.final_directory / "model.safetensors")["loss.weight"].any()

    (job.directory / "rates.txt").unlink()
    overrides = f"--set=training.total_frames={320 * MICROBATCH_FRAMES}", "--set=training.microbatches_per_step=8"
    assert_refusal(job.run_training(*overrides), "--from CHECKPOINT")
    result = run_command("train", "--run-dir", job.directory / "extended", "--from", job.final_directory, *overrides)
    assert result.returncode == 0, result.stderr
    assert re.search("from 160 to 320 microbatches.*continues at 50%.*from 0 to 0.0714", result.stderr)
    rates = [float(line) for line in (job.directory / "rates.txt").read_text().split()]
    assert (len(rates), rates[0]) == (20, pytest.approx(0.05)) and rates[-1] < 0.001


def test_a_compiled_stage_trains_with_the_factory_thread_settings_and_unalignable_clips_are_printed(create_job):
    settings = {"model.factory": "compiled:build_pipeline", "data.factory": "compiled:build_corpus", "model.stages": 2}
    job = create_job(settings | {"cluster.replicas": 1, "data.microbatch_frames": 200, "training.epochs": 4}, None)
    (job.directory / "compiled.py").write_text(COMPILED_SOURCE)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    assert re.search("unalignable training clips.* 12 times", result.stdout + result.stderr, re.IGNORECASE)
