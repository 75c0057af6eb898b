"""An export into an existing directory."""

from pathlib import Path

import pytest

from kinetic import api
from kinetic.errors import ConfigError
from kinetic.storage.checkpoint_format import Checkpoint


def test_export_replaces_only_what_a_killed_export_has_left(create_job, tmp_path, monkeypatch):
    job, rename = create_job({"model.stages": 2, "cluster.replicas": 1}, 40), Path.rename
    assert job.run_training().returncode == 0
    for rename_count in range(5):  # of the partial directory, and then of its four files
        (output := tmp_path / f"output-{rename_count}").mkdir()
        calls = []

        def rename_or_exit(path, target, output=output, calls=calls, rename_count=rename_count):
            if len(calls) == rename_count:
                with pytest.raises(ConfigError, match="another export is writing"):
                    api.export_checkpoint(job.location, output)
                raise SystemExit
            calls.append(rename(path, target))

        with monkeypatch.context() as patch, pytest.raises(SystemExit):
            patch.setattr(Path, "rename", rename_or_exit)
            patch.setattr("shutil.rmtree", lambda *_, **__: None)  # A kill leaves no time for it.
            api.export_checkpoint(job.location, output)
        (output / "notes.txt").touch()
        paths = set(output.rglob("*"))
        with pytest.raises(ConfigError, match="is not an empty directory"):
            api.export_checkpoint(job.location, output)
        assert set(output.rglob("*")) == paths
        (output / "notes.txt").unlink()
        api.export_checkpoint(job.location, output)
        assert Checkpoint(output).manifest.microbatch_count == 40 and not list(output.glob(".*"))
