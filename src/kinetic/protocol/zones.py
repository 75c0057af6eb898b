"""Zones: groups of failure domains that are far from each other, and that may be lost as a whole.

A failure domain's name ends with its zone, so every record, reply and roster that names a domain has the zone too.
"""

import itertools
import math
import statistics
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

_SEPARATOR = " in zone "
_RETAINED_RATE_SHARE = 0.95  # of the best division's rate, from which the current division stays
_BISECTION_COUNT = 40


def add_zone(host: str, zone: str | None) -> str:
    return f"{host}{_SEPARATOR}{zone}" if zone else host


def get_zone(host: str) -> str:
    """Return the zone of the failure domain `host`. The workers that declare none share the zone ""."""
    return host.partition(_SEPARATOR)[2]


def count_zones(hosts: Iterable[str]) -> int:
    return len(set(map(get_zone, hosts)))


class Spread(NamedTuple):
    """The numbers of failure domains and of zones that a set of disks must span."""

    domain_count: int
    zone_count: int = 1

    def count_missing(self, hosts: Iterable[str]) -> int:
        """Return the fewest further failure domains with which `hosts` suffice."""
        hosts = set(hosts)
        return max(0, self.domain_count - len(hosts), self.zone_count - count_zones(hosts))

    def is_needed(self, host: str, hosts: Iterable[str]) -> bool:
        hosts = list(hosts)
        return self.count_missing([*hosts, host]) < self.count_missing(hosts)

    def is_useful(self, host: str, hosts: Collection[str]) -> bool:
        """Like `is_needed`, but a missing domain is also added in the same zone, since no other may be available."""
        return self.is_needed(host, hosts) or Spread(self.domain_count).is_needed(host, hosts)

    def select_hosts(self, hosts: Iterable[str]) -> list[str]:
        """Return the first of `hosts` that suffice together, or else those that leave the fewest missing."""
        selected: list[str] = []
        for host in hosts:
            selected += [host] * self.is_needed(host, selected)
        return selected


def divide_stages(
    costs: Sequence[float], workers: Iterable[tuple[str, int | None]], *, durable_zones: int = 1
) -> dict[str, range]:
    """Return each zone's consecutive stages, such that the slowest zone is as fast as possible.

    `costs` has the positive cost of each stage, and `workers` the zone and the stage (None for a spare) of each present
    worker. A stage in two zones would wait for their round trip in every step, so a zone that is too small for a whole
    stage gets none. It shares the last stage only if the job needs its disks for `durable_zones`.
    """
    placed_counts = Counter(workers)
    worker_counts = Counter(zone for zone, _ in placed_counts.elements())
    if len(worker_counts) < 2:
        return dict.fromkeys(worker_counts, range(len(costs)))
    if worker_counts.total() < len(costs):  # More workers will come, probably in the same proportions.
        worker_counts = Counter({zone: count * len(costs) for zone, count in worker_counts.items()})
    # The zones keep the order of their present stages, so that few workers move. A new zone comes last.
    stages: dict[str, list[int]] = {zone: [] for zone in worker_counts}
    for zone, stage in placed_counts.elements():
        stages[zone] += [] if stage is None else [stage]
    zones = sorted(stages, key=lambda zone: (statistics.fmean(stages[zone] or [math.inf]), zone))
    worker_counts = Counter({zone: worker_counts[zone] for zone in zones})
    division, lower_rate, upper_rate = dict[str, range](), 0.0, max(worker_counts.values()) / min(costs) + 1
    for _ in range(_BISECTION_COUNT):
        rate = (lower_rate + upper_rate) / 2
        candidate = _fill_zones(costs, worker_counts, rate)
        division, lower_rate, upper_rate = (candidate, rate, upper_rate) if candidate else (division, lower_rate, rate)
    current = _find_current_division(len(costs), placed_counts)
    if current and _compute_rate(costs, worker_counts, current) >= _RETAINED_RATE_SHARE * lower_rate:
        division = {zone: current.get(zone, range(0)) for zone in worker_counts}
    unused_zones = sorted(
        (zone for zone in division if not division[zone]), key=lambda zone: (-worker_counts[zone], zone)
    )
    missing_count = max(0, durable_zones - (len(division) - len(unused_zones)))
    return division | dict.fromkeys(unused_zones[:missing_count], range(len(costs) - 1, len(costs)))


def _fill_zones(costs: Sequence[float], worker_counts: Mapping[str, int], rate: float) -> dict[str, range] | None:
    """Give each zone, in turn, the stages that it can run at `rate`. Return None if some remain."""
    division, start = {}, 0
    for zone, worker_count in worker_counts.items():
        totals = itertools.accumulate(costs[start : start + worker_count])
        division[zone] = range(start, start + sum(total * rate <= worker_count for total in totals))
        start = division[zone].stop
    return division if start == len(costs) else None


def _find_current_division(stage_count: int, counts: Counter[tuple[str, int | None]]) -> dict[str, range] | None:
    """Return the stages in which each zone has the most workers, if they are consecutive and cover the chain."""
    zones = {stage: zone for zone, stage in sorted(counts, key=lambda key: (counts[key], key[0])) if stage is not None}
    if len(zones) < stage_count:
        return None
    runs = [(zone, list(stages)) for zone, stages in itertools.groupby(range(stage_count), zones.__getitem__)]
    division = {zone: range(stages[0], stages[-1] + 1) for zone, stages in runs}
    return division if len(division) == len(runs) else None


def _compute_rate(costs: Sequence[float], worker_counts: Mapping[str, int], division: Mapping[str, range]) -> float:
    return min(
        worker_counts[zone] / math.fsum(costs[stages.start : stages.stop]) * (worker_counts[zone] >= len(stages))
        for zone, stages in division.items()
    )
