"""A cluster whose etcd is restarted, restored from a snapshot or deleted."""

import os
import re
import shutil
import signal
import time
from contextlib import closing

import msgspec
import pytest

from kinetic import api
from kinetic.errors import KineticError
from kinetic.job.fenced_store import get_trust_prefix
from kinetic.job.record import read_job
from kinetic.protocol.continuity import GAP_TIMEOUTS
from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.protocol.roster import ROSTER_KEY
from kinetic.protocol.version_format import compute_checksum
from tests.cluster.support import THROTTLED, run_command, stop_processes, wait_until
from tests.etcd import EtcdCluster

SETTINGS = THROTTLED | {"model.stages": 2, "cluster.replicas": 2, "cluster.durable_copies": 2}
SETTINGS |= {"cluster.failure_timeout_seconds": 1}
SNAPSHOT_RISK = "other disks have restarted, so they may be snapshots that lack later steps"


@pytest.fixture
def etcd(request, tmp_path):
    with EtcdCluster(tmp_path / "etcd", **getattr(request, "param", {})) as cluster:
        yield cluster


@pytest.fixture
def create_cluster_job(etcd, create_job, tmp_path, monkeypatch):
    api.create_credentials(tmp_path / "credentials")
    access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
    access |= {f"cluster.store_{name}": value for name, value in etcd.store_options.items() if name != "password"}
    monkeypatch.setenv("KINETIC_STORE_PASSWORD", etcd.password or "")
    return lambda settings=None, **options: create_job(SETTINGS | access | (settings or {}), **options)


def start_machines(job, names):
    return {name: job.start_worker(name) for name in names}


def wait_for_roster(job, machines):
    """Return the commit records once the roster has all `machines`."""
    records = job.wait_for_replicas()
    wait_until(lambda: len(job.run.store.list_records("disks/")) >= len(machines), job.describe_state)
    return records


def kill_machines(machines, names):
    for name in list(names):
        machines.pop(name).kill_group()


def stop_job(job, machines):
    api.stop_run(job.job_file)
    assert not any(machine.wait_for_exit() for machine in machines.values())
    return job.run.read_commit_records()


def assert_job_continues(job, saved_records):
    """The job must recover, and start from each stage's saved step or a later one."""
    records = job.wait_for_commit_records(
        lambda records: all(record.epoch > saved_records[stage].term for stage, record in records.items())
    )
    assert all(record.commit.state.step >= saved_records[stage].commit.state.step for stage, record in records.items())
    job.wait_for_progress()
    job.wait_for_replicas()
    assert not job.run.read_control().failure
    job.assert_audit_passes()


def wait_for_risks(job):
    return wait_until(lambda: (report := api.recover_run(job.job_file)).risks and report, job.describe_state)


@pytest.mark.parametrize("etcd", [{}, {"uses_tls": True, "password": "secret"}], indirect=True, ids=["plain", "login"])
def test_running_job_outlasts_a_restore(create_cluster_job, etcd, tmp_path):
    job = create_cluster_job()
    wait_for_roster(job, start_machines(job, "abcd"))
    snapshot = etcd.save_data(tmp_path / "snapshot")
    for _ in range(3):
        saved_records = job.wait_for_progress()
    assert not any(record.epoch for record in saved_records.values())
    etcd.replace_data(snapshot)
    assert_job_continues(job, saved_records)
    assert api.recover_run(job.job_file).is_recovered


@pytest.mark.parametrize("etcd", [{"uses_tls": True, "password": "secret"}], indirect=True)
def test_running_job_outlasts_an_empty_etcd_that_gets_its_users_later(create_cluster_job, etcd):
    """Bug 857."""
    job = create_cluster_job()
    wait_for_roster(job, machines := start_machines(job, "abcd"))
    saved_records = job.wait_for_progress()
    etcd.replace_data(None)
    wait_until(lambda: all("authentication is not enabled" in item.read_output() for item in machines.values()))
    etcd.enable_authentication()
    assert_job_continues(job, saved_records)
    assert all(machine.process.poll() is None for machine in machines.values())


