"""Applies a schedule of `benchmarks.schedules` from outside the workers (Linux only).

A process is slowed by `factor` with a SIGSTOP/SIGCONT duty cycle: it runs for 1/factor of every period. With
`--method contention` it instead shares one core with `factor - 1` busy processes.

    python -m benchmarks.lag moving --stages 24 --replicas 4 --start-time UNIX_TIME --duration-s 60 STAGE:REPLICA:PID
"""

import argparse
import contextlib
import heapq
import itertools
import math
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Literal, get_args

from benchmarks.schedules import SCHEDULE_NAMES, LagInterval, Slot, build_schedule

LagMethod = Literal["signals", "contention"]

DEFAULT_PERIOD_S = 0.01


def generate_signals(interval: LagInterval, period_s: float) -> Iterator[tuple[float, int, tuple[Slot, ...]]]:
    """Yield (time in seconds, signal number, slots) in time order. Every SIGSTOP is followed by a SIGCONT."""
    if math.isinf(interval.factor):
        is_kill = interval.start_s == interval.end_s
        yield interval.start_s, signal.SIGKILL if is_kill else signal.SIGSTOP, interval.slots
        if not is_kill:
            yield interval.end_s, signal.SIGCONT, interval.slots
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

    intervals = [item for item in schedule if descriptors.keys() & item.slots]
    streams = [generate_signals(item, period_s) for item in intervals]
    unbroken_stop_times_s = {item.start_s for item in intervals if math.isinf(item.factor)}
    try:
        for time_s, number, slots in heapq.merge(*streams):
            if time_s >= duration_s:
                break
            delay_s = start_time + time_s - time.time()
            if number == signal.SIGSTOP and delay_s < -period_s and time_s not in unbroken_stop_times_s:
                continue  # this period has already ended
            time.sleep(max(delay_s, 0.0))
            send_signal(number, slots)
    finally:
        send_signal(signal.SIGCONT, descriptors)
        for descriptor in descriptors.values():
            os.close(descriptor)


def set_process_affinity(pid: int, cores: Iterable[int]) -> None:
    """Set the affinity of every thread. A process or thread that has exited is skipped."""
    with contextlib.suppress(FileNotFoundError):
        for thread_directory in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_directory.name), cores)


def inject_contention(
    schedule: Iterable[LagInterval], pids: Mapping[Slot, int], start_time: float, duration_s: float
) -> None:
    """Like `inject_lag`, but move each slowed process to one of the caller's cores, beside busy processes.

    The kernel's scheduler decides the shares, so a process that often sleeps is slowed by less than the factor.
    """
    intervals = [interval for interval in schedule if pids.keys() & interval.slots and interval.start_s < duration_s]
    if any(math.isinf(interval.factor) for interval in intervals):
        raise ValueError("contention cannot stop or kill a process; use the method 'signals' for this schedule")
    core_loads = Counter(dict.fromkeys(sorted(os.sched_getaffinity(0)), 0))  # the slowed processes on each core
    starts = [(interval.start_s, True, index) for index, interval in enumerate(intervals)]
    ends = [(min(interval.end_s, duration_s), False, index) for index, interval in enumerate(intervals)]
    with contextlib.ExitStack() as outer_stack:
        stacks = [outer_stack.enter_context(contextlib.ExitStack()) for _ in intervals]
        for time_s, is_start, index in sorted(starts + ends):
            time.sleep(max(0.0, start_time + time_s - time.time()))
            if not is_start:
                stacks[index].close()
                continue
            for slot in sorted(pids.keys() & intervals[index].slots):
                stacks[index].enter_context(_share_core(pids[slot], intervals[index].factor, core_loads))


@contextlib.contextmanager
def _share_core(pid: int, factor: float, core_loads: Counter[int]) -> Iterator[None]:
    core = min(core_loads, key=core_loads.__getitem__)
    with contextlib.ExitStack() as stack:
        core_loads[core] += 1
        stack.callback(core_loads.subtract, [core])
        stack.callback(set_process_affinity, pid, os.sched_getaffinity(pid))
        set_process_affinity(pid, [core])
        for _ in range(math.ceil(factor - 1)):
            busy_process = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            stack.callback(busy_process.kill)
            os.sched_setaffinity(busy_process.pid, [core])
        yield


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
    parser.add_argument("--method", choices=get_args(LagMethod), default="signals")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))  # unwinds the injection, which releases the processes
    try:
        schedule = build_schedule(options.schedule, options.stages, options.replicas, options.duration_s, options.seed)
        if options.method == "contention":
            inject_contention(schedule, dict(options.processes), options.start_time, options.duration_s)
        else:
            inject_lag(schedule, dict(options.processes), options.start_time, options.duration_s, options.period_s)
    except (ValueError, ProcessLookupError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
