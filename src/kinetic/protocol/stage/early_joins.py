"""The links of replicas that know of a term before this node, which is still claiming it or awaits its first sync."""

from collections.abc import Callable
from functools import partial

from kinetic.protocol.context import Context, ignore_event
from kinetic.protocol.host import Link
from kinetic.protocol.messages import Message


class EarlyJoins:
    def __init__(self, context: Context, timeout_seconds: float) -> None:
        self._host, self._timeout_seconds = context.host, timeout_seconds
        self._awaited_at = context.host.now
        self._links: dict[Link, tuple[float, list[Message]]] = {}  # with the time of the join, and all messages

    def add_link(self, link: Link, message: Message) -> None:
        """Later reports are kept too, since they may return batches."""
        messages: list[Message] = [message]
        self._links[link] = self._host.now, messages
        link.on_message, link.on_close = messages.append, partial(self._close_link, link)

    def handle_tick(self, *, may_await_transfer: bool = False) -> None:
        """The timeout does not run while the leader's state may be occupying its link."""
        self._awaited_at = self._host.now if may_await_transfer else self._awaited_at
        for link, (joined_at, _) in list(self._links.items()):
            if self._host.now - max(joined_at, self._awaited_at) > self._timeout_seconds:
                self._close_link(link)

    def deliver_messages(self, accept_link: Callable[[Link, Message], None]) -> None:
        links, self._links = self._links, {}
        for link, (_, (join, *reports)) in links.items():
            link.on_message = link.on_close = ignore_event
            accept_link(link, join)
            for report in reports:
                link.on_message(report)

    def _close_link(self, link: Link) -> None:
        del self._links[link]
        link.close()
