"""Write interrupted runs and checkpoints of the importable Kinetic release to an archive, for test_compatibility.py.

PYTHONPATH=RELEASE/src python -m tests.cluster.create_release_fixture tests/cluster/fixtures/COMMIT.tar.xz
"""

import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.cluster.support import Job, run_command

MICROBATCH_COUNT = 1200
# The limits slow the run down, so that it is still incomplete after its checkpoint.
SETTINGS = {"model.stages": 2, "limits.max_unsaved_steps": 2, "limits.max_staleness_steps": 64}
SETTINGS_BY_MODEL = {
    "dense": SETTINGS | {"model.width": 4},
    "pytorch": SETTINGS | {"model.factory": "release_model:build_stages"},
}
MODEL_SOURCE = """
from torch import nn


def build_stages(feature_count, class_count):
    return [nn.Sequential(nn.Linear(feature_count, 4), nn.BatchNorm1d(4), nn.ReLU()), nn.Linear(4, class_count)]
"""


def write_interrupted_run(job: Job) -> None:
    launcher = job.start_training()
    job.wait_for_replicas()
    job.wait_for_progress()
    checkpoint_directory = job.export_checkpoint("checkpoint")
    job.wait_for_progress()
    launcher.kill_group()
    metrics = json.loads(run_command("evaluate", checkpoint_directory, "--json").stdout)
    status = job.get_status()
    assert status["completed_microbatches"] < MICROBATCH_COUNT, "the run is complete"
    expected = {name: status[name] for name in ("completed_microbatches", "saved_microbatches")}
    expected |= {"saved_steps": [stage["saved_step"] for stage in status["stages"]], "metrics": metrics}
    (job.directory / "expected.json").write_text(json.dumps(expected))


def filter_member(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    name = Path(member.name).name
    return None if name in ("secret", "log.jsonl", "__pycache__") or name.startswith("command-") else member


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, tarfile.open(sys.argv[1], "w:xz") as archive:
        os.environ["PYTHONPATH"] = os.pathsep.join(str(Path(path).absolute()) for path in sys.path)
        os.chdir(directory)  # the job record stores the working directory
        for name, settings in SETTINGS_BY_MODEL.items():
            job = Job(Path(directory, name), settings, MICROBATCH_COUNT)
            try:
                (job.directory / "release_model.py").write_text(MODEL_SOURCE)
                write_interrupted_run(job)
            finally:
                job.close()
            archive.add(job.directory, name, filter=filter_member)


if __name__ == "__main__":
    main()
