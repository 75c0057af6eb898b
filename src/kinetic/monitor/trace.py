"""Collects an interval of every worker's events, and encodes them in Chrome's trace event format for Perfetto.

The client holds no link during the interval, so a worker that is frozen for a part of it still delivers its events.
"""

import asyncio
import secrets
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from kinetic.errors import ConfigError, KineticError
from kinetic.job.run import Run
from kinetic.network.network import Network
from kinetic.protocol.records import WorkerRecord
from kinetic.storage import transfer
from kinetic.storage.files import FileWriter
from kinetic.storage.transfer import Channel, StartTrace, TraceEvent
from kinetic.worker.tracer import TRACE_EVENTS_MAX, TRACE_SECONDS_MAX

_TOTAL_EVENTS_MAX = 3_000_000
_CLOCK_SAMPLE_COUNT, _CONCURRENT_REQUESTS_MAX = 8, 128
_REQUEST_TIMEOUT_SECONDS = 30.0
_START_SECONDS, _START_SECONDS_PER_WORKER = 0.2, 0.003  # the time in which every worker gets the request


class TraceReport(msgspec.Struct):
    worker_count: int  # of those that delivered events
    event_count: int
    clock_error_seconds: float  # a bound for any worker: half of its shortest round trip
    incomplete_workers: dict[str, str]  # the reason, by the name of the worker's track group


@dataclass
class _Worker:
    record: WorkerRecord
    clock_offset: float = 0.0  # its monotonic clock minus the client's
    clock_error: float = 0.0
    failure: str = ""
    events: list[TraceEvent] = field(default_factory=list)

    @property
    def name(self) -> str:
        stage, member = self.record.stage, self.record.member
        return (
            f"{'spare' if stage is None else f'stage {stage} slot {member.slot}'} on {member.host} ({member.address})"
        )


def trace_run(run: Run, output_file: Path, seconds: float) -> TraceReport:
    if not 0 < seconds <= TRACE_SECONDS_MAX:
        raise ConfigError(f"seconds must be above 0 and at most {TRACE_SECONDS_MAX}, got {seconds}")
    if output_file.is_dir() or not output_file.parent.is_dir():
        raise ConfigError(f"the output {output_file} must be a file in an existing directory")
    workers, started_at = _collect_events(run, seconds)
    if not any(worker.events for worker in workers):
        detail = "".join(f"; {worker.name}: {worker.failure}" for worker in workers[:1] if worker.failure)
        raise KineticError(f"no worker has recorded an event, so the run is probably not running{detail}")
    with FileWriter(output_file, 0o644) as writer:
        buffer, encoder = bytearray(b'{"traceEvents":['), msgspec.json.Encoder()
        for index, item in enumerate(_convert_events(workers, started_at)):
            buffer += (b",\n" if index else b"\n") + encoder.encode(item)
            if len(buffer) > transfer.CHUNK_BYTES:
                writer.write(bytes(buffer))
                buffer.clear()
        writer.write(bytes(buffer) + b"]}\n")
        writer.commit()
    counts = [len(worker.events) for worker in workers if worker.events]
    failures = {worker.name: worker.failure for worker in workers if worker.failure}
    return TraceReport(len(counts), sum(counts), max(worker.clock_error for worker in workers), failures)


