"""Runs the real `SlotFinder` of each simulated machine, as `kinetic.worker.worker` does. Its requests take no time."""

from collections import Counter
from contextlib import suppress

from kinetic.errors import StoreUnavailableError
from kinetic.storage.store import Record
from kinetic.worker.slots import Slot, SlotFinder

_RECORD_OVERHEAD_BYTES = 150  # of a key and its revisions in a reply of etcd's JSON gateway


class StoreClient:
    """A blocking `Store` over the simulated one. `counts` has the reads, writes and bytes of all clients."""

    def __init__(self, store, address, counts):
        self._store, self._address, self._counts = store, address, counts

    def get_records(self, keys):
        return self._read_records(key for key in keys if key in self._store.records) if keys else {}

    def list_records(self, prefix):
        return self._read_records(key for key in self._store.records if key.startswith(prefix))

    def swap_record(self, key, expected_revision, value):
        self._count_request("writes")
        if self._store.records.get(key, (None, 0))[1] != expected_revision:
            return None
        return self._store.write_record(key, value)

    def delete_record(self, key, expected_revision):
        self.swap_record(key, expected_revision, b"")

    def _read_records(self, keys):
        self._count_request("reads")
        records = {key: Record(*self._store.records[key]) for key in keys}
        self._counts["bytes"] += sum(_RECORD_OVERHEAD_BYTES + len(value) * 4 // 3 for value, _ in records.values())
        return records

    def _count_request(self, kind):
        if not self._store.is_reachable(self._address):
            raise StoreUnavailableError("the store does not answer")
        self._counts[kind] += 1


class SimulatedFinder(SlotFinder):
    def __init__(self, pool, machine):
        super().__init__(StoreClient(pool.store, machine.address, pool.counts), pool.plan, machine.disk.worker_id, None)
        self._pool, self._random = pool, pool.random

    def _get_time(self):
        return self._pool.scheduler.now

    def _probe_processes(self, addresses):
        return {subject: self._pool.probe_process(address) for subject, address in addresses.items()}


class SlotAgent:
    """`pool` says whether the machine's process runs, and restarts it in another slot."""

    def __init__(self, pool, machine):
        self._pool, self._machine = pool, machine
        self._process = self._finder = self._slot = None
        pool.scheduler.call_later(pool.plan.heartbeat_seconds * pool.random.random(), self._handle_tick)

    def announce_exit(self):
        if self._finder and self._pool.store.is_reachable(self._machine.address):
            self._finder.announce_exit(is_released=True)

    def _handle_tick(self):
        pool, seconds = self._pool, self._pool.plan.heartbeat_seconds
        if self._machine not in pool.agents:
            return
        if process := pool.get_running_process(self._machine):
            if process is not self._process:
                self._process, self._finder = process, SimulatedFinder(pool, self._machine)
                self._slot, self._number = None, 0
            with suppress(StoreUnavailableError):
                self._supervise_slot() if self._slot else self._claim_slot()
            seconds = seconds if self._slot else pool.plan.failure_timeout_seconds
        pool.scheduler.call_later(seconds, self._handle_tick)

    def _claim_slot(self):
        machine = self._machine
        self._slot = self._finder.claim_slot(machine.disk.host)
        if self._slot != (None if machine.stage is None else Slot(machine.stage, machine.slot)):
            self._pool.restart_in_slot(machine, self._slot)

    def _supervise_slot(self):
        finder, slot, number = self._finder, self._slot, self._pool.get_pool_number(self._machine)
        has_moved = number != self._number and finder.follow_move(slot)
        self._number = number
        has_moved = has_moved or (finder.is_move_check_due and finder.watch_job(slot))
        self._pool.counts["moves"] += has_moved
        if has_moved or not self._pool.store.records[slot.key][0].startswith(self._machine.disk.worker_id.encode()):
            self._slot = None
            self._claim_slot()


class AgentPool:
    """The part of a pool that its agents share. A subclass has `store`, `scheduler`, `random` and `plan`."""

    def start_agents(self, machines):
        self.counts, self.agents = Counter(), {}
        for machine in machines:
            self.store.write_record(Slot(machine.stage, machine.slot).key, machine.disk.worker_id.encode())
            self.agents[machine] = SlotAgent(self, machine)

    def count_replicas(self):
        """Return the number of machines in each stage."""
        counts = Counter(machine.stage for machine in self.agents)
        return [counts[stage] for stage in range(self.plan.stage_count)]
