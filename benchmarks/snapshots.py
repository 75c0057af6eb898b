"""Collect a running Kinetic job's saved weights for evaluation after the run."""

import statistics
import time
from collections.abc import Mapping

from benchmarks.trial import Snapshot
from kinetic.interfaces import Tensors
from kinetic.job.run import Run, select_parameters
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.records import CommitRecord


class SnapshotRecorder:
    """Snapshot i holds each stage's first saved version that has applied i / `snapshot_count` of the job's batches.

    That is the model which `kinetic monitor` evaluates. A snapshot's time is that of the read of the commit records in
    which the last of its versions appeared, so it counts only once all of it is saved. The last snapshot is the final
    model.
    """

    def __init__(self, run: Run, start_time: float, snapshot_count: int) -> None:
        self._run, self._start_time, self._snapshot_count = run, start_time, snapshot_count
        self._parameters: list[list[Tensors]] = [[] for _ in range(run.plan.stage_count)]
        self._numerics_shares: list[list[float]] = [[] for _ in range(run.plan.stage_count)]
        self.snapshots: list[Snapshot] = []

    @property
    def is_finished(self) -> bool:
        return len(self.snapshots) == self._snapshot_count

    def compute_numerics_shares(self) -> list[float]:
        """Return each stage's median over its replicas' reports at the snapshots, or 0 if it reported none."""
        return [round(statistics.median(list(filter(None, shares)) or [0.0]), 3) for shares in self._numerics_shares]

    def record_commits(self, commit_records: Mapping[int, CommitRecord]) -> None:
        """Fetch the versions that are due. One that cannot be fetched is replaced by a newer one in the next call."""
        time_s = time.time() - self._start_time
        commits = {
            stage: commit_record.commit for stage, commit_record in commit_records.items() if commit_record.commit
        }
        due_counts = {
            stage: self._snapshot_count * len(decode_ids(commit.state.applied)) // self._run.plan.batch_count
            - len(self._parameters[stage])
            for stage, commit in commits.items()
        }
        if due := {stage: commits[stage] for stage, count in due_counts.items() if count > 0}:
            for stage, version in self._run.fetch_versions(due).items():
                self._parameters[stage] += [select_parameters([version])] * due_counts[stage]
                self._numerics_shares[stage] += [
                    replica.load.numerics_share for replica in commit_records[stage].replicas
                ]
        for index in range(len(self.snapshots), min(map(len, self._parameters))):
            parameters = {name: value for versions in self._parameters for name, value in versions[index].items()}
            self.snapshots.append((time_s, parameters))
