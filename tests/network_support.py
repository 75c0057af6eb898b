"""Networks on loopback sockets that share one event loop, which synchronous tests run in steps."""

import asyncio
import ctypes
import socket
import struct

import uvloop

from kinetic.network.network import Network
from kinetic.protocol.messages import Message, Receipt
from kinetic.storage.transfer import TransferMessage

HOST = "127.0.0.1"
DEFAULT_OPTIONS = {
    "message_type": Message | TransferMessage,
    "run_id": "run",
    "secret": b"secret",
    "tls": None,
    "failure_timeout_seconds": 30,
}
_SO_ATTACH_FILTER = 26
_BPF_LOAD_LENGTH, _BPF_LOAD_WORD, _BPF_JUMP_IF_AT_LEAST, _BPF_RETURN, _BPF_RANDOM = 0x80, 0x20, 0x35, 0x06, 0xFFFFF038


class LinkEnd:
    """Records the callbacks of `link`."""

    def __init__(self, link, *messages):
        self.link, self.messages, self.close_count = link, list(messages), 0
        link.on_message, link.on_close = self.messages.append, self.count_close

    def count_close(self):
        self.close_count += 1


class Endpoint:
    def __init__(self, options, errors):
        self.accepted, self.event_count = [], 0
        callbacks = {"on_link": self.accept_link, "on_event": self.count_event, "on_error": errors.append}
        self.network = Network(**DEFAULT_OPTIONS | callbacks | options)

    def accept_link(self, link, message):
        self.accepted.append(LinkEnd(link, message))

    def count_event(self):
        self.event_count += 1


class Loopback:
    def __init__(self, **options):
        self.options, self.endpoints, self.errors = options, [], []
        self._runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
        self._runner.get_loop().set_exception_handler(lambda _, context: self.errors.append(context))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self._runner:
            for endpoint in self.endpoints:
                self.run(endpoint.network.close())
        assert self.errors == []

    def run(self, coroutine):
        return self._runner.run(asyncio.wait_for(coroutine, 60))

    def call(self, function, *arguments):
        async def call_function():
            return function(*arguments)

        return self.run(call_function())

    def wait_until(self, condition):
        async def poll_condition():
            while not condition():
                await asyncio.sleep(0.002)

        self.run(poll_condition())

    def add_endpoint(self, port=0, **options):
        endpoint = self.call(Endpoint, self.options | options, self.errors)
        self.endpoints.append(endpoint)
        if port is not None:
            self.run(endpoint.network.listen(HOST, port, HOST))
        return endpoint

    def open_link(self, endpoint, address, *messages):
        end = LinkEnd(endpoint.network.open_link(address))
        self.send_messages(end, *messages)
        return end

    def send_messages(self, end, *messages):
        for message in messages:
            end.link.send(message)
        for endpoint in self.endpoints:
            self.call(endpoint.network.flush)


def connect_hosts(loopback, count):
    """Return an endpoint, `count` peers with an address each, and its links to them."""
    endpoint, peers, ends = loopback.add_endpoint(), [], []
    for host in (f"127.0.0.{index + 2}" for index in range(count)):
        peers.append(peer := loopback.add_endpoint(port=None))
        ends.append(loopback.open_link(endpoint, loopback.run(peer.network.listen(host, 0, host)), Receipt(0)))
    loopback.wait_until(lambda: all(peer.accepted for peer in peers))
    return endpoint, peers, ends


def drop_packets(end, *, length_min=0, probability=1.0):
    """Let the kernel drop packets of at least `length_min` bytes that arrive at the socket of `end`."""
    instructions = [
        (_BPF_LOAD_LENGTH, 0, 0, 0),
        (_BPF_JUMP_IF_AT_LEAST, 0, 3, length_min),
        (_BPF_LOAD_WORD, 0, 0, _BPF_RANDOM),
        (_BPF_JUMP_IF_AT_LEAST, 1, 0, int(probability * 0xFFFFFFFF)),
        (_BPF_RETURN, 0, 0, 0),
        (_BPF_RETURN, 0, 0, 0xFFFFFFFF),
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in instructions))
    option = struct.pack("HP", len(instructions), ctypes.addressof(program))
    end.link.connection._stream.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, option)
