"""Messages between workers, by the kind of link that carries them. The first message of a link names its kind."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from kinetic.protocol.records import Member, ReplicaReport, StepRecord
from kinetic.protocol.routing import Routing

Index = Annotated[int, Meta(ge=0, lt=2**32)]


class Kind(IntEnum):
    """A kind of gradient sum. Each has a ledger, which accepts a batch once."""

    UPDATE = 0  # steps the weights
    INTERIM = 1  # the gradient of a later stage's head; its ledger also holds every batch with a true gradient
    FEEDBACK = 2  # the true gradient


class _Message(Struct, array_like=True, tag=True, gc=False):
    pass


# A hop: from a sender to a receiver in the next stage. A ticket names one attempt of a batch on the hop.


class OpenHop(_Message):
    stage: Index  # of the receiver, whose first `Route` says that it is ready


class Forward(_Message):
    ticket: Index
    batch: Index
    cuts: tuple[Index, ...]  # the checkpoint cuts at the start and at the end of the batch's step
    share: Index  # the receiver's number of batches in that step, from all senders
    needs_credit: bool  # acknowledge the batch as soon as it leaves the inbox
    payload: bytes


class Route(_Message):
    routing: Routing
    is_lagging: bool  # the receiver's stage is slow, or cannot step
    has_lag_downstream: bool  # the same holds for a later stage
    is_slow: bool = False  # the receiver itself is, although other replicas or standbys may make up for it


class Cancel(_Message):
    tickets: list[int]


class Backward(_Message):
    ticket: Index
    gradient: bytes
    tags: bytes | None  # None for an interim gradient
    backlog_steps: Index = 0  # the longest before a later stage whose lag is lasting; see `backlog`


class Acknowledge(_Message):
    accepted: list[Index]  # have left the receiver's inbox, which returns their credit
    complete: list[Index]  # saved in the ledgers of the receiver's stage and of every later one
    lost: list[Index]  # must be sent again


# Control: from a replica to its leader. These messages are small, so they never wait for weights or sums.


class Join(_Message):
    stage: Index
    replica: ReplicaReport
    held: bytes  # at the first stage, the batches that the replica has from earlier links
    is_redirected: bool = False  # the receiver may not lead yet


class Report(_Message):
    replica: ReplicaReport
    complete: bytes  # at the first stage, the completed batches that `Sync.saved_complete` lacks
    returned: list[Index]  # at the first stage, the batches that it leaves to other replicas


class ReportRequest(_Message):
    """Asks for a report at once."""


class Sync(_Message):
    term: int
    first_term: int  # no step of this term or a later one was rolled back
    base_term: int  # with `base_step`, the saved, pinned or transferred weights from which this term steps
    base_step: int
    saved_step: int
    accepted: list[bytes]  # the ledgers, by kind
    saved_updates: bytes
    saved_feedback: bytes
    saved_complete: bytes
    common_cut: int  # see `CommitRecord`; 0 if there is none
    routing: Routing
    is_lagging: bool
    may_shed: bool  # the stage lags although its active standbys are counted
    usual_capacity: float  # see `Followers.compute_usual_capacity`
    usual_contention: float  # the other stages' median `ProcessLoad.contention`; 0 if unknown
    downstream: list[str]  # the addresses of the next stage's replicas
    downstream_standbys: list[str]  # of its idle standbys
    is_downstream_reachable: bool  # from any replica
    is_downstream_stalled: bool  # the next stage's heartbeat is overdue, as when a pass holds the interpreter lock
    is_store_silent: bool  # the leader's heartbeats do not reach the store
    parent: str  # the address to which the receiver subscribes: the leader, or a relay
    children: list[Index]  # of that relay, as indices into `routing`
    reducers: list[Index] | None = None  # the fast followers, if the stage uses the reduce-scatter; see `scatter`
    quota: tuple[int, int] = (0, 0)  # the fields of `context.Quota`
    usual_stall_share: float = 0.0  # the upper quartile of the followers' and standbys' `LagDetector.stall_share`
    candidates: tuple[str, ...] = ()  # the addresses of the likely next leaders; see `stage.candidates`
    revision: int = 0  # the newest of the commit record that the leader knows
    is_sequential: bool = False  # only the leader's updates count; see `stage.sequence`


class Assign(_Message):
    """Gives batches to a replica of the first stage."""

    batches: list[Index]
    cuts: list[Index]


class FollowerState(Struct, array_like=True, gc=False):
    report: ReplicaReport
    held: bytes
    is_retired: bool
    is_silent: bool
    is_candidate: bool
    slow_seconds: float  # since `Follower.slowed_at`


class StepperState(Struct, array_like=True, gc=False):
    cuts: list[Index]
    cut_batches: bytes
    feedback_age_seconds: float


class AllocatorState(Struct, array_like=True, gc=False):
    announced_cuts: list[Index]
    cut: Index
    cut_request: int
    held_cut: Index
    held_seconds: float


class Transfer(Struct, array_like=True, gc=False):
    """What a leader knows besides its version."""

    first_term: int  # see `Sync`
    records: list[StepRecord]  # since its newest acknowledged commit
    followers: list[FollowerState]
    stepper: StepperState
    allocator: AllocatorState | None
    repair_seconds: float  # until the next check of the copies; 0 if some are missing
    overload_count: int = 0  # see `HandoverCoordinator`
    is_branch_due: bool = False  # see `Committer`


class Handover(_Message):
    """Asks the receiver to replace the sender as leader; see `stage.handover`."""

    transfer: Transfer | None = None  # None if the sender is exiting
    data: bytes = b""  # a version file, unless every step is saved


class Redirect(_Message):
    """Names the successor, who is about to claim the next term."""

    successor: Member


# A subscription: from a replica or a relay to its parent. Sums go up, and weights come down.


class Subscribe(_Message):
    stage: Index
    term: int
    is_relayed: bool  # the receiver acts as a relay, not as the leader
    is_scattered: bool = False  # that relay is in the leader's process, and both ends may send an `Offer`


class Contribution(_Message):
    kind: Kind
    batches: list[Index]
    steps: list[Index]  # for each batch, the step of the weights of its forward pass
    tags: list[bytes]  # for each batch of feedback
    cut_batches: list[Index]  # those that announce a checkpoint cut at the end of their step
    buffer_bytes: int
    data: bytes
    backlog_steps: Index = 0  # see `Backward`


class Weights(_Message):
    weights_term: int
    step: int
    open_step: Index  # the first step whose batches are not applied; the number of steps once all are
    step_limit: Index  # the batches of the steps below this one may use these weights
    allows_overlap: bool  # so may those of the step `step_limit`, on a replica that would otherwise wait
    is_trusted: bool  # the predictor has some trust
    needs_feedback: bool  # K forbids the next step until more feedback has arrived
    data: bytes
    ledgers: list[bytes] = []  # as in `Sync`, but without the open step's updates; a stage with one replica needs none


class Refusal(_Message):
    kind: Kind
    batches: list[Index]
    accepted: bytes  # the ledger of `kind`


class Receipt(_Message):
    """Returns the credit of contributions or weights, or on a hop that of gradients."""

    byte_count: int


class Source(Struct, frozen=True, array_like=True, gc=False):
    """Names the chunks of one sum or version."""

    address: str
    created_at: float  # tells apart the processes that have had this address
    number: int


class Offer(_Message):
    """Stands for `header` with its data, which the receiver pulls in chunks."""

    header: Contribution | Weights
    source: Source
    byte_count: int
    chunk_count: Index
    reducers: list[str]  # of weights; the leader chooses those of a sum later


class Release(_Message):
    """Ends an `Offer`."""

    source: Source
    needs_data: bool  # the offer's sender then sends the whole message


# An exchange: from a replica to another of its stage, which sends it chunks. `Cancel` ends requests.


class OpenExchange(_Message):
    stage: Index


class ChunkRequest(_Message):
    """Asks for the total of the `sources`' chunks at each of the `indices`."""

    ticket: int
    sources: list[Source]
    indices: list[Index]
    is_sum: bool  # no other replica will ask for the same


class Chunk(_Message):
    ticket: int
    index: Index
    data: bytes


class ChunkFailure(_Message):
    ticket: int
    address: str  # of the replica that is unreachable, or no longer has its chunks


# From a follower to its leader, on a link for each request.


class WeightsRequest(_Message):
    stage: Index
    term: int
    step: Index  # the `open_step` of the weights


class WeightsReply(_Message):
    weights: Weights | None


Message = (
    OpenHop
    | Forward
    | Route
    | Cancel
    | Backward
    | Acknowledge
    | Join
    | Report
    | ReportRequest
    | Sync
    | Assign
    | Handover
    | Redirect
    | Subscribe
    | Contribution
    | Weights
    | Refusal
    | Receipt
    | Offer
    | Release
    | OpenExchange
    | ChunkRequest
    | Chunk
    | ChunkFailure
    | WeightsRequest
    | WeightsReply
)
