"""The verdict that large packets do not reach a process."""

from kinetic.network.black_hole import BlackHoleDetector
from kinetic.protocol.messages import Receipt
from tests.network_support import HOST, Loopback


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
        loopback.wait_until(lambda: endpoint.network.black_hole.is_detected)
        assert not any(end.close_count for end in ends)
        for end in ends:
            loopback.call(end.link.connection._stream.resume_reading)
        loopback.wait_until(lambda: not endpoint.network.black_hole.is_detected)


def test_one_blocked_host_or_a_full_queue_causes_no_verdict():
    for host_count, has_large_read in ((1, False), (5, True)):
        detector = BlackHoleDetector(1.0)
        for now in range(10):
            detector.update_verdict(now, host_count, has_large_read=has_large_read)
            assert not detector.is_detected


def test_one_blocked_host_prolongs_the_verdict():
    detector = BlackHoleDetector(1.0)
    for now, host_count in enumerate([2, 1, 0, 0, 1, 1, 1]):
        detector.update_verdict(now, host_count, has_large_read=False)
        assert detector.is_detected
