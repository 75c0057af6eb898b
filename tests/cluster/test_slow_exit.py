"""A leader that is in a long optimizer step saves its steps when the job is interrupted or stopped."""

import signal

import pytest

from kinetic import api
from tests.cluster.support import wait_until

MODEL_SOURCE = """
import ctypes
import time
from contextlib import suppress
from pathlib import Path

import torch
from torch import nn

from kinetic.pytorch import Pipeline

DELAY_PATH = Path(__file__).with_name("delay")


def build_pipeline(feature_count, class_count, step_seconds, holds_lock=False):
    def delay_step(*_):
        with suppress(FileNotFoundError):
            DELAY_PATH.unlink()
            (ctypes.PyDLL(None) if holds_lock else time).sleep(step_seconds)

    def create_optimizer(parameters, learning_rate):
        optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
        if "0.weight" in parameters:
            optimizer.register_step_post_hook(delay_step)
        return optimizer

    return Pipeline([nn.Linear(feature_count, 8), nn.Linear(8, class_count)], create_optimizer=create_optimizer)
"""


def stop_in_long_step(create_job, action, step_seconds, changes):
    """Return the job after its commands have exited, and its commit records from before the long step."""
    settings = {"model.factory": "slow_model:build_pipeline", "model.arguments.step_seconds": step_seconds}
    settings |= {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 2}
    job = create_job(settings | {"cluster.commit_seconds": 600, "limits.max_unsaved_steps": 10**6} | changes)
    (job.directory / "slow_model.py").write_text(MODEL_SOURCE)
    names = "abcd"[: 2 * job.settings["cluster.replicas"]]
    commands = list(map(job.start_worker, names)) if "cluster.store" in changes else [job.start_training()]
    expected = job.wait_for_commit_records(
        lambda records: all(record.step > record.commit.state.step for record in records.values())
    )
    (delay_path := job.directory / "delay").touch()
    wait_until(lambda: not delay_path.exists(), job.describe_state)
    if action == "stop":
        api.stop_run(job.location)
    else:
        for command in commands:
            command.process.send_signal(signal.SIGINT)
    for command in commands:
        command.wait_for_exit()
    return job, expected


def assert_steps_are_saved(job, expected):
    for stage, record in job.run.read_commit_records().items():
        assert record.commit.state.step == record.step >= expected[stage].step, job.describe_state()


@pytest.mark.parametrize(
    ("action", "step_seconds", "changes"),
    [
        ("interrupt", 2, {}),
        ("interrupt", 6, {}),
        ("stop", 6, {}),
        ("interrupt", 30, {}),
        ("interrupt", 30, {"model.arguments.holds_lock": True}),
        ("interrupt", 30, {"cluster.replicas": 2}),
        ("stop", 30, {"cluster.replicas": 2}),
    ],
)
def test_leader_in_a_long_step_saves_before_the_workers_exit(create_job, action, step_seconds, changes):
    assert_steps_are_saved(*stop_in_long_step(create_job, action, step_seconds, changes))


@pytest.mark.parametrize("holds_lock", [False, True])
@pytest.mark.parametrize("action", ["interrupt", "stop"])
def test_other_machines_wait_for_a_leader_in_a_long_step(create_job, cluster_settings, action, holds_lock):
    changes = cluster_settings | {"model.arguments.holds_lock": holds_lock}
    assert_steps_are_saved(*stop_in_long_step(create_job, action, 30, changes))


@pytest.mark.parametrize("action", ["interrupt", "stop"])
def test_watchdog_ends_the_wait_for_a_hung_step(create_job, cluster_settings, action):
    job, _ = stop_in_long_step(create_job, action, 10**6, cluster_settings)
    assert any("a pass or step has not returned" in command.read_output() for command in job.commands)


def test_followers_wait_for_a_leader_whose_step_holds_the_interpreter_lock(create_job, cluster_settings):
    changes = {"model.arguments.holds_lock": True, "cluster.replicas": 2, "cluster.durable_copies": 4}
    assert_steps_are_saved(*stop_in_long_step(create_job, "interrupt", 30, cluster_settings | changes))
