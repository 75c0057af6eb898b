"""Decides from successive reads of the store which slot a worker takes. It has no I/O.

A slot's holder is *present* while there is recent evidence of it: a heartbeat that lists it, a write of its slot, or a
probe that finds it busy. A slot is *vacant* if it is free, released, or has been without evidence for the replacement
timeout. A stage without a present holder is *unserved*. Spares go to the stage with the smallest share of its slots
held, and a stage that stays unserved gets a worker of another stage. The `balancer` sets each stage's number of slots.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from functools import reduce
from typing import NamedTuple

from kinetic.protocol.plan import Plan
from kinetic.protocol.pool_record import PoolRecord, decode_pool_record
from kinetic.protocol.records import CommitRecord, Member
from kinetic.protocol.zones import divide_stages, get_zone

SLOT_PREFIX = "slots/"
# Each is a number of failure timeouts.
RENEWAL_TIMEOUTS = 2  # the period with which a starting worker renews its slot
_PRESENCE_TIMEOUTS = 2 * RENEWAL_TIMEOUTS
REPLACEMENT_TIMEOUTS = 7  # outlasts a restart
_MOVE_TIMEOUTS = REPLACEMENT_TIMEOUTS + 3  # so that spares go first
_ZONE_TIMEOUTS = 2 * REPLACEMENT_TIMEOUTS  # so that the balancer, which adds a slot instead, goes first


class Slot(NamedTuple):
    stage: int
    number: int

    @property
    def key(self) -> str:
        return f"{SLOT_PREFIX}{self.stage:04d}/{self.number:04d}"


class Holder(NamedTuple):
    worker_id: str
    revision: int  # of the slot's record
    is_released: bool
    zone: str = ""  # known only from its claim until its next start
    is_expired: bool = False  # An earlier observer has seen it time out, so it counts as released unless it is listed.


class SlotPolicy:
    def __init__(self, plan: Plan, stages: Iterable[int]) -> None:
        self._plan, self._now, self._previous_time = plan, -math.inf, -math.inf
        self.pool = decode_pool_record(plan, {})
        self._slots: dict[int, list[Slot]] = {stage: [] for stage in stages}  # those that `pool` or a record names
        self._holders: Mapping[Slot, Holder] = {}
        self._records: Mapping[int, tuple[CommitRecord, int]] = {}  # with their revisions
        self.listings: dict[Slot, Member] = {}  # the holders that their stages list
        self._observed_at = math.inf  # the time of the first observation
        self._seen_at: dict[Slot, float] = {}  # the last evidence of each holder
        self._heard_at: dict[int, float] = {}  # the last evidence of each stage's leader
        self._served_at: dict[int, float] = {}  # the last evidence of any holder of each stage
        self._surplus: tuple[Slot, int, float] | None = None  # a slot, its revision, and since when it is not needed

    def add_observation(
        self,
        now: float,
        holders: Mapping[Slot, Holder],
        records: Mapping[int, tuple[CommitRecord, int]],
        isolated_stages: Collection[int],
        pool: PoolRecord,
    ) -> None:
        """The heartbeats of `isolated_stages` are no evidence, since their replicas cannot train."""
        previous_holders, previous_records, is_first = self._holders, self._records, self._observed_at == math.inf
        self._previous_time, self._now, self._holders, self._records, self.pool = self._now, now, holders, records, pool
        self._slots = {stage: [Slot(stage, n) for n in range(pool.slot_counts[stage])] for stage in self._slots}
        for slot in sorted(slot for slot in holders if slot.number >= pool.slot_counts[slot.stage]):
            self._slots[slot.stage].append(slot)
        self._observed_at = min(self._observed_at, now)
        self.listings = {}
        for stage, (record, _) in records.items():
            for member in record.get_members():
                holder = holders.get(slot := Slot(stage, member.slot))
                if holder and holder.worker_id == member.worker_id:
                    self.listings[slot] = member
        holders = self._holders = {
            slot: holder._replace(is_released=True) if holder.is_expired and slot not in self.listings else holder
            for slot, holder in holders.items()
        }
        if not is_first:
            self.mark_present(slot for slot, holder in holders.items() if holder != previous_holders.get(slot))
            for stage in records.keys() - isolated_stages:
                if _is_heartbeat(previous_records.get(stage), records[stage]):
                    self.mark_heard(stage)

    @property
    def has_seen_every_stage(self) -> bool:
        return self._slots.keys() <= self._served_at.keys()

    @property
    def has_silent_holder(self) -> bool:
        """Whether a holder that no stage lists may be dead or restarting."""
        return any(not (slot in self.listings or holder.is_released) for slot, holder in self._holders.items())

    def list_expired_holders(self) -> list[tuple[Slot, Holder]]:
        return [
            (slot, holder) for slot, holder in self._holders.items() if not holder.is_released and self._is_vacant(slot)
        ]

    def get_revision(self, slot: Slot) -> int:
        return self._holders[slot].revision if slot in self._holders else 0

    def list_holder_ids(self) -> set[str]:
        return {holder.worker_id for holder in self._holders.values() if not holder.is_released}

    def mark_present(self, slots: Iterable[Slot]) -> None:
        for slot in slots:
            self._seen_at[slot] = self._served_at[slot.stage] = self._now

    def mark_heard(self, stage: int) -> None:
        """Record that the leader of `stage` is running, and with it the replicas that it lists."""
        self._heard_at[stage] = self._now
        self.mark_present(slot for slot in self.listings if slot.stage == stage)

    def list_silent_stages(self) -> list[int]:
        """Return the stages without a new heartbeat. A pass that holds the interpreter lock may have stopped it."""
        stages = self._slots.keys() & self._records.keys() if self._now > self._observed_at else ()
        return [stage for stage in stages if self._heard_at.get(stage) != self._now]

    def list_silent_holders(self) -> list[Slot]:
        """Return the unlisted holders that have stopped renewing. A build may be holding the interpreter lock."""
        limit = REPLACEMENT_TIMEOUTS + (self._now - self._previous_time) / self._plan.failure_timeout_seconds
        return [
            slot
            for slot, holder in self._holders.items()
            if not (slot in self.listings or holder.is_released)
            and _PRESENCE_TIMEOUTS < self._count_timeouts(slot) <= limit
        ]

    def count_present_holders(self) -> Counter[int]:
        """Return each stage's count. Before the job's first step, a holder needs no evidence until it times out."""
        is_running = any(record.step for record, _ in self._records.values())
        return Counter(
            slot.stage
            for slot, holder in self._holders.items()
            if not holder.is_released
            and (slot in self._seen_at or not is_running)
            and self._count_timeouts(slot) <= (_PRESENCE_TIMEOUTS if is_running else REPLACEMENT_TIMEOUTS)
        )

    def list_unserved_stages(self) -> list[int]:
        counts = self.count_present_holders()
        return [stage for stage in self._slots if not counts[stage]]

    def rank_slots(self, host: str) -> list[tuple[float, Slot]]:
        """Return the slots that a spare in the failure domain `host` may take now, like `rank_vacant_slots`."""
        surplus_slot, ranked_slots = self._update_surplus_slot(host), self.rank_vacant_slots(get_zone(host))
        is_needed = surplus_slot and not (ranked_slots or self.list_unserved_stages())
        return [(0, surplus_slot)] if surplus_slot and is_needed else ranked_slots

    def rank_vacant_slots(self, zone: str) -> list[tuple[float, Slot]]:
        """Return the slots for spares in `zone`, each after the share of its stage's slots that is held before it.

        While several stages are unserved, a spare goes only to one whose own machines cannot be about to start.
        """
        counts, unserved_stages = self.count_present_holders(), self.list_unserved_stages()
        stages = unserved_stages or list(self._slots)
        if len(unserved_stages) > 1:
            stages = [stage for stage in unserved_stages if self._is_abandoned(stage)]
        zone_stages, hosts = self.find_zone_stages(zone), {member.host for member in self.listings.values()}
        near_stages = [stage for stage in stages if stage in zone_stages and self._list_vacant_slots(stage)]
        lacks_domains = bool(hosts) and len(hosts) < self._plan.durable_copies
        # With a balancer, a spare waits for a slot in its own zone unless the job cannot run without it.
        if near_stages or (self._plan.is_elastic and not (unserved_stages or lacks_domains)):
            stages = near_stages
        ranked_slots = (
            ((counts[stage] + index) / self.pool.slot_counts[stage], slot)
            for stage in stages
            for index, slot in enumerate(self._list_vacant_slots(stage))
        )
        # The zones fill the chain from both ends, since their boundary may still move.
        direction = -1 if zone_stages and zone_stages.start and zone_stages.stop == self._plan.stage_count else 1
        return sorted(ranked_slots, key=lambda item: (item[0], direction * item[1].stage, item[1].number))

    def find_zone_stages(self, zone: str) -> range:
        """Return the stages of `zone`. Until the balancer has chosen them, they follow from the holders so far."""
        if len(self._slots) < self._plan.stage_count:  # This worker serves only one stage.
            return range(self._plan.stage_count)
        if zone in self.pool.zone_stages:
            return range(*self.pool.zone_stages[zone])
        zones = {slot: holder.zone for slot, holder in self._holders.items() if holder.zone}
        zones |= {slot: member.zone for slot, member in self.listings.items()}
        workers = [(other, slot.stage) for slot, other in zones.items() if not self._is_vacant(slot)]
        return divide_stages(self.pool.costs, [*workers, (zone, None)], durable_zones=self._plan.durable_zones)[zone]

    def list_open_slots(self, stage: int) -> list[Slot]:
        """Return the slots without a live holder, also beyond the stage's present number of slots."""
        slots = (Slot(stage, number) for number in range(self._plan.replica_count_max))
        return [slot for slot in slots if self._is_vacant(slot)]

    def select_move(self, own_slot: Slot) -> Slot | None:
        """Return the slot of an unserved stage for which the holder of `own_slot` leaves its own.

        All workers choose the same slot, so that only one moves. The followers of the largest stages try first.
        """
        if own_slot not in self.listings or (counts := self.count_present_holders())[own_slot.stage] < 2:
            return None
        is_leader = self._records[own_slot.stage][0].leader == self.listings[own_slot]
        timeout_count = _MOVE_TIMEOUTS * (1 if counts[own_slot.stage] == max(counts.values()) else 2)
        if self._plan.is_elastic and len(self.list_unserved_slots()) > 1:  # The balancer may just have moved it.
            timeout_count += _PRESENCE_TIMEOUTS
        return next(iter(self.list_unserved_slots(timeout_count + RENEWAL_TIMEOUTS * is_leader)), None)

    def list_unserved_slots(self, timeout_count: int = _MOVE_TIMEOUTS) -> list[Slot]:
        """Return one slot of each stage that has been unserved for `timeout_count` failure timeouts."""
        limit = self._now - timeout_count * self._plan.failure_timeout_seconds
        stages = [
            stage for stage in self.list_unserved_stages() if self._served_at.get(stage, self._observed_at) < limit
        ]
        return [slot for stage in stages for slot in self._list_vacant_slots(stage)[:1]]

    def _count_timeouts(self, slot: Slot) -> float:
        """Return for how many failure timeouts there has been no evidence of the holder of `slot`."""
        return (self._now - self._seen_at.get(slot, self._observed_at)) / self._plan.failure_timeout_seconds

    def _is_vacant(self, slot: Slot) -> bool:
        holder = self._holders.get(slot)
        return not holder or holder.is_released or self._count_timeouts(slot) > REPLACEMENT_TIMEOUTS

    def _is_abandoned(self, stage: int) -> bool:
        """Return whether each holder of `stage` has timed out, or has released its slot since the first observation."""
        return all(
            self._count_timeouts(slot) > REPLACEMENT_TIMEOUTS or (holder.is_released and slot in self._seen_at)
            for slot in self._slots[stage]
            if (holder := self._holders.get(slot))
        )

    def _list_vacant_slots(self, stage: int) -> list[Slot]:
        """Free slots come first. One spare is enough to find out whether a stage without a leader can continue."""
        holders = {slot: self._holders[slot] for slot in self._slots[stage] if slot in self._holders}
        slots = [slot for slot in self._slots[stage] if slot not in holders]
        slots += [slot for slot, holder in holders.items() if holder.is_released]
        expired = [slot for slot in holders if slot not in slots and self._count_timeouts(slot) > REPLACEMENT_TIMEOUTS]
        timeout_seconds = REPLACEMENT_TIMEOUTS * self._plan.failure_timeout_seconds
        is_heard = self._now - self._heard_at.get(stage, -math.inf) <= timeout_seconds
        slot_count = self.pool.slot_counts[stage]
        # A dead worker's record may remain beyond `slot_count`, and must not make each new spare wait for its timeout.
        held_slots = [
            slot for slot in holders if slot.number < slot_count or slot in self.listings or slot in self._seen_at
        ]
        vacant_count = max(0, slot_count - sum(not self._is_vacant(slot) for slot in held_slots))
        if is_heard:
            return (slots + expired)[:vacant_count]
        return (slots or (expired[:1] if len(expired) == len(holders) else []))[:vacant_count]

    def _has_stage_without_worker(self) -> bool:
        """Return whether a stage has no heartbeat, or only standbys."""
        heard_since = self._now - _PRESENCE_TIMEOUTS * self._plan.failure_timeout_seconds
        served_stages = [
            stage
            for stage, (record, _) in self._records.items()
            if self._heard_at.get(stage, self._observed_at) >= heard_since
            and not all(member.is_standby for member in record.get_members())
        ]
        return len(served_stages) < self._plan.stage_count

    def _update_surplus_slot(self, host: str) -> Slot | None:
        """Return a slot whose disk is failing or redundant, once the job has long needed `host` or its zone.

        A spare with `--stage` also replaces a holder that another stage has long needed.
        """
        records, slot, timeout_count = [record for record, _ in self._records.values()], None, REPLACEMENT_TIMEOUTS
        is_listed = all(slot in self.listings or self._is_vacant(slot) for slot in self._holders)
        if is_listed and len(records) == self._plan.stage_count:
            failed_ids = set.intersection(*(set(record.failed_disks) for record in records))
            hosts = {
                member.worker_id: member.host
                for record in records
                for member in record.get_members()
                if member.stores_copies
            }
            counts = Counter(other_host for worker_id, other_host in hosts.items() if worker_id not in failed_ids)
            if self._plan.copy_spread.is_useful(host, counts):
                members = self.listings
                slots = [slot for slot, member in members.items() if member.worker_id in failed_ids]
                slots = slots or [slot for slot, member in members.items() if counts[member.host] > 1]
                if len(counts) >= self._plan.durable_copies:  # Only the zone is missing, so any one domain can go.
                    slots, timeout_count = slots or list(members), _ZONE_TIMEOUTS
                slot = max(slots, default=None)
        if not slot and len(self._slots) < self._plan.stage_count and self._has_stage_without_worker():
            # This spare serves only one stage, but the holder that it replaces can serve that other one.
            movable_slots = [item for item, member in self.listings.items() if not member.is_pinned]
            slot, timeout_count = max(movable_slots, default=None), _MOVE_TIMEOUTS
        if not slot:
            self._surplus = None
            return None
        if not self._surplus or self._surplus[:2] != (slot, self._holders[slot].revision):
            self._surplus = slot, self._holders[slot].revision, self._now
        return slot if self._now - self._surplus[2] > timeout_count * self._plan.failure_timeout_seconds else None


def _is_heartbeat(previous: tuple[CommitRecord, int] | None, current: tuple[CommitRecord, int]) -> bool:
    """Return whether the stage's own leader has written `current`. Other workers change only locations."""
    if not previous or previous[1] == current[1]:
        return not previous
    old, new = previous[0], current[0]
    return old == new or reduce(CommitRecord.replace_version, new.list_versions(), old) != new
