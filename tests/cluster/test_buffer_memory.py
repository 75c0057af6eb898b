"""The default buffer of a cluster whose machines and clients have different amounts of memory."""

import psutil

from kinetic import api
from kinetic.job import planning
from kinetic.job.record import read_job
from tests.cluster.support import THROTTLED, stop_processes, wait_until

MIB = 1 << 20
SETTINGS = {"cluster.replicas": 1, "cluster.durable_copies": 1}
SMALL_MEMORY_HOOK = f"import kinetic.resources\nkinetic.resources.read_memory_limit = lambda: {2 * MIB}\n"


def test_resume_from_a_client_with_little_memory_keeps_the_buffer(create_job, cluster_settings, monkeypatch):
    job = create_job(THROTTLED | cluster_settings | SETTINGS | {"model.stages": 1})
    machine = job.start_worker("machine")
    job.wait_for_replicas()
    expected_bytes = job.run.plan.buffer_bytes
    api.stop_run(job.job_file)
    assert machine.wait_for_exit() == 0
    monkeypatch.setattr(planning, "read_memory_limit", lambda: 128 * MIB)
    api.resume_run(job.job_file)
    assert read_job(job.run.store)[0].plan.buffer_bytes == expected_bytes > 128 * MIB


def test_joining_machine_with_little_memory_spills_the_default_buffer(create_job, cluster_settings, tmp_path):
    job = create_job(cluster_settings | SETTINGS | {"model.stages": 2})
    job.start_worker("large", "--stage", "1")
    assert job.run.plan.buffer_bytes > 128 * MIB and job.run.job.spill_threshold_bytes is None
    (tmp_path / "hooks").mkdir()
    (tmp_path / "hooks" / "sitecustomize.py").write_text(SMALL_MEMORY_HOOK)
    job.environment["PYTHONPATH"] = str(tmp_path / "hooks")
    job.start_worker("small", "--stage", "0")
    job.wait_for_replicas()
    process = psutil.Process(*job.get_pids(0))

    def has_spill_file():
        return any(mapping.path.startswith(str(job.directory / "small")) for mapping in process.memory_maps())

    with stop_processes(job.get_pids(1)):
        wait_until(has_spill_file, job.describe_state)
    job.wait_for_progress()
