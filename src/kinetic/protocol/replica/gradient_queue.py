"""The gradients that await a backward pass."""

import itertools
from collections import deque
from collections.abc import Callable

from kinetic.protocol.replica.attempt import Attempt


class GradientQueue:
    """Keeps the order of arrival, but skips the attempts whose sender has no credit for the pass's result."""

    def __init__(self, has_credit: Callable[[Attempt], bool]) -> None:
        self._has_credit = has_credit
        self._queues: dict[object, deque[tuple[int, Attempt]]] = {}  # by sender; none is empty
        self._arrival_numbers = itertools.count()

    def __bool__(self) -> bool:
        return bool(self._queues)

    def add_attempt(self, attempt: Attempt) -> None:
        self._queues.setdefault(attempt.sender, deque()).append((next(self._arrival_numbers), attempt))

    def find_next(self) -> Attempt | None:
        """A dropped attempt needs no credit, which a closed link would never return."""
        entry = None
        for queue in self._queues.values():
            head = queue[0]
            if (not entry or head < entry) and (head[1].is_dropped or self._has_credit(head[1])):
                entry = head
        return entry[1] if entry else None

    def pop_attempt(self, attempt: Attempt) -> None:
        """Remove a result of `find_next`."""
        queue = self._queues[attempt.sender]
        if len(queue) == 1:
            del self._queues[attempt.sender]
        queue.popleft()
