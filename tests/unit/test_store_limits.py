"""What a job stores stays within etcd's limits, and etcd's permanent refusals are not taken for outages."""

import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import msgspec
import pytest
import urllib3
from pyroaring import BitMap

from kinetic.errors import ConfigError, StoreUnavailableError
from kinetic.job import checkpoints
from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.records import Commit, CommitId, StageState
from kinetic.storage import etcd_store
from kinetic.storage.embedded_store import open_embedded_store
from tests.etcd import EtcdCluster


@pytest.fixture
def etcd(tmp_path):
    with EtcdCluster(tmp_path / "etcd", extra_arguments=[f"--quota-backend-bytes={4 << 20}"]) as cluster:
        yield cluster


def create_pin(request, cut):
    ids = encode_ids(BitMap(range(cut)))
    state = StageState(1, cut, 2 * cut, cut, ids, ids, pinned_cut=cut, checkpoint_request=request)
    return Commit(CommitId(1, request), "0" * 64, ("0" * 12,) * 18, state)


def test_store_keeps_only_the_newest_checkpoint_records(tmp_path):
    run = SimpleNamespace(store=open_embedded_store(tmp_path))
    for request in range(1, 71):
        checkpoints._record_manifest(run, {0: create_pin(request, 8 * request)})
    records = run.store.list_records("checkpoints/").values()
    numbers = sorted(msgspec.msgpack.decode(record.value, type=list[Commit])[0].id.number for record in records)
    assert numbers == list(range(39, 71))


@pytest.mark.parametrize("cut", [2**20 - 1, 2**31 - 1])
def test_etcd_accepts_the_checkpoint_record_of_the_largest_job(etcd, cut):
    run = SimpleNamespace(store=etcd.open_store())
    checkpoints._record_manifest(run, dict.fromkeys(range(1024), create_pin(1, cut)))
    (record,) = run.store.list_records("checkpoints/").values()
    assert len(record.value) < 1 << 20


def test_history_of_large_values_is_bounded_in_bytes(etcd, monkeypatch):
    monkeypatch.setattr(etcd_store, "RETAINED_BYTES", 50_000, raising=False)
    monkeypatch.setattr(etcd_store, "COMPACTION_INTERVAL_REVISIONS", 7)
    store, revision = etcd.open_store(), 0
    for _ in range(30):
        revision = store.swap_record("head", revision, bytes(10_000))
    request = {"key": b64encode(b"/kinetic/v1/job/head").decode(), "revision": revision - 5 - 7 - 1}
    with pytest.raises(RuntimeError, match="compacted"):
        etcd.post_request("kv/range", request)


@pytest.mark.parametrize("byte_count", [1_700_000, 3_000_000])
def test_oversized_request_is_a_permanent_error(etcd, byte_count):
    with pytest.raises(ConfigError, match="--max-request-bytes"):
        etcd.open_store().swap_record("head", 0, bytes(byte_count))


def test_full_quota_is_a_permanent_error_that_names_the_remedy(etcd):
    store, revision = etcd.open_store(), 0
    with pytest.raises(ConfigError, match="alarm disarm"):
        for _ in range(1000):
            revision = store.swap_record("head", revision, bytes(1 << 20))
    assert store.get_records(["head"])["head"].revision >= revision


@pytest.mark.parametrize("latency_seconds", [1.2, 6])
def test_timeout_follows_a_jump_of_the_latency(monkeypatch, latency_seconds):
    server = SimpleNamespace(now=0.0, latency_seconds=0.001)

    def send_request(pool, method, url, *, timeout, **options):
        server.now += min(server.latency_seconds, timeout.read_timeout)
        if server.latency_seconds > timeout.read_timeout:
            raise urllib3.exceptions.ReadTimeoutError(None, url, "Read timed out.")
        return urllib3.HTTPResponse(b'{"header": {"revision": 2}, "succeeded": true, "responses": []}', status=200)

    monkeypatch.setattr(urllib3.PoolManager, "urlopen", send_request)
    monkeypatch.setattr(etcd_store, "time", SimpleNamespace(monotonic=lambda: server.now))
    store, new_store = (etcd_store.EtcdStore("etcd://127.0.0.1:1/job") for _ in range(2))
    assert store.swap_record("head", 0, b"") == 2
    server.latency_seconds = latency_seconds
    for timeout_seconds in (1, 2, 4):
        if timeout_seconds < latency_seconds:
            with pytest.raises(StoreUnavailableError):
                store.swap_record("head", 0, b"")
    assert store.swap_record("head", 0, b"") == 2
    assert new_store.get_records(["head"]) == {}
    assert new_store.swap_record("head", 0, b"") == 2


def test_write_that_is_slower_than_every_read_succeeds_at_its_first_attempt(tmp_path):
    """An idle etcd syncs its disk only for writes."""
    with EtcdCluster(tmp_path) as cluster, ThreadPoolExecutor(1) as executor:
        store, revision = cluster.open_store(timeout_seconds=1), 0
        for _ in range(2):
            while not store._has_latency or store._create_timeout().read_timeout > 1:
                with suppress(StoreUnavailableError):
                    store.get_records(["key"])
            cluster.pause_member(0)
            future = executor.submit(store.swap_record, "key", revision, b"value")
            time.sleep(1.5)
            cluster.resume_member(0)
            revision = future.result()
            assert revision
