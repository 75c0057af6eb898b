"""What is stored: the records in the store, the state in a version file, and step records."""

import struct
from typing import Literal, NamedTuple

from msgspec import Struct, field
from msgspec.structs import force_setattr, replace

from kinetic.protocol.ledger import EMPTY_IDS, Ledger
from kinetic.protocol.zones import get_zone

# The job record, version files and checkpoints carry this number. It covers all types in this module.
FORMAT_VERSION = 6
READABLE_FORMAT_VERSIONS = (1, 2, 3, 4, 5, 6)

JOB_KEY = "job"
CONTROL_KEY = "control"
# Workers of 0.3.0 and earlier do not notice a resume that they have missed, but they exit on a failure.
EARLIER_RELEASE_FAILURE = "this worker only, because a later release has resumed the job; upgrade this machine"
COMMIT_RECORD_PREFIX = "heads/"
WORKER_PREFIX = "workers/"
BRANCH_LOG_PREFIX = "branches/"

# A version tag is (term, step). A true gradient carries one per stage, from its own boundary to the last stage.
TAG = struct.Struct("<II")
TERM_MAX = 2**32 - 1  # of a short term; see `get_short_term`
# Fewer terms than this follow a stage's last commit, so a recovery can skip every term that it has not seen.
UNCOMMITTED_TERMS_MAX = 10_000

STANDBY_SLOT = -1
LOADING_REASON = "loading the model"  # a `pause_reason`

Pause = Literal["leader", "buffer", "staleness", "feedback", "stranded", "window"]

LAG_SLOWDOWN = 2.0  # a replica is slow, and a stage lags, from this many times its usual time for a batch


def get_short_term(term: int) -> int:
    """Return the low 32 bits, which identify and order the terms of one history; see `recovery.epochs`."""
    return term & TERM_MAX


def get_commit_record_key(stage: int) -> str:
    return f"{COMMIT_RECORD_PREFIX}{stage:04d}"


class Member(Struct, frozen=True, array_like=True):
    worker_id: str  # names a data directory, and survives restarts
    address: str
    host: str  # the failure domain, with its zone: durable copies go to distinct hosts
    slot: int  # or `STANDBY_SLOT`
    can_lead: bool = True  # its process has the memory for the stage's optimizer
    stores_copies: bool = True  # False for a spare, whose disk stays out of the roster
    is_pinned: bool = False  # It was started with `--stage`, so it never moves.

    @property
    def is_standby(self) -> bool:
        return self.slot == STANDBY_SLOT

    @property
    def zone(self) -> str:
        return get_zone(self.host)


class WorkerRecord(Struct, frozen=True):
    member: Member
    stage: int | None  # None for a spare
    pid: int
    data_dir: str
    warning: str | None = None  # it has versions that the job lacks


class Control(Struct, frozen=True):
    """Requests to all workers."""

    checkpoint_request: int = 0  # incremented to request a checkpoint
    failure: str | None = None  # an error that a restart would repeat
    is_input_failure: bool = False  # whether the data or the settings caused `failure`, and not the training
    is_stopped: bool = False
    stop_count: int = 0  # of requests, so that a resume notices one that arrives while it checks the job
    resume_count: int = 0
    resumed_terms: dict[int, int] = {}  # by stage; the leaders up to these terms ended before the last resume
    rejected_cut: int = 0  # the newest cut that an exporter has excluded; requests are served by later ones
    sample_id: int = 0  # while it is not 0, the stages pin a cut for an evaluation
    fences_earlier_releases: bool = False  # whether the record is stored with `EARLIER_RELEASE_FAILURE`

    def __post_init__(self) -> None:
        if self.failure == EARLIER_RELEASE_FAILURE:
            force_setattr(self, "failure", None)


class CommitId(NamedTuple):
    term: int
    number: int  # from 1; a recovery saves a version again as number 0 of a term that has no leader


NO_COMMIT_ID = CommitId(0, 0)


class Branch(NamedTuple):
    id: int  # the nonce of its first commit
    parent_id: CommitId  # of its first commit
    parent_nonce: int = 0


