"""The dashboard's server, and its page in Chromium."""

import re
import shutil
import time
from contextlib import ExitStack
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
import urllib3
from msgspec.structs import replace

from kinetic import api
from kinetic.errors import ConfigError
from kinetic.job.run import Run
from kinetic.monitor.outputs import dashboard, log
from kinetic.monitor.outputs.log import LOG_NAME, Entry, append_entries, create_entry
from kinetic.monitor.status.observer import Observer
from kinetic.monitor.units import format_duration
from kinetic.protocol.records import CONTROL_KEY, WORKER_PREFIX, Control, Member, WorkerRecord
from tests.browser import open_page
from tests.cluster.support import wait_until
from tests.monitor_support import BUFFER_BYTES, SyntheticRun

MARKUP = '<img src="x" id="injected"><b>text</b>'
START_TIME = 1_700_000_000  # 2023-11-14 22:13:20 UTC


@pytest.fixture(autouse=True)
def sample_often(monkeypatch):
    monkeypatch.setattr(dashboard, "_SAMPLE_SECONDS", 0.1)


@pytest.fixture
def run(tmp_path):
    # The timeout is long, because nothing sends heartbeats.
    with SyntheticRun(tmp_path / "run", failure_timeout_seconds=3600) as synthetic_run:
        yield synthetic_run


@pytest.fixture
def url(run):
    with api.serve_dashboard(run.directory, allowed_hosts=["Monitor.Example"]) as served_url:
        yield served_url


@pytest.fixture
def page():
    with open_page() as opened_page:
        yield opened_page


def test_server_listens_on_loopback_and_serves_only_its_routes(url):
    assert urlsplit(url).hostname == "127.0.0.1"
    assert "default-src 'self'" in urllib3.request("GET", url).headers["Content-Security-Policy"]
    assert b"kinetic_saved_microbatches 2000.0" in urllib3.request("GET", url + "metrics").data
    assert urllib3.request("GET", url + "snapshot.json").json()["status"]["state"] == "running"
    assert urllib3.request("GET", url + "lock").status == 404
    assert urllib3.request("POST", url).status == 501


def test_host_header_is_checked(url):
    allowed = ["localhost:9000", "[::1]:80", "127.0.0.1", "monitor.example:8470"]
    refused = ["other.example", "localhost.other.example", "127.0.0.1.other.example", "[", ""]
    codes = {host: urllib3.request("GET", url + "metrics", headers={"Host": host}).status for host in allowed + refused}
    assert codes == dict.fromkeys(allowed, 200) | dict.fromkeys(refused, 403)


def test_port_in_use_and_missing_log_directory_are_refused(run, url, tmp_path):
    with pytest.raises(ConfigError, match="cannot listen"), api.serve_dashboard(run.directory, port=urlsplit(url).port):
        pass
    with (
        pytest.raises(ConfigError, match="absent"),
        api.serve_dashboard(run.directory, log_directory=tmp_path / "absent"),
    ):
        pass


def test_page_follows_the_run_and_shows_markup_as_text(run, url, page):
    errors, requests = [], []
    page.on("console", lambda message: errors.append(message.text))
    page.on("request", lambda request: requests.append(request.url))
    page.goto(url)
    page.wait_for_selector("#state:has-text('running')")
    assert page.locator("#heat-map button").count() == 4

    run.change_commit_record(0, step=190)
    run.change_commit_record(2, pause_reason=MARKUP)
    with Run(run.directory) as client:
        status = Observer(client).read_status()
    append_entries(run.directory / LOG_NAME, [create_entry(status, "held_out", metrics={"loss": 1.25}, message=MARKUP)])
    page.wait_for_selector("#loss circle.held-out")
    assert "Stage 0 paused: staleness is 100 steps" in page.inner_text("#reasons")
    assert MARKUP in page.inner_text("#reasons") and MARKUP in page.inner_text("#events")
    assert page.locator("#injected, b").count() == 0
    assert "1.250" in page.inner_text("#figures")
    assert page.inner_text("#stage-title").startswith("Stage 2")

    page.click("#heat-map button[data-stage='3']")
    assert page.inner_text("#stage-title").startswith("Stage 3") and "301" in page.inner_text("#replicas")

    (run.directory / "store").rename(run.directory / "moved")
    page.wait_for_selector("#error:has-text('out of date')")
    assert page.inner_text("#state") == "unknown"
    assert urllib3.request("GET", url + "metrics").data.endswith(b"kinetic_store_up 0.0\n")
    assert errors == []
    assert all(request.startswith(url) for request in requests)


