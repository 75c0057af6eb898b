"""The state machines' only contact with the outside: the current time, and lists of requested actions."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Literal

from kinetic.protocol.messages import Message
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Member, ProcessLoad

Records = Mapping[str, tuple[bytes, int]]  # value and revision by key


@dataclass(frozen=True, slots=True)
class ReadRecords:
    """The driver calls `on_result` exactly once, with None if the store did not answer."""

    keys: list[str]
    on_result: Callable[[Records | None], None]


@dataclass(frozen=True, slots=True)
class SwapRecord:
    """The driver calls `on_result` exactly once: with the new revision, or None if the swap failed or timed out."""

    key: str
    expected_revision: int
    value: bytes
    on_result: Callable[[int | None], None]


@dataclass(frozen=True, slots=True)
class LogEvent:
    level: Literal["info", "warning"]
    text: str


Action = ReadRecords | SwapRecord | LogEvent


@dataclass(frozen=True, slots=True)
class Spill:
    threshold_bytes: int  # of the buffer, above which further batches are held on disk
    spill_bytes: Callable[[bytes], bytes | None]  # returns a view of a copy on disk, or None if there is no space


@dataclass(slots=True)
class Context:
    """The driver sets `now` before each call into a `Node`, and afterwards empties `outgoing` and `actions`.

    It delivers messages for `member.address` locally, and passes every `DiskRequest` to the receiver's disk.
    """

    plan: Plan
    stage: int
    member: Member
    session: int  # positive, and different in every process
    now: float
    wake_at: float | None = None  # when work that waits for a timeout is due; without a timer, the next tick serves
    spill: Spill | None = None
    load: ProcessLoad = field(default_factory=ProcessLoad)
    outgoing: list[tuple[str, Message]] = field(default_factory=list)
    actions: list[Action] = field(default_factory=list)

    def send_message(self, address: str, message: Message) -> None:
        self.outgoing.append((address, message))

    def log_event(self, text: str, level: Literal["info", "warning"] = "info") -> None:
        self.actions.append(LogEvent(level, text))


class StallTimer:
    """Measures the time in which this process did not run, which must not count as a peer's silence."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._measured_at = context.now

    def measure_stall(self) -> float:
        """Return the seconds since the previous call that exceed one heartbeat period. Call it on every tick."""
        elapsed_seconds, self._measured_at = self._context.now - self._measured_at, self._context.now
        return max(0.0, elapsed_seconds - self._context.plan.heartbeat_seconds)
