"""Stalls from the two clocks and from the kernel's count of a thread's time on the run queue."""

import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from kinetic.protocol.lag import LagDetector
from kinetic.worker import stall_meter
from tests.cluster.support import wait_until
from tests.simulation.scenario import Scenario


@pytest.fixture
def clocks(monkeypatch):
    clocks = SimpleNamespace(wall=100.0, process=0.0, thread=0.0)
    fake_time = SimpleNamespace(monotonic=lambda: clocks.wall, process_time=lambda: clocks.process)
    fake_time.thread_time = lambda: clocks.thread
    monkeypatch.setattr(stall_meter, "time", fake_time)
    return clocks


@pytest.mark.parametrize(
    ("idle_seconds", "used_seconds", "queued_seconds", "expected_seconds"),
    [
        (0, 0.002, 0, 0.008),
        (0.01, 0, 0, 0),
        (0.004, 0, 0, 0.008),
        (0.004, 0.01, 0, 0),
        (0.01, 0.003, 0.007, 0.007),
        (0.01, 0.01, 0.005, 0),
    ],
    ids=["preempted", "waiting", "late timer", "held lock", "preempted pass", "pass behind the process's own thread"],
)
def test_stall_in_ten_milliseconds(clocks, monkeypatch, idle_seconds, used_seconds, queued_seconds, expected_seconds):
    meter = stall_meter.StallMeter(LagDetector(Scenario().plan))
    meter.start_pass()
    monkeypatch.setattr(meter, "_read_queued_seconds", lambda: queued_seconds)
    meter.idle_until = clocks.wall + idle_seconds
    clocks.wall += 0.01
    clocks.process += used_seconds
    meter.finish_pass()
    assert meter.stall_seconds == pytest.approx(expected_seconds, abs=1e-9)


@pytest.mark.parametrize(
    ("seconds", "other_seconds", "expected_seconds"),
    [(0.01, 0.004, 0.009), (0.01, 0.008, 0.001), (0.003, 0.001, 0.001)],
    ids=["threads that stop and continue", "held lock", "short gap"],
)
def test_other_threads_explain_a_long_gap_only_if_they_fill_it(clocks, seconds, other_seconds, expected_seconds):
    meter = stall_meter.StallMeter(LagDetector(Scenario().plan))
    meter.idle_until = 0.0
    clocks.wall, clocks.thread, clocks.process = clocks.wall + seconds, 0.001, 0.001 + other_seconds
    meter.measure_stall()
    assert meter.stall_seconds == pytest.approx(expected_seconds, abs=1e-9)


def test_pass_thread_may_end_during_its_pass(clocks):
    meter, is_done = stall_meter.StallMeter(LagDetector(Scenario().plan)), threading.Event()
    (thread := threading.Thread(target=is_done.wait)).start()
    meter.watch_thread(thread.native_id)
    meter.start_pass()
    is_done.set()
    wait_until(lambda: not Path(f"/proc/self/task/{thread.native_id}").exists())
    meter.finish_pass()
    assert meter.stall_seconds == 0
