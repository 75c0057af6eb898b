"""A recovery may start from a commit record whose pins a later commit has released."""

import msgspec
import pytest

from kinetic.protocol.records import CommitRecord, get_commit_record_key
from tests.simulation.progress import run_until
from tests.simulation.runs import await_checkpoint, start_training
from tests.simulation.scenario import create_cluster


@pytest.mark.parametrize("fault_name", ["holder is not fenced", "holder has deleted the file"])
def test_recovered_pin_lists_only_fenced_disks_that_hold_its_file(fault_name):
    """A leader of the previous store can still make any other disk delete the file."""
    cluster = start_training(create_cluster(stage_count=1, replica_count=4, microbatch_count=10**5))
    cluster.request_checkpoint()
    await_checkpoint(cluster)
    pin = cluster.commit_records[0].pins[-1]
    run_until(cluster, lambda: cluster.commit_records[0].commit.id.number > pin.id.number + 2)
    first, second = (machine for machine in cluster.machines if machine.disk.worker_id in pin.locations)
    if fault_name == "holder is not fenced":
        cluster.stop_process(first, is_power_loss=False)
    else:
        del first.disk.files[0, pin.id]
    cluster.store.replace_server(cluster.store.records)
    while not cluster.commit_records[0].epoch:
        assert cluster.scheduler.now < 60
        cluster.scheduler.run_for(0.001)
    record = msgspec.msgpack.decode(cluster.store.records[get_commit_record_key(0)][0], type=CommitRecord)
    assert [item.locations for item in record.pins if item.id == pin.id] == [(second.disk.worker_id,)]
    run_until(cluster, lambda: all(len(item.locations) == 2 for item in cluster.commit_records[0].pins))
    assert pin.id in [item.id for item in cluster.commit_records[0].pins]
