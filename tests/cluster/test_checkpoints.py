"""Requested checkpoints under faults, and restores."""

import hashlib
import itertools
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from pyroaring import BitMap

from kinetic import api
from kinetic.job.checkpoints import export_checkpoint
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.version_format import decode_block
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.storage.disk import split_segment
from tests.cluster.support import (
    MICROBATCH_FRAMES,
    THROTTLED,
    TIMEOUT_SECONDS,
    assert_refusal,
    corrupt_file,
    hash_files,
    read_manifest,
    run_command,
    stop_processes,
    wait_until,
)
from tests.promises.samplers import inspect_checkpoint
from tests.replay.trace import CreateOptimizer, DumpState
from tests.replay.tracer import compute_state_digest


def list_trained_ids(job, stage, commit, ledger_name):
    """Return the microbatch ids that the job's step records up to `commit` add to a ledger, with any repeats."""
    segments = job.run.fetch_segments(job.run.read_workers().values())
    blocks = (decode_block(data) for segment in segments for data in split_segment(segment))
    by_id = {block.id: block for block in blocks if block.stage == stage}
    batches, commit_id = [], commit.id
    while commit_id:
        batches += [batch for record in by_id[commit_id].records for batch in getattr(record, ledger_name)]
        commit_id = by_id[commit_id].parent
    return [microbatch_id for batch in batches for microbatch_id in job.run.plan.get_microbatch_ids(batch)]


def find_requested_pin(commit_records, stage, index=0):
    """Return the stage's pin for the oldest retained request, or another by `index`. Advance pins do not count."""
    cuts = [cut for _, cut in commit_records[0].list_requested_cuts()]
    return next((pin for pin in commit_records[stage].pins if cuts and pin.state.pinned_cut == cuts[index]), None)


def wait_for_requested_pin(job, stage):
    return find_requested_pin(job.wait_for_commit_records(lambda records: find_requested_pin(records, stage)), stage)


