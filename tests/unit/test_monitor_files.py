"""The monitor's log, its TensorBoard events and the retention of periodic checkpoints."""

import os
import resource
import shutil
import subprocess
import sys
from contextlib import ExitStack
from itertools import pairwise
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from kinetic.errors import ConfigError
from kinetic.monitor.outputs import log
from kinetic.monitor.outputs.dashboard import Curve
from kinetic.monitor.outputs.publisher import Publisher
from kinetic.monitor.outputs.tensorboard import EventFile
from kinetic.monitor.status.meters import RateMeter
from kinetic.storage.files import lock_directory
from kinetic.training import retention


def create_entry(saved_microbatches, run_id="run"):
    return log.Entry(
        format_version=1,
        run_id=run_id,
        time=2 * saved_microbatches,
        type="training",
        saved_microbatches=saved_microbatches,
    )


def create_checkpoint(directory, run_id="run"):
    path = retention.choose_checkpoint_path(directory)
    path.mkdir()
    for name in ("manifest.json", "model.safetensors"):
        (path / name).write_text(name)
    if run_id:
        retention.mark_checkpoint(path, run_id)
    return path


def test_reader_returns_each_entry_once_across_rotations(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "_LOG_BYTES_MAX", 300)
    path = tmp_path / log.LOG_NAME
    reader, entries = log.LogReader(path, "run"), []
    assert reader.read_new_entries() == []
    for count in range(40):
        log.append_entries(path, [create_entry(count)])
        entries += reader.read_new_entries()
    assert [entry.saved_microbatches for entry in entries] == list(range(40))


def test_rotation_keeps_the_whole_curve_in_bounded_files(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "_LOG_BYTES_MAX", 3000)
    monkeypatch.setattr(log, "_HISTORY_INTERVAL_COUNT", 20)
    path = tmp_path / log.LOG_NAME
    event = replace(create_entry(3), type="transition", message="Run stopped")
    for count in range(2000):
        log.append_entries(path, [create_entry(count), *([event] if count == 3 else [])])
    entries = log.LogReader(path, "run").read_new_entries()
    counts = [entry.saved_microbatches for entry in entries if entry.type == "training"]
    assert (counts[0], counts[-1]) == (0, 1999) and event in entries
    assert all(0 < later - earlier <= 2 * 2000 / 20 for earlier, later in pairwise(counts))
    assert sum(file.stat().st_size for file in tmp_path.iterdir()) < 3 * 3100


