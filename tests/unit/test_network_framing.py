"""Property tests and fuzzing of the framing, the handshake and the receive path, without sockets."""

import asyncio
import itertools
import struct
from unittest.mock import Mock

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from kinetic.network import handshake
from kinetic.network.connection import Connection
from kinetic.network.framing import HEARTBEAT, LINK_END, LINK_START, FrameReader, PeerError, append_frame
from kinetic.network.handshake import Handshake
from tests.network_support import Endpoint

fuzz_settings = settings(max_examples=300, deadline=None, suppress_health_check=[HealthCheck.too_slow])
read_sizes = st.lists(st.integers(1, 100), min_size=1, max_size=8)


class Sample(msgspec.Struct, array_like=True, tag=1):
    name: str
    ids: list[int]
    data: bytes


def build_frame(payload):
    return struct.pack("!I", len(payload)) + payload


def iterate_reads(reader, data, sizes):
    """Copy `data` into the reader's buffers as a socket would, and yield the size of each read."""
    for size in itertools.cycle(sizes):
        if not data:
            return
        buffer = reader.get_buffer()
        byte_count = min(size, len(buffer), len(data))
        assert byte_count > 0
        buffer[:byte_count], data = data[:byte_count], data[byte_count:]
        yield byte_count


def create_handshake(*, is_dialer, secret=b"secret", run_id="run", acceptor_address="127.0.0.1:1"):
    return Handshake(run_id, secret, acceptor_address, is_dialer=is_dialer)


def deliver_frame(receiver, message):
    return receiver.process_frame(memoryview(msgspec.msgpack.encode(message)))


def receive_stream(data, sizes, *, is_authenticated):
    """Feed `data` to an accepted link. Return the delivered messages and the mock of the socket."""
    stream = Mock(is_closing=lambda: False, get_extra_info={"sockname": ("::1", 1)}.get)

    async def feed_link():
        endpoint = Endpoint({"message_type": Sample}, [])
        connection = Connection(endpoint.network)
        connection.connection_made(stream)
        hello_frame = bytearray()
        if is_authenticated:
            dialer = create_handshake(is_dialer=True, acceptor_address="[::1]:1")
            append_frame(hello_frame, dialer.process_frame(stream.write.call_args.args[0][4:]))
            hello_frame += LINK_START
        for byte_count in iterate_reads(connection, bytes(hello_frame) + data, sizes):
            connection.buffer_updated(byte_count)
            if stream.abort.called:
                break
        return [message for end in endpoint.accepted for message in end.messages]

    return asyncio.run(feed_link()), stream


samples = st.builds(Sample, st.text(max_size=8), st.lists(st.integers(0, 2**40), max_size=4), st.binary(max_size=60))


@st.composite
def mutate_sample(draw):
    payload = bytearray(msgspec.msgpack.encode(draw(samples)))
    payload[draw(st.integers(0, len(payload) - 1))] = draw(st.integers(0, 255))
    return bytes(payload)


@fuzz_settings
@given(
    st.lists(st.tuples(st.binary(max_size=80), st.binary(max_size=120), st.booleans())), read_sizes, st.integers(4, 99)
)
def test_any_segmentation_yields_the_same_frames(frames, sizes, shared_buffer_bytes):
    data = bytearray()
    for message, payload, has_heartbeat in frames:
        append_frame(data, message, len(payload))
        data += payload + HEARTBEAT * has_heartbeat
    shared_buffer = memoryview(bytearray(shared_buffer_bytes))
    reader, received = FrameReader(shared_buffer, None), []
    for byte_count in iterate_reads(reader, bytes(data), sizes):
        received += [
            (msgspec.msgpack.decode(body), payload or b"") for body, payload in reader.iterate_frames(byte_count)
        ]
        shared_buffer[:] = b"\xff" * shared_buffer_bytes  # another link's read
    assert received == [frame[:2] for frame in frames]


