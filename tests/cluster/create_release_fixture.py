"""Write interrupted runs and checkpoints of commit de1dd7b2 to an archive, for test_compatibility.py.

PYTHONPATH=RELEASE/src:RELEASE python tests/cluster/create_release_fixture.py tests/cluster/fixtures/de1dd7b2.tar.xz

RELEASE is a checkout of that commit. Earlier revisions of this file wrote the other archives.
"""

import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import soundfile

from kinetic.protocol.ledger import decode_ids
from tests.cluster.support import Job, run_command, stop_processes

MICROBATCH_COUNT = 1200
# The limits slow the run down, so that it is still incomplete after its checkpoint.
SETTINGS = {"model.stages": 3, "limits.max_unsaved_steps": 4, "limits.max_staleness_steps": 64}
SETTINGS_BY_MODEL = {
    "dense": SETTINGS | {"model.width": 4, "data.path": "shards"},
    "soap": SETTINGS | {"model.width": 4, "data.path": "shards", "training.optimizer": "soap"},
    "own_rate": SETTINGS | {"model.factory": "release_model:build_with_rate_hook", "data.path": "shards"},
    "scheduler": SETTINGS | {"model.factory": "release_model:build_scheduled", "data.path": "shards"},
    "averaged": SETTINGS | {"model.factory": "release_model:build_averaged", "data.path": "shards"},
    "data_factory": SETTINGS
    | {"model.factory": "release_model:build_stages", "data.factory": "release_model:build_corpus"},
}
MODEL_SOURCE = """
import torch
from torch import nn

from kinetic.data import Corpus
from kinetic.pytorch import Pipeline


class Block(nn.Module):
    def __init__(self, input_width, output_width):
        super().__init__()
        self.norm, self.linear = nn.BatchNorm1d(input_width), nn.Linear(input_width, output_width)

    def forward(self, values, lengths):
        return self.linear(self.norm(values.transpose(1, 2)).transpose(1, 2).tanh()), lengths


def build_stages(feature_count, class_count):
    return [Block(feature_count, 6), Block(6, 6), Block(6, class_count)]


def build_scheduled(feature_count, class_count):
    return Pipeline(
        build_stages(feature_count, class_count),
        create_optimizer=lambda parameters, learning_rate: torch.optim.AdamW(parameters.values(), learning_rate),
        create_scheduler=lambda optimizer, step_count: torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.01, step_count),
    )


def build_averaged(feature_count, class_count):
    stages = build_stages(feature_count, class_count)
    stages[1].norm.weight.requires_grad_(False)
    return Pipeline(stages, average_decay=0.9)


def create_decaying_optimizer(parameters, learning_rate, stateful):
    optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
    stateful["counts"] = counts = {"step": 0}

    def assign_rate(optimizer, *_):
        counts["step"] += 1
        optimizer.param_groups[0]["lr"] = 0.01 * 0.995 ** counts["step"]

    optimizer.register_step_pre_hook(assign_rate)
    return optimizer


def build_with_rate_hook(feature_count, class_count):
    stages = build_stages(feature_count, class_count)
    return Pipeline(stages, create_optimizer=create_decaying_optimizer, owns_learning_rate=True)


class NoisyClips(torch.utils.data.Dataset):
    def __len__(self):
        return 48

    def __getitem__(self, index):
        labels = (torch.arange(4 + index % 5) + index) % 3
        return torch.eye(4)[labels] + 0.1 * torch.randn(len(labels), 4), labels


def build_corpus():
    return Corpus(NoisyClips(), NoisyClips())
"""


def prepare_tones(directory: Path) -> None:
    """Write shards with context frames by `kinetic prepare`, from noisy tones whose class is their frequency."""
    generator, rows = np.random.default_rng(0), ["audio,label"]
    for index in range(30):
        samples = 0.3 * np.sin(np.arange(1600) * (0.3 + index % 3)) + 0.05 * generator.standard_normal(1600)
        soundfile.write(f"{index}.wav", samples, 8000)
        rows.append(f"{index}.wav,tone{index % 3}")
    Path("tones.csv").write_text("\n".join(rows))
    result = run_command("prepare", "tones.csv", "--output", directory, "--mel-count", 4, "--context-frames", 1)
    assert result.returncode == 0, result.stderr


def write_clips(directory: Path) -> None:
    """Write transcribed clips of varying length, in which each token is 3 noisy frames of its own feature."""
    generator = np.random.default_rng(0)
    for split in ("train", "validation"):
        transcripts = [generator.permutation(3)[: generator.integers(1, 4)] + 1 for _ in range(48)]
        tokens = np.concatenate(transcripts).astype(np.int32)
        token_counts = np.array([len(transcript) for transcript in transcripts], np.int32)
        features = np.eye(4)[tokens.repeat(3)] + 0.1 * generator.standard_normal((3 * len(tokens), 4))
        arrays = {"features": features.astype(np.float32), "labels": tokens, "lengths": 3 * token_counts}
        (directory / split).mkdir(parents=True)
        for name, array in (arrays | {"label_lengths": token_counts}).items():
            np.save(directory / split / f"0000.{name}.npy", array)


def list_applied_ids(commit_records) -> list:
    return [decode_ids(commit_records[stage].commit.state.applied) for stage in sorted(commit_records)]


def has_backlog(commit_records) -> bool:
    """Return whether the first stage has saved updates whose true gradients the last stage has not computed."""
    applied = list_applied_ids(commit_records)
    return len(applied[0]) > len(applied[-1]) + 8


def is_first_stage_paused(commit_records) -> bool:
    return all(replica.pause for replica in commit_records[0].replicas)


def write_interrupted_run(job: Job) -> None:
    job.block_completion()
    launcher = job.start_training()
    job.wait_for_replicas()
    job.wait_for_progress()
    checkpoint_directory = job.export_checkpoint("checkpoint")
    job.wait_for_progress()
    # A PyTorch stage of this release may wait for true gradients, and then saves no backlog.
    is_interruptible = is_first_stage_paused if "model.factory" in job.settings else has_backlog
    with stop_processes(job.get_pids(2) + job.get_pids(1)[1:]):
        job.wait_for_commit_records(is_interruptible)
        launcher.kill_group()
    commit_records = job.run.read_commit_records()
    assert "model.factory" in job.settings or has_backlog(commit_records)
    assert not job.run.is_complete(commit_records)
    print(job.directory.name, "has applied", [len(ids) for ids in list_applied_ids(commit_records)], flush=True)
    metrics = json.loads(run_command("evaluate", checkpoint_directory, "--json").stdout)
    status = job.get_status()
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
                if "data.path" in settings:
                    (write_clips if "model.factory" in settings else prepare_tones)(job.directory / "shards")
                write_interrupted_run(job)
            finally:
                job.close()
            archive.add(job.directory, name, filter=filter_member)


if __name__ == "__main__":
    main()
