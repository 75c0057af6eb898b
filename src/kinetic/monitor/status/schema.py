"""The status of a run. Field names are the keys of `kinetic status --json`."""

from typing import Literal

from msgspec import Struct

RunState = Literal["starting", "running", "stalled", "complete", "stopped", "failed", "dead"]
StageActivity = Literal[
    "starting", "running", "waiting", "paused", "unresponsive", "complete", "stopped", "failed", "dead"
]
ReplicaActivity = Literal["running", "slow", "stranded", "overdue", "hung", "unknown"]


class ReplicaStatus(Struct, kw_only=True):
    """Counts start at zero with the process. In the state `unknown`, the figures are the last that were reported."""

    pid: int | None
    address: str
    data_dir: str | None
    is_leader: bool
    buffer_bytes: int
    worker_id: str
    host: str
    state: ReplicaActivity = "running"  # `unknown` while its stage sends no heartbeats
    pause: str | None
    batch_share: float | None  # of its stage's batches, in the routing table
    time_share: float  # of its process that serves this stage; the rest serves other stages
    is_standby: bool = False
    lent_by_stage: int | None  # the own stage of a standby's worker, unless that is a spare
    inbox_batches: int
    outbox_batches: int
    oldest_feedback_steps: int
    downstream_silence_seconds: float
    forward_count: int
    interim_count: int  # forward passes that sent an interim gradient upstream
    recompute_count: int  # forward passes that were given up, and so are repeated
    replay_count: int
    utilization: float  # 0 in the state `unknown`
    pass_seconds: float  # the mean wall time of one batch's passes; 0 when unknown
    running_seconds: float  # the age of the pass that is running
    slowdown: float = 1.0  # see `LagDetector.slowdown`
    rss_bytes: int
    peak_rss_bytes: int
    messages_sent: int
    bytes_sent: int


class WorkerStatus(Struct):
    pid: int
    address: str
    data_dir: str
    host: str


class StageStatus(Struct, kw_only=True):
    stage: int
    term: int = 0
    step: int = 0
    saved_step: int = 0
    copy_count: int | None = None  # the fewest failure domains with a saved version; None while no leader checks them
    is_single_zone: bool = False  # its newest version was saved in one zone although `durable_zones` is 2
    staleness_steps: int = 0  # 0 for a stage without a predictor
    state: StageActivity = "starting"
    reason: str | None = None
    limit: str | None = None  # the setting that pauses the stage, or "window", "lead" or "feedback" while it is waiting
    stage_at_fault: int | None = None
    is_lagging: bool = False  # it is far slower than usual, so the earlier stages may run ahead of it
    is_shedding: bool = False  # some replica skips its optional passes
    is_handing_over: bool = False  # a change of leader without a failure pauses it, and has not stalled the run
    is_awaiting_input: bool = False  # it is running, but has no work because `stage_at_fault` cannot advance
    notice: str | None = None  # about training examples that could not be used
    saved_microbatches: int = 0
    fed_back_microbatches: int = 0
    microbatches_per_second: float | None = None  # None until the observation is long enough
    interim_batches_per_second: float | None = None  # above 0 while its boundary sends interim gradients
    capacity_microbatches_per_second: float = 0.0  # 0 when unknown
    waiting_batches: int = 0  # in this stage's inboxes and in the previous stage's outboxes
    backlog_steps: int = 0  # `waiting_batches` in steps, or 0 if a healthy chain may have that many
    buffer_bytes: int = 0  # of the fullest replica
    utilization: float = 0.0  # the mean over the replicas
    oldest_feedback_steps: int = 0
    metrics: dict[str, float] = {}
    replicas: list[ReplicaStatus] = []
    expected_replica_count: int = 0  # `cluster.replicas`, or on a cluster the stage's share of the present workers
    relative_cost: float = 1.0  # of one batch, by which a cluster's workers are divided among the stages
    missing_replicas: list[WorkerStatus] = []  # registered for a slot in which the leader hears no replica
    missing_replica_count: int = 0  # of such slots, including those that no worker has ever held
    idle_standby_count: int = 0
    handover_count: int = 0  # of the terms that a slow or retired leader has passed on; the others follow elections


class LostTimeCause(Struct):
    stage: int | None
    host: str | None  # a failure domain, or "others" for those that a stage's record has no space for
    lag_seconds: float
    failure_seconds: float

    @property
    def total_seconds(self) -> float:
        return self.lag_seconds + self.failure_seconds


class LostTime(Struct, kw_only=True):
    """The three losses add up to `wall_seconds` minus the time that the steps take at the lag-free rate."""

    wall_seconds: float  # of training in the whole run, without starts and stops
    lag_seconds: float
    failure_seconds: float
    other_seconds: float  # lost while no stage showed a fault
    lag_free_microbatches_per_second: float
    is_rate_uncertain: bool  # lag was present most of the time, so the lag-free rate was rarely observed
    stages: list[LostTimeCause]  # like `hosts`, a division of the lag and failure seconds, with the greatest first
    hosts: list[LostTimeCause]


class RunStatus(Struct, kw_only=True):
    run_id: str
    state: RunState
    reason: str | None
    is_complete: bool
    rule: str
    replica_count: int
    total_microbatches: int
    completed_microbatches: int  # applied and fed back at every stage
    saved_microbatches: int  # applied at every stage
    microbatches_per_second: float | None  # goodput: the rate of `saved_microbatches`
    remaining_seconds: float | None  # at the mean rate of the last 5 minutes
    idle_seconds: float  # for how long the observer has seen no progress
    loss: float | None  # the last stage's moving average on training data
    best_loss: float | None  # its lowest sustained level; None during the first steps
    loss_excess: float  # 0 unless the training loss has stayed clearly above `best_loss`
    gradient_delay_steps: int  # the greatest staleness or, under `delayed`, age of a forward pass
    resume_count: int
    checkpoint_request_count: int
    checkpoint_pending_stages: list[int]  # those that have yet to reach the newest requested checkpoint
    checkpoint_microbatches: int | None  # of the newest checkpoint that every stage has reached
    max_staleness_steps: int
    buffer_bytes_max: int
    bottleneck_stage: int | None
    bottleneck_reason: str | None
    round_trip_p50_ms: float | None  # from the first stage's forward pass to its true gradient, over the last 10 s
    round_trip_p99_ms: float | None
    stages: list[StageStatus]
    spares: list[WorkerStatus]  # running workers without a stage
    moving_worker_count: int = 0  # of the workers that have been given another slot, and do not serve it yet
    copy_warning: str | None = None  # saved versions or step records lack verified copies, or the job has missed some
    is_store_trusted: bool = True  # if not, the counters are those of the last trusted read, or else of that store
    lost_time: LostTime | None = None  # None until the lag-free rate is measured

    @property
    def is_training(self) -> bool:
        """Whether the run has started and not ended. Its stages may be unable to advance."""
        return self.state in ("running", "stalled")
