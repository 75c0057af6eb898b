"""Tree and sharded reduction, scripted on the simulator. All times are simulated."""

from collections import Counter

import pytest

from kinetic.protocol.messages import Contribution, SumReply, TermsSlice, Weights, WeightsSlice
from kinetic.protocol.slice_exchange import SliceExchange
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.scenario import create_cluster, finish_job, run_until

pytestmark = pytest.mark.parametrize("reduction", ["tree", "sharded"])
REPLICA_COUNT = 6


def start_training(reduction, rule="synthetic"):
    """Return a cluster of one stage, its leader's address, and a list that gets (sender, receiver, message)."""
    cluster = create_cluster(
        reduction=reduction,
        rule=rule,
        stage_count=1,
        replica_count=REPLICA_COUNT,
        batches_per_step=2 * REPLICA_COUNT,
        microbatch_count=8000,
    )
    run_until(cluster, lambda: len(cluster.checkers.histories[0].applied) > 100)
    sent = []
    cluster.network.filters.append(lambda *entry: sent.append(entry))
    cluster.scheduler.run_for(1)
    return cluster, cluster.get_leader(0).address, sent


def list_senders(sent, message_type):
    return sorted({sender for sender, _, message in sent if type(message) is message_type})


def count_applied(cluster, seconds):
    applied = cluster.checkers.histories[0].applied
    previous_count = len(applied)
    cluster.scheduler.run_for(seconds)
    return len(applied) - previous_count


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
def test_leader_exchanges_no_whole_terms_or_weights_with_healthy_followers(reduction, rule):
    cluster, _, sent = start_training(reduction, rule)
    contributions = Counter(bool(message.terms) for _, _, message in sent if type(message) is Contribution)
    assert contributions[False] > 2 * REPLICA_COUNT and not contributions[True]
    assert not list_senders(sent, Weights)
    assert len(list_senders(sent, SumReply)) == {"tree": 2, "sharded": REPLICA_COUNT - 1}[reduction]
    assert not any(process.node.replica.create_report().recompute_count for process in cluster.get_processes())


@pytest.mark.parametrize("fault", ["kill", "power loss", "slow", "no link to other followers"])
def test_stage_keeps_its_rate_without_a_failed_owner(reduction, fault):
    cluster, leader, sent = start_training(reduction)
    healthy_count = count_applied(cluster, 2)
    address = list_senders(sent, SumReply)[0]
    (machine,) = (machine for machine in cluster.machines if machine.address == address)
    if fault == "slow":
        Faults(cluster).set_slowdown(machine, 10)
    elif fault == "no link to other followers":
        cluster.network.filters.append(
            lambda sender, receiver, _: (
                [] if address in (sender, receiver) and leader not in (sender, receiver) else None
            )
        )
    else:
        cluster.stop_process(machine, is_power_loss=fault == "power loss")
    cluster.scheduler.run_for(2)
    assert count_applied(cluster, 8) > 0.7 * 4 * healthy_count
    assert cluster.heads[0].term == 1
    finish_job(cluster)


def test_job_finishes_through_the_leader_if_every_slice_is_lost(reduction):
    cluster, _, _ = start_training(reduction)
    cluster.network.filters.append(lambda _, __, message: [] if type(message) is TermsSlice else None)
    finish_job(cluster)
    assert any(process.node.replica.create_report().recompute_count for process in cluster.get_processes())


@pytest.mark.parametrize("message_type", [TermsSlice, SumReply])
def test_congested_links_fail_no_round(reduction, message_type):
    cluster, _, _ = start_training(reduction)
    free_at, delays = {}, []

    def queue_on_link(sender, receiver, message):
        if type(message) is not message_type:
            return None
        now = cluster.scheduler.now
        free_at[sender, receiver] = max(now, free_at.get((sender, receiver), now)) + 0.15
        delays.append(free_at[sender, receiver] - now)
        return delays[-1:]

    cluster.network.filters.append(queue_on_link)
    assert count_applied(cluster, 8)
    assert max(delays) > cluster.plan.failure_timeout_seconds
    groups = cluster.get_leader(0).process.node.leader.collector.groups
    assert sum(bool(groups.get_owners(machine.address)) for machine in cluster.machines) == REPLICA_COUNT - 1


def test_weights_are_resent_once_a_failure_timeout(reduction):
    cluster, _, sent = start_training(reduction)
    cluster.network.filters.append(lambda _, __, message: [] if type(message) in (Weights, WeightsSlice) else None)
    cluster.scheduler.run_for(4 * cluster.plan.failure_timeout_seconds)
    counts = Counter(receiver for _, receiver, message in sent if type(message) is Weights)
    assert len(counts) == REPLICA_COUNT - 1 and max(counts.values()) <= 4


def test_checkers_report_an_owner_that_omits_a_contribution(reduction, monkeypatch):
    handle_message = SliceExchange.handle_message

    def omit_contribution(exchange, sender, message):
        if len(getattr(message, "contributions", ())) > 1:
            message.contributions.pop()
        handle_message(exchange, sender, message)

    monkeypatch.setattr(SliceExchange, "handle_message", omit_contribution)
    with pytest.raises(Violation, match="P1: the ledger of stage 0 differs"):
        start_training(reduction)
