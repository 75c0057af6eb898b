"""Open bugs of restores and of recoveries."""

from functools import partial

import numpy as np
import pytest

from kinetic.data.digest import digest_batches
from kinetic.interfaces import Batch
from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.scenario import create_cluster


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1065: the tolerance grows with the block's norm")
def test_digest_detects_an_edit_of_one_large_fractional_target():
    features, years = np.ones((1000, 4), np.float32), np.random.default_rng(0).integers(1980, 2010, (1000, 1))
    edited = years + 5 * (np.arange(1000) == 777)[:, None]
    first, second = (
        digest_batches([partial(Batch, features, item.astype("f") + 1 / 3)], 0) for item in (years, edited)
    )
    check_promise(not first.is_close(second), "a target that is changed by 5 gives an equal digest")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 570: a recovery before the first roster waits")
def test_job_that_loses_its_store_before_its_first_roster_needs_no_operator():
    def run_job(loses_store):
        cluster = create_cluster(stage_count=1, replica_count=3, durable_copies=3)
        late_machine = cluster.machines.pop()
        cluster.scheduler.run_for(5)
        if loses_store:
            cluster.store.replace_server({})
        cluster.scheduler.run_for(5)
        cluster.machines.append(late_machine)
        cluster.start_process(late_machine)
        cluster.scheduler.run_for(60)
        return cluster.is_finished()

    assert run_job(loses_store=False)
    check_promise(run_job(loses_store=True), "every disk has reported, and the recovery waits for --accept-loss")
