"""Decides whether a process is slow. Routing, standbys, handovers, the window and `status` all use this one verdict.

A *delay* is time in which the process had work and made no progress. Waiting for input or credit is therefore none.

- A stall: the process was runnable or stopped, and did not run. It needs no passes, and no earlier fast period.
- The excess of a pass over the usual time for its kind and size, without stalls. That shows a slow GPU.

Each has a CUSUM test for a share of delay of about one half. One delay alone never suffices, however long it is, and a
verdict that no further delay confirms doubles the threshold. The stall test allows for the other stages' contention.

A slow process is fast again after two consecutive windows with little delay. The scheduler favours a process that
mostly sleeps, so the host keeps it busy during the second. A relapse doubles the time that the next verdict lasts.

On shared hardware, healthy processes stall too. The *noise* of a job, from 0 to 1, follows their `stall_share`, and
makes the stall test more tolerant and slower (journal/noisy-hosts.md).

A process is also slow while its round trips to several peers are all far longer than those peers' own, and
while its machine loses packets.
"""

import math
from collections import deque

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import LAG_SLOWDOWN

LOSSY_SLOWDOWN = 100.0  # A lost packet costs as much as many steps, so a small share of the batches is too much.
_RECOVERY_SLOWDOWN = 1.5
_STALL_DISCOUNT = 0.4  # from `LAG_SLOWDOWN`, since the start of a stall is not observed
_CONTENTION_SLACK = 0.25  # which interrupts and a hypervisor cause on a quiet machine too
_THRESHOLD_SECONDS_MIN = 0.008  # of delay beyond the tolerated share
_WINDOW_SECONDS_MIN = 0.03
_THRESHOLD_PASSES, _WINDOW_PASSES = 2, 3
_WINDOW_AGE_RATIO = 0.05  # of the verdict's age, which bounds the cost of probing
_EXCURSION_SECONDS_MAX = 0.5  # so that one long stall is soon forgotten
_ROUND_TRIP_COUNT = 4  # consecutive ones that change the verdict
_BACKOFF_MAX, _NOISE_FACTOR_MAX = 16, 32
_NOISE_HALF_LIFE_SECONDS = 30.0
_STALL_SHARE_SECONDS = 2.0  # the time constant of `stall_share`
_NOISY_SHARES = 0.06, 0.15  # the usual stall shares at which the noise is 0 and 1
_NOISY_SLOWDOWNS, _NOISY_THRESHOLD_SECONDS = (2.5, 1.7), 0.032  # at a noise of 1, for the onset and the recovery


class _DelayTest:
    """The test of one kind of delay. Its clock is the sum of the observed intervals."""

    def __init__(self) -> None:
        self.is_slow = self.is_confirming = False
        self.slowdown = 1.0
        self.longest_delay_seconds = 0.0  # of this excursion or verdict
        self.noise_factor = 1.0  # of the threshold
        self._unconfirmed_seconds = 0.0  # the further delay without which the verdict was a false alarm
        self.failed_at = -math.inf  # when a window last had too much delay
        self._excess_seconds = self._seconds = self._delay_seconds = 0.0

    def set_verdict(self, is_slow: bool, now: float, slowdown: float = 1.0) -> None:
        self.is_slow, self.is_confirming, self.slowdown, self.failed_at = is_slow, False, slowdown, now
        self._excess_seconds = self._seconds = self._delay_seconds = 0.0

    def test_onset(self, now: float, seconds: float, delay_seconds: float, slowdown: float, threshold: float) -> None:
        """Become slow once the delay exceeds that of `slowdown` by `threshold` seconds."""
        if not self._excess_seconds:
            self._seconds = self._delay_seconds = self.longest_delay_seconds = 0.0
        excess_seconds = self._excess_seconds + delay_seconds - seconds * (1 - 1 / slowdown)
        self._excess_seconds = min(max(0.0, excess_seconds), _EXCURSION_SECONDS_MAX + threshold)
        self._add_interval(seconds, delay_seconds)
        other_seconds = self._delay_seconds - self.longest_delay_seconds
        if excess_seconds > threshold and other_seconds > max(threshold, self.longest_delay_seconds / 8):
            self.set_verdict(True, now, self._compute_slowdown())
            self._unconfirmed_seconds = 2 * threshold

    def test_recovery(self, now: float, seconds: float, delay_seconds: float, slowdown: float, window: float) -> None:
        """Become fast after two consecutive windows of `window` seconds with less delay than `slowdown` causes."""
        self._add_interval(seconds, delay_seconds)
        self._unconfirmed_seconds -= delay_seconds
        if self._delay_seconds > max(window, self._seconds) * (1 - 1 / slowdown):
            self.slowdown = (self.slowdown + self._compute_slowdown()) / 2
            self.is_confirming, self.failed_at = False, now
        elif self._seconds < window:
            return
        elif self.is_confirming:
            self.set_verdict(False, now)
            if self._unconfirmed_seconds > 0:
                self.noise_factor = min(2 * self.noise_factor, _NOISE_FACTOR_MAX)
        else:
            self.is_confirming = True
        self._seconds = self._delay_seconds = 0.0

    def _add_interval(self, seconds: float, delay_seconds: float) -> None:
        self._seconds += seconds
        self._delay_seconds += delay_seconds
        self.longest_delay_seconds = max(self.longest_delay_seconds, delay_seconds)

    def _compute_slowdown(self) -> float:
        return self._seconds / max(self._seconds - self._delay_seconds, self._seconds / 100)


