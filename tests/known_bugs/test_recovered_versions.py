"""A leader's disk brings a restored store forward, and has a version file that is newer than its commit record."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from kinetic.protocol.commit_history import ForkError
from kinetic.protocol.host import CopyRequest
from kinetic.protocol.records import CommitId, CommitRecord, StageState, get_commit_record_key
from kinetic.protocol.version_format import compute_checksum, encode_version
from kinetic.runtime.access import update_control
from kinetic.runtime.storage.commit_record_files import CommitRecordFiles
from kinetic.runtime.storage.disk import Disk
from kinetic.runtime.storage.embedded_store import open_embedded_store
from kinetic.runtime.storage.fork_check import reconcile_store
from tests.unit.test_commit_history import SNAPSHOT, add_commits

KEY = get_commit_record_key(0)


def write_version(disk, commit_id, parent, step):
    data = encode_version(StageState(step=step), {"weight": np.full(4, 7, np.float32)})
    request = CopyRequest(0, commit_id, compute_checksum(data), (), b"", parent.commit.id, (), parent.history)
    disk.write_version(request, data)
    return disk.get_version_path(0, commit_id)


def read_record(store):
    return msgspec.msgpack.decode(store.get_records([KEY])[KEY].value, type=CommitRecord)


def repair_store(directory, store, known):
    (files := CommitRecordFiles(directory)).save_commit_record(0, known)
    files.repair_store(store)
    return files


@pytest.fixture
def disk(tmp_path):
    return Disk(tmp_path, "a", "host", 1 << 20)


@pytest.fixture
def store(tmp_path):
    return open_embedded_store(tmp_path / "store")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 462: a version with one copy replaces the saved one")
def test_restored_record_still_names_the_acknowledged_version(tmp_path, disk, store):
    write_version(disk, CommitId(1, 6), SNAPSHOT, 1)
    repair_store(tmp_path, store, SNAPSHOT)
    assert SNAPSHOT.commit.id in [commit.id for commit in read_record(store).list_versions()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 463: the checksum is computed from the file")
def test_restored_record_does_not_adopt_a_damaged_version(tmp_path, disk, store):
    path = write_version(disk, CommitId(1, 6), SNAPSHOT, 1)
    path.write_bytes(data := path.read_bytes().replace(np.float32(7).tobytes(), np.float32(-7).tobytes(), 1))
    repair_store(tmp_path, store, SNAPSHOT)
    assert read_record(store).commit.sha256 != compute_checksum(data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 464: a former leader's record is used first")
def test_former_leader_continues_a_fork_from_its_newest_version(tmp_path, disk, store):
    stored, known = (add_commits(SNAPSHOT, 2, leader_id, 1) for leader_id in "ba")
    known = replace(known, commit=replace(known.commit, state=StageState(step=20)))
    newest = add_commits(known, 3, "c", 1)
    write_version(disk, CommitId(3, 1), known, 30)
    write_version(disk, CommitId(3, 2), newest, 40)
    store.swap_record(KEY, 0, msgspec.msgpack.encode(stored))
    terms = [term for item in (known, newest) for term in ForkError(0, item.history, stored.history).forked_terms]
    update_control(store, lambda old: replace(old, forked_terms=tuple(terms), resumed_terms={0: 2}))
    reconcile_store(disk, repair_store(tmp_path, store, known), store)  # as the launcher, and then as the worker
    assert read_record(store).commit.state.step >= 30
