"""The weights of the steps from the common cut on, with which `backprop` replays a batch as if no stage had stepped.

The leader keeps them all, and the first stage issues only as many steps as fit; see `stage.recomputation`. A follower
keeps those that fit, so that it can lead without recomputing them, and requests the others from the leader.
"""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.host import Link
from kinetic.protocol.messages import Sync, Weights, WeightsReply, WeightsRequest
from kinetic.protocol.replica.buffer import Spill

_VERSION_COUNT_MIN = 2  # without a rollback, no stage is more than one step past an update that another stage lacks
_SPILL_RETRY_TIMEOUTS = 4


class WeightsHistory:
    """A step has the same weights in every term, so a rollback invalidates none."""

    def __init__(self, context: Context, spill: Spill | None) -> None:
        self._context, self._plan, self._spill = context, context.plan, spill
        self.is_leading: Callable[[], bool] = lambda: False
        self.allows_inexact_replays = False  # the leader copies it from its commit record
        self.claimed_term = 0  # the newest that this node has led
        self.newest_bytes = 0  # the size of the newest version, under any rule
        self._weights: dict[int, Weights] = {}  # by `open_step`
        self._resident_steps: set[int] = set()  # the keys of `_weights` whose data is in memory
        self._version_bytes = self._term = self._first_step = 0
        self._is_spilling = False
        self._spill_retry_at = self._request_retry_at = float("-inf")
        self._leader_address = ""
        self._link: Link | None = None
        self._fetched: tuple[int, Weights | None] | None = None  # the step and the result of the last request

    def __len__(self) -> int:
        return len(self._weights)

    @property
    def byte_count(self) -> int:
        return len(self._weights) * self._version_bytes

    @property
    def step_count_max(self) -> int:
        """The steps whose weights fit in half of the buffer, or of its memory if the disk is full; 0 if unknown."""
        byte_count = self._plan.buffer_bytes
        if self._spill and self._context.host.now < self._spill_retry_at:
            byte_count = min(byte_count, self._spill.threshold_bytes)
        return self._version_bytes and max(_VERSION_COUNT_MIN, byte_count // (2 * self._version_bytes))

    def has_steps(self, steps: range) -> bool:
        return all(step in self._weights for step in steps)

    def add_weights(self, weights: Weights) -> None:
        self.newest_bytes = len(weights.data)
        if self._plan.rule == "backprop" and weights.open_step >= self._first_step:
            self._weights[weights.open_step], self._version_bytes = weights, len(weights.data)
            self._resident_steps.add(weights.open_step)

    def limit_bytes(self, byte_count_max: int, memory_bytes_max: int) -> None:
        """Spill the versions above `memory_bytes_max`, one at a time. A follower drops those that do not fit."""
        if len(self._weights) <= _VERSION_COUNT_MIN:
            return
        can_spill = self._spill is not None and self._context.host.now >= self._spill_retry_at
        while len(self._weights) > _VERSION_COUNT_MIN and not self.is_leading():
            if self.byte_count <= byte_count_max and (can_spill or not self._exceeds_memory(memory_bytes_max)):
                break
            self._drop_weights(min(self._weights))
        if self._spill and can_spill and not self._is_spilling and self._exceeds_memory(memory_bytes_max):
            self._is_spilling, weights = True, self._weights[min(self._resident_steps)]
            spill_data = partial(self._spill.spill_bytes, weights.data)
            self._context.host.run_pass(spill_data, partial(self._finish_spill, weights))

    def handle_sync(self, message: Sync, leader_address: str) -> None:
        if message.term != self._term:
            self.cancel_request()
        self._term, self._leader_address = message.term, leader_address
        self._first_step = message.common_cut // self._plan.batches_per_step
        for step in [step for step in self._weights if step < self._first_step]:
            self._drop_weights(step)
        if self._fetched and self._fetched[0] < self._first_step:
            self._fetched = None

    def find_weights(self, step: int, newest: Weights) -> Weights | None:
        """Return the weights for a batch of `step`, or None while they are being requested or recomputed."""
        if self._plan.rule != "backprop" or step >= newest.open_step:
            return newest
        if step in self._weights:
            return self._weights[step]
        if self.is_leading():  # Until its own first sync, `newest` may be of a step that the new term has rolled back.
            return newest if self._term >= self.claimed_term and self.allows_inexact_replays else None
        if self._fetched and self._fetched[0] == step:
            return self._fetched[1] or newest
        if not self._link and self._context.host.now >= self._request_retry_at:
            self._link = link = self._context.open_link(self._leader_address)
            link.on_message, link.on_close = partial(self._handle_reply, step), self._handle_close
            link.send(WeightsRequest(self._context.stage, self._term, step))
        return None

    def answer_request(self, link: Link, message: WeightsRequest) -> None:
        """The requester closes the link. One whose sync is out of date gets no answer, and asks again."""
        has_answer = message.step in self._weights or self.allows_inexact_replays
        if has_answer and self.is_leading() and message.term == self._term and message.step >= self._first_step:
            link.send(WeightsReply(self._weights.get(message.step)))
        else:
            link.close()

    def cancel_request(self) -> None:
        if self._link:
            self._link.close()
        self._link = self._fetched = None

    def _exceeds_memory(self, memory_bytes_max: int) -> bool:
        count = len(self._resident_steps)
        return count > _VERSION_COUNT_MIN and count * self._version_bytes > memory_bytes_max

    def _drop_weights(self, step: int) -> None:
        del self._weights[step]
        self._resident_steps.discard(step)

    def _finish_spill(self, weights: Weights, data: bytes | None) -> None:
        self._is_spilling, step = False, weights.open_step
        if data is None:  # the disk has no space
            self._spill_retry_at = self._context.host.now + _SPILL_RETRY_TIMEOUTS * self._plan.failure_timeout_seconds
        elif self._weights.get(step) is weights:
            self._weights[step] = replace(weights, data=data)
            self._resident_steps.discard(step)

    def _handle_reply(self, step: int, message: WeightsReply) -> None:
        self.cancel_request()
        self._fetched = step, message.weights

    def _handle_close(self) -> None:
        self._link, self._request_retry_at = None, self._context.host.now + self._plan.heartbeat_seconds
