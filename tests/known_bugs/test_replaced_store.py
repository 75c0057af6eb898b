"""Open bugs of a cluster whose etcd is emptied or restored."""

import pytest

from kinetic import api
from tests.cluster.support import stop_processes, wait_until
from tests.cluster.test_store_recovery import (  # noqa: F401 (fixtures)
    create_cluster_job,
    etcd,
    kill_machines,
    start_machines,
    wait_for_roster,
)
from tests.known_bugs.support import PromiseError, check_promise


@pytest.fixture
def running_job(create_cluster_job):  # noqa: F811
    job = create_cluster_job({"cluster.replicas": 1})
    wait_for_roster(job, machines := start_machines(job, "ab"))
    return job, machines


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 502: an emptied store looks like a new one")
def test_new_machine_creates_no_run_in_the_emptied_store_of_a_running_job(running_job, etcd):  # noqa: F811
    job, machines = running_job
    with stop_processes([process.pid for machine in machines.values() for process in machine.list_descendants()]):
        etcd.replace_data(None)
        machine = job.start_worker("c")
        wait_until(lambda: any(text in machine.read_output() for text in ("The store has no job", "serving stage")))
        check_promise("serving stage" not in machine.read_output(), "the new machine serves a stage of a new run")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 503: the status has the restored store's counters")
def test_status_of_a_restored_store_shows_no_older_counter(running_job, etcd, tmp_path):  # noqa: F811
    job, machines = running_job
    snapshot = etcd.save_data(tmp_path / "snapshot")
    job.wait_for_progress()
    saved_count = api.get_status(job.job_file).saved_microbatches
    kill_machines(machines, "ab")
    etcd.replace_data(snapshot)
    status = api.get_status(job.job_file)
    assert "must be rebuilt" in status.reason
    check_promise(status.saved_microbatches >= saved_count, f"{status.saved_microbatches} after {saved_count}")
