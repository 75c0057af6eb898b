"""The observer and the terminal screen, on synthetic commit records in a real embedded store."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families
from pyroaring import BitMap
from rich.console import Console

from kinetic import api
from kinetic.job.run import Run
from kinetic.monitor.audit.footprint import Footprint
from kinetic.monitor.outputs.progress import describe_binding_limit
from kinetic.monitor.outputs.prometheus import encode_metrics
from kinetic.monitor.outputs.reasons import list_reasons
from kinetic.monitor.outputs.terminal import render_status
from kinetic.monitor.outputs.transitions import TransitionDetector, is_detectable
from kinetic.monitor.status import observer as observer_module
from kinetic.monitor.status.meters import compute_percentile
from kinetic.monitor.status.observer import Observer
from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.records import CONTROL_KEY, Control, ProcessLoad, WorkerRecord
from tests.monitor_support import BUFFER_BYTES, SyntheticRun, create_plan


@pytest.fixture
def run(tmp_path):
    with SyntheticRun(tmp_path / "run") as synthetic_run:
        yield synthetic_run


def read_status(run):
    with Run(run.directory) as client:
        return Observer(client).read_status()


def render_text(status, width, height=None):
    console = Console(width=width, color_system=None)
    with console.capture() as capture:
        console.print(render_status(status, width, height))
    return capture.get()


def test_json_has_the_documented_fields(run):
    status = msgspec.to_builtins(read_status(run))
    assert {"completed_microbatches", "saved_microbatches", "loss", "stages"} <= set(status)
    assert {"term", "step", "saved_step", "staleness_steps", "state", "reason", "replicas"} <= set(status["stages"][0])
    replicas = status["stages"][1]["replicas"]
    assert [(item["pid"], item["data_dir"], item["is_leader"]) for item in replicas] == [
        (100, "/data/1-0", True),
        (101, "/data/1-1", False),
    ]
    assert {"address", "buffer_bytes"} <= set(replicas[0])


def test_saved_microbatches_is_the_intersection_of_the_ledgers(run):
    run.change_state(1, applied=encode_ids(BitMap([0, 1, 2])))
    run.change_state(2, applied=encode_ids(BitMap([1, 2, 3])))
    status = read_status(run)
    assert status.saved_microbatches == 20
    assert [stage.saved_microbatches for stage in status.stages] == [2000, 30, 30, 2000]


def test_staleness_pause_names_the_limit_and_the_stage_that_is_cut_off(run):
    for stage in (0, 1):
        run.change_commit_record(stage, step=190)
    run.change_replicas(1, downstream_silence_seconds=20.0)
    run.change_replicas(2, downstream_silence_seconds=20.0)
    status = read_status(run)
    assert [stage.state for stage in status.stages] == ["paused", "paused", "unresponsive", "running"]
    assert [stage.is_awaiting_input for stage in status.stages] == [False, False, False, True]
    first = status.stages[0]
    assert (first.limit, first.staleness_steps, first.stage_at_fault) == ("limits.max_staleness_steps", 100, 2)
    assert first.reason == "staleness is 100 steps, max_staleness_steps=100; stage 2 does not answer"
    assert status.bottleneck_stage == 2


def test_pushback_is_attributed_to_the_slow_stage_and_not_to_a_paused_one(run):
    run.change_replicas(0, pause="buffer", buffer_bytes=BUFFER_BYTES, outbox_batches=500)
    run.change_replicas(1, pause="buffer", buffer_bytes=BUFFER_BYTES, outbox_batches=100)
    status = read_status(run)
    assert [(stage.limit, stage.stage_at_fault) for stage in status.stages[:2]] == [("limits.buffer_bytes", 2)] * 2
    assert (status.bottleneck_stage, status.bottleneck_reason) == (2, "has a backlog of 100 steps")


def test_one_full_buffer_pauses_its_stage(run):
    run.change_replicas(0, [0], pause="window")
    run.change_replicas(0, [1], pause="buffer")
    run.activate_standby(2, 0)
    assert read_status(run).stages[0].limit == "limits.buffer_bytes"


def test_leader_reason_is_shown_although_its_replicas_do_not_answer(run):
    run.change_commit_record(2, pause_reason="waiting for a valid copy")
    run.change_replicas(1, downstream_silence_seconds=20.0)
    stage = read_status(run).stages[2]
    assert (stage.state, stage.reason) == ("paused", "waiting for a valid copy")


def test_replicas_that_never_joined_are_missing(tmp_path):
    with SyntheticRun(tmp_path / "run", replica_count=4) as run:  # only two workers a stage have a record
        run.change_commit_record(1, replicas=run.get_reports(1)[:2])
        text = render_text(read_status(run), 120)
    assert "Stage 1: 2 missing replicas" in text and " 2/4" in text


def test_notice_is_shown_while_the_stage_runs(run):
    run.change_commit_record(1, warning="3 clips were skipped")
    status = read_status(run)
    assert (status.stages[1].state, status.stages[1].reason) == ("running", "3 clips were skipped")
    assert "3 clips were skipped" in render_text(status, 120)


def test_commit_records_without_heartbeats_are_unresponsive(run):
    with Run(run.directory) as client:
        observer = Observer(client)
        observer.observe_status()
        run.change_commit_record(1)
        assert [stage.state == "unresponsive" for stage in observer.read_status().stages] == [True, False, True, True]


@pytest.mark.parametrize("failure_timeout_seconds", [1.5, 30, 600])
@pytest.mark.parametrize("silent_stage", [None, 0, 3])
def test_single_status_finds_a_silent_stage_at_any_timeout(
    tmp_path, monkeypatch, failure_timeout_seconds, silent_stage
):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    heartbeat_seconds = failure_timeout_seconds / 4
    with SyntheticRun(tmp_path / "run", failure_timeout_seconds=failure_timeout_seconds) as run:

        def advance_clock(seconds):
            previous_seconds, clock.seconds = clock.seconds, clock.seconds + max(seconds, heartbeat_seconds / 5)
            if clock.seconds // heartbeat_seconds > previous_seconds // heartbeat_seconds:
                for stage in {0, 1, 2, 3} - {silent_stage}:
                    run.change_commit_record(stage, step=100 + int(clock.seconds // heartbeat_seconds))

        clock.sleep = advance_clock
        monkeypatch.setattr(observer_module, "time", clock)
        status = api.get_status(run.directory)
    expected = ("running", None) if silent_stage is None else ("stalled", f"stage {silent_stage} does not answer")
    assert (status.state, status.reason) == expected
    assert clock.seconds < failure_timeout_seconds


@pytest.mark.parametrize(
    ("control", "expected_state"),
    [(Control(), "dead"), (Control(is_stopped=True), "stopped"), (Control(failure="stage 1: error"), "failed")],
)
def test_run_without_a_launcher(run, control, expected_state):
    run.write_record(CONTROL_KEY, control)
    run.lock.close()
    status = api.get_status(run.directory)
    assert status.state == expected_state and status.reason
    assert {stage.state for stage in status.stages} == {expected_state}
    assert status.bottleneck_stage is None


def test_percentiles_are_bucket_centers():
    assert compute_percentile({}, 0.5) is None
    assert compute_percentile({80: 98, 88: 2}, 0.5) == pytest.approx(1024, rel=0.05)
    assert compute_percentile({80: 98, 88: 2}, 0.99) == pytest.approx(2048, rel=0.05)


@pytest.mark.parametrize(("width", "height"), [(80, 24), (120, 40), (160, 40), (100, 60)])
def test_screen_fits_and_explains_a_pause_at_48_by_20(tmp_path, width, height):
    with SyntheticRun(tmp_path / "run", stage_count=48, replica_count=20) as run:
        for stage in range(31):
            run.change_commit_record(stage, step=190)
        run.change_replicas(30, downstream_silence_seconds=20.0)
        text = render_text(read_status(run), width, height)
    assert len(text.splitlines()) <= height and "…" not in text
    words = " ".join(text.split())
    assert "Bottleneck: stage 31 does not answer" in words
    assert "Stages 0-30 paused: staleness is 100 steps, max_staleness_steps=100; stage 31 does not answer" in words
    assert "31 unresponsive 100" in words


def test_terminal_does_not_interpret_markup(run):
    run.change_commit_record(1, pause_reason="[bold]text[/red] :smile:")
    assert "[bold]text[/red] :smile:" in render_text(read_status(run), 120)


def test_transitions_are_grouped_and_ignore_a_single_read(run):
    detector = TransitionDetector()

    def detect_messages():
        return [entry.message for entry in detector.detect_transitions(read_status(run))]

    assert detect_messages() == []
    run.change_commit_record(0, step=190)
    assert detect_messages() == []
    run.change_commit_record(0, step=100)
    run.change_commit_record(3, term=2)
    assert detect_messages() == ["Stage 3 elected a new leader"]
    run.change_commit_record(0, step=190)
    run.change_commit_record(2, step=190)
    run.change_replicas(3, inbox_batches=50)
    assert detect_messages() == []
    (message,) = detect_messages()
    assert message.startswith("Stages 0, 2 paused: staleness is 100 steps")
    assert detect_messages() == []
    for step in (100, 190, 100):  # Sustained pushback is one event.
        run.change_commit_record(0, step=step)
        assert [message for _ in range(10) for message in detect_messages()] == []
    assert [message for _ in range(20) for message in detect_messages()] == ["Stage 0 running"]


def test_replicas_that_leave_return_restart_and_move_make_events(run):
    run.change_load(1, [0, 1], messages_sent=100)
    with Run(run.directory) as client:
        observer, detector = Observer(client), TransitionDetector()

        def detect_messages():
            entries = [entry for _ in range(2) for entry in detector.detect_transitions(observer.read_status())]
            assert all(map(is_detectable, entries))
            return [entry.message for entry in entries if "eplica" in entry.message]

        assert detect_messages() == []
        leader, follower = run.get_reports(1)
        run.change_commit_record(1, replicas=(leader,))
        assert detect_messages() == ["Replica 127.0.0.1:2 (host) left stage 1"]
        assert [worker.pid for worker in observer.read_status().stages[1].missing_replicas] == [101]
        run.change_commit_record(1, replicas=(leader, follower))
        assert detect_messages() == ["Replica 127.0.0.1:2 (host) rejoined stage 1"]
        run.write_record("workers/1-1", WorkerRecord(follower.member, 1, 999, "/data/1-1"))
        run.change_load(1, [1], messages_sent=3)
        assert detect_messages() == ["Replica 127.0.0.1:2 (host) restarted and rejoined stage 1"]
        assert observer.read_status().stages[1].replicas[1].pid == 999
        run.change_commit_record(3, replicas=(*run.get_reports(3), run.get_reports(1)[1]))
        assert detect_messages() == []
        run.change_commit_record(1, replicas=(leader,))
        assert detect_messages() == ["Replica 127.0.0.1:2 (host) moved from stage 1 to stage 3"]
        for stage in (0, 2, 3):
            run.change_commit_record(stage, replicas=run.get_reports(stage)[:1])
        assert detect_messages() == ["4 replicas left stages 0, 2-3"]


def test_stranded_replica_is_named_and_not_the_next_stage(run):
    leader, follower = run.get_reports(1)
    run.change_commit_record(1, replicas=(leader, replace(follower, pause="stranded", downstream_silence_seconds=30.0)))
    status = read_status(run)
    assert {status.state, *(stage.state for stage in status.stages)} == {"running"}
    ((state, text),) = list_reasons(status)
    assert state == "stranded" and text.startswith("Replica 127.0.0.1:2 (host) of stage 1 is stranded")
    assert b'kinetic_replica_state{stage="1",state="stranded",worker="1-1"} 1.0' in encode_metrics(status)


@pytest.mark.parametrize(
    ("slots", "pass_seconds", "running_seconds", "expected"),
    [
        ([0, 1], 0.0, 59.0, ("running", False)),  # a pass that compiles the model
        ([0, 1], 10.0, 90.0, ("running", False)),
        ([1], 10.0, 101.0, ("running", True)),
        ([0, 1], 10.0, 101.0, ("stalled", True)),
    ],
)
def test_long_pass_is_healthy_and_a_hung_one_is_not(run, slots, pass_seconds, running_seconds, expected):
    run.change_replicas(2, slots, capacity=pass_seconds and 1 / pass_seconds, running_seconds=running_seconds)
    status = read_status(run)
    assert (status.state, "of stage 2 is hung" in render_text(status, 120)) == expected


def test_stages_that_wait_for_a_loading_stage_are_not_unresponsive(run):
    for stage in range(4):
        run.change_commit_record(stage, step=0, feedback_step=0)
        run.change_state(stage, step=0, feedback_step=0)
        run.change_replicas(stage, forward_count=0, downstream_silence_seconds=90.0 if stage < 3 else 0.0)
    run.change_commit_record(3, pause_reason="loading the model")
    status = read_status(run)
    assert (status.state, status.reason) == ("starting", "stage 3 is starting (loading the model)")
    assert {(stage.state, stage.stage_at_fault) for stage in status.stages} == {("starting", 3)}


@pytest.mark.parametrize(("term", "expected_state"), [(1, "starting"), (2, "stalled")])
def test_stage_without_weights_stalls_a_started_run_only_after_a_failover(run, term, expected_state):
    run.change_commit_record(1, term=term)
    run.change_replicas(1, pause="leader")
    assert read_status(run).state == expected_state


def test_stage_that_has_saved_everything_is_not_paused(run):
    run.change_commit_record(0, step=190)
    run.change_state(0, applied=encode_ids(BitMap(range(1000))))
    assert read_status(run).stages[0].state == "running"


def test_slow_replica_is_named(run):
    run.change_replicas(2, [0], capacity=100.0)
    run.change_replicas(2, [1], capacity=25.0, slowdown=4.0)
    status = read_status(run)
    assert [replica.state for replica in status.stages[2].replicas] == ["running", "slow"]
    assert "Replica 127.0.0.1:2 (host) of stage 2 is slow: its work takes about 4.0 times" in render_text(status, 120)


def test_commit_in_progress_is_a_declared_limit_and_not_a_stall(run):
    run.change_commit_record(
        1, step=200, feedback_step=190, pause_reason="max_unsaved_steps=100 steps are not yet saved"
    )
    status = read_status(run)
    assert (status.state, status.stages[1].limit, status.bottleneck_stage) == ("running", "limits.max_unsaved_steps", 1)
    run.change_commit_record(2, pause_reason="waiting for a valid copy")
    assert (read_status(run).state, read_status(run).bottleneck_stage) == ("stalled", 2)


def test_prometheus_text_has_run_stage_and_replica_series(run):
    run.change_commit_record(0, step=190, metrics={'name "with"\nquotes': 0.5})
    run.change_replicas(0, forward_count=7)
    text = encode_metrics(read_status(run)).decode()
    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert samples["kinetic_saved_microbatches",] == 2000
    assert samples["kinetic_stage_staleness_steps", "0"] == 100
    assert samples["kinetic_stage_state", "limits.max_staleness_steps", "0", "paused"] == 1
    assert samples["kinetic_stage_metric", 'name "with"\nquotes', "0"] == 0.5
    assert samples["kinetic_replica_forwards_total", "0", "0-1"] == 7
    assert b"kinetic_store_up 0.0" in encode_metrics(None)


def test_summary_names_the_limit_that_binds_first():
    plan, footprints = create_plan(max_staleness_steps=100), [Footprint(4000, 2400), Footprint(10, 10), Footprint(0, 0)]
    assert describe_binding_limit(plan, footprints).endswith("100 steps of 10.16KiB: K binds first.")
    assert describe_binding_limit(replace(plan, max_staleness_steps=101), footprints).endswith("buffer binds first.")


@pytest.mark.parametrize("silent_stage", [None, 20])
def test_late_heartbeats_of_every_stage_are_no_stall(tmp_path, monkeypatch, silent_stage):
    """As on an overloaded machine, each of 48 leaders writes its record only every 3 s, each time with new steps."""
    monkeypatch.setattr(observer_module, "time", SimpleNamespace(monotonic=lambda: index / 16))
    with SyntheticRun(tmp_path, stage_count=48) as synthetic, Run(tmp_path) as client:
        observer, statuses = Observer(client), []
        synthetic.change_replicas(0, round_trips={1: 1})
        for index in range(5 * 48):
            if index % 48 != silent_stage:
                synthetic.change_state(index % 48, applied=encode_ids(BitMap(range(210 + index))))
            if index % 12 == 0:
                statuses.append(observer.read_status())
    if silent_stage is None:
        assert statuses[-1].saved_microbatches > statuses[-2].saved_microbatches
        assert {status.state for status in statuses[4:]} == {"running"}
    else:
        assert statuses[-1].state == "stalled"
        assert [stage.stage for stage in statuses[-1].stages if stage.state == "unresponsive"] == [silent_stage]


def test_stage_that_cannot_save_also_names_the_limit_that_pauses_it(run):
    run.change_commit_record(0, step=190, pause_reason="too few disks")
    first = read_status(run).stages[0]
    assert (first.state, first.limit) == ("paused", "limits.max_staleness_steps")
    assert first.reason == "too few disks; staleness is 100 steps, max_staleness_steps=100"


def test_stage_that_cannot_save_names_the_later_stage_that_holds_it_at_its_staleness_limit(run):
    run.change_commit_record(0, step=190, pause_reason="too few disks")
    run.change_replicas(1, downstream_silence_seconds=20.0)
    status = read_status(run)
    assert (status.state, status.bottleneck_stage, status.stages[0].stage_at_fault) == ("stalled", 2, 2)
    assert status.stages[0].reason == (
        "too few disks; staleness is 100 steps, max_staleness_steps=100; stage 2 does not answer"
    )


def test_stage_that_cannot_save_names_its_limit_of_unsaved_steps(run):
    limit = create_plan().max_unsaved_steps
    step = read_status(run).stages[0].saved_step + limit
    run.change_commit_record(0, step=step, feedback_step=step, pause_reason="too few disks")
    status = read_status(run)
    first = status.stages[0]
    assert (status.state, first.limit, first.stage_at_fault) == ("stalled", "limits.max_unsaved_steps", 0)
    assert first.reason == f"too few disks; max_unsaved_steps={limit} steps are not yet saved"


@pytest.fixture
def clock(monkeypatch):
    """The observer's clock, which advances only when a test changes `seconds`."""
    fake = SimpleNamespace(seconds=0.0, monotonic=lambda: fake.seconds)
    monkeypatch.setattr("kinetic.monitor.status.observer.time", fake)
    return fake


