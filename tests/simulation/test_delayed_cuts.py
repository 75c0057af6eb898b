"""Under `delayed`, the first stage issues no batch past a cut until the cut is complete."""

import pytest

from tests.simulation.legacy import install_commit_record
from tests.simulation.model import State, create_mask
from tests.simulation.progress import run_until
from tests.simulation.runs import finish_job
from tests.simulation.scenario import create_cluster


@pytest.mark.parametrize("seed", range(4))
def test_first_stage_does_not_wait_for_a_cut_that_its_applied_batches_have_overtaken(seed):
    """The sums that miss their step join the next one, whose batches the cut holds back."""
    shape = {"stage_count": 2, "replica_count": 2, "batches_per_step": 2, "batch_microbatches": 1}
    cluster = create_cluster(seed, rule="delayed", max_staleness_steps=3, microbatch_count=80, **shape)
    prefix = create_mask(range(20))
    install_commit_record(cluster, State(0, None, 10, 1, 0, prefix | create_mask(range(41, 70, 2))), prefix)
    install_commit_record(cluster, State(1, None, 10, 1, 0, prefix), complete=0)
    for _ in range(3):
        cluster.request_checkpoint()
        run_until(cluster, lambda: cluster.served_request == cluster.checkpoint_request or cluster.is_finished())
    finish_job(cluster)
