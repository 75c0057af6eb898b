"""Predicts the time of a step from the measured costs and the assumed links. It has no I/O.

Stages work at the same time, so a step takes as long as the longest of these bounds at any stage:

- processor: the work of all replicas, which the routing spreads evenly, or the leader's own work for the reduction;
- bandwidth: the bytes that the leader sends or receives;
- reduction: from new weights through a share's passes and their sums to the next weights. Overlap halves it;
- round trip: a batch's way to the loss and back, divided by the steps that the rule keeps in flight.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from kinetic.errors import ConfigError
from kinetic.protocol.plan import Plan
from kinetic.sizing.measurement import BATCH_MESSAGE_COUNT, SUM_MESSAGE_COUNT, StageCost

_LATE_PERIOD_STEPS = 4  # between a follower's feedback sums
_SCATTER_ROUND_TRIPS = 3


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


class StepModel:
    def __init__(
        self, plan: Plan, costs: Sequence[StageCost], handling_seconds: float, assumptions: Assumptions
    ) -> None:
        self._plan, self._costs, self._assumptions = plan, costs, assumptions
        self._handling_seconds, self._slowdown = handling_seconds * assumptions.slowdown, assumptions.slowdown

    def predict_step(self, replica_counts: Sequence[int]) -> Bound:
        bounds = [self.predict_stage(stage, count) for stage, count in enumerate(replica_counts)]
        seconds = self.predict_round_trip_seconds()
        if self._plan.rule == "backprop":  # The batches of one step follow each other, and then every stage steps.
            seconds += max(
                (self._plan.get_share(count) - 1) * self._get_batch_seconds(cost)
                for cost, count in zip(self._costs, replica_counts, strict=True)
            )
            seconds += self._reduce_sums(0, replica_counts[0]).latency_seconds
        step_count = 1 if self._plan.rule == "backprop" else self._plan.max_staleness_steps
        return max(*bounds, Bound(seconds / step_count, "round trip", None), key=lambda bound: bound.seconds)

    def predict_round_trip_seconds(self) -> float:
        return sum(
            self._get_batch_seconds(cost)
            + self._get_wire_seconds(cost.input_bytes) * bool(stage)
            + self._get_wire_seconds(cost.input_gradient_bytes) * bool(stage)
            for stage, cost in enumerate(self._costs)
        )

    def predict_stage(self, stage: int, replica_count: int) -> Bound:
        plan, cost, reduction = self._plan, self._costs[stage], self._reduce_sums(stage, replica_count)
        batch_seconds, share = self._get_batch_seconds(cost), plan.get_share(replica_count)
        seconds = (plan.batches_per_step * batch_seconds + reduction.total_seconds) / replica_count
        batch_bytes = max(cost.input_bytes + cost.output_gradient_bytes, cost.output_bytes + cost.input_gradient_bytes)
        link_bytes = reduction.leader_bytes + plan.batches_per_step / replica_count * batch_bytes
        # Backward passes fill the wait for the weights, but the gradients of their own messages precede nothing.
        forward_seconds = self._slowdown * cost.forward_seconds + self._get_message_seconds(cost.output_bytes)
        cycle_seconds = reduction.latency_seconds + share * (
            forward_seconds if plan.rule == "synthetic" else batch_seconds
        )
        return max(
            Bound(max(seconds, reduction.leader_seconds), "processor", stage),
            Bound(link_bytes / (1e6 * self._assumptions.megabytes_per_second), "bandwidth", stage),
            Bound(cycle_seconds / (1 + plan.has_overlap), "reduction", stage),
        )

    def _get_message_seconds(self, byte_count: float) -> float:
        """Return the processor time of a message at each of its ends."""
        milliseconds = self._assumptions.message_ms + self._assumptions.megabyte_ms * byte_count / 1e6
        return self._handling_seconds + milliseconds / 1000

    def _get_wire_seconds(self, byte_count: float) -> float:
        return self._assumptions.round_trip_ms / 2000 + byte_count / (1e6 * self._assumptions.megabytes_per_second)

    def _get_batch_seconds(self, cost: StageCost) -> float:
        """Return a replica's processor time for a batch. It sends or receives one acknowledgement for each payload."""
        sizes = [cost.input_bytes, cost.output_bytes, cost.input_gradient_bytes, cost.output_gradient_bytes]
        seconds = sum(self._get_message_seconds(size) for size in sizes if size)
        seconds += (BATCH_MESSAGE_COUNT - sum(map(bool, sizes))) * self._handling_seconds / 2
        seconds += sum(map(bool, sizes[:2])) * self._assumptions.message_ms / 1000
        return seconds + self._slowdown * (cost.forward_seconds + cost.backward_seconds)

    def _reduce_sums(self, stage: int, replica_count: int) -> "_Reduction":
        plan, cost, slowdown = self._plan, self._costs[stage], self._slowdown
        follower_count = min(replica_count, plan.batches_per_step + 1) - 1
        # The sums of a follower and of the leader for each step, and the processor time of each sum and the weights.
        remote_count, local_count = (1 + 1 / _LATE_PERIOD_STEPS, 2) if plan.has_predictor(stage) else (1, 1)
        sum_seconds, weights_seconds = map(self._get_message_seconds, (cost.sum_bytes, cost.weights_bytes))
        take, merge, add = slowdown * cost.take_seconds, slowdown * cost.merge_seconds, slowdown * cost.add_seconds
        step, load = slowdown * cost.step_seconds, slowdown * cost.load_seconds
        follower_seconds = remote_count * (take + sum_seconds) + weights_seconds + load
        local_seconds = local_count * (take + add) + (local_count + 1) * SUM_MESSAGE_COUNT * self._handling_seconds
        # The messages that the leader, and each relay or reducer, exchanges with its children, and the hops each way.
        child_count, group_size, hop_count = follower_count, 0, min(1, follower_count)
        if plan.scatter_bytes_min and cost.weights_bytes >= plan.scatter_bytes_min and follower_count:
            child_count, group_size, hop_count = 1, 1, _SCATTER_ROUND_TRIPS
        elif plan.reduction == "tree" and follower_count > 1:
            group_size = math.ceil(math.sqrt(replica_count)) - 1
            child_count, hop_count = math.ceil(follower_count / (group_size + 1)), 2
        relayed_count = follower_count if hop_count == _SCATTER_ROUND_TRIPS else follower_count - child_count
        child_seconds = remote_count * (sum_seconds + add) + weights_seconds
        leader_seconds = step + load + local_seconds + child_count * child_seconds
        total_seconds = leader_seconds + follower_count * follower_seconds
        total_seconds += relayed_count * (remote_count * (sum_seconds + merge) + weights_seconds)
        latency_seconds = take + add + step + load + SUM_MESSAGE_COUNT * self._handling_seconds
        latency_seconds += (child_count + group_size) * (sum_seconds + weights_seconds) + child_count * add
        latency_seconds += group_size * merge + min(2, hop_count) * (sum_seconds + weights_seconds)
        latency_seconds += hop_count * 2 * self._get_wire_seconds(0)
        byte_count = (child_count + group_size) * (cost.sum_bytes + cost.weights_bytes)
        latency_seconds += self._get_wire_seconds(byte_count) - self._get_wire_seconds(0)
        leader_bytes = child_count * max(remote_count * cost.sum_bytes, cost.weights_bytes)
        return _Reduction(total_seconds, leader_seconds, leader_bytes, latency_seconds)


class _Reduction(NamedTuple):
    """The cost of one step's sums, optimizer and weights."""

    total_seconds: float  # of all replicas' processors
    leader_seconds: float
    leader_bytes: float
    latency_seconds: float
