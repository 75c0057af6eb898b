"""A worker's place in the job, runs of failures, and links that end in the same process."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from kinetic.protocol.host import Host, Link
from kinetic.protocol.messages import Message
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Member
from kinetic.protocol.recovery.witness import Witness

_BACKOFF_RESET_RATIO, _BACKOFF_RATIO_MAX = 3, 64
_LARGE_STAGE_REPLICAS = 8


def ignore_event(*_: object) -> None:
    pass


@dataclass(slots=True)
class Quota:
    """The stage's part of the newest `PoolRecord` that the node knows."""

    number: int = 0
    replica_count: int = 0  # 0 until the leader has read the record


@dataclass(frozen=True, slots=True)
class Context:
    plan: Plan
    stage: int
    member: Member
    host: Host
    open_link: Callable[[str], Link]  # also to `member.address`
    open_scatter_link: Callable[[str], Link]  # for a subscription; see `scatter`
    witness: Witness = field(default_factory=Witness)
    quota: Quota = field(default_factory=Quota)

    @property
    def replica_count(self) -> int:
        """The replicas that the stage should have. On a cluster it follows the number of workers."""
        return self.quota.replica_count or self.plan.replica_count

    @property
    def reduction_replica_count(self) -> int:
        """The replicas for which the reduction is chosen. A stage that shrinks keeps the plan's."""
        return max(self.quota.replica_count, self.plan.replica_count)

    @property
    def has_relays(self) -> bool:
        return self.plan.reduction == "tree" or self.replica_count >= (self.plan.tree_replicas_min or math.inf)

    @property
    def is_large(self) -> bool:
        """Whether the stage has so many links that a change of its roles or members causes a burst of handshakes."""
        return self.replica_count >= _LARGE_STAGE_REPLICAS

    def update_quota(self, number: int, replica_count: int) -> None:
        if number >= self.quota.number and replica_count:
            self.quota.number, self.quota.replica_count = number, replica_count


class Alarm:
    """Wakes the node for a deadline that often moves, with one timer at a time."""

    def __init__(self, host: Host) -> None:
        self._host, self._wake_at = host, -math.inf

    def wake_by(self, deadline: float) -> bool:
        """Return whether `deadline` has passed. If not, wake the node by then, so that the caller asks again."""
        now = self._host.now
        if now < deadline < math.inf and not now < self._wake_at <= deadline:
            self._wake_at = deadline
            self._host.wake_after(deadline - now)
        return now >= deadline


class Stall:
    """A run of failures. It lasts until the newest one, so a long transfer that follows them does not lengthen it."""

    def __init__(self) -> None:
        self._started_at: float | None = None
        self.seconds = self.failed_at = 0.0

    def __bool__(self) -> bool:
        return self._started_at is not None

    def add_failure(self, now: float) -> None:
        self._started_at = now if self._started_at is None else self._started_at
        self.seconds, self.failed_at = now - self._started_at, now


class Backoff:
    """A period after a failure, which doubles if the next failure follows soon."""

    def __init__(self, seconds_min: float) -> None:
        self._seconds_min, self._seconds, self.ends_at = seconds_min, 0.0, float("-inf")

    def add_failure(self, now: float) -> None:
        is_repeated = now < self.ends_at + _BACKOFF_RESET_RATIO * self._seconds
        self._seconds = (
            min(2 * self._seconds, _BACKOFF_RATIO_MAX * self._seconds_min) if is_repeated else self._seconds_min
        )
        self.extend_period(now)

    def extend_period(self, now: float) -> None:
        """The newest failure still lasts."""
        self.ends_at = now + self._seconds


class NullLink:
    """A `Link` without another end."""

    on_message: Callable[[Any], None] = ignore_event
    on_close: Callable[[], None] = ignore_event

    def send(self, message: Message) -> None:
        pass

    def close(self) -> None:
        pass


class LocalLink:
    """A `Link` whose messages wait in `queue`, which the node drains. None stands for the closing of the other end."""

    def __init__(self, queue: deque[tuple["LocalLink", Message | None]], peer: "LocalLink | None" = None) -> None:
        self._queue = queue
        self.peer: LocalLink = peer or LocalLink(queue, self)
        self.on_message: Callable[[Any], None] = ignore_event
        self.on_close: Callable[[], None] = ignore_event
        self._is_open = True

    def send(self, message: Message) -> None:
        if self._is_open:
            self._queue.append((self.peer, message))

    def close(self) -> None:
        if self._is_open:
            self._is_open = False
            self._queue.append((self.peer, None))

    def deliver_message(self, message: Message | None) -> None:
        if self._is_open and message is not None:
            self.on_message(message)
        elif self._is_open:
            self._is_open = False
            self.on_close()
