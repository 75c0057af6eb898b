import itertools
import math
import signal
import subprocess
import sys
import time

import psutil
import pytest

from benchmarks.lag import generate_signals, inject_lag
from benchmarks.multi_machine.inject import merge_intervals
from benchmarks.schedules import (
    MACHINE_SCHEDULE_NAMES,
    SCHEDULE_NAMES,
    TIME_COMPRESSION,
    LagInterval,
    build_schedule,
    compute_lost_machines,
    draw_slow_link,
    generate_removals,
)


@pytest.fixture
def idle_process():
    with subprocess.Popen([sys.executable, "-c", "import time; time.sleep(600)"]) as process:
        yield process
        process.kill()


def wait_until(predicate, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.mark.parametrize("name", SCHEDULE_NAMES)
def test_longer_schedule_extends_shorter_schedule(name):
    shorter, longer = build_schedule(name, 6, 2, 20, seed=3), build_schedule(name, 6, 2, 60, seed=3)
    assert longer[: len(shorter)] == shorter
    assert bool(shorter) == (name not in ("none", "clip_lengths", *MACHINE_SCHEDULE_NAMES))


def test_moving_lag_changes_stage_every_two_seconds():
    schedule = build_schedule("moving", 3, 2, 100, seed=0)
    assert [interval.start_s for interval in schedule] == list(range(0, 100, 2))
    assert all(schedule[index].slots != schedule[index + 1].slots for index in range(49))
    assert schedule != build_schedule("moving", 3, 2, 100, seed=1)


@pytest.mark.parametrize(
    ("name", "expected_count", "factor_range"), [("slow_hosts", 5, (4, 16)), ("busy_hosts", 3, (1.2, 3))]
)
def test_host_schedule_always_slows_the_same_number_of_distinct_hosts(name, expected_count, factor_range):
    schedule = build_schedule(name, 6, 20, 600, seed=0)
    for time_s in range(600):
        slots = [slot for item in schedule if item.start_s <= time_s < item.end_s for slot in item.slots]
        assert len(slots) == len(set(slots)) == expected_count
    assert all(factor_range[0] <= item.factor <= factor_range[1] for item in schedule)
    assert len({item.slots for item in schedule}) > 40


def test_field_schedule_has_a_slow_last_stage_and_busy_hosts_elsewhere():
    imbalance, *spells = build_schedule("field", 3, 2, 600, seed=0)
    assert (imbalance.slots, imbalance.end_s) == (((2, 0), (2, 1)), math.inf)
    assert {stage for spell in spells for stage, _ in spell.slots} == {0, 1}


@pytest.mark.parametrize(("name", "message"), [("typo", "unknown lag schedule"), ("slow_leader", "replica_count")])
def test_invalid_schedule_is_refused(name, message):
    with pytest.raises(ValueError, match=message):
        build_schedule(name, 4, 1, 10, seed=0)


def test_duty_cycle_stops_process_for_three_quarters_of_interval():
    signals = list(generate_signals(LagInterval(1.0, 3.0, ((0, 0),), 4.0), period_s=0.01))
    assert [number for _, number, _ in signals] == [signal.SIGSTOP, signal.SIGCONT] * 200
    stopped_s = sum(resume[0] - stop[0] for stop, resume in zip(signals[::2], signals[1::2], strict=True))
    assert stopped_s == pytest.approx(1.5)


def test_terminated_injector_resumes_process(idle_process):
    arguments = f"slow_stage 0:0:{idle_process.pid} --stages 1 --duration-s 600 --period-s 500".split()
    target = psutil.Process(idle_process.pid)
    with subprocess.Popen([sys.executable, "-m", "benchmarks.lag", *arguments, f"--start-time={time.time()}"]) as child:
        try:
            wait_until(lambda: target.status() == psutil.STATUS_STOPPED)
        finally:
            child.terminate()
    wait_until(lambda: target.status() != psutil.STATUS_STOPPED)


def test_restart_kills_only_scheduled_slot(idle_process):
    schedule = [LagInterval(0.0, 0.0, ((1, 0),), math.inf)]
    inject_lag(schedule, {(0, 0): idle_process.pid}, time.time(), 1.0)
    assert idle_process.poll() is None
    inject_lag(schedule, {(1, 0): idle_process.pid}, time.time(), 1.0)
    assert idle_process.wait(60) == -signal.SIGKILL


@pytest.mark.parametrize(
    ("name", "expected"), [("none", 0), ("slow_stage", 1.5), ("moving", 1.5), ("silent_leader", 4 / 21), ("restart", 0)]
)
def test_lost_capacity_matches_closed_form(name, expected):
    assert compute_lost_machines(build_schedule(name, 4, 2, 600, seed=0), 21) == pytest.approx(expected)


def test_spot_schedule_has_its_removal_rate_and_burst_sizes():
    removals = list(itertools.islice(generate_removals("spot", 6, 20, seed=0), 1000))
    counts = [len(set(removal.slots)) for removal in removals]
    assert sum(counts) / removals[-1].time_s / 120 * 3600 / TIME_COMPRESSION == pytest.approx(0.6, rel=0.02)
    assert max(counts) == 24 and 750 < sum(count <= 2 for count in counts) < 850


def test_field_schedule_merges_the_slow_link_and_the_removals_of_its_parts():
    def list_removals(name):
        return list(itertools.takewhile(lambda removal: removal.time_s < 300, generate_removals(name, 6, 4, seed=0)))

    expected = sorted(list_removals("crashes") + list_removals("spot"), key=lambda removal: removal.time_s)
    assert list_removals("field") == expected and len(list_removals("crashes")) == 15
    assert draw_slow_link("field", 6, seed=0) == draw_slow_link("slow_link", 6, seed=0) is not None
    assert not (list_removals("moving") or draw_slow_link("moving", 6, seed=0))


def test_cut_off_stops_middle_stage_once_for_90_seconds():
    (interval,) = build_schedule("cut_off", 4, 1, 600, seed=0)
    expected = [(10.0, signal.SIGSTOP, ((2, 0),)), (100.0, signal.SIGCONT, ((2, 0),))]
    assert list(generate_signals(interval, period_s=0.01)) == expected


def test_contention_shares_one_core_and_ends_with_injector(idle_process):
    arguments = f"slow_stage 0:0:{idle_process.pid} --stages 1 --duration-s 600 --method contention".split()
    target = psutil.Process(idle_process.pid)
    original_cores = target.cpu_affinity()
    with psutil.Popen([sys.executable, "-m", "benchmarks.lag", *arguments, f"--start-time={time.time()}"]) as injector:
        try:
            wait_until(lambda: [child.cpu_affinity() for child in injector.children()] == [original_cores[:1]] * 3)
            assert target.cpu_affinity() == original_cores[:1]
            busy_processes = injector.children()
        finally:
            injector.terminate()
    assert target.cpu_affinity() == original_cores
    assert not any(process.is_running() for process in busy_processes)


def test_overlapping_schedules_apply_the_larger_factor_to_a_machine():
    slot, other_slot = (1, 0), (1, 1)
    intervals = [
        LagInterval(0, math.inf, (slot,), 2),
        LagInterval(3, 5, (slot, other_slot), 4),
        LagInterval(6, 7, (other_slot,), 8),
    ]
    merged = merge_intervals(intervals, slot, 10)
    assert [(item.start_s, item.end_s, item.factor) for item in merged] == [(0, 3, 2), (3, 5, 4), (5, 10, 2)]
