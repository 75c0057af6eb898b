"""Leaders that lose only the store, or only their peers. All times are simulated."""

import pytest

from tests.simulation.faults import Faults
from tests.simulation.progress import run_until
from tests.simulation.runs import finish_despite_partition, finish_job, start_training
from tests.simulation.scenario import create_cluster


def start_replacement(cluster, stage):
    """Start a spare that has taken slot 0 of `stage`."""
    cluster.start_process(cluster.add_machine(stage, 0, "spare", "spare host"))


def assert_new_batches_complete(cluster):
    cluster.scheduler.run_for(6 * cluster.plan.failure_timeout_seconds)
    batch_count = cluster.checkers.issued_count + 1
    cluster.scheduler.run_for(30 * cluster.plan.failure_timeout_seconds)
    assert not ~cluster.checkers.complete & (1 << batch_count) - 1


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("stage", range(3))
def test_batches_leave_a_deposed_leader_that_reaches_its_peers_but_not_the_store(stage, replica_count):
    cluster = start_training(create_cluster(replica_count=replica_count, batches_per_step=6, microbatch_count=10**5))
    addresses = {cluster.get_leader(stage).address}
    if replica_count > 1:
        addresses.add(cluster.find_machine(stage, is_leader=False).address)
    cluster.store.outages.append(addresses.__contains__)
    if replica_count == 1:
        cluster.scheduler.run_for(8 * cluster.plan.failure_timeout_seconds)
        start_replacement(cluster, stage)
    assert_new_batches_complete(cluster)


def test_replacement_takes_the_term_of_a_sole_replica_that_reaches_only_the_store():
    cluster = start_training(create_cluster(replica_count=1, microbatch_count=10**5))
    cluster.network.add_partition(lambda *pair: "s1r0" in pair)
    cluster.scheduler.run_for(8 * cluster.plan.failure_timeout_seconds)
    start_replacement(cluster, 1)
    cluster.scheduler.run_for(8 * cluster.plan.failure_timeout_seconds)
    assert cluster.commit_records[1].leader.address == "spare"
    assert_new_batches_complete(cluster)


def measure_election_seconds(cluster):
    """Partition the leader of stage 1 from its follower and from stage 0 until it is replaced."""
    address, started_at = cluster.get_leader(1).address, cluster.scheduler.now
    unreachable = {machine.address for stage in (0, 1) for machine in cluster.get_machines(stage)} - {address}

    def is_blocked(*pair):
        return address in pair and not unreachable.isdisjoint(pair)

    cluster.network.add_partition(is_blocked)
    while cluster.get_leader(1).address == address and cluster.scheduler.now < started_at + 60:
        cluster.scheduler.run_for(0.1)
    cluster.network.remove_partition(is_blocked)
    return cluster.scheduler.now - started_at


def test_election_timeout_does_not_grow_over_partitions_with_progress_between_them():
    cluster = start_training(create_cluster(replica_count=2, microbatch_count=10**5))
    for _ in range(5):
        assert measure_election_seconds(cluster) < 7 * cluster.plan.failure_timeout_seconds
        cluster.scheduler.run_for(6 * cluster.plan.failure_timeout_seconds)


@pytest.mark.parametrize("stage", range(3))
def test_replicas_that_cannot_reach_each_other_let_a_long_step_end(stage):
    """Bug 660. Each term recomputes the saved step, and a step takes about a minute."""
    changes = {"rule": "backprop", "pass_seconds": 1, "batches_per_step": 8, "microbatch_count": 48}
    cluster = create_cluster(buffer_bytes=106_000, weights_bytes=100_000, **changes)
    cluster.scheduler.run_for(1)
    pair = tuple(machine.address for machine in cluster.get_machines(stage))
    finish_despite_partition(cluster, lambda *addresses: addresses == pair)
    assert cluster.commit_records[stage].term == 1


def test_saved_update_counts_as_progress_while_a_later_stage_is_unreachable():
    cluster = start_training(create_cluster(replica_count=1, max_staleness_steps=1000, microbatch_count=10**5))
    cluster.network.add_partition(lambda *pair: "s2r0" in pair)
    machine, step = cluster.machines[0], cluster.commit_records[0].step
    cluster.stop_process(machine, is_power_loss=False)
    cluster.start_process(machine)
    run_until(cluster, lambda: cluster.commit_records[0].commit.state.step > step + 20)
    assert cluster.get_hosts(0)[0].node.replica.has_saved_batch


@pytest.mark.parametrize("stage", [0, 1])
def test_sole_replica_admits_no_second_one_and_learns_that_its_slot_is_contested(stage):
    """Each would update the model's buffers as if it made every pass."""
    cluster = start_training(create_cluster(stage_count=3, replica_count=1, microbatch_count=10**6))
    (holder,) = cluster.get_hosts(stage)
    cluster.start_process(cluster.add_machine(stage, 0, "spare", "spare host"))
    cluster.scheduler.run_for(10)
    (spare,) = (host for host in cluster.get_hosts(stage) if host is not holder)
    assert not spare.node.replica.forward_count and holder.node.is_slot_contested


@pytest.mark.parametrize("seed", range(3))
def test_replaced_sole_replica_becomes_a_spare_although_its_steps_outlast_the_election_timeout(seed):
    """With `durable_copies=1` the replaced machine has the only copy, so the fault leaves it running."""
    changes = {"stage_count": 2, "replica_count": 1, "rule": "backprop", "durable_copies": 1, "pass_seconds": 3}
    cluster = start_training(create_cluster(seed, microbatch_count=24, **changes))
    (faults := Faults(cluster)).inject_replacement(0.1)
    spare = cluster.machines[-1]
    term = cluster.commit_records[spare.stage].term
    finish_job(cluster, faults)
    assert cluster.commit_records[spare.stage].term == term + 1
    assert [host.address for host in cluster.get_hosts(spare.stage)] == [spare.address]
    assert len(cluster.get_processes(spare.stage)) == 2


@pytest.mark.parametrize("seed", range(3))
def test_leader_that_was_deposed_during_a_pause_does_not_run_the_batches_of_its_former_followers(seed):
    shape = {"stage_count": 1, "replica_count": 3, "batches_per_step": 6, "microbatch_count": 10**5}
    cluster = start_training(create_cluster(seed, latency_seconds=0.02, pass_seconds=0.001, **shape))
    machine = cluster.get_leader(0)
    node = machine.process.node
    machine.process.pause_for(3)
    cluster.scheduler.run_for(2.99)
    assert cluster.get_leader(0) is not machine
    forward_count = node.replica.forward_count
    while node.leader and cluster.scheduler.now < 30:
        cluster.scheduler.run_for(0.001)
    assert not node.leader
    assert node.replica.forward_count - forward_count <= 4  # its own share of two steps
