"""The simulated clock, network, store and disks."""

import heapq
import itertools

import msgspec

from kinetic.protocol import messages
from kinetic.protocol.version_format import select_obsolete_files

STORE_TIMEOUT_SECONDS = 0.5
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(messages.Message)


class Scheduler:
    def __init__(self):
        self.now = 0.0
        self._events = []
        self._numbers = itertools.count()

    def call_later(self, delay_seconds, function, *arguments):
        heapq.heappush(self._events, (self.now + delay_seconds, next(self._numbers), function, arguments))

    def run_for(self, seconds):
        events, end_time = self._events, self.now + seconds
        while events and events[0][0] <= end_time:
            self.now, _, function, arguments = heapq.heappop(events)
            function(*arguments)
        self.now = end_time


class Network:
    """Each link delivers in order, as TCP does, except for the messages that a fault selects."""

    def __init__(self, scheduler, random, latency_seconds):
        self._scheduler, self._random, self._latency_seconds = scheduler, random, latency_seconds
        self.processes = {}  # by address
        self.refusing_addresses = set()  # the host is up and no process listens; any other unknown address is silent
        self.filters = []  # functions of (sender, receiver, message) that return None or the extra delay of each copy
        self.sum_count = 0  # the replies of slice owners
        self._arrival_times = {}

    def send_message(self, process, address, message, delay_seconds):
        process.sent_count += 1
        self.sum_count += type(message) is messages.SumReply
        link, now = (process.address, address), self._scheduler.now
        data = _ENCODER.encode(message)
        delay_seconds += self._latency_seconds * (0.5 + self._random.random())
        for select_delays in self.filters:
            if (extra_delays := select_delays(process.address, address, message)) is not None:
                for extra_seconds in extra_delays:
                    self._scheduler.call_later(delay_seconds + extra_seconds, self._deliver, process, address, data)
                return
        self._arrival_times[link] = arrival_time = max(now + delay_seconds, self._arrival_times.get(link, 0.0) + 1e-9)
        self._scheduler.call_later(arrival_time - now, self._deliver, process, address, data)

    def reset_connections(self, address):
        for process in list(self.processes.values()):
            if (process.address, address) in self._arrival_times:
                self._scheduler.call_later(self._latency_seconds, process.receive_disconnect, address)

    def _deliver(self, sender, address, data):
        if receiver := self.processes.get(address):
            receiver.receive_message(sender.address, _DECODER.decode(data))
        elif address in self.refusing_addresses:
            sender.receive_disconnect(address)


class Store:
    """Linearizable. A swap that times out may have been applied, may be applied later, or may never be."""

    def __init__(self, scheduler, random, on_write):
        self._scheduler, self._random, self._on_write = scheduler, random, on_write
        self.records = {}
        self.outages = []  # functions of the client's address that return whether its request times out
        self.extra_latencies = []
        self.read_count = self.read_key_count = self.swap_count = self.read_bytes = 0
        self._revision = 0

    def is_reachable(self, address):
        return not any(is_out(address) for is_out in self.outages)

    def write_record(self, key, value):
        self._revision += 1
        self.records[key] = (value, self._revision)
        self._on_write(key, value)
        return self._revision

    def start_read(self, address, keys, on_result):
        self.read_count += 1
        self.read_key_count += len(keys)
        if self.is_reachable(address):
            self._scheduler.call_later(self._draw_latency(), self._read, keys, on_result)
        else:
            self._scheduler.call_later(self._draw_timeout(), on_result, None)

    def start_swap(self, address, swap, on_result):
        self.swap_count += 1
        if self.is_reachable(address):
            self._scheduler.call_later(self._draw_latency(), self._swap, swap, on_result)
            return
        self._scheduler.call_later(self._draw_timeout(), on_result, None)
        if self._random.random() < 0.7:
            self._scheduler.call_later(
                self._random.choice([0.01, 1, 4]) * self._random.random(), self._swap, swap, None
            )

    def _draw_latency(self):
        return 0.001 + (0.01 + sum(self.extra_latencies)) * self._random.random()

    def _draw_timeout(self):
        return STORE_TIMEOUT_SECONDS * self._random.choice([0.02, 1])

    def _read(self, keys, on_result):
        records = {key: self.records[key] for key in keys if key in self.records}
        self.read_bytes += sum(len(value) for value, _ in records.values())
        self._scheduler.call_later(self._draw_latency(), on_result, records)

    def _swap(self, swap, on_result):
        is_current = self.records.get(swap.key, (None, 0))[1] == swap.expected_revision
        revision = self.write_record(swap.key, swap.value) if is_current else None
        if on_result:
            self._scheduler.call_later(self._draw_latency(), on_result, revision)


class Disk:
    """A data directory. It holds only what has been fsynced."""

    def __init__(self, worker_id, host):
        self.worker_id, self.host = worker_id, host
        self.files = {}  # version files by (stage, commit id)
        self.is_full = False

    def write_version(self, request):
        """Store the version, and return the keys of the files that this deletes."""
        stage = request.stage
        self.files[stage, request.id] = request.data
        if not request.confirmed:
            return []
        commit_ids = [commit_id for file_stage, commit_id in self.files if file_stage == stage]
        keys = [(stage, commit_id) for commit_id in select_obsolete_files(commit_ids, request.confirmed, request.pins)]
        for key in keys:
            del self.files[key]
        return keys
