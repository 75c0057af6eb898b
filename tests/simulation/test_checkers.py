"""Rare correct behaviour that the checkers must accept, each with a similar bug that they must reject."""

import pytest
from msgspec.structs import replace

from kinetic.protocol.stage.stepper import Stepper
from tests.simulation.legacy import install_commit_record
from tests.simulation.model import State, Violation, create_mask
from tests.simulation.runs import finish_job, start_training
from tests.simulation.scenario import create_cluster


def cut_off_the_last_stage(seed):
    sizes = {"buffer_bytes": 636_000, "weights_bytes": 100_000, "has_uneven_batches": True}
    shape = {"stage_count": 3, "replica_count": 1, "batches_per_step": 8, "microbatch_count": 400}
    cluster = start_training(create_cluster(seed, pass_seconds=0.001, **sizes, **shape))
    cluster.network.add_partition(lambda *addresses: "s2r0" in addresses)
    cluster.scheduler.run_for(4)
    return cluster


def lacks_evicted_inputs(cluster):
    """Whether stage 1 reports no pause, although stage 0 has applied a step that stage 1 has not."""
    first, second = (cluster.commit_records[stage] for stage in (0, 1))
    return first.step > second.step and not second.replicas[0].pause


def test_stage_without_inputs_needs_a_pause_reason_from_the_stage_that_evicted_them():
    cluster = next(filter(lacks_evicted_inputs, map(cut_off_the_last_stage, range(300))))
    cluster.checkers.pushback.check_upstream_at_limit(2)

    record = cluster.commit_records[0]
    cluster.commit_records[0] = replace(record, replicas=[replace(record.replicas[0], pause=None)])
    with pytest.raises(Violation, match="P4: stage 0 is paused and reports"):
        cluster.checkers.pushback.check_upstream_at_limit(2)


def resume_with_a_backlog(seed):
    """Under release 0.2.0, stage 0 has applied later batches, so the step of its advance cut has a quorum early."""
    shape = {"stage_count": 2, "replica_count": 3, "batches_per_step": 1, "batch_microbatches": 1}
    cluster = create_cluster(seed, microbatch_count=100, trust=0.0, pass_seconds=0.1, **shape)
    prefix = create_mask(range(20))
    install_commit_record(cluster, State(0, None, 100, 1, 0, prefix | create_mask(range(20, 80, 3)), prefix), prefix)
    install_commit_record(cluster, State(1, None, 20, 1, 0, prefix), complete=0)
    finish_job(cluster)
    return cluster


def test_advance_cut_keeps_its_step_open_without_a_checkpoint_request():
    clusters = list(map(resume_with_a_backlog, range(6)))
    assert any(cluster.announced_cuts for cluster in clusters)


def test_arrival_age_that_is_one_step_too_low_is_rejected_in_a_run_with_advance_cuts(monkeypatch):
    count_arrival = Stepper._count_arrival

    def count_wrong_arrival(stepper, *arguments):
        arrival = count_arrival(stepper, *arguments)
        return replace(arrival, estimate_age_steps=arrival.estimate_age_steps - bool(stepper.cuts))

    monkeypatch.setattr(Stepper, "_count_arrival", count_wrong_arrival)
    with pytest.raises(Violation, match=r"P2: .* passed Arrival"):
        for seed in range(6):
            resume_with_a_backlog(seed)