def test_running_job_outlasts_an_old_record_in_a_running_etcd(create_cluster_job):
    """Bug 501. A memory snapshot has the same effect."""
    job, key = create_cluster_job(), get_commit_record_key(1)
    wait_for_roster(job, start_machines(job, "abcd"))
    old_value = job.run.store.get_records([key])[key].value
    for _ in range(3):
        saved_records = job.wait_for_progress()
    wait_until(lambda: job.run.store.swap_record(key, job.run.store.get_records([key])[key].revision, old_value))
    assert_job_continues(job, saved_records)


def test_running_job_outlasts_the_deletion_of_etcd_and_exports_every_batch(create_cluster_job, etcd, tmp_path):
    job = create_cluster_job({"limits.max_unsaved_steps": 100}, microbatch_count=4000)
    job.block_completion()
    machines = start_machines(job, "abcd")
    wait_for_roster(job, machines)
    saved_records = job.wait_for_progress()
    etcd.replace_data(None)
    assert_job_continues(job, saved_records)
    job.allow_completion()
    api.export_checkpoint(job.job_file, tmp_path / "expected", is_final=True)

    saved_records = stop_job(job, machines)
    etcd.replace_data(None)
    assert "start the workers" in api.recover_run(job.job_file).describe_state()
    start_machines(job, "abcd")
    api.export_checkpoint(job.job_file, tmp_path / "restored", is_final=True)
    restored, expected = ((tmp_path / name / "model.safetensors").read_bytes() for name in ("restored", "expected"))
    assert restored == expected
    assert api.audit_run(job.job_file).is_complete
    job.assert_audit_passes()


def test_new_machine_that_awaited_the_store_joins_the_running_job(create_cluster_job, etcd):
    job = create_cluster_job()
    machines = start_machines(job, "abcd")
    wait_for_roster(job, machines)
    saved_records = job.wait_for_progress()
    with stop_processes([process.pid for machine in machines.values() for process in machine.list_descendants()]):
        etcd.stop_member(0)
        shutil.rmtree(etcd.directory / "member0")
        new_machine = job.start_worker("e")
        wait_until(lambda: "is unavailable" in new_machine.read_output())
        etcd.start_member(0)
        wait_until(lambda: re.search("The store has no job|serving stage", new_machine.read_output()))
    assert_job_continues(job, saved_records)
    assert all(machine.process.poll() is None for machine in [*machines.values(), new_machine])


def test_restored_store_gets_the_settings_of_a_later_resume(create_cluster_job, etcd, tmp_path):
    job = create_cluster_job()
    machines = start_machines(job, "abcd")
    wait_for_roster(job, machines)
    stop_job(job, machines)
    snapshot = etcd.save_data(tmp_path / "snapshot")
    job.settings["limits.max_staleness_steps"] = 100
    job.write_job_file()
    api.resume_run(job.job_file)
    start_machines(job, "abcd")
    saved_records = job.wait_for_progress()
    etcd.replace_data(snapshot)
    assert_job_continues(job, saved_records)
    assert job.run.plan.max_staleness_steps == 100


def test_running_job_restores_a_job_record_that_no_disk_has(create_cluster_job, etcd):
    """Bug 859: the disks were too full for their copies."""
    job = create_cluster_job({"cluster.replicas": 1})
    wait_for_roster(job, start_machines(job, "ab"))
    saved_records = job.wait_for_progress()
    for name in "ab":
        (job.directory / name / "0" / "job.json").unlink()
    etcd.replace_data(None)
    assert_job_continues(job, saved_records)


@pytest.mark.parametrize("is_dead", [False, True])
def test_clients_believe_the_stop_of_a_restarted_etcd_once_the_roster_does(create_cluster_job, etcd, tmp_path, is_dead):
    job = create_cluster_job({"cluster.replicas": 1})
    wait_for_roster(job, machines := start_machines(job, "ab"))
    stop_job(job, machines)
    etcd.replace_data(etcd.save_data(tmp_path / "snapshot"))
    spare = job.start_worker("spare")  # Bug 1020: it can neither believe nor confirm the stop.
    wait_until(lambda: "may lack a later resume" in spare.read_output(), spare.read_output)
    assert api.get_status(job.job_file).state != "stopped"
    assert job.start_worker("a").wait_for_exit() == 0 and api.get_status(job.job_file).state != "stopped"
    command = job.start_command("stop", job.job_file) if is_dead else job.start_worker("b")  # the operator's remedy
    assert command.wait_for_exit() == 0 and spare.wait_for_exit() == 0
    assert api.get_status(job.job_file).state == "stopped"


