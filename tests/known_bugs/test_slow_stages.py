"""Open bugs of flow control, on the simulator. All times are simulated."""

import pytest

from kinetic.config import load_config
from kinetic.job.planning import create_plan
from kinetic.protocol.stage.stepper import Stepper
from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import finish_job, run_seed
from tests.simulation.scenario import create_cluster
from tests.simulation.standbys import start_cluster


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 53: by default, a larger stage holds the earlier ones")
def test_earlier_stages_train_to_the_default_limit_before_a_stage_that_is_slow_from_its_start():
    plan = create_plan(load_config(None, ["model.stages=4"]), 10**4, 1 << 30, None, None)
    limits = {"microbatch_count": 10**6, "max_unsaved_steps": 10**6, "max_staleness_steps": 200}
    cluster = create_cluster(stage_count=4, replica_count=1, outruns_slower_stages=plan.outruns_slower_stages, **limits)
    cluster.get_machines(2)[0].slowdown = 10
    run_for(cluster, 40)
    lead_steps = cluster.checkers.window.get_lead_steps(0, 2)
    check_promise(lead_steps >= 100, f"stage 0 leads by {lead_steps} steps with max_staleness_steps=200")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 53: a stage with slow links holds the earlier ones")
def test_earlier_stages_train_to_their_limit_before_a_stage_with_slow_links():
    limits = {
        "microbatch_count": 10**6,
        "max_unsaved_steps": 10**6,
        "max_staleness_steps": 100,
        "buffer_bytes": 1 << 30,
    }
    cluster = create_cluster(stage_count=3, replica_count=1, durable_copies=1, activation_bytes=200_000, **limits)
    cluster.get_machines(1)[0].bytes_per_second = 2e6
    run_for(cluster, 40)
    lead_steps = cluster.checkers.window.get_lead_steps(0, 1)
    check_promise(lead_steps >= 90, f"stage 0 leads by {lead_steps} steps with max_staleness_steps=100")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 600: these jobs have no standbys")
@pytest.mark.parametrize("rule", ["backprop", "delayed"])
def test_job_with_one_replica_has_standbys(rule):
    config = load_config(None, ["model.stages=4", "cluster.replicas=1", f"training.rule={rule}"])
    plan = create_plan(config, 10**4, 1 << 30, None, None)
    check_promise(plan.has_standbys, "plan.has_standbys is False")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 696: the term passes through a standby")
@pytest.mark.parametrize("replica_count", [2, 3])
def test_slow_leader_with_healthy_replicas_causes_one_handover(replica_count):
    cluster = start_cluster(3, replica_count, pass_seconds=0.02, outruns_slower_stages=False)
    first_term = cluster.commit_records[1].term
    cluster.find_machine(1, is_leader=True).slowdown = 10
    run_until(cluster, lambda: cluster.commit_records[1].term > first_term)
    run_for(cluster, 10)
    handover_count = cluster.commit_records[1].term - first_term
    check_promise(handover_count == 1, f"stage 1 had {handover_count} handovers")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 698: one duplicate makes the leader refuse a sum")
def test_batch_that_was_taken_from_a_slow_replica_causes_no_refusal_of_other_batches(monkeypatch):
    """About one seed in six shows it, so a change of the protocol's timing does not hide it in all."""
    refused_batches, accept_contribution = [], Stepper.accept_contribution

    def record_refusal(stepper, message, on_added):
        new_batches = [batch for batch in message.batches if batch not in stepper.accepted[message.kind]]
        is_accepted = accept_contribution(stepper, message, on_added)
        if not is_accepted and len(new_batches) < len(message.batches):
            refused_batches.extend(new_batches)
        return is_accepted

    monkeypatch.setattr(Stepper, "accept_contribution", record_refusal)
    settings = {"stage_count": 4, "replica_count": 1, "batches_per_step": 3, "batch_microbatches": 1, "window_bytes": 1}
    settings |= {"microbatch_count": 138, "max_unsaved_steps": 2, "interim_backlog_steps": 1, "has_standbys": True}
    settings |= {"pass_seconds": 0.001, "jitter": 0.9, "latency_seconds": 0.0002, "event_delay_seconds": 0.002}
    for seed in range(50):
        cluster = create_cluster(
            seed, outruns_slower_stages=False, weights_bytes=100_000, fsync_seconds=0.002, **settings
        )
        machine = cluster.get_machines(2)[0]
        machine.slowdown, machine.is_contended = 10, True
        finish_job(cluster)
        check_promise(not refused_batches, f"with seed {seed}, the batches {refused_batches} were refused")


@pytest.mark.parametrize(
    ("seed", "symptom"),
    [
        pytest.param(seed, symptom, marks=pytest.mark.xfail(raises=PromiseError, reason=f"bug {number}: {reason}"))
        for number, reason, seed, symptom in [
            (697, "noisy passes look like lag", 805207, "ahead of a stage that does not lag"),
            (698, "a slow replica's batches run again", 2001319, "forward passes for"),
        ]
    ],
)
def test_seed_without_a_failure_passes_its_checkers(seed, symptom):
    """The marks are not strict, since any change of the protocol's timing can hide a seed's bug."""
    try:
        run_seed(seed)
    except Violation as violation:
        check_promise(symptom not in str(violation), str(violation))
        raise


@pytest.mark.xfail(strict=True, raises=Violation, reason="bug 1580: a leader queues too many sums after link resets")
def test_leader_queues_a_bounded_number_of_sums_after_repeated_link_resets():
    assert run_seed(7203874)["runs with faults"] == 1
