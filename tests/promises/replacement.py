"""Train a cluster's job through a restore of etcd, a deletion of etcd, and SIGTERM to a third of its machines.

    python -m tests.promises.replacement --output DIR [--data SHARDS] [--set table.key=JSON ...]

Each machine is a `kinetic worker` command with its own failure domain. The machines that get SIGTERM include all
holders of one stage's version. They are killed if they outlast the notice, their disks are deleted, and empty machines
replace them. The same job also runs without faults. The exit code is 1 if the independent check of the clients' record
or the audit finds anything, or if the held-out loss is worse than the fault-free one by more than the tolerance.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

from kinetic import api
from kinetic.errors import KineticError
from kinetic.protocol.ledger import decode_ids
from tests.cluster.support import Job, wait_until
from tests.etcd import EtcdCluster
from tests.hooks import rate_limit
from tests.promises.check import Limits, create_report
from tests.promises.observe import Observer
from tests.promises.samplers import read_commit_records

NOTICE_SECONDS = 30
LEAD_SHARE = 0.1  # of the steps; at any speed, the job trains at most this far past the share at which a fault is due
OBSERVER_PERIODS_S = {"commit_records": 0.1, "status": 10.0, "versions": 2.0, "checkpoints": 20.0, "blocks": 20.0}
SETTINGS = {
    "model.stages": 4,
    "model.width": 128,
    "cluster.replicas": 3,
    "data.microbatch_frames": 128,
    "training.microbatches_per_step": 6,
    "training.total_frames": 10_000_000,
}


class Trial:
    def __init__(self, job, etcd, *, has_faults):
        self._job, self._etcd, self._limit_path = job, etcd, job.directory / "share-limit"
        if has_faults:
            rate_limit.set_fraction_limit(self._limit_path, 0.05 + LEAD_SHARE)
            job.environment |= rate_limit.create_environment(self._limit_path)
        self._machine_count = job.settings["model.stages"] * job.settings["cluster.replicas"]
        self._machines = {name: job.start_worker(name) for name in map("old{}".format, range(self._machine_count))}
        self.figures = {}

    def read_commits(self):
        """Return each stage's commit, or None while the store cannot name them all."""
        with suppress(KineticError):
            commits = [record.commit for _, record in sorted(read_commit_records(self._job.run).items())]
            return commits if len(commits) == self._job.run.plan.stage_count and all(commits) else None
        return None

    def wait_for_batches(self, batch_count):
        """Wait until `batch_count` batches are complete. The timeout starts again whenever one more is."""
        complete_count = 0

        def count_more_batches():
            count = len(decode_ids(commits[0].state.complete)) if (commits := self.read_commits()) else 0
            return count if count > complete_count else None

        while complete_count < batch_count:
            complete_count = wait_until(count_more_batches, self._job.describe_state)

    def inject_fault(self, name, share, inject):
        """Call `inject` once `share` of the job is complete, and time the first completion of a new batch after it."""
        batch_count = self._job.run.plan.batch_count
        rate_limit.set_fraction_limit(self._limit_path, share + LEAD_SHARE)
        self.wait_for_batches(share * batch_count)
        started_at = time.monotonic()
        inject()
        applied_count = max(len(decode_ids(commit.state.applied)) for commit in wait_until(self.read_commits))
        assert applied_count < batch_count, f"the job ended before the fault {name!r}"
        rate_limit.set_fraction_limit(self._limit_path, share + 2 * LEAD_SHARE)
        self.wait_for_batches(applied_count + 1)
        self.figures[f"{name}_seconds"] = round(time.monotonic() - started_at, 1)

    def remove_third(self):
        workers, commit = self._job.run.read_workers(), wait_until(self.read_commits)[-1]
        names = [workers[worker_id].member.host for worker_id in commit.locations]
        names = list(dict.fromkeys([*names, *self._machines]))[: self._machine_count // 3]
        started_at = time.monotonic()
        for name in names:
            self._machines[name].process.terminate()
        for name in names:
            with suppress(subprocess.TimeoutExpired):
                self._machines[name].process.wait(max(0, started_at + NOTICE_SECONDS - time.monotonic()))
        self.figures["exit_seconds"] = round(time.monotonic() - started_at, 1)
        self.figures["exit_codes"] = [self._machines[name].process.poll() for name in names]
        for name in names:
            self._machines.pop(name).kill_group()
            shutil.rmtree(self._job.directory / name)
        self._machines |= {name: self._job.start_worker(name) for name in map("new{}".format, range(len(names)))}

    def inject_faults(self):
        self.wait_for_batches(0.05 * self._job.run.plan.batch_count)
        snapshot = self._etcd.save_data(self._job.directory.parent / "backup")
        self.inject_fault("restore", 0.2, lambda: self._etcd.replace_data(snapshot))
        self.inject_fault("deletion", 0.4, lambda: self._etcd.replace_data(None))
        self.inject_fault("sigterm", 0.6, self.remove_third)
        self._limit_path.unlink()


def run_trial(directory, settings, *, has_faults):
    directory.mkdir(parents=True)
    api.create_credentials(directory / "credentials")
    with EtcdCluster(directory / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": directory / "credentials"}
        with closing(Job(directory / "job", SETTINGS | settings | access, microbatch_count=None)) as job:
            trial, started_at = Trial(job, etcd, has_faults=has_faults), time.monotonic()
            job.wait_for_replicas()
            with Observer(job.location, directory / "record", OBSERVER_PERIODS_S):
                if has_faults:
                    trial.inject_faults()
                trial.wait_for_batches(job.run.plan.batch_count)
                trial.figures["seconds"] = round(time.monotonic() - started_at, 1)
            api.export_checkpoint(job.location, directory / "final", is_final=True)
            audit, report = api.audit_run(job.location), create_report(directory / "record", Limits())
    return trial.figures | {
        "loss": api.evaluate_checkpoint(directory / "final")["loss"],
        "is_audit_verified": audit.is_verified and audit.is_complete,
        "violations": report["violations"],
        "unchecked": report["unchecked"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--data", type=Path, help="shards from `kinetic prepare` (default: generated data)")
    parser.add_argument("--set", action="append", default=[], metavar="table.key=JSON")
    parser.add_argument("--loss-tolerance", type=float, default=0.03, help="a share of the fault-free loss")
    options = parser.parse_args()
    settings = {key: json.loads(value) for key, value in (text.split("=", 1) for text in options.set)}
    settings |= {"data.path": options.data.absolute()} if options.data else {}
    results = {}
    for name, has_faults in (("faults", True), ("fault-free", False)):
        results[name] = run_trial(options.output.absolute() / name, settings, has_faults=has_faults)
        print(name, json.dumps(results[name]), flush=True)
    is_clean = all(result["is_audit_verified"] and not result["violations"] for result in results.values())
    is_loss_equal = results["faults"]["loss"] <= (1 + options.loss_tolerance) * results["fault-free"]["loss"]
    return int(not (is_clean and is_loss_equal))


if __name__ == "__main__":
    sys.exit(main())