@fuzz_settings
@given(st.lists(st.one_of(samples.map(msgspec.msgpack.encode), mutate_sample(), st.binary(min_size=1))), read_sizes)
def test_messages_are_delivered_up_to_the_first_invalid_frame(payloads, sizes):
    expected = []
    for payload in payloads:
        try:
            expected.append(msgspec.msgpack.decode(payload, type=Sample))
        except (msgspec.DecodeError, UnicodeDecodeError, MemoryError):
            break
    messages, stream = receive_stream(b"".join(map(build_frame, payloads)), sizes, is_authenticated=True)
    assert messages == expected
    assert stream.abort.called == (len(expected) < len(payloads))


@fuzz_settings
@given(
    st.one_of(
        st.binary(),
        st.binary().map(build_frame),
        st.one_of(samples, st.lists(st.binary())).map(msgspec.msgpack.encode).map(build_frame),
    ),
    read_sizes,
)
def test_unauthenticated_peer_delivers_nothing_and_receives_only_the_nonce(data, sizes):
    messages, stream = receive_stream(data, sizes, is_authenticated=False)
    assert (messages, stream.write.call_count) == ([], 1)


@pytest.mark.parametrize("length", [1025, (1 << 31) + 20], ids=["long", "with payload"])
def test_oversized_frame_of_an_unauthenticated_peer_is_refused_at_its_header(length):
    _, stream = receive_stream(struct.pack("!I", length), [100], is_authenticated=False)
    assert stream.abort.called


@pytest.mark.parametrize("body", [b"", bytes(8), b"\xff" * 8])
def test_invalid_payload_length_closes_the_link(body):
    _, stream = receive_stream(struct.pack("!I", (1 << 31) + len(body)) + body, [100], is_authenticated=True)
    assert stream.abort.called


@fuzz_settings
@given(st.lists(st.lists(samples, max_size=3), min_size=1), read_sizes)
def test_messages_of_consecutive_links_are_delivered_in_any_segmentation(links, sizes):
    frames = [b"".join(build_frame(msgspec.msgpack.encode(message)) for message in link) for link in links]
    messages, stream = receive_stream(b"".join([LINK_END, LINK_START]).join(frames), sizes, is_authenticated=True)
    assert (messages, stream.abort.called) == (list(itertools.chain(*links)), False)


@pytest.mark.parametrize(
    "frames", [[LINK_START], [LINK_END, LINK_END], [LINK_END, build_frame(msgspec.msgpack.encode(Sample("", [], b"")))]]
)
def test_marker_or_message_out_of_order_closes_the_connection(frames):
    messages, stream = receive_stream(b"".join(frames), [100], is_authenticated=True)
    assert (messages, stream.abort.called) == ([], True)


def test_unencodable_message_leaves_the_send_buffer_unchanged():
    buffer = bytearray(b"queued")
    with pytest.raises(TypeError):
        append_frame(buffer, [1, object()])
    assert buffer == b"queued"


def test_hello_cannot_be_replayed_or_reflected():
    dialer, acceptor = create_handshake(is_dialer=True), create_handshake(is_dialer=False)
    hello = deliver_frame(dialer, acceptor.nonce)
    with pytest.raises(PeerError, match="secret"):
        deliver_frame(create_handshake(is_dialer=False), hello)
    reflected_dialer = create_handshake(is_dialer=True)
    with pytest.raises(PeerError, match="secret"):
        deliver_frame(reflected_dialer, deliver_frame(reflected_dialer, reflected_dialer.nonce))
    deliver_frame(dialer, deliver_frame(acceptor, hello))
    assert dialer.is_complete and acceptor.is_complete


def test_hello_cannot_be_relayed_to_another_port():
    dialer = create_handshake(is_dialer=True, acceptor_address="127.0.0.1:9")
    acceptor = create_handshake(is_dialer=False)
    with pytest.raises(PeerError, match="secret"):
        deliver_frame(acceptor, deliver_frame(dialer, acceptor.nonce))


def test_other_wire_version_is_refused(monkeypatch):
    acceptor = create_handshake(is_dialer=False)
    hello = deliver_frame(create_handshake(is_dialer=True), acceptor.nonce)
    monkeypatch.setattr(handshake, "WIRE_VERSION", handshake.WIRE_VERSION + 1)
    with pytest.raises(PeerError, match="wire version"):
        deliver_frame(acceptor, hello)