class Lineage(Struct, frozen=True, array_like=True):
    """See `lineage`. The ids are those under which leaders wrote the versions, so a recovery does not change them."""

    id: CommitId
    parent_id: CommitId
    branches: tuple[Branch, ...]  # oldest first; the last is this version's
    nonce: int = 0  # pseudorandom; it tells two versions with the same id and branch apart


class HolderTable(Struct, frozen=True, array_like=True):
    """For each disk, the newest commit whose leader has named it as a holder; see `lineage.find_unlisted_id`."""

    default_id: CommitId  # no later commit has named a disk that `commit_ids` lacks
    commit_ids: dict[str, CommitId] = {}  # by worker id

    def get_commit_id(self, worker_id: str) -> CommitId:
        return self.commit_ids.get(worker_id, self.default_id)


class StageState(Struct, frozen=True, omit_defaults=True):
    """The protocol's part of a version, saved atomically with the weights."""

    weights_term: int = 0  # the term in which `step` was made
    step: int = 0
    sequence: int = 0  # the predictor version: counts steps and additions of feedback
    feedback_step: int = 0  # the forward step of the newest true gradient
    applied: bytes = EMPTY_IDS
    fed_back: bytes = EMPTY_IDS
    interim: bytes = EMPTY_IDS  # the batches that have had an interim gradient and are not fed back
    pinned_cut: int = 0  # the newest checkpoint cut that this stage has pinned
    initial_cut: int = 0  # under `backprop`, the batches of the checkpoint from which the run started
    upstream_id: CommitId = NO_COMMIT_ID  # an acknowledged commit of the previous stage, which shows a partial rollback
    lineage: Lineage | None = None  # absent before format version 6
    # The allocator's state, at the first stage only.
    complete: bytes = EMPTY_IDS
    checkpoint_request: int = 0  # the newest request that has a pin
    requested_cut: int = 0  # the cut of that pin; 0 before format version 4, where it is `pinned_cut`


class Restart(Struct, frozen=True, array_like=True):
    """Where a recovery has continued the job; see `recovery.late_disks`."""

    epoch: int
    commit_ids: tuple[CommitId, ...]  # by stage
    has_accepted_loss: bool


class Roster(Struct, frozen=True):
    """See `roster`."""

    epoch: int = 0
    number: int = 0
    hosts: dict[str, str] = {}  # the failure domain by worker id
    absent_count: int = 0  # of the domains that had no running member when it was made
    restarts: tuple[Restart, ...] = ()  # the newest
    zone_quorum: int = 1  # the zones that its successor and every stage's newest commit span

    @property
    def id(self) -> tuple[int, int]:
        return self.epoch, self.number


class Commit(Struct, frozen=True):
    id: CommitId
    sha256: str
    locations: tuple[str, ...]  # the worker ids whose disks hold the version file
    state: StageState
    is_single_zone: bool = False  # it was saved in one zone although `durable_zones` is 2


class Sample(NamedTuple):
    id: int  # see `Control.sample_id`
    cut: int


class ProcessLoad(Struct, frozen=True, array_like=True):
    """Measurements of a worker process, taken by the runtime."""

    utilization: float = 0.0  # the share of wall time spent in passes and steps
    rss_bytes: int = 0
    peak_rss_bytes: int = 0
    messages_sent: int = 0
    bytes_sent: int = 0
    contention: float = 1.0  # the time in which it wanted a core over that in which it had one, in the last second
    numerics_share: float = 0.0  # of all threads' processor time, spent in the model and the optimizer
    is_disk_low: bool = False  # the data directory has no space for advance pins
    is_leaving: bool = False  # the process is exiting, and its disk may not return
    has_unsent_records: bool = False  # a holder of a stage's newest version may lack step records that this disk has


