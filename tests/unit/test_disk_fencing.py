"""A disk refuses the versions of a leader that has continued from an old or an empty store."""

import os
import shutil

import pytest

from kinetic.protocol.host import CopyRequest
from kinetic.protocol.records import FORMAT_VERSION, CommitId, Roster
from kinetic.protocol.version_format import compute_checksum
from kinetic.storage.disk import Disk, Identity, read_identity
from kinetic.storage.files import open_directory


def open_disk(directory):
    return Disk(directory, "worker", "host", 1 << 20)


def write_version(disk, commit_id, confirmed_id, data=b"saved"):
    confirmed = confirmed_id and CommitId(*confirmed_id)
    disk.write_version(CopyRequest(0, CommitId(*commit_id), compute_checksum(data), (), data, confirmed, ()), data)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_version_file_is_never_replaced_by_another_version(tmp_path):
    disk = open_disk(tmp_path)
    for _ in range(2):  # A leader repeats a request whose reply was lost.
        write_version(disk, (1, 1), None)
    expected = read_files(tmp_path)
    with pytest.raises(FileExistsError):
        write_version(disk, (1, 1), None, b"other")
    assert read_files(tmp_path) == expected


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("confirmed_id", [None, (1, 2)])
def test_commit_that_drops_an_acknowledged_version_is_refused(tmp_path, confirmed_id, is_reopened):
    disk = open_disk(tmp_path)
    write_version(disk, (1, 4), (1, 3))
    write_version(disk, (1, 3), (1, 2))  # a late copy
    disk, expected = open_disk(tmp_path) if is_reopened else disk, read_files(tmp_path)
    with pytest.raises(OSError, match="the later commit 1-3 of stage 0 was acknowledged"):
        write_version(disk, (2, 1), confirmed_id)
    assert read_files(tmp_path) == expected
    write_version(disk, (2, 1), (1, 3))


def test_disk_follows_its_directory_and_leaves_the_replacement_unchanged(tmp_path):
    (tmp_path / "data").mkdir()
    with open_directory(tmp_path / "data") as directory:
        disk = open_disk(directory)
        (tmp_path / "data").rename(tmp_path / "moved")
        (tmp_path / "data").mkdir()
        write_version(disk, (1, 1), None)
    assert not read_files(tmp_path / "data")
    assert open_disk(tmp_path / "moved").get_version_path(0, CommitId(1, 1)).read_bytes() == b"saved"


def test_directory_that_is_emptied_under_its_worker_regains_its_identity(tmp_path):
    disk, identity = open_disk(tmp_path), Identity(FORMAT_VERSION, "run", "worker")
    disk.save_identity(identity)
    (tmp_path / "identity.json").unlink()
    shutil.rmtree(tmp_path / "versions")
    write_version(disk, (1, 1), None)
    assert read_identity(tmp_path) == identity


def test_epoch_and_roster_are_synced_with_their_directory(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    open_disk(tmp_path).create_report(20_000)
    assert {item.stat().st_ino for item in (tmp_path / "roster", tmp_path)} <= synced_inodes


def test_fenced_disk_refuses_earlier_terms_and_rosters_after_a_restart(tmp_path):
    disk, roster = open_disk(tmp_path), Roster(0, 1, {"worker": "host"})
    write_version(disk, (1, 1), None)
    disk.write_roster(roster)
    assert disk.create_report(20_000).epoch == 0
    disk, expected = open_disk(tmp_path), read_files(tmp_path)
    with pytest.raises(OSError, match="a recovery has ended the terms below 20000"):
        write_version(disk, (1, 2), (1, 1))
    with pytest.raises(OSError, match="a recovery has set 20000"):
        disk.write_roster(Roster(0, 2))
    assert read_files(tmp_path) == expected
    report = disk.create_report(10_000)
    assert (report.epoch, report.roster, report.file_ids) == (20_000, roster, [(0, (1, 1))])


def test_write_that_a_fence_overtakes_is_not_acknowledged(tmp_path):
    disk, request = open_disk(tmp_path), CopyRequest(0, CommitId(1, 1), "", (), b"", None, ())
    path = disk.prepare_version(request)
    assert disk.create_report(20_000).file_ids == []
    with pytest.raises(OSError, match="a recovery has ended"):
        disk.publish_version(request, path.touch)


def test_block_is_durable_before_its_file_is_published(tmp_path):
    disk, request = open_disk(tmp_path), CopyRequest(0, CommitId(1, 1), "", (), b"block", None, ())
    disk.prepare_version(request)
    segments = []
    disk.publish_version(request, lambda: segments.append(disk.read_segment("")[1]))
    assert segments[0].endswith(b"block")


def test_damaged_roster_is_reported_until_a_new_one_is_written(tmp_path):
    open_disk(tmp_path).write_roster(Roster(0, 1))
    (tmp_path / "roster").write_bytes(b"damaged")
    assert open_disk(tmp_path).create_report(20_000).is_damaged
    disk = open_disk(tmp_path)
    assert disk.create_report(0).is_damaged
    disk.write_roster(Roster(20_000, 0))
    assert not open_disk(tmp_path).create_report(0).is_damaged
