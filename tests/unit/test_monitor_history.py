"""Figures and events that depend on successive reads of the store, with a clock that advances by 1 s for each read."""

import errno
import os
from types import SimpleNamespace
from unittest import mock

import pytest

from kinetic import api
from kinetic.job.run import Run
from kinetic.monitor.outputs import log
from kinetic.monitor.outputs.progress import describe_progress
from kinetic.monitor.outputs.reasons import list_reasons
from kinetic.monitor.outputs.transitions import TransitionDetector, find_unlogged_death, is_detectable
from kinetic.monitor.status import observer
from kinetic.protocol.records import CONTROL_KEY, LOADING_REASON, Control
from tests.monitor_support import SyntheticRun
from tests.unit.test_monitor_status import render_text


class Watcher:
    def __init__(self, run, client):
        self.run, self.seconds, self.silent_stages = run, 0.0, set()
        self._observer, self._detector = observer.Observer(client), TransitionDetector()

    def advance_clock(self, _=None):
        self.seconds += 1
        for stage in {0, 1, 2, 3} - self.silent_stages:
            self.run.change_commit_record(stage)

    def read_events(self, read_count=1):
        entries = []
        for _ in range(read_count):
            self.advance_clock()
            self.status = self._observer.read_status()
            entries += self._detector.detect_transitions(self.status)
        assert all(map(is_detectable, entries))
        self.entries = entries
        return [entry.message for entry in entries]


@pytest.fixture
def run(tmp_path):
    with SyntheticRun(tmp_path / "run") as synthetic_run:
        yield synthetic_run


@pytest.fixture
def watcher(run, monkeypatch):
    with Run(run.directory) as client:
        watcher = Watcher(run, client)
        clock = SimpleNamespace(monotonic=lambda: watcher.seconds, sleep=watcher.advance_clock)
        monkeypatch.setattr(observer, "time", clock)
        watcher.read_events()
        yield watcher


def test_run_with_heartbeats_and_no_progress_is_stalled(run, watcher):
    assert watcher.read_events(10) == ["Run stalled: no step has passed through the chain for 7 s"]
    assert api.get_status(run.directory).state == watcher.status.state == "stalled"
    run.change_commit_record(3, step=101)
    assert watcher.read_events() == ["Run advances again"]


@pytest.mark.parametrize(
    ("handover_count", "pause_reason", "stage_state"),
    [(0, "the leader is handing over", "paused"), (1, "loading step 100", "starting"), (1, None, "starting")],
)
def test_handover_stalls_the_run_only_after_the_idle_timeout(run, watcher, handover_count, pause_reason, stage_state):
    run.change_commit_record(1, term=1 + handover_count, handover_count=handover_count, pause_reason=pause_reason)
    run.change_replicas(1, pause="leader")
    assert watcher.read_events() == []
    assert (watcher.status.state, watcher.status.stages[1].state) == ("running", stage_state)
    watcher.read_events(10)
    assert watcher.status.state == "stalled" and f"stage 1 is {stage_state}" in watcher.status.reason
    assert api.get_status(run.directory).state == "stalled"


@pytest.mark.parametrize(
    ("code", "expected"), [(errno.ENOSPC, "is full"), (errno.EDQUOT, "is full"), (errno.EACCES, "does not answer")]
)
def test_full_disk_explains_missing_heartbeats(watcher, code, expected):
    watcher.silent_stages = {0, 1, 2, 3}
    with mock.patch("tempfile.TemporaryFile", side_effect=OSError(code, os.strerror(code))):
        watcher.read_events(10)
    assert watcher.status.state == "stalled" and expected in watcher.status.reason


def test_steps_that_are_rolled_back_repeatedly_are_no_progress(run, watcher):
    for step in [100, 105] * 6:
        run.change_commit_record(3, step=step)
        watcher.read_events()
    assert watcher.status.state == "stalled"


def test_long_passes_delay_a_stall_but_not_its_reason(run, watcher):
    run.change_replicas(2, longest_pass_seconds=10.0, running_seconds=4.0)
    status = api.get_status(run.directory)
    assert status.state == "running"
    assert "for 11 s; a pass of stage 2 has been running for 4 s" in render_text(status, 120)


def test_window_is_a_reason_but_no_event(run, watcher):
    for stage in (0, 1):
        run.change_replicas(stage, pause="window")
    run.change_replicas(1, outbox_batches=300)
    assert watcher.read_events(4) == []
    assert (watcher.status.stages[0].limit, watcher.status.stages[0].stage_at_fault) == ("window", 2)
    assert list_reasons(watcher.status) == [
        ("backlog", "Stage 2: a backlog of 300 steps"),
        ("waiting", "Stages 0-1 waiting: the window of work in flight is full; stage 2 has a backlog of 300 steps"),
    ]


