"""Run one Kinetic trial in which each worker is a machine of its own, with etcd and TLS, all on this host.

`python -m benchmarks.etcd_trial TRIAL_JSON DIRECTORY` writes DIRECTORY/result.json. Only such a trial has
crashes, spot removals and slow links. The clock starts once every machine has joined.
"""

import contextlib
import itertools
import os
import sys
import threading
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import psutil

from benchmarks import worker_hooks
from benchmarks.kinetic_trial import (
    POLL_INTERVAL_S,
    build_result,
    compute_metrics,
    create_job,
    get_workers,
    record_snapshots,
    require_no_failure,
    wait_for_commit_records,
    write_job_file,
)
from benchmarks.multi_machine.timeline import open_run
from benchmarks.schedules import Slot, draw_slow_link, generate_removals
from benchmarks.trial import Result, Trial, compute_step_metrics, run_injector, run_trial_process, split_cores
from kinetic import api
from kinetic.protocol.records import CommitRecord, WorkerRecord
from tests.etcd import EtcdCluster

SETTLE_S = 2.0  # after the last machine has joined, like the untimed warm-up of the peers


class MachinePool:
    def __init__(self, job_file: Path, cores: list[int]) -> None:
        self._job_file, self._cores = job_file, cores
        self._processes: dict[str, psutil.Popen] = {}  # by failure domain
        self.removal_count = 0

    def start_machine(self, host: str | None = None) -> str:
        """Start `host` again on its data directory, or else an empty machine. Return its name."""
        host = host or f"machine-{len(self._processes)}"
        options = [f"--data-dir={self._job_file.parent / host}", f"--failure-domain={host}"]
        self._processes[host] = psutil.Popen([sys.executable, "-m", "kinetic", "worker", self._job_file, *options])
        self._processes[host].cpu_affinity(self._cores)
        return host

    def kill_machine(self, host: str) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in reversed([self._processes[host], *self._processes[host].children(recursive=True)]):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()

    def close(self) -> None:
        for host in self._processes:
            self.kill_machine(host)

    @contextlib.contextmanager
    def run_removals(self, trial: Trial, hosts: dict[Slot, str], start_time: float) -> Iterator[None]:
        """Apply the schedule's removals while the context is open. A replacement inherits its predecessor's slot."""
        is_finished, timers = threading.Event(), list[threading.Timer]()

        def remove_machines() -> None:
            for removal in generate_removals(trial.lag, trial.stages, trial.replicas, trial.seed):
                if is_finished.wait(start_time + removal.time_s - time.time()):
                    return
                for slot in removal.slots:
                    self.removal_count += 1
                    if removal.notice_s:
                        self._processes[hosts[slot]].terminate()
                        timers.append(threading.Timer(removal.notice_s, self.kill_machine, [hosts[slot]]))
                        timers[-1].start()
                    else:
                        self.kill_machine(hosts[slot])
                    hosts[slot] = self.start_machine(hosts[slot] if removal.keeps_disks else None)

        (thread := threading.Thread(target=remove_machines)).start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()
            for timer in timers:
                timer.cancel()


def create_start(trial: Trial, workers: dict[Slot, WorkerRecord]) -> worker_hooks.Start:
    """The slow link joins the machines that start in two adjacent stages, whatever they serve later."""
    if not (link := draw_slow_link(trial.lag, trial.stages, trial.seed)):
        return worker_hooks.Start(0.0, {})
    sides = [[workers[link.stage + offset, replica] for replica in range(trial.replicas)] for offset in (0, 1)]
    pairs = itertools.permutations(sides)
    addresses = {worker.pid: {peer.member.address for peer in far} for near, far in pairs for worker in near}
    return worker_hooks.Start(link.round_trip_s / 2, addresses)


def run_trial(trial: Trial, directory: Path) -> Result:
    job_file, (system_cores, other_cores) = directory / "job.toml", split_cores(trial)
    hooks = [worker_hooks.install_step_log, worker_hooks.install_start_barrier]
    hooks += [worker_hooks.install_slow_links] * bool(draw_slow_link(trial.lag, trial.stages, trial.seed))
    os.environ.update(worker_hooks.create_environment(directory, *hooks))
    api.create_credentials(directory / "credentials")
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(EtcdCluster(directory / "etcd"))
        write_job_file(create_job(trial, directory), etcd.build_url(), str(directory / "credentials"), job_file)
        pool = stack.enter_context(contextlib.closing(MachinePool(job_file, system_cores)))
        for _ in range(trial.process_count + trial.spares):
            pool.start_machine()
        run = stack.enter_context(open_run(job_file))
        check_health = partial(require_no_failure, run)

        def has_joined(records: dict[int, CommitRecord]) -> bool:
            is_saved = sum(bool(record.commit) for record in records.values()) == trial.stages
            is_staffed = all(len(record.replicas) >= trial.replicas for record in records.values())
            return is_saved and is_staffed and len(run.read_workers()) == trial.process_count + trial.spares

        wait_for_commit_records(run, check_health, has_joined, 5 * POLL_INTERVAL_S)
        time.sleep(SETTLE_S)
        workers, start_time = get_workers(run, run.read_commit_records()), time.time()
        worker_hooks.write_start(directory, create_start(trial, workers))
        with (
            run_injector(trial, {slot: worker.pid for slot, worker in workers.items()}, start_time),
            pool.run_removals(trial, {slot: worker.member.host for slot, worker in workers.items()}, start_time),
        ):
            os.sched_setaffinity(0, other_cores)
            recorder = record_snapshots(trial, run, check_health, start_time, 5 * POLL_INTERVAL_S)
        wait_for_commit_records(run, check_health, run.is_complete)
        os.sched_setaffinity(0, system_cores + other_cores)
        metrics = compute_metrics(run.read_commit_records()) | {"removal_count": pool.removal_count}
        return build_result(trial, run, recorder, metrics | compute_step_metrics(worker_hooks.read_steps(directory)))


if __name__ == "__main__":
    run_trial_process(run_trial)
