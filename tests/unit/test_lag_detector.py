"""The verdict on a process, from scripted stalls, passes and round trips."""

import itertools
from random import Random

import pytest
from msgspec.structs import replace

from kinetic.protocol.lag import LagDetector
from tests.simulation.scenario import Scenario


class Process:
    def __init__(self, usual_contention=1.0, **changes):
        self.detector = LagDetector(replace(Scenario().plan, failure_timeout_seconds=1.5, **changes))
        self.detector.set_usual_contention(usual_contention)
        self.now, self.changes = 0.0, []  # the times at which the verdict has changed

    def add_interval(self, seconds, stall_seconds=0.0, usual_pass_seconds=None):
        self.now += seconds
        self.detector.record_stall(self.now, seconds, stall_seconds)
        if usual_pass_seconds:
            self.detector.record_pass(self.now, seconds, usual_pass_seconds)
        self.detector.forget_noise(self.now)
        if self.detector.is_slow != len(self.changes) % 2:
            self.changes.append(self.now)

    def run_for(self, seconds):
        for _ in range(round(seconds / 0.0005)):
            self.add_interval(0.0005)

    def run_duty_cycle(self, seconds, period_seconds, factor=4):
        for _ in range(round(seconds / period_seconds)):
            stall_seconds = period_seconds * (1 - 1 / factor)
            self.add_interval(stall_seconds, stall_seconds)
            self.run_for(period_seconds / factor)


@pytest.mark.parametrize(("period_seconds", "onset_seconds"), [(0.002, 0.03), (0.01, 0.03), (0.1, 0.18), (1, 1.8)])
def test_duty_cycle_is_one_verdict_that_ends_soon_after_it(period_seconds, onset_seconds):
    process = Process()
    process.run_duty_cycle(3, period_seconds)
    assert process.detector.slowdown == pytest.approx(4, rel=0.6) or period_seconds > 0.01
    process.run_for(2)
    started_at, ended_at = process.changes
    assert started_at < onset_seconds and 3 < ended_at < 3 + max(0.35, period_seconds)


def test_single_stalls_of_any_length_are_no_lag():
    process = Process()
    for seconds in (0.01, 0.05, 0.3, 60):
        process.add_interval(seconds, seconds)
        process.run_for(1.5)
    assert not process.changes


def test_false_alarms_become_rare_and_lag_is_still_found():
    process = Process()
    for _ in range(100):
        process.run_duty_cycle(0.04, 0.02, factor=10)
        process.run_for(0.5)
    assert 0 < len(process.changes) // 2 <= 5
    process.run_duty_cycle(0.3, 0.01)
    assert process.detector.is_slow


@pytest.mark.parametrize("settings", [{"usual_contention": 4}, {"workers_per_core": 4}])
def test_contention_that_the_other_workers_share_is_no_lag(settings):
    process = Process(**settings)
    process.run_duty_cycle(5, 0.02, factor=5)
    assert not process.changes
    process.run_duty_cycle(2, 0.02, factor=20)
    assert process.changes


def test_idle_process_stays_slow_while_its_probes_stall_and_probes_cost_little():
    process, probe_seconds = Process(), 0.0
    process.run_duty_cycle(0.1, 0.01)
    while process.now < 20:
        if process.detector.is_probing:
            probe_seconds += 0.003
            process.add_interval(0.012, 0.009)
        else:
            process.add_interval(0.004)
    assert len(process.changes) == 1 and 0 < probe_seconds < 0.03 * process.now


def test_slow_passes_count_after_a_few_and_noisy_ones_never():
    process, random = Process(), Random(0)
    for index in range(2000):
        process.add_interval(0.1 * (20 if index % 100 == 0 else random.uniform(0.3, 1.7)), 0, 0.1)
        assert not process.changes or index % 100
    process.changes.clear()
    for _ in range(3):
        process.add_interval(0.4, 0, 0.1)
    assert process.detector.is_slow
    for _ in range(8):
        process.add_interval(0.1, 0, 0.1)
    assert not process.detector.is_slow


def test_slow_device_without_passes_gets_trials_at_growing_intervals():
    process = Process()
    while process.now < 60:
        process.add_interval(0.04, 0, None if process.detector.is_slow else 0.01)
    lengths = [end - start for start, end in zip(process.changes[::2], process.changes[1::2], strict=False)]
    assert lengths[0] < 1 and lengths[-1] > 10 and len(lengths) < 10


@pytest.mark.parametrize(
    ("round_trips", "peer_seconds", "is_slow"),
    [
        ({"a": 0.05, "b": 0.05}, 0.001, True),
        ({"a": 0.05, "b": 0.001}, 0.001, False),
        ({"a": 0.05}, 0.001, False),
        ({"a": 0.05, "b": 0.05}, 0.04, False),
    ],
    ids=["all links", "one link", "one peer", "a slow network"],
)
def test_links_are_slow_only_if_several_peers_have_faster_ones(round_trips, peer_seconds, is_slow):
    detector = Process().detector
    for peer in itertools.islice(itertools.cycle(round_trips), 20):
        detector.record_round_trip(0.0, peer, round_trips[peer], peer_seconds)
    assert detector.is_slow == is_slow
    while detector.record_round_trip(0.0, "a", 0.001, peer_seconds):
        pass
    assert not detector.is_slow
