"""Whether a spare takes the slot of a sole replica that reaches the store but no other worker."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from kinetic.protocol.records import Commit, CommitId, CommitRecord, Member, StageState, get_commit_record_key
from kinetic.storage.embedded_store import open_embedded_store
from kinetic.worker import slots
from kinetic.worker.slots import Slot, SlotFinder
from tests.simulation.scenario import DEFAULT_PLAN

PLAN = replace(DEFAULT_PLAN, stage_count=2, replica_count=1, durable_copies=2)


@pytest.mark.parametrize(
    ("reachable_addresses", "pause_reason", "locations", "expected"),
    [
        ("a", "cannot save", "ab", Slot(1, 0)),
        ("ab", "cannot save", "ab", None),
        ("", "cannot save", "ab", None),
        ("a", None, "ab", None),
        ("a", "cannot save", "b", None),
    ],
    ids=["isolated leader", "reachable leader", "isolated spare", "healthy stage", "only copy"],
)
def test_spare_replaces_only_an_isolated_leader(
    tmp_path, monkeypatch, reachable_addresses, pause_reason, locations, expected
):
    async def probe_process(address, timeout_seconds):
        return "responsive" if address in reachable_addresses else None

    store, now, slot = open_embedded_store(tmp_path), 0.0, None
    monkeypatch.setattr(slots, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(slots, "probe_process", probe_process)
    spare, commit = SlotFinder(store, PLAN, "spare", None), Commit(CommitId(1, 1), "", tuple(locations), StageState())
    for stage, name in enumerate("ab"):
        store.swap_record(Slot(stage, 0).key, 0, name.encode())
    while not slot and now < 10 * PLAN.failure_timeout_seconds:
        now += PLAN.failure_timeout_seconds
        for stage, name in enumerate("ab"):
            key = get_commit_record_key(stage)
            record = CommitRecord(1, Member(name, name, name, 0), commit, pause_reason=pause_reason)
            store.swap_record(key, store.get_records([key]).get(key, (None, 0))[1], msgspec.msgpack.encode(record))
        slot = spare.claim_slot("c")
    assert slot == expected
