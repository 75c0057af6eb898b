"""Decides for which stages a process keeps standbys. Each process decides alone, from its own slot."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import CommitRecord

_STANDBY_COUNT_MAX = 64  # of one process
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


def place_spare_standbys(plan: Plan, seed: int, zone_stages: range = range(0)) -> Placement:
    """A spare has a standby of every stage. `seed` spreads the spares whose memory is too small for that."""
    stages = [(seed + index) % plan.stage_count for index in range(plan.stage_count)]
    stages.sort(key=lambda stage: stage not in zone_stages)
    return Placement(stages, min(plan.stage_count, _STANDBY_COUNT_MAX))


def list_candidate_stages(placement: Placement) -> list[int]:
    """Return the stages among which `select_stages` chooses."""
    return placement.stages[: 2 * placement.standby_count + 1]


def select_stages(placement: Placement, host: str, records: Mapping[int, CommitRecord]) -> list[int]:
    """Prefer the stages with the smallest part of their replicas in the failure domain `host`."""

    def compute_shared_fraction(stage: int) -> float:
        members = [item for item in records[stage].get_members() if not item.is_standby] if stage in records else []
        return sum(member.host == host for member in members) / (len(members) or math.inf)

    return sorted(list_candidate_stages(placement), key=compute_shared_fraction)[: placement.standby_count]
