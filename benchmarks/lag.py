"""Seeded lag schedules, and an injector that applies them from outside the workers (Linux only).

A process is slowed by `factor` with a SIGSTOP/SIGCONT duty cycle: it runs for 1/factor of every period. A schedule is
a pure function of its arguments, so machines with synchronised clocks can each inject their part of one schedule:

    python -m benchmarks.lag moving --stages 24 --replicas 4 --start-time UNIX_TIME --duration-s 60 STAGE:REPLICA:PID
"""

import argparse
import contextlib
import heapq
import itertools
import math
import os
import random
import signal
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass

Slot = tuple[int, int]  # (stage index, replica index); replica 0 is the stage's leader at the start

CLIP_LENGTHS = "clip_lengths"  # injects nothing: the trial trains on clips of heavy-tailed lengths (benchmarks.clips)
SCHEDULE_NAMES = (
    *("none", "moving", "mild", "heavy_tailed", "slow_stage", "slow_leader", "slow_follower", "restart"),
    CLIP_LENGTHS,
)
DEFAULT_PERIOD_S = 0.01
MOVE_INTERVAL_S = 2.0
RESTART_INTERVAL_S = 15.0


@dataclass(frozen=True)
class LagInterval:
    """`slots` run `factor` times slower from `start_s` to `end_s`. An infinite factor is a SIGKILL at `start_s`."""

    start_s: float
    end_s: float
    slots: tuple[Slot, ...]
    factor: float


def build_schedule(name: str, stage_count: int, replica_count: int, duration_s: float, seed: int) -> list[LagInterval]:
    """Return the intervals that start before `duration_s`. They do not overlap, and a longer duration only appends."""
    if name not in SCHEDULE_NAMES:
        raise ValueError(f"unknown lag schedule {name!r}; expected one of {', '.join(SCHEDULE_NAMES)}")
    if name in ("slow_leader", "slow_follower") and replica_count < 2:
        raise ValueError(f"lag schedule {name!r} needs replica_count >= 2, got {replica_count}")
    intervals = _generate_intervals(name, stage_count, replica_count, random.Random(seed))
    return list(itertools.takewhile(lambda interval: interval.start_s < duration_s, intervals))


def _generate_intervals(name: str, stage_count: int, replica_count: int, rng: random.Random) -> Iterator[LagInterval]:
    def list_slots(stage: int) -> tuple[Slot, ...]:
        return tuple((stage, replica) for replica in range(replica_count))

    middle_stage = stage_count // 2
    if name == "slow_stage":
        yield LagInterval(0.0, math.inf, list_slots(middle_stage), 4.0)
    elif name in ("slow_leader", "slow_follower"):
        yield LagInterval(0.0, math.inf, ((middle_stage, 0 if name == "slow_leader" else replica_count - 1),), 10.0)
    elif name == "restart":
        # Each slot is killed at most once, because the injector knows only the initial process ids.
        slots = list(itertools.product(range(stage_count), range(replica_count)))
        for index, slot in enumerate(rng.sample(slots, len(slots))):
            start_s = (index + 0.5) * RESTART_INTERVAL_S
            yield LagInterval(start_s, start_s, (slot,), math.inf)
    elif name not in ("none", CLIP_LENGTHS):
        start_s, stage = 0.0, None
        while True:
            stage = rng.choice([other for other in range(stage_count) if other != stage] or [0])
            if name == "heavy_tailed":  # Pareto with shape 1.5: median 3.2x for 0.8 s, capped at 20x and 10 s
                factor, length_s = min(2 * rng.paretovariate(1.5), 20.0), min(0.5 * rng.paretovariate(1.5), 10.0)
            else:
                factor, length_s = 4.0 if name == "moving" else 1.5, MOVE_INTERVAL_S
            yield LagInterval(start_s, start_s + length_s, list_slots(stage), factor)
            start_s += length_s


def generate_signals(interval: LagInterval, period_s: float) -> Iterator[tuple[float, int, tuple[Slot, ...]]]:
    """Yield (time in seconds, signal number, slots) in time order. Every SIGSTOP is followed by a SIGCONT."""
    if math.isinf(interval.factor):
        yield interval.start_s, signal.SIGKILL, interval.slots
        return
    for index in itertools.count():
        stop_s = interval.start_s + index * period_s
        if stop_s >= interval.end_s - 1e-9:
            return
        yield stop_s, signal.SIGSTOP, interval.slots
        yield min(stop_s + period_s * (1 - 1 / interval.factor), interval.end_s), signal.SIGCONT, interval.slots


def inject_lag(
    schedule: Iterable[LagInterval],
    pids: Mapping[Slot, int],
    start_time: float,
    duration_s: float,
    period_s: float = DEFAULT_PERIOD_S,
) -> None:
    """Apply `schedule`, whose time 0 is the Unix time `start_time`, to `pids`. All are resumed on return or error."""
    descriptors = {slot: os.pidfd_open(pid) for slot, pid in pids.items()}  # a pidfd never refers to a reused pid

    def send_signal(number: int, slots: Iterable[Slot]) -> None:
        for slot in descriptors.keys() & slots:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptors[slot], number)

    streams = [generate_signals(item, period_s) for item in schedule if descriptors.keys() & item.slots]
    try:
        for time_s, number, slots in heapq.merge(*streams):
            if time_s >= duration_s:
                break
            delay_s = start_time + time_s - time.time()
            if number == signal.SIGSTOP and delay_s < -period_s:
                continue  # this period has already ended
            time.sleep(max(delay_s, 0.0))
            send_signal(number, slots)
    finally:
        send_signal(signal.SIGCONT, descriptors)
        for descriptor in descriptors.values():
            os.close(descriptor)


def parse_process(text: str) -> tuple[Slot, int]:
    stage, replica, pid = map(int, text.split(":"))
    return (stage, replica), pid


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("schedule", choices=SCHEDULE_NAMES)
    parser.add_argument("processes", nargs="+", type=parse_process, metavar="STAGE:REPLICA:PID")
    parser.add_argument("--stages", type=int, required=True, help="stage count of the whole job")
    parser.add_argument("--replicas", type=int, default=1, help="replica count of each stage")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time at which the schedule starts")
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--period-s", type=float, default=DEFAULT_PERIOD_S, help="length of one duty cycle")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))  # unwinds `inject_lag`, which resumes the processes
    try:
        schedule = build_schedule(options.schedule, options.stages, options.replicas, options.duration_s, options.seed)
        inject_lag(schedule, dict(options.processes), options.start_time, options.duration_s, options.period_s)
    except (ValueError, ProcessLookupError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
