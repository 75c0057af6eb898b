"""Seeded lag schedules, which `benchmarks.lag` injects.

A schedule is a pure function of its arguments, so machines with synchronised clocks can each inject their part of it.
"""

import heapq
import itertools
import math
import random
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

Slot = tuple[int, int]  # (stage index, replica index); replica 0 is the stage's leader at the start
Spell = tuple[float, float]  # (factor, length in seconds)

# Under these the trial trains on clips of heavy-tailed lengths (benchmarks.clips). The first injects nothing.
CLIP_SCHEDULE_NAMES = ("clip_lengths", "imbalance", "field")
# One stage is always 20x slower, so it is the bottleneck even if processes share cores, and gradients are K steps late.
LATE_STAGE_POSITIONS = {"late_quarter": 0.25, "late_middle": 0.5, "late_last": 1.0}
# These remove machines or delay their links, so they need `Trial.uses_etcd`. "field" has all three.
MACHINE_SCHEDULE_NAMES = ("slow_link", "crashes", "spot")
SCHEDULE_NAMES = (
    *("none", "moving", "moving_30s", "mild", "heavy_tailed", "slow_stage", "slow_leader", "slow_follower"),
    *("slow_hosts", "busy_hosts", "restart", "cut_off", "killed_leader", "silent_leader"),
    *(*LATE_STAGE_POSITIONS, *CLIP_SCHEDULE_NAMES, *MACHINE_SCHEDULE_NAMES),
)
MOVING_SCHEDULES = {"moving": (4.0, 2.0), "moving_30s": (4.0, 30.0), "mild": (1.5, 2.0)}  # factor, interval in seconds
CUT_OFF_START_S, CUT_OFF_LENGTH_S = 10.0, 90.0
RESTART_INTERVAL_S = 15.0
SLOW_HOST_FRACTION, BUSY_HOST_FRACTION = 0.04, 0.02
LEADER_FAULT_START_S, LEADER_SILENCE_S = 3.0, 4.0
# The field schedules run this much faster than in the field. Their spells still outlast K steps of the headline job.
TIME_COMPRESSION = 30
BUSY_SPELL_MEAN_S, BUSY_SPELL_SIGMA = 600 / TIME_COMPRESSION, 1.0
# A crash that hits three of a few machines may destroy every copy of a version, so a large one takes only two.
CRASH_INTERVAL_S, SINGLE_CRASH_FRACTION, RETURN_FRACTION = 20.0, 0.92, 0.25
SPOT_REMOVALS_PER_MACHINE_S, SPOT_NOTICE_S = 0.6 / 3600 * TIME_COMPRESSION, 30.0


@dataclass(frozen=True)
class LagInterval:
    """`slots` run `factor` times slower from `start_s` to `end_s`.

    An infinite factor stops them for the whole interval, or is a SIGKILL if the interval is empty.
    """

    start_s: float
    end_s: float
    slots: tuple[Slot, ...]
    factor: float


@dataclass(frozen=True)
class Removal:
    """The machines of `slots` get SIGTERM and `notice_s` later SIGKILL. Their replacements start at once."""

    time_s: float
    slots: tuple[Slot, ...]
    notice_s: float
    keeps_disks: bool  # the same machines return, instead of empty ones


@dataclass(frozen=True)
class SlowLink:
    """It lasts 24 minutes in the field, and here for the whole trial."""

    stage: int  # the link is between its machines and the next stage's
    round_trip_s: float


def draw_slow_link(name: str, stage_count: int, seed: int) -> SlowLink | None:
    rng = random.Random(f"link {seed}")
    return SlowLink(rng.randrange(stage_count - 1), rng.uniform(0.01, 0.06)) if name in ("slow_link", "field") else None


