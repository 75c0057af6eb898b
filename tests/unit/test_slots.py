"""Which slots a spare takes, on a simulated clock."""

from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from kinetic.errors import StoreUnavailableError
from kinetic.protocol.records import (
    STANDBY_SLOT,
    WORKER_PREFIX,
    Commit,
    CommitId,
    CommitRecord,
    Member,
    ProcessLoad,
    ReplicaReport,
    StageState,
    WorkerRecord,
    get_commit_record_key,
)
from kinetic.storage.embedded_store import open_embedded_store
from kinetic.worker import slots
from kinetic.worker.slots import Slot, SlotFinder
from tests.simulation.scenario import DEFAULT_PLAN

PLAN = replace(DEFAULT_PLAN, stage_count=2, replica_count=2, durable_copies=3)


class SlotTable:
    """A job with every slot held, in the failure domains a, b, c and c. The commit records list `members`."""

    def __init__(self, directory):
        self.store, self.now, self.busy_addresses, self.members = open_embedded_store(directory), 0.0, set(), {}
        self.spare, self.failed_disks = SlotFinder(self.store, PLAN, "spare", None), [(), ()]
        for index, host in enumerate("abcc"):
            slot = Slot(*divmod(index, 2))
            member = self.members[slot] = Member(f"worker{index}", f"address{index}", host, slot.number)
            self.write_record(slot.key, member.worker_id.encode())
            record = WorkerRecord(member, slot.stage, 0, "")
            self.write_record(WORKER_PREFIX + member.worker_id, msgspec.msgpack.encode(record))

    def write_record(self, key, value):
        assert self.store.swap_record(key, self.store.get_records([key]).get(key, (None, 0))[1], value)

    async def probe_process(self, address, timeout_seconds):
        return "busy" if address in self.busy_addresses else None

    def write_heartbeats(self, stages, step=0):
        for stage in stages:
            if members := [member for slot, member in self.members.items() if slot.stage == stage]:
                reports = tuple(ReplicaReport(member, None, *[0] * 9, {}, ProcessLoad()) for member in members)
                record = CommitRecord(1, members[0], replicas=reports, step=step, failed_disks=self.failed_disks[stage])
                self.write_record(get_commit_record_key(stage), msgspec.msgpack.encode(record))

    def poll_slots(self, timeout_count, host="a", heartbeat_period=1):
        """Return the slot that the spare takes within `timeout_count` failure timeouts."""
        for index in range(timeout_count):
            self.now += PLAN.failure_timeout_seconds
            self.write_heartbeats(stage for stage in range(2) if not (index and (index + stage) % heartbeat_period))
            if slot := self.spare.claim_slot(host):
                return slot
        return None

    def poll_moves(self, timeout_count, slot):
        """Return whether the spare, which holds `slot`, leaves it within `timeout_count` failure timeouts."""
        for _ in range(timeout_count):
            self.now += PLAN.failure_timeout_seconds
            self.write_heartbeats(range(2))
            if self.spare.is_move_check_due and self.spare.watch_job(slot):
                return True
        return False


@pytest.fixture
def table(tmp_path, monkeypatch):
    table = SlotTable(tmp_path)
    monkeypatch.setattr(slots, "time", SimpleNamespace(monotonic=lambda: table.now))
    monkeypatch.setattr(slots, "probe_process", table.probe_process)
    return table


def test_holder_whose_build_holds_the_interpreter_lock_keeps_its_slot_until_it_is_silent(table):
    table.busy_addresses.add(table.members.pop(Slot(1, 1)).address)
    assert table.poll_slots(20) is None
    table.busy_addresses.clear()
    assert table.poll_slots(2) is None
    assert table.poll_slots(7) == Slot(1, 1)


def test_restart_of_the_holder_restarts_the_timeout(table):
    holder = SlotFinder(table.store, PLAN, table.members.pop(Slot(1, 1)).worker_id, None)
    assert table.poll_slots(7) is None
    assert holder.claim_slot("c") == Slot(1, 1)
    assert table.poll_slots(7) is None


