from types import SimpleNamespace

import msgspec
import pytest

from kinetic.errors import KineticError
from kinetic.protocol.context import Context, ignore_event
from kinetic.protocol.records import Commit, CommitId, Member, StageState, WorkerRecord
from kinetic.protocol.stage.loader import Loader
from tests.simulation.scenario import DEFAULT_PLAN
from tests.unit.test_disk_fencing import open_disk, write_version


def test_leader_with_an_empty_disk_fails_the_job_if_other_disks_keep_refusing_an_old_commit(tmp_path):
    disk, member = open_disk(tmp_path), Member("worker", "address", "host", 0)
    write_version(disk, (1, 4), (1, 3))
    commit = Commit(CommitId(1, 1), "", ("worker",), StageState())
    with pytest.raises(OSError, match="was acknowledged") as refusal:
        disk.require_newest_commit(0, commit.id)
    records = {"workers/worker": (msgspec.msgpack.encode(WorkerRecord(member, 0, 0, "")), 1)}
    host = SimpleNamespace(
        now=0.0,
        log_event=ignore_event,
        read_records=lambda _, on_result: on_result(records),
        load_version=lambda *arguments: arguments[-1](str(refusal.value)),
    )
    loader = Loader(Context(DEFAULT_PLAN, 0, member, host, ignore_event), commit, [], pytest.fail)
    for host.now in range(11):
        loader.handle_tick()
    host.now += 1
    with pytest.raises(KineticError, match="the store is older than the disks"):
        loader.handle_tick()
