"""The simulated clock, store and disks."""

import heapq
import itertools

from kinetic.protocol.version_format import select_abandoned_files, select_obsolete_files

STORE_TIMEOUT_SECONDS = 0.5


class Scheduler:
    def __init__(self):
        self.now = 0.0
        self._events = []
        self._numbers = itertools.count()

    def call_later(self, delay_seconds, function, *arguments):
        heapq.heappush(self._events, (self.now + delay_seconds, next(self._numbers), function, arguments))

    def call_at(self, time, function, *arguments):
        heapq.heappush(self._events, (time, next(self._numbers), function, arguments))

    def run_for(self, seconds):
        events, end_time = self._events, self.now + seconds
        while events and events[0][0] <= end_time:
            self.now, _, function, arguments = heapq.heappop(events)
            function(*arguments)
        self.now = end_time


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
        return self.records[key][1]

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
        key, expected_revision, value = swap
        revision = self.write_record(key, value) if self.records.get(key, (None, 0))[1] == expected_revision else None
        if on_result:
            self._scheduler.call_later(self._draw_latency(), on_result, revision)


class Disk:
    """A data directory. It holds only what has been fsynced."""

    def __init__(self, worker_id, host):
        self.worker_id, self.host = worker_id, host
        self.files = {}  # version files by (stage, commit id)
        self.commit_records, self.acknowledged_ids = {}, {}  # by stage
        self.is_full = False

    def write_version(self, request, data):
        """Store the version, and return the keys of the files that this deletes."""
        stage = request.stage
        self.files[stage, request.id] = data
        commit_ids = [commit_id for file_stage, commit_id in self.files if file_stage == stage]
        deleted_ids = select_abandoned_files(commit_ids, request.confirmed, request.id.term)
        if request.confirmed:
            self.acknowledged_ids[stage] = max(request.confirmed, self.acknowledged_ids.get(stage, request.confirmed))
            deleted_ids += select_obsolete_files(commit_ids, request.confirmed, request.pins)
        keys = [(stage, commit_id) for commit_id in deleted_ids]
        for key in keys:
            del self.files[key]
        return keys
