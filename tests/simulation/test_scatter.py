"""The reduce-scatter, scripted on the simulator. All times are simulated."""

import gc
from collections import Counter
from unittest.mock import Mock

import pytest

from kinetic.protocol.messages import Chunk, ChunkRequest, Contribution, Source, Subscribe, Weights
from kinetic.protocol.scatter.exchange import Exchange
from tests.simulation.model import Blob, FakeReducer, Violation
from tests.simulation.progress import run_until
from tests.simulation.runs import finish_job
from tests.simulation.scenario import create_cluster
from tests.simulation.test_reduction import count_applied

WEIGHTS_BYTES = 80_000


def start_training(replica_count=5, step_count=400, **changes):
    """Return a cluster of one stage, and its leader's address."""
    settings = {"stage_count": 1, "replica_count": replica_count, "batches_per_step": replica_count}
    settings |= {"weights_bytes": WEIGHTS_BYTES, "scatter_bytes_min": WEIGHTS_BYTES, "pass_seconds": 0.05}
    cluster = create_cluster(**settings | {"microbatch_count": 2 * replica_count * step_count} | changes)
    cluster.scheduler.run_for(1)
    run_until(cluster, lambda: cluster.checkers.histories[0].applied.bit_count() > 5 * replica_count)
    return cluster, cluster.get_leader(0).address


def measure_copies(cluster, address, seconds=2):
    """Return the copies of the weights that `address` sends and receives for a step, and those that travel whole."""
    byte_counts, steps = Counter(), set()

    def record_message(sender, receiver, message):
        if type(message) in (Chunk, Contribution, Weights) and address in (sender, receiver):
            byte_counts["sent" if sender == address else "received"] += len(message.data)
            byte_counts["whole"] += len(message.data) * (type(message) is not Chunk)
        if type(header := getattr(message, "header", message)) is Weights:
            steps.add(header.step)

    cluster.network.filters.append(record_message)
    cluster.scheduler.run_for(seconds)
    cluster.network.filters.remove(record_message)
    assert len(steps) > 5
    return {name: byte_counts[name] / WEIGHTS_BYTES / len(steps) for name in ("sent", "received", "whole")}


@pytest.mark.parametrize("rule", ["synthetic", "backprop", "delayed"])
@pytest.mark.parametrize("replica_count", [4, 12])
def test_traffic_of_the_leader_does_not_grow_with_the_replicas(rule, replica_count):
    """It receives the updates, in two parts if the shares have just changed, and the feedback of every second step."""
    copies = measure_copies(*start_training(replica_count, stage_count=2, rule=rule), seconds=3)
    assert copies["sent"] == pytest.approx(1, 0.1) and copies["received"] < 2.5 and not copies["whole"]


def test_smaller_weights_travel_whole():
    cluster, leader = start_training(scatter_bytes_min=WEIGHTS_BYTES + 1)
    assert measure_copies(cluster, leader)["sent"] == 4 and not cluster.statistics["joins"]


def test_scatter_is_faster_than_the_tree_when_links_bind():
    counts = []
    for scatter_bytes_min in (None, 4_000_000):
        cluster, _ = start_training(8, reduction="tree", weights_bytes=4_000_000, scatter_bytes_min=scatter_bytes_min)
        step = cluster.commit_records[0].step
        cluster.scheduler.run_for(4)
        counts.append(cluster.commit_records[0].step - step)
    assert counts[1] > 1.5 * counts[0]


def inject_fault(cluster, leader, machine, fault):
    if fault in ("kill", "power loss"):
        cluster.stop_process(machine, is_power_loss=fault == "power loss")
    elif fault == "restart":
        cluster.stop_process(machine, is_power_loss=False)
        cluster.start_process(machine)
    elif fault == "pause":
        machine.process.pause_for(12)
    elif fault == "interpreter lock":
        machine.process.block_for(12)
    elif fault == "slow":
        machine.slowdown = 10
    elif fault == "hung merge":
        machine.process.steps.start_hang()
        cluster.scheduler.call_later(12, machine.process.steps.end_hang)
    else:
        cluster.network.add_partition(lambda *pair: machine.address in pair and leader not in pair)


@pytest.mark.parametrize("chunk_count", [1, 7, 12])  # A follower sends about 14 in a step.
@pytest.mark.parametrize(
    "fault", ["kill", "power loss", "restart", "pause", "interpreter lock", "slow", "hung merge", "partition"]
)
def test_stage_continues_without_a_reducer_that_fails_in_a_round(fault, chunk_count):
    cluster, leader = start_training(step_count=200, rule="backprop" if chunk_count == 7 else "synthetic")
    healthy_count, machine, chunks = count_applied(cluster, 1), cluster.find_machine(0, is_leader=False), []

    def count_chunk(sender, _, message):
        if sender == machine.address and type(message) is Chunk:
            chunks.append(message)
            if len(chunks) == chunk_count:
                cluster.scheduler.call_later(0, inject_fault, cluster, leader, machine, fault)

    cluster.network.filters.append(count_chunk)
    assert count_applied(cluster, 11) > 2 * healthy_count and len(chunks) >= chunk_count
    assert cluster.commit_records[0].term == 1
    finish_job(cluster)


@pytest.mark.parametrize("fault", ["kill", "pause", "slow"])
def test_leader_keeps_its_traffic_low_without_a_failed_reducer(fault):
    cluster, leader = start_training(8)
    inject_fault(cluster, leader, cluster.find_machine(0, is_leader=False), fault)
    cluster.scheduler.run_for(7)
    copies = measure_copies(cluster, leader)
    assert copies["sent"] + copies["received"] <= 3


def test_restarted_process_does_not_serve_its_own_chunks_under_an_earlier_name():
    cluster, _ = start_training()
    context = cluster.find_machine(0, is_leader=False).process.hosts[0].node.context
    sources = []
    for _ in range(2):
        sources.append(Exchange(context, FakeReducer()).offer_message(None, [], []).source)
        cluster.scheduler.run_for(0.001)
    assert sources[0] != sources[1] and all(type(source) is Source for source in sources)


def test_chunks_are_freed_without_a_garbage_collection():
    def count_blobs():
        return sum(type(item) is Blob for item in gc.get_objects())

    gc.collect()
    gc.disable()
    try:
        cluster, _ = start_training()
        previous_count = count_blobs()
        cluster.scheduler.run_for(8)  # about 100 steps, each with 80 chunks
        assert count_blobs() < previous_count + 200
    finally:
        gc.enable()


def test_checkers_report_a_reducer_that_omits_a_source(monkeypatch):
    start_stripe = Exchange._start_stripe

    def omit_source(self, request):
        sources = request.sources[: -1 if 1 in request.indices and len(request.sources) > 1 else None]
        return start_stripe(self, ChunkRequest(request.ticket, sources, request.indices, request.is_sum))

    monkeypatch.setattr(Exchange, "_start_stripe", omit_source)
    with pytest.raises(Violation, match="joined chunks"):
        start_training()


def test_replica_that_does_not_lead_refuses_a_subscription_with_offers():
    """A leader that has just left its term still has that term's sync."""
    cluster, _ = start_training()
    node, link = cluster.find_machine(0, is_leader=False).process.hosts[0].node, Mock()
    node.accept_link(link, Subscribe(0, 1, is_relayed=True, is_scattered=True))
    link.close.assert_called_once()