def test_page_shows_a_new_run_that_replaces_the_run_directory(run, url, page):
    """Bug 882."""
    page.goto(url)
    page.wait_for_selector("#heat-map button[data-stage='3']")
    shutil.rmtree(run.directory)
    page.wait_for_selector("#error:has-text('out of date')")
    with SyntheticRun(run.directory, stage_count=6, run_id="other", failure_timeout_seconds=3600):
        page.wait_for_selector("#heat-map button[data-stage='5']")
        page.wait_for_selector("#heat-map [data-stage='5'][data-state=running]")  # Its record is written last.
        assert page.inner_text("#state") == "running" and not page.is_visible("#error")
        assert "No status" not in page.inner_text("#events")


def create_logged_entry(seconds, entry_type, **fields):
    return Entry(
        format_version=1, run_id="run", time=START_TIME + seconds, type=entry_type, saved_microbatches=seconds, **fields
    )


def wait_for_redraw(page, run, step):
    run.change_commit_record(0, step=step)
    page.wait_for_selector(f"#heat-map [title='Stage 0, staleness: {step - 90}']")


def test_page_shows_a_week_with_its_start_dates_checkpoints_and_final_result(run, page, monkeypatch):
    monkeypatch.setattr(log, "_LOG_BYTES_MAX", 20_000)
    path = run.directory / LOG_NAME
    append_entries(path, [create_logged_entry(0, "transition", message="Stage 1 elected a new leader")])
    for seconds in range(0, 7 * 86_400, 2000):
        metrics = {"loss": 9 - seconds / 100_000, "microbatches_per_second": 5}
        evaluation = create_logged_entry(seconds, "held_out", metrics=metrics, message=f"After {seconds} microbatches")
        append_entries(path, [create_logged_entry(seconds, "training", metrics=metrics), evaluation])
    for name in ("periodic-000007", ".final.partial-1"):
        (run.directory / "checkpoints" / name).mkdir(parents=True)
        (run.directory / "checkpoints" / name / "manifest.json").write_text('{"microbatch_count": 1234}')
    (run.directory / "checkpoints" / "best").symlink_to("periodic-000007")
    run.lock.close()  # No launcher, so the page has only the log's curves.
    with api.serve_dashboard(run.directory) as url:
        page.goto(url)
        page.wait_for_selector("#events :text('2023-11-14 22:13:20')")
        assert {"0", "8", "600K"} <= set(page.locator("#loss text").all_text_contents())
        assert {"2023-11-18", "2023-11-19"} & set(page.locator("#goodput text").all_text_contents())
        names = page.locator("#checkpoints td:first-child").all_inner_texts()
        assert names == ["best → periodic-000007", "periodic-000007"] and "1,234" in page.inner_text("#checkpoints")
        assert "Final" not in page.inner_text("#figures")
        final = create_logged_entry(
            7 * 86_400, "held_out", metrics={"loss": 0.5, "wer": 0.07}, message="Final: held-out"
        )
        append_entries(path, [final])
        page.wait_for_selector("#figures div:has-text('Final held-out loss'):has-text('0.500'):has-text('wer 0.070')")


