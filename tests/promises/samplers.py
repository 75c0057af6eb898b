"""The observer's clients. Each is called periodically on its own thread, with its own `Run`, and yields events."""

import hashlib
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import safetensors.numpy

from kinetic.errors import KineticError
from kinetic.interfaces import Model, Tensors
from kinetic.job.evaluation import create_evaluator
from kinetic.job.record import create_job_model, open_job_dataset
from kinetic.job.run import Run, select_parameters
from kinetic.protocol.records import CommitRecord
from kinetic.protocol.recovery.state import STATE_KEY, decode_state
from kinetic.protocol.replica.buffer import count_attempt_bytes
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.storage.disk import read_identity, split_segment
from tests.promises import events

STAGE_SAMPLE_SECONDS = 1.0


def run_command(*arguments: object) -> str:
    """Return the output of a `kinetic` command. Raise `KineticError` for an error message, but not for a crash."""
    result = subprocess.run([sys.executable, "-m", "kinetic", *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        error_type = RuntimeError if "Traceback" in result.stderr else KineticError
        raise error_type(f"kinetic {arguments[0]} exited with {result.returncode}: {result.stderr[-2000:]}")
    return result.stdout


def compute_digest(tensors: Tensors) -> str:
    digest = hashlib.sha256()
    for name, tensor in sorted(tensors.items()):
        digest.update(f"{name} {tensor.dtype} {tensor.shape}".encode() + tensor.tobytes())
    return digest.hexdigest()


def are_finite(tensors: Tensors) -> bool:
    return all(np.isfinite(tensor).all() for tensor in tensors.values())


def create_run_model(run: Run) -> Model:
    """Return the model with the split that the run's workers use."""
    dataset = open_job_dataset(run.config)
    return create_job_model(run.config, dataset, run.import_paths, run.job.model_profile, is_validated=True)


def measure_admission_bytes(run: Run) -> list[int] | None:
    """Return each stage's bytes for one batch and one version of the dense model, or None for a user's model."""
    if run.config.model.factory or run.config.data.factory:
        return None
    model, payload, byte_counts = create_run_model(run), b"", []
    for stage in range(run.plan.stage_count):
        stage_model = model.create_stage(stage)
        weights = model.create_optimizer(stage, None).dump_weights()
        handle, ids = stage_model.load_weights(weights), run.plan.get_microbatch_ids(0)
        output, saved_context = stage_model.forward(handle, ids, payload, accumulate=True, is_backlogged=False)
        byte_counts.append(count_attempt_bytes(payload, output, saved_context.nbytes) + len(weights))
        payload = output
    return byte_counts


def read_commit_records(run: Run) -> dict[int, CommitRecord]:
    """Raise `KineticError` while a cluster's store must be rebuilt, since `status` then says that it is not valid."""
    if not run.access.run_directory:
        run.store.require_epoch(decode_state(run.store.unfenced.get_records([STATE_KEY]))[0].epoch)
    return run.read_commit_records()


class CommitRecordSampler:
    def __init__(self) -> None:
        self._commit_records: dict[int, CommitRecord] = {}
        self._sampled_at = float("-inf")

    def __call__(self, run: Run) -> Iterator[events.Event]:
        commit_records, changes = read_commit_records(run), []
        for stage in self._commit_records.keys() - commit_records.keys():
            changes.append(events.CommitRecordChange(stage, 0, None, ()))
        for stage, commit_record in commit_records.items():
            previous = self._commit_records.get(stage)
            if not previous or (previous.term, previous.commit) != (commit_record.term, commit_record.commit):
                pins = None if previous and previous.pins == commit_record.pins else commit_record.pins
                change = events.CommitRecordChange(stage, commit_record.term, commit_record.commit, pins)
                change.is_led_by_guest, change.epoch = commit_record.leader.is_standby, commit_record.epoch
                changes.append(change)
        self._commit_records = commit_records
        yield events.Poll(changes)
        if time.monotonic() - self._sampled_at < STAGE_SAMPLE_SECONDS:
            return
        self._sampled_at = time.monotonic()
        for stage, commit_record in commit_records.items():
            replicas = [
                events.ReplicaSample(
                    report.member.worker_id,
                    report.pause,
                    report.buffer_bytes,
                    report.load.peak_rss_bytes,
                    report.forward_count,
                    report.interim_count,
                    report.restart_count,
                    report.replay_count,
                    report.member.slot,
                    report.is_shedding,
                )
                for report in commit_record.replicas
            ]
            yield events.StageSample(
                stage, commit_record.step, commit_record.feedback_step, commit_record.pause_reason, replicas
            )


def sample_status(run: Run) -> Iterator[events.Event]:
    status = json.loads(run_command("status", run.location, "--json"))
    for stage in status["stages"]:
        del stage["replicas"]
    yield events.StatusSample(status)


def sample_versions(run: Run) -> Iterator[events.Event]:
    commits = {
        stage: commit_record.commit for stage, commit_record in read_commit_records(run).items() if commit_record.commit
    }
    for stage, tensors in run.fetch_versions(commits).items():
        yield events.VersionSample(stage, commits[stage], are_finite(tensors))


class BlockSampler:
    """Copies the step records before retention or the loss of a disk removes them."""

    def __init__(self) -> None:
        self._hashes: set[int] = set()

    def __call__(self, run: Run) -> Iterator[events.Event]:
        for segment in run.fetch_segments(run.read_workers().values()):
            if blocks := [block for block in split_segment(segment) if hash(block) not in self._hashes]:
                self._hashes.update(map(hash, blocks))
                yield events.Blocks(blocks)


class CheckpointSampler:
    def __init__(self, output_directory: Path, timeout_seconds: float) -> None:
        self._output_directory, self._timeout_seconds = output_directory, timeout_seconds
        self._request_count = 0

    def __call__(self, run: Run) -> Iterator[events.Event]:
        self._request_count += 1
        directory, started_at = self._output_directory / f"{self._request_count:04d}", time.monotonic()
        try:
            run_command("checkpoint", run.location, "--output", directory, "--timeout", self._timeout_seconds)
        except KineticError as error:
            if directory.exists():
                raise RuntimeError(f"a failed export left {directory}: {error}") from error
            raise
        wait_seconds = time.monotonic() - started_at
        try:
            yield inspect_checkpoint(run, directory, wait_seconds)
        except KineticError as error:
            raise RuntimeError(f"the exported checkpoint {directory} does not load: {error}") from error


def inspect_checkpoint(run: Run, directory: Path, wait_seconds: float) -> events.CheckpointSample:
    checkpoint = Checkpoint(directory)
    entries = checkpoint.manifest.stages
    pinned: dict[int, Tensors] = {}
    with suppress(KineticError):
        pins = {
            stage: commit
            for stage, commit_record in read_commit_records(run).items()
            for commit in (*commit_record.pins, commit_record.commit)
            if commit and commit.state == entries[stage].state
        }
        pinned = run.fetch_versions(pins)
    files = {path.stem: safetensors.numpy.load_file(path) for path in directory.glob("*.safetensors")}
    exported = [
        {f"model/{name}": files["model"][name] for name in entry.parameter_names}
        | {
            name.partition("/")[2]: tensor
            for name, tensor in (files["predictor"] | files["optimizer"]).items()
            if name.startswith(f"{stage}/")
        }
        for stage, entry in enumerate(entries)
    ]
    model = create_run_model(run)
    reloaded = [
        model.create_optimizer(stage, checkpoint.get_stage(stage)[1]).dump_state() for stage in range(len(entries))
    ]
    data_arguments = ("--data", run.config.data.path) if run.config.data.path else ()
    return events.CheckpointSample(
        name=directory.name,
        wait_seconds=wait_seconds,
        microbatch_count=checkpoint.manifest.microbatch_count,
        applied=[entry.state.applied for entry in entries],
        exported_digests=list(map(compute_digest, exported)),
        pinned_digests=[compute_digest(pinned[stage]) if stage in pinned else None for stage in range(len(entries))],
        reloaded_digests=list(map(compute_digest, reloaded)),
        exported_metrics=json.loads(run_command("evaluate", directory, "--json", *data_arguments)),
        reloaded_metrics=create_evaluator(run.config, run.import_paths)(select_parameters(reloaded), None),
        is_finite=all(map(are_finite, exported)),
    )


def sample_usage(run: Run) -> Iterator[events.Event]:
    """Measure the workers on this machine through the file system and the kernel, not through their reports."""
    for worker_id, worker in run.read_workers().items():
        directory = Path(worker.data_dir)
        identity = read_identity(directory)
        if not identity or identity.worker_id != worker_id:
            continue
        disk_bytes, rss_bytes = 0, None
        with suppress(FileNotFoundError):
            for path in directory.rglob("*"):
                with suppress(FileNotFoundError):
                    disk_bytes += path.stat().st_size
        with suppress(psutil.NoSuchProcess):
            rss_bytes = psutil.Process(worker.pid).memory_info().rss or None
        yield events.Usage(worker_id, disk_bytes, rss_bytes)


def sample_end(run: Run) -> Iterator[events.Event]:
    readable_stages: set[int] = set()
    for _ in range(5):  # a running stage may delete a file between the two reads
        commit_records = run.read_commit_records()
        commits = {
            stage: commit_record.commit for stage, commit_record in commit_records.items() if commit_record.commit
        }
        readable_stages.update(run.fetch_versions({s: c for s, c in commits.items() if s not in readable_stages}))
    yield events.End(commits, sorted(readable_stages), run.is_complete(commit_records), run.read_control().failure)
