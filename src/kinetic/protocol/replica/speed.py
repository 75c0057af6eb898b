"""Measures a replica's speed from the wall time of its passes, so that a slow processor, GPU or disk all count.

A kind of pass *usually* takes the median of its durations so far. A slowdown therefore becomes the usual speed only
once it covers half of the replica's passes.

*Contention* is the wall time of passes over their processor time. Where it is far above the previous stage's, the
excess is left out of the usual durations. So a process throttled from its start is slow; a large stage is not.
"""

import math
from bisect import bisect_left
from collections import Counter
from itertools import accumulate

from kinetic.protocol.context import Context
from kinetic.protocol.records import LAG_SLOWDOWN

_AVERAGE_PASSES = 8  # long passes are averaged over at least this many, or as many of the stage's steps
_CHANGE_PASSES = 4  # when passes become far slower or faster, the earlier ones count as only this many
_CHANGE_RATIO = 1.25
_BINS_PER_OCTAVE = 8
_LONGEST_PASS_STEPS = 100  # the time constant with which a long pass is forgotten


def has_speed_changed(previous_slowdown: float, slowdown: float) -> bool:
    """Return whether a replica that is or was slow has changed enough to tell its leader at once."""
    low, high = sorted((previous_slowdown, slowdown))
    return low < LAG_SLOWDOWN <= high or high > _CHANGE_RATIO * max(low, _CHANGE_RATIO)


class PassTimes:
    """The durations of one kind of pass."""

    def __init__(self) -> None:
        self.count = self.seconds = 0.0  # decaying sums
        self.usual_seconds = 0.0
        self.durations: list[float] = []  # since the last sample
        self._histogram: Counter[int] = Counter()
        self._is_warm = False

    def add_pass(self, seconds: float) -> None:
        if self._is_warm:  # the first pass includes start-up work
            self.durations.append(max(seconds, 1e-6))
        self._is_warm = True

    def take_sample(self, retention: float, excess_contention: float) -> None:
        count, seconds, histogram = len(self.durations), sum(self.durations), self._histogram
        self.count, self.seconds = retention * self.count + count, retention * self.seconds + seconds
        if count:
            self.durations.clear()
            histogram[round(_BINS_PER_OCTAVE * math.log2(seconds / count / excess_contention))] += count
            bins = sorted(histogram)
            totals = list(accumulate(map(histogram.__getitem__, bins)))
            self.usual_seconds = 2 ** (bins[bisect_left(totals, totals[-1] / 2)] / _BINS_PER_OCTAVE)


class SpeedMeter:
    def __init__(self, context: Context) -> None:
        self._host, self._average_seconds = context.host, context.plan.heartbeat_seconds
        self.forward, self.backward = PassTimes(), PassTimes()
        self.headless_forward = PassTimes()  # see `Stash.is_head_unused`
        self.replay = PassTimes()  # forward passes that add no update
        self._kinds = self.forward, self.headless_forward, self.backward, self.replay
        self._has_backward = context.stage < context.plan.stage_count - 1
        self.slowdown = self._finished_slowdown = self.usual_contention = 1.0
        self.capacity = self.longest_seconds = self.pass_share = self.overhead_share = 0.0
        self._started_at: float | None = None
        self._sampled_at, self._overhead_seconds = self._host.now, self._host.overhead_seconds
        self._step = self._pass_count = 0
        self._pass_seconds = 0.0
        self._sums = [0.0] * 3  # decaying: wall time, time in passes, and overhead

    @property
    def is_running(self) -> bool:
        return self._started_at is not None

    @property
    def running_seconds(self) -> float:
        return 0.0 if self._started_at is None else self._host.now - self._started_at

    def start_pass(self) -> None:
        self._started_at = self._host.now

    def finish_pass(self, times: PassTimes | None) -> None:
        """`times` is None for a pass that skipped a part of its work."""
        seconds, self._started_at = self.running_seconds, None
        self._pass_count += 1
        self._pass_seconds += seconds
        self.longest_seconds = max(self.longest_seconds, seconds)
        if times:
            times.add_pass(seconds)

    def take_sample(self, step: int | None, upstream_contention: float) -> None:
        """`step` is that of the newest weights. See `Sync` for `upstream_contention`."""
        now, overhead_seconds, kinds = self._host.now, self._host.overhead_seconds, self._kinds
        step_count, elapsed_seconds = max(0, (step or 0) - self._step), now - self._sampled_at
        progress = max(step_count, self._pass_count) / _AVERAGE_PASSES
        retention = math.exp(-min(elapsed_seconds / self._average_seconds, progress))
        pass_retention = min(retention, self._compute_change_retention())
        contention = self._host.load.slowdown
        self.usual_contention = upstream_contention if contention >= LAG_SLOWDOWN * upstream_contention else contention
        for times in kinds:
            times.take_sample(pass_retention, contention / self.usual_contention)
        # Replays are rare, so most may have run under lag. They take no longer than a whole pass.
        self.replay.usual_seconds = min(self.replay.usual_seconds, self.forward.usual_seconds or math.inf)
        values = elapsed_seconds, self._pass_seconds, overhead_seconds - self._overhead_seconds
        self._sums = sums = [retention * total + value for total, value in zip(self._sums, values, strict=True)]
        if sums[0]:
            self.pass_share, self.overhead_share = sums[1] / sums[0], sums[2] / sums[0]
        expected_seconds = sum(times.count * times.usual_seconds for times in kinds)
        if self._pass_count and expected_seconds > 1e-9:
            self._finished_slowdown = sum(times.seconds for times in kinds) / expected_seconds
        headless, forward = self.headless_forward, self.forward
        headless_share = headless.count and headless.count / (headless.count + forward.count)
        forward_seconds = forward.usual_seconds + headless_share * (headless.usual_seconds - forward.usual_seconds)
        if batch_seconds := forward_seconds + (self.backward.usual_seconds or self._has_backward * forward_seconds):
            running_slowdown = self.running_seconds / max(batch_seconds, self._average_seconds / 2)
            self.slowdown = max(self._finished_slowdown, running_slowdown)
            self.capacity = 1 / (batch_seconds * self.slowdown)
        self.longest_seconds *= math.exp(-step_count / _LONGEST_PASS_STEPS)
        self._sampled_at, self._overhead_seconds, self._step = now, overhead_seconds, step or self._step
        self._pass_count, self._pass_seconds = 0, 0.0

    def _compute_change_retention(self) -> float:
        kinds = self._kinds
        expected_seconds = self._finished_slowdown * sum(len(times.durations) * times.usual_seconds for times in kinds)
        seconds, count = sum(sum(times.durations) for times in kinds), sum(len(times.durations) for times in kinds)
        has_recovered = count > 1 and LAG_SLOWDOWN * seconds < expected_seconds
        has_slowed = count and seconds > (LAG_SLOWDOWN + 1 / count) * expected_seconds  # few passes vary more
        if not (has_recovered or has_slowed):
            return 1.0
        return _CHANGE_PASSES / max(_CHANGE_PASSES, sum(times.count for times in kinds))
