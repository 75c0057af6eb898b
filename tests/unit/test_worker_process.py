import os
from types import SimpleNamespace
from unittest import mock

import pytest

from kinetic.config import load_config
from kinetic.job.record import Job
from kinetic.worker.gpus import assign_gpu
from kinetic.worker.supervisor import _CRASH_COUNT_MAX
from kinetic.worker.watchdog import PASS_QUEUE, SETUP_QUEUE, STEP_QUEUE, Activity, Watchdog

PLAN = SimpleNamespace(failure_timeout_seconds=1.5)


def survives_job(watchdog, activity, seconds, queue=PASS_QUEUE):
    activity.toggle_job(queue)
    for _ in range(seconds):
        watchdog.add_time(1)
    activity.toggle_job(queue)
    return not watchdog.describe_hang()


@pytest.mark.parametrize("queue", [PASS_QUEUE, STEP_QUEUE])
def test_timeout_grows_with_restarts_until_a_long_job_finishes(queue):
    activity = Activity()
    results = [survives_job(Watchdog(PLAN, activity, count), activity, 900, queue) for count in range(3)]
    assert results == [False, False, True]


@pytest.mark.parametrize(("load", "expected_seconds"), [(0.02, 3180), (0.3, 20_460)])
def test_timeout_stops_growing_only_for_a_blocked_pass(load, expected_seconds):
    elapsed_seconds = 0
    for crash_count in range(_CRASH_COUNT_MAX):
        watchdog, cpu_seconds = Watchdog(PLAN, activity := Activity(), crash_count), 500.0  # those of the build
        activity.toggle_job(PASS_QUEUE)
        while not watchdog.describe_hang():
            watchdog.add_time(1, (cpu_seconds := cpu_seconds + load) if watchdog.needs_cpu_time else None)
            elapsed_seconds += 1
    assert elapsed_seconds == pytest.approx(expected_seconds, abs=10)


def test_timeout_follows_the_longest_job_and_ignores_idle_time():
    watchdog = Watchdog(PLAN, activity := Activity(), 0)
    for _ in range(1000):
        watchdog.add_time(1)
    assert survives_job(watchdog, activity, 50) and survives_job(watchdog, activity, 900)
    assert not survives_job(watchdog, activity, 20_000)


def test_setup_has_ten_times_the_timeout_of_a_pass_and_does_not_raise_it():
    watchdog = Watchdog(PLAN, activity := Activity(), 0)
    assert survives_job(watchdog, activity, 590, SETUP_QUEUE) and not survives_job(watchdog, activity, 70)
    assert not survives_job(watchdog := Watchdog(PLAN, activity, 0), activity, 610, SETUP_QUEUE)
    assert watchdog.describe_hang() == "building the model has not returned for 600 s"


@pytest.mark.parametrize(
    ("device", "visible_names", "expected"),
    [("cuda", None, "0120"), ("cuda:1", None, "1111"), ("cuda", "7,4,5", "7457"), ("cuda:1", "7,4,5", "4444")],
)
def test_workers_of_a_machine_each_see_one_of_its_gpus_in_turn(device, visible_names, expected):
    pytest.importorskip("torch")
    config = load_config(overrides=["model.factory=package:function", f"model.device={device}"])
    job = Job(run_id="", config=config, plan=PLAN, data_fingerprint="", import_paths=[])
    environment = {"CUDA_VISIBLE_DEVICES": visible_names} if visible_names else {}
    for process_index, expected_name in enumerate(expected):
        with (
            mock.patch("torch.cuda.device_count", return_value=3),
            mock.patch.dict(os.environ, environment, clear=True),
        ):
            assert assign_gpu(job, process_index).config.model.device == "cuda:0"
            assert os.environ["CUDA_VISIBLE_DEVICES"] == expected_name


def test_optimizer_construction_does_not_raise_the_timeout():
    watchdog = Watchdog(PLAN, activity := Activity(), 0)
    with activity.mark_loading():
        assert survives_job(watchdog, activity, 590, STEP_QUEUE)
    assert not survives_job(watchdog, activity, 70)
