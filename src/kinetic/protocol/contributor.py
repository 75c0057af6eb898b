"""A replica's view of one ledger (`applied` or `fed_back`), and its contributions to that ledger."""

from collections import deque
from collections.abc import Callable

from pyroaring import BitMap

from kinetic.protocol.attempt import Attempt
from kinetic.protocol.context import Context
from kinetic.protocol.invariants import require_empty, require_equal
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.messages import Contribution, Weights


class Contributor:
    """The view may lag behind the leader's. That costs a refusal and a recomputation, never a second update."""

    def __init__(self, context: Context, *, is_feedback: bool, take_terms: Callable[[], bytes]) -> None:
        self._context = context
        self._is_feedback = is_feedback
        self._take_terms = take_terms
        self.accepted = BitMap()
        self.saved = BitMap()
        self.open: list[Attempt] = []  # in the model's accumulator
        self.retries: deque[Attempt] = deque()  # refused, lost or deferred
        self._pending: deque[tuple[int, list[Attempt]]] = deque()  # sent and not yet settled, by number
        self._claimed: set[int] = set()  # the batches of `open` and `_pending`
        self._tags: list[bytes] = []
        self._oldest_feedback_step = 0
        self._is_retry = False
        self.oldest_step = 0
        self.added_at = 0.0

    @property
    def is_settled(self) -> bool:
        return not self._claimed

    @property
    def pending_count(self) -> int:
        return len(self._pending)

    def needs_batch(self, batch: int) -> bool:
        return batch not in self._claimed and batch not in self.accepted

    def add_attempt(self, attempt: Attempt, version: Weights, *, is_retry: bool = False) -> None:
        """Record that the model has accumulated the attempt's terms, computed with `version`."""
        if self.open:
            self.oldest_step = min(self.oldest_step, version.step)
        else:
            self.oldest_step, self._oldest_feedback_step = version.step, version.feedback_step
        self.open.append(attempt)
        self._claimed.add(attempt.batch)
        self._is_retry |= is_retry
        self.added_at = self._context.now
        if self._is_feedback:
            self._tags.append(attempt.tags)

    def create_contribution(self, term: int, number: int, buffer_bytes: int) -> Contribution:
        contribution = Contribution(
            term,
            self._context.session,
            number,
            self._is_feedback,
            [attempt.batch for attempt in self.open],
            self._tags,
            self.oldest_step,
            self._oldest_feedback_step,
            self._is_retry,
            buffer_bytes,
            self._take_terms(),
        )
        self._pending.append((number, self.open))
        self.open, self._tags, self._is_retry = [], [], False
        return contribution

    def settle_contributions(self, accepted: bytes, saved: bytes, contribution_number: int) -> None:
        """Adopt the leader's ledgers, and queue what they lack of the contributions up to `contribution_number`."""
        self.accepted, self.saved = decode_ids(accepted), decode_ids(saved)
        while self._pending and self._pending[0][0] <= contribution_number:
            for attempt in self._pending.popleft()[1]:
                self._claimed.discard(attempt.batch)
                if attempt.batch not in self.accepted:
                    self.retries.append(attempt)

    def discard_contributions(self) -> None:
        """Forget all contributions of an earlier term."""
        if self.open:
            self.create_contribution(0, 0, 0)  # empties the model's accumulator
        self._pending.clear()
        self._claimed.clear()
        self.retries.clear()

    def check_invariants(self) -> None:
        unsettled = [*self.open, *(attempt for _, attempts in self._pending for attempt in attempts)]
        require_equal("claimed batches", sorted(self._claimed), sorted(attempt.batch for attempt in unsettled))
        require_empty("batches that are saved but not accepted", self.saved - self.accepted)
