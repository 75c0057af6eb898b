"""Under `delayed`, the first stage issues no batch past a cut until the cut is complete."""

import pytest

from kinetic.protocol.stage.stepper import Stepper
from tests.simulation.faults import Faults
from tests.simulation.legacy import install_commit_record
from tests.simulation.model import State, create_mask
from tests.simulation.progress import run_until
from tests.simulation.runs import finish_job, start_training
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


def test_first_stage_stops_waiting_for_a_cut_that_a_later_stage_has_lost_with_its_leader(monkeypatch):
    """That stage closes the cut's step with a quorum, and its last batch waits for the next step."""
    shape = {"stage_count": 7, "replica_count": 2, "batches_per_step": 2, "microbatch_count": 120}
    cluster = start_training(create_cluster(rule="delayed", max_staleness_steps=3, **shape))
    Faults(cluster).restart_machine(cluster.get_leader(4), 0.1, is_power_loss=False)
    add_cut = Stepper.add_cut
    monkeypatch.setattr(Stepper, "add_cut", lambda stepper, cut: stepper._stage == 4 or add_cut(stepper, cut))
    run_until(cluster, lambda: cluster.commit_records[4].term > 1)
    cluster.request_checkpoint()
    finish_job(cluster)
    assert cluster.announced_cuts and cluster.commit_records[0].term == 1
