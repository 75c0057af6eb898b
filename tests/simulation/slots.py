"""The slot checks of `kinetic.worker.worker`: a worker whose slot a spare has taken restarts as a spare.

The checks begin only when the "replacement" fault ends, so that two workers share a slot for longer than on a cluster.
A spare takes a slot as soon as its machine is removed, without the replacement timeout of `SlotPolicy`.
"""

from kinetic.worker.worker import _IDENTITY_CHECK_TIMEOUTS


def is_displaced(cluster, machine):
    """Return whether a spare that started after `machine` holds its slot."""
    return any(
        other.has_taken_slot and (other.stage, other.slot) == (machine.stage, machine.slot)
        for other in cluster.machines[cluster.machines.index(machine) + 1 :]
    )


def claim_slot(cluster, machine):
    """Return whether `machine` holds a slot. A displaced one moves to a free slot if there is one."""
    if machine.stage is None or not is_displaced(cluster, machine):
        return machine.stage is not None
    plan, held_slots = cluster.plan, {(other.stage, other.slot) for other in cluster.machines}
    slots = {(stage, slot) for stage in range(plan.stage_count) for slot in range(plan.replica_count)} - held_slots
    if slots:
        machine.stage, machine.slot = min(slots)
    return bool(slots)


class SlotCheck:
    """Restarts `process` once it has a reason to read its slot's record, and that names another worker."""

    def __init__(self, cluster, process):
        self._cluster, self._process = cluster, process
        self._term, self._verified_at, self._is_reading = 0, process.now, False

    def handle_tick(self):
        cluster, process, node = self._cluster, self._process, self._process.node
        if self._is_reading or process.is_leaving or not is_displaced(cluster, process.machine):
            return
        timeout_seconds = cluster.plan.failure_timeout_seconds
        was_absent = process.now - node.synced_at > 2 * timeout_seconds
        was_absent |= self._term not in (0, node.replica.term) or node.is_slot_contested
        self._term = node.replica.term
        if was_absent or process.now - self._verified_at > _IDENTITY_CHECK_TIMEOUTS * timeout_seconds:
            self._is_reading, self._verified_at, node.is_slot_contested = True, process.now, False
            cluster.store.start_read(process, [], self._handle_records)

    def _handle_records(self, records):
        cluster, process = self._cluster, self._process
        if records is None:
            cluster.store.start_read(process, [], self._handle_records)
            return
        self._is_reading = False
        if is_displaced(cluster, process.machine) and not process.is_leaving:
            cluster.print_trace(process.address, "a spare has taken its slot")
            cluster.statistics["evictions"] += 1
            process.restart()
