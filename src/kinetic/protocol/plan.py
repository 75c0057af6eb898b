"""The constants of a job that the protocol needs, identical on every worker."""

import math
from collections.abc import Iterable
from functools import cached_property
from typing import Literal

from msgspec import Struct

from kinetic.errors import NonFiniteError
from kinetic.protocol.routing import ROUND_PHASES
from kinetic.protocol.zones import Spread

# Of the job's remaining steps: the lead before a slow stage by default, and with the user's limits.
LAG_LEAD_FRACTION, LASTING_LEAD_FRACTION = 1 / 128, 1 / 16
_LONG_LEAD_END = 1 / 3  # the progress of the job at which any longer lead before a slow stage has ended
ADVANCE_CUT_STEPS_MIN = 32  # between the cuts inside a backlog
_REPLICA_COUNT_MAX = 256
_CHUNK_COUNT_MIN = 8


class Plan(Struct, frozen=True, kw_only=True, dict=True):
    stage_count: int
    replica_count: int
    rule: Literal["synthetic", "backprop", "delayed"]
    first_microbatch: int  # the id at which batch 0 starts
    microbatch_count: int  # one more than the job's last id
    batch_microbatches: int
    batches_per_step: int
    max_staleness_steps: int
    max_unsaved_steps: int
    buffer_bytes: int
    durable_copies: int
    durable_zones: int = 1
    commit_seconds: float
    failure_timeout_seconds: float
    tick_seconds_max: float | None = None
    workers_per_core: float = 1.0  # of a run on one machine
    reduction: Literal["leader", "tree"] = "leader"
    scatter_bytes_min: int | None = None  # the size of the weights from which a stage uses `scatter` instead
    scatter_replicas_min: int = 0  # and the replicas from which it does
    tree_replicas_min: int | None = None  # from which a stage that has grown uses "tree", whatever `reduction` is
    interim_backlog_steps: int | None = None  # the backlog from which a boundary sends interim gradients upstream
    has_standbys: bool = False
    is_elastic: bool = False  # whether a `PoolRecord` may give a stage another number of replicas than `replica_count`
    window_steps: int = 3  # the waiting work at a boundary, unless the receiving stage lags
    window_bytes: int = 1 << 20  # a link's credit; the message that crosses it may have any size
    lead_fraction_max: float | None = None  # of the job's remaining steps; see `get_staleness_limit`
    has_lag_limit: bool = False  # see `get_lag_limit`
    allows_old_weights: bool = True  # whether a step may apply gradients of weights that are one step old
    allows_shedding: bool = True
    reads_ahead: bool = False  # whether an idle replica of the first stage reads the next step's examples
    outruns_slower_stages: bool = False  # whether a stage also lags if it takes twice as long as the previous one
    advance_pin_count: int = 0  # the most cuts that the first stage pins inside a backlog; see `Allocator`

    @cached_property
    def batch_count(self) -> int:
        return -((self.first_microbatch - self.microbatch_count) // self.batch_microbatches)

    @cached_property
    def step_count(self) -> int:
        return -(-self.batch_count // self.batches_per_step)

    @cached_property
    def copy_spread(self) -> Spread:
        return Spread(self.durable_copies, self.durable_zones)

    @cached_property
    def disk_stage_count(self) -> int:
        """The number of following stages whose disks a leader always knows. The first stage follows the last."""
        return -(-(self.durable_copies + 2) // self.replica_count)

    @cached_property
    def quorum(self) -> int:
        """The number of batches without which a step cannot close. The rest is one replica's share, or 15%."""
        count = self.batches_per_step
        if self.rule == "backprop" or self.replica_count == 1 or not self.allows_old_weights:
            return count
        return max(1, count - max(self.get_share(self.replica_count), round(0.15 * count)))

    @cached_property
    def has_overlap(self) -> bool:
        """Whether a replica may run the next step's batches while the open step is being reduced."""
        return self.rule == "synthetic" and self.replica_count > 1 and self.allows_old_weights

    @cached_property
    def has_handover(self) -> bool:
        """Whether a stage can have several replicas at once, and so a change of leader without a rollback."""
        return self.replica_count > 1 or self.has_standbys

    @cached_property
    def replica_count_max(self) -> int:
        """Further replicas would have no batch. With overlap, two sets take turns. A sole replica stays alone."""
        if not (self.is_elastic and self.has_handover):
            return self.replica_count
        return max(self.replica_count, min(_REPLICA_COUNT_MAX, self.batches_per_step * (2 if self.has_overlap else 1)))

    @cached_property
    def round_steps(self) -> int:
        """The steps in which every replica can have a batch."""
        return -(-self.replica_count // self.batches_per_step)

    @cached_property
    def round_trip_steps(self) -> int:
        """The steps in which a true gradient returns to the first stage if no stage has a backlog."""
        return 2 * self.stage_count + self.window_steps

    @cached_property
    def cycle_steps(self) -> int:
        """The steps whose batches a routing table divides. Under `backprop` each step must be balanced by itself."""
        return 1 if self.rule == "backprop" else len(ROUND_PHASES) * self.round_steps

    @cached_property
    def heartbeat_seconds(self) -> float:
        """The period of reports, syncs and store heartbeats."""
        return self.failure_timeout_seconds / 6

    @cached_property
    def tick_seconds(self) -> float:
        return min(self.commit_seconds / 2, self.heartbeat_seconds / 2, self.tick_seconds_max or math.inf)

    @property
    def chunk_bytes(self) -> int:
        return (self.scatter_bytes_min or 0) // _CHUNK_COUNT_MIN

    def get_staleness_limit(self, step: int) -> int:
        """Return K, or less if the job is too short for one outage of that length to be harmless.

        An outage over the last 1/16 of a job does not change its loss (journal/long-leads.md).
        """
        if self.lead_fraction_max is None:
            return self.max_staleness_steps
        lead_steps = max(LASTING_LEAD_FRACTION * self.step_count, self.lead_fraction_max * (self.step_count - step))
        return min(self.max_staleness_steps, max(self.round_trip_steps, int(lead_steps)))

    def get_lag_limit(self, step: int) -> int:
        """Return the staleness limit while true gradients keep arriving.

        A lasting lead before a slow stage costs loss and gains no time, so only the user's limits allow a long one.
        Later steps must make up for it before the learning rate has decayed (journal/long-leads.md).
        """
        remaining_steps = self.step_count - step
        lead_steps: float = self.max_staleness_steps
        if self.has_lag_limit:
            lead_steps = LAG_LEAD_FRACTION * remaining_steps
        elif self.lead_fraction_max:
            lead_steps = max(LASTING_LEAD_FRACTION * remaining_steps, _LONG_LEAD_END * self.step_count - step)
        return min(self.get_staleness_limit(step), max(self.round_trip_steps, int(lead_steps)))

    def awaits_all_feedback(self, step: int) -> bool:
        """Return whether `step` waits for every true gradient, because no later step could apply one."""
        return self.lead_fraction_max is not None and step >= self.step_count - 1

    def has_predictor(self, stage: int) -> bool:
        return self.rule == "synthetic" and stage < self.stage_count - 1

    def get_share(self, replica_count: int) -> int:
        """Return the batches of a step that fall to each of `replica_count` replicas."""
        return math.ceil(self.batches_per_step / max(1, replica_count))

    def get_step_end(self, step: int) -> int:
        """Return one more than the last batch of `step`."""
        return min((step + 1) * self.batches_per_step, self.batch_count)

    def get_microbatch_ids(self, batch: int) -> range:
        start = self.first_microbatch + batch * self.batch_microbatches
        return range(start, min(start + self.batch_microbatches, self.microbatch_count))

    def describe_batches(self, batches: Iterable[int]) -> str:
        ranges = [self.get_microbatch_ids(batch) for batch in sorted(batches)]
        names = [str(ids[0]) if len(ids) == 1 else f"{ids[0]} to {ids[-1]}" for ids in ranges]
        return f"microbatch {', '.join(names)}"

    def locate_error(self, error: NonFiniteError, batches: Iterable[int]) -> NonFiniteError:
        return type(error)(f"{self.describe_batches(batches)}: {error}")
