"""A machine that receives or sends only small packets. All times are simulated."""

import pytest

from kinetic.protocol.messages import Backward, Contribution, Forward, Handover, Weights
from tests.simulation.standbys import measure_goodput, start_cluster
from tests.simulation.test_partial_partitions import start_job

_BLOCKED_TIMEOUTS = 8.5  # for which a blocked link stays open, since its peer answers probes
_VERDICT_TIMEOUTS = 1.5  # after which `BlackHoleDetector` reports it


def drop_large_packets(cluster, address):
    """A message with tensors blocks its link to `address`. Return the function that ends the loss."""
    network, on_send = cluster.network, cluster.network.on_send

    def is_lost(target, message):
        return target == address and type(message) in (Forward, Backward, Weights)

    def schedule_timeout(end, message, byte_count):
        on_send(end, message, byte_count)
        if is_lost(end.remote_address, message):
            seconds = _BLOCKED_TIMEOUTS * network.timeout_seconds
            cluster.scheduler.call_later(seconds, lambda: (end.peer or end).break_link())

    def select_delay(_, target, message):
        return 1e6 * is_lost(target, message)

    def end_loss():
        network.on_send = on_send
        network.filters.remove(select_delay)

    network.on_send = schedule_timeout
    network.filters.append(select_delay)
    return end_loss


@pytest.mark.parametrize(
    ("replica_count", "stage", "is_leader"),
    [(2, 0, False), (2, 1, False), (2, 2, False), (2, 0, True), (2, 1, True), (8, 1, False)],
)
def test_machine_that_receives_no_large_packets_keeps_no_batches(replica_count, stage, is_leader):
    settings = {"pass_seconds": 0.02, "commit_seconds": 0.25, "durable_copies": 3, "outruns_slower_stages": False}
    cluster = start_cluster(3 if replica_count < 8 else 2, replica_count, **settings)
    rate, machine = measure_goodput(cluster, 2), cluster.find_machine(stage, is_leader=is_leader)
    end_loss, timeout_seconds = drop_large_packets(cluster, machine.address), cluster.network.timeout_seconds
    cluster.scheduler.run_for(_VERDICT_TIMEOUTS * timeout_seconds)
    detector = machine.process.node.context.host.detector
    detector.is_input_blocked = True
    cluster.scheduler.run_for(2 * timeout_seconds)
    assert all(measure_goodput(cluster, 2) > rate / 4 for _ in range(3))
    end_loss()
    cluster.scheduler.run_for(_BLOCKED_TIMEOUTS * timeout_seconds)
    detector.is_input_blocked = False
    cluster.scheduler.run_for(2)
    assert not machine.process.node.replica.is_stranded
    assert measure_goodput(cluster, 2) > rate / 2


@pytest.mark.parametrize(
    ("stage_count", "replica_count", "stage", "is_leader"),
    [(3, 2, 0, False), (3, 2, 2, False), (3, 2, 0, True), (3, 2, 1, True), (6, 1, 2, True), (2, 8, 1, True)],
)
def test_machine_that_sends_no_large_packets_keeps_no_batches_or_terms(stage_count, replica_count, stage, is_leader):
    """Bug 852. With its verdict, the machine resets each connection that such a packet has blocked."""
    cluster = start_job(stage_count, replica_count)
    rate, machine = measure_goodput(cluster, 2), cluster.find_machine(stage, is_leader=is_leader)
    network, process = cluster.network, machine.process

    def select_delay(source, target, message):
        is_large = type(message) in (Forward, Backward, Weights, Contribution, Handover)
        return 1e6 * (is_large and source == machine.address != target)

    def reset_blocked_links():
        cluster.scheduler.call_later(network.timeout_seconds / 2, reset_blocked_links)
        for end in network.get_ends(process):
            if end.queue and end.queue[0][2]:
                end.break_link()

    network.filters.append(select_delay)
    cluster.scheduler.run_for(_VERDICT_TIMEOUTS * network.timeout_seconds)
    process.detector.is_output_blocked = True
    process.detector.set_packet_loss(process.now, is_lossy=False)
    reset_blocked_links()
    cluster.scheduler.run_for(3 * network.timeout_seconds)
    assert all(measure_goodput(cluster, 2) > rate / 4 for _ in range(6))
