"""Bug 501: rollbacks that leave no trace for a recovery to find."""

import pytest

from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.model import Violation
from tests.simulation.progress import run_for
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_store_recovery import list_holders, restore_without_the_newest_holders, stop_machines


def check_saved_steps(cluster):
    try:
        cluster.scheduler.run_for(10)
    except Violation as error:
        assert error.checker == "P1"
        check_promise(False, str(error))


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 501: a directory from a backup counts as complete")
def test_recovery_waits_if_one_copy_is_rolled_back_and_the_other_is_silent():
    cluster = start_training(create_cluster(stage_count=1, replica_count=3, microbatch_count=10**4))
    run_for(cluster, 1)
    rolled_back, silent = list_holders(cluster, 0)
    files = dict(rolled_back.disk.files)
    run_for(cluster, 2)
    stop_machines(cluster, [rolled_back, silent])
    rolled_back.disk.files = files
    cluster.store.replace_server({})
    cluster.start_process(rolled_back)
    check_saved_steps(cluster)


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 501: a memory snapshot keeps the process's id")
def test_job_does_not_continue_from_a_memory_snapshot_of_the_store():
    cluster, _ = restore_without_the_newest_holders(keeps_process=True)
    check_saved_steps(cluster)