@pytest.mark.parametrize(
    ("rule", "is_pinned"), [("synthetic", True), ("synthetic", False), ("backprop", False), ("delayed", False)]
)
def test_checkpoint_is_consistent_when_leaders_are_killed_during_the_request(create_job, rule, is_pinned):
    limits = THROTTLED | ({"limits.max_staleness_steps": 10**6} if is_pinned else {})
    job = create_job({"training.rule": rule, **limits})
    job.start_training()
    with job.check_promises():
        job.wait_for_replicas()
        pids = job.get_pids(2)
        with ExitStack() as stack:
            if not is_pinned:
                stack.enter_context(stop_processes(pids))
            request = job.start_command("checkpoint", job.location, "--output", job.directory / "checkpoint")
            wait_until(lambda: job.run.read_control().checkpoint_request, request.read_output)
            if is_pinned:  # An earlier stop would select an advance cut, which a replay with newer weights discards.
                stack.enter_context(stop_processes(pids))
                first_cut = wait_for_requested_pin(job, 0).state.pinned_cut
            else:  # a limit holds the first stage before the cut, which only its leader's memory has
                time.sleep(job.run.plan.failure_timeout_seconds)
            for stage in (0, 1):
                os.kill(job.get_pids(stage)[0], signal.SIGKILL)
        assert request.wait_for_exit() == 0, request.read_output()
        sample = inspect_checkpoint(job.run, job.directory / "checkpoint", 0)
        job.wait_for_progress()
    assert sample.microbatch_count > 0
    expected_batches = BitMap(range(sample.microbatch_count // job.run.plan.batch_microbatches))
    assert not is_pinned or len(expected_batches) == first_cut, "a pinned cut did not survive the failovers"
    assert list(map(decode_ids, sample.applied)) == [expected_batches] * 3
    assert sample.exported_digests == sample.pinned_digests == sample.reloaded_digests
    assert sample.exported_metrics == sample.reloaded_metrics


@pytest.mark.usefixtures("without_standbys")
def test_request_behind_a_stopped_stage_says_why_and_leaves_nothing_when_interrupted(create_job):
    job = create_job({"cluster.replicas": 1, "model.stages": 4, **THROTTLED})
    job.start_training()
    job.wait_for_replicas()
    exports_directory = job.directory / "exports"
    with stop_processes(job.get_pids(2)):
        request = job.start_command("checkpoint", job.location, "--output", exports_directory / "first")
        wait_until(lambda: "stage 2, whose leader does not answer" in request.read_output(), request.read_output)
        request.kill_group()
        assert not exports_directory.exists()
        assert not job.run.store.list_records("checkpoints/")
    directory = job.export_checkpoint("exports/second")
    assert list(exports_directory.iterdir()) == [directory]
    hashes = hash_files(directory)
    assert_refusal(run_command("checkpoint", job.location, "--output", directory), "already exists")
    assert hash_files(directory) == hashes

    corrupt_file(directory / "optimizer.safetensors")
    assert_refusal(run_command("evaluate", directory), "optimizer.safetensors is damaged")
    restored_job = create_job(job.settings)
    assert_refusal(restored_job.run_training("--from", directory), "optimizer.safetensors is damaged")
    assert not restored_job.run_directory.exists()


def test_export_requests_a_new_cut_when_every_copy_of_a_pin_is_lost(create_job):
    job = create_job({"cluster.replicas": 1, **THROTTLED})
    job.start_training()
    job.wait_for_progress()
    lost_cuts = []

    def delete_first_pin(_reason):
        if not lost_cuts:
            pin = wait_for_requested_pin(job, 1)
            for path in job.run_directory.glob(f"workers/*/versions/0001/{pin.id.term}-{pin.id.number}.safetensors"):
                path.unlink()
            lost_cuts.append(pin.state.pinned_cut)

    export_checkpoint(
        job.location, job.directory / "checkpoint", timeout_seconds=TIMEOUT_SECONDS, on_wait=delete_first_pin
    )
    lost_microbatch_count = lost_cuts[0] * job.run.plan.batch_microbatches
    assert read_manifest(job.directory / "checkpoint")["microbatch_count"] > lost_microbatch_count


@pytest.mark.usefixtures("without_standbys")
def test_each_of_overlapping_requests_completes_with_its_first_cut(create_job):
    job = create_job({"cluster.replicas": 1, "cluster.durable_copies": 1, "limits.max_unsaved_steps": 8})
    job.start_training()
    job.wait_for_progress()
    exports, applied_counts = [], []
    with ThreadPoolExecutor(5) as executor:
        with stop_processes(job.get_pids(2)):  # the first stage could pin a cut for every request meanwhile
            for index in range(5):
                applied_counts.append(len(decode_ids(job.run.read_commit_records()[2].commit.state.applied)))
                arguments = job.location, job.directory / f"checkpoint{index}"
                exports.append(executor.submit(export_checkpoint, *arguments, timeout_seconds=TIMEOUT_SECONDS))
                time.sleep(3 * job.run.plan.heartbeat_seconds)
                job.wait_for_commit_records(
                    lambda commit_records, index=index: (
                        commit_records[0].commit.state.checkpoint_request >= min(2, index + 1)
                    )
                )
            requested_cuts = dict(job.run.read_commit_records()[0].list_requested_cuts())
            assert list(requested_cuts) == [1, 2]
        for export in exports:
            export.result()
    manifests = [read_manifest(job.directory / f"checkpoint{index}") for index in range(5)]
    cuts = [manifest["microbatch_count"] // job.run.plan.batch_microbatches for manifest in manifests]
    assert cuts[:2] == list(requested_cuts.values())
    assert cuts[0] <= cuts[1] <= min(cuts[2:])  # Behind a backlog they share a cut.
    assert all(cut > applied_count for cut, applied_count in zip(cuts, applied_counts, strict=True))
    job.assert_audit_passes()


def count_pin_copies(job, stage, pin):
    name, workers = f"versions/{stage:04d}/{pin.id.term}-{pin.id.number}.safetensors", job.run.read_workers()
    paths = {Path(workers[worker_id].data_dir, name) for worker_id in pin.locations}
    return sum(path.exists() and hashlib.sha256(path.read_bytes()).hexdigest() == pin.sha256 for path in paths)


def test_pins_of_a_lost_disk_are_copied_again(create_job):
    job = create_job(THROTTLED)
    job.start_training()
    job.wait_for_replicas()
    job.export_checkpoint("checkpoint")
    pin = wait_for_requested_pin(job, 1)
    for worker in map(job.run.read_workers().get, pin.locations):  # every original copy, one after the other
        with stop_processes([worker.pid]):
            shutil.rmtree(worker.data_dir)
            os.kill(worker.pid, signal.SIGKILL)
        job.wait_for_commit_records(
            lambda commit_records: all(
                count_pin_copies(job, stage, find_requested_pin(commit_records, stage)) >= 3 for stage in commit_records
            )
        )
    copied = wait_for_requested_pin(job, 1)
    assert (copied.id, copied.sha256) == (pin.id, pin.sha256) and job.run.fetch_versions({1: copied})
    job.wait_for_progress()


def test_two_restores_with_other_replica_counts_skip_and_repeat_no_id(create_job):
    trained_ids = {(stage, name): [] for stage in range(3) for name in ("applied", "fed_back")}
    del trained_ids[2, "fed_back"]
    checkpoint_directory = None
    for replica_count in (2, 1):
        job = create_job({"cluster.replicas": replica_count, **THROTTLED})
        launcher = job.start_training(*(("--from", checkpoint_directory) if checkpoint_directory else ()))
        job.wait_for_progress()
        checkpoint_directory = job.export_checkpoint("checkpoint")
        launcher.kill_group()
        for (stage, name), ids in trained_ids.items():
            ids += list_trained_ids(job, stage, find_requested_pin(job.run.read_commit_records(), stage, -1), name)
    microbatch_count = read_manifest(checkpoint_directory)["microbatch_count"] + 101
    job = create_job({"cluster.replicas": 3, **THROTTLED}, microbatch_count)
    result = job.run_training("--from", checkpoint_directory)
    assert result.returncode == 0, result.stderr
    for (stage, name), ids in trained_ids.items():
        ids += list_trained_ids(job, stage, job.run.read_commit_records()[stage].commit, name)
        assert sorted(ids) == list(range(microbatch_count)), (stage, name)
    job.assert_audit_passes()


def test_backprop_restore_finishes_with_a_step_size_that_does_not_divide_the_cut(create_job):
    first_job = create_job({"training.rule": "backprop", "cluster.replicas": 1})
    launcher = first_job.start_training()
    first_job.wait_for_progress()
    # A checkpoint without outstanding batches would number the restored run's batches from 0.
    directories = (first_job.export_checkpoint(f"checkpoint{index}") for index in range(20))
    directory = next(directory for directory in directories if not read_manifest(directory)["is_drained"])
    launcher.kill_group()
    cut = read_manifest(directory)["microbatch_count"]
    step_microbatches = next(count for count in itertools.count(8, 4) if cut % count)
    settings = {"training.rule": "backprop", "training.microbatches_per_step": step_microbatches}
    job = create_job(settings, cut + 3 * step_microbatches)
    result = job.run_training("--from", directory)
    assert result.returncode == 0, result.stderr
    job.assert_audit_passes()


def test_final_checkpoint_restores_its_exact_state_and_continues_with_the_next_id(create_job):
    first_job = create_job({"cluster.replicas": 1}, 41)
    checkpoint = Checkpoint(api.train_model(first_job.job_file, first_job.run_directory))
    job = create_job({"cluster.replicas": 1}, None)
    job.trace_workers()
    length = f"--set=training.total_frames={44 * MICROBATCH_FRAMES}"
    launcher = job.start_command("train", "--run-dir", job.run_directory, "--from", checkpoint.directory, length)
    assert launcher.wait_for_exit() == 0, launcher.read_output()
    # The first commit holds the restored state. Its file is soon deleted, so the trace supplies its digest.
    calls = job.read_trace()
    stages = {call.optimizer_id: call.stage for call in calls if isinstance(call, CreateOptimizer)}
    first_commits = [call for call in calls if isinstance(call, DumpState) and call.commit_id == (1, 1)]
    digests = {stages[call.optimizer_id]: call.output for call in first_commits}
    for stage, commit_record in job.run.read_commit_records().items():
        assert sorted(list_trained_ids(job, stage, commit_record.commit, "applied")) == [41, 42, 43]
        assert digests[stage] == compute_state_digest(checkpoint.get_stage(stage)[1])
