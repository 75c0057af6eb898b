"""The window and the buffers, scripted on the simulator. All times are simulated."""

import pytest

from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import finish_job, start_training
from tests.simulation.scenario import Scenario, create_cluster

ENDLESS = {"microbatch_count": 10**6, "max_unsaved_steps": 10**6, "max_staleness_steps": 2000}
ENDLESS["outruns_slower_stages"] = False  # `test_slow_stages.py` covers limits that the user has set


def set_slowdown(cluster, stage, slowdown, *, is_contended=False):
    for machine in cluster.get_machines(stage):
        machine.slowdown, machine.is_contended = slowdown, is_contended


def count_saved_steps(cluster, seconds, stage=0):
    history = cluster.checkers.histories[stage]
    step = history.newest.step
    cluster.scheduler.run_for(seconds)
    return history.newest.step - step


def run_uneven_chain(seed, replica_count=2):
    """The last stage is larger than the others, which is no lag with the default limits."""
    cluster = create_cluster(seed, stage_count=4, replica_count=replica_count, **ENDLESS)
    set_slowdown(cluster, 3, 5)
    cluster.checkers.window.end_lag()
    run_for(cluster, 20)
    return cluster


@pytest.mark.parametrize("replica_count", [1, 2])
def test_first_stage_stays_within_the_windows_of_a_slower_last_stage(replica_count):
    cluster = run_uneven_chain(0, replica_count)
    assert cluster.checkers.window.get_lead_steps() <= 3 * cluster.plan.window_steps
    assert "window" in {
        report.pause for commit_record in cluster.commit_records.values() for report in commit_record.replicas
    }
    assert not cluster.checkers.shed_counts.total()


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize(
    ("stages", "workers_per_core", "expected_stages"),
    [([3], 1, [3]), ([2, 3], 1, [2, 3]), ([0, 1, 2, 3], 1, []), ([3], 4, [])],
    ids=["one stage", "adjacent stages", "all stages", "by the job's own workers"],
)
def test_stages_that_are_contended_from_their_start(stages, workers_per_core, expected_stages, replica_count):
    cluster = create_cluster(stage_count=4, replica_count=replica_count, workers_per_core=workers_per_core, **ENDLESS)
    for stage in stages:
        set_slowdown(cluster, stage, 4, is_contended=True)
    run_for(cluster, 10)
    assert [stage for stage in range(4) if cluster.commit_records[stage].is_lagging] == expected_stages
    lead_steps = cluster.checkers.window.get_lead_steps()
    assert lead_steps > 50 if expected_stages else lead_steps <= 3 * cluster.plan.window_steps


def test_lagging_stage_lags_until_it_has_clearly_recovered():
    cluster, verdicts = start_training(create_cluster(**ENDLESS)), []
    run_for(cluster, 10)
    for slowdown in (1.75, 2.5, 1.75, 1.25):
        set_slowdown(cluster, 2, slowdown)
        run_for(cluster, 2)
        verdicts.append(cluster.commit_records[2].is_lagging)
    assert verdicts == [False, True, True, False]


@pytest.mark.parametrize(("replica_count", "batches_per_step"), [(3, 1), (6, 3)])
def test_window_holds_with_fewer_batches_in_a_step_than_replicas(replica_count, batches_per_step):
    shape = {"stage_count": 2, "replica_count": replica_count, "batches_per_step": batches_per_step}
    cluster = create_cluster(jitter=0.9, **shape, **ENDLESS)
    set_slowdown(cluster, 1, 3)
    cluster.checkers.window.end_lag()
    run_for(cluster, 60)


def run_outage_after_a_slowdown(seed, replica_count=2):
    """Return the first stage's steps in 10 s each: healthy, before a slowed stage, and before a stopped one."""
    cluster = start_training(create_cluster(seed, replica_count=replica_count, **ENDLESS))
    window, healthy_count = cluster.checkers.window, count_saved_steps(cluster, 10)
    set_slowdown(cluster, 2, 4)
    window.start_slowdown(2)
    slowed_count = count_saved_steps(cluster, 10)
    set_slowdown(cluster, 2, 1)
    window.end_lag()
    run_for(cluster, 8)
    if (lead_steps := window.get_lead_steps()) > 2 * cluster.plan.window_steps:
        raise Violation("window", f"a backlog of {lead_steps} steps has not drained")
    Faults(cluster).inject_stage_cutoff(10, stage=2)
    window.start_cutoff(2)
    return healthy_count, slowed_count, count_saved_steps(cluster, 10)


@pytest.mark.parametrize("replica_count", [1, 2])
def test_backlog_of_a_slowdown_drains_and_leaves_headroom_for_an_outage(replica_count):
    healthy_count, slowed_count, outage_count = run_outage_after_a_slowdown(0, replica_count)
    assert min(slowed_count, outage_count) >= healthy_count > 100


def test_slowed_stage_sheds_only_while_it_lags():
    cluster = start_training(create_cluster(**ENDLESS))
    shed_counts = []
    for slowdown in (1, 4, 1, 1):
        set_slowdown(cluster, 1, slowdown)
        cluster.checkers.shed_counts.clear()
        run_for(cluster, 5)
        shed_counts.append(+cluster.checkers.shed_counts)
    assert not shed_counts[0] and not shed_counts[3]
    assert shed_counts[1].keys() == {1} and shed_counts[1][1] > 50


