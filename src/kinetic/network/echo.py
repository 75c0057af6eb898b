"""Measures round trips on a process's existing links, for its `LagDetector`, and fetches the peers' losses."""

import time
from collections.abc import Callable

from msgspec import Struct

from kinetic.network.links import SocketLink
from kinetic.network.network import Network
from kinetic.network.packet_loss import LossReport
from kinetic.network.path_monitor import get_host
from kinetic.protocol.lag import LagDetector


class EchoRequest(Struct, array_like=True, tag=True, gc=False):
    sent_at: float  # on the sender's clock without its stalls
    padding: bytes = b""


class EchoReply(Struct, array_like=True, tag=True, gc=False):
    sent_at: float
    usual_seconds: float  # the replier's `LagDetector.round_trip_seconds`
    zone: str
    losses: LossReport | None = None  # between different hosts


class EchoService:
    """Asks one peer after another: one at each tick, and the next at once while the detector suspects this process."""

    def __init__(
        self, network: Network, detector: LagDetector, get_stall_seconds: Callable[[], float], zone: str
    ) -> None:
        self._network, self._detector, self._get_stall_seconds = network, detector, get_stall_seconds
        self._address, self._zone = "", zone  # the former of the peer that was asked last
        network.interceptors |= {EchoRequest: self._send_reply, EchoReply: self._handle_reply}

    def send_request(self) -> None:
        if links := self._network.list_peer_links():
            self._address = min((address for address in links if address > self._address), default=min(links))
            padding = self._network.paths.create_padding(get_host(self._address))
            links[self._address].send_uncounted(EchoRequest(self._read_clock(), padding))

    def _read_clock(self) -> float:
        stall_seconds = self._get_stall_seconds()
        return time.monotonic() - stall_seconds

    def _send_reply(self, link: SocketLink, message: EchoRequest) -> None:
        host = get_host(link.probe_address)
        losses = (
            None if host == get_host(self._network.address) else self._network.paths.packet_loss.create_report(host)
        )
        link.send_uncounted(EchoReply(message.sent_at, self._detector.round_trip_seconds, self._zone, losses))

    def _handle_reply(self, link: SocketLink, message: EchoReply) -> None:
        seconds = self._read_clock() - message.sent_at
        if message.zone != self._zone:
            round_trips = self._detector.remote_round_trips
            round_trips[link.probe_address] = min(round_trips.get(link.probe_address, seconds), seconds)
            return
        if message.losses:
            self._network.paths.packet_loss.record_report(
                time.monotonic(), get_host(link.probe_address), message.losses
            )
        if self._detector.record_round_trip(time.monotonic(), link.probe_address, seconds, message.usual_seconds):
            self.send_request()
