"""The behaviour that both stores share."""

import secrets
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from kinetic.storage.embedded_store import open_embedded_store
from kinetic.storage.store import Record
from tests.etcd import EtcdCluster


@pytest.fixture(scope="module")
def etcd_cluster(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(params=["embedded", "etcd"])
def open_store(request, tmp_path):
    if request.param == "embedded":
        return lambda: open_embedded_store(tmp_path / "run" / "store")
    cluster, job_name = request.getfixturevalue("etcd_cluster"), secrets.token_hex(4)
    return lambda: cluster.open_store(job_name)


@pytest.fixture
def store(open_store):
    with closing(open_store()) as opened_store:
        yield opened_store


def test_new_store_is_empty(store):
    assert store.get_records(["job"]) == store.get_records([]) == store.list_records("") == {}


def test_swap_writes_only_at_the_expected_revision(store):
    assert store.swap_record("job", 1, b"absent") is None
    revisions = [0]
    for index in range(4):
        revisions.append(store.swap_record("job", revisions[-1], b"%d" % index))
        assert revisions[-1] > revisions[-2]
    for wrong_revision in [*revisions[:-1], revisions[-1] + 1]:
        assert store.swap_record("job", wrong_revision, b"wrong") is None
    assert store.get_records(["job", "absent"]) == {"job": Record(b"3", revisions[-1])}


@pytest.mark.parametrize("value", [b"", bytes(range(256)) * 1000], ids=["empty", "large"])
def test_value_survives_compaction_and_reopening(store, open_store, value):
    revision = store.swap_record("heads/0007", 0, value)
    store.compact_history()
    with closing(open_store()) as reopened_store:
        assert reopened_store.get_records(["heads/0007"]) == {"heads/0007": Record(value, revision)}


def test_list_matches_literal_prefixes(store):
    keys = ["slots", "slots/0007/0003", "slots/0007/0004", "slots/0008/0000", "slots0", "../é %2F*", "."]
    for key in keys:
        assert store.swap_record(key, 0, key.encode())
    for prefix in ["", "slots", "slots/", "slots/0007/", "..", "../é", "%", "absent"]:
        values = {key: record.value for key, record in store.list_records(prefix).items()}
        assert values == {key: key.encode() for key in keys if key.startswith(prefix)}


def test_get_accepts_more_keys_than_one_etcd_transaction(store):
    keys = [f"workers/{index:04x}" for index in range(300)]
    expected = {key: Record(b"value", store.swap_record(key, 0, b"value")) for key in keys[::13]}
    assert store.get_records(keys) == expected


def test_concurrent_increments_are_neither_lost_nor_repeated(store):
    def increment_counter(_):
        while True:
            record = store.get_records(["counter"]).get("counter", Record(b"0", 0))
            if store.swap_record("counter", record.revision, b"%d" % (int(record.value) + 1)) is not None:
                return int(record.value)

    with ThreadPoolExecutor(6) as executor:
        assert sorted(executor.map(increment_counter, range(120))) == list(range(120))
    assert store.get_records(["counter"])["counter"].value == b"120"
