"""The store's records about recovery, and what a recovery needs from outside. The records are JSON, for `Guard`."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kinetic.protocol.continuity import Continuity
from kinetic.protocol.host import CopyRequest, Guard, InspectingHost, Records
from kinetic.protocol.ledger import contains_prefix, decode_ids
from kinetic.protocol.lineage import BranchLog
from kinetic.protocol.procedures import StepError, await_call
from kinetic.protocol.records import NO_COMMIT_ID, WORKER_PREFIX, CommitId, Member, Roster, StageState, WorkerRecord

STATE_KEY = "recovery/state"
STATUS_KEY = "recovery/status"
ACCEPTANCE_KEY = "recovery/acceptance"

# It holds only in a store process that has served this run without a gap, or since a recovery. A restored store need
# not contradict itself, but it is always served by a new process.
TRUSTED_PROCESS = Guard("processes/", b"", is_per_process=True)


class RecoveryState(Struct, frozen=True):
    """Every request of a training worker is conditional on this record, with its epoch and without a coordinator."""

    epoch: int = 0  # the term of the last recovery, or of its newest attempt
    coordinator: str = ""  # set while a recovery is in progress
    is_cold_start: bool = False  # it began in a trusted store, only because no worker was running; see `verification`

    @property
    def guard(self) -> Guard:
        return Guard(STATE_KEY, msgspec.json.encode(self).rpartition(b',"is_cold_start"')[0])


class RecoveryStatus(Struct, frozen=True):
    """Why a recovery waits. The operator's acceptance of a loss is a copy of this record."""

    coordinator: str = ""
    risks: tuple[str, ...] = ()  # why saved steps or exactness may be lost; `--accept-loss` continues despite them
    obstacles: tuple[str, ...] = ()  # reasons why it cannot continue even then
    saved_steps: tuple[int | None, ...] = ()  # from which the stages would continue; empty before the first survey
    lacks_domains: bool = False  # the coordinator reaches fewer than `durable_copies` failure domains


class DiskState(Struct, frozen=True):
    """What a disk keeps for recovery, besides its version files."""

    epoch: int = 0  # the highest that it has seen
    roster: Roster | None = None  # the newest that it was sent
    is_restored: bool = False  # it is a copy that may lack later writes, and has not caught up since
    saved_steps: dict[int, int] = {}  # by stage, what its worker knew to be saved when `ended_epoch` ended
    origin_ns: int = 0  # see `DiskStateFile`
    start_id: str = ""  # see `DiskStateFile`; it is set with `saved_steps`
    ended_epoch: int = 0
    excluded_segment: str = ""  # the log up to this segment may belong to a history that the job has left
    branch_logs: dict[int, BranchLog] = {}  # by stage; see `lineage`

    def raise_epoch(self, epoch: int) -> "DiskState":
        return replace(self, epoch=max(self.epoch, epoch))

    def add_roster(self, roster: Roster, *, is_caught_up: bool = False) -> "DiskState | None":
        """Return None if a later recovery has fenced the roster's writer."""
        if roster.epoch < self.epoch:
            return None
        previous = self.roster or roster
        is_new_epoch = self.ended_epoch < roster.epoch
        is_caught_up |= previous.epoch < roster.epoch and roster.id == (
            self.epoch,
            0,
        )  # It has taken part in that recovery.
        return replace(
            self,
            epoch=roster.epoch,
            roster=previous if previous.id > roster.id else roster,
            is_restored=self.is_restored and not is_caught_up,
            saved_steps={} if is_new_epoch else self.saved_steps,
            start_id="" if is_new_epoch else self.start_id,
        )

    def add_saved_steps(self, epoch: int, saved_steps: dict[int, int], start_id: str) -> "DiskState":
        """Only the newest `epoch` counts, since a later recovery may have accepted the loss of those steps."""
        if self.roster and self.roster.epoch > epoch:
            return self
        saved_steps = self.saved_steps | saved_steps if epoch == self.ended_epoch else saved_steps
        return replace(self, saved_steps=saved_steps, start_id=start_id, ended_epoch=epoch)

    def is_fenced(self, request: CopyRequest) -> bool:
        """A disk also asks this after the write. So a file is either in its next report, or never acknowledged."""
        return max(request.id, request.confirmed or NO_COMMIT_ID).term < self.epoch


