"""An attempt, the version of the weights that it uses, and queues of attempts."""

import heapq
from dataclasses import dataclass, field
from typing import Any

from kinetic.protocol.messages import Kind, Weights
from kinetic.protocol.replica.speed import Clocks


@dataclass(slots=True, eq=False)
class Version:
    message: Weights
    weights: Any = None  # the model's handle, which the first pass creates
    reference_count: int = 0  # the attempts in the buffer that use it


@dataclass(slots=True, eq=False)
class Attempt:
    """One trip of a batch through a replica, from its arrival until it is complete here and downstream."""

    batch: int
    step: int  # to which the batch belongs
    cuts: tuple[int, ...]  # with `share`, see `Forward`
    share: int
    payload: bytes = b""
    sender: Any = None  # with the next two fields, the inbox's record of its origin
    sender_ticket: int = 0
    needs_credit: bool = False
    is_dropped: bool = False
    # At the first stage, from an early read until the end of the forward pass.
    examples: Any = None
    read_clocks: Clocks | None = None
    # From the start of the forward pass.
    weights_term: int = 0
    weights_step: int = -1
    kinds: list[Kind] = field(default_factory=list)  # whose passes have begun, so that only a restart can repeat them
    has_interim: bool = False  # it has sent or received an interim gradient, and takes no other
    # From the end of the forward pass until the backward pass.
    version: Version | None = None
    saved_context: Any = None
    output: bytes = b""  # until the true gradient arrives
    interim_gradient: bytes = b""  # until its backward pass has ended
    byte_count: int = 0
    forwarded_at: float = 0.0
    ticket: int = -1  # with `receiver`, the outbox's record of its destination
    receiver: Any = None
    gradient: bytes | None = None
    tags: bytes = b""
    is_returned: bool = False  # the backward pass is done, and the bytes are released
    is_complete_downstream: bool = False


AttemptQueue = list[tuple[int, int, Attempt]]  # a heap of (batch, a unique number, attempt)


def skip_dropped(queue: AttemptQueue) -> AttemptQueue:
    while queue and queue[0][2].is_dropped:
        heapq.heappop(queue)
    return queue


def select_oldest_queue(first: AttemptQueue, second: AttemptQueue) -> AttemptQueue:
    skip_dropped(first)
    return second if skip_dropped(second) and (not first or second[0][0] < first[0][0]) else first
