"""Workers that declare zones: where they go, and the loss of a whole zone."""

import shutil

from kinetic import api
from kinetic.protocol.roster import ROSTER_KEY
from tests.cluster.support import THROTTLED, assert_refusal, run_command, wait_until
from tests.etcd import EtcdCluster

DURABLE = THROTTLED | {"cluster.durable_copies": 2, "cluster.durable_zones": 2, "cluster.failure_timeout_seconds": 0.75}


def start_zone(job, zone, machine_count):
    return {f"{zone}{index}": job.start_worker(f"{zone}{index}", "--zone", zone) for index in range(machine_count)}


def destroy_zone(job, machines):
    """Return each stage's saved step at about the time of the loss."""
    records = job.wait_for_progress()
    for machine in machines.values():
        machine.kill_group()
    for name in machines:
        shutil.rmtree(job.directory / name)
    return {stage: record.commit.state.step for stage, record in records.items()}


def wait_for_zones(job, expected):
    """`expected` has the zones of each stage's replicas, sorted, since either zone may get the first stage."""

    def list_zones(records):
        members = (record.get_members() for record in records.values())
        return sorted("".join(item.zone for item in items if not item.is_standby) for items in members)

    job.wait_for_commit_records(lambda records: list_zones(records) == expected)


def test_job_divides_its_stages_when_a_zone_joins_and_survives_the_loss_of_the_other(create_job, cluster_settings):
    job = create_job(cluster_settings | DURABLE | {"model.stages": 2})
    first_machines = start_zone(job, "a", 2)
    job.wait_for_progress()
    assert "only 1 of durable_zones=2" in job.get_status()["copy_warning"]
    start_zone(job, "b", 2)
    wait_for_zones(job, ["aa", "bb"])
    job.wait_for_commit_records(lambda records: not any(item.commit.is_single_zone for item in records.values()))
    steps = destroy_zone(job, first_machines)
    wait_for_zones(job, ["b", "b"])
    assert all(record.commit.state.step > steps[stage] for stage, record in job.wait_for_progress().items())
    assert not api.audit_run(job.job_file).violations


def test_job_in_three_zones_survives_the_loss_of_one_together_with_etcd(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(settings | DURABLE)
        zones = [start_zone(job, zone, 2) for zone in "abc"]
        job.wait_for_progress()
        wait_until(
            lambda: b'"zone_quorum":2},"pending":null' in job.run.store.get_records([ROSTER_KEY])[ROSTER_KEY].value
        )
        steps = destroy_zone(job, zones[0])
        etcd.replace_data(None)
        wait_until(lambda: run_command("recover", job.job_file).returncode == 0, job.describe_state)
        assert all(record.commit.state.step > steps[stage] for stage, record in job.wait_for_progress().items())
        assert not api.audit_run(job.job_file).violations


def test_worker_needs_a_valid_zone(create_job, cluster_settings):
    job = create_job(cluster_settings | DURABLE)
    command = "worker", job.job_file, "--data-dir", job.directory / "data"
    assert_refusal(run_command(*command), "cluster.durable_zones=2 needs --zone")
    assert_refusal(run_command(*command, "--zone", "a b"), "--zone is 'a b'; expected")
