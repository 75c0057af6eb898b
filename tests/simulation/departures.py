"""Machines that get SIGTERM, and the checker that their departure costs no saved version its last copy."""

import math
from functools import partial

from kinetic.protocol.evacuation import Evacuation
from kinetic.protocol.procedures import Procedure
from kinetic.protocol.records import Member
from kinetic.protocol.roster_editor import RosterEditor
from kinetic.protocol.version_format import compute_checksum
from tests.simulation.model import Violation
from tests.simulation.progress import run_until
from tests.simulation.recovery import Operator, read_roster

_SAVE_TIMEOUTS = 2  # a leader's time for its last commit, in addition to the commit's usual duration


class Departure:
    """The `EvacuationHost` of a leaving process. `on_ready` is called when the real worker would exit."""

    def __init__(self, cluster, machine, on_ready):
        self._cluster, self._machine, self._process, self._on_ready = cluster, machine, machine.process, on_ready
        self.copy_version, self.check_versions = self._process.files.copy_version, self._process.files.check_versions
        self.write_roster = self._process.files.write_roster
        self._process.is_leaving, self._saved_at = True, None
        self._save_deadline = self.now + _SAVE_TIMEOUTS * cluster.plan.failure_timeout_seconds
        self._save_deadline += 2 * cluster.scenario.estimate_commit_seconds()
        self._evacuation = Evacuation(cluster.plan, self._process.member, self)
        self._poll_exit()

    @property
    def now(self):
        return self._process.now

    def log_event(self, text, level="info"):
        self._cluster.print_trace(self._process.address, text)

    def read_records(self, keys, on_result):
        self._cluster.store.start_read(self._process, keys, on_result)

    def swap_record(self, key, revision, value, on_result, guards=()):
        self._cluster.store.start_swap(self._process, (key, revision, value, guards), on_result)

    def get_newest_ids(self):
        return dict(sorted(self._process.disk.files))

    def list_disks(self, on_result):
        """Like the store, it names dead workers, and leaving ones that have not released their slots."""
        self.read_records([], lambda records: on_result(None if records is None else self._list_members()))

    def _list_members(self):
        return [
            Member(item.disk.worker_id, item.address, item.disk.host, item.slot, stores_copies=item.stage is not None)
            for item in self._cluster.machines
        ]

    def _poll_exit(self, *, has_left_roster=False):
        if not self._process.is_alive:
            return
        if self._saved_at is None and (self._process.prepare_exit() or self.now > self._save_deadline):
            self._saved_at = self.now + self._cluster.plan.heartbeat_seconds  # as the worker waits for its last reports
        self._process.queue_event(self._evacuation.handle_tick)
        is_running = self._saved_at is not None and self.now >= self._saved_at and not self._process.is_blocked
        is_settled = is_running and not self._evacuation.list_unsettled_stages(self._saved_at)
        if is_running and (self._evacuation.has_timed_out(self._saved_at) or (is_settled and has_left_roster)):
            self._cluster.statistics["departures"] += 1
            self._on_ready()
        elif is_settled:
            steps = RosterEditor(self._cluster.plan, self).leave_roster(self._process.disk.worker_id)
            Procedure(steps, lambda _: self._poll_exit(has_left_roster=True))
        else:
            self._cluster.scheduler.call_later(self._cluster.plan.tick_seconds, self._poll_exit)


def check_last_copies(cluster):
    """Raise if a version that a commit record names has no valid file on a listed disk that still exists."""
    disks = {machine.disk.worker_id: machine.disk for machine in cluster.machines}
    for stage, commit_record in cluster.commit_records.items():
        for version in (commit_record.commit, *commit_record.pins) if commit_record.commit else ():
            files = (disks[name].files.get((stage, version.id), b"") for name in version.locations if name in disks)
            if version.sha256 not in map(compute_checksum, files):
                raise Violation("last copy", f"{version.id} of stage {stage} has no copy on {version.locations}")


def remove_machines(cluster, machines, *, spread_seconds=0.0):
    """Send SIGTERM to `machines` within `spread_seconds`, and destroy each disk as soon as its process exits."""

    def destroy_machine(machine):
        cluster.stop_process(machine, is_power_loss=cluster.random.random() < 0.5)
        cluster.machines.remove(machine)
        machine.disk.files.clear()

    for machine in machines:
        on_ready = partial(destroy_machine, machine)
        cluster.scheduler.call_later(spread_seconds * cluster.random.random(), Departure, cluster, machine, on_ready)
    while any(machine.process for machine in machines):
        cluster.scheduler.run_for(0.02)
        check_last_copies(cluster)


def start_replacements(cluster, machines):
    for machine in machines:
        name = f"spare{len(cluster.disks)}"
        cluster.start_process(cluster.add_machine(machine.stage, machine.slot, name, name))


def list_holders(cluster, stage):
    locations = cluster.commit_records[stage].commit.locations
    return [machine for machine in cluster.machines if machine.disk.worker_id in locations]


def remove_random_groups(cluster, faults):
    """Remove a stage's holders, its replicas, a third or all of the machines, several times. New ones replace them."""
    random, timeout_seconds = cluster.random, cluster.plan.failure_timeout_seconds
    Operator(cluster, faults)  # A roster of which fewer than a quorum stay admits no replacement.
    for _ in range(random.randint(1, 4)):
        if random.random() < 0.6:
            cluster.request_checkpoint()
        cluster.scheduler.run_for(4 * timeout_seconds * random.random())
        stage, machines = random.randrange(cluster.plan.stage_count), list(cluster.machines)
        samples = [random.sample(machines, count) for count in (-(-len(machines) // 3), len(machines) - 1)]
        group = random.choice([list_holders(cluster, stage), cluster.get_machines(stage), machines, *samples])
        cluster.print_trace("fault", f"SIGTERM to {[machine.address for machine in group]}")
        has_spares = len(group) == len(machines) or random.random() < 0.3
        if has_spares:
            start_replacements(cluster, group)
        faults.ends_at = math.inf  # The operator acts only afterwards.
        remove_machines(cluster, group, spread_seconds=random.choice([0, 0.1, 2]) * timeout_seconds)
        if not has_spares:
            start_replacements(cluster, group)
        faults.ends_at = cluster.scheduler.now
        run_until(cluster, partial(has_all_replicas, cluster), faults)
        check_last_copies(cluster)


def has_all_replicas(cluster):
    member_ids = {member.worker_id for record in cluster.commit_records.values() for member in record.get_members()}
    member_ids &= read_roster(cluster.store.server).active.hosts.keys()
    return all(
        machine.disk.worker_id in member_ids and machine.process and machine.process.hosts
        for machine in cluster.machines
    )