def test_slow_stage_is_no_witness_against_the_next_one(run, watcher):
    run.change_commit_record(1, is_lagging=True)
    run.change_replicas(1, downstream_silence_seconds=5.0, is_shedding=True, inbox_batches=70)
    run.change_commit_record(3, is_lagging=True)  # without a backlog
    assert watcher.read_events(4) == ["Stage 1 lagging: far slower than usual, and shedding optional passes"]
    assert "1 shedding" in render_text(watcher.status, 120)


def test_silence_during_a_stages_own_outage_is_no_evidence(run, watcher):
    watcher.silent_stages = {1}
    watcher.read_events(3)
    watcher.silent_stages = set()
    run.change_replicas(1, downstream_silence_seconds=3.0)
    watcher.read_events()
    assert {stage.state for stage in watcher.status.stages} == {"running"}


def test_resumed_run_is_starting_until_its_new_leaders_work(run, watcher):
    run.write_record(CONTROL_KEY, Control(is_stopped=True))
    watcher.silent_stages = {0, 1, 2, 3}
    assert watcher.read_events(20) == ["Run stopped: `kinetic train` continues the run"]
    run.write_record(CONTROL_KEY, Control(resume_count=1, resumed_terms=dict.fromkeys(range(4), 1)))
    assert watcher.read_events(20) == ["Run resumed after 2,000 microbatches"]
    assert api.get_status(run.directory).state == watcher.status.state == "starting"
    watcher.silent_stages = set()
    for stage in range(4):
        run.change_commit_record(stage, term=2)
    assert watcher.read_events(3) == ["Run started"]


def resume_after_recovery(run, watcher, resumed_term):
    """The commit records keep the reports of the stopped run."""
    run.write_record(CONTROL_KEY, Control(is_stopped=True))
    watcher.read_events()
    for stage in range(4):
        run.change_commit_record(stage, term=20_000, epoch=20_000)
    run.write_record(CONTROL_KEY, Control(resume_count=1, resumed_terms=dict.fromkeys(range(4), resumed_term)))


@pytest.mark.parametrize("pause_reason", [None, "max_unsaved_steps=100 steps are not yet saved", LOADING_REASON])
@pytest.mark.parametrize("stages", [(0, 1, 2, 3), (3, 2, 1, 0)])
def test_reports_from_before_a_resume_make_no_stall_or_election(run, watcher, stages, pause_reason):
    run.change_replicas(0, round_trips={8: 100})
    resume_after_recovery(run, watcher, 20_000)
    events = watcher.read_events()
    for stage in stages:
        run.change_commit_record(stage, term=20_001, pause_reason=pause_reason)
        events += watcher.read_events()
    for stage in stages:
        run.change_commit_record(stage, pause_reason=None, step=101)
    events += watcher.read_events()
    assert events == ["Run resumed after 2,000 microbatches", "Run started"]


@pytest.mark.parametrize(("term", "expected_state"), [(20_001, "starting"), (20_002, "stalled")])
def test_first_term_after_a_recovery_is_a_start(run, watcher, term, expected_state):
    """A cluster's workers rebuild the store after the resume, so the resumed terms are lower than the epoch."""
    resume_after_recovery(run, watcher, 1)
    for stage in range(4):
        run.change_commit_record(stage, term=20_001)
    run.change_commit_record(1, term=term, pause_reason=LOADING_REASON)
    watcher.read_events()
    assert watcher.status.state == expected_state


def test_goodput_leaves_out_the_time_in_which_the_run_was_starting(run, watcher):
    run.change_replicas(3, forward_count=0)
    watcher.read_events(30)
    assert api.get_status(run.directory, with_rates=True).state == "starting"
    run.change_replicas(3, forward_count=1)
    rates = set()
    for second in range(1, 5):
        run.save_batches(200 + second)
        watcher.read_events()
        rates.add(watcher.status.microbatches_per_second)
    assert rates == {None, 10}


def test_status_between_two_commits_of_a_large_stage_has_no_rate(tmp_path, monkeypatch):
    with SyntheticRun(tmp_path / "run", commit_seconds=30) as run, Run(run.directory) as client:
        watcher = Watcher(run, client)
        clock = SimpleNamespace(monotonic=lambda: watcher.seconds, sleep=watcher.advance_clock)
        monkeypatch.setattr(observer, "time", clock)
        status = api.get_status(run.directory, with_rates=True)
    assert status.state == "running" and watcher.seconds < 15
    assert status.microbatches_per_second is None and status.stages[0].microbatches_per_second is None


def test_two_stages_are_never_both_called_the_busiest(run):
    run.change_load(0, [0, 1], utilization=0.9)
    run.change_load(3, [0, 1], utilization=0.5)
    run.change_replicas(0, pause="window")
    with Run(run.directory) as client:
        status = observer.Observer(client).read_status()
    assert (status.bottleneck_stage, status.bottleneck_reason) == (0, "is the busiest")
    assert status.stages[0].reason.endswith("stage 3 is the busiest of the later stages")


