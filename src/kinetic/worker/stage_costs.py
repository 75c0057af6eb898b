"""Estimates the stages' costs from their replicas' reports, and predicts a step's duration. It has no I/O.

A report's cost is the product of the stage's and the machine's. The replicas of one stage differ only by the latter,
so their variance says how far unequal machines alone move a stage's mean. A cost changes only by more than that, and
only if the change lasts (journal/elastic-jobs.md).
"""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import CommitRecord

_COST_RATIO_MIN, _STANDARD_ERROR_COUNT = 1.2, 4  # A measured cost must differ from the recorded one by both.
_LAST_STAGE_WEIGHTS = 2.0, 1.5  # without and with overlap
_OPTIMIZER_RATIO = 2  # Up to this multiple of the median, an optimizer's time is noise, since one machine measures it.


class StepModel(NamedTuple):
    """For a step, a stage's replicas share its `pass_seconds`, and then it takes its `fixed_seconds`."""

    plan: Plan
    pass_seconds: Sequence[float]
    fixed_seconds: Sequence[float]

    def predict_seconds(self, stage: int, replica_count: int) -> float:
        """Without overlap, a step waits for the forward passes of its longest share, or for all its passes."""
        if not replica_count:
            return math.inf
        plan = self.plan
        longest_weight = 1.0 if plan.rule == "backprop" else 0.0 if plan.has_overlap or plan.rule == "delayed" else 0.5
        share = longest_weight * plan.get_share(replica_count) / plan.batches_per_step
        return self.pass_seconds[stage] * (share + (1 - longest_weight) / replica_count) + self.fixed_seconds[stage]


class CostMeter:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._samples: dict[int, list[tuple[float, float]]] = {}  # the times and costs of each stage that deviates
        self._unit_seconds = 0.0  # of one batch at a cost of 1; 0 when unknown

    @property
    def has_deviation(self) -> bool:
        return bool(self._samples)

    def add_observation(self, now: float, records: Sequence[CommitRecord], costs: Sequence[float]) -> None:
        """`records` and the recorded `costs` have one item for each stage."""
        logarithms = {stage: items for stage, record in enumerate(records) if (items := _list_log_seconds(record))}
        means = {stage: statistics.fmean(items) for stage, items in logarithms.items()}
        squares = sum((item - means[stage]) ** 2 for stage, items in logarithms.items() for item in items)
        variance = squares / max(1, sum(len(items) - 1 for items in logarithms.values()))
        if self._plan.has_predictor(0) and (last_stage := len(records) - 1) in means and len(means) > 1:
            # Its steps wait for all its passes, whereas the other stages' backward passes fill the wait for weights.
            usual_mean = statistics.median_low(mean for stage, mean in means.items() if stage != last_stage)
            weighted_mean = means[last_stage] + math.log(_LAST_STAGE_WEIGHTS[self._plan.has_overlap])
            means[last_stage] = max(means[last_stage], min(weighted_mean, usual_mean))
        offset = statistics.median_high([mean - math.log(costs[stage]) for stage, mean in means.items()] or [-math.inf])
        self._unit_seconds = math.exp(offset)
        self._samples = {
            stage: [*self._samples.get(stage, ()), (now, math.exp(mean - offset))]
            for stage, mean in means.items()
            if abs(mean - offset - math.log(costs[stage]))
            > max(math.log(_COST_RATIO_MIN), _STANDARD_ERROR_COUNT * math.sqrt(variance / len(logarithms[stage])))
        }

    def select_costs(self, costs: Sequence[float], started_by: float) -> tuple[float, ...]:
        """Return `costs`, with the measured cost of each stage that has deviated since the time `started_by`."""
        lasting = {stage: samples for stage, samples in self._samples.items() if samples[0][0] <= started_by}
        return tuple(
            float(f"{statistics.median(cost for _, cost in lasting[stage]):.3g}") if stage in lasting else cost
            for stage, cost in enumerate(costs)
        )

    def create_model(self, records: Sequence[CommitRecord], costs: Sequence[float], counts: Sequence[int]) -> StepModel:
        """The time that the passes of `counts` replicas do not explain is fixed, so idle workers show no gain."""
        batch_count, periods = self._plan.batches_per_step, []
        for record in records:
            if batches_per_second := sum(report.capacity * report.pass_share for report in record.replicas):
                periods.append(batch_count / batches_per_second)
        if not (periods and self._unit_seconds):
            return StepModel(self._plan, costs, [1e6 * max(costs)] * len(costs))
        usual_seconds = _OPTIMIZER_RATIO * statistics.median_low(record.optimizer_seconds for record in records)
        model = StepModel(
            self._plan,
            [batch_count * self._unit_seconds * cost for cost in costs],
            [max(0.0, record.optimizer_seconds - usual_seconds) for record in records],
        )
        idle_seconds = max(
            0.0, statistics.median_low(periods) - max(map(model.predict_seconds, range(len(costs)), counts))
        )
        return model._replace(fixed_seconds=[seconds + idle_seconds for seconds in model.fixed_seconds])


def _list_log_seconds(record: CommitRecord) -> list[float]:
    """Return the logarithm of each replica's time for a batch and its messages. Lag is left to the standbys."""
    reports = [item for item in record.replicas if not item.member.is_standby]
    if 2 * sum(item.is_slow for item in reports) > len(reports):  # The others' verdicts are late, or briefly wrong.
        return []
    reports = [item for item in reports if item.capacity and item.pass_share and not item.is_slow]
    ratio = min((report.overhead_share / report.pass_share for report in reports), default=0.0)
    return [math.log((1 + ratio) / report.capacity) for report in reports]
