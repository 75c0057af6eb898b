"""Every stage starts from the same `model.initial_weights`, and needs that file only until it has saved a version."""

import os
import signal
import sys
from types import ModuleType

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from kinetic.config import load_config
from kinetic.errors import ConfigError
from kinetic.job.evaluation import create_initial_parameters
from kinetic.job.record import create_job
from kinetic.job.registration import join_job, resolve_job
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.storage.embedded_store import open_embedded_store
from tests.cluster.support import THROTTLED, assert_refusal, read_manifest, run_command, wait_until

FACTORY = """
from torch import nn


def build_model(feature_count, class_count):
    frozen = nn.Linear(feature_count, 8).requires_grad_(False)
    return [nn.Sequential(frozen, nn.BatchNorm1d(8), nn.Linear(8, class_count))]
"""


def write_initial_weights(job, offset=1):
    """Set `model.initial_weights` to the model's own initial values plus `offset`, and return these tensors."""
    job.settings.pop("model.initial_weights", None)
    job.write_job_file()
    resolved = create_job(load_config(job.job_file), [str(job.directory)])
    parameters = create_initial_parameters(resolved.config, resolved.import_paths, resolved.model_profile)
    parameters = {name: np.asarray(values + offset) for name, values in parameters.items()}
    save_file(parameters, job.directory / "initial")
    job.settings["model.initial_weights"] = "initial"
    job.write_job_file()
    return parameters


def test_resume_needs_no_initial_weights_once_every_stage_has_saved(create_job):
    pytest.importorskip("torch")
    job = create_job({"model.stages": 1, "cluster.replicas": 1, "model.factory": "frozen_model:build_model"}, 8)
    del job.settings["model.width"]
    (job.directory / "frozen_model.py").write_text(FACTORY)
    write_initial_weights(job, offset=0)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    (job.directory / "initial").unlink()
    assert resolve_job(load_config(job.job_file), [str(job.directory)], job.run.job, None).run_id == job.run.job.run_id


def test_resume_keeps_initial_weights_while_a_stage_has_no_saved_version(create_job):
    job = create_job({"model.stages": 1, "cluster.replicas": 1})
    plain_config, store = load_config(job.job_file), open_embedded_store(job.run_directory / "store")
    write_initial_weights(job)
    stored = join_job(store, load_config(job.job_file), [], None, [])
    assert resolve_job(plain_config, [], stored, None).config.model == stored.config.model


def test_other_initial_weights_are_refused_while_a_stage_has_no_saved_version(create_job):
    job = create_job({"model.stages": 1, "cluster.replicas": 1})
    store = open_embedded_store(job.run_directory / "store")
    write_initial_weights(job)
    join_job(store, load_config(job.job_file), [], None, [])
    write_initial_weights(job, offset=2)
    with pytest.raises(ConfigError, match="initial_weights"):
        join_job(store, load_config(job.job_file), [], None, [])


def test_resume_is_refused_without_the_file_while_a_stage_has_no_saved_version(create_job):
    job = create_job({"model.stages": 1, "cluster.replicas": 1})
    write_initial_weights(job)
    join_job(open_embedded_store(job.run_directory / "store"), load_config(job.job_file), [], None, [])
    (job.directory / "initial").unlink()
    assert_refusal(job.run_training(), "model.initial_weights is missing", "stage 0 has no saved version")


@pytest.mark.parametrize("change", ["deleted", "replaced"])
def test_replicas_restart_and_restore_with_the_frozen_weights_of_a_file_that_is_gone(create_job, change):
    pytest.importorskip("torch")
    job = create_job(THROTTLED | {"model.stages": 1, "model.factory": "frozen_model:build_model"})
    del job.settings["model.width"]
    (job.directory / "frozen_model.py").write_text(FACTORY)
    expected = write_initial_weights(job)
    training = job.start_training()
    job.wait_for_replicas()
    if change == "deleted":
        (job.directory / "initial").unlink()
    else:
        write_initial_weights(job, offset=2)
    for _ in range(2):  # The first restart meets a replica that was built from the file.
        pid = job.get_pids(0)[0]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda pid=pid: pid not in job.get_pids(0) or training.process.poll() is not None)
        job.wait_for_progress()
        job.wait_for_commit_records(lambda records: sum(item.forward_count > 0 for item in records[0].replicas) == 2)
    checkpoint = job.export_checkpoint("checkpoint")
    training.kill_group()
    job.start_training()
    job.wait_for_progress()
    job.commands[-1].kill_group()

    frame_count = 16 * (read_manifest(checkpoint)["microbatch_count"] + 16)
    options = "--run-dir", job.directory / "restored", "--from", checkpoint
    result = run_command("train", job.job_file, *options, "--set", f"training.total_frames={frame_count}")
    assert result.returncode == 0, result.stderr
    for directory in (checkpoint, job.directory / "restored/checkpoints/final"):
        actual = load_file(directory / "model.safetensors")
        assert all(np.array_equal(actual[name], expected[name]) for name in ("0.0.weight", "0.0.bias"))


def test_restore_without_the_setting_keeps_the_rule_for_pretrained_weights(create_job):
    job = create_job({"model.stages": 2, "cluster.replicas": 1}, 8)
    write_initial_weights(job, offset=0)
    assert job.run_training().returncode == 0
    (job.directory / "initial").unlink()
    del job.settings["model.initial_weights"]
    job.settings["training.total_frames"] *= 2
    job.write_job_file()
    restored = resolve_job(load_config(job.job_file), [], None, Checkpoint(job.final_directory))
    assert restored.config.model == job.run.job.config.model
    assert not restored.plan.allows_old_weights


def test_weights_stay_pretrained_when_the_factory_stops_loading_them(tmp_path, monkeypatch):
    torch = pytest.importorskip("torch")

    def build_model():
        if is_pretrained:
            torch.manual_seed(0)
        return [torch.nn.Linear(64, 8), torch.nn.Linear(8, 30)]

    monkeypatch.setitem(sys.modules, "edited_model", module := ModuleType("edited_model"))
    module.build_model, config = build_model, load_config(None, ["model.factory=edited_model:build_model"])
    is_pretrained = True
    stored = create_job(config, [])
    is_pretrained = False
    assert create_job(config, []).model_profile.has_random_weights
    assert not create_job(config, [], previous=stored).model_profile.has_random_weights
