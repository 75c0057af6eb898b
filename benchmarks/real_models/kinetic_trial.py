"""A timed trial of a Kinetic job, on one machine or on a cluster.

The clock starts when every stage has saved its initial weights, and stops when every batch is saved at every stage.
"""

import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import msgspec
import torch.distributed as dist
from safetensors.torch import load_file

from benchmarks.kinetic_trial import get_pids, get_workers, read_cpu_seconds, wait_for_start
from benchmarks.multi_machine.timeline import open_run
from benchmarks.real_models.placement import Placement
from benchmarks.real_models.plain import PlainModel
from kinetic import api
from kinetic.job.run import Run
from kinetic.worker.launcher import launch_local_run

POLL_SECONDS = 0.2


def write_job_file(config: api.JobConfig, path: Path) -> None:
    def list_lines(name: str, value: object) -> list[str]:
        if isinstance(value, dict):
            return [line for key, item in value.items() for line in list_lines(f"{name}.{key}", item)]
        return [] if value is None else [f"{name} = {json.dumps(value)}\n"]

    tables = msgspec.to_builtins(config)
    path.write_text("".join(line for name, table in tables.items() for line in list_lines(name, table)))


def observe_run(run: Run, check_health: Callable[[], None], start_time: float) -> dict[str, float]:
    """Wait until the job is complete. The delay is the age of the first stage's oldest outstanding batch."""
    delays = [0]
    while not run.is_complete(commit_records := run.read_commit_records()):
        check_health()
        delays += [replica.oldest_feedback_steps for replica in commit_records[0].replicas]
        time.sleep(POLL_SECONDS)
    return {
        "seconds": time.time() - start_time,
        "mean_delay_steps": statistics.fmean(delays),
        "leader_changes": sum(commit_record.term - 1 for commit_record in commit_records.values()),
    }


def load_audited_weights(run: Run, plain: PlainModel, checkpoint_directory: Path) -> None:
    api.export_checkpoint(run.location, checkpoint_directory, is_final=True)
    plain.model.load_state_dict(load_file(checkpoint_directory / "model.safetensors"))
    if not (audit := api.audit_run(run.location)).is_verified:
        raise SystemExit(f"the audit failed: {audit}")


def run_local_trial(
    config: api.JobConfig, placement: Placement, plain: PlainModel, directory: Path
) -> dict[str, float]:
    """Return the measurements, and give `plain` the trained weights. `cpu_seconds` is that of all workers."""
    with launch_local_run(config, directory / "run", sys.path, None) as (run, check_health):
        start_time = wait_for_start(run, check_health)
        while len(pids := get_pids(run)) < placement.world_size:
            check_health()
        start_cpu_seconds = sum(read_cpu_seconds(pids).values())
        with placement.run_injector(pids, start_time):
            result = observe_run(run, check_health, start_time)
        result["cpu_seconds"] = sum(read_cpu_seconds(pids).values()) - start_cpu_seconds
        load_audited_weights(run, plain, directory / "final")
    return result


def observe_cluster_trial(
    config: api.JobConfig, store: dist.TCPStore, plain: PlainModel, directory: Path
) -> dict[str, float]:
    """Like `run_local_trial`, for workers that `serve_ranks` runs on other machines."""
    write_job_file(config, job_file := directory / "job.toml")
    store.set("observer_ready", "")
    with open_run(job_file) as run:

        def check_health() -> None:
            if failure := run.read_control().failure:
                raise SystemExit(f"the job failed at {failure}")

        try:
            store.set("start_time", str(start_time := wait_for_start(run, check_health)))
            result = observe_run(run, check_health, start_time)
            print(f"trained in {result['seconds']:.1f} s; exporting the weights", file=sys.stderr)
            load_audited_weights(run, plain, directory / "final")
            return result
        finally:
            api.stop_run(job_file)


def serve_ranks(config: api.JobConfig, placement: Placement, store: dist.TCPStore, directory: Path) -> None:
    """Run `kinetic worker` for each of this machine's ranks. Each is its own failure domain."""
    write_job_file(config, job_file := directory / "job.toml")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    store.wait(["observer_ready"])
    with ExitStack() as stack:
        workers = {}
        for rank in placement.ranks:
            host, stage = f"rank-{rank}", placement.get_slot(rank)[0]
            options = [f"--data-dir={directory / host}", f"--stage={stage}", f"--failure-domain={host}"]
            command = [sys.executable, "-m", "kinetic", "worker", job_file, *options]
            workers[host] = stack.enter_context(subprocess.Popen(command, env=environment, stdout=sys.stderr))
        start_time, pids = float(store.get("start_time")), {}
        with open_run(job_file) as run:
            while len(pids) < len(workers):
                time.sleep(POLL_SECONDS)
                records = get_workers(run, run.read_commit_records())
                pids = {slot: record.pid for slot, record in records.items() if record.member.host in workers}
        with placement.run_injector(pids, start_time):
            for worker in workers.values():
                worker.wait()
