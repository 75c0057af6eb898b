"""The verdict that large packets do not reach a process, or do not leave it."""

from kinetic.network.black_hole import BlackHoleDetector
from kinetic.network.echo import EchoReply, EchoRequest, EchoService
from kinetic.protocol.lag import LagDetector
from kinetic.protocol.messages import Backward, Message, Receipt
from tests.network_support import HOST, Loopback, connect_hosts, drop_packets
from tests.unit.test_zones import DEFAULT_PLAN


def test_blocked_links_from_two_hosts_cause_the_verdict_until_they_recover():
    with Loopback(failure_timeout_seconds=0.8) as loopback:
        endpoint, ends = loopback.add_endpoint(), []
        for host in ("127.0.0.2", "127.0.0.3"):
            peer = loopback.add_endpoint(port=None)
            address = loopback.run(peer.network.listen(host, 0, host))
            ends.append(loopback.open_link(endpoint, address, Receipt(0)))
            loopback.wait_until(lambda peer=peer: peer.accepted)
        assert endpoint.network.address.startswith(HOST)
        for end in ends:
            loopback.call(end.link.connection._stream.pause_reading)  # like a connection that awaits a lost packet
        loopback.wait_until(lambda: endpoint.network.paths.input_black_hole.is_detected)
        assert not any(end.close_count for end in ends)
        for end in ends:
            loopback.call(end.link.connection._stream.resume_reading)
        loopback.wait_until(lambda: not endpoint.network.paths.input_black_hole.is_detected)


def test_one_blocked_host_or_a_full_queue_causes_no_verdict():
    for host_count, has_large_packet in ((1, False), (5, True)):
        detector = BlackHoleDetector(1.0)
        for now in range(10):
            detector.update_verdict(now, host_count, has_large_packet=has_large_packet)
            assert not detector.is_detected


def test_one_blocked_host_prolongs_the_verdict():
    detector = BlackHoleDetector(1.0)
    for now, host_count in enumerate([2, 1, 0, 0, 1, 1, 1]):
        detector.update_verdict(now, host_count, has_large_packet=False)
        assert detector.is_detected


def test_large_packets_that_reach_no_host_cause_the_verdict_and_close_their_links():
    """Bug 852."""
    with Loopback(failure_timeout_seconds=0.8) as loopback:
        endpoint, peers, ends = connect_hosts(loopback, 2)
        for peer, end in zip(peers, ends, strict=True):
            drop_packets(peer.accepted[0], length_min=1400)
            loopback.send_messages(end, Backward(0, bytes(4000), None))
        loopback.wait_until(lambda: endpoint.network.paths.output_black_hole.is_detected)
        assert all("large packets do not leave" in end.link.close_reason for end in ends)
        loopback.wait_until(lambda: all(peer.accepted[0].close_count for peer in peers))
        assert not any(peer.network.paths.output_black_hole.is_detected for peer in peers)
        loopback.wait_until(lambda: not endpoint.network.paths.output_black_hole.is_detected)


def test_relapse_doubles_the_duration_of_the_verdict():
    detector, verdicts = BlackHoleDetector(1.0), []
    for now in range(12):
        detector.update_verdict(now, 2 * (now in (0, 4)), has_large_packet=False)
        verdicts.append(detector.is_detected)
    assert verdicts == [True] * 3 + [False] + [True] * 6 + [False] * 2


def test_padded_echo_finds_the_fault_of_a_process_whose_large_messages_go_to_one_host():
    with Loopback(failure_timeout_seconds=0.8, message_type=Message | EchoRequest | EchoReply) as loopback:
        endpoint, peers, ends = connect_hosts(loopback, 2)
        service, *_ = [EchoService(item.network, LagDetector(DEFAULT_PLAN), float, "") for item in (endpoint, *peers)]
        for peer in peers:
            drop_packets(peer.accepted[0], length_min=1400)
        loopback.send_messages(ends[0], Backward(0, bytes(4000), None))
        loopback.wait_until(lambda: service.send_request() or endpoint.network.paths.output_black_hole.is_detected)
