"""The store's record of how a cluster's workers are divided among the stages. `worker.balancer` computes it.

Safety depends on none of it: a leader admits any replica that joins.
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec import Struct

from kinetic.protocol.plan import Plan

POOL_KEY = "pool"
NO_STAGE = -1  # as the target of a move, it makes the worker a spare


class Move(NamedTuple):
    """Assigns a slot to a worker. It takes effect at most once, since taking the slot changes `revision`."""

    source_stage: int | None  # None for a spare
    stage: int
    slot: int
    revision: int  # of the slot's record, or 0 without one


class PoolRecord(Struct, frozen=True):
    replica_count: int  # the `cluster.replicas` of the job; a resume with another value discards the record
    # Each of the next three has one item for each stage.
    slot_counts: tuple[int, ...]  # Their sum never falls, so the workers that replace lost ones find vacant slots.
    replica_counts: tuple[int, ...]  # the stage's share of the present workers, up to which standbys fill it
    costs: tuple[float, ...]  # of one batch, relative to the other stages'
    moves: dict[str, Move] = {}  # by worker id
    number: int = 0  # rises with each new division, which makes every replica look for a move of its own
    zone_stages: dict[str, tuple[int, int]] = {}  # with several zones, the start and stop of each one's stages


def decode_pool_record(plan: Plan, records: Mapping[str, tuple[bytes, int]]) -> PoolRecord:
    """Return the record in `records` if it applies to `plan`, or else the equal division of `cluster.replicas`."""
    pool = msgspec.msgpack.decode(records[POOL_KEY][0], type=PoolRecord) if POOL_KEY in records else None
    if pool and pool.replica_count == plan.replica_count and max(pool.slot_counts) <= plan.replica_count_max:
        return pool
    counts = (plan.replica_count,) * plan.stage_count
    return PoolRecord(plan.replica_count, counts, counts, (1.0,) * plan.stage_count)