def generate_removals(name: str, stage_count: int, replica_count: int, seed: int) -> Iterator[Removal]:
    """Yield crashes and spot removals in time order, without end. Each falls in the middle half of its period."""
    slots = list(itertools.product(range(stage_count), range(replica_count)))

    def generate_crashes(rng: random.Random) -> Iterator[Removal]:
        for index in itertools.count():
            count = 1 if rng.random() < SINGLE_CRASH_FRACTION else 2
            time_s = (index + rng.uniform(0.25, 0.75)) * CRASH_INTERVAL_S
            yield Removal(time_s, tuple(rng.sample(slots, count)), 0.0, rng.random() < RETURN_FRACTION)

    def generate_spot_removals(rng: random.Random) -> Iterator[Removal]:
        start_s = 0.0
        while True:
            count = min(int(rng.paretovariate(1.5)), max(1, len(slots) // 5))  # 81% are 1 or 2
            length_s = count / (SPOT_REMOVALS_PER_MACHINE_S * len(slots))
            time_s = start_s + rng.uniform(0.25, 0.75) * length_s
            yield Removal(time_s, tuple(rng.sample(slots, count)), SPOT_NOTICE_S, False)
            start_s += length_s

    generators = {"crashes": generate_crashes, "spot": generate_spot_removals}
    streams = [item(random.Random(f"{key} {seed}")) for key, item in generators.items() if name in (key, "field")]
    return heapq.merge(*streams, key=lambda removal: removal.time_s)


def compute_lost_machines(schedule: Iterable[LagInterval], duration_s: float) -> float:
    """Return the mean capacity that `schedule` takes in its first `duration_s`, in machines."""
    seconds = ((min(item.end_s, duration_s) - item.start_s, item) for item in schedule if item.start_s < duration_s)
    return sum(length_s * len(item.slots) * (1 - 1 / item.factor) for length_s, item in seconds) / duration_s


def build_schedule(name: str, stage_count: int, replica_count: int, duration_s: float, seed: int) -> list[LagInterval]:
    """Return the intervals that start before `duration_s`. A longer duration only appends.

    The intervals are ordered by their start, and those of one slot do not overlap.
    """
    if name not in SCHEDULE_NAMES:
        raise ValueError(f"unknown lag schedule {name!r}; expected one of {', '.join(SCHEDULE_NAMES)}")
    if name in ("slow_leader", "slow_follower") and replica_count < 2:
        raise ValueError(f"lag schedule {name!r} needs replica_count >= 2, got {replica_count}")
    intervals = _generate_intervals(name, stage_count, replica_count, random.Random(seed))
    return list(itertools.takewhile(lambda interval: interval.start_s < duration_s, intervals))


def _generate_intervals(name: str, stage_count: int, replica_count: int, rng: random.Random) -> Iterator[LagInterval]:
    def list_slots(stage: int) -> tuple[Slot, ...]:
        return tuple((stage, replica) for replica in range(replica_count))

    middle_stage, all_slots = stage_count // 2, list(itertools.product(range(stage_count), range(replica_count)))
    if name == "slow_stage":
        yield LagInterval(0.0, math.inf, list_slots(middle_stage), 4.0)
    elif name in ("slow_leader", "slow_follower"):
        yield LagInterval(0.0, math.inf, ((middle_stage, 0 if name == "slow_leader" else replica_count - 1),), 10.0)
    elif name in LATE_STAGE_POSITIONS:
        late_stage = min(int(LATE_STAGE_POSITIONS[name] * stage_count), stage_count - 1)
        yield LagInterval(0.0, math.inf, list_slots(late_stage), 20.0)
    elif name == "cut_off":
        yield LagInterval(CUT_OFF_START_S, CUT_OFF_START_S + CUT_OFF_LENGTH_S, list_slots(middle_stage), math.inf)
    elif name in ("killed_leader", "silent_leader"):
        end_s = LEADER_FAULT_START_S + (name == "silent_leader") * LEADER_SILENCE_S
        yield LagInterval(LEADER_FAULT_START_S, end_s, ((middle_stage, 0),), math.inf)
    elif name == "restart":
        # Each slot is killed at most once, because the injector knows only the initial process ids.
        for index, slot in enumerate(rng.sample(all_slots, len(all_slots))):
            start_s = (index + 0.5) * RESTART_INTERVAL_S
            yield LagInterval(start_s, start_s, (slot,), math.inf)
    elif name == "slow_hosts":
        yield from _generate_host_spells(all_slots, SLOW_HOST_FRACTION, _draw_slow_spell, rng)
    elif name == "busy_hosts":
        yield from _generate_host_spells(all_slots, BUSY_HOST_FRACTION, _draw_busy_spell, rng)
    elif name in ("imbalance", "field"):
        yield LagInterval(0.0, math.inf, list_slots(stage_count - 1), rng.uniform(1.3, 2.0))
        if name == "field":
            yield from _generate_host_spells(all_slots[:-replica_count], BUSY_HOST_FRACTION, _draw_busy_spell, rng)
    elif name not in ("none", "clip_lengths", *MACHINE_SCHEDULE_NAMES):
        start_s, stage = 0.0, None
        while True:
            stage = rng.choice([other for other in range(stage_count) if other != stage] or [0])
            if name == "heavy_tailed":  # Pareto with shape 1.5: median 3.2x for 0.8 s, capped at 20x and 10 s
                factor, length_s = min(2 * rng.paretovariate(1.5), 20.0), min(0.5 * rng.paretovariate(1.5), 10.0)
            else:
                factor, length_s = MOVING_SCHEDULES[name]
            yield LagInterval(start_s, start_s + length_s, list_slots(stage), factor)
            start_s += length_s


def _draw_slow_spell(rng: random.Random) -> Spell:
    return rng.uniform(4.0, 16.0), 2.0


def _draw_busy_spell(rng: random.Random) -> Spell:
    log_median_s = math.log(BUSY_SPELL_MEAN_S) - BUSY_SPELL_SIGMA**2 / 2
    return rng.uniform(1.2, 3.0), rng.lognormvariate(log_median_s, BUSY_SPELL_SIGMA)


def _generate_host_spells(
    slots: list[Slot], fraction: float, draw_spell: Callable[[random.Random], Spell], rng: random.Random
) -> Iterator[LagInterval]:
    """Keep `fraction` of `slots` slow, rounded up. When a spell ends, one starts on a slot that is not slow."""
    spell_ends = [(0.0, slot) for slot in sorted(rng.sample(slots, math.ceil(fraction * len(slots))))]
    while spell_ends:
        start_s, _ = heapq.heappop(spell_ends)
        slot = rng.choice(sorted(set(slots) - {slot for _, slot in spell_ends}))
        factor, length_s = draw_spell(rng)
        heapq.heappush(spell_ends, (start_s + length_s, slot))
        yield LagInterval(start_s, start_s + length_s, (slot,), factor)
