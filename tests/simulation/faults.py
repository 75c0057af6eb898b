"""Random faults. Each `inject_*` method starts one and schedules its end."""

import typing
from collections import Counter
from functools import partial

from msgspec.structs import replace

from kinetic.protocol import messages
from tests.simulation.departures import Departure
from tests.simulation.network import RESET

_MESSAGE_TYPES = typing.get_args(messages.Message)


class Faults:
    def __init__(self, cluster):
        self._cluster, self._random, self._scheduler = cluster, cluster.random, cluster.scheduler
        self._damage_counts = Counter()  # copies destroyed, by (stage, commit id)
        self.ends_at = 0.0
        self.counts = Counter()
        self.interrupted_count = 0  # the sum of the incomplete batches on each link that "batch_loss" has broken

    def inject_random_fault(self, names, seconds=None):
        random, name = self._random, self._random.choice(names)
        seconds = (
            seconds or random.choice([0.1, 1, 3, 6]) * random.random() * self._cluster.plan.failure_timeout_seconds
        )
        self._cluster.print_trace("fault", f"{name} for {seconds:.2f} s")
        self.counts[name] += 1
        getattr(self, f"inject_{name}")(seconds)

    def inject_link_faults(self, seconds):
        """Delay a share of all messages, or of one machine's, or break their links. Links overtake each other."""
        random, share = self._random, self._random.choice([0.01, 0.05, 0.3])
        max_delay = random.choice([0.02, 0.3, 2, RESET]) * self._cluster.plan.failure_timeout_seconds
        address = random.choice([None, self._choose_machine().address])

        def select_delay(sender, receiver, message):
            if address in (None, sender, receiver) and random.random() < share:
                return max_delay * (1 - random.random())
            return None

        self._add_temporarily(self._cluster.network.filters, select_delay, seconds)

    def inject_message_type_faults(self, seconds):
        """Delay most messages of one type or break their links, which separates messages that arrive together."""
        random, message_type = self._random, self._random.choice(_MESSAGE_TYPES)
        share, delay_seconds = random.choice([0.2, 0.5, 1]), random.choice([seconds, RESET])

        def select_delay(sender, receiver, message):
            if type(message) is message_type and random.random() < share:
                return delay_seconds * (1 - random.random())
            return None

        self._add_temporarily(self._cluster.network.filters, select_delay, seconds)

    def inject_batch_loss(self, seconds, stage=None):
        """Break every link that carries one batch to one stage: a batch that is due, or one of a checkpoint's step."""
        cluster, stage = self._cluster, self._choose_machine().stage if stage is None else stage
        receivers = {machine.address for machine in cluster.get_machines(stage)}
        due_batch = cluster.checkers.histories[stage].applied.bit_count() + self._random.randrange(8)

        def select_delay(sender, receiver, message):
            is_selected = type(message) is messages.Forward and (
                max(message.cuts, default=0) > message.batch or message.batch == due_batch
            )
            if not (is_selected and receiver in receivers):
                return None
            batches = cluster.sent_batches.pop((sender, receiver), 0) & ~(1 << message.batch)
            self.interrupted_count += (batches & ~cluster.checkers.complete).bit_count()
            return RESET

        self._add_temporarily(cluster.network.filters, select_delay, seconds)

    def inject_pair_partition(self, seconds):
        """Block one direction between a machine and one other, or between it and a stage."""
        first, second = self._choose_machine(), self._choose_machine()
        others = self._cluster.get_machines(second.stage) if self._random.random() < 0.5 else [second]
        direction = self._random.choice([1, -1])
        pairs = {(first.address, other.address)[::direction] for other in others}
        self.block_links(lambda sender, receiver: (sender, receiver) in pairs, seconds)

    def inject_low_bandwidth(self, seconds):
        machine, bytes_per_second = self._choose_machine(), self._cluster.scenario.bytes_per_second
        machine.bytes_per_second = bytes_per_second / 5
        self._call_at_end(seconds, setattr, machine, "bytes_per_second", bytes_per_second)

    def inject_partition(self, seconds):
        """Block one or both directions between a random group and the rest."""
        inside = {machine.address for machine in self._choose_machines()}
        blocked = self._random.choice([[(True, False)], [(False, True)], [(True, False), (False, True)]])
        self.block_links(lambda sender, receiver: (sender in inside, receiver in inside) in blocked, seconds)

    def inject_stage_cutoff(self, seconds, stage=None):
        stage = self._choose_machine().stage if stage is None else stage
        inside = {machine.address for machine in self._cluster.machines if machine.stage == stage}
        self.block_links(lambda sender, receiver: (sender in inside) != (receiver in inside), seconds)
        if self._random.random() < 0.5:
            self._add_temporarily(self._cluster.store.outages, inside.__contains__, seconds)

    def inject_connection_reset(self, seconds):
        ends = self._cluster.network.get_ends(self._choose_machine().process)
        share = self._random.choice([0.3, 1])
        for end in ends:
            if self._random.random() < share:
                end.break_link(is_silent=self._random.random() < 0.3)

    def inject_pause(self, seconds):
        for machine in self._choose_machines():
            if machine.process:
                machine.process.pause_for(seconds)
        self._call_at_end(seconds, lambda: None)

    def inject_held_lock(self, seconds):
        for machine in self._choose_machines():
            if machine.process:
                machine.process.block_for(seconds)
        self._call_at_end(seconds, lambda: None)

    def inject_late_pass(self, seconds):
        for machine in self._choose_machines():
            if machine.process:
                self._hang_thread(machine.process.passes, 2 * seconds)

    def inject_late_step(self, seconds):
        if process := self._choose_machine().process:
            self._hang_thread(process.steps, 2 * seconds)

    def _hang_thread(self, thread, seconds):
        thread.start_hang()
        self._call_at_end(seconds, thread.end_hang)

    def inject_crash(self, seconds):
        is_power_loss = self._random.random() < 0.5
        for machine in self._choose_machines():
            self.restart_machine(machine, seconds * self._random.uniform(0.5, 1), is_power_loss=is_power_loss)

    def inject_crash_loop(self, seconds):
        machine = self._choose_machine()

        def crash():
            self.restart_machine(machine, 0.05, is_power_loss=False)

        for _ in range(self._random.randint(2, 6)):
            self._call_at_end(seconds * self._random.random(), crash)

    def inject_empty_disk(self, seconds):
        machine = self._choose_machine()
        if self._reserve_damage(machine.disk.files):
            self.restart_machine(machine, seconds, is_power_loss=True)
            machine.disk.files.clear()
            machine.disk = self._cluster.create_disk(machine.disk.host)

    def inject_stale_disk(self, seconds):
        """Copy a disk now, and restart its machine from the copy later."""
        machine = self._choose_machine()
        disk, files, state = machine.disk, dict(machine.disk.files), machine.disk.state

        def restore_copy():
            if machine.disk is disk and self._reserve_damage([k for k, v in disk.files.items() if files.get(k) != v]):
                self.restart_machine(machine, self._random.random(), is_power_loss=True)
                disk.files, disk.state = files, replace(state, is_restored=True)

        self._call_at_end(seconds, restore_copy)

    def inject_graceful_exit(self, seconds):
        machine = self._choose_machine()
        self.stop_gracefully(machine, lambda: self.restart_machine(machine, seconds, is_power_loss=False))

    def inject_departure(self, seconds):
        """Send SIGTERM, and a SIGKILL at the end of the notice. Other faults may keep the copies from moving."""
        cluster = self._cluster

        def end_process(machine, process):
            if machine.process is process:
                self.restart_machine(machine, seconds * self._random.random(), is_power_loss=False)

        for machine in self._choose_machines():
            if (process := machine.process) and process.epoch is not None and not process.is_leaving:
                self._call_at_end(2 * seconds, end_process, machine, process)
                Departure(cluster, machine, partial(end_process, machine, process))

    def inject_move(self, seconds):
        """Restart a machine, with its address and its disk, in a free slot of another stage if there is one."""
        cluster, machine, stage = self._cluster, self._choose_machine(), self._choose_machine().stage

        def restart_machine():
            self.restart_machine(machine, 0.2 * seconds, is_power_loss=False)
            if len(cluster.get_machines(machine.stage)) > 1 and (slots := self._list_free_slots(stage)):
                machine.stage, machine.slot = stage, min(slots)

        self.stop_gracefully(machine, restart_machine)

    def inject_join(self, seconds):
        for stage in range(self._cluster.plan.stage_count):
            for slot in self._list_free_slots(stage):
                self.start_spare(stage, slot)

    def inject_replacement(self, seconds):
        """Start a spare in the slot of a replica that is still running. That one is later removed, or else evicted."""
        machine = self._choose_machine()
        spare = self.start_spare(machine.stage, machine.slot)

        def end_overlap():
            spare.has_taken_slot = True
            self._remove_machine(machine)

        self._call_at_end(seconds, end_overlap)

    def inject_machine_loss(self, seconds):
        self._remove_machine(self._choose_machine())

    def _remove_machine(self, machine):
        """Remove a replica for good, if its stage has another and enough hosts remain."""
        cluster = self._cluster
        if machine not in cluster.machines:
            return
        others = [other for other in cluster.machines if other is not machine]
        is_spare = len({other.disk.host for other in others}) >= cluster.plan.durable_copies
        if is_spare and any(o.stage == machine.stage for o in others) and self._reserve_damage(machine.disk.files):
            cluster.stop_process(machine, is_power_loss=self._random.random() < 0.5)
            cluster.machines.remove(machine)
            machine.disk.files.clear()

    def inject_corrupt_file(self, seconds):
        files = self._choose_machine().disk.files
        if self._reserve_damage(files):
            for key, data in files.items():
                files[key] = data[:-1] + bytes([data[-1] ^ self._random.randint(1, 255)])

    def inject_unreadable_snapshot(self, seconds):
        if process := self._choose_machine().process:
            process.files.snapshots.clear()

    def inject_full_disk(self, seconds):
        disk = self._choose_machine().disk
        disk.is_full = True
        self._call_at_end(seconds, setattr, disk, "is_full", False)

    def inject_slow_disk(self, seconds):
        self._choose_machine().disk_slow_until = self._scheduler.now + seconds
        self._call_at_end(seconds, lambda: None)

    def inject_slow_replica(self, seconds):
        machine = self._choose_machine()
        machine.slowdown, machine.is_contended = 10, self._random.random() < 0.7
        self._call_at_end(seconds, setattr, machine, "slowdown", 1)

    def inject_slow_stage(self, seconds):
        slowdown, is_contended = self._random.choice([2.5, 4, 10]), self._random.random() < 0.7
        for machine in self._cluster.get_machines(self._choose_machine().stage):
            machine.slowdown, machine.is_contended = slowdown, is_contended
            self._call_at_end(seconds, setattr, machine, "slowdown", 1)

    def inject_store_outage(self, seconds):
        inside = {machine.address for machine in self._choose_machines()}
        is_total, share = self._random.random() < 0.5, self._random.choice([0.3, 1])

        def is_out(address):
            return (is_total or address in inside) and self._random.random() < share

        self._add_temporarily(self._cluster.store.outages, is_out, seconds)

    def inject_slow_store(self, seconds):
        self._add_temporarily(self._cluster.store.extra_latencies, 0.5 * self._random.random(), seconds)

    def count_disruptions(self):
        """Faults that break links at random, or crash a process repeatedly, count several times."""
        repeated = ("link_faults", "message_type_faults", "crash_loop")
        return self.counts.total() + 5 * sum(self.counts[name] for name in repeated)

    def block_links(self, is_blocked, seconds):
        self._cluster.network.add_partition(is_blocked)
        self._call_at_end(seconds, self._cluster.network.remove_partition, is_blocked)

    def cut_off_machines(self, machines, seconds):
        """They reach only each other."""
        inside = {machine.address for machine in machines}
        self.block_links(lambda sender, receiver: (sender in inside) != (receiver in inside), seconds)
        self._add_temporarily(self._cluster.store.outages, inside.__contains__, seconds)

    def start_spare(self, stage, slot):
        name = f"spare{len(self._cluster.disks)}"
        self._cluster.start_process(machine := self._cluster.add_machine(stage, slot, name, name))
        return machine

    def stop_gracefully(self, machine, on_ready):
        process, deadline = machine.process, self._scheduler.now + 2 * self._cluster.plan.failure_timeout_seconds

        def poll_exit():
            if machine.process is not process:
                return
            if process.prepare_exit() or self._scheduler.now > deadline:
                on_ready()
            else:
                self._call_at_end(0.05, poll_exit)

        if process:
            poll_exit()

    def restart_machine(self, machine, seconds, *, is_power_loss):
        self._cluster.stop_process(machine, is_power_loss=is_power_loss)
        if self._random.random() < 0.15:
            machine.address += "'"
        self._call_at_end(seconds, self._cluster.start_process, machine)

    def _list_free_slots(self, stage):
        slots = {machine.slot for machine in self._cluster.get_machines(stage)}
        return [slot for slot in range(self._cluster.plan.replica_count) if slot not in slots]

    def _choose_machine(self):
        machine = self._random.choice(self._cluster.machines)
        return (self._random.random() < 0.4 and self._cluster.get_leader(machine.stage)) or machine

    def _choose_machines(self):
        """Return one machine, its stage, its host, a random group or every machine."""
        machines, chosen, draw = self._cluster.machines, self._choose_machine(), self._random.random()
        if draw < 0.55:
            return [chosen]
        if draw < 0.75:
            return [machine for machine in machines if machine.stage == chosen.stage]
        if draw < 0.85:
            return [machine for machine in machines if machine.disk.host == chosen.disk.host]
        return [machine for machine in machines if draw > 0.95 or self._random.random() < 0.4]

    def _reserve_damage(self, keys):
        """Return whether one more copy of these files can be destroyed while each needed version keeps a copy."""
        cluster = self._cluster
        exported_cut = cluster.checkpoints[-1].cut if cluster.checkpoints else 0
        for stage, commit_id in keys:
            commit_record = cluster.commit_records[stage]
            is_pinned = any(pin.id == commit_id and pin.state.pinned_cut > exported_cut for pin in commit_record.pins)
            is_needed = is_pinned or not commit_record.commit or commit_id >= commit_record.commit.id
            if is_needed and self._damage_counts[stage, commit_id] + 1 >= cluster.plan.durable_copies:
                return False
        self._damage_counts.update(list(keys))
        return True

    def _add_temporarily(self, collection, item, seconds):
        collection.append(item)
        self._call_at_end(seconds, collection.remove, item)

    def _call_at_end(self, seconds, function, *arguments):
        self.ends_at = max(self.ends_at, self._scheduler.now + seconds)
        self._scheduler.call_later(seconds, function, *arguments)


FAULT_NAMES = [
    name.removeprefix("inject_")
    for name in vars(Faults)
    if name.startswith("inject_") and name != "inject_random_fault"
]
LONG_FAULT_NAMES = ["stage_cutoff", "partition", "pause", "held_lock", "late_pass", "crash", "store_outage"]
