"""How long `monitor` waits for the workers of a finished job, on a simulated clock."""

from types import SimpleNamespace
from unittest import mock

from kinetic.job import checkpoints
from kinetic.job.run import Run
from kinetic.training.loop import follow_cluster_job


def test_final_export_waits_for_workers_that_take_ten_minutes_to_start(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, sleep=lambda _: None)

    def fetch_cut(run, lease, is_final, wait_for):
        clock.now += 600
        wait_for("a valid copy")
        return {}, {}

    monkeypatch.setattr(checkpoints, "time", clock)
    monkeypatch.setattr(checkpoints, "_fetch_cut", fetch_cut)
    monkeypatch.setattr(checkpoints, "ExportLease", mock.Mock())
    monkeypatch.setattr(checkpoints, "write_output", lambda directory, *_: directory.mkdir(parents=True))
    run = mock.MagicMock(Run, plan=SimpleNamespace(failure_timeout_seconds=1.5))
    assert follow_cluster_job(run, mock.Mock(), tmp_path).is_dir()
