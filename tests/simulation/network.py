"""The simulated network: ordered links that share each machine's bandwidth, and that close by reset or by silence."""

import math
from collections import deque

import msgspec

from kinetic.protocol import messages
from tests.simulation.model import Blob

RESET = math.inf  # a filter's result that breaks the link instead of delivering the message
_SMALL_MESSAGE_BYTES = 1 << 17  # a message up to this size takes no bandwidth from other links
_BLOB_FIELDS = {
    messages.Forward: "payload",
    messages.Backward: "gradient",
    messages.Contribution: "data",
    messages.Weights: "data",
    messages.Chunk: "data",
}
_ENCODER = msgspec.msgpack.Encoder(enc_hook=lambda blob: b"")
_DECODER = msgspec.msgpack.Decoder(messages.Message)


def copy_message(message):
    """Return what the receiver decodes, and the size on the wire. Anything but a protocol message passes as it is."""
    if not isinstance(message, msgspec.Struct):
        return message, len(message) if type(message) is Blob else 100
    if type(message) is messages.WeightsReply and message.weights:
        weights, byte_count = copy_message(message.weights)
        return messages.WeightsReply(weights), byte_count
    data = _ENCODER.encode(message)
    copy, byte_count = _DECODER.decode(data), len(data)
    if (name := _BLOB_FIELDS.get(type(message))) and type(blob := getattr(message, name)) is Blob:
        setattr(copy, name, Blob(blob.value, len(blob)))
        byte_count += len(blob)
    return copy, byte_count


def _ignore_event(*_):
    pass


class LinkEnd:
    """Implements `Link`. Heartbeats are not events: `Network.refresh_links` derives whether they would arrive."""

    is_client = False  # Its handshake compares no epochs.

    def __init__(self, network, process, remote_address):
        self._network, self._scheduler = network, network.scheduler
        self.process, self.remote_address = process, remote_address
        self.stage = None  # of the node that owns this end
        self.peer = None  # until the dial has succeeded
        self.on_message = self.on_close = _ignore_event
        self.is_open = True  # as the network sees it; the owner learns of a change from its event queue
        self.queue = deque()  # [message, bytes left, earliest time]; the message None closes the peer
        self._transfer_token = None  # names the event that ends the wait of the first message
        self._rate = self._rate_changed_at = 0.0
        self._has_callbacks = True
        self._arrival_time = 0.0
        self._silence_token = None
        network.open_ends[self] = None

    def send(self, message):
        network = self._network
        if not self.is_open:
            return
        copy, byte_count = copy_message(message)
        if type(message) is messages.Handover and message.data:
            byte_count += network.file_bytes
        network.on_send(self, message, byte_count)
        delay_seconds = 0.0
        for select_delay in network.filters:
            delay_seconds += select_delay(self.process.address, self.remote_address, message) or 0.0
        held_until = self._scheduler.now + delay_seconds if delay_seconds else 0.0
        self.queue.append([copy, byte_count, held_until])
        self.transmit_queue()

    def close(self):
        self._has_callbacks = False
        self.on_message = self.on_close = _ignore_event
        self.shut_down(should_flush=self._network.random.random() < 0.7)

    def shut_down(self, *, should_flush=False, is_silent=False):
        """Close this end in the network. The peer learns of it from a last message, or else from the silence."""
        if not self.is_open:
            return
        self.is_open = False
        del self._network.open_ends[self]
        if not should_flush or self._transfer_token or not self.peer:
            self._stop_transfer()
            self.queue.clear()
        if self.peer:
            if not is_silent:
                self.queue.append([None, 0, 0.0])
                self.transmit_queue()
            self.peer.refresh_state()

    def break_link(self, *, is_silent=False):
        if self.is_open:
            self.shut_down(is_silent=is_silent)
            self.process.queue_event(self._handle_close)

    def refresh_state(self):
        """Dial if necessary, resume sending, and start or stop the timer that closes a silent link."""
        if not self.is_open:
            return
        network, address = self._network, self.process.address
        is_blocked = network.is_blocked(self.remote_address, address)
        if not self.peer and not is_blocked and not network.is_blocked(address, self.remote_address):
            remote = network.processes.get(self.remote_address)
            if remote and (self.is_client or remote.epoch == self.process.epoch):
                self.peer = LinkEnd(network, remote, address)
                self.peer.peer, self.peer.on_message = self, self.peer._accept_link
                self._arrival_time = self._scheduler.now + 2 * network.draw_latency()
            elif remote or self.remote_address in network.refusing_addresses:  # The handshake compares the epochs.
                self._scheduler.call_later(2 * network.draw_latency(), self.break_link)
        if not self._can_transmit():
            self._stop_transfer()
        self.transmit_queue()
        if self.peer and self.peer.is_open and not is_blocked and not self.peer.process.is_paused:
            self._silence_token = None
        elif not self._silence_token:
            self._silence_token = token = object()
            # The last heartbeat arrived up to one period ago.
            seconds = network.timeout_seconds * (1 - bool(self.peer) * network.random.random() / 6)
            self._scheduler.call_later(seconds / self.process.machine.clock_rate, self._handle_silence, token)

    def transmit_queue(self):
        network, now, queue = self._network, self._scheduler.now, self.queue
        if self._transfer_token or not queue or not self._can_transmit():
            return
        sender, receiver = self.process.machine, self.peer.process.machine
        while queue:
            message, byte_count, held_until = queue[0]
            if held_until == RESET:
                self.break_link(is_silent=network.random.random() < 0.3)
                return
            if held_until > now:
                self._transfer_token = object()
                self._scheduler.call_at(held_until, self._continue_queue, self._transfer_token, byte_count)
                return
            if byte_count > _SMALL_MESSAGE_BYTES:
                sender.sending[self] = receiver.receiving[self] = None
                self._share_bandwidth()
                return
            queue.popleft()
            seconds = network.draw_latency() + byte_count / min(sender.bytes_per_second, receiver.bytes_per_second)
            self._arrival_time = max(now + seconds, self._arrival_time + 1e-9)
            self._scheduler.call_at(self._arrival_time, self.peer._receive_message, message)

    def _can_transmit(self):
        network, process = self._network, self.process
        is_blocked = network.partitions and network.is_blocked(process.address, self.remote_address)
        return self.peer and not process.is_paused and not is_blocked

    def _share_bandwidth(self):
        """The large transfers of a machine get equal shares of its bandwidth, each way."""
        now = self._scheduler.now
        for end in self.process.machine.sending | self.peer.process.machine.receiving:
            sender, receiver = end.process.machine, end.peer.process.machine
            rate = min(
                sender.bytes_per_second / len(sender.sending), receiver.bytes_per_second / len(receiver.receiving)
            )
            if rate != end._rate:
                end._set_rate(rate)
                end._transfer_token = object()
                self._scheduler.call_at(now + end.queue[0][1] / rate, end._continue_queue, end._transfer_token, 0)

    def _set_rate(self, rate):
        now = self._scheduler.now
        self.queue[0][1] = max(0, self.queue[0][1] - self._rate * (now - self._rate_changed_at))
        self._rate, self._rate_changed_at = rate, now

    def _stop_transfer(self):
        self._transfer_token = None
        if self._rate:
            self._set_rate(0.0)
            del self.process.machine.sending[self], self.peer.process.machine.receiving[self]
            self._share_bandwidth()

    def _continue_queue(self, token, remaining_bytes):
        if token is self._transfer_token:
            self._stop_transfer()
            self.queue[0][1] = remaining_bytes
            self.transmit_queue()

    def _receive_message(self, message):
        if message is None:
            self.break_link(is_silent=True)
        elif self.is_open:
            self.process.queue_event(self._handle_message, message)

    def _handle_silence(self, token):
        if token is self._silence_token:
            self.break_link()

    def _handle_message(self, message):
        if self._has_callbacks:
            self._network.on_receive(self, message)
            self.on_message(message)

    def _handle_close(self):
        if self._has_callbacks:
            on_close = self.on_close
            self.close()
            on_close()

    def _accept_link(self, message):
        self.on_message = _ignore_event
        self.process.accept_link(self, message)


