"""Messages between workers. Any of them may be lost, duplicated, delayed or reordered.

A `session` is a random number that a process draws at start, so that nothing addressed to its predecessor applies to
it. A `ticket` names one attempt of a batch on one hop, within the sender's session.
"""

from typing import Annotated

from msgspec import Meta, Struct

from kinetic.protocol.records import CommitId, ReplicaReport

Index = Annotated[int, Meta(ge=0, lt=2**32)]


class _Message(Struct, array_like=True, tag=True, gc=False):
    pass


# Between neighbouring stages, and between the allocator and the first stage.


class Forward(_Message):
    session: int
    ticket: Index
    batch: Index
    cut: Index  # the newest checkpoint cut at or below `batch`
    payload: bytes


class Backward(_Message):
    session: int
    ticket: Index
    gradient: bytes
    tags: bytes


class Acknowledge(_Message):
    session: int
    accepted: list[Index]  # have left the receiver's inbox, which returns their credit
    complete: list[Index]  # saved in both ledgers at the receiver's stage and at every later one


class Probe(_Message):
    session: int
    tickets: bytes


class ProbeReply(_Message):
    session: int
    missing: bytes  # those of the probe's tickets that the receiver does not hold
    accepted: bytes  # all tickets that it holds outside its inbox


# Between the replicas of a stage and their leader.


class Contribution(_Message):
    term: int
    session: int
    number: int
    is_feedback: bool
    batches: list[Index]
    tags: list[bytes]  # feedback only
    oldest_step: int  # of the weights that were used
    oldest_feedback_step: int  # of the predictors that were used
    is_retry: bool
    buffer_bytes: int
    terms: bytes
    owners: list[str] = []  # of an offer, whose terms went to these replicas in slices


class Report(_Message):
    term: int
    session: int
    contribution_number: int
    sequence: int  # of the sender's weights; -1 if it has none
    cut: Index
    replica: ReplicaReport


class Weights(_Message):
    term: int
    sequence: int
    weights_term: int
    step: int
    feedback_step: int
    applied_count: int
    data: bytes
    batches: list[Index] = []  # of the newest weight step, if this term made it


class Sync(_Message):
    """The leader's ledgers, which settle every contribution of `session` up to `contribution_number`."""

    term: int
    number: int
    session: int
    contribution_number: int
    base_term: int  # with `base_step`, the saved weights from which this term started
    base_step: int
    saved_step: int
    pinned_cut: int
    accepted_updates: bytes
    accepted_feedback: bytes
    saved_updates: bytes
    saved_feedback: bytes
    pause_reason: str | None
    is_store_silent: bool  # the leader's heartbeats do not reach the store
    downstream: list[tuple[int, str]]  # the slot and address of each replica of the next stage
    owners: list[str] = []  # of the receiver's reduction group, if it is in one


class Handover(_Message):
    """Asks the receiver to replace the sender as leader."""

    term: int


# To and from the owners of slices, under tree and sharded reduction.


class TermsSlice(_Message):
    session: int
    number: int  # of the contribution
    terms: bytes


class SumRequest(_Message):
    term: int
    round: int
    is_feedback: bool
    contributions: list[tuple[int, int]]  # the session and number of each


class SumReply(_Message):
    term: int
    round: int
    missing: list[Index]  # indices into the request's `contributions`; if there are any, `terms` is empty
    terms: bytes


class WeightsSlice(_Message):
    weights: Weights  # with one slice of its data
    index: Index
    count: Index
    receivers: list[str]  # to which the owner relays it


# To and from the disk of any worker.


class WriteVersion(_Message):
    stage: Index
    id: CommitId
    data: bytes
    block: bytes
    confirmed: CommitId | None
    pins: list[CommitId]


class VersionWritten(_Message):
    id: CommitId
    worker_id: str
    host: str
    error: str | None


class ReadVersion(_Message):
    stage: Index
    id: CommitId


class VersionRead(_Message):
    stage: Index
    id: CommitId
    data: bytes | None


class ReadSegment(_Message):
    """Asks for the first step record segment whose name sorts after `after`."""

    after: str


class SegmentRead(_Message):
    name: str | None
    data: bytes


DiskRequest = WriteVersion | ReadVersion | ReadSegment
Message = (
    Forward
    | Backward
    | Acknowledge
    | Probe
    | ProbeReply
    | Contribution
    | Report
    | Weights
    | Sync
    | Handover
    | TermsSlice
    | SumRequest
    | SumReply
    | WeightsSlice
    | DiskRequest
    | VersionWritten
    | VersionRead
    | SegmentRead
)