def test_machine_that_has_missed_a_resume_confirms_no_restored_stop(create_cluster_job, etcd, tmp_path):
    """Bug 910."""
    job = create_cluster_job({"cluster.replicas": 1})
    wait_for_roster(job, machines := start_machines(job, "ab"))
    saved_records = stop_job(job, machines)
    snapshot = etcd.save_data(tmp_path / "snapshot")
    api.resume_run(job.job_file)
    machine = job.start_worker("a")
    wait_until(lambda: len({path.read_bytes() for path in job.directory.glob("**/job.json")}) == 2, machine.read_output)
    machine.kill_group()
    etcd.replace_data(snapshot)
    assert job.start_worker("b").wait_for_exit() == 0
    assert api.get_status(job.job_file).state != "stopped"
    job.start_worker("a")
    wait_until(lambda: not job.run.read_control().is_stopped)
    job.start_worker("b")
    assert_job_continues(job, saved_records)


@pytest.mark.parametrize("restarts_etcd", [False, True])
def test_stop_after_a_restore_of_etcd_outlasts_the_resume_that_a_machine_restores(
    create_cluster_job, etcd, tmp_path, restarts_etcd
):
    """Bugs 1241 and 1461."""
    job = create_cluster_job({"cluster.replicas": 1})
    wait_for_roster(job, machines := start_machines(job, "ab"))
    saved_records = stop_job(job, machines)
    snapshot = etcd.save_data(tmp_path / "snapshot")
    api.resume_run(job.job_file)
    resume_id, machine = read_job(job.run.store)[0].resume_id, job.start_worker("a")
    wait_until(lambda: len({path.read_bytes() for path in job.directory.glob("**/job.json")}) == 2, machine.read_output)
    machine.kill_group()
    etcd.replace_data(snapshot)
    api.stop_run(job.job_file)
    if restarts_etcd:
        etcd.replace_data(etcd.save_data(tmp_path / "stopped"))
    machine = job.start_worker("a")
    wait_until(lambda: read_job(job.run.store)[0].resume_id == resume_id, machine.read_output)
    assert job.run.read_control().is_stopped and machine.wait_for_exit() == 0
    assert api.get_status(job.job_file).state == "stopped"
    api.resume_run(job.job_file)
    start_machines(job, "ab")
    assert_job_continues(job, saved_records)


def test_stop_in_a_restarted_etcd_does_not_return_with_a_snapshot_after_two_resumes(create_cluster_job, etcd, tmp_path):
    job = create_cluster_job({"cluster.replicas": 1})
    wait_for_roster(job, machines := start_machines(job, "ab"))
    saved_records = stop_job(job, machines)
    etcd.replace_data(etcd.save_data(tmp_path / "restarted"))
    api.stop_run(job.job_file)
    snapshot = etcd.save_data(tmp_path / "snapshot")
    api.resume_run(job.job_file)
    api.stop_run(job.job_file)
    api.resume_run(job.job_file)
    machine = job.start_worker("a")
    wait_until(lambda: len({path.read_bytes() for path in job.directory.glob("**/job.json")}) == 2, machine.read_output)
    resume_id = read_job(job.run.store)[0].resume_id
    machine.kill_group()
    etcd.replace_data(snapshot)
    machine = job.start_worker("a")
    wait_until(lambda: read_job(job.run.store)[0].resume_id == resume_id, machine.read_output)
    assert not job.run.read_control().is_stopped
    job.start_worker("b")
    assert_job_continues(job, saved_records)


def test_machines_rebuild_an_empty_etcd_without_their_start_checkpoint(create_cluster_job, create_job, etcd, tmp_path):
    """Bug 974."""
    source = create_job(SETTINGS | {"cluster.replicas": 1}, microbatch_count=40)
    assert source.run_training().returncode == 0
    job, options = create_cluster_job({"cluster.replicas": 1}), ("--from", source.run_directory / "checkpoints/final")
    wait_for_roster(job, machines := {name: job.start_worker(name, *options) for name in "ab"})
    saved_records = job.wait_for_progress()
    kill_machines(machines, "ab")
    shutil.rmtree(source.run_directory / "checkpoints")
    etcd.replace_data(None)
    machines = [job.start_worker(name, *options) for name in "ab"]
    wait_until(lambda: any("rebuilt from" in item.read_output() or item.process.poll() for item in machines))
    assert all(machine.process.poll() is None for machine in machines), job.describe_state()
    assert_job_continues(job, saved_records)


