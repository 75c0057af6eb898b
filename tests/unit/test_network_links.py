"""Links over loopback sockets."""

import asyncio
import random
import signal
import socket
import subprocess
import sys
import time
import tracemalloc
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from kinetic.errors import ConfigError
from kinetic.network import admission, responder
from kinetic.network.addresses import parse_address
from kinetic.network.credentials import create_credentials, load_tls_contexts
from kinetic.protocol.messages import Backward, Receipt
from tests.etcd import reserve_port
from tests.network_support import HOST, Loopback

TIMEOUT_SECONDS = 0.8
# The peer answers `Receipt(n)` after it has held the interpreter lock for n milliseconds.
PEER_SCRIPT = f"""
import ctypes, sys
from kinetic.protocol.messages import Receipt
from kinetic.network import responder
from tests.network_support import Loopback
responder._STALL_TICKS_MAX = int(sys.argv[1])
loopback = Loopback(failure_timeout_seconds={TIMEOUT_SECONDS})
def hold_interpreter_lock(link, message):
    link.on_message = lambda message: hold_interpreter_lock(link, message)
    ctypes.PyDLL(None).usleep(1000 * message.byte_count)
    link.send(message)
    link.flush()
endpoint = loopback.add_endpoint(on_link=hold_interpreter_lock)
for address in sys.argv[2:]:
    loopback.open_link(endpoint, address, Receipt(0))
print(endpoint.network.address, flush=True)
loopback.wait_until(lambda: False)
"""


def create_tls_contexts(directory):
    create_credentials(directory)
    return load_tls_contexts(directory)


@pytest.fixture(params=["secret", "tls"])
def loopback(request, tmp_path):
    options = {"secret": None, "tls": create_tls_contexts(tmp_path)} if request.param == "tls" else {}
    with Loopback(**options) as created:
        yield created


def connect_pair(loopback, **options):
    """Return the dialer's and the acceptor's end of a link that has carried `Receipt(0)`."""
    dialer, acceptor = loopback.add_endpoint(port=None, **options), loopback.add_endpoint(**options)
    end = loopback.open_link(dialer, acceptor.network.address, Receipt(0))
    loopback.wait_until(lambda: acceptor.accepted)
    return end, acceptor.accepted[0]


def test_link_carries_ordered_messages_of_any_size_in_both_directions(loopback):
    first, second = connect_pair(loopback)
    second.messages.clear()
    generator = random.Random(0)
    sizes = [0, 1, 65_535, 65_536, 300_000, 9 << 20, 5, *(generator.randrange(90_000) for _ in range(200))]
    messages = [Backward(index, generator.randbytes(size), bytes(size % 70_000)) for index, size in enumerate(sizes)]
    for sender, receiver in [(first, second), (second, first)]:
        loopback.send_messages(sender, *messages)
        loopback.wait_until(lambda receiver=receiver: len(receiver.messages) == len(messages))
        assert receiver.messages == messages
        assert all(type(message.tags) is bytes for message in receiver.messages)
        assert all(np.frombuffer(m.gradient, np.uint8).ctypes.data % 16 == 0 for m in receiver.messages[2:6])
        assert sender.link.connection._stream.get_extra_info("socket").getsockopt(
            socket.IPPROTO_TCP, socket.TCP_NODELAY
        )
    for endpoint in loopback.endpoints:
        assert endpoint.event_count and endpoint.network.messages_sent >= len(messages)
        assert endpoint.network.bytes_sent > sum(sizes)