class Network:
    def __init__(self, scheduler, random, latency_seconds, timeout_seconds):
        self.scheduler, self.random = scheduler, random
        self._latency_seconds, self.timeout_seconds = latency_seconds, timeout_seconds
        self.file_bytes = 0  # for which a fake version file stands
        self.processes = {}  # by address
        self.refusing_addresses = set()  # the host is up and no process listens; any other unknown address is silent
        self.open_ends = {}  # a set in a reproducible order
        self.partitions = []  # functions of (sender, receiver) that return whether this direction is blocked
        # Functions of (sender, receiver, message). They return None, RESET, or seconds for which the message occupies
        # its link, which stays open as it does during a large transfer.
        self.filters = []
        self.on_send = self.on_receive = _ignore_event

    def draw_latency(self):
        return self._latency_seconds * (0.5 + self.random.random())

    def is_blocked(self, sender, receiver):
        return sender != receiver and any(is_blocked(sender, receiver) for is_blocked in self.partitions)

    def open_link(self, process, address, *, is_client=False):
        end = LinkEnd(self, process, address)
        end.is_client = is_client
        end.refresh_state()
        return end

    def probe_process(self, process, address, timeout_seconds, on_result):
        deadline = self.scheduler.now + timeout_seconds / process.machine.clock_rate

        def poll_process():
            remote = self.processes.get(address)
            is_blocked = self.is_blocked(process.address, address) or self.is_blocked(address, process.address)
            has_answer = not is_blocked and (not remote.is_paused if remote else address in self.refusing_addresses)
            if has_answer or self.scheduler.now >= deadline:
                process.queue_event(on_result, has_answer and remote is not None)
            else:
                self.scheduler.call_at(min(deadline, self.scheduler.now + timeout_seconds / 4), poll_process)

        self.scheduler.call_later(4 * self.draw_latency(), poll_process)

    def get_ends(self, process):
        return [end for end in self.open_ends if end.process is process]

    def add_partition(self, is_blocked):
        self.partitions.append(is_blocked)
        self.refresh_links()

    def remove_partition(self, is_blocked):
        self.partitions.remove(is_blocked)
        self.refresh_links()

    def refresh_links(self):
        """Call this after any change of who can hear whom."""
        for end in list(self.open_ends):
            end.refresh_state()