def resume_two_followers(workers, record):
    """Return their machines' names. Of four stopped `workers`, they and the other two then each have one copy."""
    leader_id, holder_ids = record.leader.worker_id, record.commit.locations
    follower_ids = sorted(workers.keys() - {leader_id}, key=holder_ids.__contains__)
    resumed = [workers[name] for name in (follower_ids[1:] if leader_id in holder_ids else follower_ids[:2])]
    for worker in resumed:
        os.kill(worker.pid, signal.SIGCONT)
    return sorted(worker.member.host for worker in resumed)


@pytest.mark.parametrize(("copies_files", "timeout_seconds"), [(False, 1), (True, 3)])
def test_paused_leader_waits_for_the_machines_that_have_later_steps(
    create_cluster_job, etcd, tmp_path, copies_files, timeout_seconds
):
    """Bug 293. A copy of etcd's files also restores revisions and leases, but may cause a gap at a timeout of 1 s."""
    settings = {"model.stages": 1, "cluster.replicas": 4, "cluster.failure_timeout_seconds": timeout_seconds}
    job = create_cluster_job(settings)
    machines = start_machines(job, "abcd")
    wait_for_roster(job, machines)
    workers = job.run.read_workers()
    with stop_processes([worker.pid for worker in workers.values()]):
        snapshot = etcd.save_data(tmp_path / "snapshot") if copies_files else None
        old_records = job.run.store.list_records("")
        snapshot_record = msgspec.msgpack.decode(old_records[get_commit_record_key(0)].value, type=CommitRecord)
        late_names = resume_two_followers(workers, snapshot_record)
        saved_records = job.wait_for_commit_records(lambda records: records[0].commit.id.term > snapshot_record.term)
        kill_machines(machines, late_names)
        etcd.replace_data(snapshot)
        if not copies_files:
            with closing(etcd.open_store()) as store:
                assert all(store.swap_record(key, 0, record.value) for key, record in old_records.items())

    report = wait_for_risks(job)
    assert report.risks == tuple(f"failure domain {name} has a disk that has not reported" for name in late_names)
    result = run_command("recover", job.job_file)
    assert result.returncode == 1 and "--accept-loss" in result.stdout
    assert "kinetic recover" in api.get_status(job.job_file).reason
    with pytest.raises(KineticError, match="still waiting"):
        api.export_checkpoint(job.job_file, tmp_path / "checkpoint", timeout_seconds=0)
    assert job.run.read_commit_records()[0].commit.id == snapshot_record.commit.id
    start_machines(job, late_names)
    assert_job_continues(job, saved_records)


def test_former_spare_and_dead_follower_do_not_delay_a_recovery(create_cluster_job, etcd, tmp_path):
    """Bug 322."""
    job = create_cluster_job({"model.stages": 1, "cluster.replicas": 3})
    machines = start_machines(job, "abc")
    leader_name = wait_for_roster(job, machines)[0].leader.host
    spare = job.start_worker("spare")
    wait_until(lambda: "waiting as a spare" in spare.read_output())
    spare.kill_group()
    snapshot = etcd.save_data(tmp_path / "snapshot")
    saved_records = job.wait_for_progress()
    kill_machines(machines, [min(machines.keys() - {leader_name})])
    etcd.replace_data(snapshot)
    job.wait_for_commit_records(lambda records: records[0].commit.id.term > records[0].epoch > saved_records[0].term)
    job.assert_audit_passes()


