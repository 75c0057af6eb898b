"""The constants of a job that the protocol needs, identical on every worker."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

# The updates that a replica may have sent and not seen settled. Its leader settles them after half as many.
UNSETTLED_UPDATES_MAX = 16


class Plan(Struct, frozen=True, kw_only=True):
    stage_count: int
    replica_count: int
    rule: Literal["synthetic", "backprop", "delayed"]
    first_microbatch: int  # the id at which batch 0 starts
    microbatch_count: int  # one more than the job's last id
    batch_microbatches: int
    batches_per_step: int
    max_staleness_steps: int
    max_unsaved_steps: int
    max_contribution_age_steps: int
    buffer_bytes: int
    durable_copies: int
    target_utilization: float
    backlog_seconds: float
    commit_seconds: float
    failure_timeout_seconds: float
    reduction: Literal["leader", "tree", "sharded"] = "leader"

    @property
    def batch_count(self) -> int:
        return -((self.first_microbatch - self.microbatch_count) // self.batch_microbatches)

    @property
    def link_window(self) -> int:
        """Batches that may wait unprocessed at the receiver of one link.

        With several replicas the backlog stays at the sender, which can still route it to the fastest receiver.
        """
        return 32 if self.replica_count == 1 else 4

    @property
    def pause_staleness_steps(self) -> int:
        """The staleness above which replicas start no new update, leaving a margin for contributions in transit."""
        margin = 0 if self.replica_count == 1 else min(self.max_staleness_steps // 4, 8)
        return self.max_staleness_steps - margin

    @property
    def tick_seconds(self) -> float:
        return self.commit_seconds / 5

    @property
    def heartbeat_seconds(self) -> float:
        """The period of reports, probes and store heartbeats, and the idle time that flushes a partial step."""
        return self.failure_timeout_seconds / 6

    def has_predictor(self, stage: int) -> bool:
        return self.rule == "synthetic" and stage < self.stage_count - 1

    def get_microbatch_ids(self, batch: int) -> range:
        start = self.first_microbatch + batch * self.batch_microbatches
        return range(start, min(start + self.batch_microbatches, self.microbatch_count))

    def describe_batches(self, batches: Iterable[int]) -> str:
        ranges = [self.get_microbatch_ids(batch) for batch in sorted(batches)]
        names = [str(ids[0]) if len(ids) == 1 else f"{ids[0]} to {ids[-1]}" for ids in ranges]
        return f"microbatch {', '.join(names)}"

    def get_epoch(self, batch: int, cut: int) -> int:
        """Return the batch's barrier number. A stage may hold a batch back until it has applied all earlier epochs."""
        return batch // self.batches_per_step if self.rule == "backprop" else cut
