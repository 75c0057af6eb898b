import errno
import itertools
import os
import shutil
import sys

import pytest

from kinetic.errors import StoreUnavailableError
from kinetic.storage import embedded_store
from kinetic.storage.embedded_store import open_embedded_store
from kinetic.storage.store import Record


def run_interrupted(operation, line_index, interruption):
    """Run `interruption` before the `line_index`-th executed line of the store, as if the caller were stopped there.

    Return the result of `operation` and whether that line was reached.
    """
    line_counter = itertools.count()

    def trace_line(frame, event, _):
        if frame.f_code.co_filename != embedded_store.__file__:
            return None
        if event == "line" and next(line_counter) == line_index:
            interruption()
        return trace_line

    previous_trace = sys.gettrace()
    sys.settrace(trace_line)
    try:
        result = operation()
    finally:
        sys.settrace(previous_trace)
    return result, next(line_counter) > line_index


def append_values(store, values):
    for value in values:
        record = store.get_records(["head"]).get("head", Record(b"", 0))
        assert store.swap_record("head", record.revision, record.value + value) == record.revision + 1


@pytest.mark.parametrize("initial_count", [0, 1, 3])
@pytest.mark.parametrize("concurrent_count", [1, 3])
def test_writer_stopped_at_any_line_blocks_nobody_and_reports_the_true_outcome(
    tmp_path, initial_count, concurrent_count
):
    outcomes = set()
    for line_index in itertools.count():
        store = open_embedded_store(tmp_path / str(line_index))
        append_values(store, [b"i"] * initial_count)
        revision, was_interrupted = run_interrupted(
            lambda store=store: store.swap_record("head", initial_count, b"i" * initial_count + b"W"),
            line_index,
            lambda store=store: append_values(store, [b"r"] * concurrent_count),
        )
        if not was_interrupted:
            break
        expected_value = b"i" * initial_count + (b"" if revision is None else b"W") + b"r" * concurrent_count
        assert store.list_records("") == {"head": Record(expected_value, len(expected_value))}
        assert len([path for path in (tmp_path / str(line_index)).rglob("*") if path.is_file()]) == 1
        outcomes.add(revision)
    assert outcomes == {None, initial_count + 1}


def test_reader_stopped_at_any_line_returns_a_written_record(tmp_path):
    store = open_embedded_store(tmp_path)
    append_values(store, [b"x"])
    for line_index in itertools.count():
        records, was_interrupted = run_interrupted(
            lambda: store.get_records(["head"]), line_index, lambda: append_values(store, [b"x", b"x"])
        )
        assert records["head"].revision >= 1 + 2 * line_index
        assert records["head"].value == b"x" * records["head"].revision
        if not was_interrupted:
            break


@pytest.mark.parametrize("initial_count", [0, 1])
def test_reader_syncs_a_revision_that_its_writer_did_not_sync(tmp_path, monkeypatch, initial_count):
    store = open_embedded_store(tmp_path)
    append_values(store, [b"x"] * initial_count)
    with monkeypatch.context() as patch:
        patch.setattr(embedded_store, "_sync_publication", lambda *_: sys.exit())
        with pytest.raises(SystemExit):
            store.swap_record("head", initial_count, b"new")
    synced_directories = []
    monkeypatch.setattr(embedded_store, "sync_directory", synced_directories.append)
    assert store.get_records(["head"])["head"].value == b"new"
    assert [directory.name for directory in synced_directories] == ["key-head" if initial_count else "v1"]


def test_full_disk_raises_and_keeps_the_previous_record(tmp_path, monkeypatch):
    def raise_disk_full(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    store = open_embedded_store(tmp_path)
    append_values(store, [b"a"])
    monkeypatch.setattr(os, "fsync", raise_disk_full)
    for key, revision in [("head", 1), ("new", 0)]:
        with pytest.raises(StoreUnavailableError, match="No space left"):
            store.swap_record(key, revision, b"b")
    assert store.list_records("") == {"head": Record(b"a", 1)}
    assert [path.name for path in tmp_path.rglob("*") if path.is_file()] == ["1"]


def test_deleted_store_is_unavailable_and_not_empty(tmp_path):
    store = open_embedded_store(tmp_path / "store")
    shutil.rmtree(tmp_path / "store")
    with pytest.raises(StoreUnavailableError):
        store.get_records(["job"])
