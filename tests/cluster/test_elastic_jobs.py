"""A cluster's job whose machines join and leave, with a real etcd. Passes wait, so that they limit the job."""

import shutil

import pytest

from kinetic import api
from tests.cluster.support import read_manifest, wait_until
from tests.etcd import EtcdCluster
from tests.hooks import pass_delays


@pytest.fixture
def job(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"model.stages": 2, "training.microbatches_per_step": 8, "cluster.batch_microbatches": 1}
        settings |= {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        yield create_job(settings | {"cluster.failure_timeout_seconds": 1.0, "cluster.durable_copies": 2})


def wait_for_counts(job, expected_counts):
    def has_counts(records):
        return [job.count_own_replicas(records[stage]) for stage in sorted(records)] == expected_counts

    records = job.wait_for_commit_records(has_counts)
    job.wait_for_progress()
    return [[member.host for member in records[stage].get_members() if not member.is_standby] for stage in range(2)]


def test_pool_is_doubled_and_then_halved_by_signals_and_a_kill(job):
    job.settings["cluster.replicas"] = 1
    job.write_job_file()
    job.environment |= pass_delays.create_environment([0.03, 0.06])
    machines = {name: job.start_worker(name) for name in "ab"}
    job.wait_for_replicas()
    with job.check_promises():
        machines |= {name: job.start_worker(name) for name in "cdef"}
        first_hosts, last_hosts = wait_for_counts(job, [3, 3])
        assert [stage["expected_replica_count"] for stage in job.get_status()["stages"]] == [3, 3]
        for name in last_hosts[1:]:
            machines[name].process.terminate()
        for name in last_hosts[1:]:
            assert machines[name].wait_for_exit() == 0, job.describe_state()
            shutil.rmtree(job.directory / name)
        first_hosts, last_hosts = wait_for_counts(job, [2, 2])
        wait_until(lambda: not job.get_status()["copy_warning"], job.describe_state)
        machines[first_hosts[0]].kill_group()
        shutil.rmtree(job.directory / first_hosts[0])
        machines[last_hosts[0]].process.terminate()
        wait_for_counts(job, [1, 1])
        wait_until(lambda: not any(stage["missing_replica_count"] for stage in job.get_status()["stages"]))
        assert read_manifest(job.export_checkpoint("checkpoint"))["microbatch_count"] > 0
        job.assert_audit_passes()


def test_worker_moves_to_the_stage_that_costs_more_unless_it_is_pinned(job):
    job.environment |= pass_delays.create_environment([0.02, 0.2])
    for name, options in {"pinned": ["--stage", "0"], "a": ["--stage", "1"], "b": ["--stage", "1"]}.items():
        job.start_worker(name, *options)
    job.wait_for_commit_records(lambda records: [job.count_own_replicas(records[i]) for i in range(2)] == [1, 2])
    job.start_worker("free")
    with job.check_promises():
        assert wait_for_counts(job, [1, 3])[0] == ["pinned"]
        costs = [stage["relative_cost"] for stage in job.get_status()["stages"]]
        assert costs[1] > 2 * costs[0]
        job.assert_audit_passes()