def test_payload_for_many_slow_readers_is_not_copied_and_arrives_later(loopback):
    pairs = [connect_pair(loopback) for _ in range(4)]
    message = Backward(1, random.Random(0).randbytes(1 << 20) * 32, None)
    for _, receiver in pairs:
        loopback.call(receiver.link.connection._stream.pause_reading)
    tracemalloc.start()
    try:
        for sender, _ in pairs:
            loopback.send_messages(sender, message, Receipt(2))
        loopback.wait_until(lambda: all(sender.link.connection._is_paused for sender, _ in pairs))
        assert tracemalloc.get_traced_memory()[1] < len(message.gradient)
    finally:
        tracemalloc.stop()
    for _, receiver in pairs:
        loopback.call(receiver.link.connection._stream.resume_reading)
        loopback.wait_until(lambda receiver=receiver: len(receiver.messages) == 3)
        assert (bytes(receiver.messages[1].gradient), receiver.messages[2]) == (message.gradient, Receipt(2))


def test_link_to_own_address_passes_messages_and_closes(loopback):
    endpoint = loopback.add_endpoint()
    with reserve_port() as refusing:  # an advertised address that only other machines can dial
        endpoint.network.address = f"{HOST}:{refusing.getsockname()[1]}"
        end = loopback.open_link(endpoint, endpoint.network.address, Receipt(1), Receipt(2))
        loopback.wait_until(lambda: endpoint.accepted)
    (accepted,) = endpoint.accepted
    assert accepted.messages == [Receipt(1), Receipt(2)]
    accepted.link.send(Receipt(3))
    loopback.call(accepted.link.close)
    loopback.wait_until(lambda: end.close_count)
    assert (end.messages, accepted.close_count) == ([Receipt(3)], 0)


def test_close_delivers_queued_messages_and_notifies_only_the_peer(loopback):
    first, second = connect_pair(loopback)
    first.link.send(Receipt(1))
    loopback.call(first.link.close)
    loopback.wait_until(
        lambda: second.close_count and not any(each.network._connections for each in loopback.endpoints)
    )
    assert (second.messages, second.close_count, first.close_count) == ([Receipt(0), Receipt(1)], 1, 0)


def test_no_message_is_delivered_after_close(loopback):
    first, second = connect_pair(loopback)
    on_message = second.link.on_message = Mock(side_effect=lambda _: second.link.close())
    loopback.send_messages(first, Receipt(1), Receipt(2))
    loopback.wait_until(lambda: first.close_count)
    assert (on_message.call_count, second.close_count) == (1, 0)


@pytest.mark.parametrize("iteration_count", range(0, 24, 3))
def test_close_at_any_phase_of_the_dial_releases_both_ends(loopback, iteration_count):
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()

    async def dial_and_close():
        link = dialer.network.open_link(acceptor.network.address)
        link.on_close = pytest.fail
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        link.close()
        await asyncio.sleep(0.02)

    loopback.run(dial_and_close())
    loopback.wait_until(lambda: not dialer.network._connections and not acceptor.network._connections)
    assert acceptor.accepted == []


def test_dial_that_is_refused_or_unanswered_closes(loopback):
    dialer = loopback.add_endpoint(failure_timeout_seconds=0.2)
    with reserve_port() as refusing, socket.create_server((HOST, 0)) as silent:
        addresses = [f"{HOST}:{refusing.getsockname()[1]}", f"{HOST}:{silent.getsockname()[1]}", "no port"]
        ends = [loopback.open_link(dialer, address, Receipt(0)) for address in addresses]
        loopback.wait_until(lambda: all(end.close_count == 1 for end in ends))
    assert not dialer.network._connections


def test_idle_link_survives_a_stall_of_this_process(loopback):
    first, second = connect_pair(loopback, failure_timeout_seconds=TIMEOUT_SECONDS)
    loopback.call(time.sleep, 1.5 * TIMEOUT_SECONDS)
    loopback.run(asyncio.sleep(1.5 * TIMEOUT_SECONDS))
    assert (first.close_count, second.close_count, first.messages, second.messages) == (0, 0, [], [Receipt(0)])


