"""Links that reuse the connections of earlier ones."""

import asyncio
import random

import pytest

from kinetic.network import pool
from kinetic.protocol.messages import Backward, Receipt
from tests.network_support import LinkEnd, Loopback
from tests.unit.test_network_links import create_tls_contexts


@pytest.fixture(params=["secret", "tls"])
def loopback(request, tmp_path):
    options = {"secret": None, "tls": create_tls_contexts(tmp_path)} if request.param == "tls" else {}
    with Loopback(**options) as created:
        yield created


def open_pooled_link(loopback, dialer, acceptor, *messages):
    end = LinkEnd(loopback.call(dialer.network.open_pooled_link, acceptor.network.address))
    loopback.send_messages(end, *messages)
    return end


def connect_pair(loopback, dialer, acceptor):
    """Return the dialer's and the acceptor's end of a pooled link that has carried `Receipt(0)`."""
    count, end = len(acceptor.accepted), open_pooled_link(loopback, dialer, acceptor, Receipt(0))
    loopback.wait_until(lambda: len(acceptor.accepted) > count)
    return end, acceptor.accepted[-1]


def close_pair(loopback, first, second):
    loopback.call(first.link.close)
    loopback.wait_until(lambda: first.link.connection.is_idle and second.link.connection.is_idle)


@pytest.mark.parametrize("closing_index", [0, 1])
def test_next_link_reuses_the_connection_and_the_closed_one_cannot_affect_it(loopback, closing_index):
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    ends = connect_pair(loopback, dialer, acceptor)
    closer, other = ends[closing_index], ends[1 - closing_index]
    closer.link.send(Receipt(1))
    close_pair(loopback, closer, other)
    assert (other.messages[-1], other.close_count, closer.close_count) == (Receipt(1), 1, 0)
    first, second = connect_pair(loopback, dialer, acceptor)
    assert first.link.connection is ends[0].link.connection
    for end in ends:
        loopback.send_messages(end, Receipt(2))
        loopback.call(end.link.send_uncounted, Receipt(2))
        loopback.call(end.link.close)
    loopback.send_messages(first, Receipt(3))
    loopback.send_messages(second, Receipt(4))
    loopback.wait_until(lambda: first.messages and len(second.messages) > 1)
    assert (first.messages, second.messages) == ([Receipt(4)], [Receipt(0), Receipt(3)])
    assert (first.close_count, second.close_count) == (0, 0)


def test_open_links_share_no_connection(loopback):
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    assert len({connect_pair(loopback, dialer, acceptor)[0].link.connection for _ in range(3)}) == 3


def test_link_that_replaces_another_at_once_gets_none_of_its_messages(loopback):
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    first, second = connect_pair(loopback, dialer, acceptor)

    def replace_link():
        second.link.send(Backward(0, bytes(100_000), None))
        second.link.flush()
        first.link.close()
        end = LinkEnd(dialer.network.open_pooled_link(acceptor.network.address))
        end.link.send(Receipt(1))
        dialer.network.flush()
        return end

    third = loopback.call(replace_link)
    loopback.wait_until(lambda: len(acceptor.accepted) == 2)
    loopback.send_messages(acceptor.accepted[1], Receipt(2))
    loopback.wait_until(lambda: third.messages)
    assert third.link.connection is first.link.connection
    assert (first.messages, third.messages, acceptor.accepted[1].messages) == ([], [Receipt(2)], [Receipt(1)])


@pytest.mark.parametrize("seed", range(4))
def test_each_link_gets_a_prefix_of_its_own_messages_under_random_closes(loopback, seed):
    dialer, acceptor, generator = loopback.add_endpoint(), loopback.add_endpoint(), random.Random(seed)
    dialed, sent = [], {}

    def send_message(end, size):
        message = Backward(generator.getrandbits(31), bytes(size), None)
        sent.setdefault(end, []).append(message.ticket)
        end.link.send(message)

    async def run_operations():
        for _ in range(1500):
            ends = [end for end in dialed + acceptor.accepted if not end.link.is_closed]
            if len(ends) < 4:
                dialed.append(LinkEnd(dialer.network.open_pooled_link(acceptor.network.address)))
                send_message(dialed[-1], 0)
            elif generator.random() < 0.2:
                generator.choice(ends).link.close()
            else:
                send_message(generator.choice(ends), generator.choice([0, 10, 70_000] * 10 + [3 << 20]))
            if generator.random() < 0.5:
                dialer.network.flush()
                acceptor.network.flush()
                await asyncio.sleep(generator.choice([0, 0, 0.001]))
        for end in dialed:
            end.link.close()

    loopback.run(run_operations())
    loopback.wait_until(lambda: not any(item.link for item in acceptor.network._connections))
    dialed_by_ticket = {sent[end][0]: end for end in dialed}
    for accepted in acceptor.accepted:
        peer = dialed_by_ticket.pop(accepted.messages[0].ticket)
        for sender, receiver in [(peer, accepted), (accepted, peer)]:
            tickets = [message.ticket for message in receiver.messages]
            assert tickets == sent.get(sender, [])[: len(tickets)]
            assert receiver.close_count <= 1
    assert len({end.link.connection for end in acceptor.accepted}) < len(acceptor.accepted)


