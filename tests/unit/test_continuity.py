"""The gaps in a process's contact with the store. The failure timeout is 1 s."""

import pytest

from kinetic.protocol.continuity import Continuity
from tests.simulation.scenario import DEFAULT_PLAN


@pytest.fixture
def continuity():
    (continuity := Continuity()).start_tracking(DEFAULT_PLAN, 0, lambda: 0.0)
    return continuity


def test_untracked_process_has_no_gap():
    (continuity := Continuity()).record_contact(0)
    assert continuity.is_intact(10**6)


def test_gap_lasts_until_a_verification_that_began_after_it(continuity):
    continuity.record_contact(4)
    assert continuity.is_intact(8) and not continuity.is_intact(8.1)
    continuity.record_contact(9)
    gap_count = continuity.gap_count
    continuity.record_contact(14)
    continuity.record_verification(gap_count)
    assert continuity.needs_verification and not continuity.is_intact(14)
    continuity.record_verification(continuity.gap_count)
    assert continuity.is_intact(14)


def test_recurring_gaps_are_tolerated_until_they_end(continuity):
    for now in (10, 20, 30):
        continuity.record_contact(now)
    assert continuity.gap_count == 2
    continuity.record_verification(2)
    assert continuity.is_intact(50) and not continuity.is_intact(51)
    for now in range(31, 120):
        continuity.record_contact(now)
    assert continuity.is_intact(123) and not continuity.is_intact(124)


@pytest.mark.parametrize(("started_at", "is_intact"), [(1, True), (5, False)])
def test_build_is_no_gap_but_a_long_wait_for_a_slot_is(continuity, started_at, is_intact):
    continuity.start_build(started_at)
    continuity.record_contact(100)
    assert continuity.is_intact(100) == is_intact


@pytest.mark.parametrize(("tick_times", "has_kept_running"), [(range(11), True), ([0, 1, 7, 8, 9, 10], False)])
def test_pause_is_told_from_an_outage_of_the_store(continuity, tick_times, has_kept_running):
    assert not continuity.has_kept_running(0)
    for now in tick_times:
        continuity.record_tick(now)
    assert continuity.has_kept_running(10) == has_kept_running and not continuity.has_kept_running(13)


@pytest.mark.parametrize(("work_seconds", "is_intact"), [(9, True), (1, False)])
def test_computation_that_blocks_the_ticks_is_no_gap(work_seconds, is_intact):
    clock = [0]
    (continuity := Continuity()).start_tracking(DEFAULT_PLAN, 0, lambda: clock[0])
    continuity.record_tick(0)
    clock[0] = work_seconds
    continuity.record_contact(10)
    assert continuity.is_intact(10) == is_intact
