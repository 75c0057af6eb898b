"""Finds the replicas that are slow. On a busy machine, single readings of healthy ones differ tenfold."""

import statistics
from collections import deque
from collections.abc import Sequence

from kinetic.monitor.status.schema import ReplicaStatus, StageStatus

_WINDOW_SECONDS = 10.0
_SLOW_RATIO = 2.0


class StragglerDetector:
    def __init__(self) -> None:
        self._readings: dict[tuple[int, str], deque[tuple[float, float]]] = {}  # times and ratios, by stage and worker

    def mark_slow_replicas(self, stages: Sequence[StageStatus], now: float) -> None:
        """Set each replica's `slowdown`, and the state of those that stand out from the job's usual spread."""
        previous, self._readings = self._readings, {}
        measured: list[ReplicaStatus] = []
        for stage in stages:
            for replica in stage.replicas:
                peers = [other.pass_seconds for other in stage.replicas if other is not replica and other.pass_seconds]
                if not (peers and replica.pass_seconds) or replica.lent_by_stage is not None:  # judged at its own stage
                    continue
                key = stage.stage, replica.worker_id
                self._readings[key] = readings = previous.get(key) or deque()
                readings.append((now, replica.pass_seconds / statistics.median(peers)))
                while now - readings[0][0] > _WINDOW_SECONDS:
                    readings.popleft()
                replica.slowdown = round(statistics.median_low(ratio for _, ratio in readings), 2)
                measured.append(replica)
        for is_leader in (False, True):  # A leader's passes compete with its optimizer and its commits.
            _mark_outliers([replica for replica in measured if replica.is_leader == is_leader])


def _mark_outliers(replicas: Sequence[ReplicaStatus]) -> None:
    """The usual ratio is the upper quartile without the highest, so one slow replica of a small job does not set it."""
    ratios = sorted(replica.slowdown for replica in replicas)[:-1]
    usual_ratio = max(1.0, ratios[3 * len(ratios) // 4]) if ratios else 1.0
    for replica in replicas:
        if replica.state == "running" and replica.slowdown >= _SLOW_RATIO * usual_ratio:
            replica.state = "slow"