def test_bottleneck_is_the_stage_whose_backlog_takes_longest_and_does_not_flicker(tmp_path, clock):
    with SyntheticRun(tmp_path / "run", failure_timeout_seconds=3600) as run, Run(run.directory) as client:
        observer = Observer(client)
        run.change_replicas(1, inbox_batches=200, capacity=100.0)
        run.change_replicas(2, inbox_batches=40, capacity=2.5)
        for pause, capacity in [(None, 100.0), ("window", 100.0), (None, 10.0), (None, 100.0)]:
            clock.seconds += 1
            run.change_replicas(1, capacity=capacity)
            run.change_replicas(2, pause=pause)
            assert observer.read_status().bottleneck_stage == 2


def test_replica_with_long_passes_is_not_named_unless_its_worker_reports_lag(run):
    """Bug 482. On a busy machine, the wall times of healthy replicas differ tenfold."""
    run.change_replicas(2, [0], capacity=100.0)
    run.change_replicas(2, [1], capacity=10.0)
    assert [replica.state for replica in read_status(run).stages[2].replicas] == ["running", "running"]


def test_remaining_time_follows_the_mean_goodput_and_not_its_swings(tmp_path, clock):
    with SyntheticRun(tmp_path / "run", failure_timeout_seconds=3600) as run, Run(run.directory) as client:
        observer, batch_count = Observer(client), 200
        for index in range(120):
            clock.seconds, batch_count = index, batch_count + (1 if index // 10 % 2 else 7)
            run.save_batches(batch_count)
            status = observer.read_status()
            if index >= 60:
                assert status.remaining_seconds == pytest.approx((1000 - batch_count) / 4, rel=0.15)


def test_full_replica_without_a_share_does_not_pause_its_stage(run):
    run.change_replicas(0, [1], pause="buffer")
    run.change_commit_record(0, shares=(1.0, 0.0))
    assert read_status(run).stages[0].state == "running"


def test_bottleneck_is_the_slow_stage_and_not_the_one_that_lends_a_standby(run):
    """Bug 880."""
    for stage, utilization in enumerate((0.5, 0.6, 0.5, 0.95)):
        run.change_replicas(stage, load=ProcessLoad(utilization=utilization), pass_share=0.5)
    run.change_replicas(1, slowdown=4.0)
    run.change_commit_record(1, is_lagging=True)
    run.activate_standby(3, 1)
    assert read_status(run).bottleneck_stage == 1
    run.change_commit_record(1, shares=(0.5, 0.5, 0.0))  # Its own replicas are on trial.
    run.change_replicas(0, pause="window")
    status = read_status(run)
    assert (status.bottleneck_stage, status.stages[0].stage_at_fault) == (1, 1)


@pytest.mark.parametrize(("backlog_stage", "expected_stage"), [(3, 1), (2, 2)])
def test_backlog_counts_against_a_stage_with_a_standby_only_if_it_is_the_lenders(run, backlog_stage, expected_stage):
    """Bug 880."""
    run.activate_standby(3, 1)
    run.change_replicas(backlog_stage, inbox_batches=70)
    assert read_status(run).bottleneck_stage == expected_stage


def test_stages_without_input_name_the_stage_that_is_cut_off(run):
    """Bugs 1066 and 1380. `state` and `limit` keep the values that release 0.4.0 documents."""
    run.change_replicas(0, pause="buffer", buffer_bytes=BUFFER_BYTES)
    run.change_replicas(1, downstream_silence_seconds=20.0)
    status = read_status(run)
    assert [stage.is_awaiting_input for stage in status.stages] == [False, True, False, True]
    stage, text = status.stages[1], render_text(status, 120)
    assert (stage.state, stage.limit, stage.stage_at_fault) == ("running", None, 2)
    assert [line.split()[1] for line in text.splitlines()[-4:]] == ["paused", "waiting", "unresponsive", "waiting"]
    assert "Stages 1, 3 waiting: no input arrives; stage 2 does not answer" in text
    assert text.count("no input arrives") == 1
    run.change_replicas(3, inbox_batches=1)
    stage = read_status(run).stages[3]
    assert (stage.state, stage.is_awaiting_input, stage.reason) == ("running", False, None)


@pytest.mark.parametrize(("utilization", "expected_stage"), [(0.3, 0), (0.9, 2)])
def test_stage_with_a_standby_does_not_hide_a_far_busier_stage(run, utilization, expected_stage):
    """Bug 1381. Stage 2 lends no standby."""
    for stage in range(4):
        load = ProcessLoad(utilization=utilization if stage == 2 else 0.2)
        run.change_replicas(stage, load=load, pass_share=load.utilization)
    run.activate_standby(3, 0)
    assert read_status(run).bottleneck_stage == expected_stage


def test_standbys_do_not_count_as_replicas_that_are_up(run):
    """Bug 885."""
    run.activate_standby(3, 1)
    assert [line.split()[-1] for line in render_text(read_status(run), 120).splitlines()[-4:]] == ["2/2"] * 4
