"""`kinetic trace` on real workers."""

import json
import os
import signal
import time
from collections import defaultdict
from itertools import pairwise
from types import SimpleNamespace

import pytest

from kinetic import api
from kinetic.errors import ConfigError, KineticError
from kinetic.monitor import trace
from tests.cluster.support import assert_refusal, run_command, stop_processes, wait_until

SETTINGS = {"cluster.move_workers": False}


def read_events(path):
    return json.loads(path.read_text())["traceEvents"]


def record_complete_trace(job):
    """Return the report and the events of the first trace that has a commit and a batch's whole round trip."""
    path = job.directory / "trace.json"

    def record_trace():
        report, events = api.trace_run(job.location, path, seconds=1.5), read_events(path)
        has_commit = any(event.get("cat") == "commits" for event in events)
        return has_commit and list_round_trips(events) and not report.incomplete_workers and (report, events)

    return wait_until(record_trace, job.describe_state)


def list_round_trips(events):
    """Return the batches whose passes are those of a round trip, in the order of time."""
    passes = defaultdict(list)
    for event in sorted((item for item in events if item["name"] in ("forward", "backward")), key=lambda x: x["ts"]):
        passes[event["args"]["index"]].append((event["name"], event["args"]["stage"]))
    expected = [("forward", 0), ("forward", 1), ("forward", 2), ("backward", 1), ("backward", 0)]
    return [batch for batch, items in passes.items() if items == expected]


def test_trace_has_every_kind_of_event_and_flows_that_follow_a_batch(create_job):
    job = create_job(SETTINGS)
    job.start_training()
    job.wait_for_replicas()
    report, events = record_complete_trace(job)
    assert (report.worker_count, report.clock_error_seconds) == (6, 0)
    names = [event["args"]["name"].split(" on ")[0] for event in events if event["name"] == "process_name"]
    assert names == [f"stage {stage} slot {slot}" for stage in range(3) for slot in range(2)]
    assert {"optimizer step", "add sum", "activations", "gradient", "weights", "update sum", "swap record"} <= {
        event["name"] for event in events
    }
    reasons = {event["name"] for event in events if event.get("cat") == "waits"}
    assert reasons & {"input", "weights", "window"}
    transfers = [event for event in events if event["name"] == "activations" and event["ph"] == "b"]
    assert all(item["args"]["peer"].startswith(f"stage {item['args']['stage'] - 1} ") for item in transfers)
    tracks = defaultdict(list)
    for event in events:
        if event["ph"] == "X":
            tracks[event["tid"]].append(event)
    for slices in tracks.values():  # Perfetto requires that a track's slices do not overlap.
        assert all(first["ts"] + first["dur"] <= second["ts"] + 0.01 for first, second in pairwise(slices))
    batch = list_round_trips(events)[0]
    flow = [event for event in events if event["name"] == "batch" and event["id"] == batch]
    assert "".join(event["ph"] for event in flow) == "stttf"
    for point in flow:
        [enclosing] = [item for item in tracks[point["tid"]] if item["ts"] < point["ts"] < item["ts"] + item["dur"]]
        assert enclosing["args"]["index"] == batch


def test_trace_names_frozen_restarted_and_truncated_workers(create_job, monkeypatch):
    job = create_job(SETTINGS)
    training = job.start_training()
    job.wait_for_replicas()
    path, frozen_pid, killed_pid = job.directory / "trace.json", job.get_pids(1)[1], job.get_pids(2)[1]

    def restart_worker(seconds):
        os.kill(killed_pid, signal.SIGKILL)
        wait_until(lambda: killed_pid not in {worker.pid for worker in job.run.read_workers().values()})
        time.sleep(seconds)

    with stop_processes([frozen_pid]), monkeypatch.context() as patch:
        patch.setattr(trace, "time", SimpleNamespace(monotonic=time.monotonic, sleep=restart_worker))
        report = api.trace_run(job.location, path, seconds=0.5)
    reasons = {name.split(" slot")[0]: reason for name, reason in report.incomplete_workers.items()}
    assert "no answer" in reasons["stage 1"]
    assert "restarted" in reasons["stage 2"]
    assert (
        sum("incomplete" in event["args"]["name"] for event in read_events(path) if event["name"] == "process_name")
        == 2
    )

    job.wait_for_progress()
    monkeypatch.setattr(trace, "_TOTAL_EVENTS_MAX", 6 * 2)
    report = api.trace_run(job.location, path, seconds=1)
    assert report.event_count <= 6 * 2
    assert any("limit of 2 events" in reason for reason in report.incomplete_workers.values())

    with pytest.raises(ConfigError, match="at most 60"):
        api.trace_run(job.location, path, seconds=61)
    with pytest.raises(ConfigError, match="existing directory"):
        api.trace_run(job.location, job.directory / "missing" / "trace.json")
    training.kill_group()
    content = path.read_bytes()
    with pytest.raises(KineticError, match="not running"):
        api.trace_run(job.location, path)
    assert_refusal(run_command("trace", job.location, "-o", path), "not running")
    assert path.read_bytes() == content


def test_trace_of_a_cluster_aligns_clocks_that_differ(create_job, cluster_settings, monkeypatch):
    job = create_job(SETTINGS | cluster_settings | {"cluster.replicas": 1})
    for name in ("a", "b", "c"):
        job.start_worker(name)
    job.wait_for_replicas()
    monkeypatch.setattr(trace, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 5000, sleep=time.sleep))
    report, events = record_complete_trace(job)
    assert report.worker_count == 3
    assert report.clock_error_seconds > 0
    assert 0 < max(event.get("ts", 0) for event in events) < 1000e6
    result = run_command("trace", job.location, "-o", job.directory / "command.json", "--seconds", "0.5")
    assert "of 3 workers" in result.stdout, result.stderr
