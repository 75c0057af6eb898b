"""Bounds the number of `workers/*` records of a cluster, to which every new data directory adds one."""

import msgspec

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import COMMIT_RECORD_PREFIX, WORKER_PREFIX, CommitRecord
from kinetic.storage.store import Store
from kinetic.worker.slots import read_holders

_UNUSED_RECORD_COUNT_MIN = 16


def prune_worker_records(store: Store, plan: Plan) -> None:
    """Delete the oldest records that no slot or commit record names, down to as many as the job has slots.

    A worker that is still running, such as a spare, writes its record again.
    """
    retained_count = max(_UNUSED_RECORD_COUNT_MIN, plan.stage_count * plan.replica_count)
    records = store.list_records(WORKER_PREFIX)
    if len(records) <= retained_count:
        return
    used_ids = {holder.worker_id for holder in read_holders(store).values()}
    for record in store.list_records(COMMIT_RECORD_PREFIX).values():
        commit_record = msgspec.msgpack.decode(record.value, type=CommitRecord)
        used_ids.update(member.worker_id for member in commit_record.get_members())
        used_ids.update(worker_id for version in commit_record.list_versions() for worker_id in version.locations)
    unused = sorted(
        (record.revision, key) for key, record in records.items() if key.removeprefix(WORKER_PREFIX) not in used_ids
    )
    for revision, key in unused[:-retained_count]:
        store.delete_record(key, revision)
