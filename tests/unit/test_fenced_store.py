"""A process reads and writes a store only while that holds its own run."""

import itertools
import secrets
import select
import socket
import socketserver
import threading
from contextlib import closing, contextmanager, suppress
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from kinetic.config import load_config
from kinetic.errors import FencedError, StoreUnavailableError
from kinetic.job import fenced_store
from kinetic.job.access import read_control, update_control
from kinetic.job.fenced_store import FencedStore, RecoveryStartedError
from kinetic.job.record import create_job, read_job
from kinetic.job.registration import resume_job
from kinetic.network.framing import PeerError
from kinetic.network.handshake import Handshake
from kinetic.protocol.host import Guard
from kinetic.protocol.records import CONTROL_KEY, JOB_KEY
from kinetic.protocol.recovery.state import STATE_KEY, TRUSTED_PROCESS, RecoveryState
from kinetic.storage.embedded_store import open_embedded_store
from kinetic.storage.etcd_store import EtcdStore
from kinetic.storage.store import GuardError
from tests.etcd import EtcdCluster


@pytest.fixture(scope="module")
def etcd_cluster(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(params=["embedded", "etcd"])
def store(request, tmp_path):
    if request.param == "embedded":
        yield open_embedded_store(tmp_path)
    else:
        with closing(request.getfixturevalue("etcd_cluster").open_store(secrets.token_hex(4))) as etcd_store:
            yield etcd_store


@pytest.fixture
def job():
    return create_job(load_config(None, ["model.stages=2"]), [])


def write_job(store, job):
    assert store.swap_record(JOB_KEY, read_job(store)[1], msgspec.json.encode(job))


def assert_requests_fail(store, fenced_store, error_type, text):
    expected = store.list_records("")
    for request in (
        lambda: fenced_store.swap_record("new", 0, b"value"),
        lambda: fenced_store.get_records(["key"]),
        lambda: fenced_store.list_records(""),
    ):
        with pytest.raises(error_type, match=text):
            request()
    assert store.list_records("") == expected


@pytest.mark.parametrize("value", [None, b"run-a:", b"run-c:"])
def test_guard_rejects_an_absent_a_lower_and_a_higher_value(store, value):
    guard = Guard("guard", b"run-b")
    revision = store.swap_record("guard", 0, value) if value else 0
    with pytest.raises(GuardError):
        store.swap_record("key", 0, b"value", guard)
    with pytest.raises(GuardError):
        store.get_records(["key"], guard)
    with pytest.raises(GuardError):
        store.list_records("key", guard)
    store.swap_record("guard", revision, b"run-b:")
    assert store.swap_record("key", 0, b"value", guard) and not store.swap_record("key", 0, b"other", guard)


def test_store_without_a_job_counts_as_unavailable_until_its_data_returns(store, job):
    fenced_store = FencedStore(store, job, is_worker=True)
    assert_requests_fail(store, fenced_store, StoreUnavailableError, "has lost the job record")
    write_job(store, job)
    assert fenced_store.swap_record("key", 0, b"value")


@pytest.mark.parametrize("is_worker", [False, True])
def test_store_of_another_run_gets_no_write(store, job, is_worker):
    write_job(store, job)
    fenced_store = FencedStore(store, job, is_worker=is_worker)
    assert fenced_store.swap_record("key", 0, b"value")
    write_job(store, replace(job, run_id="other"))
    assert_requests_fail(store, fenced_store, FencedError, "now holds run other")
    with pytest.raises(FencedError, match="move their data directories" if is_worker else "Start the command again"):
        fenced_store.get_records(["key"])


def test_resume_fences_workers_and_gives_clients_the_new_job(store, job):
    job, jobs = resume_job(store, job, 0), []
    worker_store = FencedStore(store, job, is_worker=True)
    client_store = FencedStore(store, job, is_worker=False, on_job=jobs.append)
    assert worker_store.swap_record("key", 0, b"value") and client_store.get_records(["key"])
    resumed_job = resume_job(store, job, read_job(store)[1])
    assert_requests_fail(store, worker_store, FencedError, "the job was resumed")
    assert client_store.swap_record("new", 0, b"value")
    assert [item.resume_id for item in jobs] == [job.resume_id, resumed_job.resume_id]


def test_handshake_refuses_a_worker_of_an_earlier_resume_but_not_a_client():
    def send_hello(own_address):
        acceptor = Handshake("run", None, "a:1", is_dialer=False, own_address="a:1", resume_id="new")
        dialer = Handshake("run", None, "a:1", is_dialer=True, own_address=own_address, resume_id="old")
        hello = dialer.process_frame(msgspec.msgpack.encode(acceptor.nonce))
        acceptor.process_frame(msgspec.msgpack.encode(hello))
        return acceptor.is_complete

    assert send_hello("")
    with pytest.raises(PeerError, match="last resume"):
        send_hello("b:1")


def test_resume_is_a_failure_only_to_workers_of_earlier_releases(store, job):
    config = replace(job.config, cluster=replace(job.config.cluster, store="etcd://store/job"))
    resume_job(store, replace(job, config=config), 0)
    update_control(store, lambda control: replace(control, checkpoint_request=1))
    fields = msgspec.msgpack.decode(store.get_records([CONTROL_KEY])[CONTROL_KEY].value)
    assert "upgrade this machine" in str(fields["failure"])
    assert read_control(store)[0].failure is None
    update_control(store, lambda control: replace(control, failure="stage 0: NaN"))
    assert read_control(store)[0].failure == "stage 0: NaN"


def open_training_store(store, job):
    write_job(store, job)
    fenced_store = FencedStore(store, job, is_worker=True)
    assert fenced_store.add_trust([]) and store.swap_record(STATE_KEY, 0, msgspec.json.encode(RecoveryState()))
    fenced_store.require_epoch(0)
    return fenced_store


@pytest.mark.parametrize("state", [RecoveryState(0, "another worker"), RecoveryState(20_000)])
def test_recovery_fences_the_workers_of_the_previous_epoch(store, job, state):
    fenced_store = open_training_store(store, job)
    assert fenced_store.swap_record("key", 0, b"value", Guard("key", b"")) is None
    assert fenced_store.swap_record("key", 0, b"value")
    store.swap_record(STATE_KEY, store.get_records([STATE_KEY])[STATE_KEY].revision, msgspec.json.encode(state))
    assert_requests_fail(store, fenced_store, RecoveryStartedError, "rebuilt from the disks")


@pytest.mark.parametrize("options", [{}, {"uses_tls": True, "password": "secret"}], ids=["plain", "login"])
def test_swap_at_a_revision_from_before_a_restore_is_refused(tmp_path, job, options):
    """Bug 469: a restored etcd gives the same revision to another value."""
    with EtcdCluster(tmp_path / "etcd", **options) as etcd:
        if etcd.password:
            etcd.add_user("worker")  # without the root role
        with closing(etcd.open_store(**{"username": "worker"} if etcd.password else {})) as store:
            fenced_store = open_training_store(store, job)
            snapshot = etcd.save_data(tmp_path / "snapshot")
            revision = fenced_store.swap_record("key", 0, b"earlier term")
            etcd.replace_data(snapshot)
            assert not FencedStore(store, job, is_worker=True).check_trust()
            assert store.swap_record("key", 0, b"later term") == revision
            with pytest.raises(RecoveryStartedError):
                fenced_store.swap_record("key", revision, b"stale")
            assert FencedStore(store, job, is_worker=True).swap_record("key", revision, b"", TRUSTED_PROCESS) is None
            assert store.get_records(["key"])["key"].value == b"later term"


def test_trust_does_not_pass_to_a_restored_copy_beside_the_running_store(tmp_path, job):
    with EtcdCluster(tmp_path / "first") as first, EtcdCluster(tmp_path / "second") as second:
        url = f"etcd://127.0.0.1:{first.client_ports[0]},127.0.0.1:{second.client_ports[0]}/job"
        with (
            closing(first.open_store()) as store,
            closing(second.open_store()) as copy,
            closing(EtcdStore(url)) as both,
        ):
            open_training_store(store, job)
            for key, record in store.list_records("").items():
                copy.swap_record(key, 0, record.value)
            assert FencedStore(both, job, is_worker=True).check_trust(asks_all=True)
            assert not FencedStore(copy, job, is_worker=True).check_trust()


@contextmanager
def balance_connections(ports):
    """Yield the port of a TCP proxy that takes `ports` in turn."""
    targets = itertools.cycle(ports)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection(("127.0.0.1", next(targets))) as member:
                peers = {self.request: member, member: self.request}
                while data := (source := select.select(list(peers), [], [])[0][0]).recv(1 << 16):
                    peers[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_address[1]
        server.shutdown()


def test_members_behind_a_load_balancer_are_trusted_without_a_recovery(tmp_path, job):
    with EtcdCluster(tmp_path, member_count=3) as etcd, balance_connections(etcd.client_ports) as port:
        for index in range(4):
            with closing(EtcdStore(f"etcd://127.0.0.1:{port}/job", timeout_seconds=20)) as store:
                fenced_store = FencedStore(store, job, is_worker=True) if index else open_training_store(store, job)
                fenced_store.require_epoch(0)
                assert fenced_store.swap_record(f"key{index}", 0, b"value")
                process_count = len(store.list_records("processes/"))
        assert process_count == 3


@pytest.mark.parametrize("store", ["etcd"], indirect=True)
def test_worker_of_a_large_job_awaits_its_turn_to_search_for_a_trusted_process(store, monkeypatch):
    job = create_job(load_config(None, ["model.stages=48", "cluster.replicas=20"]), [])
    write_job(store, job)
    worker_store, client_store = (FencedStore(store, job, is_worker=is_worker) for is_worker in (True, False))
    assert not client_store.check_trust()
    monkeypatch.setattr(fenced_store.random, "random", lambda: 0.0)
    assert not worker_store.check_trust()
    monkeypatch.setattr(fenced_store.random, "random", lambda: 1.0)
    clock = SimpleNamespace(monotonic=lambda: 0.0, sleep=lambda _: client_store.add_trust([]))
    monkeypatch.setattr(fenced_store, "time", clock)  # Another worker starts a recovery during the wait.
    assert worker_store.check_trust()
