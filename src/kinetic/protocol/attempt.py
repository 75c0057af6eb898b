"""An attempt, and the sender and the weights version that it refers to."""

from dataclasses import dataclass, field
from typing import Any

from pyroaring import BitMap

from kinetic.interfaces import Stash
from kinetic.protocol.messages import Weights
from kinetic.protocol.router import Transfer


@dataclass(slots=True, eq=False)
class Upstream:
    session: int
    address: str
    heard_at: float
    held: BitMap = field(default_factory=BitMap)  # the tickets that have arrived and are not complete
    queued: BitMap = field(default_factory=BitMap)  # the held tickets that still use the sender's credit
    accepted: list[int] = field(default_factory=list)  # not yet acknowledged
    complete: list[int] = field(default_factory=list)  # not yet acknowledged
    acknowledged_at: float = 0.0


@dataclass(slots=True, eq=False)
class Version:
    message: Weights
    weights: Any
    reference_count: int = 0  # the attempts in the buffer that used it


@dataclass(slots=True, eq=False, kw_only=True)
class Attempt(Transfer):
    """One batch at one replica, from its arrival until it is complete here and downstream."""

    upstream: Upstream
    upstream_ticket: int
    payload: bytes
    version: Version | None = None  # None until the forward pass
    stash: Stash | None = None
    byte_count: int = 0
    forwarded_at: float = 0.0
    gradient: bytes | None = None
    tags: bytes = b""
    is_returned: bool = False  # the backward pass is done
    is_complete_downstream: bool = False
