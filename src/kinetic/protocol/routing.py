"""A stage's routing table: which replica takes which batch.

The batches of a *cycle* of a few steps are divided among the replicas, so a replica's share of a step can be a
fraction. Each replica owns one interval of every step. A sender's batches therefore go to the few receivers whose
intervals overlap its own. The table is only advice: safety does not depend on which replica runs a batch.
"""

import heapq
from bisect import bisect_right
from collections.abc import Sequence

from msgspec import Struct

ROUND_PHASES = (0, 2, 1, 3)  # a cycle has four rounds, each of as many steps as give every replica a batch


class Routing(Struct, frozen=True, array_like=True):
    version: tuple[int, int]  # the leader's term, and a number that rises within it
    addresses: tuple[str, ...]  # of the stage's replicas, by slot
    ends: tuple[int, ...]  # the cumulative sums of their batches in a cycle
    cycle_steps: int
    overdue: tuple[str, ...]  # the replicas whose batches must run elsewhere
    stalled: tuple[str, ...] = ()  # the replicas that keep only the batches in `accepted`, so that no step waits
    accepted: bytes = b""  # the stage's ledger of updates when the newest of them stalled

    @property
    def skips_steps(self) -> bool:
        """Whether the replicas outnumber a step's batches, so that they have none in some steps."""
        return len(self.addresses) * self.cycle_steps > self.ends[-1]

    def select_replica(self, batch: int) -> tuple[str, int]:
        """Return the address of the batch's replica, and that replica's number of batches in the batch's step."""
        step, offset = divmod(batch, self.ends[-1] // self.cycle_steps)
        index = bisect_right(self.ends, offset * self.cycle_steps + self._get_phase(step))
        return self.addresses[index], self.count_batches(index, step)

    def count_batches(self, index: int, step: int) -> int:
        phase, start = self._get_phase(step), self.ends[index - 1] if index else 0
        return (phase - start) // self.cycle_steps - (phase - self.ends[index]) // self.cycle_steps

    def get_count(self, address: str) -> int:
        """Return the batches of a cycle that fall to `address`. An idle standby is not listed."""
        return self.list_counts()[self.addresses.index(address)] if address in self.addresses else 0

    def list_counts(self) -> list[int]:
        return [end - start for start, end in zip((0, *self.ends), self.ends, strict=False)]

    def _get_phase(self, step: int) -> int:
        """Spread each replica's batches evenly over the cycle. Replicas that outnumber a step's batches take turns."""
        round_number, turn = divmod(step, max(1, self.cycle_steps // len(ROUND_PHASES)))
        return (turn * len(ROUND_PHASES) + ROUND_PHASES[round_number % len(ROUND_PHASES)]) % self.cycle_steps


def divide_batches(batch_count: int, capacities: Sequence[float]) -> list[int]:
    """Return the counts with which the last replica finishes soonest. At least one capacity must be positive."""
    counts = [0] * len(capacities)
    heap = sorted((1 / capacity, index) for index, capacity in enumerate(capacities) if capacity)
    for _ in range(batch_count):
        index = heap[0][1]
        counts[index] += 1
        heapq.heapreplace(heap, ((counts[index] + 1) / capacities[index], index))
    return counts
