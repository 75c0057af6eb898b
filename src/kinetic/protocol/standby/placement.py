"""Decides for which stages a process keeps standbys. Each process decides alone, from its own slot."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import CommitRecord

_STANDBY_COUNT_MAX = 64  # of one process
_SPARES_PER_STAGE = 3
_LARGE_STAGE_REPLICAS = 8  # from which one standby a process is enough to spread a stage's work
_SHORT_CHAIN_STAGES = 4  # up to which a second standby would be of the previous stage, whose replays fill the window


class Placement(NamedTuple):
    stages: list[int]  # in order of preference
    standby_count: int


def place_standbys(plan: Plan, stage: int, slot: int, zone_stages: range = range(0)) -> Placement:
    """Spread each stage's standbys over distant stages of its zone, whose machines are least likely to be its own.

    The last stage has no predictor and no late backward pass, so its processes also share one standby of every stage.
    """
    chain = zone_stages if stage in zone_stages and len(zone_stages) > 1 else range(plan.stage_count)
    other_count, replica_count = len(chain) - 1, plan.replica_count
    count = (
        2 if replica_count < _LARGE_STAGE_REPLICAS and (replica_count > 1 or len(chain) > _SHORT_CHAIN_STAGES) else 1
    )
    offsets = (1 + (len(chain) // 2 - 1 + slot * count + index) % other_count for index in range(other_count))
    stages = [chain[(stage - chain.start + offset) % len(chain)] for offset in offsets]
    if stage == plan.stage_count - 1:
        stages = list(dict.fromkeys([*stages[:count], *chain[slot:-1:replica_count], *stages]))
        count = len({*stages[:count], *chain[slot:-1:replica_count]})
    return Placement(stages, min(count, len(stages), _STANDBY_COUNT_MAX))


def place_spare_standbys(
    plan: Plan, seed: int, zone_stages: range = range(0), rank: tuple[int, int] = (0, 1)
) -> Placement:
    """A few spares have a standby of every stage, and `seed` spreads those whose memory is too small for that.

    More spares divide the stages by `rank`, which is this spare's index and their number, since each link costs time.
    """
    count = min(plan.stage_count, math.ceil(_SPARES_PER_STAGE * plan.stage_count / rank[1]), _STANDBY_COUNT_MAX)
    own_stages = list(zone_stages or range(plan.stage_count))
    start = (seed if rank[1] <= _SPARES_PER_STAGE else rank[0] * count) % len(own_stages)
    other_stages = [stage for stage in range(plan.stage_count) if stage not in own_stages]
    return Placement(own_stages[start:] + own_stages[:start] + other_stages, count)


def list_candidate_stages(placement: Placement) -> list[int]:
    """Return the stages among which `select_stages` chooses."""
    return placement.stages[: 2 * placement.standby_count + 1]


def select_stages(placement: Placement, host: str, records: Mapping[int, CommitRecord]) -> list[int]:
    """Prefer the stages with the smallest part of their replicas in the failure domain `host`."""

    def compute_shared_fraction(stage: int) -> float:
        members = [item for item in records[stage].get_members() if not item.is_standby] if stage in records else []
        return sum(member.host == host for member in members) / (len(members) or math.inf)

    return sorted(list_candidate_stages(placement), key=compute_shared_fraction)[: placement.standby_count]
