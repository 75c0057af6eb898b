"""A machine that loses packets at random (bug 990). All times are simulated."""

import random
from collections import Counter, defaultdict

import pytest

from kinetic.network.connection import TICKS_PER_TIMEOUT
from kinetic.network.packet_loss import PacketLossDetector
from tests.simulation.standbys import measure_goodput
from tests.simulation.test_partial_partitions import start_job

_LOSS_PROBABILITY = 0.2
_RETRANSMISSION_SECONDS = 0.2  # Linux's minimum; it doubles with each loss of one packet


def drop_random_packets(cluster, is_lossy):
    """Each message is one packet. Like the runtime, give the counts to each process's `PacketLossDetector`."""
    generator, timeout_seconds = random.Random(0), cluster.network.timeout_seconds
    detectors = {machine.address: PacketLossDetector(timeout_seconds) for machine in cluster.machines}
    sent_counts, lost_counts, echo_counts = defaultdict(Counter), defaultdict(Counter), Counter()

    def select_delay(source, target, message):
        loss_count = 0
        while is_lossy(source, target) and generator.random() < _LOSS_PROBABILITY:
            loss_count += 1
        if source != target:
            sent_counts[source][target] += 1 + loss_count
            lost_counts[source][target] += loss_count
        return _RETRANSMISSION_SECONDS * (2**loss_count - 1)

    def run_tick():
        cluster.scheduler.call_later(timeout_seconds / TICKS_PER_TIMEOUT, run_tick)
        for machine in cluster.machines:
            address, process, now = machine.address, machine.process, cluster.scheduler.now
            sent, lost, detector = sent_counts.pop(address, {}), lost_counts.pop(address, {}), detectors[address]
            detector.update_verdict(now, {peer: (count, lost[peer]) for peer, count in sent.items()})
            peers = sorted({end.remote_address for end in cluster.network.get_ends(process)} - {address})
            peer, echo_counts[address] = peers[echo_counts[address] % len(peers)], echo_counts[address] + 1
            detector.record_report(now, peer, detectors[peer].create_report(address))
            process.detector.set_packet_loss(process.now, is_lossy=detector.is_detected)

    cluster.network.filters.append(select_delay)
    run_tick()


@pytest.mark.parametrize("end_index", [1, 0], ids=["inbound", "outbound"])
@pytest.mark.parametrize(
    ("stage_count", "replica_count", "stage", "is_leader"), [(3, 2, 1, True), (3, 2, 0, False), (2, 8, 1, True)]
)
def test_job_keeps_half_of_its_rate_while_one_machine_loses_packets(
    stage_count, replica_count, stage, is_leader, end_index
):
    cluster = start_job(stage_count, replica_count)
    rate, machine = measure_goodput(cluster, 2), cluster.find_machine(stage, is_leader=is_leader)
    drop_random_packets(cluster, lambda *ends: ends[end_index] == machine.address)
    cluster.scheduler.run_for(5)
    assert measure_goodput(cluster, 10) > rate / 2
    assert not any(machine.disk.worker_id in record.commit.locations for record in cluster.commit_records.values())
