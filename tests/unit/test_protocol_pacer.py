"""The pacer on its own, with scripted heads and a simulated clock."""

import pytest
from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.pacer import Pacer
from kinetic.protocol.records import Head, Member, ProcessLoad
from kinetic.protocol.replica import Replica
from tests.simulation.scenario import DEFAULT_PLAN

MEMBER = Member("worker", "address", "host", 0)
PLAN = replace(DEFAULT_PLAN, stage_count=2, replica_count=2, target_utilization=0.9, backlog_seconds=5.0)
FAST_LOAD = ProcessLoad(capacity=100, work_seconds=0.005, utilization=0.45)
SLOW_LOAD = ProcessLoad(capacity=50, work_seconds=0.01, utilization=0.9)
CAPACITY = PLAN.replica_count * SLOW_LOAD.capacity
PACED_RATE = PLAN.target_utilization * CAPACITY


class Chain:
    """Two stages, of which the second is the slower. The backlog waits in the first stage's outboxes."""

    def __init__(self, plan=PLAN):
        self.context = Context(plan, 0, MEMBER, 1, now=0.0)
        self.pacer = Pacer(self.context)
        self.backlog_count = 0
        self._complete_count = 0
        self._report = Replica(self.context, None).create_report()

    def run_for(self, seconds, loads=(FAST_LOAD, SLOW_LOAD), *, service_rate=CAPACITY):
        """Update the pacer once a second, and return the number of batches that it issued in the last second."""
        for _ in range(seconds):
            self.pacer.update_rate(self._create_heads(loads), self._complete_count)
            issue_count = 0
            for _ in range(100):
                self.context.now += 0.01
                issue_count += self.issue_batches()
            served_count = min(service_rate, self.backlog_count + issue_count)
            self.backlog_count += issue_count - served_count
            self._complete_count += served_count
        return issue_count

    def issue_batches(self, max_count=1000):
        issue_count = 0
        while issue_count < max_count and self.pacer.is_issue_due():
            self.pacer.record_issue()
            issue_count += 1
        return issue_count

    def _create_heads(self, loads):
        heads = {}
        for stage, load in enumerate(loads):
            outbox_batches = 0 if stage else self.backlog_count // PLAN.replica_count
            reports = (replace(self._report, load=load, outbox_batches=outbox_batches),) * PLAN.replica_count
            heads[stage] = Head(1, MEMBER, replicas=reports if load else ())
        return heads


@pytest.fixture
def chain():
    chain = Chain()
    chain.context.now += 1
    chain.run_for(60)
    return chain


def approximate_rate(rate):
    return pytest.approx(rate, abs=1.5)


def test_rate_is_the_target_share_of_the_slowest_stage_capacity(chain):
    assert chain.run_for(1) == approximate_rate(PACED_RATE)
    assert chain.backlog_count == 0


@pytest.mark.parametrize(
    "load", [SLOW_LOAD, ProcessLoad(0, 0, 1.0), ProcessLoad(5, 0.1, 1.0)], ids=["cut off", "restarted", "slow"]
)
def test_rate_is_kept_behind_a_stage_that_completes_nothing(chain, load):
    rates = [chain.run_for(1, (FAST_LOAD, load), service_rate=0) for _ in range(40)]
    assert rates == [approximate_rate(PACED_RATE)] * 40


def test_throttled_stage_does_not_lower_the_rate(chain):
    load = replace(SLOW_LOAD, capacity=25, slowdown=10.0)
    assert chain.run_for(300, (FAST_LOAD, load), service_rate=5) == approximate_rate(PACED_RATE)


def test_rate_follows_a_lasting_loss_of_capacity(chain):
    load = replace(SLOW_LOAD, capacity=25)
    assert chain.run_for(300, (FAST_LOAD, load), service_rate=50) == approximate_rate(PACED_RATE / 2)


def test_backlog_drains_once_the_chain_is_back_at_full_speed(chain):
    chain.run_for(20, service_rate=0)
    assert chain.backlog_count > 19 * PACED_RATE
    assert chain.run_for(10) == approximate_rate(PACED_RATE / 2)
    assert chain.run_for(40) == approximate_rate(PACED_RATE)
    assert chain.backlog_count == 0


def test_backlog_below_backlog_seconds_is_kept_only_while_a_stage_lags(chain):
    lagging_loads = (replace(FAST_LOAD, work_seconds=0.02), SLOW_LOAD)
    chain.run_for(2, lagging_loads)
    chain.backlog_count = 3 * CAPACITY
    assert chain.run_for(5, lagging_loads) == approximate_rate(PACED_RATE)
    assert chain.run_for(5) < 0.8 * PACED_RATE


def test_source_keeps_its_rate_while_faster_stages_drain_the_backlog():
    chain, loads = Chain(), (SLOW_LOAD, FAST_LOAD)
    chain.run_for(60, loads)
    chain.backlog_count = 2 * CAPACITY
    assert chain.run_for(1, loads, service_rate=2 * CAPACITY) == approximate_rate(PACED_RATE)


def test_one_sample_of_a_throttled_stage_counts_as_lag(chain):
    chain.backlog_count = 3 * CAPACITY
    chain.run_for(1, (replace(FAST_LOAD, slowdown=4.0), SLOW_LOAD))
    assert chain.run_for(1) == approximate_rate(PACED_RATE)


def test_rate_is_probed_upwards_while_every_stage_is_idle(chain):
    idle_loads = (FAST_LOAD, replace(SLOW_LOAD, utilization=0.5))
    assert chain.run_for(2, idle_loads, service_rate=2 * CAPACITY) == approximate_rate(1.4 * PACED_RATE)
    chain.backlog_count = 2 * CAPACITY
    assert chain.run_for(1, idle_loads) < PACED_RATE


def test_burst_after_a_stall_is_one_failure_timeout_of_batches(chain):
    chain.context.now += 100
    assert chain.issue_batches() == approximate_rate(PLAN.failure_timeout_seconds * PACED_RATE)


def test_pacing_continues_while_no_head_lists_a_replica(chain):
    assert chain.run_for(2, (None, None)) == approximate_rate(PACED_RATE)


@pytest.mark.parametrize("rule", ["backprop", "delayed"])
def test_baseline_rules_are_not_paced(rule):
    assert Chain(replace(PLAN, rule=rule)).run_for(2) == 100 * 1000