@pytest.mark.parametrize("period_seconds", [1, 7, 120])
def test_rate_is_steady_for_any_commit_period_and_zero_in_a_stall(period_seconds):
    meter = RateMeter()
    rates = [meter.measure_rate(now, 10 * (min(now, 840) // period_seconds * period_seconds)) for now in range(1200)]
    assert rates[0] is None
    assert set(rates[2 * period_seconds : 840]) == {10}
    assert set(rates[841 + max(5, 2 * period_seconds) :]) == {0}
    assert meter.measure_rate(1200, 0) is None  # a rollback


def test_short_observation_reports_no_rate_until_it_has_seen_a_whole_interval():
    meter = RateMeter()
    rates = [meter.measure_rate(index / 10, 100 * ((index + 19) // 20)) for index in range(30)]
    assert rates == [None] * 21 + [50] * 9


def test_reader_skips_damaged_lines_and_other_runs(tmp_path):
    path = tmp_path / log.LOG_NAME
    path.write_bytes(b'{"format_ver\xff\n')
    log.append_entries(path, [create_entry(1, "other"), create_entry(2)])
    assert log.LogReader(path, "run").read_new_entries() == [create_entry(2)]


def test_curve_stays_bounded_and_evenly_spaced():
    curve = Curve()
    for count in range(10_003):
        curve.add_point(create_entry(count))
    counts = [entry.saved_microbatches for entry in curve.points]
    assert counts == [*range(0, 10_002, 16), 10_002]


def test_event_file_is_read_by_tensorboard(tmp_path):
    file = EventFile(tmp_path / "events")
    file.write_scalars(1, {"training/loss": 2.5})
    file.write_scalars(31_250_000, {"training/loss": 0.5, "ü" * 100: -1, "overflow": 1e300})
    events = EventAccumulator(str(tmp_path / "events")).Reload()
    assert {tag: [(event.step, event.value) for event in events.Scalars(tag)] for tag in events.Tags()["scalars"]} == {
        "training/loss": [(1, 2.5), (31_250_000, 0.5)],
        "ü" * 100: [(31_250_000, -1)],
        "overflow": [(31_250_000, float("inf"))],
    }


def test_retention_keeps_the_newest_checkpoints(tmp_path):
    paths = [create_checkpoint(tmp_path) for _ in range(5)]
    retention.delete_old_checkpoints(tmp_path, "run", 2)
    assert sorted(tmp_path.iterdir()) == paths[-2:]
    assert retention.choose_checkpoint_path(tmp_path).name == "periodic-000006"


def test_retention_deletes_only_its_own_files(tmp_path):
    directory = tmp_path / "checkpoints"
    directory.mkdir()
    unmarked, foreign = create_checkpoint(directory, None), create_checkpoint(directory, "other")
    moved = create_checkpoint(directory)
    moved.rename(tmp_path / moved.name)
    moved.symlink_to(tmp_path / moved.name)
    annotated = create_checkpoint(directory)
    copies = [shutil.copytree(annotated, directory / name) for name in ("best", "periodic-000000")]
    (annotated / "notes.txt").write_text("text")
    newest = create_checkpoint(directory)
    retention.delete_old_checkpoints(directory, "run", 1)
    for path in (unmarked, foreign, moved, newest, *copies):
        assert (path / "manifest.json").exists() and (path / "model.safetensors").exists()
    assert [file.name for file in annotated.iterdir()] == ["notes.txt"]


def test_no_tensorboard_curve_goes_back_across_restarts_and_jobs(tmp_path):
    for run_id, steps in [("a", [0, 10, 30, 20]), ("a", [5, 25, 0, 40]), ("b", [0, 15]), ("a", [50])]:
        entries = [replace(create_entry(step, run_id), type="held_out", metrics={"loss": 1.0}) for step in steps]
        assert Publisher(tmp_path, print, []).write_entries(SimpleNamespace(run_id=run_id), entries) == []
    curves = []
    for directory in {path.parent for path in tmp_path.rglob("events.*")}:
        events = EventAccumulator(str(directory), purge_orphaned_data=False).Reload().Scalars("held_out/loss")
        curves.append([event.step for event in sorted(events, key=lambda event: event.wall_time)])
    assert sorted(curves) == [[0], [0, 10, 30, 40, 50], [0, 15], [5], [20, 25]]


def test_failed_write_does_not_corrupt_the_next_entry(tmp_path):
    path, limits = tmp_path / log.LOG_NAME, resource.getrlimit(resource.RLIMIT_FSIZE)
    with pytest.raises(OSError), ExitStack() as stack:
        stack.callback(resource.setrlimit, resource.RLIMIT_FSIZE, limits)
        resource.setrlimit(resource.RLIMIT_FSIZE, (10, limits[1]))
        log.append_entries(path, [create_entry(1)])
    log.append_entries(path, [create_entry(2)])
    assert log.LogReader(path, "run").read_new_entries() == [create_entry(2)]


def test_hard_linked_backup_of_the_log_does_not_change(tmp_path):
    path, backup = tmp_path / log.LOG_NAME, tmp_path / "backup"
    log.append_entries(path, [create_entry(1)])
    backup.hardlink_to(path)
    log.append_entries(path, [create_entry(2)])
    assert [len(log.LogReader(item, "run").read_new_entries()) for item in (path, backup)] == [2, 1]


def test_hard_linked_backup_does_not_share_the_lock(tmp_path):
    (directory := tmp_path / "run").mkdir()
    lock_directory(directory, 0).close()
    backup = shutil.copytree(directory, tmp_path / "backup", copy_function=os.link)
    with lock_directory(directory, 0), lock_directory(backup, 0), pytest.raises(ConfigError, match="in use"):
        lock_directory(directory, 0)


def test_retention_keeps_a_write_protected_checkpoint(tmp_path):
    for _ in range(3):
        (path := retention.choose_checkpoint_path(tmp_path)).mkdir()
        retention.mark_checkpoint(path, "run")
    (tmp_path / "periodic-000001").chmod(0o555)
    retention.delete_old_checkpoints(tmp_path, "run", 1)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["periodic-000001", "periodic-000003"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create another user's files")
def test_checkpoint_of_another_user_blocks_neither_retention_nor_a_resume(tmp_path):
    user_id = 65534
    for _ in range(4):
        (path := retention.choose_checkpoint_path(tmp_path)).mkdir()
        retention.mark_checkpoint(path, "run")
        (path / retention.MARKER_NAME).chmod(0o644)
    path.rename(partial_path := retention.get_partial_path(path))
    for directory in (tmp_path, tmp_path / "periodic-000002"):
        os.chown(directory, user_id, -1)
    script = (
        f"import os, pathlib; from kinetic.training import retention; os.setuid({user_id}); "
        "retention.delete_old_checkpoints(pathlib.Path(), 'run', 1); "
        "retention.remove_partial_checkpoints(pathlib.Path())"
    )
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True, group=user_id, extra_groups=[])
    assert sorted(path.name for path in tmp_path.iterdir()) == [partial_path.name, "periodic-000001", "periodic-000003"]
