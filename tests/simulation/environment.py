"""The simulated clock, store and disks."""

import heapq
import itertools
from functools import lru_cache

import msgspec

from kinetic.protocol.lineage import find_unlisted_id, select_forked_files, select_lost_files
from kinetic.protocol.records import NO_COMMIT_ID, Roster
from kinetic.protocol.recovery.state import STATE_KEY, DiskState, RecoveryState, decode_state
from kinetic.protocol.version_format import (
    find_acknowledged_id,
    find_logged_ids,
    select_abandoned_files,
    select_obsolete_files,
    verify_version,
)

STORE_TIMEOUT_SECONDS = 0.5

_verify_version = lru_cache(1024)(verify_version)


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


class Server:
    """One process of the store. Like etcd after a restore, it reuses the revisions that its snapshot lacks."""

    def __init__(self, records, *, is_trusted):
        self.records, self.is_trusted, self.is_running = dict(records), is_trusted, True
        self.revision = max((revision for _, revision in records.values()), default=0)
        self.state = decode_state(records)[0] if STATE_KEY in records else None
        self.roster, self.commit_records = Roster(), {}  # as the checkers have seen them written

    def satisfies(self, guards):
        return all(
            self.is_trusted
            if guard.is_per_process
            else self.records.get(guard.key, (b"",))[0].startswith(guard.value_prefix)
            for guard in guards
        )

    def serves_epoch(self, epoch):
        return self.is_trusted and self.state == RecoveryState(epoch)


class Store:
    """Linearizable. A write that times out may have been applied, may be applied later, or may never be.

    A client is a `Process`. Once it has an epoch, it restarts when a request finds the store untrusted or recovered.
    """

    def __init__(self, scheduler, random, on_write):
        self._scheduler, self._random, self._on_write = scheduler, random, on_write
        self.server = Server({STATE_KEY: (msgspec.json.encode(RecoveryState()), 1)}, is_trusted=True)
        self.old_servers = {}  # by the address of a client that still reaches one
        self.outages = []  # functions of the client's address that return whether its request times out
        self.extra_latencies = []
        self.read_count = self.read_key_count = self.swap_count = self.read_bytes = 0

    @property
    def records(self):
        return self.server.records

    def get_server(self, address):
        return self.old_servers.get(address, self.server)

    def replace_server(self, records):
        for server in (self.server, *self.old_servers.values()):
            self.stop_server(server)
        self.server = Server(records, is_trusted=False)

    def stop_server(self, server):
        server.is_running = False
        self.old_servers = {address: other for address, other in self.old_servers.items() if other is not server}

    def is_reachable(self, address):
        return not any(is_out(address) for is_out in self.outages)

    def write_record(self, key, value, server=None):
        server = server or self.server
        server.revision += 1
        server.records[key] = value, server.revision
        if key == STATE_KEY:
            server.state = decode_state(server.records)[0]
        elif not value:
            del server.records[key]
        revision = server.revision
        self._on_write(server, key, value)
        return revision

    def start_read(self, client, keys, on_result):
        def read_records(server):
            records = {key: server.records[key] for key in keys if key in server.records}
            self.read_bytes += sum(len(value) for value, _ in records.values())
            return records

        self.read_count += 1
        self.read_key_count += len(keys)
        self.start_request(client, read_records, on_result)

    def start_swap(self, client, swap, on_result):
        def swap_record(server):
            key, expected_revision, value, guards = swap
            is_allowed = server.records.get(key, (None, 0))[1] == expected_revision and server.satisfies(guards)
            return self.write_record(key, value, server) if is_allowed else None

        self.swap_count += 1
        self.start_request(client, swap_record, on_result, is_write=True)

    def start_request(self, client, request, on_result, *, is_write=False):
        call = self._execute_request, self.get_server(client.address), client, client.epoch, request
        if self.is_reachable(client.address):
            self._scheduler.call_later(self._draw_latency(), *call, on_result)
            return
        self._scheduler.call_later(self._draw_timeout(), client.queue_event, on_result, None)
        if is_write and self._random.random() < 0.7:
            self._scheduler.call_later(self._random.choice([0.01, 1, 4]) * self._random.random(), *call, None)

    def _draw_latency(self):
        return 0.001 + (0.01 + sum(self.extra_latencies)) * self._random.random()

    def _draw_timeout(self):
        return STORE_TIMEOUT_SECONDS * self._random.choice([0.02, 1])

    def _execute_request(self, server, client, epoch, request, on_result):
        if not server.is_running:
            reply = on_result, None
        elif epoch is None or server.serves_epoch(epoch):
            reply = on_result, request(server)
        else:
            reply = (client.restart,)
        if on_result:
            self._scheduler.call_later(self._draw_latency(), client.queue_event, *reply)