def test_cold_start_does_not_trust_old_records_in_a_running_etcd(create_cluster_job):
    """Bug 501. Only the late machines have the later commits, and the other two are too few to confirm the store."""
    job = create_cluster_job({"model.stages": 1, "cluster.replicas": 4})
    machines = start_machines(job, "abcd")
    wait_for_roster(job, machines)
    workers, store, key = job.run.read_workers(), job.run.store, get_commit_record_key(0)
    with stop_processes([worker.pid for worker in workers.values()]):
        old_value = store.get_records([key])[key].value
        old_record = msgspec.msgpack.decode(old_value, type=CommitRecord)
        kill_machines(machines, early_names := machines.keys() - resume_two_followers(workers, old_record))
    saved_records = job.wait_for_commit_records(lambda records: records[0].commit.id.term > old_record.term)
    kill_machines(machines, late_names := sorted(machines))
    wait_until(lambda: store.swap_record(key, store.get_records([key])[key].revision, old_value))
    start_machines(job, early_names)
    expected = tuple(f"failure domain {name} has a disk that has not reported" for name in late_names)
    assert wait_for_risks(job).risks == expected
    start_machines(job, late_names)
    assert_job_continues(job, saved_records)


@pytest.mark.parametrize("restores_step_records", [True, False])
def test_power_failure_waits_for_the_late_holder_since_the_other_may_be_a_snapshot(
    create_cluster_job, etcd, tmp_path, restores_step_records
):
    """Bug 501. The files are written in place, so that their directory's times show no restore."""
    list_files = list_saved_files if restores_step_records else list_version_files
    job = create_cluster_job({"model.stages": 1, "cluster.replicas": 3})
    machines = start_machines(job, "abc")
    wait_for_roster(job, machines)
    workers = job.run.read_workers()
    with stop_processes([worker.pid for worker in workers.values()]):
        snapshot, old_commit = etcd.save_data(tmp_path / "snapshot"), job.run.read_commit_records()[0].commit
        restored_name, late_name = (workers[worker_id].member.host for worker_id in old_commit.locations[:2])
        files = {path: path.read_bytes() for path in list_files(job, restored_name)}
        kill_machines(machines, machines.keys() - {restored_name, late_name})
    saved_records = job.wait_for_commit_records(
        lambda records: records[0].commit.state.step > old_commit.state.step + 20
    )
    if not restores_step_records:  # Only the record of a second commit proves that the first was saved.
        saved_records = job.wait_for_progress()
    kill_machines(machines, machines)
    for path in list_files(job, restored_name):
        path.unlink()
    for path, data in files.items():
        path.write_bytes(data)
    etcd.replace_data(snapshot)

    start_machines(job, set("abc") - {late_name})
    expected = f"failure domain {late_name} has a disk that has not reported", SNAPSHOT_RISK
    risks = wait_until(lambda: (found := api.recover_run(job.job_file).risks)[:2] == expected and found)
    assert ["the step records name a later one" in risk for risk in risks[2:]] == [True] * (not restores_step_records)
    assert expected[0] in api.get_status(job.job_file).reason
    start_machines(job, [late_name])
    assert_job_continues(job, saved_records)


def list_saved_files(job, name):
    return [*list_version_files(job, name), *(job.directory / name).glob("*/records/*.log")]


def list_version_files(job, name, pattern="versions/*"):
    paths = list((job.directory / name).glob(f"*/{pattern}/*.safetensors"))
    assert paths
    return paths


def test_paused_leader_does_not_trust_old_records_in_a_running_etcd(create_cluster_job):
    """Bug 501. After the accepted loss, the late machines keep and report their versions."""
    job = create_cluster_job({"model.stages": 1, "cluster.replicas": 4})
    machines = start_machines(job, "abcd")
    wait_for_roster(job, machines)
    workers, store, key = job.run.read_workers(), job.run.store, get_commit_record_key(0)
    with stop_processes([worker.pid for worker in workers.values()]):
        old_value = store.get_records([key])[key].value
        old_record = msgspec.msgpack.decode(old_value, type=CommitRecord)
        late_names = resume_two_followers(workers, old_record)
        time.sleep((GAP_TIMEOUTS + 1) * job.run.plan.failure_timeout_seconds)  # the fault's shortest duration
        job.wait_for_commit_records(lambda records: records[0].commit.state.step > old_record.commit.state.step + 20)
        kill_machines(machines, late_names)
        lost_commit = job.run.read_commit_records()[0].commit
        wait_until(lambda: store.swap_record(key, store.get_records([key])[key].revision, old_value))

    expected = {f"failure domain {name} has a disk that has not reported" for name in late_names}
    wait_until(lambda: expected <= set((report := wait_for_risks(job)).risks) and not report.obstacles)
    wait_until(lambda: api.recover_run(job.job_file, accept_loss=True).is_recovered, job.describe_state)
    job.wait_for_progress()
    start_machines(job, late_names)
    for name in late_names:
        wait_until(lambda name=name: f"missed on {name}," in (api.get_status(job.job_file).copy_warning or ""))
    job.wait_for_progress()
    for name in late_names:
        assert lost_commit.sha256 in [compute_checksum(p.read_bytes()) for p in list_version_files(job, name, "missed")]


