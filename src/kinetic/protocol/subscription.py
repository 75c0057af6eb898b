"""Links that carry weights down and sums up, with credit in bytes so that neither end queues without bound."""

from collections.abc import Callable
from typing import Any

from kinetic.protocol.host import Link
from kinetic.protocol.messages import Contribution, Receipt, Weights

_MESSAGE_OVERHEAD_BYTES = 256


def count_bytes(message: Contribution | Weights) -> int:
    return len(message.data) + _MESSAGE_OVERHEAD_BYTES


class Subscription:
    """Either end of such a link. `on_message` gets everything but receipts, and `on_credit` follows each of those."""

    def __init__(
        self,
        link: Link,
        window_bytes: int,
        *,
        on_message: Callable[[Any], None],
        on_credit: Callable[[], None],
        on_close: Callable[[], None],
    ) -> None:
        self.link = link
        self._window_bytes = window_bytes
        self._on_message, self._on_credit = on_message, on_credit
        self._sent_bytes = self._newest_bytes = self._consumed_bytes = 0
        link.on_message, link.on_close = self._handle_message, on_close

    @property
    def has_credit(self) -> bool:
        return self._sent_bytes < self._window_bytes

    @property
    def has_reserve(self) -> bool:
        """Whether one urgent message may follow the one that crossed the window."""
        return self._sent_bytes - self._newest_bytes < self._window_bytes

    def send_data(self, message: Contribution | Weights) -> None:
        self._newest_bytes = count_bytes(message)
        self._sent_bytes += self._newest_bytes
        self.link.send(message)

    def return_credit(self, byte_count: int) -> None:
        self._consumed_bytes += byte_count
        if 2 * self._consumed_bytes >= self._window_bytes:
            self.link.send(Receipt(self._consumed_bytes))
            self._consumed_bytes = 0

    def _handle_message(self, message: Any) -> None:
        if type(message) is Receipt:
            self._sent_bytes -= message.byte_count
            self._on_credit()
        else:
            self._on_message(message)


class Publisher:
    """The parent's ends. A subscriber that is out of credit skips versions, and then gets the newest."""

    def __init__(self, window_bytes: int, on_contribution: Callable[[Subscription, Contribution], None]) -> None:
        self._window_bytes = window_bytes
        self._on_contribution = on_contribution
        self._weights: Weights | None = None
        self.sent_steps: dict[Subscription, int] = {}

    @property
    def weights_bytes(self) -> int:
        return len(self._weights.data) if self._weights else 0

    def add_link(self, link: Link) -> None:
        def remove_subscription() -> None:
            del self.sent_steps[subscription]

        subscription: Subscription = Subscription(
            link,
            self._window_bytes,
            on_message=lambda message: self._on_contribution(subscription, message),
            on_credit=lambda: self._send_weights(subscription),
            on_close=remove_subscription,
        )
        self.sent_steps[subscription] = -1
        self._send_weights(subscription)

    def publish_weights(self, weights: Weights) -> None:
        self._weights = weights
        for subscription in self.sent_steps:
            self._send_weights(subscription)

    def close(self) -> None:
        for subscription in self.sent_steps:
            subscription.link.close()
        self.sent_steps.clear()
        self._weights = None

    def _send_weights(self, subscription: Subscription) -> None:
        weights = self._weights
        if weights and subscription.has_credit and self.sent_steps[subscription] < weights.step:
            self.sent_steps[subscription] = weights.step
            subscription.send_data(weights)
