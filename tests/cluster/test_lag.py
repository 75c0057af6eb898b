"""A stage that stays slow or is stopped: declared limits and interim gradients."""

import pytest
from pyroaring import BitMap

from kinetic.protocol.ledger import decode_ids
from tests.cluster.support import slow_processes, stop_processes, wait_until
from tests.replay.trace import Forward


def list_forwarded_batches(job, stage):
    calls = (call for call in job.read_trace() if isinstance(call, Forward) and call.stage == stage)
    return BitMap(call.first_id // job.run.plan.batch_microbatches for call in calls)


def count_interim(commit_record, batches):
    return decode_ids(commit_record.commit.state.interim).intersection_cardinality(batches)


@pytest.mark.usefixtures("without_standbys")
def test_contention_at_one_stage_slows_the_first_only_at_the_staleness_limit(create_job):
    job = create_job({"cluster.replicas": 1, "limits.max_staleness_steps": 700})
    job.start_training()
    with job.check_promises() as report:
        job.wait_for_replicas()
        with slow_processes(job.get_pids(2), 20):
            # Nothing but K holds the first stage back, so its lead grows until it is exactly K.
            commit_records = job.wait_for_commit_records(
                lambda commit_records: commit_records[0].step - commit_records[0].feedback_step == 700
            )
            job.wait_for_commit_records(lambda later: later[0].step > commit_records[0].step)
            stage = wait_until(lambda: (stage := job.get_status()["stages"][0])["state"] == "paused" and stage)
            assert (stage["limit"], stage["stage_at_fault"]) == ("limits.max_staleness_steps", 2), stage["reason"]
        job.wait_for_progress()
    assert report["staleness_steps_max"] == 700


@pytest.mark.usefixtures("without_standbys")
def test_interim_gradients_flow_behind_a_stopped_stage_and_are_no_feedback(create_job):
    job = create_job({"model.stages": 4, "cluster.replicas": 1, "limits.max_staleness_steps": 500})
    job.trace_workers()
    job.start_training()
    with job.check_promises() as report:
        job.wait_for_commit_records(lambda commit_records: commit_records[3].commit.state.step > 300)
        with stop_processes(job.get_pids(3)):
            commit_records = job.wait_for_commit_records(
                lambda commit_records: commit_records[0].commit.state.step == commit_records[0].feedback_step + 500
            )
            returned = list_forwarded_batches(job, 3)
            unseen = BitMap(range(commit_records[0].step - 250, commit_records[0].step))
            assert not unseen & returned
            commit_records = job.wait_for_commit_records(
                lambda commit_records: (
                    commit_records[2].commit.state.step == commit_records[0].step
                    and count_interim(commit_records[0], unseen) > 100
                )
            )
            assert commit_records[2].replicas[0].interim_count > 100 and not count_interim(commit_records[2], unseen)
            # Stage 1 passes such a gradient on, unless it had a backlog itself and sent its own.
            assert count_interim(commit_records[1], unseen) + commit_records[1].replicas[0].interim_count > 100
            assert all(decode_ids(commit_records[stage].commit.state.fed_back) <= returned for stage in range(3))
            assert commit_records[0].step - commit_records[0].feedback_step == 500
        interim = decode_ids(commit_records[0].commit.state.interim)
        job.wait_for_commit_records(
            lambda commit_records: interim <= decode_ids(commit_records[0].commit.state.fed_back)
        )
    assert report["interim_batch_count"] > 200
    job.assert_audit_passes()


@pytest.mark.usefixtures("without_standbys")
def test_capacity_of_a_stage_on_the_control_thread_includes_its_passes(create_job):
    """Routing divides the batches by it. A batch takes 100 million operations, and no core makes 10**12 a second."""
    settings = {"model.stages": 2, "model.width": 64, "cluster.replicas": 1, "training.microbatches_per_step": 64}
    job = create_job(settings)
    job.start_training()

    def list_capacities(records):
        reports = (report for record in records.values() for report in record.replicas)
        return [report.capacity for report in reports if report.forward_count > 50]

    capacities = list_capacities(job.wait_for_commit_records(lambda records: len(list_capacities(records)) == 2))
    assert all(0 < capacity < 10_000 for capacity in capacities), capacities
