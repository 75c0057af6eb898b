"""What the protocol needs from outside. The runtime and the simulator each implement `Host`.

No method blocks. Every callback runs later, on the control thread, and is followed by a call of `Node.advance`.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Protocol, TypeVar

from msgspec import Struct

from kinetic.interfaces import Tensors
from kinetic.protocol.continuity import Continuity
from kinetic.protocol.lag import LagDetector
from kinetic.protocol.messages import Message
from kinetic.protocol.records import Commit, CommitId, HolderTable, Lineage, ProcessLoad, Roster, StageState

if TYPE_CHECKING:
    from kinetic.protocol.recovery.state import DiskReport

Records = Mapping[str, tuple[bytes, int]]  # value and revision by key
JobLabel = tuple[str, int, int]  # for traces only: the name of a job, its stage, and its batch or step
T = TypeVar("T")


class Guard(NamedTuple):
    """A precondition of a request: `key` exists, and its value is UTF-8 text with the proper prefix `value_prefix`."""

    key: str
    value_prefix: bytes
    is_per_process: bool = False  # the id of the store's process that executes the request follows `key`


class Link(Protocol):
    """One end of an ordered, reliable channel between two processes. Its owner sets the two callbacks.

    The other end receives a prefix of the messages that were sent. A link closes when either end closes it or dies, if
    it cannot be opened, or when no byte has arrived for the failure timeout; idle ends exchange heartbeats. That is the
    only failure detector, so its verdict does not depend on the size of a message or on the duration of a pass.
    """

    on_message: Callable[[Any], None]
    on_close: Callable[[], None]  # called once, unless this end was closed first

    def send(self, message: Message) -> None:
        """Queue `message`, which the caller no longer modifies. The protocol's credits bound the queue."""

    def close(self) -> None:
        """No callback runs afterwards. Queued messages may still be delivered."""


class CopyRequest(Struct, frozen=True, array_like=True):
    """Asks a disk to pull a version file, verify it, and make it durable together with `block`."""

    stage: int
    id: CommitId
    sha256: str
    sources: tuple[str, ...]  # addresses of disks that hold the file; empty for the requester's snapshot
    block: bytes  # the commit's step records; empty for a further copy of an earlier commit
    confirmed: CommitId | None  # with `pins`, the files that the disk must keep; see `select_obsolete_files`
    pins: tuple[CommitId, ...]
    source_id: CommitId | None = None  # the file's id at `sources`, if a recovery saves it under a new one
    lineage: Lineage | None = None  # of `confirmed`; a disk that has saved steps of another branch refuses
    holders: HolderTable | None = None  # as of `confirmed`


class CopyResult(Struct, frozen=True, array_like=True):
    worker_id: str = ""
    host: str = ""
    error: str | None = None  # set if the disk is unreachable or full, or if the transfer stopped progressing
    is_snapshot_lost: bool = False  # the requester can no longer read its snapshot, so every further copy would fail


class CheckResult(Struct, frozen=True, array_like=True):
    worker_id: str
    host: str
    valid_ids: list[CommitId]  # of the version files that exist and have the expected SHA-256
    is_leaving: bool = False


class StoreHost(Protocol):
    """The part that nodes share with a recovery."""

    @property
    def now(self) -> float:
        """Monotonic seconds."""

    def log_event(self, text: str, level: Literal["info", "warning"] = "info") -> None: ...

    def read_records(self, keys: list[str], on_result: Callable[[Records | None], None]) -> None:
        """The result is None if the store did not answer."""

    def swap_record(
        self,
        key: str,
        revision: int,
        value: bytes,
        on_result: Callable[[int | None], None],
        guards: Sequence[Guard] = (),
    ) -> None:
        """The result is the new revision, or None if the swap failed or timed out. Then it may still land later.

        The store may delete a record whose `value` is empty.
        """

    def copy_version(self, address: str, request: CopyRequest, on_result: Callable[[CopyResult], None]) -> None:
        """Make a durable copy on the disk of the worker at `address`, which may be this one."""

    def write_roster(self, address: str, roster: Roster, on_result: Callable[[str | None], None]) -> None:
        """The result is the id of the worker at `address`, once its disk has synced `roster` or a later one."""


