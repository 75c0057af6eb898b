"""Derives the time lost to lag and to failures from the stages' `TimeAccount`s."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from itertools import accumulate

from kinetic.monitor.status.schema import LostTime, LostTimeCause
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Charge, CommitRecord, Fault, TimeAccount

_CLEAN_SECONDS_MIN = 2.0
_CAPACITY_QUANTILE = 0.9
_BATCH_COUNT_MIN = 16
_STALL_RATIO = 0.5


def compute_lost_time(
    plan: Plan, commit_records: Mapping[int, CommitRecord], silent_stages: Collection[int] = ()
) -> LostTime | None:
    """Return None until some stage has run without a fault for long enough to measure the lag-free rate."""
    accounts = {stage: record.time_account for stage, record in commit_records.items()}
    measured = [
        item for item in accounts.values() if sum(part[0] for part in item.rates.values()) >= _CLEAN_SECONDS_MIN
    ]
    if not measured or not (last := accounts.get(plan.stage_count - 1)):
        return None
    # The stage with the most lag has the fewest slow intervals that another stage has caused. It may have run ahead or
    # drained a backlog, but the slowest stage never exceeds the lag-free rate.
    rate = _estimate_rate(max(reversed(measured), key=_sum_lag_seconds), 0.5)
    rate = min(rate, *(_estimate_rate(account, _CAPACITY_QUANTILE) for account in measured))
    is_rate_uncertain = 2 * sum(map(_sum_lag_seconds, accounts.values())) > last.counted_seconds
    if is_rate_uncertain:
        rate = max(rate, _infer_rate(accounts.values()))
    clock_seconds = max(account.clock_seconds for account in accounts.values())
    gaps = {stage: clock_seconds - accounts[stage].clock_seconds for stage in silent_stages}
    outages: list[tuple[int, Fault, float]] = []
    slowdowns: list[tuple[int, Fault, float]] = []
    for stage, account in accounts.items():
        gap = Charge(("failure", commit_records[stage].leader.host), gaps.get(stage, 0.0), 0)
        for fault, seconds, batch_count in (*account.charges, gap):
            cost = max(0.0, seconds - batch_count / rate)
            (outages if fault[0] == "failure" and 2 * cost > seconds else slowdowns).append((stage, fault, cost))
    seconds = last.counted_seconds + gaps.get(plan.stage_count - 1, 0.0)
    other_seconds, costs = max(0.0, seconds - last.counted_batches / rate), []
    # Outages that overlap stall the chain only once. They cost at least what no slowdown explains, and one stage's.
    outage_seconds_max = max(
        _measure_stall_seconds(last, accounts.values(), rate) + gaps.get(plan.stage_count - 1, 0.0),
        other_seconds - sum(cost for *_, cost in slowdowns),
        *(sum(cost for index, _, cost in outages if index == stage) for stage in accounts),
    )
    for group, seconds_max in ((outages, outage_seconds_max), (slowdowns, math.inf)):
        group_seconds = sum(cost for *_, cost in group)
        charged_seconds = min(group_seconds, other_seconds, seconds_max)  # Faults that overlap share it.
        costs += [(stage, fault, cost * charged_seconds / (group_seconds or 1.0)) for stage, fault, cost in group]
        other_seconds -= charged_seconds

    def sum_causes(get_key: Callable[[int, str], tuple[int | None, str | None]]) -> list[LostTimeCause]:
        sums: dict[tuple[int | None, str | None], dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for stage, (kind, host), cost in costs:
            sums[get_key(stage, host)][kind] += cost
        causes = [LostTimeCause(*key, round(item["lag"], 2), round(item["failure"], 2)) for key, item in sums.items()]
        return sorted(filter(lambda cause: cause.total_seconds, causes), key=lambda cause: -cause.total_seconds)

    [total] = sum_causes(lambda *_: (None, None)) or [LostTimeCause(None, None, 0.0, 0.0)]
    return LostTime(
        wall_seconds=round(seconds, 2),
        lag_seconds=total.lag_seconds,
        failure_seconds=total.failure_seconds,
        other_seconds=round(other_seconds, 2),
        lag_free_microbatches_per_second=round(rate * plan.batch_microbatches, 3),
        is_rate_uncertain=is_rate_uncertain,
        stages=sum_causes(lambda stage, _: (stage, None)),
        hosts=sum_causes(lambda _, host: (None, host or "others")),
    )


def _sum_lag_seconds(account: TimeAccount) -> float:
    return sum(charge.seconds for charge in account.charges if charge.fault[0] == "lag")


def _measure_stall_seconds(last: TimeAccount, accounts: Collection[TimeAccount], rate: float) -> float:
    """Return the time that the last stage has lost to its own failures, and at far less than the rate under lag."""
    most_lagging = max(accounts, key=_sum_lag_seconds)
    lag_batch_count = sum(charge.batch_count for charge in most_lagging.charges if charge.fault[0] == "lag")
    lag_rate = min(rate, lag_batch_count / lag_seconds) if (lag_seconds := _sum_lag_seconds(most_lagging)) else rate
    working = [(seconds, count) for seconds, count in last.rates.values() if count > _STALL_RATIO * lag_rate * seconds]
    working += [(charge.seconds, charge.batch_count) for charge in last.charges if charge.fault[0] == "lag"]
    batch_count = last.counted_batches - sum(count for _, count in working)
    return last.counted_seconds - sum(seconds for seconds, _ in working) - batch_count / rate


def _infer_rate(accounts: Collection[TimeAccount]) -> float:
    """Return the lag-free rate of a job that may never have shown it, or 0.

    A batch takes the work of the busiest worker, and the time for which that one waits. The work is known from stages
    without lag. Under lag the busiest worker is in the lagging stage, and it waits no less than without lag.
    """
    works = [seconds / count for seconds, count in (item.usual_work for item in accounts) if count > _BATCH_COUNT_MIN]
    count = sum(item.lag_idle_time[1] for item in accounts)
    if not any(works) or count <= _BATCH_COUNT_MIN:
        return 0.0
    return 1 / (max(works) + sum(item.lag_idle_time[0] for item in accounts) / count)


def _estimate_rate(account: TimeAccount, quantile: float) -> float:
    """Return the mean batches a second in the bin at `quantile`, and in its two neighbours.

    Weights of seconds would favour a long stall, and weights of batches the burst after it, so a bin has their mean.
    """
    keys = sorted(account.rates)
    totals = list(accumulate(math.sqrt(math.prod(account.rates[key])) for key in keys))
    center = next(key for key, total in zip(keys, totals, strict=True) if total >= quantile * totals[-1])
    usual = [item for key, item in account.rates.items() if abs(key - center) <= 1]
    return sum(batch_count for _, batch_count in usual) / sum(seconds for seconds, _ in usual)
