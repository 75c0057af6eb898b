"""A whole stage is stopped with SIGSTOP. Which limit binds decides what the stages before it do."""

import time

import psutil
import pytest

from kinetic.protocol.ledger import decode_ids
from tests.cluster.support import stop_processes, wait_until
from tests.promises.samplers import measure_admission_bytes

STOPPED_STAGE = 2
UPSTREAM_STAGES = range(STOPPED_STAGE)


def start_job(create_job, max_staleness_steps, buffer_bytes):
    limits = {"limits.max_staleness_steps": max_staleness_steps, "limits.buffer_bytes": buffer_bytes}
    job = create_job({"model.stages": 4, "cluster.failure_timeout_seconds": 0.75, **limits})
    job.start_training()
    return job


def list_pauses(commit_record):
    return [replica.pause for replica in commit_record.replicas]


def list_upstream_pauses(commit_records):
    return [pause for stage in UPSTREAM_STAGES for pause in list_pauses(commit_records[stage])]


def is_silence_noticed(job, commit_records, stopped_stage=STOPPED_STAGE):
    timeout_seconds = 2 * job.run.plan.failure_timeout_seconds
    return all(
        replica.downstream_silence_seconds > timeout_seconds for replica in commit_records[stopped_stage - 1].replicas
    )


def count_closed_steps(plan, batch_count):
    return (batch_count - plan.quorum) // plan.batches_per_step + 1


def has_stage_caught_up_or_filled_its_buffer(plan, commit_records, stage):
    """Of the first stage's batches, `stage` may lack those of its open step, and those that a full buffer evicted."""
    first_applied, applied = (decode_ids(commit_records[index].commit.state.applied) for index in (0, stage))
    full_replicas = [replica for replica in commit_records[0].replicas if replica.pause == "buffer"]
    evicted_count_max = sum(min(replica.restart_count, replica.inbox_batches) for replica in full_replicas)
    expected_step_count = count_closed_steps(plan, len(applied | first_applied) - evicted_count_max)
    has_caught_up = count_closed_steps(plan, len(applied)) >= expected_step_count
    return has_caught_up or "buffer" in list_pauses(commit_records[stage])


def has_source_stopped(job):
    """Return whether stage 0 saves no further batch during one failure timeout."""
    applied = decode_ids(job.run.read_commit_records()[0].commit.state.applied)
    time.sleep(job.run.plan.failure_timeout_seconds)
    return applied == decode_ids(job.run.read_commit_records()[0].commit.state.applied)


@pytest.mark.usefixtures("without_standbys")
def test_upstream_stages_keep_training_within_large_limits(create_job):
    job = start_job(create_job, 10**6, "1GiB")
    with job.check_promises():
        job.wait_for_replicas()
        with stop_processes(job.get_pids(STOPPED_STAGE)):
            before = job.wait_for_commit_records(lambda commit_records: is_silence_noticed(job, commit_records))
            after = job.wait_for_commit_records(
                lambda commit_records: all(
                    commit_records[stage].commit.state.step > before[stage].step + 50 for stage in UPSTREAM_STAGES
                )
            )
            assert not {"buffer", "staleness"}.intersection(list_upstream_pauses(after))
            assert after[STOPPED_STAGE].commit == before[STOPPED_STAGE].commit
        job.wait_for_progress()


@pytest.mark.parametrize("stopped_stage", [1, 2])
@pytest.mark.usefixtures("without_standbys")
def test_pushback_reaches_the_first_stage_when_buffers_are_full(create_job, stopped_stage):
    job = start_job(create_job, 10**6, "1MiB")
    with job.check_promises() as report:
        job.wait_for_replicas()
        with stop_processes(job.get_pids(stopped_stage)):
            job.wait_for_commit_records(lambda commit_records: is_silence_noticed(job, commit_records, stopped_stage))
            job.wait_for_commit_records(lambda commit_records: "buffer" in list_upstream_pauses(commit_records))
            wait_until(lambda: has_source_stopped(job), job.describe_state)
            job.wait_for_commit_records(
                lambda commit_records: has_stage_caught_up_or_filled_its_buffer(
                    job.run.plan, commit_records, stopped_stage - 1
                )
            )
            stages = job.get_status()["stages"]
            full_stage = next(stage for stage in stages if stage["limit"] != "window")
            assert "buffer_bytes" in full_stage["reason"] and full_stage["stage_at_fault"] == stopped_stage
            # Shares follow the replicas' speeds, and the first full buffer pauses its stage.
            admission_bytes = measure_admission_bytes(job.run)[stages.index(full_stage)]
            assert max(replica["buffer_bytes"] for replica in full_stage["replicas"]) > 2**20 - admission_bytes
            assert all(replica["buffer_bytes"] <= 2**20 for stage in stages for replica in stage["replicas"])
        job.wait_for_progress()
    assert report["buffer_mib_max"] == 1


@pytest.mark.usefixtures("without_standbys")
def test_stages_pause_at_the_staleness_limit_and_name_the_cause(create_job):
    job = start_job(create_job, 57, "1GiB")
    with job.check_promises() as report:
        job.wait_for_replicas()
        with stop_processes(job.get_pids(STOPPED_STAGE)):
            job.wait_for_commit_records(
                lambda commit_records: (
                    is_silence_noticed(job, commit_records)
                    and list_upstream_pauses(commit_records)[:2] == ["staleness"] * 2
                )
            )
            stage = job.get_status()["stages"][0]
            assert stage["state"] == "paused" and stage["staleness_steps"] == 57
            for expected_text in ("max_staleness_steps", "57", str(stage["staleness_steps"]), f"stage {STOPPED_STAGE}"):
                assert expected_text in stage["reason"]
        job.wait_for_progress()
    assert report["staleness_steps_max"] == 57


def has_mapped_file(process, directory):
    return any(region.path.startswith(str(directory)) for region in process.memory_maps())


@pytest.mark.usefixtures("without_standbys")
def test_buffer_above_the_spill_threshold_is_held_in_files_and_survives_a_failover(create_job):
    job = create_job({"limits.spill_threshold_bytes": "64KiB", "limits.buffer_bytes": "4MiB"})
    job.start_training()
    with job.check_promises():
        job.wait_for_replicas()
        with stop_processes(job.get_pids(STOPPED_STAGE)):
            job.wait_for_commit_records(
                lambda commit_records: sum(replica.buffer_bytes for replica in commit_records[1].replicas) > 2**21
            )
            processes = list(map(psutil.Process, job.get_pids(1)))
            spilling = [process for process in processes if has_mapped_file(process, job.run_directory)]
            assert spilling
            for process in {processes[0], spilling[0]}:  # the leader's share may have been too small to spill
                process.kill()
        job.wait_for_progress()
    job.assert_audit_passes()
