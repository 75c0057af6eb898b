"""The conversion of workers' events to Chrome's trace event format."""

from types import SimpleNamespace

from kinetic.monitor.trace import _convert_events, _Worker
from kinetic.storage.transfer import TraceEvent


def test_passes_before_the_requested_start_keep_their_length_and_enclose_their_flow():
    record = SimpleNamespace(stage=0, member=SimpleNamespace(slot=0, host="host", address="host:1"))
    passes = [TraceEvent("passes", "forward", 0, 7, 9.990, 9.991), TraceEvent("passes", "backward", 0, 7, 10.0, 10.001)]
    events = list(_convert_events([_Worker(record, events=passes)], 10.0))
    assert [(event["ts"], event["dur"]) for event in events if event["ph"] == "X"] == [(0, 1000), (10_000, 1000)]
    assert [event["ts"] for event in events if event["name"] == "batch"] == [500, 10_500]
