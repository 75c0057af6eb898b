"""Shows why a start with missing disks waits: the same reports also follow a rollback that hides saved steps."""

import pytest

from kinetic.protocol.recovery import selection
from kinetic.protocol.zones import Spread
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for
from tests.simulation.rollbacks import restore_memory_snapshot
from tests.simulation.test_rollbacks import start_machines, start_stage
from tests.simulation.test_store_recovery import await_commits, ignore_volume_snapshots, list_holders, stop_machines

SHAPES = [(2, 2), (4, 2), (3, 3), (5, 3)]  # machines and `durable_copies`


def start_with_one_rolled_back_holder(replica_count, copy_count, *, has_memory):
    """Return the cluster and the other holders, which are late. To the rest, this looks like a power failure."""
    cluster = start_stage(replica_count, durable_copies=copy_count)
    restored, *late_machines = holders = list_holders(cluster, 0)
    stop_machines(cluster, [machine for machine in cluster.machines if machine not in holders])
    records, files, state = dict(cluster.store.records), dict(restored.disk.files), restored.disk.state
    run_for(cluster, 2)
    stop_machines(cluster, holders)
    restored.disk.files, restored.disk.state = files, state
    if has_memory:  # The store looks like one that has never restarted.
        restore_memory_snapshot(cluster, records)
    else:
        cluster.store.replace_server(records)
    return cluster, late_machines


def start_all_but(cluster, late_machines):
    start_machines(cluster, [machine for machine in cluster.machines if machine not in late_machines])
    for machine in late_machines:
        Faults(cluster).start_spare(0, machine.slot)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("has_memory", [False, True])
def test_waiting_for_the_other_holders_keeps_every_saved_step(shape, has_memory):
    cluster, late_machines = start_with_one_rolled_back_holder(*shape, has_memory=has_memory)
    start_all_but(cluster, late_machines)
    cluster.scheduler.run_for(20)
    assert all(process.epoch is None for process in cluster.get_processes())
    start_machines(cluster, late_machines)
    await_commits(cluster)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("has_memory", [False, True])
def test_continuing_with_one_holder_loses_saved_steps(monkeypatch, shape, has_memory):
    ignore_volume_snapshots(monkeypatch)
    if shape[0] == shape[1]:  # The roster's quorum is 1, so it alone would make the recovery wait.
        monkeypatch.setattr(selection, "compute_quorum_spread", lambda *_: Spread(shape[1]))
    cluster, late_machines = start_with_one_rolled_back_holder(*shape, has_memory=has_memory)
    start_all_but(cluster, late_machines)
    with pytest.raises(Violation, match="rolled back saved step"):
        cluster.scheduler.run_for(20)


@pytest.mark.parametrize("seed", range(3))
def test_sole_follower_that_is_paused_periodically_replaces_a_dead_leader(seed):
    """Each pause is shorter than a gap, which only a simulated clock can guarantee."""
    cluster = start_stage(2, seed, durable_copies=2)
    term, timeout_seconds = cluster.commit_records[0].term, cluster.plan.failure_timeout_seconds
    follower = cluster.find_machine(0, is_leader=False)
    stop_machines(cluster, [cluster.get_leader(0)])
    for _ in range(5):
        follower.process.pause_for(3 * timeout_seconds)
        cluster.scheduler.run_for(8 * timeout_seconds)
    assert cluster.commit_records[0].term > term
