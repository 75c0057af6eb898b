"""The reported lost time against the simulator's truth: the time minus what the same steps take without faults."""

import pytest

from kinetic.monitor.status.lost_time import compute_lost_time
from kinetic.protocol.records import Charge
from tests.simulation.standbys import measure_goodput, scale_slowdown, start_cluster


class Job:
    def __init__(self, replica_count, **changes):
        self.cluster = start_cluster(3, replica_count, pass_seconds=0.02, has_standbys=False, **changes)
        self.run_for = self.cluster.scheduler.run_for
        step = self.get_step()
        self.run_for(8)
        self._started_at, self._step = self.cluster.scheduler.now, self.get_step()
        self._step_seconds = 8 / (self._step - step)

    def get_step(self):
        return self.cluster.get_leader(2).process.node.leader._stepper.step

    def get_true_loss(self):
        return self.cluster.scheduler.now - self._started_at - (self.get_step() - self._step) * self._step_seconds

    def get_lost_time(self, silent_stages=()):
        return compute_lost_time(self.cluster.plan, self.cluster.commit_records, silent_stages)


def test_job_with_noisy_passes_loses_no_time():
    job = Job(2, jitter=0.9)
    job.run_for(10)
    lost = job.get_lost_time()
    assert lost.lag_seconds + lost.failure_seconds < 0.01 * lost.wall_seconds
    assert not lost.is_rate_uncertain


def test_slow_follower_is_charged_what_the_job_loses():
    job = Job(3)
    machine = job.cluster.find_machine(1, is_leader=False)
    machine.slowdown = 10
    job.run_for(15)
    lost = job.get_lost_time()
    assert lost.lag_seconds == pytest.approx(job.get_true_loss(), rel=0.15)
    assert [(cause.stage, cause.lag_seconds) for cause in lost.stages] == [(1, lost.lag_seconds)]
    assert [cause.host for cause in lost.hosts] == [machine.disk.host]
    assert lost.failure_seconds == 0


def test_overlapping_lag_is_charged_once():
    job = Job(1)
    for factor, seconds in ((4, 8), (1 / 4, 5)):
        scale_slowdown(job.cluster, 0, factor)
        scale_slowdown(job.cluster, 1, factor)
        job.run_for(seconds)
    lost = job.get_lost_time()
    assert lost.lag_seconds == pytest.approx(job.get_true_loss(), rel=0.15)
    assert {cause.stage for cause in lost.stages} == {0, 1}
    for causes in (lost.stages, lost.hosts):
        assert sum(cause.lag_seconds for cause in causes) == pytest.approx(lost.lag_seconds, abs=0.05)


@pytest.mark.parametrize("stage", [0, 1, 2])
def test_outage_is_a_failure_while_it_lasts_and_after_the_restart(stage):
    job = Job(1)
    machine = job.cluster.get_leader(stage)
    job.cluster.stop_process(machine, is_power_loss=True)
    job.run_for(10)
    assert job.get_lost_time([stage]).failure_seconds == pytest.approx(10, rel=0.1)
    job.cluster.start_process(machine)
    job.run_for(10)
    lost = job.get_lost_time()
    assert lost.failure_seconds == pytest.approx(job.get_true_loss(), rel=0.1)
    assert [(cause.host, cause.lag_seconds) for cause in lost.hosts] == [(machine.disk.host, 0)]


def test_charges_of_many_machines_stay_bounded_and_keep_their_sum_and_the_greatest():
    job = Job(1)
    timekeeper = job.cluster.get_leader(1).process.node.leader._timekeeper
    timekeeper._add_charge(Charge(("lag", "worst"), 50.0, 0))
    for index in range(1000):
        timekeeper._add_charge(Charge(("failure" if index % 2 else "lag", f"host-{index}"), 1.0, 0))
    charges = timekeeper.account.charges
    assert len(charges) <= 26
    assert sum(charge.seconds for charge in charges) == 1050
    assert Charge(("lag", "worst"), 50.0, 0) in charges