class VersionFile(Struct, frozen=True, array_like=True):
    stage: int
    id: CommitId
    sha256: str
    state: StageState
    is_verified: bool  # by its own checksum, which files before format version 5 lack

    @property
    def can_be_pin(self) -> bool:
        """Whether it is intact and has applied exactly the batches below its `pinned_cut`."""
        applied, cut = decode_ids(self.state.applied), self.state.pinned_cut
        return self.is_verified and len(applied) == cut and contains_prefix(applied, cut)


class DiskReport(Struct, frozen=True, array_like=True):
    worker_id: str
    host: str
    epoch: int  # the highest that it had seen before this request
    roster: Roster | None
    is_damaged: bool  # it has lost its epoch and its roster
    file_ids: list[tuple[int, CommitId]]  # the stage and id of every version file
    versions: list[VersionFile]  # each stage's readable files, down to the newest that is verified
    pins: tuple[VersionFile, ...] = ()  # with `lists_pins`, every file that `can_be_pin`
    is_restored: bool = False  # see `DiskState` for these three
    saved_steps: dict[int, int] = {}
    ended_epoch: int = 0
    is_current: bool = False  # its worker has run since it caught up, so it is no snapshot of a volume
    logged_ids: dict[int, CommitId] = {}  # by stage, the newest commit that its step records prove acknowledged
    served_epoch: int | None = None  # the epoch in which its worker is running
    is_witness: bool = False  # that worker's `Continuity` is intact
    has_kept_running: bool = False  # see `Continuity`

    def add_process(self, epoch: int | None, continuity: Continuity, now: float) -> "DiskReport":
        has_kept_running = continuity.has_kept_running(now)
        return replace(
            self, served_epoch=epoch, is_witness=continuity.is_intact(now), has_kept_running=has_kept_running
        )


class RecoveryHost(InspectingHost, Protocol):
    @property
    def wall_time(self) -> float:
        """Unix time in seconds; see `epochs`."""

    def check_trust(self, on_result: Callable[[bool | None], None]) -> None:
        """The result is whether `TRUSTED_PROCESS` holds in any process of the store, or None without an answer."""

    def add_trust(self, guards: Sequence[Guard], on_result: Callable[[bool | None], None]) -> None:
        """Make `TRUSTED_PROCESS` hold in the process that executes this request, if `guards` hold there."""

    def survey_disk(
        self, address: str, epoch: int, lists_pins: bool, on_result: Callable[[DiskReport | None], None]
    ) -> None:
        """If `epoch` is above the disk's, it first durably refuses all writes of lower terms.

        With `lists_pins`, it reads all of its version files instead of the newest.
        """


async def list_workers(host: InspectingHost) -> list[Member]:
    records: Records | None = await await_call(partial(host.list_records, WORKER_PREFIX))
    if records is None:
        raise StepError("the store did not answer")
    return [msgspec.msgpack.decode(value, type=WorkerRecord).member for value, _ in records.values()]


def decode_state(records: Records) -> tuple[RecoveryState, int]:
    """Return the state and its revision. A job that has never been recovered may lack the record."""
    value, revision = records.get(STATE_KEY, (b"{}", 0))
    return msgspec.json.decode(value, type=RecoveryState), revision


def decode_status(records: Records, key: str, state: RecoveryState) -> RecoveryStatus:
    """Return the status or the acceptance at `key`, unless it belongs to another coordinator than that of `state`."""
    status = msgspec.json.decode(records.get(key, (b"{}", 0))[0], type=RecoveryStatus)
    return status if status.coordinator == state.coordinator else RecoveryStatus(state.coordinator)
