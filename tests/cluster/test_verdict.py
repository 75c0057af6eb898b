"""A run's result is judged against its own best, and by scores of the present held-out data."""

import json

import numpy as np
import pytest

from kinetic import api
from kinetic.errors import TrainingError
from kinetic.storage.checkpoint_format import MODEL_NAME, Checkpoint
from kinetic.training.scores import read_metrics
from kinetic.training.training_losses import read_loss_history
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


RECIPE_SOURCE = """
import torch
from torch import nn
from kinetic.pytorch import Pipeline


def build_model(feature_count, class_count, unit, spike_step, average_decay=None):
    def create_scheduler(optimizer, step_count):
        # With this weight decay, the spike sets every weight to about zero.
        factors = lambda step: 1 if step < spike_step else 1e4 if step == spike_step else 1e-3
        return torch.optim.lr_scheduler.LambdaLR(optimizer, factors)

    def create_optimizer(parameters, learning_rate):
        return torch.optim.AdamW(parameters.values(), learning_rate, eps=1e-20, weight_decay=0.01)

    classifier = nn.Sequential(nn.Linear(24, class_count), nn.LayerNorm(class_count, elementwise_affine=False))
    return Pipeline(
        [nn.Sequential(nn.Linear(feature_count, 24), nn.BatchNorm1d(24)), classifier],
        loss=lambda outputs, labels: unit * nn.functional.cross_entropy(outputs, labels),
        create_optimizer=create_optimizer,
        create_scheduler=create_scheduler,
        average_decay=average_decay,
    )
"""


def create_recipe_job(create_job, step_count, **arguments):
    settings = {"model.factory": "recipe:build_model", "training.rule": "backprop", "monitor.evaluate_seconds": 3600}
    settings |= {f"model.arguments.{name}": value for name, value in arguments.items()}
    job = create_job(SETTINGS | settings, 4 * step_count)
    (job.directory / "recipe.py").write_text(RECIPE_SOURCE)
    write_shards(job.directory / "shards", 256 * MICROBATCH_FRAMES)
    return job


@pytest.mark.parametrize(("spike_step", "unit"), [(59, 1), (40, 1e-4)], ids=["last step", "small loss"])
def test_collapse_in_a_short_job_fails_the_run_and_its_repetition(create_job, spike_step, unit):
    job = create_recipe_job(create_job, 60, unit=unit, spike_step=spike_step)
    for result in (job.run_training(), job.run_training()):
        assert result.returncode == 1 and " worse" in result.stderr, result.stderr


def test_short_job_whose_averaged_weights_trail_succeeds(create_job):
    job = create_recipe_job(create_job, 120, unit=1e-4, spike_step=1000, average_decay=0.999)
    result = job.run_training()
    assert result.returncode == 0 and "averaged weights may explain that" in result.stderr, result.stderr


@pytest.mark.parametrize("is_restore", [True, False], ids=["checkpoint", "initial weights"])
def test_regression_fails_the_run_although_its_start_has_moved(create_job, is_restore):
    settings = {"model.stages": 2, "cluster.replicas": 1}
    job, extension = create_job(settings, 400), create_job(settings, 416 if is_restore else 16)
    assert job.run_training().returncode == 0

    def move_checkpoint(status, _):
        if status.is_complete and job.final_directory.exists():
            job.final_directory.rename(job.directory / "moved")

    overrides = ["monitor.evaluate_seconds=none", "monitor.checkpoint_seconds=none"]  # the start is scored at the end
    overrides += ["training.learning_rate=1", "training.decay_fraction=0", "training.warmup_steps=0"]
    overrides += [] if is_restore else [f"model.initial_weights={job.final_directory / MODEL_NAME}"]
    with pytest.raises(TrainingError, match="training made the model worse"):
        api.train_model(
            *(extension.job_file, extension.run_directory),
            overrides=overrides,
            from_checkpoint=job.final_directory if is_restore else None,
            on_update=move_checkpoint,
        )


def test_resume_after_a_divergence_has_a_whole_window(create_job):
    settings = {"model.factory": "model:build_model", "training.rule": "backprop", "model.arguments.pass_limit": 500}
    job = create_job(SETTINGS | settings | {"training.microbatches_per_step": 1, "limits.max_unsaved_steps": 64}, 4000)
    (job.directory / "model.py").write_text(MODEL_SOURCE)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    steps = []
    for _ in range(2):
        result = job.run_training()
        assert result.returncode == 1 and "training diverged" in result.stderr, result.stderr
        steps.append(api.get_status(job.location).stages[-1].saved_step)
    assert steps[1] - steps[0] > 400


