import shutil
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3

from kinetic import api
from kinetic.errors import ConfigError, StoreUnavailableError
from kinetic.storage import etcd_store
from kinetic.storage.etcd_store import EtcdStore
from kinetic.storage.store import Record
from tests.etcd import EtcdCluster, reserve_port


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as started_cluster:
        yield started_cluster


def retry_until_available(operation):
    deadline = time.monotonic() + 60
    while True:
        try:
            return operation()
        except StoreUnavailableError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def write_value(store, value):
    record = store.get_records(["head"]).get("head", Record(b"", 0))
    if store.swap_record("head", record.revision, value) is None:
        write_value(store, value)  # An earlier swap that timed out was applied in between.


def test_jobs_with_similar_names_share_no_keys(cluster):
    stores = {name: cluster.open_store(name) for name in ["job", "job2", "job/heads", "job%2Fheads"]}
    for name, store in stores.items():
        assert store.swap_record("key", 0, name.encode())
    for name, store in stores.items():
        assert {key: record.value for key, record in store.list_records("").items()} == {"key": name.encode()}


def test_swap_skips_members_that_refuse_the_connection(cluster):
    with reserve_port() as closed_socket:
        url = f"etcd://127.0.0.1:{closed_socket.getsockname()[1]},127.0.0.1:{cluster.client_ports[0]}/refused"
        for index in range(12):  # Each client picks its own member order.
            assert EtcdStore(url, timeout_seconds=20).swap_record(str(index), 0, b"value")


def test_swap_whose_response_is_lost_is_not_repeated(cluster, monkeypatch):
    endpoint = f"127.0.0.1:{cluster.client_ports[0]}"
    store = EtcdStore(f"etcd://{endpoint},{endpoint}/lost", timeout_seconds=20)
    original_urlopen = urllib3.PoolManager.urlopen

    def lose_response(*arguments, **options):
        monkeypatch.undo()
        original_urlopen(*arguments, **options)
        raise urllib3.exceptions.ProtocolError("Connection aborted.")

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", lose_response)
    with pytest.raises(StoreUnavailableError):
        store.swap_record("head", 0, b"applied")
    assert store.get_records(["head"])["head"].value == b"applied"


def test_compaction_discards_only_old_revisions(cluster, monkeypatch):
    monkeypatch.setattr(etcd_store, "RETAINED_REVISION_COUNT", 5)
    store = cluster.open_store("compaction")
    revisions = [0]
    for _ in range(10):
        revisions.append(store.swap_record("head", revisions[-1], b"value"))
    store.compact_history()
    store.compact_history()
    key = b64encode(b"/kinetic/v1/compaction/head").decode()
    assert cluster.post_request("kv/range", {"key": key, "revision": revisions[-6]})["kvs"]
    with pytest.raises(RuntimeError, match="compacted"):
        cluster.post_request("kv/range", {"key": key, "revision": revisions[-7]})


def test_swaps_of_any_client_bound_the_history(cluster, monkeypatch):
    monkeypatch.setattr(etcd_store, "RETAINED_REVISION_COUNT", 5)
    monkeypatch.setattr(etcd_store, "COMPACTION_INTERVAL_REVISIONS", 7)
    key = b64encode(b"/kinetic/v1/bounded/head").decode()
    revision = 0
    for _ in range(3):  # Each client survives the previous one.
        store = cluster.open_store("bounded")
        for _ in range(20):
            revision = store.swap_record("head", revision, b"value")
        with pytest.raises(RuntimeError, match="compacted"):
            cluster.post_request("kv/range", {"key": key, "revision": revision - 5 - 7 - 1})


@pytest.fixture
def restricted_cluster(tmp_path, monkeypatch):
    """An etcd with the user "trainer", which denies compaction to Kinetic's clients as 3.5.28 and later do."""
    original_urlopen = urllib3.PoolManager.urlopen
    with EtcdCluster(tmp_path / "etcd", password="password") as cluster:

        def deny_compaction(pool, method, url, **options):
            if url.endswith("kv/compaction") and pool is not cluster._pool:
                return urllib3.HTTPResponse(b'{"code": 7, "message": "etcdserver: permission denied"}', status=403)
            return original_urlopen(pool, method, url, **options)

        cluster.add_user("trainer")
        monkeypatch.setattr(urllib3.PoolManager, "urlopen", deny_compaction)
        yield cluster