class LagDetector:
    """All nodes of a process share one. Its host calls `record_stall` every few milliseconds."""

    def __init__(self, plan: Plan) -> None:
        self._timeout_seconds, self._contention_min = plan.failure_timeout_seconds, plan.workers_per_core
        self.usual_contention = math.inf  # of the job's other processes; see `ProcessLoad.contention`
        self.is_slow = False
        # The host's verdicts that large packets do not reach this process, and that they do not leave it.
        self.is_input_blocked = self.is_output_blocked = False
        self._is_lossy = False
        self._stall_share = self._long_stall_share = self._noise = 0.0
        self._stalls, self._passes = _DelayTest(), _DelayTest()
        self._pass_seconds = 0.0  # the usual time of the recent passes
        self._round_trips: deque[float] = deque(maxlen=2 * _ROUND_TRIP_COUNT)
        self.remote_round_trips: dict[
            str, float
        ] = {}  # the shortest to each peer in another zone; they are no evidence
        self._has_slow_links = False
        self._contrary_peers: list[str] = []  # of the latest round trips, which contradict `_has_slow_links`
        self._changed_at = -math.inf
        self._backoff, self._ticked_at = 1, 0.0

    @property
    def slowdown(self) -> float:
        """The estimated slowdown, which is at least `LAG_SLOWDOWN` while `is_slow`, and otherwise 1."""
        slowdown_min = LOSSY_SLOWDOWN if self._is_lossy else LAG_SLOWDOWN
        return max(slowdown_min, self._stalls.slowdown, self._passes.slowdown) if self.is_slow else 1.0

    @property
    def stall_share(self) -> float:
        """The share of stalls in the recent time in which it was not slow, beyond what the job's own workers cause."""
        return max(0.0, 1 - (1 - self._stall_share) * self._contention_min)

    @property
    def long_stall_share(self) -> float:
        """The part of `stall_share` in long stalls. Short ones grow with the process's own network traffic."""
        return min(self._long_stall_share, self.stall_share)

    @property
    def is_probing(self) -> bool:
        """Whether the host must keep the process runnable."""
        return self._stalls.is_confirming

    @property
    def contention(self) -> float:
        """The contention that is no lag, or the plan's until the other stages have reported theirs."""
        return self._contention_min if self.usual_contention == math.inf else self.usual_contention

    @property
    def noise_seconds(self) -> float:
        """The length of the stalls that a healthy process of this job may have."""
        seconds = _THRESHOLD_SECONDS_MIN * self.contention * self._stalls.noise_factor
        return max(seconds, _NOISY_THRESHOLD_SECONDS * self._noise)

    @property
    def round_trip_seconds(self) -> float:
        """The shortest recent round trip to any peer, or infinity."""
        return min(self._round_trips, default=math.inf)

    def set_usual_contention(self, contention: float) -> None:
        self.usual_contention = max(contention - _CONTENTION_SLACK, self._contention_min)

    def set_usual_stall_share(self, share: float) -> None:
        self._noise = min(1.0, max(0.0, (share - _NOISY_SHARES[0]) / (_NOISY_SHARES[1] - _NOISY_SHARES[0])))

    def set_packet_loss(self, now: float, *, is_lossy: bool) -> None:
        """Take the host's verdict on random losses. `is_output_blocked` counts too: no copy could be read."""
        self._is_lossy = is_lossy or self.is_output_blocked
        self._update_verdict(now)

    def record_stall(self, now: float, seconds: float, stall_seconds: float) -> None:
        """The process was stalled for `stall_seconds` of the `seconds` before `now`."""
        test, contention = self._stalls, self.usual_contention
        if test.is_slow:
            window = _WINDOW_SECONDS_MIN * contention
            if not test.is_confirming:  # It must cover the period of a duty cycle.
                age_seconds = _WINDOW_AGE_RATIO * (now - self._changed_at)
                window = min(
                    max(window * self._backoff, test.longest_delay_seconds, age_seconds), self._timeout_seconds
                )
            slowdown = self._add_noise(_RECOVERY_SLOWDOWN * contention - _STALL_DISCOUNT / 2, _NOISY_SLOWDOWNS[1])
            test.test_recovery(now, seconds, stall_seconds, slowdown, window)
        elif contention < math.inf:
            weight = 1 / (_STALL_SHARE_SECONDS + seconds)
            long_seconds = stall_seconds * (stall_seconds > _THRESHOLD_SECONDS_MIN * self._contention_min)
            self._stall_share += weight * (stall_seconds - seconds * self._stall_share)
            self._long_stall_share += weight * (long_seconds - seconds * self._long_stall_share)
            # The tolerated share already grows with the contention.
            threshold = max(self.noise_seconds / math.sqrt(contention), self._pass_seconds / 4)
            slowdown = self._add_noise(LAG_SLOWDOWN * contention - _STALL_DISCOUNT, _NOISY_SLOWDOWNS[0])
            test.test_onset(now, seconds, stall_seconds, slowdown, threshold)
        if self._passes.is_slow:  # Without passes, only a trial can show that a GPU has recovered.
            hold_seconds = max(self._timeout_seconds / 2, 4 * self._passes.slowdown * self._pass_seconds)
            if now - self._passes.failed_at > hold_seconds * self._backoff:
                self._passes.set_verdict(False, now)
        if self.is_slow or test.is_slow:
            self._update_verdict(now)

    def record_pass(self, now: float, seconds: float, usual_seconds: float) -> None:
        """A pass has taken `seconds` without stalls. Those of its kind and size take `usual_seconds`."""
        self._pass_seconds += (usual_seconds - self._pass_seconds) * (0.2 if self._pass_seconds else 1)
        if self._passes.is_slow:
            window = max(_WINDOW_SECONDS_MIN, _WINDOW_PASSES * self._pass_seconds) * self._backoff
            self._passes.test_recovery(now, seconds, seconds - usual_seconds, _RECOVERY_SLOWDOWN, window)
        else:
            threshold = max(self.noise_seconds, _THRESHOLD_PASSES * self._pass_seconds) * self._passes.noise_factor
            self._passes.test_onset(now, seconds, seconds - usual_seconds, LAG_SLOWDOWN, threshold)
        if self.is_slow or self._passes.is_slow:
            self._update_verdict(now)

    def record_overdue_pass(self, now: float, slowdown: float) -> None:
        """A pass that is still running has taken `slowdown` times as long as the longest usual one."""
        self._passes.set_verdict(True, now, max(slowdown, self._passes.slowdown))
        self._update_verdict(now)

    def record_round_trip(self, now: float, peer: str, seconds: float, peer_seconds: float) -> bool:
        """`peer_seconds` is the peer's `round_trip_seconds`. Return whether another peer should be asked at once."""
        self._round_trips.append(seconds)
        limit_seconds = LAG_SLOWDOWN * (peer_seconds + self.noise_seconds + _THRESHOLD_PASSES * self._pass_seconds)
        if (seconds > limit_seconds / (1 + self._has_slow_links)) == self._has_slow_links:
            self._contrary_peers.clear()
        elif len(peers := [*self._contrary_peers, peer]) < _ROUND_TRIP_COUNT:
            self._contrary_peers = peers
        else:  # One late peer may be slow itself.
            self._has_slow_links = not self._has_slow_links and len(set(peers)) > 1
            self._contrary_peers.clear()
            self._update_verdict(now)
        return bool(self._contrary_peers)

    def forget_noise(self, now: float) -> None:
        """Lower a threshold that false verdicts have raised. Call it at every tick."""
        retention = 0.5 ** (max(0.0, now - self._ticked_at) / _NOISE_HALF_LIFE_SECONDS)
        self._ticked_at = now
        for test in (self._stalls, self._passes):
            test.noise_factor = max(1.0, retention * test.noise_factor)

    def _add_noise(self, slowdown: float, noisy_slowdown: float) -> float:
        return slowdown + self._noise * max(0.0, noisy_slowdown - slowdown)

    def _update_verdict(self, now: float) -> None:
        if self.is_slow == (self._stalls.is_slow or self._passes.is_slow or self._has_slow_links or self._is_lossy):
            return
        if not self.is_slow:
            is_relapse = now - self._changed_at < self._timeout_seconds / 2 + 16 * self._pass_seconds
            self._backoff = min(2 * self._backoff, _BACKOFF_MAX) if is_relapse else 1
        self.is_slow, self._changed_at = not self.is_slow, now