def test_selected_text_survives_redraws(run, url, page):
    run.change_commit_record(2, pause_reason="waiting for a valid copy")
    page.goto(url)
    page.click("#replicas td:has-text('127.0.0.1:2')", click_count=3)
    run.change_replicas(2, inbox_batches=77)
    wait_for_redraw(page, run, 101)
    assert page.evaluate("getSelection().toString()").strip() == "127.0.0.1:2"
    assert page.is_visible("#selection-note")
    page.click("h1")
    page.wait_for_selector("#replicas td:text-is('77')")

    box = wait_until(page.locator("#reasons li").first.bounding_box)  # a drag that spans a redraw
    page.mouse.move(box["x"] + 11, box["y"] + 8)
    page.mouse.down()
    wait_for_redraw(page, run, 102)
    page.mouse.move(box["x"] + box["width"] - 5, box["y"] + 8, steps=3)
    page.mouse.up()
    assert page.evaluate("getSelection().toString()").strip() == "Stage 2 paused: waiting for a valid copy"


def test_stall_changes_the_badge_and_hides_the_figures_of_frozen_replicas(run, url, page):
    run.change_load(2, [0, 1], utilization=0.87)
    page.goto(url)
    page.wait_for_selector("#replicas td:text-is('87%')")
    running_color = page.locator("#state").evaluate("badge => getComputedStyle(badge).backgroundColor")
    run.change_replicas(1, downstream_silence_seconds=4000.0)
    page.wait_for_selector("#state:text-is('stalled')")
    assert page.locator("#state").evaluate("badge => getComputedStyle(badge).backgroundColor") != running_color
    assert page.title().startswith("stalled") and page.inner_text("#stage-title").startswith("Stage 2")
    assert page.locator("#replicas tr[data-state=unknown]").count() == 2 and "%" not in page.inner_text("#replicas")


def test_bottleneck_and_slow_replica_are_found_among_48_stages_on_a_phone(tmp_path, page):
    page.set_viewport_size({"width": 375, "height": 667})
    with SyntheticRun(tmp_path / "large", 48, 20, failure_timeout_seconds=3600) as run:
        run.change_replicas(37, inbox_batches=50)
        run.change_replicas(44, range(20), capacity=100.0)
        run.change_replicas(44, [17], capacity=20.0, slowdown=5.0)
        with api.serve_dashboard(run.directory) as url:
            page.goto(url)
            # A redraw between the query and the measurement detaches the element, which then has no bounding box.
            card = wait_until(lambda: page.wait_for_selector("#figures div:has-text('Stage 37')").bounding_box())
            assert card["y"] + card["height"] < 667
            assert page.evaluate("document.documentElement.scrollWidth") == 375
            for selector in ("#overview .bottleneck", "#heat-map .bottleneck"):
                assert page.get_attribute(selector, "data-stage") == "37"
                script = f"document.querySelector('{selector}').getBoundingClientRect().toJSON()"
                box = page.evaluate(script)
                assert box["left"] > 0 and box["right"] < 375 and box["width"] >= 30
            assert "127.0.0.1:18 (host) of stage 44 is slow" in page.inner_text("#reasons")
            page.click("#overview button[data-stage='44']")
            assert page.inner_text("#replicas tr:nth-child(2)").split()[:2] == ["127.0.0.1:18", "slow"]
            assert page.inner_text("#heat-map [title^='Stage 44, trust']") == "0.25"


def test_active_standby_is_shown_and_makes_one_event_at_each_end(run, url, page):
    own_reports = run.get_reports(3)
    page.goto(url)
    for own_stage in (0, 1):
        run.activate_standby(own_stage, 3)
    page.wait_for_selector("#events td:text-is('Stage 3 uses 2 standbys on workers of stages 0-1')")
    page.click("#heat-map button[data-stage='3']")
    assert "standby with 50% of a stage 1 worker" in page.inner_text(
        "#replicas"
    ) and "uses 2 standbys" in page.inner_text("#reasons")
    assert page.locator("#heat-map [title*=', replicas:']").all_inner_texts() == ["1.5", "1.5", "2", "3"]
    run.change_commit_record(3, replicas=own_reports)
    page.wait_for_selector("#events td:has-text('Stage 3 no longer uses standbys')")
    assert page.locator("#events tr").count() == 2