def test_long_outage_of_etcd_needs_no_recovery(create_cluster_job, etcd):
    job = create_cluster_job()
    wait_for_roster(job, start_machines(job, "abcd"))
    etcd.pause_member(0)
    time.sleep(2 * GAP_TIMEOUTS * job.run.plan.failure_timeout_seconds)  # the duration of the fault
    etcd.resume_member(0)
    for _ in range(2):
        records = job.wait_for_progress()
    assert not any(record.epoch for record in records.values())


def test_accepted_loss_continues_from_the_newest_remaining_versions(create_cluster_job, etcd):
    job = create_cluster_job({"cluster.replicas": 1})
    machines = start_machines(job, "ab")
    wait_for_roster(job, machines)
    saved_records = stop_job(job, machines)
    etcd.replace_data(None)
    shutil.rmtree(job.directory / "b")
    job.start_worker("a")
    assert "only 1 of durable_copies=2" in wait_for_risks(job).describe_state()
    job.start_worker("b")
    wait_until(lambda: not wait_for_risks(job).obstacles)
    result = run_command("recover", job.job_file, "--accept-loss")
    assert result.returncode == 0 and "Failure domain b has a disk that has not reported" in result.stdout
    assert_job_continues(job, saved_records)


def test_replaced_machine_leaves_the_roster_and_is_not_awaited(create_cluster_job, etcd):
    job = create_cluster_job({"model.stages": 1, "cluster.durable_copies": 1})
    machines = start_machines(job, "ab")
    (name,) = machines.keys() - {wait_for_roster(job, machines)[0].leader.host}
    kill_machines(machines, [name])
    job.start_worker("c")
    wait_until(lambda: re.search(rb'"hosts":\{(?!.*"%s")(?=.*"c").*"pending":null' % name.encode(), read_roster(job)))
    saved_records = job.wait_for_progress()
    etcd.replace_data(None)
    assert_job_continues(job, saved_records)


def read_roster(job):
    return job.run.store.get_records([ROSTER_KEY])[ROSTER_KEY].value


@pytest.mark.parametrize("etcd", [{"member_count": 3}], indirect=True)
def test_rolling_restart_needs_no_recovery_unless_one_is_forced(create_cluster_job, etcd):
    job = create_cluster_job({"cluster.replicas": 1})
    wait_for_roster(job, start_machines(job, "ab"))
    for index in range(4):
        if index:
            etcd.stop_member(index - 1)
            etcd.start_member(index - 1)
            etcd.wait_until_healthy()
        wait_until(
            lambda count=3 + index: len(job.run.store.list_records(get_trust_prefix(job.run.job.run_id))) == count
        )
    saved_records = job.wait_for_progress()
    assert not any(record.epoch for record in saved_records.values())
    assert api.recover_run(job.job_file, force=True).is_recovered
    assert_job_continues(job, saved_records)


def test_followers_that_are_paused_periodically_replace_a_dead_leader(create_job, cluster_settings):
    """A pause may last long enough for a gap, after which the store is verified by two of the three disks."""
    settings = {"model.stages": 1, "cluster.replicas": 3, "cluster.durable_copies": 2}
    job = create_job(THROTTLED | cluster_settings | settings)
    machines = start_machines(job, "abc")
    record = wait_for_roster(job, machines)[0]
    followers = [worker for name, worker in job.run.read_workers().items() if name != record.leader.worker_id]
    timeout_seconds = job.run.plan.failure_timeout_seconds

    def has_claimed_term_after_pause():
        with stop_processes([follower.pid for follower in followers]):
            kill_machines(machines, machines.keys() & {record.leader.host})
            time.sleep(3 * timeout_seconds)  # the duration of the fault
        time.sleep(5 * timeout_seconds)  # the time between faults
        return job.run.read_commit_records()[0].term > record.term

    assert any(has_claimed_term_after_pause() for _ in range(4)), job.describe_state()
