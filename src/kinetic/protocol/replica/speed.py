"""Measures a replica's capacity from the durations of its passes, and reports each pass to the `LagDetector`.

A kind and size of pass *usually* takes the median of its durations so far, without stalls. A slow GPU therefore becomes
the usual speed only once it covers half of the replica's passes, and a long clip is compared with other long clips.
A replica that is usually several times slower than its stage's others has their usual times as its reference.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from typing import Literal

from kinetic.protocol.context import Context
from kinetic.protocol.records import LAG_SLOWDOWN

# "headless": see `SavedContext.is_head_unused`. "replay": a forward pass that adds no update.
PassKind = Literal["forward", "headless", "replay", "backward"]
Clocks = tuple[float, float, float]  # the advances of the host's `now`, `pass_clock` and `competing_seconds`

_AVERAGE_PASSES = 8  # long passes are averaged over at least this many, or as many of the stage's steps
_USUAL_PASSES = 200  # over which the mixture of kinds and sizes is averaged
_TIME_BINS_PER_OCTAVE, _SIZE_BINS_PER_OCTAVE = 8, 3
_LONGEST_PASS_STEPS = 100  # the time constant with which a long pass is forgotten
_OVERDUE_PASS_COUNT = 4
_PRIOR_PASSES = 4  # usual ones that count with the recent passes, so that a single one does not set the capacity
_HANDICAP_MIN = 3.0  # A leader's passes compete with its optimizer, and the replicas' batches differ.
_REFERENCE_PASSES, _EARLY_PASSES, _SETTLED_PASSES = 3, 5, 16


class _PassTimes:
    """The durations of one kind and size of pass."""

    def __init__(self) -> None:
        self.count, self.usual_seconds = 0, 0.0
        self._histogram: Counter[int] = Counter()
        self._early_seconds = 0.0  # the longest of the first few
        self._counted = 0  # `count` when `usual_seconds` was computed

    @property
    def is_reference(self) -> bool:
        return self.count >= _REFERENCE_PASSES

    @property
    def reference_seconds(self) -> float:
        """`usual_seconds`, or more while that rests on few passes."""
        return max(self.usual_seconds * (1 + 1 / self.count), self._early_seconds * (self.count < _SETTLED_PASSES))

    def add_pass(self, seconds: float) -> None:
        self.count += 1
        if self.count <= _EARLY_PASSES:
            self._early_seconds = max(self._early_seconds, seconds)
        self._histogram[round(_TIME_BINS_PER_OCTAVE * math.log2(max(seconds, 1e-6)))] += 1
        if self.count > 1.05 * self._counted:
            self._counted, bins = self.count, sorted(self._histogram)
            totals = list(accumulate(map(self._histogram.__getitem__, bins)))
            self.usual_seconds = 2 ** (bins[bisect_right(totals, self.count / 2)] / _TIME_BINS_PER_OCTAVE)


class SpeedMeter:
    def __init__(self, context: Context) -> None:
        self._host, self._detector = context.host, context.host.detector
        self._average_seconds = context.plan.heartbeat_seconds
        self._has_backward = context.stage < context.plan.stage_count - 1
        self._times: defaultdict[tuple[PassKind, int], _PassTimes] = defaultdict(_PassTimes)
        self._counts: Counter[PassKind] = Counter()
        self._forward_seconds = self._backward_seconds = 0.0  # the means of the passes' usual times
        self.longest_seconds = self.pass_share = self.overhead_share = 0.0
        self._longest_usual_seconds = self.usual_capacity = 0.0  # see `Sync` for the latter
        self._started_at: float | None = None
        self._started_clock = self._competing_seconds = 0.0  # the host's at the start of the running pass
        self._sampled_at, self._overhead_seconds = self._host.now, self._host.overhead_seconds
        self._step = self._pass_count = 0
        self._pass_seconds = 0.0
        self._sums = [0.0] * 3  # decaying: wall time, time in passes, and overhead
        self._actual_seconds = self._expected_seconds = 0.0  # decaying, of the passes since the verdict last changed
        self._was_slow = False

    @property
    def is_running(self) -> bool:
        return self._started_at is not None

    @property
    def running_seconds(self) -> float:
        return 0.0 if self._started_at is None else self._host.now - self._started_at

    @property
    def capacity(self) -> float:
        """See `ReplicaReport`."""
        if not self._forward_seconds:
            return 0.0
        self._follow_verdict()
        prior_seconds = _PRIOR_PASSES * self._forward_seconds
        slowdown = (self._actual_seconds + prior_seconds) / (self._expected_seconds + prior_seconds)
        if self._was_slow:
            slowdown = max(slowdown, self._detector.slowdown / self._compute_handicap())
        else:  # One long stall is no lag.
            slowdown = min(slowdown, LAG_SLOWDOWN * self._detector.contention)
        return 1 / (self.get_batch_seconds() * slowdown)

    def get_batch_seconds(self) -> float:
        """Return the usual time of a batch's passes."""
        return self._forward_seconds + (self._backward_seconds or self._has_backward * self._forward_seconds)

    def start_pass(self, elapsed: Clocks | None = None) -> None:
        """`elapsed` continues the pass of a `suspend_pass` call."""
        host, (seconds, work_seconds, competing_seconds) = self._host, elapsed or (0.0, 0.0, 0.0)
        self._started_at, self._started_clock = host.now - seconds, host.pass_clock - work_seconds
        self._competing_seconds = host.competing_seconds - competing_seconds

    def suspend_pass(self) -> Clocks:
        """End an early read. It counts as part of its forward pass, whose usual time would otherwise vary."""
        host, seconds, self._started_at = self._host, self.running_seconds, None
        self.longest_seconds = max(self.longest_seconds, seconds)
        return seconds, host.pass_clock - self._started_clock, host.competing_seconds - self._competing_seconds

    def finish_pass(self, kind: PassKind | None, byte_count: int) -> None:
        """`kind` is None for a pass that skipped a part of its work. `byte_count` is that of its input and output."""
        seconds, self._started_at = self.running_seconds, None
        self._pass_count += 1
        self._pass_seconds += seconds
        self.longest_seconds = max(self.longest_seconds, seconds)
        if not kind:
            return
        self._counts[kind] += 1
        if self._counts[kind] == 1:  # It includes start-up work.
            return
        size_bin = round(_SIZE_BINS_PER_OCTAVE * math.log2(byte_count + 1))
        times, work_seconds = self._times[kind, size_bin], self._host.pass_clock - self._started_clock
        # Replays are rare, so most may have run under lag. They take no longer than a whole pass.
        whole = self._times.get(("forward", size_bin)) if kind == "replay" else None
        if references := [item.reference_seconds for item in (times, whole) if item and item.is_reference]:
            usual_seconds = min(references) / self._compute_handicap()
            own_seconds = max(min(work_seconds, usual_seconds), self._measure_own_seconds())
            self._detector.record_pass(self._host.now, own_seconds, usual_seconds)
        previous_seconds = times.usual_seconds
        times.add_pass(work_seconds)
        self._follow_verdict()
        self._actual_seconds += seconds
        self._expected_seconds += times.usual_seconds
        self._longest_usual_seconds = max(self._longest_usual_seconds, times.reference_seconds)
        weight = max(1 / _USUAL_PASSES, 1 / (self._counts[kind] - 1))
        # A new median also holds for the earlier passes, or a replica that began slowly would long seem slow.
        change_seconds = (times.usual_seconds - previous_seconds) * (times.count - 1) / max(1, self._counts[kind] - 2)
        if kind == "backward":
            self._backward_seconds = max(0.0, self._backward_seconds + change_seconds)
            self._backward_seconds += weight * (times.usual_seconds - self._backward_seconds)
        elif kind != "replay":
            self._forward_seconds = max(0.0, self._forward_seconds + change_seconds)
            self._forward_seconds += weight * (times.usual_seconds - self._forward_seconds)

    def take_sample(self, step: int | None) -> None:
        """`step` is that of the newest weights."""
        now, overhead_seconds = self._host.now, self._host.overhead_seconds
        step_count, elapsed_seconds = max(0, (step or 0) - self._step), now - self._sampled_at
        progress = max(step_count, self._pass_count) / _AVERAGE_PASSES
        retention = math.exp(-min(elapsed_seconds / self._average_seconds, progress))
        values = elapsed_seconds, self._pass_seconds, overhead_seconds - self._overhead_seconds
        self._sums = sums = [retention * total + value for total, value in zip(self._sums, values, strict=True)]
        if sums[0]:
            self.pass_share, self.overhead_share = sums[1] / sums[0], sums[2] / sums[0]
        self._actual_seconds *= retention
        self._expected_seconds *= retention
        self._detector.forget_noise(now)
        if self.is_running and self._counts["backward" if self._has_backward else "forward"] > 1:
            slowdown = self._measure_own_seconds() / self._longest_usual_seconds
            if slowdown > _OVERDUE_PASS_COUNT and self.running_seconds > self._average_seconds:
                self._detector.record_overdue_pass(now, slowdown)
        self.longest_seconds *= math.exp(-step_count / _LONGEST_PASS_STEPS)
        self._sampled_at, self._overhead_seconds, self._step = now, overhead_seconds, step or self._step
        self._pass_count, self._pass_seconds = 0, 0.0

    def _measure_own_seconds(self) -> float:
        """Return the duration of the newest pass, less the time that the process's optimizers may have taken."""
        competing_seconds = self._host.competing_seconds - self._competing_seconds
        return self._host.pass_clock - self._started_clock - competing_seconds

    def _compute_handicap(self) -> float:
        ratio = self.get_batch_seconds() * self.usual_capacity
        return ratio if ratio >= _HANDICAP_MIN and self._counts.total() > 2 * _SETTLED_PASSES else 1.0

    def _follow_verdict(self) -> None:
        if self._was_slow != self._detector.is_slow:
            self._was_slow, self._actual_seconds, self._expected_seconds = self._detector.is_slow, 0.0, 0.0