def test_page_says_how_late_gradients_are_and_that_the_loss_has_risen(run, url, page):
    run.change_commit_record(3, metrics={"loss": 1.58, "best_loss": 1.58, "loss_excess": 0.0})
    page.goto(url)
    page.wait_for_selector("#summary :text('near its best of 1.58')")
    assert "up to 10 steps late; no stage has a backlog" in page.inner_text("#summary")
    run.change_commit_record(0, step=170)
    run.change_replicas(1, outbox_batches=70)
    run.change_commit_record(3, metrics={"loss": 2.14, "best_loss": 1.58, "loss_excess": 0.56})
    entries = [create_logged_entry(index, "held_out", metrics={"loss": loss}) for index, loss in enumerate([1.6, 2.2])]
    append_entries(run.directory / LOG_NAME, [replace(entry, time=time.time() - 3600) for entry in entries])
    page.wait_for_selector("#summary :text('held-out')")
    assert page.locator("#summary p").all_inner_texts() == [
        "True gradients are up to 80 steps late, behind stage 2, which has a backlog of 70 steps.",
        "The training loss has stayed at 2.14, clearly above its best of 1.58.",
        "The held-out loss of 2.200 is above its best of 1.600.",
    ]
    assert page.inner_text("#state[data-state=warning]") == "running · loss above its best"
    assert re.search(r"1:0\d:\d\d ago", page.inner_text("#figures"))
    assert "80" in page.locator("#staleness text").all_text_contents()
    assert page.locator("#staleness").bounding_box()["y"] == page.locator("#loss").bounding_box()["y"]
    labels = page.locator("#figures dt, #heat-map .label").all_inner_texts()
    assert set(labels) - set(page.locator("#glossary dt").all_text_contents()) == {"Stage"}


def test_backlog_is_named_by_its_queue_and_not_by_interim_gradients(run, url, page):
    run.change_replicas(2, outbox_batches=70)
    page.goto(url)
    for count in range(1, 1000):
        run.change_replicas(0, interim_count=50 * count)
        page.wait_for_timeout(100)
        if page.inner_text("#heat-map [title^='Stage 0, interim']")[0] in "123456789":
            break
    assert page.inner_text("#reasons") == "Stage 3: a backlog of 70 steps"


def test_time_left_is_written_as_in_the_terminal(url, page):
    snapshot = urllib3.request("GET", url + "snapshot.json").json()
    page.route("**/snapshot.json", lambda route: route.fulfill(json=snapshot))
    for seconds in (7.2, 599.7, 3599.9, 400_000):
        snapshot["status"]["remaining_seconds"] = seconds
        page.goto(url)
        assert page.inner_text("#figures div:has-text('Time left') dd") == format_duration(seconds)


def list_chart_heights(page, selector):
    return [float(point.split(",")[1]) for point in page.get_attribute(selector, "points").split()]


def test_goodput_is_zero_while_the_run_was_stopped(run, page):
    entries = [
        create_logged_entry(seconds, "training", metrics={"microbatches_per_second": 1}) for seconds in (0, 2, 4)
    ]
    append_entries(run.directory / LOG_NAME, [*entries[:2], replace(entries[2], time=START_TIME + 100_000)])
    run.lock.close()
    with api.serve_dashboard(run.directory) as url:
        page.goto(url)
        heights = list_chart_heights(page, "#goodput polyline")
        zero_height = float(page.get_attribute("#goodput line", "y1"))
        assert [abs(height - zero_height) < 1 for height in heights] == [False, False, True, True, False]