class ReplicaReport(Struct, frozen=True, array_like=True):
    member: Member
    # "leader": no weights from a current leader. "buffer": `buffer_bytes` holds a batch back. "staleness": K forbids
    # the next step. "stranded": it alone cannot reach the next stage or the leader, and has given its batches back.
    # "window": the later stages have enough waiting work, and none of them lags. "feedback": the open step waits for
    # true gradients, because the predictor has no trust or the step is the job's last.
    pause: Pause | None
    buffer_bytes: int
    inbox_batches: int
    outbox_batches: int
    oldest_feedback_steps: int  # the age of the oldest forward pass that awaits its true gradient
    downstream_silence_seconds: float  # for how long it has had no link to the next stage
    forward_count: int
    interim_count: int  # forward passes that sent an interim gradient upstream
    restart_count: int  # forward passes that were given up
    replay_count: int  # forward passes of batches that were already applied
    round_trips: dict[int, int]  # first stage only: counts by floor(8 * log2(milliseconds))
    load: ProcessLoad
    capacity: float = 0.0  # batches a second if its passes ran without a pause; 0 when unknown
    slowdown: float = 1.0  # see `LagDetector.slowdown`
    pass_share: float = 0.0  # of wall time
    overhead_share: float = 0.0  # of wall time, spent by the thread of the passes on other work
    running_seconds: float = 0.0  # the age of the pass that is running, or 0
    longest_pass_seconds: float = 0.0  # of the last few hundred steps
    is_shedding: bool = False
    time_share: float = 1.0  # of its process, which it has or, as an idle standby, would get
    noise_seconds: float = 0.0  # see `LagDetector`
    is_full: bool = False  # its buffer has no space, and a later stage lags, so it will not soon have any
    has_attempts: bool = False  # it has run batches that are incomplete, so the links to their senders are open
    stall_share: float = 0.0  # with the next field, see `LagDetector`
    long_stall_share: float = 0.0

    @property
    def is_slow(self) -> bool:
        return self.slowdown >= LAG_SLOWDOWN


Fault = tuple[Literal["lag", "failure"], str]  # with the failure domain, which is empty for the least charged ones


class Charge(NamedTuple):
    fault: Fault
    seconds: float
    batch_count: int  # applied in that time, less those that were rolled back


class TimeAccount(Struct, array_like=True):
    """See `stage.timekeeper`."""

    leader: Member | None = None  # who wrote it
    clock_seconds: float = 0.0
    applied_count: int = 0  # of batches, at that time
    counted_seconds: float = 0.0  # with the next field, without starts, stops and the time after the last step
    counted_batches: int = 0
    rates: dict[int, tuple[float, int]] = {}  # the seconds and batches without a fault, by the logarithm of the rate
    charges: list[Charge] = []
    # For a job that is never free of lag, as seconds and batches: the busiest member's work while no member lags,
    # and its idle time while one does.
    usual_work: tuple[float, int] = (0.0, 0)
    lag_idle_time: tuple[float, int] = (0.0, 0)