def test_outage_of_the_store_does_not_count_against_a_holder(table):
    del table.members[Slot(1, 1)]
    assert table.poll_slots(1) is None
    with (
        mock.patch.object(table.store, "list_records", side_effect=StoreUnavailableError),
        pytest.raises(StoreUnavailableError),
    ):
        table.poll_slots(1)
    table.now += 60
    assert table.poll_slots(2) is None


def test_slot_whose_holder_serves_another_slot_is_refilled(table):
    del table.members[Slot(1, 1)]
    table.write_record(Slot(1, 1).key, b"worker0")
    assert table.poll_slots(9) == Slot(1, 1)


def test_standby_that_serves_a_stage_does_not_keep_the_slot_of_its_dead_worker(table):
    table.members[Slot(1, 1)] = replace(table.members[Slot(0, 1)], slot=STANDBY_SLOT)
    assert table.poll_slots(12) == Slot(1, 1)


def test_spare_replaces_a_live_worker_only_if_the_job_needs_its_failure_domain(table):
    assert table.poll_slots(12, "d") is None
    for slot in (Slot(1, 0), Slot(1, 1)):
        table.members[slot] = replace(table.members[slot], host="a")
    assert table.poll_slots(12, "b") is None
    assert table.members[table.poll_slots(9, "c")].host == "a"


def test_dead_follower_is_replaced_while_long_passes_delay_the_heartbeats(table):
    del table.members[Slot(1, 1)]
    table.busy_addresses |= {member.address for member in table.members.values()}
    assert table.poll_slots(12, heartbeat_period=3) == Slot(1, 1)


def test_missing_failure_domain_is_added_while_long_passes_delay_the_heartbeats(table):
    for slot in (Slot(1, 0), Slot(1, 1)):
        table.members[slot] = replace(table.members[slot], host="a")
    table.busy_addresses |= {member.address for member in table.members.values()}
    assert table.members[table.poll_slots(12, "c", heartbeat_period=3)].host == "a"


def test_dead_stage_is_refilled_before_a_missing_failure_domain(table):
    for slot in table.members:
        table.members[slot] = replace(table.members[slot], host="a")
    table.poll_slots(1)
    del table.members[Slot(0, 0)], table.members[Slot(0, 1)]
    table.spare = SlotFinder(table.store, PLAN, "spare", None)
    assert table.poll_slots(12, "c") == Slot(0, 0)


def test_machine_keeps_its_slot_only_during_its_first_attempt_to_start(table):
    holder = SlotFinder(table.store, PLAN, table.members.pop(Slot(1, 1)).worker_id, None)
    assert holder.announce_start() == Slot(1, 1) and holder.is_holder(Slot(1, 1))
    for _ in range(3):
        assert table.poll_slots(6) is None
        holder.renew_slot(Slot(1, 1))
    assert table.poll_slots(6) is None
    assert holder.announce_start() is None
    assert table.poll_slots(3) == Slot(1, 1)


def test_start_that_a_stop_interrupted_does_not_count_as_failed_after_the_resume(table):
    holder = SlotFinder(table.store, PLAN, table.members[Slot(1, 1)].worker_id, None)
    assert holder.announce_start("first") == holder.announce_start("second") == Slot(1, 1)
    assert holder.is_holder(Slot(1, 1)) and holder.announce_start("second") is None


def test_worker_keeps_its_slot_after_a_refused_start(table):
    holder = SlotFinder(table.store, PLAN, table.members[Slot(1, 1)].worker_id, None)
    holder.announce_start()
    assert table.poll_slots(12) is None
    assert holder.claim_slot("c") == holder.announce_start() == Slot(1, 1)


def test_spare_replaces_a_worker_whose_disk_no_stage_can_write_to(table):
    table.failed_disks = [("worker1",), ()]  # only the first stage's leader is cut off from it
    assert table.poll_slots(12, "d") is None
    table.failed_disks = [("worker1",)] * 2
    assert table.poll_slots(12, "a") is None
    assert table.poll_slots(9, "d") == Slot(0, 1)


def test_spare_in_the_same_failure_domain_replaces_its_only_failed_disk(table):
    table.failed_disks = [("worker1",)] * 2
    assert table.poll_slots(9, "b") == Slot(0, 1)


