"""Clients and restarting workers in front of an etcd that was restored or replaced."""

import errno
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from kinetic import api
from kinetic.config import load_config
from kinetic.errors import ConfigError, KineticError, StoreCredentialsError, StoreUnavailableError
from kinetic.job import registration
from kinetic.job.access import read_control, update_control
from kinetic.job.checkpoints import export_checkpoint
from kinetic.job.fenced_store import FencedStore, get_trust_prefix
from kinetic.job.record import create_job, encode_job, read_job
from kinetic.job.recovery import job_copies
from kinetic.job.recovery.job_copies import restore_job_record, save_job_copy
from kinetic.job.recovery.operator import describe_recovery
from kinetic.job.recovery.rollback import force_recovery
from kinetic.job.registration import resume_job
from kinetic.job.run import Run
from kinetic.monitor.status.observer import Observer
from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.records import (
    CONTROL_KEY,
    JOB_KEY,
    Commit,
    CommitId,
    CommitRecord,
    Member,
    StageState,
    get_commit_record_key,
)
from kinetic.storage.embedded_store import open_embedded_store
from kinetic.training import final_checkpoint
from tests.cluster.support import wait_until
from tests.etcd import EtcdCluster


@pytest.fixture
def etcd(request, tmp_path):
    with EtcdCluster(tmp_path / "etcd", **getattr(request, "param", {})) as cluster:
        yield cluster


@pytest.fixture
def run(etcd, tmp_path):
    """A client of a job without workers, in a trusted store."""
    api.create_credentials(tmp_path / "credentials")
    (path := tmp_path / "job.toml").write_text(
        f"model.stages = 1\ncluster.durable_copies = 1\ncluster.failure_timeout_seconds = 0.5\n"
        f'cluster.store = "{etcd.build_url()}"\n'
        'cluster.credentials = "credentials"\n'
    )
    job = create_job(load_config(path), [])
    with closing(etcd.open_store()) as store:
        store.add_process_key(get_trust_prefix(job.run_id))
        store.swap_record(JOB_KEY, 0, encode_job(job))
    with Run(path) as client:
        yield client


def resume_run(store):
    return resume_job(store, *read_job(store), read_control(store)[0].stop_count)


def overwrite_record(store, key, value):
    assert store.swap_record(key, store.get_records([key]).get(key, (b"", 0))[1], value)


def save_batches(run, batch_count):
    commit = Commit(CommitId(1, 1), "", (), StageState(applied=encode_ids(BitMap(range(batch_count)))))
    record = CommitRecord(1, Member("a", "127.0.0.1:0", "host", 0), commit)
    overwrite_record(run.store, get_commit_record_key(0), msgspec.msgpack.encode(record))


@pytest.mark.parametrize(("changes", "state"), [({"is_stopped": True}, "stopped"), ({"failure": "an error"}, "failed")])
def test_clients_do_not_believe_the_stop_of_a_restored_store(run, etcd, tmp_path, changes, state):
    """Bug 812."""
    update_control(run.store, lambda control: replace(control, **changes))
    assert Observer(run).read_status().state == state
    etcd.replace_data(etcd.save_data(tmp_path / "snapshot"))
    status = wait_until(lambda: read_status(Observer(run)))
    assert status.state != state and not status.is_store_trusted and "may lack a later resume" in status.reason
    with pytest.raises(KineticError, match="still waiting for the store"):
        export_checkpoint(run, tmp_path / "final", is_final=True, timeout_seconds=0.5)
    run.request_stop()
    assert Observer(run).read_status().state == state


def test_client_that_has_seen_a_resume_does_not_believe_the_stop_before_it(run):
    """As after a snapshot with memory, which keeps the store trusted."""
    run.request_stop()
    records, observer = run.store.get_records([JOB_KEY, CONTROL_KEY]), Observer(run)
    resume_run(run.store)
    observer.read_status()
    for key, record in records.items():
        overwrite_record(run.store.unfenced, key, record.value)
    assert observer.read_status().state != "stopped"


def read_status(observer):
    try:
        return observer.read_status()
    except StoreUnavailableError:  # Its connections have ended with the previous process.
        return None


def test_counters_of_an_observer_do_not_fall_with_a_restored_store(run, etcd, tmp_path):
    """Bug 503."""
    save_batches(run, 1)
    snapshot, observer = etcd.save_data(tmp_path / "snapshot"), Observer(run)
    save_batches(run, 5)
    expected = observer.read_status().saved_microbatches
    etcd.replace_data(snapshot)
    status = wait_until(lambda: read_status(observer))
    assert status.saved_microbatches == expected > 0 and not status.is_store_trusted


def test_trust_of_a_recovery_that_has_just_begun_is_not_that_of_its_end(run, monkeypatch):
    """Bug 950."""

    def start_recovery_during_check():
        force_recovery(run.store, "a worker")
        return True

    monkeypatch.setattr(run.store, "check_trust", start_recovery_during_check)
    assert describe_recovery(run.store)


def test_recover_confirms_no_store_that_no_worker_has_compared_with_the_disks(run):
    """Bug 950. Workers that start may yet begin a recovery."""
    save_batches(run, 1)
    report = api.recover_run(run.location, accept_loss=True)
    assert not report.is_recovered and "has not been compared with the disks" in report.describe_state()
    run.request_stop()
    assert api.recover_run(run.location).is_recovered


