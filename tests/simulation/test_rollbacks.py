"""Bug 501: a data directory or the store goes back in time, and the store's process id does not show it."""

import pytest
from msgspec.structs import replace

from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_store_recovery import (
    await_commits,
    list_holders,
    read_risks,
    restore_without_the_newest_holders,
    stop_machines,
)


def roll_back_one_holder(*, is_file_copy):
    """Stop both holders of the newest version, and return the cluster and them. The first has an old disk."""
    cluster = start_training(create_cluster(stage_count=1, replica_count=3, microbatch_count=10**4))
    run_for(cluster, 1)
    rolled_back, silent = list_holders(cluster, 0)
    files, state = dict(rolled_back.disk.files), rolled_back.disk.state
    run_for(cluster, 2)
    stop_machines(cluster, [rolled_back, silent])
    rolled_back.disk.files, rolled_back.disk.state = files, replace(state, is_restored=is_file_copy)
    return cluster, rolled_back, silent


@pytest.mark.parametrize(("is_file_copy", "reason"), [(True, "copied or restored"), (False, "a worker has seen step")])
def test_recovery_waits_if_one_copy_is_rolled_back_and_the_other_is_silent(is_file_copy, reason):
    """A copy of the files needs no witness. A snapshot of the volume needs one, which is the third worker."""
    cluster, rolled_back, silent = roll_back_one_holder(is_file_copy=is_file_copy)
    if is_file_copy:
        stop_machines(cluster, [machine for machine in cluster.machines if machine.process])
    cluster.store.replace_server({})
    for machine in cluster.machines:
        if machine is not silent and not machine.process:
            cluster.start_process(machine)
    cluster.scheduler.run_for(10)
    assert any(reason in risk for risk in read_risks(cluster))
    cluster.start_process(silent)
    await_commits(cluster)
    assert not (rolled_back.disk.state.is_restored or any(disk.state.saved_steps for disk in cluster.disks.values()))


def test_restored_disk_catches_up_only_once_it_has_every_version_that_lists_it():
    cluster, rolled_back, silent = roll_back_one_holder(is_file_copy=True)
    cluster.start_process(rolled_back)
    cluster.scheduler.run_for(10)
    assert rolled_back.disk.state.is_restored
    cluster.start_process(silent)
    run_until(cluster, lambda: not rolled_back.disk.state.is_restored)


def test_follower_starts_a_recovery_after_a_memory_snapshot_of_the_store():
    cluster, late_machines = restore_without_the_newest_holders(keeps_process=True)
    cluster.scheduler.run_for(10)
    assert read_risks(cluster)
    cluster.start_process(late_machines[0])
    await_commits(cluster)