@contextmanager
def start_peer(stall_ticks_max=responder._STALL_TICKS_MAX):
    """Yield a loopback, a peer process that has dialed its endpoint, and a function that sends on a new link to it."""
    with Loopback(failure_timeout_seconds=TIMEOUT_SECONDS) as loopback:
        endpoint = loopback.add_endpoint()
        command = [sys.executable, "-c", PEER_SCRIPT, str(stall_ticks_max), endpoint.network.address]
        with subprocess.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True) as peer:
            try:
                address = loopback.run(asyncio.to_thread(peer.stdout.readline)).strip()
                loopback.wait_until(lambda: endpoint.accepted)
                yield loopback, peer, partial(loopback.open_link, endpoint, address)
            finally:
                peer.kill()


def create_stall_request(timeout_count):
    return Receipt(round(1000 * TIMEOUT_SECONDS * timeout_count))


@pytest.mark.parametrize("stall_timeouts", [0, 1000])
def test_link_to_a_stopped_process_closes_and_a_new_one_works_afterwards(stall_timeouts):
    with start_peer(stall_ticks_max=10**6) as (loopback, peer, open_link):
        ends = [open_link(Receipt(0)) for _ in range(2)]
        loopback.wait_until(lambda: all(end.messages for end in ends))
        loopback.send_messages(ends[1], create_stall_request(stall_timeouts))
        loopback.run(asyncio.sleep(TIMEOUT_SECONDS if stall_timeouts else 0))
        peer.send_signal(signal.SIGSTOP)
        loopback.send_messages(ends[0], Backward(0, bytes(64 << 20), None))
        ends += [open_link(Receipt(0)), *loopback.endpoints[0].accepted]
        loopback.wait_until(lambda: all(end.close_count for end in ends))
        assert all("failure_timeout_seconds" in end.link.close_reason for end in ends)
        if not stall_timeouts:
            peer.send_signal(signal.SIGCONT)
            end = open_link(Receipt(0))
            loopback.wait_until(lambda: end.messages)


def test_links_and_dials_outlast_a_peer_that_holds_the_interpreter_lock():
    with start_peer() as (loopback, _, open_link):
        ends = [open_link(create_stall_request(3))]
        loopback.run(asyncio.sleep(TIMEOUT_SECONDS / 2))
        ends.append(open_link(Receipt(0)))
        loopback.wait_until(lambda: all(end.messages or end.close_count for end in ends))
        loopback.run(asyncio.sleep(TIMEOUT_SECONDS / 2))
        assert [end.close_count for end in ends + loopback.endpoints[0].accepted] == [0, 0, 0]


def test_stall_above_the_limit_closes_the_links_only_the_first_time():
    with start_peer(stall_ticks_max=4) as (loopback, _, open_link):
        first = open_link(create_stall_request(2.5))
        loopback.wait_until(lambda: first.messages or first.close_count)
        assert (first.messages, first.close_count) == ([], 1)
        second = first
        while second.close_count:
            second = open_link(Receipt(0))
            loopback.wait_until(lambda second=second: second.messages or second.close_count)
        loopback.run(asyncio.sleep(TIMEOUT_SECONDS / 2))
        loopback.send_messages(second, create_stall_request(2.5))
        loopback.wait_until(lambda: len(second.messages) == 2 or second.close_count)
        assert not second.close_count


def test_silent_link_to_a_responsive_peer_outlasts_the_timeout_and_closes_later(loopback):
    first, _ = connect_pair(loopback, failure_timeout_seconds=0.4)
    loopback.call(first.link.connection._stream.pause_reading)  # like a connection whose retransmissions are lost
    started_at = time.monotonic()
    loopback.wait_until(lambda: first.close_count)
    assert time.monotonic() - started_at > 4 * 0.4


def test_dialers_outlast_the_timeout_in_the_admission_queue(loopback, monkeypatch):
    loopback.options["failure_timeout_seconds"] = TIMEOUT_SECONDS
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    monkeypatch.setattr(admission, "_HANDSHAKES_MAX", 0)
    ends = [loopback.open_link(dialer, acceptor.network.address, Receipt(index)) for index in range(20)]
    loopback.run(asyncio.sleep(1.5 * TIMEOUT_SECONDS))
    monkeypatch.setattr(admission, "_HANDSHAKES_MAX", 2)
    loopback.wait_until(lambda: len(acceptor.accepted) == len(ends))
    assert not any(end.close_count for end in ends)