def test_worker_that_cannot_bound_the_history_is_refused_with_a_remedy(restricted_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("KINETIC_STORE_PASSWORD", "password")
    api.create_credentials(tmp_path / "credentials")
    (tmp_path / "job.toml").write_text(
        f'model.stages = 2\ncluster.store = "{restricted_cluster.build_url()}"\n'
        'cluster.store_username = "trainer"\ncluster.credentials = "credentials"\n'
    )
    with pytest.raises(ConfigError, match=r"grant-role trainer root.*--auto-compaction-mode.*`etcdctl compact 2`"):
        api.run_workers(tmp_path / "job.toml", tmp_path / "data")
    store = restricted_cluster.open_store(username="trainer")
    assert not store.get_records(["job"])
    restricted_cluster.post_request("kv/compaction", {"revision": 2})
    store.compact_history()


def test_swap_fails_before_the_quota_fills_once_etcd_stops_compacting(restricted_cluster, monkeypatch):
    monkeypatch.setattr(etcd_store, "COMPACTION_INTERVAL_REVISIONS", 7)
    monkeypatch.setattr(etcd_store, "HISTORY_REVISIONS_MAX", 10)
    store, revision = restricted_cluster.open_store(username="trainer"), 0
    for _ in range(30):
        revision = store.swap_record("head", revision, b"value")
        restricted_cluster.post_request("kv/compaction", {"revision": revision})
    with pytest.raises(ConfigError, match="would fill etcd's quota"):
        for _ in range(10 + 7 + 1):
            revision = store.swap_record("head", revision, b"value")
    assert store.swap_record("head", revision, b"failure")


def test_simultaneous_logins_that_outlast_the_timeout_are_not_repeated(tmp_path, monkeypatch):
    original_urlopen, login_urls = urllib3.PoolManager.urlopen, []

    def count_logins(pool, method, url, **options):
        if url.endswith("auth/authenticate"):
            login_urls.append(url)
        return original_urlopen(pool, method, url, **options)

    with EtcdCluster(tmp_path, password="password", extra_arguments=["--bcrypt-cost=13"]) as cluster:
        monkeypatch.setattr(urllib3.PoolManager, "urlopen", count_logins)
        stores = [cluster.open_store(timeout_seconds=0.2) for _ in range(3)]
        with ThreadPoolExecutor(9) as pool:  # three threads for each client
            results = pool.map(lambda store: retry_until_available(lambda: store.list_records("")), stores * 3)
            assert list(results) == [{}] * 9
    assert len(login_urls) == 3


def test_store_survives_member_failures_and_reports_quorum_loss(tmp_path):
    with EtcdCluster(tmp_path, member_count=3) as cluster:
        store = cluster.open_store(timeout_seconds=1)
        for index in range(3):
            cluster.pause_member(index)
            retry_until_available(lambda index=index: write_value(store, b"%d" % index))
            cluster.resume_member(index)
        cluster.stop_member(0)
        retry_until_available(lambda: write_value(store, b"last"))
        cluster.stop_member(1)
        with pytest.raises(StoreUnavailableError):
            store.get_records(["head"])
        with pytest.raises(StoreUnavailableError):
            store.list_records("")
        cluster.start_member(0)
        assert retry_until_available(lambda: store.get_records(["head"]))["head"].value == b"last"


def test_tls_and_password_are_required_and_expired_tokens_are_renewed(tmp_path):
    with EtcdCluster(tmp_path, uses_tls=True, password="correct", extra_arguments=["--auth-token-ttl=1"]) as cluster:
        store = cluster.open_store()
        revision = store.swap_record("head", 0, b"first")
        first_token = store._token
        time.sleep(2.5)
        assert store.swap_record("head", revision, b"second") > revision
        assert store._token != first_token
        for options in [{"password": "wrong"}, {"username": None, "password": None}]:
            with pytest.raises(ConfigError, match="rejected the credentials"):
                cluster.open_store(**options).get_records(["head"])
        with pytest.raises(StoreUnavailableError, match="certificate verify failed"):
            cluster.open_store(ca_file=None).get_records(["head"])
        with pytest.raises(StoreUnavailableError):
            cluster.open_store(certificate_file=None, key_file=None).get_records(["head"])


@pytest.mark.parametrize(
    ("url", "options", "expected_message"),
    [
        ("http://localhost/job", {}, "must start with etcd://"),
        ("etcd://localhost:2379/", {}, "job name"),
        ("etcd://localhost:port/job", {}, "invalid endpoint"),
        ("etcd://localhost,/job", {}, "invalid endpoint"),
        ("etcd://user:hunter2@localhost/job", {}, "must not contain '@'"),
        ("etcd://localhost/job", {"ca_file": "ca.pem"}, "etcds://"),
        ("etcds://localhost/job", {"ca_file": "absent.pem"}, "absent.pem"),
        ("etcds://localhost/job", {"certificate_file": "absent.pem"}, "absent.pem"),
        ("etcds://localhost/job", {"key_file": "key.pem"}, "without a certificate_file"),
        ("etcd://localhost/job", {"username": "root"}, "set together"),
    ],
)
def test_invalid_settings_are_refused(url, options, expected_message):
    with pytest.raises(ConfigError, match=expected_message) as error_info:
        EtcdStore(url, **options)
    assert "hunter2" not in str(error_info.value)


def test_etcd_without_the_gateway_is_refused_with_the_setting_to_change(tmp_path):
    with EtcdCluster(tmp_path, extra_arguments=["--enable-grpc-gateway=false"]) as cluster:
        for options in ({}, {"username": "root", "password": "password"}):
            with pytest.raises(ConfigError, match="enable-grpc-gateway: true"):
                cluster.open_store(**options).swap_record("key", 0, b"")


def test_timeout_grows_with_the_latency_of_requests_and_returns(cluster):
    store = cluster.open_store("latency", timeout_seconds=1)
    retry_until_available(lambda: store.get_records(["key"]))
    with ThreadPoolExecutor(1) as executor:
        for delay_seconds in (0.4, 1.5):
            cluster.pause_member(0)
            future = executor.submit(store.get_records, ["key"])
            time.sleep(delay_seconds)
            cluster.resume_member(0)
            assert future.result() == {}
    while store._create_timeout().read_timeout > 1:
        store.get_records(["key"])


def test_token_from_before_a_restore_is_renewed(tmp_path):
    """etcd holds a request until its log has reached the token's index, which a restored member never does."""
    with EtcdCluster(tmp_path / "etcd", password="password") as cluster:
        cluster.pause_member(0)
        shutil.copytree(cluster.directory / "member0", tmp_path / "backup")
        cluster.resume_member(0)
        writer = cluster.open_store()
        for _ in range(50):
            write_value(writer, b"lost")
        store = cluster.open_store(timeout_seconds=0.2)
        assert retry_until_available(lambda: store.get_records(["head"]))
        cluster.stop_member(0)
        shutil.rmtree(cluster.directory / "member0")
        shutil.copytree(tmp_path / "backup", cluster.directory / "member0")
        cluster.start_member(0)
        cluster.wait_until_healthy()
        assert retry_until_available(lambda: store.get_records(["head"])) == {}
