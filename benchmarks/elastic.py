"""Measure a job's goodput while machines join and leave: `python -m benchmarks.elastic steady=30 spot=60 double=30`.

Each machine is a `kinetic worker` command with etcd and TLS on this host, pinned to the least used core. A phase's
share is its goodput for each present machine, over that of the first phase. A machine is present from
the start of its command until its signal. The job ends with a checkpoint and an audit.
"""

import argparse
import contextlib
import itertools
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.kinetic_trial import require_no_failure, wait_for_commit_records, write_job_file
from benchmarks.multi_machine.timeline import open_run, read_sample
from benchmarks.schedules import SPOT_NOTICE_S, generate_removals
from kinetic import api
from kinetic.config import load_config
from kinetic.job.run import Run
from tests.etcd import EtcdCluster
from tests.hooks import pass_delays

PHASES = ("steady", "spot", "halve", "kill_half", "restore", "double")
POLL_INTERVAL_S = 0.2


class Pool:
    """A machine's disk is deleted as soon as its command has ended."""

    def __init__(self, job_file: Path, cores: list[int]) -> None:
        self._job_file, self._cores, self._names = job_file, cores, (f"machine-{i}" for i in itertools.count())
        self.machines: dict[str, psutil.Popen] = {}  # the present ones, by failure domain
        self._leaving: dict[str, tuple[psutil.Popen, float]] = {}  # with the end of the notice
        self._machine_cores: dict[str, int] = {}
        self.failed_exit_count = 0

    def start_machines(self, count: int) -> None:
        for name in itertools.islice(self._names, count):
            counts = Counter(self._machine_cores.values())
            core = self._machine_cores[name] = min(self._cores, key=counts.__getitem__)
            options = [f"--data-dir={self._job_file.parent / name}", f"--failure-domain={name}"]
            command = ["taskset", "-c", str(core), sys.executable, "-m", "kinetic", "worker", self._job_file, *options]
            with (self._job_file.parent / f"{name}.log").open("w") as log:
                self.machines[name] = psutil.Popen(command, stdout=log, stderr=subprocess.STDOUT)

    def remove_machines(self, names: list[str], notice_s: float) -> None:
        for name in names:
            self._leaving[name] = self.machines.pop(name), time.time() + notice_s
            if notice_s:
                self._leaving[name][0].terminate()
            else:
                self._destroy_machine(name)

    def reap_machines(self) -> None:
        for name, (process, deadline) in list(self._leaving.items()):
            if process.poll() is not None or time.time() > deadline:
                self.failed_exit_count += process.returncode != 0
                self._destroy_machine(name)

    def close(self) -> None:
        self.remove_machines(list(self.machines), 0)
        for name in list(self._leaving):
            self._destroy_machine(name)

    def _destroy_machine(self, name: str) -> None:
        process, _ = self._leaving.pop(name)
        with contextlib.suppress(psutil.NoSuchProcess):
            for member in [process, *process.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    member.kill()
        process.wait()
        shutil.rmtree(self._job_file.parent / name, ignore_errors=True)
        del self._machine_cores[name]


def parse_phase(text: str) -> tuple[str, float]:
    name, _, seconds = text.partition("=")
    if name not in PHASES or not seconds:
        raise argparse.ArgumentTypeError(f"{text!r} is not NAME=SECONDS with one of {', '.join(PHASES)}")
    return name, float(seconds)


def measure_phase(name: str, seconds: float, run: Run, pool: Pool, rng: random.Random) -> list[float]:
    """Return the microbatches a second and present machine, in the whole phase and in its last third."""
    plan, samples, started_at = run.plan, [], time.time()
    count = plan.stage_count * plan.replica_count
    removals = generate_removals("spot" * (name == "spot"), plan.stage_count, plan.replica_count, rng.randrange(100))
    removal = next(removals, None)
    victims = rng.sample(list(pool.machines), len(pool.machines) // 2) if name in ("halve", "kill_half") else []
    if name == "halve":
        pool.remove_machines(victims, SPOT_NOTICE_S)
    pool.start_machines({"restore": count - len(pool.machines), "double": len(pool.machines)}.get(name, 0))
    killed_at = machine_seconds = 0.0
    while (elapsed_s := time.time() - started_at) < seconds:
        require_no_failure(run)
        pool.reap_machines()
        if removal and elapsed_s > removal.time_s:
            pool.remove_machines(rng.sample(list(pool.machines), len(removal.slots)), removal.notice_s)
            pool.start_machines(len(removal.slots))
            removal = next(removals)
        if name == "kill_half" and victims and time.time() - killed_at > 3 * plan.failure_timeout_seconds:
            records = run.read_commit_records().values()
            hosts = {worker_id: worker.member.host for worker_id, worker in run.read_workers().items()}
            versions = [version for record in records for version in record.list_versions()]
            if all(hosts.get(item) in pool.machines for version in versions for item in version.locations):
                pool.remove_machines([victims.pop() for _ in victims[: plan.durable_copies - 1]], 0)
                killed_at = time.time()
        machine_seconds += len(pool.machines) * (elapsed_s - (samples[-1][0] if samples else 0))
        samples.append((elapsed_s, machine_seconds, read_sample(run)["saved_microbatches"]))
        time.sleep(POLL_INTERVAL_S)
    starts = samples[0], samples[2 * len(samples) // 3]
    return [(samples[-1][2] - start[2]) / (samples[-1][1] - start[1]) for start in starts]


def run_phases(options: argparse.Namespace, directory: Path) -> None:
    tables = {
        "model": {"stages": options.stages, "width": options.width},
        "data": {"microbatch_frames": options.microbatch_frames},
        "training": {"total_frames": 10**10, "microbatches_per_step": options.microbatches_per_step},
        "cluster": {"replicas": options.replicas, "batch_microbatches": 1},
    }
    job_file, rng, cores = directory / "job.toml", random.Random(options.seed), sorted(os.sched_getaffinity(0))
    if options.pass_ms:
        os.environ.update(pass_delays.create_environment([value / 1000 for value in options.pass_ms]))
    for override in options.set:
        table, _, key = override.partition("=")[0].partition(".")
        tables.setdefault(table, {})[key] = getattr(getattr(load_config(None, [override]), table), key)
    api.create_credentials(directory / "credentials")
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(EtcdCluster(directory / "etcd"))
        write_job_file(tables, etcd.build_url(), str(directory / "credentials"), job_file)
        pool = stack.enter_context(contextlib.closing(Pool(job_file, cores)))
        pool.start_machines(options.stages * options.replicas)
        run = stack.enter_context(open_run(job_file))

        def has_started(records: dict) -> bool:
            return sum(len(record.replicas) for record in records.values() if record.step) >= len(pool.machines)

        wait_for_commit_records(run, lambda: require_no_failure(run), has_started, POLL_INTERVAL_S)
        time.sleep(options.warm_up_seconds)
        print(
            "| phase | machines | microbatches a second | share | in its last third | replicas |\n" + "|---" * 6 + "|"
        )
        reference_rate = 0.0
        for name, seconds in options.phases:
            rate, late_rate = measure_phase(name, seconds, run, pool, rng)
            reference_rate, count = reference_rate or rate, len(pool.machines)
            records = sorted(run.read_commit_records().items())
            counts = [sum(not member.is_standby for member in record.get_members()) for _, record in records]
            shares = f"{rate / reference_rate:.0%} | {late_rate / reference_rate:.0%}"
            print(f"| {name} | {count} | {late_rate * count:.0f} | {shares} | {counts} |", flush=True)
        api.export_checkpoint(job_file, directory / "checkpoint")
        report, loss = api.audit_run(job_file), api.evaluate_checkpoint(directory / "checkpoint")["loss"]
        outcome = "passed" if report.is_verified else f"failed: {report}"
        print(f"held-out loss {loss:.3f}; {pool.failed_exit_count} machines failed to leave; audit {outcome}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="+", type=parse_phase, metavar="NAME=SECONDS")
    for name, default in {"stages": 4, "replicas": 3, "width": 512, "microbatch-frames": 512, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--microbatches-per-step", type=int, default=24)
    parser.add_argument("--warm-up-seconds", type=float, default=5.0)
    parser.add_argument("--pass-ms", type=float, nargs="+", help="each stage's wait in a pass, as for a GPU")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    parser.add_argument("--directory", type=Path, help="keeps the logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        run_phases(options, options.directory or Path(directory))


if __name__ == "__main__":
    main()
