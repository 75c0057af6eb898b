"""Which histories have forked, and what a disk does about it."""

import errno

import msgspec
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.protocol.commit_history import (
    HISTORY_TERMS_MAX,
    ForkError,
    extend_history,
    find_common_id,
    get_history,
    has_forked,
)
from kinetic.protocol.host import CopyRequest
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.records import Commit, CommitId, CommitRecord, Member, StageState, get_commit_record_key
from kinetic.protocol.rollback import create_restored_record, get_position
from kinetic.runtime.access import update_control
from kinetic.runtime.storage.commit_record_files import CommitRecordFiles
from kinetic.runtime.storage.disk import Disk
from kinetic.runtime.storage.embedded_store import open_embedded_store
from kinetic.runtime.storage.pruning import prune_versions

EMPTY_RECORD = CommitRecord(1, Member("a", "a", "a", 0))


def add_commits(record, term, leader_id, count):
    record, (last_term, number) = (
        replace(record, term=term, leader=Member(leader_id, "", "", 0)),
        get_position(record)[0],
    )
    for offset in range(1, count + 1):
        commit_id = CommitId(term, offset + number * (last_term == term))
        history = extend_history(record, commit_id, 0.0)
        record = replace(record, commit=Commit(commit_id, "", (), StageState()), history=history)
    return record


SNAPSHOT = add_commits(EMPTY_RECORD, 1, "a", 5)
LEGACY_SNAPSHOT = replace(SNAPSHOT, history=())


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (None, SNAPSHOT, False),
        (SNAPSHOT, add_commits(SNAPSHOT, 1, "a", 1), False),
        (SNAPSHOT, add_commits(SNAPSHOT, 4, "b", 1), False),
        (LEGACY_SNAPSHOT, add_commits(LEGACY_SNAPSHOT, 2, "b", 1), False),
        (SNAPSHOT, add_commits(LEGACY_SNAPSHOT, 2, "b", 1), False),
        (add_commits(SNAPSHOT, 1, "a", 1), add_commits(SNAPSHOT, 2, "b", 1), True),
        (add_commits(SNAPSHOT, 2, "c", 1), add_commits(SNAPSHOT, 2, "b", 9), True),
        (add_commits(LEGACY_SNAPSHOT, 3, "b", 1), add_commits(LEGACY_SNAPSHOT, 2, "b", 9), True),
        (SNAPSHOT, add_commits(EMPTY_RECORD, 2, "b", 1), True),
    ],
)
def test_histories_fork_only_if_each_lacks_a_commit_of_the_other(first, second, expected):
    assert has_forked(get_history(first), get_history(second)) == expected
    assert has_forked(get_history(second), get_history(first)) == expected


@pytest.mark.parametrize("term", [1, 2])
def test_unconfirmed_commit_of_a_fenced_leader_is_no_fork_until_it_is_claimed(term):
    restored = create_restored_record(None, add_commits(SNAPSHOT, term, "a", 1), is_commit_unconfirmed=True)
    history = add_commits(SNAPSHOT, 3, "b", 2).history
    assert not has_forked(get_history(restored), history)
    assert has_forked(get_history(replace(restored, term=restored.term + 1)), history)


def test_history_is_bounded_and_accepts_older_ones():
    record = SNAPSHOT
    for term in range(2, 3 * HISTORY_TERMS_MAX):
        record = add_commits(record, term, "b", 1)
        assert not has_forked(SNAPSHOT.history, record.history)
    assert len(record.history) == HISTORY_TERMS_MAX


@pytest.mark.xfail(strict=True, reason="bug 293: a history has only the newest HISTORY_TERMS_MAX terms")
def test_fork_is_detected_after_any_number_of_terms():
    record = SNAPSHOT
    for term in range(2, 2 + HISTORY_TERMS_MAX):
        record = add_commits(record, term, "b", 1)
    assert has_forked(add_commits(SNAPSHOT, 1, "a", 1).history, record.history)


def write_next_version(disk, record, confirmed_id=None):
    term, number = record.commit.id
    request = CopyRequest(
        0, CommitId(term, number + 1), "", (), b"", confirmed_id or record.commit.id, (), record.history
    )
    disk.write_version(request, b"data")


def test_restarted_disk_deletes_no_file_for_another_branch_of_the_same_term(tmp_path):
    write_next_version(Disk(tmp_path, "worker", "host", 1 << 20), add_commits(SNAPSHOT, 2, "b", 3))
    disk, store = Disk(tmp_path, "worker", "host", 1 << 20), open_embedded_store(tmp_path / "store")
    other_record, calls = add_commits(SNAPSHOT, 2, "c", 9), []
    with pytest.raises(OSError, match="the leader's history lacks"):
        write_next_version(disk, other_record)
    store.swap_record(get_commit_record_key(0), 0, msgspec.msgpack.encode(other_record))
    prune_versions(disk, store, 0, lambda: calls.append(None))
    assert calls
    assert disk.list_version_ids() == [(0, CommitId(2, 4))]


def test_full_disk_deletes_an_abandoned_version_to_write_its_history(tmp_path, monkeypatch):
    disk = Disk(tmp_path, "worker", "host", 1 << 20)
    write_next_version(disk, SNAPSHOT)

    def write_unless_full(path, data):
        if disk.list_version_ids():
            raise OSError(errno.ENOSPC, "No space left on device")
        path.write_bytes(data)

    monkeypatch.setattr("kinetic.runtime.storage.disk.write_file", write_unless_full)
    write_next_version(disk, add_commits(SNAPSHOT, 2, "b", 1), confirmed_id=SNAPSHOT.commit.id)
    assert disk.list_version_ids() == [(0, CommitId(2, 2))]


@pytest.mark.parametrize(
    ("other", "expected"),
    [
        (add_commits(SNAPSHOT, 1, "a", 2), (1, 5)),
        (add_commits(SNAPSHOT, 2, "c", 3), (1, 5)),
        (add_commits(EMPTY_RECORD, 1, "c", 9), (0, 0)),
    ],
)
def test_common_id_is_the_last_commit_of_both_branches(other, expected):
    history = add_commits(SNAPSHOT, 2, "b", 2).history
    assert find_common_id(history, other.history) == find_common_id(other.history, history) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 449: each stage selects its branch alone")
def test_first_stage_takes_no_branch_that_a_later_stage_has_lost(tmp_path):
    def create_branch(leader_id, step):
        record, batch_ids = add_commits(SNAPSHOT, 2, leader_id, 1), encode_ids(BitMap(range(step)))
        state = StageState(step=step, applied=batch_ids, complete=batch_ids)
        return replace(record, commit=replace(record.commit, state=state))

    store, files = open_embedded_store(tmp_path / "store"), CommitRecordFiles(tmp_path)
    stored, known, key = create_branch("b", 10), create_branch("c", 20), get_commit_record_key(0)
    for stage in (0, 1):
        store.swap_record(get_commit_record_key(stage), 0, msgspec.msgpack.encode(stored))
    forked_terms = ForkError(0, known.history, stored.history).forked_terms
    update_control(store, lambda old: replace(old, forked_terms=forked_terms, resumed_terms={0: 2, 1: 2}))
    files.save_commit_record(0, known)
    files.repair_store(store)
    record = msgspec.msgpack.decode(store.get_records([key])[key].value, type=CommitRecord)
    assert decode_ids(record.commit.state.complete) <= decode_ids(stored.commit.state.applied)
