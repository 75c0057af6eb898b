"""Open bugs of restores and of recoveries."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap
from torch import nn

from kinetic.data.digest import digest_batches
from kinetic.interfaces import Batch
from kinetic.job.restore import read_restored_stage
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.records import StageState
from tests.known_bugs.support import PromiseError, check_promise
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, create_model, select_parameters
from tests.simulation.scenario import DEFAULT_PLAN, create_cluster


def build_layers():
    return nn.Sequential(nn.Linear(FEATURE_COUNT, 6), nn.Linear(6, 6), nn.Linear(6, 6), nn.Linear(6, CLASS_COUNT))


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1062: joined stages share one ledger of feedback")
def test_restore_with_fewer_stages_replays_every_true_gradient_that_a_layer_lacks():
    tensors = Chain(build_layers, model={"stages": 4}).train_steps(range(10)).dump_states()
    states = [
        StageState(step=10, applied=encode_ids(BitMap(range(10))), fed_back=encode_ids(BitMap(range(count))))
        for count in (4, 6, 8, 0)
    ]
    manifest = SimpleNamespace(
        job=SimpleNamespace(plan=replace(DEFAULT_PLAN, stage_count=4)),
        stages=[SimpleNamespace(parameter_names=list(select_parameters(item))) for item in tensors],
    )
    checkpoint = SimpleNamespace(
        manifest=manifest, get_state=states.__getitem__, get_stage=lambda stage: (states[stage], tensors[stage])
    )
    profile = create_model(build_layers, model={"stages": 2}).profile
    job = SimpleNamespace(plan=replace(DEFAULT_PLAN, stage_count=2), model_profile=profile)
    state, _ = read_restored_stage(job, checkpoint, 0)
    dropped = decode_ids(state.fed_back) - decode_ids(states[0].fed_back)
    check_promise(not dropped, f"the first layer never gets the true gradients of batches {list(dropped)}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1065: the tolerance grows with the block's norm")
def test_digest_detects_an_edit_of_one_large_float_target():
    features, years = np.ones((1000, 4), np.float32), np.random.default_rng(0).integers(1980, 2010, (1000, 1))
    edited = years + 5 * (np.arange(1000) == 777)[:, None]
    first, second = (digest_batches([partial(Batch, features, item.astype("f"))], 0) for item in (years, edited))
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
