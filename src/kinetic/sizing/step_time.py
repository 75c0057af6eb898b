"""Predicts the time of a step from the measured costs and the assumed links. It has no I/O.

Stages work at the same time, so a step takes as long as the longest of these bounds at any stage:

- processor: the leader's work with an equal share of the batches, or the followers' if they take all of them;
- bandwidth: the bytes that the leader sends or receives;
- reduction: from new weights through a share's passes and their sums to the next weights. Overlap halves it;
- round trip: a batch's way to the loss and back, or across one boundary, divided by the steps that may be in flight.

Each worker has one core. journal/planning.md compares the predictions with runs.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from kinetic.errors import ConfigError
from kinetic.job.record import Job
from kinetic.sizing.measurement import SUM_MESSAGE_COUNT, StageCost

_LATE_PERIOD_STEPS = 4  # between a follower's feedback sums
_SCATTER_ROUND_TRIPS = 3
_WAIT_FACTOR = (
    1.15  # The times of passes vary, so even the slowest stage waits for its neighbours (journal/planning.md).
)
_COMMIT_SECONDS_PER_BYTE, _COMMIT_SHARE_MAX = 1e-8, 0.25  # of the leader's core (journal/pytorch-cost.md)


class Assumptions(Struct, frozen=True, kw_only=True):
    """What cannot be measured on one machine. The defaults are those of one data center with 10 Gbit/s."""

    round_trip_ms: float = 0.2
    megabytes_per_second: float = 1000.0  # of each worker, each way
    message_ms: float = 0.02  # the processor time of the network stack and TLS for a message, at each end
    megabyte_ms: float = 1.0  # and for each of its megabytes
    slowdown: float = 1.0  # of the workers' machines against this one

    def __post_init__(self) -> None:
        for name in self.__struct_fields__:
            value, is_divisor = getattr(self, name), name in ("megabytes_per_second", "slowdown")
            if not 0 <= value < math.inf or (is_divisor and not value):
                raise ConfigError(f"{name} is {value}; expected a finite number {'above' if is_divisor else 'from'} 0")


class Bound(NamedTuple):
    seconds: float  # of a step
    name: str
    stage: int | None


class _Reduction(NamedTuple):
    """The cost of one step's sums, optimizer and weights."""

    leader_seconds: float  # of its processor
    follower_seconds: float  # the mean, with the work of relays or reducers
    leader_bytes: float
    latency_seconds: float