class Disk:
    """A data directory. It holds only what has been fsynced."""

    def __init__(self, worker_id, host):
        self.worker_id, self.host = worker_id, host
        self._files, self._blocks = {}, {}  # version files and their step records, by (stage, commit id)
        self.logged_ids = {}  # see `DiskReport`; they outlast the files
        self.state = DiskState()
        self._acknowledged_ids = {}  # by stage; see `AcknowledgementDirectory`
        self.is_full, self.is_new = False, True

    @property
    def files(self):
        return self._files

    @files.setter
    def files(self, files):
        """Return to a snapshot, which has no later step records than those of its `files`."""
        self._files = files
        self.logged_ids = find_logged_ids(self._blocks[key] for key in files.keys() & self._blocks.keys())

    def read_states(self, stage):
        """Return the states of the stage's valid files, by commit id."""
        versions = {key[1]: _verify_version(data) for key, data in self.files.items() if key[0] == stage}
        return {commit_id: version[0] for commit_id, version in versions.items() if version}

    def record_acknowledgement(self, stage, commit_id):
        if (stage, commit_id) in self.files and commit_id > self.get_acknowledged_id(stage):
            self._acknowledged_ids[stage] = commit_id

    def get_acknowledged_id(self, stage):
        file_ids = [commit_id for file_stage, commit_id in self.files if file_stage == stage]
        return find_acknowledged_id(file_ids, self._acknowledged_ids.get(stage, NO_COMMIT_ID))

    def _find_unlisted_id(self, stage, holders):
        return find_unlisted_id(holders, self.worker_id, self._acknowledged_ids.get(stage, NO_COMMIT_ID))

    def list_forked_files(self, stage, lineage, holders):
        unlisted_id = self._find_unlisted_id(stage, holders)
        return select_forked_files(self.read_states(stage), lineage, self.get_acknowledged_id(stage), unlisted_id)

    def list_lost_files(self, stage, record, branch_log):
        unlisted_id = self._find_unlisted_id(stage, record and record.holders)
        arguments = self.read_states(stage), record, self.get_acknowledged_id(stage), unlisted_id, branch_log
        return [(stage, item) for item in select_lost_files(*arguments)] if record else []

    def write_version(self, request, data):
        """Store the version, and return the keys of the files that this deletes."""
        stage = request.stage
        self.files[stage, request.id] = data
        if request.block:
            self._blocks[stage, request.id] = request.block
            for logged_id in find_logged_ids([request.block]).values():
                self.logged_ids[stage] = max(logged_id, self.logged_ids.get(stage, logged_id))
        commit_ids = [commit_id for file_stage, commit_id in self.files if file_stage == stage]
        deleted_ids = [] if request.sources else select_abandoned_files(commit_ids, request.confirmed, request.id.term)
        if request.confirmed:
            deleted_ids += select_obsolete_files(commit_ids, request.confirmed, request.pins)
        keys = [(stage, commit_id) for commit_id in deleted_ids]
        for key in keys:
            del self.files[key]
        return keys
