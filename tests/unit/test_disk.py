import errno
import os
import shutil

import pytest

from kinetic.errors import ConfigError
from kinetic.protocol.host import CopyRequest
from kinetic.protocol.records import CommitId
from kinetic.storage.disk import Disk, load_identity, split_segment, write_identity


def open_disk(directory, record_bytes=1 << 20):
    return Disk(directory, "worker", "host", record_bytes)


def write_version(disk, number, *, term=1, stage=0, confirmed=None, pins=(), sources=()):
    """Write a version file and a block that both hold `number`."""
    data = b"%0100d" % number
    disk.write_version(CopyRequest(stage, CommitId(term, number), "", sources, data, confirmed, tuple(pins)), data)


def read_version(disk, number, *, term=1, stage=0):
    path = disk.get_version_path(stage, CommitId(term, number))
    return int(path.read_bytes()) if path.exists() else None


def read_blocks(disk):
    numbers, (name, data) = [], disk.read_segment("")
    while name:
        numbers += map(int, split_segment(data))
        name, data = disk.read_segment(name)
    return numbers


def test_hard_link_backup_is_never_modified(tmp_path):
    disk = open_disk(tmp_path / "live")
    for number in range(1, 4):
        write_version(disk, number)
    shutil.copytree(tmp_path / "live", tmp_path / "backup", copy_function=os.link)
    expected = {path: path.read_bytes() for path in (tmp_path / "backup").rglob("*") if path.is_file()}
    disk.write_version(CopyRequest(0, CommitId(1, 3), "", ("source",), b"", None, ()), b"the same id again")
    for number in range(4, 12):
        write_version(disk, number, confirmed=CommitId(1, number - 1))
    assert {path: path.read_bytes() for path in expected} == expected
    assert (read_blocks(disk), read_blocks(open_disk(tmp_path / "backup"))) == (list(range(1, 12)), [1, 2, 3])


def test_segment_of_format_version_1_is_read(tmp_path):
    (tmp_path / "records").mkdir()
    (tmp_path / "records/0000000000.log").write_bytes(b"kinetic records 1\n\x01\0\0\x007")
    disk = open_disk(tmp_path)
    write_version(disk, 8)
    assert read_blocks(disk) == [7, 8]


def test_versions_and_blocks_survive_reopening(tmp_path):
    write_version(open_disk(tmp_path), 1)
    disk = open_disk(tmp_path)
    write_version(disk, 2, stage=5)
    assert [read_version(disk, 1), read_version(disk, 2, stage=5), read_version(disk, 2)] == [1, 2, None]
    assert read_blocks(disk) == [1, 2]


def test_write_is_acknowledged_only_after_its_files_and_directories_are_synced(tmp_path, monkeypatch):
    synced_inodes = set()
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    disk = open_disk(tmp_path)
    write_version(disk, 1)
    assert {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))} <= synced_inodes
    synced_inodes.clear()
    write_version(disk, 2)
    assert next(tmp_path.glob("records/*")).stat().st_ino in synced_inodes


@pytest.mark.parametrize(("small_version_bytes", "oldest_kept"), [(0, 24), (2 << 20, 8)])
def test_only_unpinned_versions_before_the_confirmed_one_are_deleted(
    tmp_path, monkeypatch, small_version_bytes, oldest_kept
):
    monkeypatch.setattr("kinetic.storage.disk.SMALL_VERSION_BYTES", small_version_bytes)
    disk = open_disk(tmp_path)
    write_version(disk, 1, stage=1)
    for number in range(1, 31):
        write_version(disk, number)
    disk = open_disk(tmp_path)
    write_version(disk, 1, term=2, confirmed=CommitId(1, 25), pins=[CommitId(1, 3)], sources=("source",))
    kept = {number for number in range(1, 31) if read_version(disk, number)}
    assert kept == {3, *range(oldest_kept, 31)}
    assert read_version(disk, 1, term=2) == read_version(disk, 1, stage=1) == 1


def test_late_write_of_a_fenced_leader_deletes_nothing_newer(tmp_path):
    disk = open_disk(tmp_path)
    write_version(disk, 1, term=2)
    for number in range(1, 20):
        write_version(disk, number, confirmed=CommitId(1, number - 1))
    assert read_version(disk, 1, term=2) == 1


def test_record_retention_is_bounded_and_keeps_the_newest_blocks(tmp_path):
    disk = open_disk(tmp_path, record_bytes=4000)
    for number in range(1, 151):
        write_version(disk, number, confirmed=CommitId(1, number - 1))
    numbers = read_blocks(disk)
    assert numbers == list(range(numbers[0], 151))
    assert 4000 <= sum(path.stat().st_size for path in tmp_path.glob("records/*")) <= 1.5 * 4000


@pytest.mark.parametrize("tail", [b"\x64", b"\x64\0\0\0partial", b"\0" * 64])
def test_files_that_a_crash_left_incomplete_are_ignored(tmp_path, tail):
    write_version(open_disk(tmp_path), 1)
    with next(tmp_path.glob("records/*")).open("ab") as segment:
        segment.write(tail)
    partial_path = tmp_path / "versions/0000/1-2.safetensors.partial"
    partial_path.write_bytes(b"0")
    disk = open_disk(tmp_path)
    write_version(disk, 3)
    assert read_blocks(disk) == [1, 3]
    assert read_version(disk, 2) is None and not partial_path.exists()


@pytest.mark.parametrize("function_name", ["fsync", "fdatasync"])
def test_full_disk_is_reported_and_later_writes_succeed(tmp_path, monkeypatch, function_name):
    def raise_disk_full(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    disk = open_disk(tmp_path)
    write_version(disk, 1)
    with monkeypatch.context() as patch:
        patch.setattr(os, function_name, raise_disk_full)
        with pytest.raises(OSError, match="No space left"):
            write_version(disk, 2)
    assert not list(tmp_path.rglob("*.partial"))
    write_version(disk, 3)
    assert (read_version(disk, 1), read_version(disk, 3)) == (1, 3)
    assert {1, 3} <= set(read_blocks(disk))


def test_identity_is_stable_and_belongs_to_one_run(tmp_path):
    identity = load_identity(tmp_path, "first")
    write_identity(tmp_path, identity)
    assert load_identity(tmp_path, "first") == identity
    with pytest.raises(ConfigError, match="holds state of run first"):
        load_identity(tmp_path, "second")
    (tmp_path / "identity.json").write_text("{")
    assert load_identity(tmp_path, "first") == identity
    (tmp_path / "versions" / "identity.json").write_bytes(b'{"run_id": "\xff"}')
    with pytest.raises(ConfigError, match=r"identity\.json is damaged"):
        load_identity(tmp_path, "first")
    (tmp_path / "versions" / "identity.json").unlink()
    with pytest.raises(ConfigError, match=r"identity\.json is damaged"):
        load_identity(tmp_path, "first")