@pytest.mark.parametrize("replica_count", [1, 3])
def test_job_that_is_never_free_of_lag_reports_most_of_its_loss(replica_count):
    """Bug 590. Standbys take the slow stage's work, so no stage ever runs at the lag-free rate."""
    shape = {"stage_count": 4, "replica_count": replica_count, "pass_seconds": 0.02}
    usual_rate, cluster = measure_goodput(start_cluster(**shape), 4), start_cluster(**shape)
    scale_slowdown(cluster, 1, 4)
    true_seconds = 30 * (1 - measure_goodput(cluster, 30) / usual_rate)
    lost = compute_lost_time(cluster.plan, cluster.commit_records)
    assert lost.is_rate_uncertain and lost.stages[0].stage == 1
    assert 0.7 * true_seconds < lost.lag_seconds < 1.05 * true_seconds


def test_mild_contention_is_charged_to_its_machine():
    """Bug 591."""
    job = Job(1)
    scale_slowdown(job.cluster, 1, 1.5)
    job.run_for(10)
    assert [(cause.stage, cause.lag_seconds) for cause in job.get_lost_time().stages] == [
        (1, pytest.approx(job.get_true_loss(), rel=0.15))
    ]


@pytest.mark.parametrize("has_standbys", [False, True])
def test_overlapping_failures_after_lag_are_charged_once(has_standbys):
    """Bug 881. Two stages are frozen together, with the workers of their standbys."""
    shape = {"stage_count": 4, "replica_count": 1, "pass_seconds": 0.02, "outruns_slower_stages": False}
    cluster = start_cluster(**shape, has_standbys=has_standbys)
    usual_rate = measure_goodput(cluster, 8)
    scale_slowdown(cluster, 1, 4)
    goodput = measure_goodput(cluster, 20)
    scale_slowdown(cluster, 1, 1 / 4)
    lag_seconds = 30 - (20 * goodput + 10 * measure_goodput(cluster, 10)) / usual_rate
    for machine in cluster.get_machines(2) + cluster.get_machines(3):
        machine.process.pause_for(10)
    failure_seconds = 20 * (1 - measure_goodput(cluster, 20) / usual_rate)
    lost = compute_lost_time(cluster.plan, cluster.commit_records)
    assert (lost.lag_seconds, lost.failure_seconds) == pytest.approx((lag_seconds, failure_seconds), abs=1)
    assert {cause.stage for cause in lost.stages if cause.failure_seconds > 1} == {2, 3}


def test_failures_after_lag_are_charged_no_more_than_their_duration():
    """Bug 881."""
    job = Job(1, outruns_slower_stages=False)
    scale_slowdown(job.cluster, 1, 5)
    job.run_for(20)
    scale_slowdown(job.cluster, 1, 1 / 5)
    for stages in ([2], [0, 1]):
        for stage in stages:
            job.cluster.get_leader(stage).process.pause_for(10)
        job.run_for(20)
    assert 19 < job.get_lost_time().failure_seconds < 22


def test_wait_for_a_frozen_stage_is_not_charged_to_lag_that_follows_it():
    """Bug 881."""
    job = Job(1, outruns_slower_stages=False)
    job.cluster.get_leader(1).process.pause_for(20)
    job.run_for(15)
    scale_slowdown(job.cluster, 2, 4)
    job.run_for(10)
    assert sum(charge.seconds for charge in job.cluster.commit_records[2].time_account.charges) < 8


def test_replay_of_a_lead_after_a_failure_takes_no_time_from_lag():
    """Bug 881. Stage 1 makes no step for longer than its outage, but the later stages run meanwhile."""
    cluster = start_cluster(4, 1, pass_seconds=0.02, has_standbys=False)
    usual_rate = measure_goodput(cluster, 8)
    scale_slowdown(cluster, 2, 4)
    lag_seconds = 15 * (1 - measure_goodput(cluster, 15) / usual_rate)
    scale_slowdown(cluster, 2, 1 / 4)
    cluster.stop_process(machine := cluster.get_leader(1), is_power_loss=True)
    cluster.scheduler.call_later(8, cluster.start_process, machine)
    failure_seconds = 18 * (1 - measure_goodput(cluster, 18) / usual_rate)
    lost = compute_lost_time(cluster.plan, cluster.commit_records)
    assert (lost.lag_seconds, lost.failure_seconds) == pytest.approx((lag_seconds, failure_seconds), abs=1)
