"""Faults that close no link, and recovery from long outages, scripted on the simulator. All times are simulated."""

import pytest

from kinetic.protocol.messages import Kind, Sync
from kinetic.protocol.stage.stepper import Stepper
from kinetic.worker.watchdog import Watchdog
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for
from tests.simulation.runs import finish_job, start_training
from tests.simulation.scenario import create_cluster


def measure_longest_gap(cluster, stage, seconds):
    """Return the longest time within the next `seconds` in which `stage` saves no update."""
    history, gap_seconds, saved_at = cluster.checkers.histories[stage], 0, cluster.scheduler.now
    for _ in range(100 * seconds):
        applied = history.applied
        cluster.scheduler.run_for(0.01)
        gap_seconds = max(gap_seconds, cluster.scheduler.now - saved_at)
        if history.applied != applied:
            saved_at = cluster.scheduler.now
    return gap_seconds


@pytest.mark.parametrize("start_seconds", [0.3, 2], ids=["first pass", "later pass"])
@pytest.mark.parametrize("is_leader", [False, True])
@pytest.mark.parametrize("stage", range(3))
def test_two_replicas_take_the_batches_of_one_whose_pass_never_returns(stage, is_leader, start_seconds):
    cluster = create_cluster(replica_count=3, batches_per_step=6, microbatch_count=10**5)
    cluster.scheduler.run_for(start_seconds)
    cluster.find_machine(stage, is_leader=is_leader).process.passes.start_hang()
    run_for(cluster, 3)
    issued_count = cluster.checkers.issued_count
    assert measure_longest_gap(cluster, stage, 4) < 0.5
    assert issued_count and not ~cluster.checkers.complete & (1 << issued_count) - 1


@pytest.mark.parametrize(("rule", "replica_count"), [("synthetic", 1), ("backprop", 3)])
@pytest.mark.parametrize("queue_name", ["passes", "steps"])
@pytest.mark.parametrize("stage", [0, 1])
def test_watchdog_ends_a_hung_first_job_that_no_other_replica_can_time(stage, queue_name, rule, replica_count):
    shape = {"stage_count": 2, "replica_count": replica_count, "batches_per_step": 1, "microbatch_count": 20}
    cluster = create_cluster(rule=rule, **shape)
    faults, watchdogs = Faults(cluster), {}
    for machine in cluster.get_machines(stage):
        cluster.start_process(machine)
        getattr(machine.process, queue_name).start_hang()
        watchdogs[machine.process] = Watchdog(cluster.plan, machine.process, 0)
    while not cluster.is_finished():
        assert cluster.scheduler.now < 50 * replica_count
        cluster.scheduler.run_for(1)
        for process, watchdog in watchdogs.items():
            watchdog.add_time(1)
            if process.is_alive and watchdog.describe_hang():
                faults.restart_machine(process.machine, 0.1, is_power_loss=False)
    cluster.checkers.check_finished()
    assert not all(process.is_alive for process in watchdogs)


@pytest.mark.parametrize("stage", [0, 1])
def test_leader_whose_device_hangs_is_replaced(stage):
    cluster = start_training(create_cluster(replica_count=3, batches_per_step=3, microbatch_count=10**5))
    process = cluster.get_leader(stage).process
    process.passes.start_hang()
    process.steps.start_hang()
    run_for(cluster, 25)
    assert cluster.commit_records[stage].term == 2 and measure_longest_gap(cluster, 2, 2) < 0.5


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("pass_seconds", [2.5, 10])
def test_passes_that_hold_the_interpreter_lock_run_once(pass_seconds, replica_count):
    costs = {"pass_seconds": pass_seconds, "passes_hold_lock": True, "failure_timeout_seconds": 1.5}
    cluster = create_cluster(replica_count=replica_count, microbatch_count=24, **costs)
    finish_job(cluster)
    cluster.checkers.check_repeated_work(1)


def partition_a_leader_partially(seed):
    """It reaches the store and the next stage, but not its followers or the previous stage."""
    shape = {"replica_count": 5, "batches_per_step": 5, "durable_copies": 3, "microbatch_count": 200_000}
    cluster = start_training(create_cluster(seed, **shape))
    address = cluster.commit_records[1].leader.address
    unreachable = {machine.address for stage in (0, 1) for machine in cluster.get_machines(stage)} - {address}
    cluster.network.add_partition(lambda *pair: address in pair and not unreachable.isdisjoint(pair))
    step = cluster.commit_records[1].step
    cluster.scheduler.run_for(8)
    if cluster.commit_records[1].commit.state.step < step + 30:
        raise Violation("progress", "stage 1 has not resumed 8 s after the partition")
    return cluster


