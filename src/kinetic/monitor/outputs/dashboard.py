"""A read-only web page and a Prometheus endpoint. One thread reads the store; requests see only its snapshots."""

import ipaddress
import math
import socket
import threading
import time
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec import Struct
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_LATEST

from kinetic.errors import ConfigError, FencedError
from kinetic.job.run import Run
from kinetic.monitor.outputs.checkpoint_list import (
    CHECKPOINTS_NAME,
    REQUESTED_LABEL,
    CheckpointSummary,
    list_checkpoints,
)
from kinetic.monitor.outputs.log import LOG_NAME, Entry, LogReader, create_entry, create_training_entry
from kinetic.monitor.outputs.prometheus import encode_metrics
from kinetic.monitor.outputs.reasons import list_reasons, name_stages
from kinetic.monitor.outputs.transitions import TransitionDetector, is_detectable, is_routine
from kinetic.monitor.status.observer import Observer
from kinetic.monitor.status.schema import RunStatus
from kinetic.monitor.status.summary import describe_gradient_delay, describe_loss
from kinetic.network.addresses import format_address

_SAMPLE_SECONDS = 1.0
_GAP_SECONDS = 4.0  # between two samples; a longer gap can hide a transition
# After a gap, the detector takes this long to confirm the present states, and the log's writer to confirm them all.
_DETECTOR_DELAY_READ_COUNT, _LOG_DELAY_READ_COUNT = 3, 5
_CURVE_POINTS_MAX = 1000
_EVENT_COUNT_MAX = 200
_SAMPLE_EVALUATION_PREFIX = "After "  # These frequent entries are shown only in the chart.
_ASSETS = {
    "/": ("index.html", "text/html; charset=utf-8"),
    "/dashboard.css": ("dashboard.css", "text/css; charset=utf-8"),
    "/dashboard.js": ("dashboard.js", "text/javascript; charset=utf-8"),
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


class Snapshot(Struct, frozen=True):
    name: str
    time: float
    status_time: float  # when `status` was read
    status: RunStatus
    error: str | None  # why `status` is out of date
    delay_summary: str | None
    loss_summary: str | None
    reasons: list[tuple[str, str]]  # the state and description of each thing that holds the run back
    training: list[Entry]
    held_out: list[Entry]
    events: list[Entry]
    routine_events: list[Entry]
    checkpoints: list[CheckpointSummary] | None  # None without a log directory
    pending_checkpoint: str | None  # the stages that have yet to reach it


class Curve:
    """Keeps evenly spaced points and the newest one, halving their density whenever there are too many."""

    def __init__(self) -> None:
        self.points: list[Entry] = []
        self._stride = 1
        self._count = 0

    def add_point(self, entry: Entry) -> None:
        if self.points and (self._count - 1) % self._stride:
            self.points.pop()
        if len(self.points) >= _CURVE_POINTS_MAX:
            self.points, self._stride = self.points[::2], 2 * self._stride
        self.points.append(entry)
        self._count += 1


class Sampler:
    def __init__(self, run: Run, log_directory: Path | None) -> None:
        self._name, self._log_directory = run.location.name, log_directory
        self.snapshot = self._start_sampling(run)

    def _start_sampling(self, run: Run) -> Snapshot:
        self._run, log_directory = run, self._log_directory
        self._observer, self._detector = Observer(run), TransitionDetector()
        self._reader = LogReader(log_directory / LOG_NAME, run.job.run_id) if log_directory else None
        self._curves = {"training": Curve(), "held_out": Curve()}
        self._events: deque[Entry] = deque(maxlen=_EVENT_COUNT_MAX)
        self._routine_events: deque[Entry] = deque(maxlen=_EVENT_COUNT_MAX)  # apart, so that they displace no other
        self._requested: deque[CheckpointSummary] = deque(maxlen=_EVENT_COUNT_MAX)
        self._add_entries(self._reader.read_new_entries() if self._reader else [])
        self._sampled_at, self._reads_since_gap, self._gap_ended_at = time.time(), math.inf, -math.inf
        return self._create_snapshot()

    def _update_snapshot(self, opened_runs: ExitStack) -> None:
        try:
            previous, self.snapshot = self.snapshot, self._create_snapshot()
        except FencedError:  # Another run has replaced this one at its location.
            self.snapshot = self._start_sampling(opened_runs.enter_context(Run(self._run.location)))
            return
        if previous.error:
            self._events.append(create_entry(previous.status, "transition", message="The status is readable again"))

    def sample_until(self, stopped: threading.Event) -> None:
        with ExitStack() as opened_runs:
            while not stopped.wait(_SAMPLE_SECONDS):
                try:
                    self._update_snapshot(opened_runs)
                except Exception as error:  # If this thread ended, the page would show the last state as current.
                    if not self.snapshot.error:
                        self._events.append(create_entry(self.snapshot.status, "error", message=f"No status: {error}"))
                    self.snapshot = replace(
                        self.snapshot, time=time.time(), error=str(error), events=_sort_entries(self._events)
                    )

    def _create_snapshot(self) -> Snapshot:
        status = self._observer.read_status()
        self._add_entries(self._read_entries(status))
        if status.is_training:
            self._add_entries([create_training_entry(status)])
        training, held_out = (list(curve.points) for curve in self._curves.values())
        pending_stages = status.checkpoint_pending_stages
        return Snapshot(
            name=self._name,
            time=time.time(),
            status_time=time.time(),
            status=status,
            error=None,
            delay_summary=describe_gradient_delay(status),
            loss_summary=describe_loss(status),
            reasons=list_reasons(status),
            training=training,
            held_out=sorted(held_out, key=lambda entry: entry.saved_microbatches),
            events=_sort_entries(self._events),
            routine_events=_sort_entries(self._routine_events),
            checkpoints=self._list_checkpoints(self._log_directory) if self._log_directory else None,
            pending_checkpoint=name_stages(pending_stages).lower() if pending_stages else None,
        )

    def _read_entries(self, status: RunStatus) -> list[Entry]:
        """The log supplies the past, gaps in the sampling, and what only its writer knows. The rest is detected."""
        logged = self._reader.read_new_entries() if self._reader else []
        detected = self._detector.detect_transitions(status)
        previous_at, self._sampled_at = self._sampled_at, time.time()  # the monotonic clock stops in a system suspend
        self._reads_since_gap += 1
        if self._sampled_at - previous_at > _GAP_SECONDS and any(entry.type == "training" for entry in logged):
            self._reads_since_gap, self._gap_ended_at = 0, round(self._sampled_at, 3)  # rounded like `Entry.time`
        if self._reads_since_gap < _DETECTOR_DELAY_READ_COUNT and status.state != "dead":  # which no writer can log
            detected = []
        if self._reads_since_gap >= _DETECTOR_DELAY_READ_COUNT:  # The end of a pause takes far longer to confirm.
            detected = [entry for entry in detected if entry.time > self._gap_ended_at]
        if self._reads_since_gap > 0:
            logged = [entry for entry in logged if entry.type != "training"]
        if self._reads_since_gap >= _LOG_DELAY_READ_COUNT:
            logged = [entry for entry in logged if not is_detectable(entry) or entry.time <= self._gap_ended_at]
        return logged + detected

    def _list_checkpoints(self, log_directory: Path) -> list[CheckpointSummary]:
        summaries = [*list_checkpoints(log_directory / CHECKPOINTS_NAME), *self._requested]
        return sorted(summaries, key=lambda summary: -summary.microbatch_count)

    def _add_entries(self, entries: list[Entry]) -> None:
        for entry in entries:
            if entry.type in self._curves:
                self._curves[entry.type].add_point(entry)
            if entry.type == "held_out" and (entry.message or "").startswith(REQUESTED_LABEL):
                count, loss = entry.saved_microbatches, entry.metrics.get("loss")
                self._requested.append(CheckpointSummary("requested", None, entry.time, count, None, loss))
            if entry.message and not entry.message.startswith(_SAMPLE_EVALUATION_PREFIX):
                (self._routine_events if is_routine(entry) else self._events).append(entry)


def _sort_entries(entries: Iterable[Entry]) -> list[Entry]:
    return sorted(entries, key=lambda entry: entry.time)


def is_allowed_host(header: str, names: Collection[str]) -> bool:
    """Accept IP addresses and declared names. Any other name may be a web page's, rebound to this address by DNS."""
    try:
        host = urlsplit(f"//{header}").hostname or ""
        return host in ("localhost", *(name.lower() for name in names)) or bool(ipaddress.ip_address(host))
    except ValueError:
        return False


class _Server(ThreadingHTTPServer):
    def __init__(self, host: str, port: int, sampler: Sampler, allowed_hosts: Collection[str]) -> None:
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self.sampler, self.allowed_hosts = sampler, allowed_hosts
        super().__init__((host, port), _Handler)


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    timeout = 10

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def do_GET(self) -> None:
        path, snapshot = self.path.partition("?")[0], self.server.sampler.snapshot
        if not is_allowed_host(self.headers.get("Host", ""), self.server.allowed_hosts):
            self.send_error(HTTPStatus.FORBIDDEN, explain="The Host header is not allowed; add it with --allow-host")
        elif path in _ASSETS:
            name, content_type = _ASSETS[path]
            self._send_body(files(__package__).joinpath("static", name).read_bytes(), content_type)
        elif path == "/snapshot.json":
            self._send_body(msgspec.json.encode(snapshot), "application/json")
        elif path == "/metrics":
            self._send_body(encode_metrics(None if snapshot.error else snapshot.status), CONTENT_TYPE_LATEST)
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def log_message(self, *_: object) -> None:
        """Do not print a line for each poll."""

    def _send_body(self, body: bytes, content_type: str) -> None:
        self.send_response(HTTPStatus.OK)
        for name, value in {**_HEADERS, "Content-Type": content_type, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


@contextmanager
def start_server(
    run: Run, host: str, port: int, allowed_hosts: Collection[str], log_directory: Path | None
) -> Iterator[str]:
    """Serve while the context is open, and yield the URL."""
    sampler, stopped = Sampler(run, log_directory), threading.Event()
    try:
        server = _Server(host, port, sampler, [host, *allowed_hosts])
    except OSError as error:
        raise ConfigError(f"cannot listen on {host}, port {port}: {error.strerror}") from error
    with server:
        threading.Thread(target=sampler.sample_until, args=[stopped], daemon=True).start()
        threading.Thread(target=server.serve_forever, args=[0.1], daemon=True).start()
        try:
            yield f"http://{format_address(host, server.server_port)}/"
        finally:
            stopped.set()
            server.shutdown()
