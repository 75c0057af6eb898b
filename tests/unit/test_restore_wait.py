"""When a starting worker waits for disks that may hold commits which a restored store lacks."""

import asyncio
import math
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from kinetic.protocol.records import (
    WORKER_PREFIX,
    Commit,
    CommitId,
    CommitRecord,
    Member,
    StageState,
    WorkerRecord,
    get_commit_record_key,
)
from kinetic.protocol.rollback import create_restored_record
from kinetic.runtime.access import update_control
from kinetic.runtime.process import restore_wait
from kinetic.runtime.process.slots import Slot
from kinetic.runtime.storage.embedded_store import open_embedded_store
from tests.simulation.scenario import DEFAULT_PLAN

PLAN = replace(DEFAULT_PLAN, stage_count=1, replica_count=4, durable_copies=3)
COMMIT = Commit(CommitId(1, 5), "", ("a", "b", "c"), StageState(step=7))
RECORD = CommitRecord(1, Member("a", "a", "a", 0), COMMIT)
RESTORED_RECORD = replace(RECORD, term=2, restored_term=1)


class SleepCalledError(Exception):
    pass


@pytest.fixture
def is_waiting(tmp_path, monkeypatch):
    """Slot holders and spares are named by one letter each. Return whether the first poll ends in a wait."""

    def run_first_poll(record, silent, *, holders="abcd", spares="", is_starting=False, is_new=False, resumed_term=0):
        async def has_later_commit(network, disk, *_):
            return None if disk.worker_id in silent else False

        async def sleep(_):
            raise SleepCalledError

        store = open_embedded_store(tmp_path / str(len(list(tmp_path.iterdir()))))
        store.swap_record(get_commit_record_key(0), 0, msgspec.msgpack.encode(record))
        update_control(store, lambda control: replace(control, resumed_terms={0: resumed_term}))
        for number, name in enumerate(holders):
            store.swap_record(Slot(0, number).key, 0, name.encode())
        for name in holders + spares:
            worker = WorkerRecord(Member(name, name, name, 0), None if name in spares else 0, 0, "")
            store.swap_record(WORKER_PREFIX + name, 0, msgspec.msgpack.encode(worker))
        monkeypatch.setattr(restore_wait, "_has_later_commit", has_later_commit)
        monkeypatch.setattr(restore_wait, "asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": sleep}))
        started_at = math.inf if is_starting else -math.inf
        try:
            asyncio.run(restore_wait.wait_for_disk_quorum(PLAN, 0, store, None, started_at, is_new_disk=is_new))
        except SleepCalledError:
            return True
        return False

    return run_first_poll


def test_starting_machine_waits_for_any_silent_disk(is_waiting):
    assert is_waiting(RECORD, "a", is_starting=True)
    assert not is_waiting(RECORD, "", is_starting=True)
    assert not is_waiting(RECORD, "a")


@pytest.mark.xfail(strict=True, reason="bug 293: without a sign of the restore, the wait for silent disks is bounded")
def test_machine_waits_without_limit_for_disks_that_may_hold_later_commits(is_waiting):
    assert is_waiting(RECORD, "abd")


def test_used_disk_waits_for_the_free_slots_of_a_stage_without_a_commit(is_waiting):
    record = replace(RECORD, commit=None)
    assert is_waiting(record, "", holders="a", is_starting=True)
    assert not is_waiting(record, "", holders="a", is_starting=True, is_new=True)
    assert is_waiting(record, "b", holders="ab", is_starting=True, is_new=True)


def test_restored_record_needs_a_quorum_that_includes_spares_until_a_resume(is_waiting):
    assert not is_waiting(RESTORED_RECORD, "bc", spares="s")
    assert is_waiting(RESTORED_RECORD, "bcs", spares="s")
    assert not is_waiting(RESTORED_RECORD, "bcs", spares="s", resumed_term=2)


def test_former_spares_and_free_slots_alone_do_not_block_a_restored_stage(is_waiting):
    assert not is_waiting(RESTORED_RECORD, "stu", spares="stu")
    assert not is_waiting(RESTORED_RECORD, "dstu", spares="stu")
    assert not is_waiting(RESTORED_RECORD, "", holders="a")
    assert is_waiting(RESTORED_RECORD, "stu", spares="stu", is_starting=True)


def test_claimed_term_confirms_a_restore_even_if_no_commit_follows(is_waiting):
    restored_record = create_restored_record(replace(RECORD, term=4, commit=None), RECORD)
    assert is_waiting(restored_record, "abc")
    assert not is_waiting(replace(restored_record, term=restored_record.term + 1), "abc")


@pytest.mark.xfail(strict=True, reason="bug 322: a restarted worker counts a silent slot holder and a former spare")
def test_former_spare_and_dead_follower_do_not_block_a_restored_stage_with_two_copies(is_waiting, monkeypatch):
    monkeypatch.setitem(globals(), "PLAN", replace(PLAN, durable_copies=2))
    assert not is_waiting(RESTORED_RECORD, "ds", spares="s")


@pytest.mark.parametrize(("locations", "expected"), [(("a", "b", "d"), True), (COMMIT.locations, False)])
def test_heartbeat_ends_the_wait_but_a_repair_by_another_stage_does_not(is_waiting, monkeypatch, locations, expected):
    reads = iter([(RECORD, 1), (replace(RECORD, commit=replace(COMMIT, locations=locations)), 2)])
    monkeypatch.setattr(restore_wait, "_read_commit_record", lambda *_: next(reads))
    assert is_waiting(RECORD, "a", is_starting=True) == expected


@pytest.mark.parametrize("commit_number", [4, 5])
def test_restore_between_two_reads_is_no_heartbeat_and_restarts_the_wait(is_waiting, monkeypatch, commit_number):
    reads = iter([(RECORD, 9), (replace(RECORD, commit=replace(COMMIT, id=CommitId(1, commit_number))), 2)])
    monkeypatch.setattr(restore_wait, "_read_commit_record", lambda *_: next(reads))
    assert is_waiting(RECORD, "a")
