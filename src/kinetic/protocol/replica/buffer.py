"""A replica's buffer: the bytes that it holds from an attempt's forward pass until its backward pass.

An attempt is admitted if the buffer has space for the largest one so far, or is empty. So only a batch that exceeds
`buffer_bytes` by itself can cross that limit. The oldest incomplete step always gets through: a full buffer either
holds an attempt of that step, whose gradient will free some space, or gives up attempts of later steps.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from pyroaring import BitMap

from kinetic.protocol.invariants import require_equal
from kinetic.protocol.plan import Plan
from kinetic.protocol.replica.attempt import Attempt, Version

_ATTEMPT_OVERHEAD_BYTES = 1024


def count_attempt_bytes(plan: Plan, payload: bytes, output: bytes, stash_bytes: int) -> int:
    """Gradients need no credit, so the output's size is also reserved for the true and for an interim gradient."""
    output_count = 2 if plan.interim_backlog_steps is None else 3
    return len(payload) + output_count * len(output) + stash_bytes + _ATTEMPT_OVERHEAD_BYTES


@dataclass(frozen=True, slots=True)
class Spill:
    threshold_bytes: int  # of the buffer, above which further batches are held on disk
    spill_bytes: Callable[[bytes], bytes | None]  # returns a view of a copy on disk, or None if there is no space


class Buffer:
    def __init__(self, plan: Plan, spill: Spill | None) -> None:
        self._plan = plan
        self._spill = spill
        self._limit_bytes = plan.buffer_bytes  # lower while the disk cannot take spilled batches
        self.attempts: dict[Attempt, None] = {}  # in order of admission
        self._step_counts: Counter[int] = Counter()
        self._steps = BitMap()
        self.byte_count = 0  # of the attempts, and once for each version that they use
        self._largest_bytes = {False: 0, True: 0}  # of any attempt, by the `is_backlogged` of its forward pass
        self._is_admitted_backlogged = False

    @property
    def is_overfull(self) -> bool:
        """Whether an attempt that was larger than all before it has crossed the limit."""
        return self.byte_count > self._plan.buffer_bytes and len(self.attempts) > 1

    @property
    def is_spilling(self) -> bool:
        return self._spill is not None and self.byte_count > self._spill.threshold_bytes

    @property
    def is_backlogged(self) -> bool:
        return 2 * self.byte_count > self._plan.buffer_bytes or self.is_spilling

    def get_oldest_step(self) -> int:
        return self._steps.min() if self._steps else self._plan.step_count

    def has_space(self, version: Version | None, attempt_count: int = 1) -> bool:
        """Return whether further attempts fit, with the version that they would hold."""
        attempt_bytes = self._largest_bytes[self.is_backlogged] or self._largest_bytes[False]
        version_bytes = len(version.message.data) if version and not version.reference_count else 0
        return not self.attempts or self.byte_count + attempt_count * attempt_bytes + version_bytes <= self._limit_bytes

    def admit_attempt(self) -> bool:
        """Return whether the forward pass that starts must keep the smallest stash."""
        self._is_admitted_backlogged = self.is_backlogged
        return self.is_backlogged

    def select_eviction(self) -> Attempt:
        newest_step = self._steps.max()
        return next(other for other in reversed(self.attempts) if other.step == newest_step)

    def spill_bytes(self, data: bytes) -> bytes:
        """Return `data` on disk. If that fails, return it as it is, and push back until the buffer has drained."""
        if not self._spill or not data:
            return data
        spilled = self._spill.spill_bytes(data)
        if spilled is None:
            self._limit_bytes = min(self._limit_bytes, max(1, self.byte_count))
        return spilled or data

    def add_attempt(self, attempt: Attempt, version: Version | None) -> None:
        """Hold an attempt after its forward pass. `version` is None if no backward pass needs the weights."""
        stash_bytes = attempt.stash.nbytes if version else 0
        attempt.version = version
        attempt.byte_count = count_attempt_bytes(self._plan, attempt.payload, attempt.output, stash_bytes)
        self.byte_count += attempt.byte_count
        largest_bytes = max(self._largest_bytes[self._is_admitted_backlogged], attempt.byte_count)
        self._largest_bytes[self._is_admitted_backlogged] = largest_bytes
        if version:
            self.byte_count += 0 if version.reference_count else len(version.message.data)
            version.reference_count += 1
        self.attempts[attempt] = None
        self._step_counts[attempt.step] += 1
        self._steps.add(attempt.step)

    def release_attempt(self, attempt: Attempt) -> None:
        """Free the attempt's bytes, if it has any."""
        if attempt in self.attempts:
            del self.attempts[attempt]
            self.byte_count -= attempt.byte_count
            self._step_counts[attempt.step] -= 1
            if not self._step_counts[attempt.step]:
                del self._step_counts[attempt.step]
                self._steps.remove(attempt.step)
            if version := attempt.version:
                version.reference_count -= 1
                self.byte_count -= 0 if version.reference_count else len(version.message.data)
            if not self.is_spilling:
                self._limit_bytes = self._plan.buffer_bytes
        attempt.version = attempt.stash = attempt.gradient = None
        attempt.payload = attempt.output = b""

    def check_invariants(self) -> None:
        versions = Counter(attempt.version for attempt in self.attempts if attempt.version)
        require_equal("reference counts", [version.reference_count for version in versions], list(versions.values()))
        weights_bytes = sum(len(version.message.data) for version in versions)
        require_equal("byte_count", self.byte_count, weights_bytes + sum(item.byte_count for item in self.attempts))
        require_equal("buffered steps", self._steps, BitMap(attempt.step for attempt in self.attempts))