def test_goodput_and_round_trips_are_current(run, watcher):
    for second in range(1, 30):
        run.save_batches(200 + second)
        run.change_replicas(0, round_trips={40: 1000 * min(second, 15), 80: max(0, second - 15)})
        watcher.read_events()
    assert (watcher.status.microbatches_per_second, watcher.status.remaining_seconds) == (10, 771)
    assert watcher.status.round_trip_p50_ms == pytest.approx(1024, rel=0.05)
    watcher.read_events(3)
    assert (watcher.status.microbatches_per_second, watcher.status.remaining_seconds) == (0, None)
    watcher.read_events(10)
    assert watcher.status.round_trip_p50_ms is None


def test_bottleneck_changes_only_for_a_lasting_lead(run, watcher):
    bottlenecks = []
    for busy_stage in [0, 1, 2, 3] * 5 + [2] * 10:
        for stage in range(4):
            run.change_load(stage, [0, 1], utilization=0.9 if stage == busy_stage else 0.5)
        watcher.read_events()
        bottlenecks.append(watcher.status.bottleneck_stage)
    assert set(bottlenecks[:20]) == {0} and bottlenecks[-1] == 2


def test_overdue_replica_is_named(run, watcher):
    run.change_commit_record(2, overdue=("127.0.0.1:2",), shares=(1.0, 0.0))
    watcher.read_events()
    assert [(item.state, item.batch_share) for item in watcher.status.stages[2].replicas] == [
        ("running", 1),
        ("overdue", 0),
    ]
    assert "127.0.0.1:2 (host) of stage 2 is overdue" in render_text(watcher.status, 120)


def test_loss_above_its_best_is_a_warning_and_an_event(run, watcher):
    run.change_commit_record(3, metrics={"loss": 2.1, "best_loss": 1.58, "loss_excess": 0.56})
    text = "The training loss has stayed at 2.14, clearly above its best of 1.58."
    assert watcher.read_events(2) == [f"Run degraded. {text}"]
    assert f"Warning: {text}" in render_text(watcher.status, 120)


def test_handover_is_no_event_and_no_pause(run, watcher):
    """Bug 884."""
    run.change_commit_record(1, pause_reason="the leader is handing over")
    run.change_commit_record(0, step=190)
    assert watcher.read_events(3) == []
    assert [state for state, _ in list_reasons(watcher.status)] == ["handover"]
    text = render_text(watcher.status, 120)
    assert "Bottleneck: stage 1 is handing over" in text and "1 handover" in text
    assert "paused" not in describe_progress(watcher.status, 0)
    assert "Stage 1 paused: the leader is handing over" in watcher.read_events(10)


def test_end_of_a_pause_is_dated_by_its_first_read(run, watcher, monkeypatch):
    """Bug 884."""
    monkeypatch.setattr(log, "time", SimpleNamespace(time=lambda: watcher.seconds))
    run.change_commit_record(0, step=190)
    watcher.read_events(3)
    run.change_commit_record(0, step=100)
    ended_at = watcher.seconds + 1
    watcher.read_events(40)
    assert [entry.time for entry in watcher.entries if entry.message == "Stage 0 running"] == [ended_at]


def test_end_of_an_outage_of_the_whole_run_is_not_dated_by_its_start(run, watcher, monkeypatch):
    """Bug 1382. The run is dead between the stage's failure and its recovery."""
    monkeypatch.setattr(log, "time", SimpleNamespace(time=lambda: watcher.seconds))
    run.change_commit_record(1, pause_reason="too few disks")
    assert watcher.read_events(3) == ["Stage 1 paused: too few disks"]
    with mock.patch.object(observer, "is_directory_locked", return_value=False):
        watcher.read_events(20)
    run.change_commit_record(1, pause_reason=None)
    ended_at = watcher.seconds + 1
    watcher.read_events(3)
    assert [entry.time for entry in watcher.entries if entry.message == "Stage 1 running"] == [ended_at]


@pytest.mark.parametrize(
    ("messages", "is_dead"),
    [
        ([], False),
        (["Disk use is at most 1GiB"], True),
        (["Run stalled: stage 0 is paused", "Stage 0 running"], True),
        (["Run stalled: stage 0 is paused", "Run stopped", "Checkpoint requested"], False),
    ],
)
def test_death_is_found_in_a_log_without_the_start_of_the_run(watcher, messages, is_dead):
    """Bug 1383. A run that is stalled at the end of its start logs no `Run started`."""
    watcher.read_events()
    entries = [log.create_entry(watcher.status, "transition", message=message) for message in messages]
    assert bool(find_unlogged_death(entries)) == is_dead
