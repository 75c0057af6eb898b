"""Leaders whose commits are slow, but succeed, save their steps when the job is interrupted."""

from tests.cluster.test_slow_exit import assert_steps_are_saved

MODEL_SOURCE = """
import os
import time
from pathlib import Path

from torch import nn


def sync_slowly(descriptor, sync_file=os.fsync):
    if Path(__file__).with_name("delay").exists() and "/versions/" in os.readlink(f"/proc/self/fd/{descriptor}"):
        time.sleep(2.5)
    sync_file(descriptor)


def build_stages(feature_count, class_count):
    os.fsync = os.fdatasync = sync_slowly
    return [nn.Linear(feature_count, 8), nn.Linear(8, class_count)]
"""


def test_leaders_save_on_a_slow_disk_before_the_workers_exit(create_job):
    settings = {"model.factory": "slow_disk_model:build_stages", "model.stages": 2, "cluster.replicas": 1}
    job = create_job(settings | {"cluster.commit_seconds": 600, "limits.max_unsaved_steps": 10**6})
    (job.directory / "slow_disk_model.py").write_text(MODEL_SOURCE)
    launcher = job.start_training()
    expected = job.wait_for_commit_records(lambda records: all(record.step for record in records.values()))
    (job.directory / "delay").touch()
    launcher.process.terminate()
    launcher.wait_for_exit()
    assert_steps_are_saved(job, expected)