def test_machine_needs_no_initial_weights_while_the_store_is_rebuilt(run, monkeypatch):
    """Bug 972."""
    checks = []
    monkeypatch.setattr(registration, "require_initial_weights", lambda *_, **__: checks.append(True))
    monkeypatch.setattr(registration, "call_user_code", lambda *_: run.job)
    monkeypatch.setattr(registration, "verify_machine_data", lambda *_: None)
    registration.join_job(run.store.unfenced, run.config, [], None, [])
    force_recovery(run.store, "a worker")
    registration.join_job(run.store.unfenced, run.config, [], None, [])
    assert len(checks) == 1


def test_final_checkpoint_is_not_superseded_while_the_store_is_rebuilt(run, tmp_path, monkeypatch):
    """Bug 973. The second comparison follows the recovery."""
    (path := tmp_path / "final").mkdir()
    results = [True, False]
    monkeypatch.setattr(final_checkpoint, "Checkpoint", lambda *_, **__: SimpleNamespace(manifest=run))
    monkeypatch.setattr(final_checkpoint, "_is_result", lambda *_: results.pop())
    force_recovery(run.store, "a worker")
    assert final_checkpoint.rename_superseded_checkpoint(path, run) is None and path.exists()


@pytest.fixture
def job():
    return create_job(load_config(None, ["model.stages=2"]), [])


@pytest.mark.parametrize("etcd", [{"uses_tls": True, "password": "secret"}], indirect=True)
def test_rejection_of_accepted_credentials_is_an_outage(etcd, job):
    """Bug 857."""
    etcd.add_user("trainer")
    with closing(FencedStore(etcd.open_store(username="trainer"), job, is_worker=True)) as store:
        store.unfenced.swap_record(JOB_KEY, 0, encode_job(job))
        read_control(store)
        etcd.post_request("auth/user/revoke", {"name": "trainer", "role": "trainer"})
        for request in (
            lambda: read_control(store),
            store.check_trust,
            lambda: restore_job_record(store.unfenced, [], None),
        ):
            with pytest.raises(StoreUnavailableError, match="rejected the credentials"):
                request()
        permission = {"permType": "READ", "key": "AA==", "range_end": "AA=="}
        etcd.post_request("auth/role/add", {"name": "reader"})
        etcd.post_request("auth/role/grant", {"name": "reader", "perm": permission})
        etcd.post_request("auth/user/grant", {"user": "trainer", "role": "reader"})
        with pytest.raises(StoreCredentialsError, match="write permission"):
            store.swap_record("key", 0, b"value")


def test_newest_job_copy_is_restored_although_another_machine_wins_the_swap(job, tmp_path, monkeypatch):
    store, newest = open_embedded_store(tmp_path / "store"), replace(job, resume_id="newest", resumed_at=2.0)
    (tmp_path / "job.json").write_bytes(encode_job(newest))

    def read_job_before_another_swap(store):
        result = read_job(store)
        store.swap_record(JOB_KEY, 0, encode_job(job))
        return result

    monkeypatch.setattr(job_copies, "read_job", read_job_before_another_swap)
    restore_job_record(store, [tmp_path], None)
    assert read_job(store)[0].resume_id == "newest"


def test_stop_is_cleared_although_the_response_to_the_job_swap_is_lost(job, tmp_path, monkeypatch):
    store = open_embedded_store(tmp_path / "store")
    store.swap_record(JOB_KEY, 0, encode_job(job))
    update_control(store, lambda control: replace(control, is_stopped=True))
    swap_record = store.swap_record

    def lose_job_response(key, *arguments):
        revision = swap_record(key, *arguments)
        if key == JOB_KEY:
            raise StoreUnavailableError("the request timed out")
        return revision

    monkeypatch.setattr(store, "swap_record", lose_job_response)
    with pytest.raises(StoreUnavailableError):
        restore_job_record(store, [], None, known_record=encode_job(replace(job, resume_id="new", resumed_at=2.0)))
    assert read_job(store)[0].resume_id == "new" and not read_control(store)[0].is_stopped


def test_job_copy_is_written_once_a_full_disk_has_space(job, tmp_path, monkeypatch):
    """Bug 859."""

    def raise_no_space(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    (store := open_embedded_store(tmp_path / "store")).swap_record(JOB_KEY, 0, encode_job(job))
    with monkeypatch.context() as patch:
        patch.setattr(job_copies, "write_file", raise_no_space)
        save_job_copy(store, tmp_path)
    wait_until((tmp_path / "job.json").exists)
    assert (tmp_path / "job.json").read_bytes() == encode_job(job)


def test_machine_joins_the_job_of_an_earlier_release_only_after_a_resume(run, monkeypatch):
    """Bug 1023. Workers of that release may still be running."""
    monkeypatch.setattr(registration, "call_user_code", lambda function, *args, **kwargs: function(*args, **kwargs))
    store = run.store.unfenced
    overwrite_record(store, JOB_KEY, encode_job(replace(run.job, format_version=5)))
    with pytest.raises(ConfigError, match=r"format version 5.*`kinetic stop`.*`kinetic resume`"):
        registration.join_job(store, run.config, [], None, [])
    api.stop_run(run.location)
    api.resume_run(run.location)
    assert registration.join_job(store, run.config, [], None, []).run_id == run.job.run_id
