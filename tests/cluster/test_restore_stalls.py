"""The wait for disks that may hold later commits ends, although they stay silent."""

import time

from kinetic import api
from tests.cluster.support import THROTTLED, stop_processes, wait_until
from tests.cluster.test_store_restore import copy_store_data
from tests.etcd import EtcdCluster


def test_follower_that_is_paused_periodically_replaces_a_dead_leader(create_job, cluster_settings):
    job = create_job(THROTTLED | cluster_settings | {"model.stages": 1, "cluster.replicas": 2})
    machines = {name: job.start_worker(name) for name in "ab"}
    job.wait_for_replicas()
    record = job.wait_for_commit_records(lambda records: len(records[0].commit.locations) == 2)[0]
    follower = job.run.read_workers()[min(set(record.commit.locations) - {record.leader.worker_id})]
    timeout_seconds, leader_machines = job.run.plan.failure_timeout_seconds, [machines[record.leader.host]]

    def has_claimed_term_after_pause():
        with stop_processes([follower.pid]):
            while leader_machines:
                leader_machines.pop().kill_group()
            time.sleep(3 * timeout_seconds)  # the duration of the fault
        time.sleep(5 * timeout_seconds)  # the time between faults
        return job.run.read_commit_records()[0].term > record.term

    assert any(has_claimed_term_after_pause() for _ in range(4)), job.describe_state()


def test_former_spare_and_dead_follower_do_not_block_a_running_leader_after_a_restore(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(THROTTLED | access | {"model.stages": 1, "cluster.replicas": 3, "cluster.durable_copies": 2})
        machines = {name: job.start_worker(name) for name in "abc"}
        job.wait_for_replicas()
        spare = job.start_worker("spare")
        wait_until(lambda: "waiting as a spare" in spare.read_output())
        spare.kill_group()
        machines[min(machines.keys() - {job.wait_for_progress()[0].leader.host})].kill_group()
        copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
        saved_step = job.wait_for_progress()[0].commit.state.step
        copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")
        job.wait_for_commit_records(lambda records: records[0].commit.state.step >= saved_step)
        job.wait_for_progress()
        assert not job.run.read_control().failure