def test_open_page_keeps_its_history_across_log_rotations(run, url, page, monkeypatch):
    monkeypatch.setattr(log, "_LOG_BYTES_MAX", 100)
    page.goto(url)
    for count in range(1, 5):
        append_entries(run.directory / LOG_NAME, [create_logged_entry(count, "held_out", metrics={"loss": 1 / count})])
        page.wait_for_selector(f"#figures div:has-text('Held-out'):has-text('{1 / count:.3f}')")
    assert len(list_chart_heights(page, "#loss polyline.held-out")) == 4
    with api.serve_dashboard(run.directory) as second_url:
        page.goto(second_url)
        assert len(list_chart_heights(page, "#loss polyline.held-out")) == 4


def test_healthy_run_keeps_a_phone_page_still(tmp_path, page):
    page.set_viewport_size({"width": 375, "height": 667})
    script = """[
        document.querySelector("#heat-map .bottleneck").dataset.stage,
        document.querySelector("#heat-map-viewport").scrollLeft,
        document.querySelector("#stage").offsetTop,
    ]"""
    with SyntheticRun(tmp_path / "large", 48, failure_timeout_seconds=3600) as run:
        for stage in range(48):
            run.change_load(stage, [0, 1], utilization=0.6)
        with api.serve_dashboard(run.directory) as url:
            page.goto(url)
            wait_for_redraw(page, run, 101)
            expected = page.evaluate(script)
            for stage, utilization in ((40, 0.65), (20, 0.7)):
                run.change_load(stage, [0, 1], utilization=utilization)
                run.change_replicas(stage - 1, pause="window")
                wait_for_redraw(page, run, 100 + stage)
                assert page.evaluate(script) == expected


def test_requested_checkpoint_is_pending_until_every_stage_has_reached_it(run, url, page):
    page.goto(url)
    run.write_record(CONTROL_KEY, Control(checkpoint_request=1))
    page.wait_for_selector("#checkpoints tr:has-text('pending'):has-text('waiting for stages 0-3')")
    assert "Checkpoint requested" in page.inner_text("#events")
    for stage in (0, 1, 2):
        run.pin_version(stage, 210)
    page.wait_for_selector("#checkpoints td:text-is('waiting for stage 3')")
    run.pin_version(3, 210)
    page.wait_for_selector("#events td:text-is('Checkpoint of 2,100 microbatches saved at every stage')")
    assert "pending" not in page.inner_text("#checkpoints")


def test_outage_stays_listed_among_many_checkpoints_and_standby_events(run, page):
    entries = [create_logged_entry(0, "transition", message="Stage 2 unresponsive: no heartbeat")]
    for seconds in range(1, 400, 4):
        entries += [
            create_logged_entry(seconds, "transition", message="Stage 1 uses 1 standby on workers of stage 0"),
            create_logged_entry(seconds + 1, "transition", message="Stage 1 no longer uses standbys"),
            create_logged_entry(seconds + 2, "transition", message="Checkpoint requested"),
            create_logged_entry(seconds + 3, "checkpoint", message=f"Checkpoint periodic-{seconds:06}"),
        ]
    append_entries(run.directory / LOG_NAME, entries)
    with api.serve_dashboard(run.directory) as url:
        page.goto(url)
        page.wait_for_selector("#events td:text-is('Checkpoint periodic-000397')")
        assert page.locator("#events td:last-child").all_inner_texts()[3:] == ["Stage 2 unresponsive: no heartbeat"]
        page.check("#all-events")
        assert page.locator("#events tr").count() == 201


