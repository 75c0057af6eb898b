"""Records a worker's events for `kinetic trace`. Outside a requested interval, its callers only test `is_active`."""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from kinetic.network.links import SocketLink
from kinetic.network.network import Network
from kinetic.protocol.host import JobLabel
from kinetic.protocol.messages import Backward, Chunk, Contribution, Forward, Weights
from kinetic.protocol.node import Node
from kinetic.storage.transfer import ClockRead, FetchTrace, StartTrace, TraceEvent, TraceFetched, TransferFailed

TRACE_SECONDS_MAX, TRACE_EVENTS_MAX = 60, 200_000
_RETENTION_SECONDS = 120.0  # of a trace that no client fetches

T = TypeVar("T")


class Tracer:
    def __init__(self) -> None:
        self.is_active = False
        self._trace_id, self._event_count_max = "", 0
        self._events: list[TraceEvent] = []
        self._states: dict[tuple[str, int], TraceEvent] = {}  # the open event, by track and stage
        self._timers: list[asyncio.TimerHandle] = []
        self._stopped_at = 0.0

    def serve_requests(self, network: Network, on_start: Callable[[], None]) -> None:
        self._network, self._on_start = network, on_start
        network.services[StartTrace] = network.services[FetchTrace] = self._handle_request

    def begin_event(self, track: str, name: str, stage: int | None = None, index: int | None = None) -> TraceEvent:
        """Return an event that lasts until its `ended_at` is set, or else until the trace ends."""
        event = TraceEvent(track, name, stage, index, time.monotonic())
        if self.is_active:
            self._events.append(event)
            if len(self._events) >= self._event_count_max:
                self._stop_recording()
        return event

    def wrap_job(self, track: str, label: JobLabel | None, function: Callable[[], T]) -> Callable[[], T]:
        def call_function() -> T:
            event, thread_seconds = self.begin_event(track, *(label or ("other",))), time.thread_time()
            result = function()
            event.processor_seconds, event.ended_at = time.thread_time() - thread_seconds, time.monotonic()
            return result

        return call_function

    def wrap_callback(self, name: str, peer: str | None, on_result: Callable[[T], None]) -> Callable[[T], None]:
        """Record the time until `on_result` is called."""
        if not self.is_active:
            return on_result
        event = self.begin_event("requests", name)
        event.peer = peer

        def handle_result(result: T) -> None:
            event.ended_at = time.monotonic()
            on_result(result)

        return handle_result

    def record_states(self, nodes: list[Node]) -> None:
        states = {(track, node.context.stage): name for node in nodes for track, name in node.get_states().items()}
        for key in [key for key, event in self._states.items() if states.get(key) != event.name]:
            self._states.pop(key).ended_at = time.monotonic()
        for (track, stage), name in states.items():
            if name and (track, stage) not in self._states:
                self._states[track, stage] = self.begin_event(track, name, stage)

    def _record_message(self, track: str, link: SocketLink, message: Any) -> None:
        match message:
            case Forward():
                name, index, data = "activations", message.batch, message.payload
            case Backward():
                name, index, data = "gradient", message.ticket, message.gradient
            case Contribution():
                name, index, data = f"{message.kind.name.lower()} sum", min(message.batches, default=0), message.data
            case Chunk():
                name, index, data = "chunk", message.index, message.data
            case Weights():
                name, index, data = "weights", message.step, message.data
            case _:
                return
        event = self.begin_event(track, name, link.stage, index)
        event.peer, event.byte_count = link.probe_address, len(data)

    def _handle_request(self, link: SocketLink, message: Any) -> None:
        link.on_message, loop, now = partial(self._handle_request, link), self._network.loop, time.monotonic()
        if isinstance(message, FetchTrace) and message.trace_id == self._trace_id:
            self._stop_recording()
            link.send(TraceFetched(self._events, self._stopped_at, len(self._events) >= self._event_count_max))
            self._discard_trace()
        elif not isinstance(message, StartTrace):
            link.send(TransferFailed("it has restarted, or another trace has replaced this one"))
        elif message.seconds and self.is_active:
            link.send(TransferFailed("it is recording another trace"))
        else:
            if message.seconds:
                self._discard_trace()
                self._trace_id, self._event_count_max = message.trace_id, min(message.event_count_max, TRACE_EVENTS_MAX)
                delay_seconds = min(max(0.0, message.start_at - now), TRACE_SECONDS_MAX)
                end_seconds = delay_seconds + min(message.seconds, TRACE_SECONDS_MAX)
                self._timers = [
                    loop.call_later(delay_seconds, self._start_recording),
                    loop.call_later(end_seconds, self._stop_recording),
                    loop.call_later(end_seconds + _RETENTION_SECONDS, self._discard_trace),
                ]
            link.send(ClockRead(now))
        self._network.flush()

    def _start_recording(self) -> None:
        self.is_active, self._network.on_traced_message = True, self._record_message
        self._on_start()

    def _stop_recording(self) -> None:
        if self.is_active:
            self.is_active, self._network.on_traced_message, self._stopped_at = False, None, time.monotonic()

    def _discard_trace(self) -> None:
        for timer in self._timers:
            timer.cancel()
        self._trace_id, self._events, self._states = "", [], {}