@pytest.mark.parametrize("mismatch", ["run_id", "credentials", "no_credentials"])
def test_peer_from_another_run_exchanges_nothing(loopback, tmp_path, mismatch):
    options = {"run_id": "other"} if mismatch == "run_id" else {"secret": None, "tls": None}
    if mismatch == "credentials" and loopback.options.get("tls"):
        contexts = create_tls_contexts(tmp_path / "other")
        for context in contexts:
            context.load_verify_locations(tmp_path / "ca.pem")  # Only the member's verification can refuse.
        options["tls"] = contexts
    elif mismatch == "credentials":
        options["secret"] = b"other"
    loopback.options["failure_timeout_seconds"] = 0.4  # A plain dialer and a TLS acceptor both wait.
    member, nonmember = loopback.add_endpoint(), loopback.add_endpoint(**options)
    for sender, receiver in [(member, nonmember), (nonmember, member)]:
        end = loopback.open_link(sender, receiver.network.address, Receipt(0))
        loopback.wait_until(lambda end=end: end.close_count)
        assert (receiver.accepted, sender.network.bytes_sent) == ([], 0)


def test_silent_unauthenticated_connection_is_closed(loopback):
    endpoint = loopback.add_endpoint(failure_timeout_seconds=0.2)
    with socket.create_connection(parse_address(endpoint.network.address)) as client:
        loopback.wait_until(lambda: endpoint.network._connections)
        loopback.wait_until(lambda: not endpoint.network._connections)
        client.settimeout(60)
        assert len(client.recv(100)) < 30  # the admission byte and the nonce


def test_malformed_message_closes_the_link(loopback):
    first, second = connect_pair(loopback)
    loopback.send_messages(first, Receipt(1), "wrong type", Receipt(2))
    loopback.wait_until(lambda: first.close_count and second.close_count)
    assert second.messages == [Receipt(0), Receipt(1)]


def test_exceptions_of_callbacks_reach_on_error(loopback):
    first, second = connect_pair(loopback)
    second.link.on_message, second.link.on_close = Mock(side_effect=KeyError), Mock(side_effect=ValueError)
    loopback.send_messages(first, Receipt(1), Receipt(2))
    loopback.call(first.link.close)
    loopback.wait_until(lambda: len(loopback.errors) == 3)
    assert list(map(type, loopback.errors)) == [KeyError, KeyError, ValueError]
    loopback.errors.clear()


def test_closed_network_runs_no_callback_and_frees_its_port(loopback):
    first, second = connect_pair(loopback)
    acceptor, port = loopback.endpoints[1], parse_address(loopback.endpoints[1].network.address)[1]
    with pytest.raises(ConfigError, match=acceptor.network.address):
        loopback.add_endpoint(port)
    second.link.send(Receipt(1))
    loopback.run(acceptor.network.close())
    loopback.wait_until(lambda: first.close_count)
    assert (first.messages, second.close_count) == ([Receipt(1)], 0)
    assert loopback.add_endpoint(port).network.address == acceptor.network.address


@pytest.mark.parametrize(("round_trip_seconds", "expected_factor"), [(0.04, 1), (0.3, 5), (60.0, 8)])
def test_timeout_grows_with_the_round_trip_of_a_congested_link(
    loopback, monkeypatch, round_trip_seconds, expected_factor
):
    link = connect_pair(loopback)[0].link.connection
    assert 0 < loopback.call(link.read_round_trip_seconds) < 10
    monkeypatch.setattr(link._network, "failure_timeout_seconds", 1.0)
    monkeypatch.setattr(link, "read_round_trip_seconds", lambda: round_trip_seconds)
    assert loopback.call(link._network.count_timeout_ticks) == pytest.approx(8 * expected_factor)
