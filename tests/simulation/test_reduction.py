"""Tree reduction, scripted on the simulator. All times are simulated."""

import pytest

from kinetic.protocol.messages import Contribution, Kind, Weights
from tests.simulation.model import FakeReducer, Violation
from tests.simulation.progress import run_until
from tests.simulation.runs import finish_job, run_without_failures
from tests.simulation.scenario import create_cluster

REPLICA_COUNT = 9
GROUP_COUNT = 3


def create_stage(**changes):
    settings = {"stage_count": 1, "replica_count": REPLICA_COUNT, "batches_per_step": 2 * REPLICA_COUNT}
    return create_cluster(**settings | {"reduction": "tree", "microbatch_count": 8000} | changes)


def start_training(**changes):
    """Return a cluster of one stage, its leader's address, and a second's (sender, receiver, message) entries."""
    cluster, sent = create_stage(**changes), []
    cluster.scheduler.run_for(1)
    run_until(cluster, lambda: cluster.checkers.histories[0].applied.bit_count() > 100)
    cluster.network.filters.append(lambda *entry: sent.append(entry))
    cluster.scheduler.run_for(1)
    cluster.network.filters.clear()
    return cluster, cluster.get_leader(0).address, sent


def list_children(sent, parent):
    return sorted(
        {sender for sender, receiver, message in sent if type(message) is Contribution and receiver == parent}
    )


def count_applied(cluster, seconds):
    history = cluster.checkers.histories[0]
    previous_count = history.applied.bit_count()
    cluster.scheduler.run_for(seconds)
    return history.applied.bit_count() - previous_count


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
@pytest.mark.parametrize(("reduction", "peer_count"), [("tree", GROUP_COUNT), ("leader", REPLICA_COUNT - 1)])
def test_leader_exchanges_one_sum_and_one_version_a_step_with_each_peer(rule, reduction, peer_count):
    cluster, leader, sent = start_training(rule=rule, reduction=reduction)
    versions = [message.step for sender, _, message in sent if type(message) is Weights and sender == leader]
    updates = [item for _, to, item in sent if type(item) is Contribution and item.kind == Kind.UPDATE and to == leader]
    step_count = len(set(versions))
    assert step_count > 10 and len(list_children(sent, leader)) == peer_count
    assert len(versions) == peer_count * step_count
    assert len(updates) <= peer_count * (step_count + 1)
    assert bool(cluster.statistics["sums"]) == (reduction == "tree")


def test_tree_is_faster_when_the_leader_lacks_bandwidth():
    counts = {}
    for reduction in ("tree", "leader"):
        cluster = create_stage(reduction=reduction, replica_count=16, batches_per_step=32, weights_bytes=4_000_000)
        cluster.scheduler.run_for(4)
        counts[reduction] = count_applied(cluster, 12)
    assert counts["tree"] > 1.5 * counts["leader"]


@pytest.mark.parametrize("seed", range(5))
def test_replicas_that_join_one_by_one_change_relays_without_repeating_work(seed):
    run_without_failures(create_stage(seed=seed, microbatch_count=2000, pass_seconds=0.002, step_seconds=0.02))


def impair_relay(cluster, leader, sent, fault):
    """Impair a relay or, under leader reduction, a follower."""
    address = list_children(sent, leader)[0]
    (machine,) = (machine for machine in cluster.machines if machine.address == address)
    if fault == "slow":
        machine.slowdown = 10
    elif fault == "no link to other followers":
        cluster.network.add_partition(lambda *pair: address in pair and leader not in pair)
    else:
        cluster.stop_process(machine, is_power_loss=fault == "power loss")


def count_applied_after_fault(fault, reduction):
    cluster, leader, sent = start_training(reduction=reduction)
    impair_relay(cluster, leader, sent, fault)
    cluster.scheduler.run_for(4)
    count = count_applied(cluster, 4)
    assert cluster.commit_records[0].term == 1
    finish_job(cluster)
    return count


@pytest.mark.parametrize("fault", ["kill", "power loss", "slow", "no link to other followers"])
def test_stage_keeps_most_of_its_rate_without_a_failed_relay(fault):
    """The relays and the leader each wait for stragglers, which costs the tree up to 30%."""
    assert count_applied_after_fault(fault, "tree") > 0.7 * count_applied_after_fault(fault, "leader")


@pytest.mark.parametrize("fault", ["kill", "power loss", "slow", "no link to other followers"])
def test_stage_keeps_70_percent_of_its_healthy_rate_without_a_failed_relay(fault):
    cluster, leader, sent = start_training(replica_count=6, batches_per_step=12)
    healthy_count = count_applied(cluster, 2)
    impair_relay(cluster, leader, sent, fault)
    cluster.scheduler.run_for(2)
    assert count_applied(cluster, 8) > 0.7 * 4 * healthy_count


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
def test_stage_trains_while_a_pass_of_its_relay_holds_the_interpreter_lock(rule):
    cluster, leader, sent = start_training(rule=rule)
    address = list_children(sent, leader)[0]
    next(machine for machine in cluster.machines if machine.address == address).process.block_for(10)
    cluster.scheduler.run_for(4)
    assert count_applied(cluster, 4) > 10 * cluster.plan.batches_per_step
    finish_job(cluster)


def test_checkers_report_a_relay_that_omits_a_contribution(monkeypatch):
    merge_sums = FakeReducer.merge_sums
    monkeypatch.setattr(FakeReducer, "merge_sums", lambda self, sums, **kind: merge_sums(self, sums[:1], **kind))
    with pytest.raises(Violation, match=r"alignment: .* without a quorum"):
        start_training()
