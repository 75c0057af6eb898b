"""Sets the rate at which batches enter the chain, so that only lag fills the buffers.

The rate is just below the usual capacity of the slowest stage. Capacity is measured in processor time, and is the
median over about two minutes, or the newest sample if that is higher. A stage that is stalled, cut off or briefly slow
does not lower it, so the stages before it keep their rate (P4). Once the whole chain is back at full speed, the
rate drops until the backlog has drained, because every queued batch makes feedback staler.
"""

import math
import statistics
from collections import deque
from collections.abc import Mapping

from kinetic.protocol.context import Context
from kinetic.protocol.records import Head, ProcessLoad

_SAMPLE_COUNT = 150
_FULL_SPEED_SHARE = 0.75  # of the paced rate; at or above this completion rate, no stage counts as slow
_DRAIN_SHARE_MIN = 0.5  # of the paced rate
_DRAIN_SECONDS = 6.0  # the time constant with which an excess backlog shrinks
_IDLE_SHARE = 0.85  # of the target utilization
_PROBE_RATIO = 1.4  # of the paced rate, while every stage is idle
_LAG_RATIO = 1.35  # a stage lags while it is slowed by this factor, or its passes are so in two samples
_THROTTLED_SLOWDOWN = 2.0
_LAG_MEMORY_SECONDS = 3.0  # for this long after a stage has lagged, `backlog_seconds` applies


class Pacer:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._plan = context.plan
        self._capacities = [deque[float](maxlen=_SAMPLE_COUNT) for _ in range(context.plan.stage_count)]
        self._service_rates = [deque[float](maxlen=_SAMPLE_COUNT) for _ in range(context.plan.stage_count)]
        self._work_seconds = [deque[float](maxlen=_SAMPLE_COUNT) for _ in range(context.plan.stage_count)]
        self._lagged_at = float("-inf")
        self._interval_seconds = 0.0
        self._next_issue_at = self._sampled_at = context.now
        self._complete_count: int | None = None
        self._completion_rate = 0.0

    def is_issue_due(self) -> bool:
        return self._next_issue_at <= self._context.now

    def record_issue(self) -> None:
        earliest = self._context.now - self._plan.failure_timeout_seconds  # bounds the burst after a stall
        self._next_issue_at = max(self._next_issue_at, earliest) + self._interval_seconds

    def update_rate(self, heads: Mapping[int, Head], complete_count: int) -> None:
        plan, elapsed_seconds = self._plan, self._context.now - self._sampled_at
        if plan.rule != "synthetic" or elapsed_seconds <= 0:
            return
        if self._complete_count is not None:
            weight = 1 - math.exp(-elapsed_seconds / (2 * plan.failure_timeout_seconds))
            sampled_rate = (complete_count - self._complete_count) / elapsed_seconds
            self._completion_rate += weight * (sampled_rate - self._completion_rate)
        self._sampled_at, self._complete_count = self._context.now, complete_count
        for stage, head in heads.items():
            self._sample_stage(stage, [replica.load for replica in head.replicas if replica.load.capacity])
        if not any(self._capacities):
            return
        capacity = min(max(statistics.median(samples), samples[-1]) for samples in self._capacities if samples)
        rate = plan.target_utilization * capacity
        backlog_seconds = _count_backlog(heads) / capacity
        utilization = max(
            (statistics.fmean(r.load.utilization for r in head.replicas) for head in heads.values() if head.replicas),
            default=1.0,  # a new leader's first head lists no replicas
        )
        if backlog_seconds < plan.commit_seconds and utilization < _IDLE_SHARE * plan.target_utilization:
            rate *= _PROBE_RATIO  # the capacity of an idle stage is underestimated, because fixed costs dominate
        elif self._completion_rate > _FULL_SPEED_SHARE * rate:
            # Moving lag needs a backlog, for the other stages to work on. Without lag, a backlog only adds staleness.
            has_lag = self._context.now - self._lagged_at < _LAG_MEMORY_SECONDS
            limit_seconds = plan.backlog_seconds if has_lag else min(plan.backlog_seconds, plan.commit_seconds)
            excess_seconds = backlog_seconds - limit_seconds
            # Stages that are faster than the first one drain a backlog without any help.
            service_rate = min((statistics.median(rates) for rates in self._service_rates[1:] if rates), default=0.0)
            drain_rate = plan.target_utilization * max(capacity, service_rate) * (1 - excess_seconds / _DRAIN_SECONDS)
            rate = min(rate, max(_DRAIN_SHARE_MIN * rate, drain_rate))
        self._interval_seconds = 1 / rate

    def _sample_stage(self, stage: int, loads: list[ProcessLoad]) -> None:
        if not loads:
            return
        # Fixed costs and cold caches make a throttled replica's processor time a poor measure of its usual capacity.
        if capacities := [load.capacity for load in loads if load.slowdown < _THROTTLED_SLOWDOWN]:
            self._capacities[stage].append(statistics.fmean(capacities) * self._plan.replica_count)
        self._service_rates[stage].append(sum(load.capacity / load.slowdown for load in loads))
        work_seconds = self._work_seconds[stage]
        work_seconds.append(statistics.fmean(load.work_seconds for load in loads))
        lag_seconds = _LAG_RATIO * statistics.median(work_seconds)
        is_slower = len(work_seconds) > 2 and min(work_seconds[-1], work_seconds[-2]) > lag_seconds
        is_throttled = min(load.slowdown for load in loads) > _LAG_RATIO
        if is_slower or is_throttled:
            self._lagged_at = self._context.now


def _count_backlog(heads: Mapping[int, Head]) -> int:
    """Return the number of batches that have passed the first stage and wait for a later one."""
    return sum(
        replica.outbox_batches + (replica.inbox_batches if stage else 0)
        for stage, head in heads.items()
        for replica in head.replicas
    )