class StepModel:
    def __init__(self, job: Job, costs: Sequence[StageCost], handling_seconds: float, assumptions: Assumptions) -> None:
        self._plan, self._assumptions, slowdown = job.plan, assumptions, assumptions.slowdown
        names = [name for name in StageCost.__struct_fields__ if name.endswith("_seconds")]
        self._costs = [replace(cost, **{name: slowdown * getattr(cost, name) for name in names}) for cost in costs]
        self._handling_seconds = slowdown * handling_seconds
        commit_seconds = slowdown * _COMMIT_SECONDS_PER_BYTE * job.model_profile.state_bytes
        self._commit_factor = 1 + min(_COMMIT_SHARE_MAX, commit_seconds / job.plan.commit_seconds)

    def predict_step(self, replica_counts: Sequence[int]) -> Bound:
        plan, pairs = self._plan, list(zip(self._costs, replica_counts, strict=True))
        seconds = sum(
            self._get_batch_seconds(cost) + self._get_wire_seconds(cost.output_bytes + cost.output_gradient_bytes, 2)
            for cost in self._costs[:-1]
        )
        seconds += self._get_batch_seconds(self._costs[-1])
        if plan.rule == "backprop":  # The batches of one step follow each other, and then every stage steps.
            seconds += max((plan.get_share(count) - 1) * self._get_batch_seconds(cost) for cost, count in pairs)
            seconds = _WAIT_FACTOR * (seconds + self._reduce_sums(0, replica_counts[0]).latency_seconds)
        else:
            seconds = max(seconds / plan.max_staleness_steps, self._get_wire_seconds(0, 2) / plan.window_steps)
        bounds = [self.predict_stage(stage, count) for stage, count in enumerate(replica_counts)]
        return max(*bounds, Bound(seconds, "round trip", None), key=lambda bound: bound.seconds)

    def predict_stage(self, stage: int, replica_count: int) -> Bound:
        plan, cost, reduction = self._plan, self._costs[stage], self._reduce_sums(stage, replica_count)
        batch_seconds, share = self._get_batch_seconds(cost), plan.get_share(replica_count)
        processor_seconds = self._commit_factor * (reduction.leader_seconds + share * batch_seconds)
        for leader_share in range(share if replica_count > 1 else 0):
            mean_share = (plan.batches_per_step - leader_share) / (replica_count - 1)
            # With overlap, the followers partly take turns at the longer shares.
            follower_share = (math.ceil(mean_share) + mean_share) / 2 if plan.has_overlap else math.ceil(mean_share)
            leader_seconds = self._commit_factor * (reduction.leader_seconds + leader_share * batch_seconds)
            follower_seconds = reduction.follower_seconds + follower_share * batch_seconds
            processor_seconds = min(processor_seconds, max(leader_seconds, follower_seconds))
        batch_bytes = max(cost.input_bytes + cost.output_gradient_bytes, cost.output_bytes + cost.input_gradient_bytes)
        link_bytes = reduction.leader_bytes + plan.batches_per_step / replica_count * batch_bytes
        if plan.rule == "synthetic":  # Its backward passes fill the wait for the weights.
            batch_seconds = cost.forward_seconds + self._get_message_seconds(cost.output_bytes)
        return max(
            Bound(_WAIT_FACTOR * processor_seconds, "processor", stage),
            Bound(self._get_wire_seconds(link_bytes, 0), "bandwidth", stage),
            Bound((reduction.latency_seconds + share * batch_seconds) / (1 + plan.has_overlap), "reduction", stage),
        )

    def _get_message_seconds(self, byte_count: float) -> float:
        """Return the processor time of a message at each of its ends."""
        milliseconds = self._assumptions.message_ms + self._assumptions.megabyte_ms * byte_count / 1e6
        return self._handling_seconds + milliseconds / 1000

    def _get_wire_seconds(self, byte_count: float, hop_count: int) -> float:
        link = self._assumptions
        return hop_count * link.round_trip_ms / 2000 + byte_count / (1e6 * link.megabytes_per_second)

    def _get_batch_seconds(self, cost: StageCost) -> float:
        """Return a replica's processor time for a batch. Each payload has an acknowledgement."""
        sizes = [cost.input_bytes, cost.output_bytes, cost.input_gradient_bytes, cost.output_gradient_bytes]
        seconds = sum(self._get_message_seconds(size) if size else self._handling_seconds / 2 for size in sizes)
        seconds += sum(map(bool, sizes[:2])) * self._assumptions.message_ms / 1000
        return seconds + cost.forward_seconds + cost.backward_seconds

    def _reduce_sums(self, stage: int, replica_count: int) -> _Reduction:
        plan, cost = self._plan, self._costs[stage]
        follower_count = min(replica_count - 1, plan.batches_per_step)
        # The leader's children, the children of each of those, all the latter, and the hops of a sum or the weights.
        child_count, group_size, relayed_count, hop_count = follower_count, 0, 0, min(1, follower_count)
        if plan.scatter_bytes_min and cost.weights_bytes >= plan.scatter_bytes_min and follower_count:
            child_count, group_size, relayed_count, hop_count = 1, 1, follower_count, _SCATTER_ROUND_TRIPS
        elif plan.reduction == "tree" and follower_count > 1:
            group_size = math.ceil(math.sqrt(replica_count)) - 1
            child_count, hop_count = math.ceil(follower_count / (group_size + 1)), 2
            relayed_count = follower_count - child_count
        # The sums of a follower and of the leader in each step.
        remote_count, local_count = (1 + 1 / _LATE_PERIOD_STEPS, 2) if plan.has_predictor(stage) else (1, 1)
        sum_seconds, weights_seconds = map(self._get_message_seconds, (cost.sum_bytes, cost.weights_bytes))
        local_seconds = SUM_MESSAGE_COUNT * self._handling_seconds
        own_seconds = cost.take_seconds + cost.add_seconds + local_seconds
        step_seconds = cost.step_seconds + cost.load_seconds
        exchange_seconds = remote_count * sum_seconds + weights_seconds
        leader_seconds = step_seconds + local_seconds + local_count * own_seconds
        leader_seconds += child_count * (exchange_seconds + remote_count * cost.add_seconds)
        follower_seconds = exchange_seconds + remote_count * cost.take_seconds + cost.load_seconds
        follower_seconds += (
            relayed_count / (follower_count or 1) * (exchange_seconds + remote_count * cost.merge_seconds)
        )
        # A leader or relay serves its children one after another.
        latency_seconds = own_seconds + step_seconds + child_count * cost.add_seconds + group_size * cost.merge_seconds
        latency_seconds += (child_count + group_size + min(2, hop_count)) * (sum_seconds + weights_seconds)
        byte_count = (child_count + group_size) * (cost.sum_bytes + cost.weights_bytes)
        latency_seconds += self._get_wire_seconds(byte_count, 2 * hop_count)
        leader_bytes = child_count * max(remote_count * cost.sum_bytes, cost.weights_bytes)
        return _Reduction(leader_seconds, follower_seconds, leader_bytes, latency_seconds)
