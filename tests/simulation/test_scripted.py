"""Rare cases, scripted on the simulator. All times are simulated."""

from random import Random

import pytest

from kinetic.protocol.messages import Forward
from tests.simulation.cluster import Cluster
from tests.simulation.faults import Faults
from tests.simulation.model import STASH_BYTES
from tests.simulation.scenario import LEADER_FAULT_NAMES, create_cluster, finish_job, run_until, run_with_broken_leader


def start_training(cluster):
    run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    return cluster


@pytest.mark.parametrize("seed", range(3))
def test_replay_below_the_cut_passes_a_buffer_that_is_full_of_later_batches(seed):
    cluster = start_training(create_cluster(seed, stage_count=2, buffer_bytes=2 * STASH_BYTES))
    holders = set()

    def drop_last_batch_below_cut(sender, receiver, message):
        is_forward_to_last_stage = type(message) is Forward and receiver.startswith("s1")
        if is_forward_to_last_stage and message.batch == cluster.heads[0].commit.state.cut - 1:
            holders.add(sender)
            return []
        return None

    cluster.network.filters.append(drop_last_batch_below_cut)
    cluster.request_checkpoint()
    run_until(cluster, lambda: cluster.heads[0].pins)
    cluster.scheduler.run_for(2)
    (holder,) = (machine for machine in cluster.machines if machine.address in holders)
    cluster.stop_process(holder, is_power_loss=False)
    cluster.network.filters.clear()
    finish_job(cluster)
    assert len(cluster.checkpoints) == 1


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
def test_upstream_crash_loop_does_not_grow_the_memory_of_a_blocked_stage(rule):
    cluster = create_cluster(
        rule=rule, replica_count=1, microbatch_count=400, batches_per_step=8, buffer_bytes=40 * STASH_BYTES
    )
    faults = Faults(start_training(cluster))
    faults.block_links(lambda sender, receiver: "s2r0" in (sender, receiver), 45)
    for _ in range(15):
        cluster.scheduler.run_for(3)
        faults.restart_machine(cluster.machines[0], 0.1, is_power_loss=False)
    finish_job(cluster, faults)


def test_unsaved_steps_are_bounded_before_the_first_commit_of_a_restore():
    cluster = start_training(create_cluster(max_unsaved_steps=2, durable_copies=6, microbatch_count=400))
    cluster.request_checkpoint()
    run_until(cluster, lambda: cluster.checkpoints)
    restored = Cluster(cluster.scenario, Random(1), cluster.checkpoints[0])
    restored.machines[-1].disk.is_full = True
    restored.scheduler.run_for(5)
    assert not restored.heads[0].commit
    assert restored.heads[0].step == cluster.heads[0].pins[0].state.step + 2
    restored.machines[-1].disk.is_full = False
    finish_job(restored)


@pytest.mark.parametrize("durable_copies", [2, 3])
@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize("fault_name", LEADER_FAULT_NAMES)
def test_job_finishes_while_a_leader_stays_broken(fault_name, stage, durable_copies):
    cluster = create_cluster(durable_copies=durable_copies)
    run_with_broken_leader(cluster, stage, fault_name)
    assert cluster.heads[stage].term == (1 if fault_name == "full disk" else 2)


def test_store_outage_causes_no_failover():
    cluster = start_training(create_cluster())
    cluster.store.outages.append(lambda address: True)
    cluster.scheduler.run_for(10)
    cluster.store.outages.clear()
    finish_job(cluster)
    assert [head.term for head in cluster.heads.values()] == [1, 1, 1]