def test_page_starts_anew_when_its_port_serves_another_run(tmp_path, url, page):
    small = urllib3.request("GET", url + "snapshot.json").json()
    with (
        SyntheticRun(tmp_path / "large", 48, failure_timeout_seconds=3600) as large_run,
        api.serve_dashboard(large_run.directory) as large_url,
    ):
        page.goto(large_url)
        page.click("#heat-map button[data-stage='40']")
        page.evaluate("getSelection().selectAllChildren(document.querySelector('#stage-title'))")
        small["status"]["run_id"] = "other"
        page.route("**/snapshot.json", lambda route: route.fulfill(json=small))
        page.wait_for_selector("#shape:has-text('4 stages')")
        assert page.inner_text("#stage-title").startswith("Stage 0") and page.locator("#heat-map button").count() == 4


def test_goodput_is_zero_during_a_short_stop(run, page):
    metrics = {"microbatches_per_second": 1000}
    entries = [create_logged_entry(seconds, "training", metrics=metrics) for seconds in (0, 2, 16, 18)]
    entries = [
        replace(entry, saved_microbatches=count) for entry, count in zip(entries, (0, 2000, 4800, 6800), strict=True)
    ]
    append_entries(run.directory / LOG_NAME, entries)
    run.write_record(CONTROL_KEY, Control(is_stopped=True))
    with api.serve_dashboard(run.directory) as url:
        page.goto(url)
        heights = list_chart_heights(page, "#goodput polyline")
        zero_height = float(page.get_attribute("#goodput line", "y1"))
        assert [abs(height - zero_height) < 1 for height in heights] == [False, False, True, True, False, False]
        assert page.inner_text("#figures div:has(dt:text-is('Goodput')) dd") == "0"


def test_badge_warns_of_a_running_job_that_saves_nothing(url, page):
    page.goto(url)
    page.wait_for_selector("#state[data-state=warning]:text-is('running · saving nothing')")


def test_spares_are_listed_and_the_banner_has_the_age_of_the_figures(run, page):
    spare = WorkerRecord(Member("spare", "127.0.0.1:9", "spare-host", 0), None, 4321, "/data/spare")
    run.write_record(WORKER_PREFIX + "spare", spare)
    with api.serve_dashboard(run.directory) as url:
        page.goto(url)
        page.wait_for_selector("#spares tr:has-text('spare-host'):has-text('4321')")
        assert "+ 1 spare " in page.inner_text("#shape")
    page.wait_for_selector("#error:has-text('server does not answer'):text-matches('read 0:(0[3-9]|[1-5].) ago')")


CONTRAST_SCRIPT = """() => {
    const context = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
    const measureLuminance = (colors) => {
        for (const color of colors) (context.fillStyle = color), context.fillRect(0, 0, 1, 1);
        const channels = [...context.getImageData(0, 0, 1, 1).data].map((value) => value / 255);
        const linear = channels.map((value) => (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4));
        return 0.2126 * linear[0] + 0.7152 * linear[1] + 0.0722 * linear[2] + 0.05;
    };
    const listBackgrounds = (element) =>
        element ? [...listBackgrounds(element.parentElement), getComputedStyle(element).backgroundColor] : [];
    const hasText = (element) => [...element.childNodes].some((node) => node.nodeType === 3 && node.data.trim());
    return [...document.querySelectorAll("body *:not(svg *)")].filter(hasText).map((element) => {
        const ratio = measureLuminance(listBackgrounds(element)) / measureLuminance([getComputedStyle(element).color]);
        return [Math.max(ratio, 1 / ratio), element.outerHTML];
    });
}"""


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
def test_all_text_has_a_contrast_of_at_least_4_5(run, url, page, color_scheme):
    page.emulate_media(color_scheme=color_scheme)
    run.change_commit_record(0, step=190, metrics={"agreement": 1.0, "trust": 0.7})
    run.change_replicas(0, pause="buffer", buffer_bytes=BUFFER_BYTES, outbox_batches=500)
    run.change_replicas(1, [1], pause="stranded")
    run.change_replicas(2, downstream_silence_seconds=4000.0)
    page.goto(url)
    page.click("#heat-map button[data-stage='1']")
    page.wait_for_selector("#replicas tr[data-state=stranded]")
    assert [item for item in page.evaluate(CONTRAST_SCRIPT) if item[0] < 4.5] == []
    page.route("**/snapshot.json", lambda route: route.abort())
    page.wait_for_selector("#state:text-is('unknown')")
    assert [item for item in page.evaluate(CONTRAST_SCRIPT) if item[0] < 4.5] == []


