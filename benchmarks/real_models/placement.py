"""One machine's part of a trial: its ranks, the store through which the machines meet, and its lag."""

import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import timedelta

import torch.distributed as dist

from benchmarks.lag import LagMethod
from benchmarks.schedules import Slot

TRIAL_TIMEOUT = timedelta(hours=1)


@dataclass(frozen=True)
class Placement:
    ranks: Sequence[int]  # of this machine; rank r is replica r % replica_count of stage r // replica_count
    is_observer: bool  # whether this machine serves the store and reports the result
    observer_host: str
    port: int
    stage_count: int
    replica_count: int
    lag: str
    lag_method: LagMethod
    seed: int

    @property
    def world_size(self) -> int:
        return self.stage_count * self.replica_count

    def get_slot(self, rank: int) -> Slot:
        return divmod(rank, self.replica_count)

    def open_store(self, *, is_server: bool = False) -> dist.TCPStore:
        return dist.TCPStore(self.observer_host, self.port, is_master=is_server, timeout=TRIAL_TIMEOUT)

    @contextmanager
    def run_injector(self, pids: Mapping[Slot, int], start_time: float) -> Iterator[None]:
        """Apply the lag schedule to the processes `pids` of this machine."""
        if not pids:
            yield
            return
        command = [sys.executable, "-m", "benchmarks.lag", self.lag]
        command += [f"{stage}:{replica}:{pid}" for (stage, replica), pid in pids.items()]
        command += [f"--stages={self.stage_count}", f"--replicas={self.replica_count}", f"--seed={self.seed}"]
        command += [f"--start-time={start_time}", f"--duration-s={TRIAL_TIMEOUT.total_seconds()}"]
        with subprocess.Popen([*command, f"--method={self.lag_method}"]) as injector:
            try:
                yield
            finally:
                injector.terminate()
