"""Faults that replace the store's process. Its data is a snapshot of any age, or nothing."""

from tests.simulation.faults import Faults

STORE_FAULT_NAMES = ["store_restore", "store_restore", "store_loss", "store_restart", "store_split"]


class StoreFaults(Faults):
    def __init__(self, cluster):
        super().__init__(cluster)
        self._snapshots = []

    def inject_random_fault(self, names, seconds=None):
        """A snapshot is taken before every fault, so also during recoveries and changes of the roster."""
        self._snapshots.append(dict(self._cluster.store.records))
        super().inject_random_fault(names, seconds)

    def inject_store_restore(self, seconds):
        self.replace_store(self._random.choice(self._snapshots[self._random.choice([0, -3]) :]), seconds)

    def inject_store_loss(self, seconds):
        self.replace_store({}, seconds)

    def inject_store_restart(self, seconds):
        self.replace_store(self._cluster.store.records, seconds)

    def inject_store_split(self, seconds):
        """The previous process keeps serving some machines for a while, as if a name were moved to a restored copy."""
        store, addresses = self._cluster.store, {machine.address for machine in self._choose_machines()}
        previous = store.server
        store.replace_server(self._random.choice([{}, *self._snapshots]))
        if previous.is_trusted and previous.state and not previous.state.coordinator:
            previous.is_running, store.old_servers = True, dict.fromkeys(addresses, previous)
            self._call_at_end(2 * seconds, store.stop_server, previous)

    def count_disruptions(self):
        """The workers exit one after another, so a batch can move to another replica before the restart repeats it."""
        return super().count_disruptions() + sum(self.counts[name] for name in set(STORE_FAULT_NAMES))

    def replace_store(self, records, seconds):
        """Half of the time the store is also down for `seconds`, and sometimes machines restart meanwhile."""
        self._cluster.store.replace_server(records)
        if self._random.random() < 0.5:
            self._add_temporarily(self._cluster.store.outages, lambda _: True, seconds)
        if self._random.random() < 0.3:
            self.inject_crash(2 * seconds)
        self._call_at_end(0, int)

    def _reserve_damage(self, keys):
        """Until a version is saved, the loss of all disks that know an epoch would make this a new job."""
        cluster = self._cluster
        has_commit = any(record.commit for record in cluster.commit_records.values())
        has_epoch = any(disk.state.epoch for disk in cluster.disks.values())
        return (has_commit or not has_epoch) and super()._reserve_damage(keys)
