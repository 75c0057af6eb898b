"""A replica's buffer: the bytes that it holds from an attempt's forward pass until its backward pass.

An attempt is admitted if the buffer has space for the largest recent one, outliers aside, or is empty. One that then
crosses `buffer_bytes` is given up and waits for its space, so only a batch that exceeds the limit by itself is held
above it. The oldest incomplete step always gets through: a full buffer either holds an attempt of that step, whose
gradient will free some space, or gives up attempts of later steps.

Interim gradients are optional and wait only briefly, so space is reserved for a window of them, not for each attempt.
"""

import math
from bisect import bisect_right
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from pyroaring import BitMap

from kinetic.protocol.host import Host
from kinetic.protocol.invariants import require_equal
from kinetic.protocol.messages import Weights
from kinetic.protocol.plan import Plan
from kinetic.protocol.replica.attempt import Attempt, Version

_ATTEMPT_OVERHEAD_BYTES = 1024
_RECENT_ATTEMPT_COUNT = 64
_SPILL_RETRY_TIMEOUTS = 4
_OUTLIER_RATIO = 4  # no space is reserved for an attempt of more than this many times the median size


def count_attempt_bytes(payload: bytes, output: bytes, saved_context_bytes: int) -> int:
    """The true gradient is no larger than the output, and replaces it."""
    return len(payload) + len(output) + saved_context_bytes + _ATTEMPT_OVERHEAD_BYTES


@dataclass(frozen=True, slots=True)
class Spill:
    threshold_bytes: int  # of the buffer, above which further batches are held on disk
    spill_bytes: Callable[[bytes], bytes | None]  # returns a view of a copy on disk, or None if there is no space


@dataclass(slots=True)
class _Overflow:
    """A batch that did not fit. Until it runs again, passes keep the least context and reserve `byte_count`."""

    batch: int
    byte_count: int
    remaining_count: int = _RECENT_ATTEMPT_COUNT  # of such passes, since the batch may have gone to another replica


