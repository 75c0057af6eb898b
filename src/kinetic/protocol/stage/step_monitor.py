"""Finds a frozen follower within a few steps' time, since it cannot report that it is slow.

While a step is late, the leader asks its followers for reports. One that waits for input answers at once, so only the
follower that causes the delay is *unresponsive*. A stage whose steps are on time sends no message for this.
"""

import math
import statistics
from collections import deque

from kinetic.protocol.context import Alarm, Context
from kinetic.protocol.messages import ReportRequest
from kinetic.protocol.stage.followers import Follower

_TIMED_STEP_COUNT = 9
_LATE_STEP_RATIO = 2
_UNRESPONSIVE_SHARE_MAX = 1 / 3  # of the stage's replicas, at one time
_NOISE_RATIO, _PASS_RATIO = 4, 2  # a pass may hold the interpreter lock


class StepMonitor:
    def __init__(self, context: Context) -> None:
        self._context, self._host, self._alarm = context, context.host, Alarm(context.host)
        self._step, self._stepped_at = -1, -math.inf
        self._step_seconds = deque[float](maxlen=_TIMED_STEP_COUNT)
        self.usual_seconds = self._request_at = self._verdict_at = math.inf

    def check_followers(self, step: int, followers: list[Follower]) -> bool:
        """Return whether one has become unresponsive. `step` is the leader's."""
        now, has_changed = self._host.now, False
        if step != self._step:
            self._step_seconds.append(now - self._stepped_at)
            self._step, self._stepped_at, self.usual_seconds = step, now, statistics.median_high(self._step_seconds)
            self._request_at = now + max(_LATE_STEP_RATIO * self.usual_seconds, 2 * self._host.detector.noise_seconds)
        if now >= self._verdict_at:
            # If this process has stalled, the answers may be waiting in its sockets.
            is_delayed = now - self._verdict_at > self._host.detector.noise_seconds
            self._verdict_at = now + self._host.detector.noise_seconds if is_delayed else math.inf
            has_changed = not is_delayed and _mark_unresponsive(followers)
        elif now >= self._request_at and self._verdict_at == math.inf:
            self._request_reports(followers)
        self._alarm.wake_by(self._request_at if self._verdict_at == math.inf else self._verdict_at)
        return has_changed

    def _request_reports(self, followers: list[Follower]) -> None:
        """The requests end after half a failure timeout, since a frozen follower is silent by then."""
        now, plan = self._host.now, self._context.plan
        seconds = max(self.usual_seconds, _NOISE_RATIO * self._host.detector.round_trip_seconds)
        is_long = now - self._stepped_at > plan.failure_timeout_seconds / 2
        self._request_at = math.inf if is_long else 2 * now - self._stepped_at
        for follower in followers:
            report = follower.report
            seconds = max(seconds, _NOISE_RATIO * report.noise_seconds, _PASS_RATIO * report.longest_pass_seconds)
            if follower.has_joined and not follower.is_asked and report.member != self._context.member:
                follower.is_asked = True
                follower.link.send(ReportRequest())
        self._verdict_at = now + seconds


def _mark_unresponsive(followers: list[Follower]) -> bool:
    """Return whether any is new. If many have not answered, the leader's own links are the likelier cause."""
    late = [item for item in followers if item.is_asked and not item.is_unresponsive]
    if len(late) > max(1, _UNRESPONSIVE_SHARE_MAX * len(followers)):
        return False
    for follower in late:
        follower.is_unresponsive = True
    return bool(late)