def create_partial_table(table, directory, dead_slots):
    """Make the job a running one in which only `dead_slots` and slot 0 of stage 0 were ever held."""
    table.store = open_embedded_store(directory)
    table.spare = SlotFinder(table.store, PLAN, "spare", None)
    for slot in (Slot(0, 0), *dead_slots):
        table.write_record(slot.key, table.members[slot].worker_id.encode())
    record = CommitRecord(1, table.members[Slot(1, 0)], step=5)
    table.write_record(get_commit_record_key(1), msgspec.msgpack.encode(record))
    table.members = {Slot(0, 0): table.members[Slot(0, 0)]}


@pytest.mark.parametrize("repetition", range(10))  # the choice among free slots is random
def test_replacement_takes_the_free_slot_of_a_dead_stage(table, tmp_path, repetition):
    create_partial_table(table, tmp_path / "partial", [Slot(1, 0)])
    assert table.poll_slots(2) == Slot(1, 1)


def test_replacement_prefers_a_dead_stage_to_a_free_slot_of_a_live_stage(table, tmp_path):
    create_partial_table(table, tmp_path / "partial", [Slot(1, 0), Slot(1, 1)])
    assert table.poll_slots(12) == Slot(1, 0)


def test_new_worker_takes_a_free_slot_if_the_silent_stage_is_only_busy(table, tmp_path):
    table.busy_addresses.add(table.members[Slot(1, 0)].address)
    create_partial_table(table, tmp_path / "partial", [Slot(1, 0), Slot(1, 1)])
    assert table.poll_slots(2) == Slot(0, 1)


def test_replacement_that_starts_first_waits_for_the_other_machines(table, tmp_path):
    create_partial_table(table, tmp_path / "partial", [Slot(1, 0)])
    record = CommitRecord(1, table.members[Slot(0, 0)], step=5)
    table.write_record(get_commit_record_key(0), msgspec.msgpack.encode(record))
    assert [table.spare.claim_slot("spare") for _ in range(3)] == [None] * 3
    assert table.poll_slots(2) == Slot(1, 1)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("has_other_stage_returned", [False, True])
def test_replacement_that_chose_among_silent_stages_leaves_only_for_one_that_stays_silent(
    table, tmp_path, has_other_stage_returned, is_restarted
):
    members = dict(table.members)
    create_partial_table(table, tmp_path / "partial", [Slot(1, 0)])
    record = CommitRecord(1, table.members.pop(Slot(0, 0)), step=5)
    table.write_record(get_commit_record_key(0), msgspec.msgpack.encode(record))
    slot = table.poll_slots(10)
    if is_restarted:
        table.spare = SlotFinder(table.store, PLAN, "spare", None)
        assert table.spare.claim_slot("d") == slot
    table.members[slot] = Member("spare", "address", "d", slot.number)
    assert not table.poll_moves(30, slot)
    for stage in range(2) if has_other_stage_returned else [slot.stage]:
        table.members[Slot(stage, 0)] = members[Slot(stage, 0)]
    assert table.poll_moves(30, slot) != has_other_stage_returned
    assert table.spare.claim_slot("d") == Slot(slot.stage if has_other_stage_returned else 1 - slot.stage, 1)


def test_one_worker_moves_to_a_dead_stage_but_only_after_a_spare_would_have(table):
    table.write_heartbeats(range(2))
    del table.members[Slot(1, 0)], table.members[Slot(1, 1)]
    finders = {slot: SlotFinder(table.store, PLAN, member.worker_id, None) for slot, member in table.members.items()}
    moves = []
    for index in range(40):
        table.now += PLAN.failure_timeout_seconds
        table.write_heartbeats(range(2))
        for slot, finder in list(finders.items()):
            if not index:
                assert finder.claim_slot("a") == slot
            elif finder.is_move_check_due and finder.watch_job(slot):
                moves.append((index, finders.pop(slot).claim_slot("a")))
                table.members[moves[-1][1]] = replace(table.members.pop(slot), slot=0)
    assert [slot for _, slot in moves] == [Slot(1, 0)] and moves[0][0] > 9