class Buffer:
    def __init__(self, plan: Plan, spill: Spill | None) -> None:
        self._plan = plan
        self._spill = spill
        self._limit_bytes = plan.buffer_bytes  # lower while the disk cannot take spilled batches
        self._failed_spill_bytes, self._retry_at = 0, -math.inf
        self.attempts: dict[Attempt, None] = {}  # in order of admission
        self._step_counts: Counter[int] = Counter()
        self._steps = BitMap()
        self.history_bytes = 0  # of the weights that a leader must keep under `backprop`
        self.byte_count = 0  # of the attempts, and once for each version that they use
        # Both are by the `is_backlogged` of the forward pass.
        self._recent_bytes = {key: deque[int](maxlen=_RECENT_ATTEMPT_COUNT) for key in (False, True)}
        self._largest_bytes = {False: 0, True: 0}
        self._overflow: _Overflow | None = None
        self._is_admitted_backlogged = False
        self._interim_count_max = 0
        if plan.interim_backlog_steps is not None:
            self._interim_count_max = plan.window_steps * plan.get_share(plan.replica_count)
        self._interim_attempts: set[Attempt] = set()  # those that hold an interim gradient
        self._output_bytes = 0  # of the newest attempt

    @property
    def is_overfull(self) -> bool:
        """Whether an attempt that was larger than its reserved space has crossed the limit."""
        return self.byte_count > self._plan.buffer_bytes and len(self.attempts) > 1

    @property
    def recorded_bytes(self) -> int:
        """For the step records, in which a batch that is held alone counts as at most `buffer_bytes`."""
        return self.byte_count if len(self.attempts) > 1 else min(self.byte_count, self._plan.buffer_bytes)

    @property
    def is_spilling(self) -> bool:
        return self._spill is not None and self.byte_count > self._spill.threshold_bytes

    @property
    def free_bytes(self) -> int:
        return self._plan.buffer_bytes - self.byte_count

    @property
    def free_memory_bytes(self) -> int:
        limit_bytes = (
            min(self._plan.buffer_bytes, self._spill.threshold_bytes) if self._spill else self._plan.buffer_bytes
        )
        return limit_bytes - self.byte_count

    @property
    def is_backlogged(self) -> bool:
        return 2 * self.byte_count > self._plan.buffer_bytes or self.is_spilling or self._overflow is not None

    def get_oldest_step(self) -> int:
        return self._steps.min() if self._steps else self._plan.step_count

    def find_version(self, weights: Weights) -> Version:
        """Return the version that buffered attempts hold for `weights`, or else a new one."""
        versions = (attempt.version for attempt in self.attempts if attempt.version)
        key = weights.weights_term, weights.step
        return next(
            (item for item in versions if (item.message.weights_term, item.message.step) == key), Version(weights)
        )

    def has_space(self, version: Version | None, attempt_count: int = 1) -> bool:
        """Return whether further attempts fit, with the version that they would hold."""
        # A backlogged pass keeps no more than another, and its first size may be an outlier.
        attempt_bytes = min(
            filter(None, (self._largest_bytes[self.is_backlogged], self._largest_bytes[False])), default=0
        )
        attempt_bytes = max(attempt_bytes, self._overflow.byte_count if self._overflow else 0)
        version_bytes = len(version.message.data) if version and not version.reference_count else 0
        interim_bytes = min(len(self.attempts) + attempt_count, self._interim_count_max) * self._output_bytes
        added_bytes = attempt_count * attempt_bytes + version_bytes + interim_bytes + self.history_bytes
        return not self.attempts or self.byte_count + added_bytes <= self._limit_bytes

    def add_interim(self, attempt: Attempt, gradient: bytes) -> bool:
        """Hold the attempt's interim gradient if it fits, and return whether it did."""
        byte_count = len(gradient)
        if len(self._interim_attempts) >= self._interim_count_max and attempt.version:
            byte_count += attempt.byte_count + len(attempt.version.message.data)  # for a forward pass that is running
        if len(self.attempts) > 1 and byte_count > self.free_bytes:
            return False
        self._interim_attempts.add(attempt)
        attempt.interim_gradient = gradient
        self._resize_attempt(attempt, len(gradient))
        return True

    def release_interim(self, attempt: Attempt) -> None:
        self._interim_attempts.discard(attempt)
        self._resize_attempt(attempt, -len(attempt.interim_gradient))
        attempt.interim_gradient = b""

    def admit_attempt(self) -> bool:
        """Return whether the forward pass that starts must keep the smallest saved context."""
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
            self._failed_spill_bytes = len(data)
        return spilled or data

    def retry_spill(self, host: Host) -> None:
        """Restore the limit once the disk takes as many bytes as it has refused."""
        if not (self._spill and self._limit_bytes < self._plan.buffer_bytes and host.now >= self._retry_at):
            return

        def handle_result(spilled: bytes | None) -> None:
            self._retry_at = host.now + _SPILL_RETRY_TIMEOUTS * self._plan.failure_timeout_seconds
            if spilled is not None:
                self._limit_bytes = self._plan.buffer_bytes

        self._retry_at = math.inf
        host.run_pass(partial(self._spill.spill_bytes, bytes(self._failed_spill_bytes)), handle_result)

    def add_attempt(self, attempt: Attempt, version: Version | None) -> None:
        """Hold an attempt after its forward pass. `version` is None if no backward pass needs the weights."""
        saved_context_bytes = attempt.saved_context.nbytes if version else 0
        attempt.version, self._output_bytes = version, len(attempt.output)
        attempt.byte_count = count_attempt_bytes(attempt.payload, attempt.output, saved_context_bytes)
        self.byte_count += attempt.byte_count
        self._record_size(attempt)
        if version:
            self.byte_count += 0 if version.reference_count else len(version.message.data)
            version.reference_count += 1
        self.attempts[attempt] = None
        self._step_counts[attempt.step] += 1
        self._steps.add(attempt.step)

    def release_attempt(self, attempt: Attempt) -> None:
        """Free the attempt's bytes, if it has any."""
        if attempt in self.attempts:
            self.release_interim(attempt)
            if self.is_overfull:
                optional_bytes = (
                    attempt.saved_context.nbytes if attempt.version and not self._is_admitted_backlogged else 0
                )
                self._overflow = _Overflow(attempt.batch, attempt.byte_count - optional_bytes)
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
        attempt.version = attempt.saved_context = attempt.gradient = None
        attempt.payload = attempt.output = b""

    def check_invariants(self) -> None:
        versions = Counter(attempt.version for attempt in self.attempts if attempt.version)
        require_equal("reference counts", [version.reference_count for version in versions], list(versions.values()))
        weights_bytes = sum(len(version.message.data) for version in versions)
        require_equal("byte_count", self.byte_count, weights_bytes + sum(item.byte_count for item in self.attempts))
        require_equal("buffered steps", self._steps, BitMap(attempt.step for attempt in self.attempts))

    def _resize_attempt(self, attempt: Attempt, byte_count: int) -> None:
        attempt.byte_count += byte_count
        self.byte_count += byte_count

    def _record_size(self, attempt: Attempt) -> None:
        self._recent_bytes[self._is_admitted_backlogged].append(attempt.byte_count)
        sizes = sorted(self._recent_bytes[self._is_admitted_backlogged])
        outlier_index = bisect_right(sizes, _OUTLIER_RATIO * sizes[(len(sizes) - 1) // 2])
        self._largest_bytes[self._is_admitted_backlogged] = sizes[outlier_index - 1]
        if overflow := self._overflow:
            overflow.remaining_count -= 1
            if attempt.batch == overflow.batch or not (overflow.remaining_count and self.attempts):
                self._overflow = None