CURRICULUM_SOURCE = """
import numpy as np
from kinetic.data import Corpus


class Examples:
    # From `noisy_epoch` on, the features have added noise.
    def __init__(self, seed, noisy_epoch):
        self.features = np.random.default_rng(seed).standard_normal((512, 8), np.float32)
        self.epoch, self.noisy_epoch = 0, noisy_epoch

    def __len__(self):
        return len(self.features)

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __getitem__(self, index):
        scale = 1.2 if self.epoch >= self.noisy_epoch else 0
        noise = np.random.default_rng((index, self.epoch)).standard_normal(8, np.float32)
        return self.features[index] + scale * noise, int(self.features[index, :4].argmax())


def build_data():
    return Corpus(Examples(0, 9), Examples(1, 1000), class_count=4)


def build_model(feature_count, class_count):
    from torch import nn

    return [nn.Linear(feature_count, 24), nn.Linear(24, class_count)]
"""


def test_short_job_whose_last_data_is_harder_succeeds(create_job):
    settings = {"model.factory": "recipe:build_model", "data.factory": "recipe:build_data", "training.epochs": 13}
    settings |= {"training.rule": "backprop", "training.learning_rate": 0.03, "training.warmup_steps": 0}
    job = create_job({"model.stages": 2, "cluster.replicas": 1, "monitor.evaluate_seconds": 3600} | settings, None)
    (job.directory / "recipe.py").write_text(CURRICULUM_SOURCE)
    result = job.run_training()
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("factory", [None, "recipe:build_model"])
def test_offset_of_regression_targets_does_not_widen_the_margins(create_job, factory):
    job = create_job(SETTINGS | ({"model.factory": factory} if factory else {}), 40)
    (job.directory / "recipe.py").write_text(CURRICULUM_SOURCE)
    for path in write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES).glob("*/*.labels.npy"):
        np.save(path, 1000 + 10 * np.load(str(path).replace("labels", "features"))[:, :1])
    assert job.run_training().returncode == 0
    assert read_loss_history(Checkpoint(job.final_directory)).loss_scale == pytest.approx(100, rel=0.3)


@pytest.mark.parametrize("is_data_changed", [False, True])
def test_resume_without_the_initial_weights_keeps_the_lowest_loss_on_unchanged_data(create_job, is_data_changed):
    source = create_job(SETTINGS, 40)
    shards = write_shards(source.directory / "shards", 64 * MICROBATCH_FRAMES)
    weights_path = api.train_model(source.job_file, source.run_directory) / MODEL_NAME
    settings = {"data.path": str(shards), "model.initial_weights": str(weights_path), "monitor.evaluate_seconds": 0.2}
    job = create_job(SETTINGS | settings)

    def read_scores():
        path = job.final_directory.parent / "scores.json"
        return json.loads(path.read_text()) if path.exists() else {}

    def train_until(predicate, *overrides):
        def interrupt_training(*_):
            if predicate(read_scores()):
                raise KeyboardInterrupt

        with pytest.raises(KeyboardInterrupt):
            api.train_model(job.job_file, job.run_directory, overrides=overrides, on_update=interrupt_training)
        return read_scores()["lowest_sample"], read_scores()["evaluated_training_loss"]

    history = train_until(lambda scores: scores.get("evaluated_training_loss"))
    weights_path.unlink()
    if is_data_changed:
        np.save(path := shards / "validation" / "0000.features.npy", np.load(path) / 2)
    resumed_history = train_until(lambda scores: not scores["scores"], "monitor.evaluate_seconds=3600")
    assert resumed_history == ((None, None) if is_data_changed else history)


RESTART_SOURCE = """
import torch
from torch import nn
from kinetic.pytorch import Pipeline


class BiasedSgd(torch.optim.SGD):
    # Like gradient noise, the offset holds the loss at a level that rises with the rate.
    def step(self):
        super().step()
        for group in self.param_groups:
            for parameter in group["params"]:
                parameter.data += 8 * group["lr"] ** 2


def build_model(feature_count):
    def create_optimizer(parameters, learning_rate):
        return BiasedSgd(parameters.values(), learning_rate)

    def create_scheduler(optimizer, step_count):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 0.1 if 300 <= step < 700 else 1)

    return Pipeline([nn.Linear(feature_count, 1)], create_optimizer=create_optimizer, create_scheduler=create_scheduler)
"""


def test_job_whose_loss_returns_with_its_rate_succeeds(create_job):
    settings = {"model.factory": "recipe:build_model", "model.stages": 1, "training.rule": "backprop"}
    settings |= {"training.learning_rate": 0.1, "training.microbatches_per_step": 1}
    job = create_job(SETTINGS | settings, 1500)
    (job.directory / "recipe.py").write_text(RESTART_SOURCE)
    generator = np.random.default_rng(0)
    for path in write_shards(job.directory / "shards", 1024 * MICROBATCH_FRAMES).glob("*/*.labels.npy"):
        features = np.load(str(path).replace("labels", "features"))
        np.save(path, 2 * features[:, :1] + generator.standard_normal((len(features), 1), np.float32))
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    history = read_loss_history(Checkpoint(job.final_directory))
    assert history.rate_rise > 0.5 * (history.upper_loss - history.rate_rise)
