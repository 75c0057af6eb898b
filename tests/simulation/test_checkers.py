"""Rare correct behaviour that the checkers must accept, each with a similar bug that they must reject."""

import pytest
from msgspec.structs import replace

from tests.simulation.model import Violation
from tests.simulation.runs import start_training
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
