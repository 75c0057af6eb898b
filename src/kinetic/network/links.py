"""The implementation of `protocol.host.Link`: the use of a `Connection` from a start marker to an end marker."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from kinetic.protocol.context import ignore_event

if TYPE_CHECKING:
    from kinetic.network.connection import Connection


class SocketLink:
    def __init__(self, connection: "Connection", on_event: Callable[[], None]) -> None:
        self.connection = connection  # It may carry another link once this one is closed.
        self.on_message: Callable[[Any], None] = ignore_event
        self.on_close: Callable[[], None] = ignore_event
        self.on_event = on_event  # follows the two callbacks above
        self.is_closed = False
        self.close_reason = ""
        self.stage: int | None = None  # for traces: the stage that an accepted link's first message names

    @property
    def probe_address(self) -> str:
        return self.connection.probe_address

    def send(self, message: Any) -> None:
        if not self.is_closed:
            self.connection.send_message(self, message)

    def send_uncounted(self, message: Any) -> None:
        """Write a small message of one of `Network.interceptors` at once. It is in no trace or message count."""
        if not self.is_closed:
            self.connection.send_uncounted(message)

    def flush(self) -> None:
        self.connection.flush()

    def close(self) -> None:
        if not self.is_closed:
            self.connection.close_link()

    def mark_closed(self) -> None:
        self.is_closed = True
        self.on_message = self.on_close = ignore_event  # The owner's buffers are freed without a garbage collection.
