"""The verdict that a machine loses packets at random (bug 990)."""

import random

import pytest

from kinetic.network.echo import EchoReply, EchoRequest, EchoService
from kinetic.network.packet_loss import PacketLossDetector
from kinetic.protocol.lag import LagDetector
from kinetic.protocol.messages import Message, Receipt
from tests.network_support import Loopback, connect_hosts, drop_packets
from tests.unit.test_zones import DEFAULT_PLAN

_TICKS_PER_TIMEOUT = 8


@pytest.mark.parametrize("is_inbound", [False, True])
def test_losses_in_the_kernel_cause_the_verdict_only_on_their_machine(is_inbound):
    with Loopback(failure_timeout_seconds=1.5, message_type=Message | EchoRequest | EchoReply) as loopback:
        endpoint, peers, ends = connect_hosts(loopback, 3)
        services = [EchoService(item.network, LagDetector(DEFAULT_PLAN), float, "") for item in (endpoint, *peers)]
        peer_ends = [peer.accepted[0] for peer in peers]
        for end in ends if is_inbound else peer_ends:
            drop_packets(end, probability=0.2)

        def exchange_messages():
            for end in ends + peer_ends:
                end.link.send(Receipt(0))
                end.link.flush()
            for service in services:
                service.send_request()
            return endpoint.network.paths.packet_loss.is_detected

        loopback.wait_until(exchange_messages)
        assert not any(peer.network.paths.packet_loss.is_detected for peer in peers)


def list_verdicts(host_count, get_loss_share, timeout_count=40, seed=0, busy_count=20):
    """Return the hosts with a verdict at each tick. Each pair has a link, which is busy between neighbours."""
    generator, hosts, verdicts = random.Random(seed), range(host_count), []
    detectors = [PacketLossDetector(1.0) for _ in hosts]
    for tick in range(timeout_count * _TICKS_PER_TIMEOUT):
        now = tick / _TICKS_PER_TIMEOUT
        for source, detector in enumerate(detectors):
            peers, counts = [target for target in hosts if target != source], {}
            for target in peers:
                sent_count = busy_count if (source - target) % host_count in (1, host_count - 1) else 1
                share = get_loss_share(now, source, target)
                counts[str(target)] = sent_count, sum(generator.random() < share for _ in range(sent_count))
            detector.update_verdict(now, counts)
            peer = peers[tick % len(peers)]
            detector.record_report(now, str(peer), detectors[peer].create_report(str(source)))
        verdicts.append({host for host in hosts if detectors[host].is_detected})
    return verdicts


@pytest.mark.parametrize("host_count", [4, 6, 20])
@pytest.mark.parametrize("share", [0.05, 0.2, 0.5])
@pytest.mark.parametrize("end_index", [0, 1])
def test_verdict_lasts_as_long_as_the_losses_of_one_machine(host_count, share, end_index):
    verdicts = list_verdicts(host_count, lambda now, *ends: share * (10 <= now < 24 and ends[end_index] == 0))
    assert all(item == {0} for item in verdicts[16 * _TICKS_PER_TIMEOUT : 24 * _TICKS_PER_TIMEOUT])
    assert set().union(*verdicts) == {0} and not verdicts[-1]


@pytest.mark.parametrize("lossy_hosts", [{0, 1}, {0, 2}])
@pytest.mark.parametrize("end_index", [0, 1])
def test_neighbours_of_two_lossy_machines_get_no_verdict(lossy_hosts, end_index):
    verdicts = list_verdicts(6, lambda now, *ends: 0.2 * (now >= 10 and ends[end_index] in lossy_hosts))
    assert verdicts[-1] == set().union(*verdicts) == lossy_hosts


@pytest.mark.parametrize("host_count", [6, 20])
@pytest.mark.parametrize("share", [0.01, 0.03, 0.2])
def test_losses_of_the_whole_network_cause_no_verdict(host_count, share):
    assert not any(list_verdicts(host_count, lambda now, *_: share * (now >= 10)))


def test_one_lossy_link_causes_no_verdict():
    assert not any(list_verdicts(6, lambda _, *ends: 0.2 * (set(ends) == {0, 1})))


def test_one_burst_of_losses_causes_no_verdict():
    assert not any(list_verdicts(6, lambda now, *ends: now == 10 and 0 in ends))


@pytest.mark.parametrize(("share", "expected"), [(0.05, set()), (0.2, {0})])
def test_machine_that_may_congest_its_port_needs_more_losses_for_a_verdict(share, expected):
    verdicts = list_verdicts(3, lambda now, *ends: share * (now >= 10 and ends[1] == 0), busy_count=500)
    assert set().union(*verdicts) == expected