def test_close_does_not_wait_for_a_large_message(loopback):
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    first, second = connect_pair(loopback, dialer, acceptor)
    loopback.call(second.link.connection._stream.pause_reading)
    loopback.send_messages(first, Backward(0, bytes(64 << 20), None))
    loopback.call(first.link.close)
    assert connect_pair(loopback, dialer, acceptor)[0].link.connection is not first.link.connection


def test_link_that_closes_during_the_handshake_leaves_its_connection_to_the_next(loopback):
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()

    def open_and_close_link():
        link = dialer.network.open_pooled_link(acceptor.network.address)
        link.send(Backward(0, bytes(1 << 20), None))
        link.send(Receipt(1))
        link.close()
        return link

    closed_link = loopback.call(open_and_close_link)
    first, second = connect_pair(loopback, dialer, acceptor)
    assert first.link.connection is closed_link.connection
    assert (acceptor.accepted, second.messages) == ([second], [Receipt(0)])


def test_idle_connection_sends_nothing_and_outlasts_the_timeout(loopback):
    loopback.options["failure_timeout_seconds"] = 0.8
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    first, second = connect_pair(loopback, dialer, acceptor)
    close_pair(loopback, first, second)
    byte_counts = dialer.network.bytes_sent, acceptor.network.bytes_sent
    loopback.run(asyncio.sleep(1.2))
    assert (dialer.network.bytes_sent, acceptor.network.bytes_sent) == byte_counts
    assert not dialer.network.list_peer_links()
    assert connect_pair(loopback, dialer, acceptor)[0].link.connection is first.link.connection


@pytest.mark.parametrize("changed_index", [0, 1])
def test_connection_of_an_earlier_epoch_carries_no_further_link(loopback, changed_index):
    endpoints = dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    close_pair(loopback, *connect_pair(loopback, dialer, acceptor))
    endpoints[changed_index].network.set_epoch(1)
    end = open_pooled_link(loopback, dialer, acceptor, Receipt(1))
    loopback.wait_until(lambda: end.close_count)
    assert len(acceptor.accepted) == 1
    endpoints[1 - changed_index].network.set_epoch(1)
    assert connect_pair(loopback, dialer, acceptor)[1].messages == [Receipt(0)]


def test_failed_link_closes_the_unused_connections_to_its_peer(loopback):
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    unused, failing, other = (connect_pair(loopback, dialer, acceptor) for _ in range(3))
    close_pair(loopback, *unused)
    loopback.call(failing[1].link.connection.abort, "the test has reset it")
    loopback.wait_until(lambda: len(dialer.network._connections) == len(acceptor.network._connections) == 1)
    assert (failing[0].close_count, other[0].close_count) == (1, 0)


def test_pool_keeps_the_most_recently_used_connections_until_they_expire(loopback, monkeypatch):
    monkeypatch.setattr(pool, "UNUSED_COUNT_MAX", 2)
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    pairs = [connect_pair(loopback, dialer, acceptor) for _ in range(4)]
    connections, now = [first.link.connection for first, _ in pairs], loopback.call(dialer.network.loop.time)
    for index, pair in enumerate(pairs[:3]):
        loopback.call(dialer.network._pool.run_tick, now + index)
        close_pair(loopback, *pair)
    loopback.call(dialer.network._pool.run_tick, now + 3)
    assert [item.is_closing for item in connections] == [True, False, False, False]
    loopback.call(dialer.network._pool.run_tick, now + 2 * pool.UNUSED_SECONDS_MAX)
    assert [item.is_closing for item in connections] == [True, True, True, False]
    loopback.wait_until(lambda: len(acceptor.network._connections) == 1)


def test_prepared_links_need_no_further_connection(loopback):
    dialer, acceptor = loopback.add_endpoint(), loopback.add_endpoint()
    dialer.network._pool._spread_seconds = 0.01

    def prepare_links():
        dialer.network.prepare_links(acceptor.network.address, 2)
        return sum(item.is_idle for item in dialer.network._connections) == 2

    loopback.wait_until(prepare_links)
    prepared = set(dialer.network._connections)
    assert acceptor.accepted == []
    assert {connect_pair(loopback, dialer, acceptor)[0].link.connection for _ in range(2)} == prepared
    loopback.call(prepare_links)
    assert dialer.network._connections == prepared