def test_replacement_prefers_a_dead_stage_to_the_dead_first_slot_of_a_live_stage(table):
    table.write_heartbeats(range(2))
    del table.members[Slot(0, 0)], table.members[Slot(1, 0)], table.members[Slot(1, 1)]
    assert table.poll_slots(12) == Slot(1, 0)


def test_spare_takes_a_released_slot_at_once(table):
    assert table.poll_slots(2) is None
    holder = SlotFinder(table.store, PLAN, table.members[Slot(1, 0)].worker_id, None)
    holder.announce_exit(is_released=False)
    assert table.poll_slots(1) is None
    holder.announce_exit(is_released=True)
    holder.announce_exit(is_released=False)  # The supervisor's write may come last.
    assert table.poll_slots(1) == Slot(1, 0)


def test_workers_get_their_released_slots_back_although_a_spare_starts_first(table):
    table.write_heartbeats(range(2), step=5)
    finders = {slot: SlotFinder(table.store, PLAN, member.worker_id, None) for slot, member in table.members.items()}
    for finder in finders.values():
        finder.announce_exit(is_released=True)
    table.members = {}
    assert table.poll_slots(6) is None
    assert all(finder.claim_slot("a") == slot for slot, finder in finders.items())


def create_three_stage_table(table, directory):
    """Stages 0 and 1 have both slots held, and stage 2 has a free one. Return the commit records by stage."""
    table.store, records = open_embedded_store(directory), {}
    table.spare = SlotFinder(table.store, replace(PLAN, stage_count=3), "spare", None)
    for index in range(5):
        slot = Slot(*divmod(index, 2))
        member = Member(f"worker{index}", f"address{index}", f"host{index}", slot.number)
        table.write_record(slot.key, member.worker_id.encode())
        commit = Commit(CommitId(1, 1), "", (member.worker_id,), StageState(step=5))
        record = records.setdefault(slot.stage, CommitRecord(1, member, commit, step=5))
        table.write_record(get_commit_record_key(slot.stage), msgspec.msgpack.encode(record))
    return records


@pytest.mark.parametrize(("live_stages", "repair_index"), [([2], None), ([1, 2], 1), ([1, 2], 6), ([2], 6)], ids=str)
def test_replacement_takes_a_dead_stage_despite_another_dead_stage_or_a_repair(
    table, tmp_path, live_stages, repair_index
):
    records, slot = create_three_stage_table(table, tmp_path / "partial"), None
    for index in range(12):
        table.now += PLAN.failure_timeout_seconds
        for stage in live_stages:
            table.write_record(get_commit_record_key(stage), msgspec.msgpack.encode(records[stage]))
        if index == repair_index:
            repaired = records[0].replace_version(replace(records[0].commit, locations=("worker4",)))
            table.write_record(get_commit_record_key(0), msgspec.msgpack.encode(repaired))
        slot = slot or table.spare.claim_slot("spare")
    assert slot == Slot(0, 0)


def test_worker_moves_to_a_stage_whose_last_leader_was_a_standby(table):
    """That stage's record lists the standby forever, which must not hide the heartbeats of its host's own stage."""
    own_members = {slot: member for slot, member in table.members.items() if slot.stage == 0}
    table.members = own_members | {Slot(1, 3): replace(own_members[Slot(0, 1)], slot=STANDBY_SLOT)}
    table.write_heartbeats(range(2), step=5)
    table.members, table.spare = own_members, SlotFinder(table.store, PLAN, "worker1", None)
    assert table.spare.claim_slot("b") == Slot(0, 1)
    assert table.poll_moves(40, Slot(0, 1))
    assert table.spare.claim_slot("b") == Slot(1, 0)


@pytest.mark.parametrize(("has_empty_stage", "expected"), [(True, Slot(0, 0)), (False, None)])
def test_pinned_spare_replaces_a_holder_that_another_stage_needs(table, has_empty_stage, expected):
    table.spare = SlotFinder(table.store, PLAN, "spare", 0)
    table.members[Slot(0, 1)] = replace(table.members[Slot(0, 1)], is_pinned=True)
    if has_empty_stage:
        del table.members[Slot(1, 0)], table.members[Slot(1, 1)]
    assert table.poll_slots(8) is None
    assert table.poll_slots(8) == expected