def test_last_stage_keeps_its_rate_beyond_max_staleness_steps():
    """It gets no feedback, so K must not end its overlap of passes with the reduction."""
    shape = {"stage_count": 2, "replica_count": 3, "batches_per_step": 6, "latency_seconds": 0.01}
    cluster = start_training(create_cluster(pass_seconds=0.004, **shape, **ENDLESS | {"max_staleness_steps": 300}))
    early_count = count_saved_steps(cluster, 4, stage=1)
    assert cluster.commit_records[1].step < 297
    run_until(cluster, lambda: cluster.commit_records[1].step > 300)
    assert count_saved_steps(cluster, 4, stage=1) > 0.9 * early_count


def fill_buffers_after_failed_spills(seed):
    threshold_count = 20
    limits = {"spill_threshold_bytes": threshold_count * Scenario().batch_bytes, "microbatch_count": 600}
    cluster = start_training(create_cluster(seed, stage_count=4, replica_count=1, **limits))
    faults, (host,) = Faults(cluster), cluster.get_hosts(0)
    host.process.disk.is_full = True
    faults.inject_stage_cutoff(10, stage=3)
    cluster.scheduler.run_for(9)
    if (saved_context_count := host.model.usage["saved_contexts"]) > threshold_count + 1:
        raise Violation("P4", f"{host.address} holds {saved_context_count} batches in memory after a failed spill")
    assert cluster.commit_records[0].replicas[0].pause == "buffer"
    host.process.disk.is_full = False
    finish_job(cluster, faults)


def test_failed_spill_pushes_back():
    fill_buffers_after_failed_spills(0)


def test_spilling_continues_once_the_disk_has_recovered():
    limits = {"spill_threshold_bytes": 20 * Scenario().batch_bytes, **ENDLESS}
    cluster = start_training(create_cluster(stage_count=4, replica_count=1, **limits))
    (host,) = cluster.get_hosts(0)
    host.process.disk.is_full = True
    Faults(cluster).inject_stage_cutoff(30, stage=3)
    cluster.scheduler.run_for(5)
    host.process.disk.is_full = False
    cluster.scheduler.run_for(20)
    assert host.model.usage["saved_contexts"] > 40


def test_outage_does_not_count_as_the_gap_between_batches():
    cluster = create_cluster(stage_count=3, replica_count=2, batches_per_step=64, **ENDLESS)
    set_slowdown(cluster, 0, 20)
    contributor = start_training(cluster).get_hosts(2)[0].node.replica._contributor
    run_until(cluster, lambda: len(contributor._pending) >= 3)
    Faults(cluster).inject_stage_cutoff(12, stage=1)
    for _ in range(60):
        cluster.scheduler.run_for(0.5)
        assert contributor._gap_seconds < 10


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
def test_replica_behind_a_slow_stage_holds_few_sums_of_a_large_step(rule):
    cluster = create_cluster(stage_count=3, replica_count=2, batches_per_step=64, rule=rule, **ENDLESS)
    set_slowdown(cluster, 0, 60)
    counts = []
    for _ in range(400):
        cluster.scheduler.run_for(0.5)
        counts += [len(host.node.replica._contributor._pending) for i in (1, 2) for host in cluster.get_hosts(i)]
    assert cluster.commit_records[2].step >= 1 and 0 < max(counts) <= 6


def test_replica_holds_few_sums_of_batches_that_are_far_apart():
    cluster = create_cluster(stage_count=2, replica_count=2, batches_per_step=64, **ENDLESS)
    set_slowdown(cluster, 0, 1000)
    for _ in range(100):
        cluster.scheduler.run_for(5)
        assert all(len(host.node.replica._contributor._pending) <= 6 for host in cluster.get_hosts(1))


def test_handover_replays_the_batches_of_released_sums():
    cluster = create_cluster(stage_count=2, replica_count=2, batches_per_step=64, microbatch_count=256)
    set_slowdown(cluster, 0, 1000)
    cluster.scheduler.run_for(180)
    assert cluster.checkers.forward_counts[1] > 12 and not cluster.commit_records[1].step
    faults, leader = Faults(cluster), cluster.get_leader(1)
    faults.stop_gracefully(leader, lambda: faults.restart_machine(leader, 0.1, is_power_loss=False))
    set_slowdown(cluster, 0, 1)
    cluster.scheduler.run_for(40)
    finish_job(cluster, faults)


@pytest.mark.parametrize("stage", [2, 3])
def test_stage_that_is_slowed_while_it_runs_only_replays_lags(stage, monkeypatch):
    cluster = start_training(create_cluster(stage_count=4, replica_count=1, **ENDLESS))
    monkeypatch.setattr(cluster.get_hosts(1)[0].node.leader, "_is_commit_due", lambda stepper: False)
    cluster.scheduler.run_for(20)
    Faults(cluster).restart_machine(cluster.machines[1], 0.1, is_power_loss=False)
    cluster.scheduler.run_for(4)
    set_slowdown(cluster, stage, 10)
    cluster.scheduler.run_for(3)
    assert cluster.commit_records[stage].is_lagging
    assert count_saved_steps(cluster, 4, stage=1) > 30


@pytest.mark.parametrize(("slowdown", "expected_term"), [(10, 1), (30, 1), (90, 2)])
def test_leader_hands_over_only_for_more_contention_than_the_job_causes(slowdown, expected_term):
    cluster = start_training(create_cluster(workers_per_core=30, **ENDLESS))
    leader = cluster.get_leader(1)
    leader.slowdown, leader.is_contended = slowdown, True
    run_for(cluster, 20)
    assert cluster.commit_records[1].term == expected_term
