"""Sets the rate at which batches enter the chain, so that only lag fills the buffers.

The rate is just below the usual capacity of the slowest stage. Capacity is measured in processor time, and is a median
over about two minutes. A stage that is stalled, cut off or briefly slow does not lower it, so the stages before it keep
their rate (P4). Once the whole chain is back at full speed, the rate drops until a large backlog has drained, because
every queued batch makes feedback staler.
"""

import math
import statistics
from collections import deque
from collections.abc import Mapping

from kinetic.protocol.context import Context
from kinetic.protocol.records import Head

_CAPACITY_SAMPLE_COUNT = 150
_FULL_SPEED_SHARE = 0.75  # of the paced rate; at or above this completion rate, no stage counts as slow
_DRAIN_SHARE = 0.5  # of the paced rate


class Pacer:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._plan = context.plan
        self._capacities = [deque[float](maxlen=_CAPACITY_SAMPLE_COUNT) for _ in range(context.plan.stage_count)]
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
        plan, elapsed = self._plan, self._context.now - self._sampled_at
        if plan.rule != "synthetic" or elapsed <= 0:
            return
        if self._complete_count is not None:
            weight = 1 - math.exp(-elapsed / (2 * plan.failure_timeout_seconds))
            self._completion_rate += weight * (
                (complete_count - self._complete_count) / elapsed - self._completion_rate
            )
        self._sampled_at, self._complete_count = self._context.now, complete_count
        for stage, head in heads.items():
            if known := [replica.load.capacity for replica in head.replicas if replica.load.capacity]:
                self._capacities[stage].append(statistics.fmean(known) * plan.replica_count)
        if not all(self._capacities):
            return
        capacity = min(statistics.median(samples) for samples in self._capacities)
        rate = plan.target_utilization * capacity
        backlog = sum(
            replica.inbox_batches + replica.outbox_batches for head in heads.values() for replica in head.replicas
        )
        if backlog > plan.backlog_seconds * capacity and self._completion_rate > _FULL_SPEED_SHARE * rate:
            rate *= _DRAIN_SHARE
        self._interval_seconds = 1 / rate
