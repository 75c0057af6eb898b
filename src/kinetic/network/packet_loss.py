"""Detects that this machine loses packets at random, as with a bad cable. Each loss delays a link for 200 ms or more.

Only a sender's kernel knows of a loss, so the two ends of an echo exchange their counts. The fault is this machine's if
most links with enough traffic show it, in either direction, while the peers' other links lose far less.
See journal/bugs/990-random-packet-loss.md.
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec import Struct

from kinetic.protocol.context import Backoff

_LOSS_SHARE_MIN = 0.02
_PEER_SHARE_RATIO = 8  # by which this machine's share must exceed the peers' usual one
_HOST_COUNT_MIN = 2
# From this traffic on, a machine may congest its own port, and so lose up to this share.
_CONGESTED_SEGMENTS_PER_SECOND, _CONGESTED_SHARE_MAX = 3000, 0.12
_EPISODE_COUNT_MIN = 1.5  # decaying; one burst of losses is an outage that has ended
_EXPECTED_LOSS_COUNT_MIN = 3  # from which a link without losses counts fully
_SEGMENT_COUNT_MIN = 0.1  # decaying; below it a host is forgotten
# The time constant of the counts, the life of a peer's report, and the shortest verdict after its last evidence.
_DECAY_TIMEOUTS, _SAMPLE_TIMEOUTS, _HOLD_TIMEOUTS = 2, 4, 4


class LossReport(Struct, array_like=True, frozen=True, gc=False):
    """The recent TCP segments that a process has sent to one host."""

    sent_count: float = 0.0
    lost_count: float = 0.0  # 0 unless the losses repeat
    usual_share: float = 0.0  # of lost ones among those for the other hosts, without the worst host
    is_lossy: bool = False  # the process's own verdict


@dataclass(slots=True)
class _Counts:
    sent_count: float = 0.0
    lost_count: float = 0.0
    episode_count: float = 0.0  # the ticks with a loss


@dataclass(frozen=True, slots=True)
class _Sample:
    taken_at: float
    sent_count: float  # with the next field, of the direction with more losses
    lost_count: float
    usual_share: float


class PacketLossDetector:
    def __init__(self, failure_timeout_seconds: float) -> None:
        self._timeout_seconds = failure_timeout_seconds
        self._counts: dict[str, _Counts] = {}  # by host, like the samples
        self._samples: dict[str, _Sample] = {}
        self._hold = Backoff(_HOLD_TIMEOUTS * failure_timeout_seconds)
        self._updated_at, self._suspected_since = -math.inf, math.inf
        self.loss_share = 0.0  # at the last evidence
        self.is_detected = False

    def create_report(self, host: str) -> LossReport:
        own = self._counts.get(host) or _Counts()
        others = sorted((item for key, item in self._counts.items() if key != host), key=lambda item: item.lost_count)
        lost_count = own.lost_count if own.episode_count >= _EPISODE_COUNT_MIN else 0.0
        return LossReport(own.sent_count, lost_count, _compute_share(others[:-1]), self.is_detected)

    def record_report(self, now: float, host: str, inbound: LossReport) -> None:
        """`inbound` is the report of a process on `host` about this host."""
        if inbound.is_lossy:
            self._samples.pop(host, None)
        else:
            worse = max(inbound, self.create_report(host), key=lambda item: (item.lost_count, item.sent_count))
            self._samples[host] = _Sample(now, worse.sent_count, worse.lost_count, inbound.usual_share)

    def update_verdict(self, now: float, segment_counts: dict[str, tuple[int, int]]) -> None:
        """`segment_counts` has the segments that were sent and lost since the last call, by host."""
        self._add_counts(now, segment_counts)
        expired_at = now - _SAMPLE_TIMEOUTS * self._timeout_seconds
        self._samples = {host: item for host, item in self._samples.items() if item.taken_at > expired_at}
        affected = [item for item in self._samples.values() if item.lost_count > _LOSS_SHARE_MIN * item.sent_count]
        share = self._compute_own_share(affected)
        self._suspected_since = min(self._suspected_since, now) if share else math.inf
        # Meanwhile, reports that acquit it can arrive. A peer with more lossy links gets its own verdict first.
        delay_seconds = self._timeout_seconds * (1 if len(affected) > _HOST_COUNT_MIN else 2)
        if share and self.is_detected:
            self._hold.extend_period(now)
        elif now - self._suspected_since >= delay_seconds:
            self._hold.add_failure(now)
        self.loss_share, self.is_detected = share or self.loss_share, now < self._hold.ends_at

    def _add_counts(self, now: float, segment_counts: dict[str, tuple[int, int]]) -> None:
        retention = math.exp((self._updated_at - now) / (_DECAY_TIMEOUTS * self._timeout_seconds))
        previous, self._counts, self._updated_at = self._counts, {}, now
        for host in previous | segment_counts:
            old, (sent_count, lost_count) = previous.get(host) or _Counts(), segment_counts.get(host, (0, 0))
            if sent_count or old.sent_count > _SEGMENT_COUNT_MIN:
                self._counts[host] = _Counts(
                    retention * old.sent_count + sent_count,
                    retention * old.lost_count + lost_count,
                    retention * old.episode_count + (lost_count > 0),
                )

    def _compute_own_share(self, affected: list[_Sample]) -> float:
        """Return the share of lost segments if this machine explains them, or else 0."""
        share = _compute_share(affected)
        rate = sum(item.sent_count for item in affected) / (_DECAY_TIMEOUTS * self._timeout_seconds)
        if len(affected) < _HOST_COUNT_MIN or (rate > _CONGESTED_SEGMENTS_PER_SECOND and share < _CONGESTED_SHARE_MAX):
            return 0.0
        started_at = min(item.taken_at for item in affected)
        samples = [item for item in self._samples.values() if item.taken_at >= started_at]  # Others may precede it.
        unaffected_count = sum(
            min(1.0, share * item.sent_count / _EXPECTED_LOSS_COUNT_MIN)
            for item in samples
            if _PEER_SHARE_RATIO * item.lost_count < share * item.sent_count
        )
        usual_share = statistics.median(item.usual_share for item in samples)
        is_unusual = _compute_share(samples) > _PEER_SHARE_RATIO * usual_share
        return share if is_unusual and len(affected) > unaffected_count else 0.0


def _compute_share(items: Sequence[_Counts | _Sample]) -> float:
    return sum(item.lost_count for item in items) / (sum(item.sent_count for item in items) or 1)
