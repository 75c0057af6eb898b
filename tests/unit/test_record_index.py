"""A disk's index of its step record blocks, which decides what a repair sends and accepts."""

import os
from random import Random

from kinetic.protocol.records import FORMAT_VERSION, CommitId, RecordBlock, StageState
from kinetic.protocol.version_format import encode_block
from kinetic.storage.commit_id_set import CommitIdSet
from kinetic.storage.disk import Disk
from kinetic.storage.record_index import RecordIndex
from tests.cluster.support import corrupt_file


def create_blocks(numbers, stage=0, term=1):
    state = StageState(applied=os.urandom(200))
    return [encode_block(RecordBlock(stage, CommitId(term, number), None, state, [], 8, 8)) for number in numbers]


def create_ids(numbers, term=1):
    return CommitIdSet(CommitId(term, number) for number in numbers)


def create_index(directory, record_bytes=1 << 20):
    disk = Disk(directory, "worker", "host", record_bytes)
    return disk, RecordIndex(disk)


def test_repair_adds_only_missing_blocks_and_keeps_their_format_version(tmp_path):
    disk, index = create_index(tmp_path)
    disk.append_blocks(create_blocks([3]) + create_blocks([1], stage=1))
    assert index.select_missing_ids(0, create_ids([1, 2, 3])) == create_ids([1, 2])
    blocks = create_blocks([1, 2, 3])
    for _ in range(2):
        index.add_blocks(0, 2, blocks)
    disk.append_blocks(create_blocks([4]))
    assert index.read_ids() == {0: create_ids([1, 2, 3, 4]), 1: create_ids([1])}
    assert index.read_blocks(0, create_ids([1, 2, 4])) == (2, blocks[:2], create_ids([4]))
    assert index.read_blocks(0, create_ids([4]))[0] == FORMAT_VERSION
    assert len(index.read_blocks(0, create_ids([3]))[1]) == 1


def test_damaged_and_deleted_blocks_are_missing_again(tmp_path):
    disk, index = create_index(tmp_path)
    disk.append_blocks(create_blocks([1, 2, 3]))
    assert not index.select_missing_ids(0, create_ids([1, 2, 3]))
    log_id, (path,) = index.log_id, disk.list_segments()
    (copy_path := path.with_suffix(".copy")).write_bytes(path.read_bytes())
    corrupt_file(copy_path)
    copy_path.replace(path)
    assert index.select_missing_ids(0, create_ids([1, 2, 3])) == create_ids([2]) and index.log_id != log_id
    path.unlink()
    assert index.select_missing_ids(0, create_ids([1, 2, 3])) == create_ids([1, 2, 3])


def test_full_log_does_not_ask_for_the_blocks_that_it_has_displaced(tmp_path):
    disk, index = create_index(tmp_path, record_bytes=4096)
    for number in range(1, 60):
        disk.append_blocks(create_blocks([number]))
        assert not index.select_missing_ids(0, create_ids(range(1, number + 1)))
    assert CommitId(1, 1) not in index.read_ids()[0]
    for item in (index, create_index(tmp_path, record_bytes=4096)[1]):
        assert item.select_missing_ids(0, create_ids(range(1, 62))) == create_ids([60, 61])


def test_blocks_differ_if_only_the_high_halves_of_their_terms_do(tmp_path):
    """Bug 1360."""
    (disk, index), term = create_index(tmp_path), 2**62 + 1
    disk.append_blocks(create_blocks([1, 2]))
    assert index.select_missing_ids(0, ids := create_ids([1, 2], term)) == ids
    index.add_blocks(0, FORMAT_VERSION, blocks := create_blocks([1, 2], term=term))
    assert list(index.read_ids()[0]) == [(1, 1), (1, 2), (term, 1), (term, 2)]
    assert index.read_blocks(0, ids) == (FORMAT_VERSION, blocks, CommitIdSet())


def test_commit_id_set_agrees_with_a_builtin_set():
    random = Random(0)
    all_ids = [CommitId(high << 32 | low, number) for high in (0, 1, 2**30) for low in (0, 7) for number in (0, 1, 9)]
    for _ in range(200):
        first, second = (set(random.sample(all_ids, random.randint(1, 8))) for _ in range(2))
        ids, other_ids = CommitIdSet.deserialize(CommitIdSet(first).serialize()), CommitIdSet(second)
        assert (ids - other_ids, ids & other_ids) == (CommitIdSet(first - second), CommitIdSet(first & second))
        assert (ids.get_minimum(), ids.get_maximum()) == (min(first), max(first))
        assert list(ids.select_from(min(second))) == sorted(item for item in first if item >= min(second))
        ids.copy().update(other_ids)
        assert [item for item in all_ids if item in ids] == sorted(first)
        ids.update(other_ids)
        assert list(ids) == sorted(first | second)
