"""One process recomputes a run of real processes, across a stopped stage, kills and a failover."""

import copy
import os
import signal

import pytest

from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.messages import Kind
from tests.cluster.support import stop_processes, wait_until
from tests.replay import trace
from tests.replay.comparison import compare_replay, fetch_saved_versions
from tests.replay.replayer import Replayer

MAX_STALENESS_STEPS = 64


def has_saved_interim_gradient(commit_records):
    return bool(decode_ids(commit_records[0].commit.state.interim))


def has_interim_gradient_or_is_stale(commit_records):
    staleness_steps = commit_records[0].step - commit_records[0].feedback_step
    return has_saved_interim_gradient(commit_records) or staleness_steps >= MAX_STALENESS_STEPS


def stop_stage_until_interim_gradient(job, stage):
    """Return the versions that were saved during the stop.

    A stop that begins within `interim_backlog_steps` of K builds no backlog, so it may take several stops.
    """

    def stop_stage():
        job.wait_for_progress()
        with stop_processes(job.get_pids(stage)):
            commit_records = job.wait_for_commit_records(has_interim_gradient_or_is_stale)
            return has_saved_interim_gradient(commit_records) and fetch_saved_versions(job.run)

    return wait_until(stop_stage, job.describe_state)


def has_repeated_step(calls):
    stages = {call.optimizer_id: call.stage for call in calls if isinstance(call, trace.CreateOptimizer)}
    steps = [call.step for call in calls if isinstance(call, trace.ApplyUpdate) and stages[call.optimizer_id] == 1]
    return len(set(steps)) < len(steps)


@pytest.mark.usefixtures("without_standbys")
def test_replay_reproduces_the_saved_versions_and_detects_a_lost_term(create_job):
    job = create_job(
        {"model.stages": 4, "limits.max_staleness_steps": MAX_STALENESS_STEPS, "training.warmup_steps": 10}
    )
    job.trace_workers()
    launcher = job.start_training()
    job.wait_for_replicas()
    job.wait_for_commit_records(lambda commit_records: commit_records[0].commit.state.step > 150)
    saved_versions = fetch_saved_versions(job.run)
    saved_versions |= stop_stage_until_interim_gradient(job, 2)
    follower_pids = wait_until(lambda: job.get_pids(0)[1:])
    os.kill(follower_pids[0], signal.SIGKILL)
    job.wait_for_progress()
    while not has_repeated_step(job.read_trace()):  # a kill right after a commit rolls nothing back
        term = job.wait_for_replicas()[1].term
        os.kill(job.get_pids(1)[0], signal.SIGKILL)
        job.wait_for_commit_records(lambda commit_records, term=term: commit_records[1].commit.id.term > term)
        job.wait_for_progress()
    launcher.kill_group()

    calls = job.read_trace()
    result = compare_replay(job.run, Replayer(job.run, calls), saved_versions)
    assert result.differences == []
    assert result.version_count > 4 and result.failover_count and result.abandoned_step_count and result.interim_count

    falsified = copy.deepcopy(calls)
    added = next(call for call in falsified if isinstance(call, trace.AddSums) and call.kind == Kind.FEEDBACK)
    falsified.remove(added)
    differences = compare_replay(job.run, Replayer(job.run, falsified), saved_versions).differences
    assert any("differs by" in text for text in differences) and any("`fed_back`" in text for text in differences)