class CommitRecord(Struct, frozen=True):
    """A stage's record in the store. Swapping it acknowledges a commit; raising `term` fences the previous leader."""

    term: int
    leader: Member
    commit: Commit | None = None
    pins: tuple[Commit, ...] = ()  # the versions at checkpoint cuts, oldest first
    requested_cuts: tuple[tuple[int, int], ...] | None = None  # first stage only; see `list_requested_cuts`
    sample: Sample | None = None  # first stage only
    common_cut: int | None = None  # under `backprop`, a cut that every stage has pinned; see `stage.recomputation`
    inexact_cut: int = 0  # the operator has accepted inexact replays until `common_cut` reaches this one
    epoch: int = 0  # the term of the last recovery
    restored_term: int = 0  # the store had lost terms up to this one, so the job record may lack their settings
    handover_count: int = 0  # of the terms that began with a slow or retired leader's `Transfer`, not an election
    holders: HolderTable | None = None  # None until the first commit, and after a recovery from another version
    # The rest is informational, and every heartbeat rewrites it.
    replicas: tuple[ReplicaReport, ...] = field(default=(), name="members")  # earlier versions had other fields
    standbys: tuple[Member, ...] = ()  # the idle ones; `replicas` has the active ones
    step: int = 0
    feedback_step: int = 0  # `step` minus the staleness
    pause_reason: str | None = None
    warning: str | None = None
    metrics: dict[str, float] = {}
    is_lagging: bool = False
    step_seconds: float = 0.0  # of a step's passes at the stage's own replicas, and of the optimizer; 0 when unknown
    optimizer_seconds: float = 0.0  # the optimizer's part of it
    shares: tuple[float, ...] = ()  # of the stage's batches, for each of `replicas`
    overdue: tuple[str, ...] = ()  # the addresses of the replicas whose batches run elsewhere
    copy_count: int | None = None  # the fewest failure domains that have confirmed a version; None until checked
    failed_disks: tuple[str, ...] = ()  # while nothing can be saved, the workers whose disks fail to write
    has_low_disk: bool = False  # a worker of this stage or of a later one reports `is_disk_low`
    history_limit: int = 0  # under `backprop`, the leader can keep the weights of the batches below this one
    time_account: TimeAccount = field(default_factory=TimeAccount)
    is_draining: bool = False  # a lasting lag has lowered the staleness limit; see `backlog`
    is_yielding: bool = False  # the leader is cut off from most workers; see `stage.partition`

    @property
    def is_vacant(self) -> bool:
        """Whether no leader has claimed the stage since a recovery. `leader` and `replicas` are then out of date."""
        return self.term == self.epoch

    @property
    def allows_inexact_replays(self) -> bool:
        return (self.common_cut or 0) < self.inexact_cut

    @property
    def commit_id(self) -> CommitId:
        return self.commit.id if self.commit else NO_COMMIT_ID

    def count_uncommitted_terms(self) -> int:
        return self.term - max(self.commit_id.term, self.epoch)

    def get_members(self) -> list[Member]:
        return [replica.member for replica in self.replicas] or [self.leader]

    def list_requested_cuts(self) -> tuple[tuple[int, int], ...]:
        """Return the newest checkpoint requests with their cuts. Before format version 4, each pin had a request."""
        if self.requested_cuts is None:
            return tuple((pin.state.checkpoint_request, pin.state.pinned_cut) for pin in self.pins)
        return self.requested_cuts

    def find_requested_cut(self, request: int) -> int | None:
        """Return the oldest retained cut that serves `request`."""
        return next((cut for served_request, cut in self.list_requested_cuts() if served_request >= request), None)

    def count_saved_batches(self) -> int:
        return len(Ledger(self.commit.state.applied)) if self.commit else 0

    def find_pin(self, cut: int | None) -> Commit | None:
        return next((pin for pin in self.pins if pin.state.pinned_cut == cut), None)

    def has_missed_cut(self, cut: int) -> bool:
        """Return whether the stage has reached `cut` without a pin, which can happen after a failover."""
        return self.count_saved_batches() >= cut and not self.find_pin(cut)

    def list_versions(self) -> list[Commit]:
        """Return the commit, and then the other pinned versions."""
        return [self.commit, *(pin for pin in self.pins if pin.id != self.commit.id)] if self.commit else []

    def replace_version(self, version: Commit) -> "CommitRecord":
        commit = version if self.commit and self.commit.id == version.id else self.commit
        return replace(self, commit=commit, pins=tuple(version if pin.id == version.id else pin for pin in self.pins))


class StepRecord(Struct, array_like=True):
    """One change of a stage's state: a weight step if `applied` is not empty, else a predictor update."""

    step: int  # after the change
    sequence: int
    applied: list[int]
    used_feedback_step: int  # the `feedback_step` of the predictor with which `applied` was applied
    fed_back: list[int]
    tags: list[bytes]  # for each batch of `fed_back`
    buffer_bytes: int  # the fullest buffer that a contribution reported
    interim: list[int] = []
    staleness_limit: int = 0  # the limit on this step if it was below K, else 0


class RecordBlock(Struct):
    """The step records between a commit and its parent."""

    stage: int
    id: CommitId
    parent: CommitId | None
    before: StageState
    records: list[StepRecord]
    # The limits in force, which may change when a run is resumed.
    max_staleness_steps: int
    buffer_bytes: int
    max_unsaved_steps: int = 0  # how far a tag may be past its stage's saved step; formats 1 and 2 lack it
    transferred_term: int = 0  # the term that made these steps, if it handed them over unsaved

    @property
    def weights_term(self) -> int:
        return self.transferred_term or self.id.term
