"""An error ends only the worker that had it, unless it repeats on another machine."""

import os
import signal

import pytest

from kinetic import api
from kinetic.job import error_reports
from kinetic.worker.slot_policy import RENEWAL_TIMEOUTS
from tests.cluster.support import THROTTLED, stop_processes, wait_until
from tests.cluster.test_user_code_faults import create_factory_job

# Raises the exception in the file `fault-MACHINE` while that exists. The default name is `local`.
FAULT_CODE = """
def raise_fault():
    path = os.path.join(os.path.dirname(__file__), "fault-" + os.environ.get("MACHINE_NAME", "local"))
    if IS_WORKER and os.path.exists(path):
        raise eval(open(path).read())
"""


def create_faulty_job(create_job, settings):
    job = create_factory_job(create_job, THROTTLED | settings, "pass", "raise_fault()")
    path = job.directory / "faulty_data.py"
    path.write_text(path.read_text().replace("self.read_count += 1", "raise_fault()") + FAULT_CODE)
    return job


def set_fault(job, name, source):
    (path := job.directory / "fault.tmp").write_text(source)
    path.rename(job.directory / f"fault-{name}")


@pytest.fixture
def start_machines(create_job, cluster_settings, monkeypatch):
    def start(names):
        settings = cluster_settings | {"cluster.replicas": len(names), "cluster.durable_copies": 2}
        job, machines = create_faulty_job(create_job, settings), []
        for name in names:
            monkeypatch.setenv("MACHINE_NAME", name)
            machines.append(job.start_worker(name))
        job.wait_for_replicas()
        job.wait_for_progress()
        return job, machines

    return start


def test_lasting_error_of_one_machine_ends_only_that_machine(start_machines):
    job, (_, _, faulty_machine) = start_machines(["first", "second", "faulty"])
    set_fault(job, "faulty", "ValueError('a local fault')")
    assert faulty_machine.wait_for_exit() == 1
    assert not job.run.read_control().failure
    job.wait_for_progress()


def test_error_that_repeats_on_another_machine_fails_the_job_with_its_traceback(start_machines):
    job, machines = start_machines(["first", "second"])
    for name in ("first", "second"):
        set_fault(job, name, "ValueError('a bug')")
    assert [machine.wait_for_exit() for machine in machines] == [1, 1]
    failure = job.run.read_control().failure
    assert "ValueError: a bug" in failure and "in raise_fault" in failure


def test_outage_of_the_data_pauses_the_job_with_a_reason(create_job):
    job = create_faulty_job(create_job, {})
    job.start_training()
    job.wait_for_progress()
    set_fault(job, "local", "ConnectionRefusedError('the server is down')")
    wait_until(lambda: "the server is down" in (api.get_status(job.location).reason or ""))
    (log_path,) = job.directory.rglob("log.jsonl")
    wait_until(lambda: log_path.read_text().count("it retries until the server answers") >= 3)
    assert not job.run.read_control().failure
    (job.directory / "fault-local").unlink()
    job.wait_for_progress()


def test_bug_in_a_sole_replica_fails_the_job_although_another_machine_runs(create_job, cluster_settings):
    job = create_faulty_job(create_job, cluster_settings | {"model.stages": 2, "cluster.durable_copies": 2})
    machines = [job.start_worker(name) for name in ("first", "second")]
    job.wait_for_progress()
    set_fault(job, "local", "ValueError('a bug')")
    assert [machine.wait_for_exit() for machine in machines] == [1, 1]
    assert "ValueError: a bug" in job.run.read_control().failure


def test_cluster_that_waits_for_its_data_is_stalled_until_its_workers_are_gone(
    create_job, cluster_settings, monkeypatch
):
    """Bug 1084. No worker can build its stage, so none sends heartbeats."""
    settings = cluster_settings | {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 2}
    job = create_faulty_job(create_job, settings)
    machines = [job.start_worker(name) for name in ("first", "second")]
    job.wait_for_progress()
    pids = [worker.pid for worker in job.run.read_workers().values()]
    with stop_processes(pids):
        set_fault(job, "local", "ConnectionRefusedError('the server is down')")
        for pid in pids:
            os.kill(pid, signal.SIGKILL)

    def get_silent_status():
        status = api.get_status(job.location)
        is_silent = all(stage.state in ("unresponsive", "dead") for stage in status.stages)
        return is_silent and "the server is down" in status.reason and status

    assert wait_until(get_silent_status, job.describe_state).state == "stalled"
    monkeypatch.setattr(error_reports, "_RECENT_TIMEOUTS", 0)  # as during an attempt that takes minutes
    wait_until(lambda: (status := get_silent_status()) and status.state == "stalled", job.describe_state)
    for machine in machines:
        machine.kill_group()
    assert api.get_status(job.location).state == "dead"


def test_spare_replaces_a_machine_whose_data_server_times_out_slowly(create_job, cluster_settings, monkeypatch):
    """Bug 1082. Each build outlasts the period with which a starting worker renews its slot."""
    settings = {"cluster.durable_copies": 1, "cluster.failure_timeout_seconds": 1.5, "training.rule": "backprop"}
    job = create_faulty_job(create_job, cluster_settings | settings)
    seconds = (RENEWAL_TIMEOUTS + 1) * settings["cluster.failure_timeout_seconds"]
    set_fault(job, "faulty", f"time.sleep({seconds}) or TimeoutError('no answer')")
    monkeypatch.setenv("MACHINE_NAME", "faulty")
    job.start_worker("faulty")
    wait_until(lambda: any("no answer" in path.read_text() for path in job.directory.rglob("log.jsonl")))
    monkeypatch.setenv("MACHINE_NAME", "spare")
    job.start_worker("spare")
    job.wait_for_progress()