class InspectingHost(StoreHost, Protocol):
    """What a comparison of the store with the disks needs."""

    def call_later(self, seconds: float, on_result: Callable[[None], None]) -> None: ...

    def list_records(self, prefix: str, on_result: Callable[[Records | None], None]) -> None: ...

    def inspect_disk(self, address: str, on_result: Callable[["DiskReport | None"], None]) -> None:
        """Get a report without `versions`, which reads no version file, from a worker of any epoch."""


class Host(InspectingHost, Protocol):
    continuity: Continuity  # Unless it is intact, `swap_record` fails without a request.
    detector: LagDetector  # The host records the stalls, and calls `Node.advance` when `is_slow` changes.

    @property
    def load(self) -> ProcessLoad: ...

    @property
    def pass_clock(self) -> float:
        """Seconds that advance while a pass runs, except in the process's stalls."""

    @property
    def competing_seconds(self) -> float:
        """The part of `pass_clock` that shows no slow device, such as the processor time of `run_step`'s thread."""

    @property
    def overhead_seconds(self) -> float:
        """The time so far that the thread which runs passes has spent on other work."""

    def wake_after(self, seconds: float) -> None:
        """Call `Node.advance` once at least `seconds` have passed."""

    def open_link(self, address: str) -> Link:
        """Dial another process, whose `Node.accept_link` gets its end with the first message."""

    def prepare_links(self, address: str, count: int) -> None:
        """Advise that `count` links to `address` may soon be opened at once. Repeat it while that holds."""

    def probe_process(self, address: str, timeout_seconds: float, on_result: Callable[[bool], None]) -> None:
        """The result is whether a process at `address` has answered, which it also does while its threads are busy."""

    def run_pass(
        self, function: Callable[[], T], on_result: Callable[[T], None], label: JobLabel | None = None
    ) -> None:
        """Queue a call of the stage model. Calls run one at a time, in order. An exception stops the node."""

    def run_setup(self, function: Callable[[], T], on_result: Callable[[T], None]) -> None:
        """Queue the construction of a model. It is like `run_pass`, but may take as long as a worker's start."""

    def run_step(
        self, function: Callable[[], T], on_result: Callable[[T], None], label: JobLabel | None = None
    ) -> None:
        """Queue a call of the optimizer or the reducer. It is like `run_pass`, with a separate queue."""

    def create_snapshot(
        self,
        stage: int,
        commit_id: CommitId,
        state: StageState,
        dump_state: Callable[[], Tensors],
        on_result: Callable[[Any], None],
    ) -> None:
        """Encode a version file, calling `dump_state` in the queue of `run_step`. The result is a handle of it."""

    def serve_snapshot(self, snapshot: Any, on_result: Callable[[str], None]) -> None:
        """Let disks pull this file instead of the previous one of its stage. The result is its SHA-256."""

    def release_snapshot(self, snapshot: Any) -> None: ...

    def acknowledge_version(self, address: str, stage: int, commit_id: CommitId) -> None:
        """Tell the disk at `address` that the store names its file. The message may be lost."""

    def check_versions(
        self,
        address: str,
        stage: int,
        checksums: list[tuple[CommitId, str]],
        on_result: Callable[[CheckResult | None], None],
    ) -> None:
        """Ask the disk at `address` which of these version files it holds. The result is None without an answer."""

    def load_version(
        self,
        stage: int,
        commit: Commit,
        addresses: Sequence[str],
        on_result: Callable[[Tensors | str], None],
        *,
        is_pin: bool,
    ) -> None:
        """Pull the commit's file from any of `addresses` and verify it. A string says why no copy was usable.

        Unless `is_pin`, a disk refuses the request if it knows that a later commit was acknowledged.
        """