def test_partially_partitioned_leader_is_replaced_once():
    cluster = partition_a_leader_partially(0)
    assert measure_longest_gap(cluster, 1, 12) < 0.5 and cluster.commit_records[1].term == 2


@pytest.mark.parametrize("reduction", ["leader", "tree"])
def test_steps_resume_at_once_after_an_outage_of_90_seconds(reduction):
    shape = {"stage_count": 2, "replica_count": 5, "batches_per_step": 5, "max_staleness_steps": 50}
    cluster = start_training(create_cluster(reduction=reduction, microbatch_count=10**5, **shape))
    Faults(cluster).inject_stage_cutoff(90, stage=0)
    cluster.scheduler.run_for(90)
    assert measure_longest_gap(cluster, 1, 8) < 2


def test_no_interim_gradient_awaits_a_true_one_after_a_kill_behind_a_stopped_stage():
    shape = {"stage_count": 4, "replica_count": 1, "interim_backlog_steps": 3, "microbatch_count": 800}
    cluster = start_training(create_cluster(**shape))
    faults, history = Faults(cluster), cluster.checkers.histories[1]
    cluster.machines[3].process.pause_for(4)
    cluster.scheduler.run_for(4)
    assert history.newest.had_interim & ~history.newest.had_feedback
    faults.restart_machine(cluster.machines[1], 0.1, is_power_loss=False)
    finish_job(cluster, faults)
    assert [history.newest.awaiting_count for history in cluster.checkers.histories] == [0] * 4


REFUSED_UPDATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 701: refusals cause replays")


@pytest.mark.parametrize("seed", [0, 1, 2, 3, pytest.param(15, marks=REFUSED_UPDATE)])
def test_replays_that_overtake_the_ledger_view_restart_few_further_batches(seed):
    """A refused sum of late gradients would restart its other batches, whose replays would cause more refusals."""
    shape = {"stage_count": 5, "replica_count": 5, "batches_per_step": 10, "reduction": "tree", "pass_seconds": 0.01}
    cluster = start_training(create_cluster(seed, interim_backlog_steps=0, microbatch_count=10**5, **shape))

    def count_restarts():
        return sum(host.node.replica.create_report(has_leader=True).restart_count for host in cluster.get_hosts(0))

    cluster.network.filters.append(lambda _, __, message: 0.3 * (type(message) is Sync))
    for machine in cluster.machines:  # so that the tables change, and replays reach other replicas
        machine.slowdown = cluster.random.uniform(1, 3)
    cluster.scheduler.run_for(1)
    for end in list(cluster.network.open_ends):
        if end.stage == 0 and end.remote_address.startswith("s1"):
            end.break_link()
    restart_count = count_restarts()
    run_for(cluster, 5)
    assert 0 < count_restarts() <= 1.1 * restart_count  # a repeated update must still be refused


def test_refused_feedback_is_repeated_once_k_binds_although_the_next_stage_cannot_save(monkeypatch):
    cluster = start_training(create_cluster(stage_count=2, max_staleness_steps=3, microbatch_count=1000))
    history, accept_contribution = cluster.checkers.histories[0], Stepper.accept_contribution

    def refuse_feedback(stepper, message, on_added):
        return message.kind != Kind.FEEDBACK and accept_contribution(stepper, message, on_added)

    with monkeypatch.context() as commit_patch:
        leader = next(filter(None, (host.node.leader for host in cluster.get_hosts(1))))
        commit_patch.setattr(leader, "_is_commit_due", lambda stepper: False)
        with monkeypatch.context() as refusal_patch:
            refusal_patch.setattr(Stepper, "accept_contribution", refuse_feedback)
            cluster.scheduler.run_for(2)
        paused_step = history.newest.step
        cluster.scheduler.run_for(3)
        assert history.newest.step > paused_step + 10
    finish_job(cluster)


def test_last_partial_step_closes_soon_after_a_hung_pass():
    """Bug 721."""
    settings = {"stage_count": 2, "replica_count": 1, "durable_copies": 1, "batch_microbatches": 1}
    cluster = create_cluster(batches_per_step=3, microbatch_count=26, pass_seconds=0.3, **settings)
    while cluster.checkers.forward_counts[1] < 24:
        cluster.scheduler.run_for(0.01)
    (passes := cluster.machines[1].process.passes).start_hang()
    cluster.scheduler.run_for(80)
    passes.end_hang()
    cluster.scheduler.run_for(10)
    assert cluster.is_finished()