def test_top_of_the_page_warns_while_standbys_replace_a_stage(run, url, page):
    """Bug 880."""
    run.activate_standby(3, 1)
    run.change_commit_record(1, replicas=run.get_reports(1)[2:])
    page.goto(url)
    page.wait_for_selector("#state[data-state=warning]:text-is('running · 2 missing replicas')")
    assert page.inner_text("#summary [data-state=missing]") == "Stage 1: 2 missing replicas"
    assert "Stage 1" in page.inner_text("#figures div:has(dt:text-is('Bottleneck'))")


def test_handover_is_not_drawn_as_a_fault_and_the_banner_stays_in_view(run, page):
    """Bug 884."""
    page.set_viewport_size({"width": 1280, "height": 400})
    run.change_commit_record(1, pause_reason="the leader is handing over")
    with api.serve_dashboard(run.directory) as url:
        page.goto(url)
        page.wait_for_selector("#heat-map [data-stage='1'][data-state=handover]")
    page.wait_for_selector("#error:has-text('server does not answer')")
    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    assert page.evaluate("scrollY") > 400 and 0 <= page.locator("#error").bounding_box()["y"] < 400


def test_events_during_a_gap_in_the_sampling_come_from_the_log_once(run, monkeypatch):
    """Bug 883. The dashboard is suspended during one outage and the start of another."""
    clock = SimpleNamespace(seconds=START_TIME, time=lambda: clock.seconds)
    monkeypatch.setattr(dashboard, "time", clock)
    messages = ["Stage 1 unresponsive", "Stage 1 running", "Stage 2 paused: too few disks"]
    with Run(run.directory) as client, ExitStack() as opened_runs:
        sampler = dashboard.Sampler(client, run.directory)
        entries = [create_logged_entry(index, "transition", message=text) for index, text in enumerate(messages)]
        append_entries(run.directory / LOG_NAME, [*entries, create_logged_entry(3, "training")])
        run.change_commit_record(2, pause_reason="too few disks")
        for seconds in [60, *[1] * 9]:
            clock.seconds += seconds
            sampler._update_snapshot(opened_runs)
    assert [entry.message for entry in sampler.snapshot.events] == messages


@pytest.mark.parametrize("logged_read_index", [0, 20])
def test_pause_that_ends_in_a_gap_in_the_sampling_is_listed_once(run, monkeypatch, logged_read_index):
    """Bug 1384. The log's writer confirms the end of a pause after 30 reads, in the gap or after it."""
    clock = SimpleNamespace(seconds=START_TIME - 10, time=lambda: clock.seconds)
    for module in (dashboard, log):
        monkeypatch.setattr(module, "time", clock)
    with Run(run.directory) as client, ExitStack() as opened_runs:
        sampler = dashboard.Sampler(client, run.directory)
        run.change_commit_record(0, step=190)
        for _ in range(3):
            clock.seconds += 1
            sampler._update_snapshot(opened_runs)
        run.change_commit_record(0, step=100)
        append_entries(run.directory / LOG_NAME, [create_logged_entry(0, "training")])
        for index, seconds in enumerate([60, *[1] * 40]):
            if index == logged_read_index:
                end = create_logged_entry(1, "transition", message="Stage 0 running")
                append_entries(run.directory / LOG_NAME, [end])
            clock.seconds += seconds
            sampler._update_snapshot(opened_runs)
    ends = [entry.time for entry in sampler.snapshot.events if entry.message == "Stage 0 running"]
    assert ends == [end.time]
