"""Decides how many workers each stage gets, and which workers move. It has no I/O.

Any worker that watches the job runs it, and publishes the result by a swap of the `PoolRecord`. Vacant slots go to
spares at once. Further spares, and the workers of other stages, go one by one to the stage whose step takes longest,
and the shortest sequence that shortens the job's step enough is kept. So a spare is a worker that would add no speed.

The pool is divided only while every stage steps. In a partition, a leader lists only the replicas that it reaches.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from kinetic.protocol.plan import Plan
from kinetic.protocol.pool_record import NO_STAGE, Move, PoolRecord
from kinetic.protocol.records import CommitRecord, Member
from kinetic.protocol.zones import divide_stages, get_zone
from kinetic.worker.slot_policy import REPLACEMENT_TIMEOUTS, Slot, SlotPolicy
from kinetic.worker.spare_queue import SPARE_RENEWAL_TIMEOUTS
from kinetic.worker.stage_costs import CostMeter, StepModel

# The least ratios of the job's rate. A move costs a restart, and the replay of the batches that the worker held.
_SPARE_GAIN_RATIO, _MOVE_GAIN_RATIO, _MARGINAL_GAIN_RATIO = 1.03, 1.08, 1.01
# In failure timeouts: how long a new division must stay necessary. The long delay lets restarting workers return.
_SHORT_DELAY_TIMEOUTS, _LONG_DELAY_TIMEOUTS = 3, REPLACEMENT_TIMEOUTS + 1
_SPARE_EXPIRY_TIMEOUTS = SPARE_RENEWAL_TIMEOUTS + 1.4  # within the short delay
_STALL_TIMEOUTS, _STALL_STEPS = 2, 2  # A stage has stalled after both without a step, the latter of the whole chain.

_Transfer = tuple[str, int | None, int]  # a worker id, the stage that it leaves (None for a spare), and its new stage


class Balancer:
    def __init__(self, plan: Plan, policy: SlotPolicy) -> None:
        self._plan, self._policy, self._meter = plan, policy, CostMeter(plan)
        self._spares: dict[str, tuple[int, float]] = {}  # each record's revision, and the time of its first reading
        self.expired_spares: dict[str, int] = {}  # the revisions by worker id
        self._number = -1  # of the pool record that the next two times refer to
        self._needed_since = self._doubted_since = math.inf
        self._steps: dict[int, tuple[int, float]] = {}  # each stage's step, and the time of its first reading

    @property
    def is_deciding(self) -> bool:
        return self._needed_since < math.inf

    def propose_record(
        self, now: float, records: Sequence[CommitRecord], spares: Mapping[str, tuple[str, int]], own_id: str
    ) -> PoolRecord:
        """Return the policy's pool record, or its successor. Call this after each of the policy's observations.

        `spares` is the result of `decode_spares`. The spare `own_id` gets no vacant slot, since it claims one itself.
        """
        pool, policy, timeout_seconds = self._policy.pool, self._policy, self._plan.failure_timeout_seconds
        hosts = self._update_spares(now, spares)
        stages: dict[str, int | None] = {member.worker_id: slot.stage for slot, member in policy.listings.items()}
        stages |= dict.fromkeys(hosts)
        moves = {
            worker_id: move
            for worker_id, move in pool.moves.items()
            if stages.get(worker_id, -1) == move.source_stage
            and policy.get_revision(Slot(move.stage, move.slot)) == move.revision
        }
        hosts = {worker_id: host for worker_id, host in hosts.items() if worker_id not in moves}
        if pool.number != self._number:
            self._number, self._meter = pool.number, CostMeter(self._plan)
            self._needed_since = self._doubted_since = math.inf
        if fills := self._fill_vacant_slots({key: host for key, host in hosts.items() if key != own_id}, moves):
            return replace(pool, moves=moves | fills)
        if fills := self._serve_lost_stages(records, moves):
            return replace(pool, moves=moves | fills, number=pool.number + 1)
        has_stall = self._detect_stall(now, records)
        if len(records) < self._plan.stage_count or not records[0].step or has_stall or policy.list_unserved_stages():
            self._needed_since = self._doubted_since = math.inf
            return pool
        self._meter.add_observation(now, records, pool.costs)
        costs = self._meter.select_costs(pool.costs, now - REPLACEMENT_TIMEOUTS * timeout_seconds)
        proposal, is_doubtful = self._divide_workers(records, costs, hosts)
        is_needed = proposal != replace(pool, moves={}) or self._meter.has_deviation
        is_doubtful |= self._meter.has_deviation or policy.has_silent_holder or bool(moves)
        self._needed_since = min(self._needed_since, now) if is_needed or moves else math.inf
        self._doubted_since = min(self._doubted_since, now) if self.is_deciding and is_doubtful else math.inf
        since, delay = (
            (self._doubted_since, _LONG_DELAY_TIMEOUTS) if is_doubtful else (self._needed_since, _SHORT_DELAY_TIMEOUTS)
        )
        if now - since < delay * timeout_seconds:
            return pool if moves or is_needed else proposal  # The moves are complete.
        self._needed_since = self._doubted_since = math.inf
        return replace(proposal, number=pool.number + 1) if proposal != pool else pool

    def _detect_stall(self, now: float, records: Sequence[CommitRecord]) -> bool:
        for stage, record in enumerate(records):
            if self._steps.get(stage, (None,))[0] != record.step:
                self._steps[stage] = record.step, now
        seconds = _STALL_TIMEOUTS * self._plan.failure_timeout_seconds
        seconds += _STALL_STEPS * sum(record.step_seconds for record in records)
        return any(now - read_at > seconds for _, read_at in self._steps.values())

    def _update_spares(self, now: float, spares: Mapping[str, tuple[str, int]]) -> dict[str, str]:
        """Return the failure domain of each spare that is not known to have exited or taken a slot."""
        previous, holder_ids = self._spares, self._policy.list_holder_ids()
        self._spares = {
            worker_id: previous[worker_id] if previous.get(worker_id, (0,))[0] == revision else (revision, now)
            for worker_id, (_, revision) in spares.items()
        }
        limit = now - _SPARE_EXPIRY_TIMEOUTS * self._plan.failure_timeout_seconds
        self.expired_spares = {key: revision for key, (revision, read_at) in self._spares.items() if read_at < limit}
        return {key: host for key, (host, _) in spares.items() if not (key in self.expired_spares or key in holder_ids)}

    def _fill_vacant_slots(self, hosts: Mapping[str, str], moves: Mapping[str, Move]) -> dict[str, Move]:
        """The newest spares go first, since the oldest have built standbys."""
        taken_slots, fills = {Slot(move.stage, move.slot) for move in moves.values()}, {}
        slots_by_zone = {zone: self._policy.rank_vacant_slots(zone) for zone in set(map(get_zone, hosts.values()))}
        iterators = {zone: (slot for _, slot in slots) for zone, slots in slots_by_zone.items()}
        for worker_id, host in reversed(list(hosts.items())):
            if slot := next((slot for slot in iterators[get_zone(host)] if slot not in taken_slots), None):
                taken_slots.add(slot)
                fills[worker_id] = Move(None, *slot, self._policy.get_revision(slot))
        return fills

    def _serve_lost_stages(self, records: Sequence[CommitRecord], moves: Mapping[str, Move]) -> dict[str, Move]:
        """Move one follower to each unserved stage. After the loss of a zone, watchers alone would take minutes."""
        policy, served_stages = self._policy, {move.stage for move in moves.values()}
        slots = [slot for slot in policy.list_unserved_slots() if slot.stage not in served_stages]
        if len(slots) < 2 or len(records) < self._plan.stage_count:
            return {}
        counts, fills = policy.count_present_holders(), {}
        counts.subtract(move.source_stage for move in moves.values() if move.source_stage is not None)
        donors = {
            slot: member.worker_id
            for slot, member in policy.listings.items()
            if not (member.is_pinned or member.worker_id in moves or member == records[slot.stage].leader)
        }
        for slot in slots:
            donor = max(donors, key=lambda item: (counts[item.stage], item.number), default=None)
            if donor and counts[donor.stage] > 1:
                counts[donor.stage] -= 1
                fills[donors.pop(donor)] = Move(donor.stage, *slot, policy.get_revision(slot))
        return fills

    def _divide_workers(
        self, records: Sequence[CommitRecord], costs: tuple[float, ...], hosts: Mapping[str, str]
    ) -> tuple[PoolRecord, bool]:
        """Return the division of the present workers, and whether it rests on a gain from moving replicas."""
        policy, pool, stages = self._policy, self._policy.pool, range(self._plan.stage_count)
        present_counts = policy.count_present_holders()
        counts = [present_counts[stage] for stage in stages]
        members: list[list[Member]] = [[] for _ in stages]  # The last ones move first.
        for slot, member in sorted(policy.listings.items(), key=lambda item: _rank_member(records, *item)):
            members[slot.stage].append(member)
        model = self._meter.create_model(records, costs, counts)
        division = _Division(self._plan, model, counts, members, hosts)
        transfers, has_donor = division.select_transfers()
        for _, source_stage, stage in transfers:
            counts[stage] += stage != NO_STAGE
            if source_stage is not None:
                counts[source_stage] -= 1
        slot_counts = pool.slot_counts
        if transfers or costs != pool.costs:
            slot_counts = self._add_slots(counts, costs, sum(slot_counts))
        shares = (cost * sum(counts) / sum(costs) for cost in costs)
        pairs = zip(shares, slot_counts, strict=True)
        replica_counts = tuple(max(1, min(count, math.floor(share + 0.5))) for share, count in pairs)
        slots = {stage: iter(policy.list_open_slots(stage)) for stage in {stage for _, _, stage in transfers}}
        slots[NO_STAGE] = itertools.repeat(Slot(NO_STAGE, 0))
        moves = {
            worker_id: Move(source_stage, *target, policy.get_revision(target))
            for worker_id, source_stage, stage in transfers
            if (target := next(slots[stage], None))
        }
        proposal = replace(pool, slot_counts=slot_counts, replica_counts=replica_counts, costs=costs, moves=moves)
        zone_stages = {zone: (item.start, item.stop) for zone, item in sorted(division.zone_stages.items())}
        return replace(proposal, zone_stages=zone_stages if len(zone_stages) > 1 else {}), has_donor

    def _add_slots(self, counts: Sequence[int], costs: Sequence[float], total_count: int) -> tuple[int, ...]:
        """Return `counts` with the vacant slots that further workers should take, up to `total_count` in all."""
        slot_counts, count_max = list(counts), self._plan.replica_count_max
        for _ in range(min(total_count, count_max * len(counts)) - sum(counts)):
            stages = (stage for stage, count in enumerate(slot_counts) if count < count_max)
            slot_counts[min(stages, key=lambda stage: slot_counts[stage] / costs[stage])] += 1
        return tuple(slot_counts)


def _rank_member(records: Sequence[CommitRecord], slot: Slot, member: Member) -> tuple[bool, int]:
    return member != records[slot.stage].leader, slot.number


class _Division:
    """A sequence of transfers, each to the slowest stage. A stage takes only workers of the zone that it lies in."""

    def __init__(
        self, plan: Plan, model: StepModel, counts: list[int], members: list[list[Member]], hosts: Mapping[str, str]
    ) -> None:
        self._model, self._counts, self._count_max = model, counts.copy(), plan.replica_count_max
        workers = [(get_zone(member.host), stage) for stage, items in enumerate(members) for member in items]
        spares = [(get_zone(host), None) for host in hosts.values()]
        self.zone_stages = divide_stages(model.pass_seconds, [*workers, *spares], durable_zones=plan.durable_zones)
        self._host_counts = Counter(member.host for items in members for member in items)
        self._domain_count_min = plan.durable_copies
        self._members = [[member for member in items if not member.is_pinned] for items in members]
        self._running_counts = Counter(stage for _, stage in workers)
        self._zone_counts = Counter(workers)  # by zone and stage
        self._replica_count = plan.replica_count
        self._spares: defaultdict[str, list[str]] = defaultdict(list)  # by zone
        for worker_id, host in hosts.items():
            self._spares[get_zone(host)].append(worker_id)
        self._transfers: list[_Transfer] = []

    def select_transfers(self) -> tuple[list[_Transfer], bool]:
        """Return the transfers, and whether a replica moves within its zone."""
        self._return_workers_to_zones()
        if len(self.zone_stages) > 1:
            self._admit_spares_to_zones()
        length, seconds = len(self._transfers), self._predict_seconds(self._find_slowest(range(len(self._counts))))
        sequence = [(seconds, False)]  # the step's duration after each further transfer, and whether a replica moved
        while self._relieve_slowest_stage():
            seconds = self._predict_seconds(self._find_slowest(range(len(self._counts))))
            sequence.append((seconds, sequence[-1][1] or self._transfers[-1][1] is not None))
        index = 0
        for has_donor, gain_ratio in ((False, _SPARE_GAIN_RATIO), (True, _MOVE_GAIN_RATIO)):
            durations = [seconds for seconds, needs_donor in sequence if needs_donor <= has_donor]
            if gain_ratio * (seconds_min := min(durations)) < sequence[index][0]:
                index = next(i for i, value in enumerate(durations) if value <= _MARGINAL_GAIN_RATIO * seconds_min)
        return self._transfers[: length + index], sequence[index][1]

    def _predict_seconds(self, stage: int, change: int = 0) -> float:
        return self._model.predict_seconds(stage, self._counts[stage] + change)

    def _find_slowest(self, stages: Sequence[int]) -> int:
        return max(stages, key=self._predict_seconds)

    def _return_workers_to_zones(self) -> None:
        """Move each replica that serves a stage of another zone, unless it is the last one that runs there.

        If its own zone has no slot for it, it becomes a spare, unless the job needs its failure domain.
        """
        misplaced = []
        for stage, members in enumerate(self._members):
            others = [item for item in members if stage not in self.zone_stages[get_zone(item.host)]]
            self._members[stage] = [item for item in members if item not in others]
            others = others[len(others) == self._running_counts[stage] :]
            self._counts[stage] -= len(others)
            misplaced += [(member, stage) for member in others]
        for member, source_stage in misplaced:
            zone = get_zone(member.host)
            if self._transfer_to_zone(zone, self.zone_stages[zone], member.worker_id, source_stage):
                continue
            if len(host_counts := self._host_counts - Counter([member.host])) >= self._domain_count_min:
                self._host_counts = host_counts
                self._transfers.append((member.worker_id, source_stage, NO_STAGE))
            else:
                self._counts[source_stage] += 1

    def _admit_spares_to_zones(self) -> None:
        """Give each zone a replica in each of its stages and `cluster.replicas` on average, even without a gain.

        The vacant slots may all be in other zones. A stage's last replica of another zone can leave only afterwards.
        """
        for zone, stages in self.zone_stages.items():
            while spares := self._spares[zone]:
                counts = [self._zone_counts[zone, stage] for stage in stages]
                is_full = sum(counts) >= self._replica_count * len(stages)
                candidates = [stage for stage, count in zip(stages, counts, strict=True) if not (is_full and count)]
                if not self._transfer_to_zone(zone, candidates, spares[-1], None):
                    break
                spares.pop()

    def _transfer_to_zone(self, zone: str, stages: Sequence[int], worker_id: str, source_stage: int | None) -> bool:
        """Add a transfer to the slowest of `stages`, unless all are full. One without a replica in `zone` is first."""
        if not (stages := [stage for stage in stages if self._counts[stage] < self._count_max]):
            return False
        stage = self._find_slowest([stage for stage in stages if not self._zone_counts[zone, stage]] or stages)
        self._counts[stage] += 1
        self._zone_counts[zone, stage] += 1
        self._transfers.append((worker_id, source_stage, stage))
        return True

    def _relieve_slowest_stage(self) -> bool:
        """Add a transfer, and return True, if a worker can go there without making its own stage as slow."""
        stage = self._find_slowest(range(len(self._counts)))
        zones = [zone for zone, stages in self.zone_stages.items() if stage in stages]
        if self._counts[stage] >= self._count_max or not zones:
            return False
        if self._spares[zones[0]]:
            self._transfers.append((self._spares[zones[0]].pop(), None, stage))
        else:
            donors = (other for other in self.zone_stages[zones[0]] if self._members[other] and other != stage)
            donor = min(donors, key=lambda other: self._predict_seconds(other, -1), default=None)
            if donor is None or self._predict_seconds(donor, -1) >= self._predict_seconds(stage):
                return False
            self._transfers.append((self._members[donor].pop().worker_id, donor, stage))
            self._counts[donor] -= 1
        self._counts[stage] += 1
        return True
