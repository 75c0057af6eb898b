"""Open bugs of lag detection, handovers and standbys. All times are simulated."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kinetic.interfaces import ModelProfile
from kinetic.protocol.records import Member
from kinetic.worker import worker
from kinetic.worker.slots import Slot
from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.progress import run_for
from tests.simulation.scenario import DEFAULT_PLAN, create_cluster

LIMITS = {"microbatch_count": 10**6, "max_unsaved_steps": 10**6, "max_staleness_steps": 200}


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 580: step times are compared across machines' clocks")
def test_earlier_stage_outruns_a_slow_stage_despite_unequal_clock_rates():
    def measure_lead_steps(clock_rates):
        cluster = create_cluster(replica_count=1, **LIMITS)
        for machine, clock_rate in zip(cluster.machines, clock_rates, strict=True):
            machine.clock_rate = clock_rate
        cluster.machines[1].slowdown = 2.5
        run_for(cluster, 20)
        return cluster.checkers.window.get_lead_steps(0, 1)

    assert measure_lead_steps((1, 1, 1)) >= 100
    lead_steps = measure_lead_steps((1.25, 0.84, 1))
    check_promise(lead_steps >= 100, f"stage 0 leads by {lead_steps} steps with max_staleness_steps=200")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bugs 581 and 582: a new stage lags only after two passes")
def test_earlier_stage_outruns_the_first_passes_of_a_stage_that_is_slow_from_its_start():
    cluster = create_cluster(stage_count=2, replica_count=1, **LIMITS)
    cluster.machines[1].slowdown = 100  # a pass takes 2 s
    cluster.scheduler.run_for(4)
    count = cluster.checkers.forward_counts[0]
    check_promise(count >= 30, f"stage 0 has run {count} batches in the time of about 90")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1067: a worker with --stage keeps no standby")
def test_worker_with_a_fixed_stage_keeps_a_standby_of_another_stage():
    def plan_standbys(stage):
        job = SimpleNamespace(
            plan=replace(DEFAULT_PLAN, stage_count=8, replica_count=1, has_standbys=True),
            model_profile=ModelProfile(state_bytes=1000),
            config=SimpleNamespace(model=SimpleNamespace(factory=None)),
        )
        process = SimpleNamespace(
            _job=job,
            _slot=Slot(0, 0),
            _spec=SimpleNamespace(stage=stage, standby_bytes=1 << 30),
            _slot_finder=SimpleNamespace(zone_stages=range(0), standby_rank=None),
        )
        return worker.Worker._plan_standbys(process, None, Member("id", "127.0.0.1:1", "host", 0))[0]

    assert plan_standbys(None).standby_count
    check_promise(plan_standbys(0).standby_count, "standby_count is 0")
