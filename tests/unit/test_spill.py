"""Buffered bytes in files."""

import shutil
from types import SimpleNamespace

import psutil
import pytest

from kinetic.storage.spill import SpillFiles


@pytest.fixture(autouse=True)
def disk_usage(monkeypatch):
    usage = SimpleNamespace(total=1 << 30, free=1 << 30)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    return usage


def count_segments(directory):
    return sum(region.path.startswith(str(directory)) for region in psutil.Process().memory_maps(grouped=False))


def test_views_keep_their_bytes_and_free_their_segments(tmp_path):
    files = SpillFiles(tmp_path)
    values = [bytes([index]) * byte_count for index, byte_count in enumerate((1, 20 << 20, 20 << 20, 40 << 20, 3))]
    views = [files.spill_bytes(value) for value in values]
    assert views == values
    assert count_segments(tmp_path) == 4
    assert not list(tmp_path.iterdir())
    views.clear()
    assert count_segments(tmp_path) == 1


def test_last_quarter_of_the_disk_is_left_to_commits(tmp_path, disk_usage):
    files = SpillFiles(tmp_path)
    disk_usage.free = disk_usage.total // 4 + 4
    assert files.spill_bytes(b"data") == b"data"
    assert files.spill_bytes(b"more data") is None


def test_unwritable_directory_is_reported_and_tried_again(tmp_path):
    files = SpillFiles(tmp_path / "missing")
    assert files.spill_bytes(b"data") is None
    (tmp_path / "missing").mkdir()
    assert files.spill_bytes(b"data") == b"data"