def _collect_events(run: Run, seconds: float) -> tuple[list[_Worker], float]:
    """Return the workers, and the start of the interval on this process's clock."""
    records = {record.member.address: record for record in run.read_workers().values()}.values()
    slots = {(item.stage, item.member.address if item.stage is None else item.member.slot): item for item in records}
    workers = [_Worker(record) for record in slots.values()]
    workers.sort(key=lambda item: (item.record.stage is None, item.record.stage, item.record.member.slot))
    trace_id, event_count_max = secrets.token_hex(8), min(TRACE_EVENTS_MAX, _TOTAL_EVENTS_MAX // max(1, len(workers)))

    def call_workers(exchange: Callable[[_Worker, Channel], Awaitable[None]]) -> None:
        async def call_worker(worker: _Worker, network: Network) -> None:
            try:
                with transfer.open_channel(network, worker.record.member.address) as channel:
                    await asyncio.wait_for(exchange(worker, channel), _REQUEST_TIMEOUT_SECONDS)
            except OSError as error:
                worker.failure = str(error) or f"no answer for {_REQUEST_TIMEOUT_SECONDS:g} s"

        run.run_requests((partial(call_worker, item) for item in workers if not item.failure), _CONCURRENT_REQUESTS_MAX)

    async def measure_clock(worker: _Worker, channel: Channel) -> None:
        samples = []
        for _ in range(_CLOCK_SAMPLE_COUNT):
            sent_at = time.monotonic()
            channel.send(StartTrace())
            worker_time, now = (await channel.receive(transfer.ClockRead)).now, time.monotonic()
            samples.append(((now - sent_at) / 2, worker_time - (sent_at + now) / 2))
        if not run.access.run_directory:  # One machine has one monotonic clock.
            worker.clock_error, worker.clock_offset = min(samples)

    async def start_trace(worker: _Worker, channel: Channel) -> None:
        channel.send(StartTrace(trace_id, started_at + worker.clock_offset, seconds, event_count_max))
        await channel.receive(transfer.ClockRead)

    async def fetch_trace(worker: _Worker, channel: Channel) -> None:
        channel.send(transfer.FetchTrace(trace_id))
        reply = await channel.receive(transfer.TraceFetched)
        worker.events = reply.events
        for event in reply.events:
            event.ended_at = max(event.started_at, event.ended_at or reply.stopped_at) - worker.clock_offset
            event.started_at -= worker.clock_offset
        if reply.is_truncated:
            recorded_seconds = reply.stopped_at - worker.clock_offset - started_at
            worker.failure = f"it reached the limit of {event_count_max} events after {recorded_seconds:.1f} s"

    call_workers(measure_clock)
    started_at = time.monotonic() + _START_SECONDS + _START_SECONDS_PER_WORKER * len(workers)
    call_workers(start_trace)
    if not all(worker.failure for worker in workers):
        time.sleep(max(0.0, started_at - time.monotonic()) + seconds)
    call_workers(fetch_trace)
    return [worker for worker in workers if worker.events or worker.record.stage is not None], started_at


def _convert_events(workers: list[_Worker], started_at: float) -> Iterator[dict[str, Any]]:
    # A worker may start recording early, because uvloop's timers count whole milliseconds.
    started_at = min([started_at, *(event.started_at for worker in workers for event in worker.events)])

    def to_microseconds(seconds: float) -> float:
        return round(1e6 * (seconds - started_at), 1)

    names = {worker.record.member.address: worker.name for worker in workers}
    sent: dict[tuple[object, ...], deque[TraceEvent]] = defaultdict(deque)
    for worker in workers:
        for event in worker.events:
            if event.track == "sent":
                sent[worker.record.member.address, event.peer, event.name, event.index].append(event)
    passes: dict[int | None, list[tuple[float, int, int]]] = defaultdict(list)  # by batch: the middle, pid and tid
    thread_ids: dict[tuple[int, str], int] = {}
    for pid, worker in enumerate(workers, 1):
        name = f"{worker.name}, incomplete: {worker.failure}" if worker.failure else worker.name
        yield {"ph": "M", "pid": pid, "name": "process_name", "args": {"name": name}}
        yield {"ph": "M", "pid": pid, "name": "process_sort_index", "args": {"sort_index": pid}}
        events = worker.events or [TraceEvent("log", worker.failure, None, None, started_at, started_at)]
        for number, event in enumerate(events):
            start_seconds, stage = event.started_at, event.stage
            if event.track == "sent":
                continue
            if event.track == "received":  # The slice covers the sender's queue, the network and the receiver's poll.
                queue = sent.get((event.peer, worker.record.member.address, event.name, event.index))
                origin, event.ended_at = queue.popleft() if queue else event, event.started_at
                start_seconds, stage = min(origin.started_at, start_seconds), origin.stage if stage is None else stage
            start, end = to_microseconds(start_seconds), to_microseconds(event.ended_at)
            args = {"stage": stage, "index": event.index, "peer": names.get(event.peer or "", event.peer)}
            args |= {"bytes": event.byte_count, "processor_us": round(1e6 * event.processor_seconds) or None}
            item = {"name": event.name, "cat": event.track, "pid": pid, "ts": start}
            item["args"] = {key: value for key, value in args.items() if value is not None}
            if event.track in ("received", "requests"):  # These overlap, which only async events may.
                yield item | {"ph": "b", "tid": pid, "id2": {"local": hex(number)}}
                yield item | {"ph": "e", "tid": pid, "id2": {"local": hex(number)}, "ts": end, "args": {}}
                continue
            track = event.track if event.track in ("passes", "steps", "log") else f"stage {stage} {event.track}"
            if not (tid := thread_ids.get((pid, track))):
                tid = thread_ids[pid, track] = len(workers) + len(thread_ids) + 1
                yield {"ph": "M", "pid": pid, "tid": tid, "name": "thread_name", "args": {"name": track}}
            yield item | {"ph": "X", "tid": tid, "dur": round(end - start, 1)}
            if event.name in ("forward", "backward"):
                passes[event.index].append((round((start + end) / 2, 2), pid, tid))
    for batch, points in passes.items():
        phases = "s" + "t" * (len(points) - 2) + "f" if len(points) > 1 else ""
        for phase, (middle, pid, tid) in zip(phases, sorted(points), strict=False):
            flow = {"name": "batch", "cat": "batch", "id": batch, "bp": "e"}
            yield flow | {"ph": phase, "ts": middle, "pid": pid, "tid": tid}
