import msgspec
import pytest
from msgspec.structs import replace

from kinetic.config import load_config
from kinetic.errors import KineticError
from kinetic.job.record import create_job, read_job
from kinetic.job.registration import resume_job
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
from kinetic.storage.embedded_store import open_embedded_store


def test_resume_with_fewer_replicas_names_the_disks_that_hold_the_saved_versions(tmp_path, caplog):
    store = open_embedded_store(tmp_path)
    job = create_job(load_config(None, ["model.stages=1", "cluster.replicas=6"]), [])
    job = replace(job, config=replace(job.config, cluster=replace(job.config.cluster, store="etcd://etcd:2379/job")))
    member = Member("worker", "address", "machine5", 5)
    commit_record = CommitRecord(1, member, Commit(CommitId(1, 1), "", ("worker",), StageState(step=7)))
    store.swap_record(get_commit_record_key(0), 0, msgspec.msgpack.encode(commit_record))
    store.swap_record(WORKER_PREFIX + "worker", 0, msgspec.msgpack.encode(WorkerRecord(member, 0, 0, "/data/0")))
    for _ in range(2):
        resume_job(store, job, read_job(store)[1])
    assert "was lowered" not in caplog.text
    resume_job(store, replace(job, plan=replace(job.plan, replica_count=3)), read_job(store)[1])
    assert "stage 0, step 7: /data/0 on machine5" in caplog.text
    caplog.clear()
    with pytest.raises(KineticError, match="stays stopped"):
        resume_job(store, replace(job, plan=replace(job.plan, replica_count=2)), read_job(store)[1], stop_count=-1)
    assert "/data/0 on machine5" in caplog.text
