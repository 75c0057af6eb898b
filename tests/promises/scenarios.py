"""Inject one kind of fault into a job on this machine, observe it, and print the measurements.

    python -m tests.promises.scenarios SCENARIO --output DIR

cutoff, cutoff_buffer, cutoff_staleness  SIGSTOP a whole stage, with large limits, a small buffer or a small K
window                                   no lag, then a slow stage, then a stopped one, with default limits
deaths                                   SIGKILL (restarted at once) and SIGSTOP (silent) a follower and a leader
slow_follower, slow_leader               slow one replica down tenfold
random                                   kill and stop replicas, stages and all workers, while checkpoints are requested
disks                                    kill one or two workers and empty their directories, with checkpoints too
loans                                    slow stages until they borrow workers, with random faults and checkpoints
mixed                                    under tree reduction and lag, kill, stop and empty guests, leaders and stages
"""

import argparse
import json
import math
import os
import random
import shutil
import signal
import statistics
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Any

import psutil

from benchmarks.lag import inject_lag
from benchmarks.schedules import LagInterval
from kinetic import api
from kinetic.job.run import Run
from kinetic.protocol.ledger import contains_prefix, decode_ids
from kinetic.protocol.records import WorkerRecord
from tests.promises import check
from tests.promises.jobs import inject_random_fault, interrupt_workers, launch_job, list_overrides, list_pids
from tests.promises.observe import DEFAULT_PERIODS_S, Observer

FAULTY_STAGE = 2
BASE_SETTINGS = {
    "model.stages": 4,
    "model.width": 16,
    "cluster.replicas": 2,
    "data.microbatch_frames": 16,
    "training.total_frames": 2 * 10**9,
}
_NO_STANDBYS = {"cluster.move_workers": "false"}  # so that a stopped or slow stage stays so
SCENARIO_SETTINGS = {
    "cutoff": {"limits.max_staleness_steps": 10**6, "limits.buffer_bytes": "2GiB", **_NO_STANDBYS},
    "cutoff_buffer": {"limits.max_staleness_steps": 10**6, "limits.buffer_bytes": "32MiB", **_NO_STANDBYS},
    "cutoff_staleness": {"limits.max_staleness_steps": 500, **_NO_STANDBYS},
    "window": {"model.width": 64, "data.microbatch_frames": 256, **_NO_STANDBYS},
    "deaths": {},
    "slow_follower": {},
    "slow_leader": {},
    "random": {},
    "disks": {},
    "loans": {"model.stages": 3, "model.width": 64, "cluster.replicas": 3},
    "mixed": {
        "model.width": 64,
        "data.microbatch_frames": 256,
        "training.microbatches_per_step": 8,
        "cluster.replicas": 4,
        "cluster.reduction": "tree",
    },
}
WARM_UP_S = 10.0
PAUSE_S_MAX = 3.0
LOAN_TIMEOUT_S = 12.0
MIXED_ACTIONS = ("kill", "stop", "empty", "random", "random")
DEATH_REPEAT_COUNT = 3
DEATH_WINDOW_S = 6.0
RECOVERY_TIMEOUT_S = 900.0


def wait_until(predicate: Callable[[], bool]) -> float:
    """Return the seconds that it took."""
    started_at = time.monotonic()
    while not predicate():
        if time.monotonic() - started_at > RECOVERY_TIMEOUT_S:
            raise TimeoutError(f"the job did not recover within {RECOVERY_TIMEOUT_S} s")
        time.sleep(0.1)
    return round(time.monotonic() - started_at, 1)


def list_saved_steps(run: Run) -> list[int]:
    return [
        commit_record.commit.state.step if commit_record.commit else 0
        for _, commit_record in sorted(run.read_commit_records().items())
    ]


def is_whole(run: Run) -> bool:
    counts = [
        len(commit_record.replicas)
        for commit_record in run.read_commit_records().values()
        if commit_record.commit and commit_record.commit.state.step
    ]
    return len(counts) == run.plan.stage_count and min(counts) >= run.plan.replica_count


def measure_step_rates(run: Run, duration_s: float, function: Callable[[float], object] = time.sleep) -> list[int]:
    """Return each stage's saved steps a second while `function(duration_s)` runs."""
    before = list_saved_steps(run)
    function(duration_s)
    return [round((new - old) / duration_s) for old, new in zip(before, list_saved_steps(run), strict=True)]


@contextmanager
def stop_faulty_stage(run: Run) -> Iterator[None]:
    pids = list_pids(run, FAULTY_STAGE)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    yield
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def wait_for_drain(run: Run) -> float:
    """Return the seconds until as many batches are complete as the first stage has saved by now."""
    batch_count = len(decode_ids(run.read_commit_records()[0].commit.state.applied))
    return wait_until(
        lambda: contains_prefix(decode_ids(run.read_commit_records()[0].commit.state.complete), batch_count)
    )


def cut_off_stage(run: Run, duration_s: float, fault: AbstractContextManager[None]) -> dict[str, Any]:
    first_step = list_saved_steps(run)[0]
    with fault:
        rates = [measure_step_rates(run, duration_s / 3) for _ in range(3)]
        reasons = [f"{stage.state}: {stage.reason}" for stage in api.get_status(run.location).stages]
        step_count = list_saved_steps(run)[0] - first_step
    drain_s = wait_for_drain(run)
    return {"step_rates_by_third": rates, "first_stage_steps": step_count, "status": reasons, "drain_s": drain_s}


def measure_round_trips(run: Run, duration_s: float) -> list[int]:
    """Return the median and the largest age, in steps, of the first stage's oldest batch without a true gradient."""
    samples, deadline = [], time.monotonic() + duration_s
    while time.monotonic() < deadline:
        if replicas := run.read_commit_records()[0].replicas:  # a new term's first record lists none
            samples.append(max(replica.oldest_feedback_steps for replica in replicas))
        time.sleep(run.plan.heartbeat_seconds)
    return [statistics.median_low(samples), max(samples)]


def slow_and_cut_off_stage(run: Run, duration_s: float) -> dict[str, Any]:
    phase_s, pids = (
        duration_s / 3,
        {(FAULTY_STAGE, index): pid for index, pid in enumerate(list_pids(run, FAULTY_STAGE))},
    )
    result: dict[str, Any] = {"round_trip_steps": measure_round_trips(run, phase_s)}
    inject_lag([LagInterval(0.0, math.inf, tuple(pids), 4.0)], pids, time.time(), phase_s)
    result["round_trip_steps_while_draining"] = measure_round_trips(run, WARM_UP_S)
    result["round_trip_steps_after"] = measure_round_trips(run, WARM_UP_S)
    return result | cut_off_stage(run, phase_s, stop_faulty_stage(run))


def measure_longest_gap(run: Run, duration_s: float) -> float:
    """Return the longest time in which the faulty stage saved no step."""
    changed_at = started_at = time.monotonic()
    step, gap_s = list_saved_steps(run)[FAULTY_STAGE], 0.0
    while (now := time.monotonic()) - started_at < duration_s:
        gap_s = max(gap_s, now - changed_at)
        if (new_step := list_saved_steps(run)[FAULTY_STAGE]) != step:
            step, changed_at = new_step, now
        time.sleep(0.01)
    return round(gap_s, 2)


def kill_replicas(run: Run) -> dict[str, Any]:
    gaps_s: dict[str, list[float]] = {}
    for _ in range(DEATH_REPEAT_COUNT):
        gaps_s.setdefault("no fault", []).append(measure_longest_gap(run, DEATH_WINDOW_S))
        for number in (signal.SIGKILL, signal.SIGSTOP):
            for role, index in (("follower", 1), ("leader", 0)):
                pid = list_pids(run, FAULTY_STAGE)[index]
                os.kill(pid, number)
                gaps_s.setdefault(f"{role} {number.name}", []).append(measure_longest_gap(run, DEATH_WINDOW_S))
                if number == signal.SIGSTOP:
                    os.kill(pid, signal.SIGKILL)
                wait_until(lambda: is_whole(run))
                time.sleep(2)
    return {"gaps_s": gaps_s}


def slow_replica(run: Run, index: int, duration_s: float) -> dict[str, Any]:
    slot, pid = (FAULTY_STAGE, index), list_pids(run, FAULTY_STAGE)[index]
    schedule = [LagInterval(0.0, math.inf, (slot,), 10.0)]
    rates = measure_step_rates(run, duration_s, lambda seconds: inject_lag(schedule, {slot: pid}, time.time(), seconds))
    return {"step_rates_while_slow": rates}


def inject_random_faults(run: Run, launcher_pid: int, duration_s: float) -> dict[str, Any]:
    generator, fault_count, deadline = random.Random(0), 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        inject_random_fault(run, launcher_pid, generator, PAUSE_S_MAX)
        time.sleep(generator.uniform(0, PAUSE_S_MAX))
        fault_count += 1
    return {"fault_count": fault_count, "step_rates_after": measure_step_rates(run, WARM_UP_S)}


def count_guests(run: Run, stage: int) -> int:
    return sum(member.is_standby for member in run.read_commit_records()[stage].get_members())


def lend_workers(run: Run, launcher_pid: int, duration_s: float) -> dict[str, Any]:
    """Slow one stage after another until it has a guest, and inject a random fault during each loan."""
    generator, loan_count, deadline = random.Random(0), 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        stage = generator.randrange(run.plan.stage_count)
        while not (guest_count := count_guests(run, stage)) and time.monotonic() < deadline:
            pids = {(stage, index): pid for index, pid in enumerate(list_pids(run, stage))}
            with suppress(ProcessLookupError):  # the commit record may still list a killed process
                inject_lag([LagInterval(0.0, math.inf, tuple(pids), 6.0)], pids, time.time(), generator.uniform(0.5, 3))
        loan_count += guest_count > 0
        inject_random_fault(run, launcher_pid, generator, PAUSE_S_MAX)
        wait_until(lambda: is_whole(run))
    return {"loan_count": loan_count, "step_rates_after": measure_step_rates(run, WARM_UP_S)}


def destroy_workers(workers: list[WorkerRecord]) -> None:
    """Kill the workers and delete their directories."""
    processes = [psutil.Process(worker.pid) for worker in workers]
    for process in processes:
        process.suspend()
    for worker, process in zip(workers, processes, strict=True):
        wait_until(lambda process=process: process.status() == psutil.STATUS_STOPPED)
        shutil.rmtree(worker.data_dir)
    for process in processes:
        process.kill()


def empty_disks(run: Run, worker_ids: set[str]) -> None:
    """Destroy the workers, and wait until every stage has new copies of its saved version."""
    destroy_workers([worker for worker_id, worker in run.read_workers().items() if worker_id in worker_ids])
    wait_until(lambda: has_replaced_workers(run, worker_ids))


def lose_disks(run: Run, duration_s: float) -> dict[str, Any]:
    """Empty fewer than `durable_copies` directories of a stage at once."""
    generator, disk_count, deadline = random.Random(0), 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        commit_record = run.read_commit_records()[generator.randrange(run.plan.stage_count)]
        members = sorted(commit_record.get_members(), key=lambda member: member.slot)
        members = generator.sample(members, generator.randint(1, min(len(members), run.plan.durable_copies - 1)))
        empty_disks(run, {member.worker_id for member in members})
        disk_count += len(members)
        time.sleep(generator.uniform(0, PAUSE_S_MAX))
    return {"lost_disk_count": disk_count, "step_rates_after": measure_step_rates(run, WARM_UP_S)}


def slow_stage_until(run: Run, stage: int, predicate: Callable[[], bool], timeout_s: float) -> None:
    """Slow the stage's own workers, and not its guests."""
    deadline = time.monotonic() + timeout_s
    while not predicate() and time.monotonic() < deadline:
        workers = (worker for worker in run.read_workers().values() if worker.stage == stage)
        pids = {(stage, worker.pid): worker.pid for worker in workers if worker.pid in list_pids(run, stage)}
        with suppress(ProcessLookupError):  # the commit record may still list a killed process
            inject_lag([LagInterval(0.0, math.inf, tuple(pids), 10.0)], pids, time.time(), 0.5)


def inject_fault_under_lag(run: Run, launcher_pid: int, generator: random.Random, actions: Sequence[str]) -> str:
    """Slow a stage until a guest leads it, inject a fault, and let it recover under lag. Describe the fault."""
    stage = generator.randrange(run.plan.stage_count)
    slow_stage_until(run, stage, lambda: run.read_commit_records()[stage].leader.is_standby, LOAN_TIMEOUT_S)
    commit_record, workers = run.read_commit_records()[stage], run.read_workers()
    guests = [member for member in commit_record.get_members() if member.is_standby]
    targets = {
        "guest leader" if commit_record.leader.is_standby else "leader": [commit_record.leader],
        "guests": guests,
    }
    target = generator.choice([name for name, members in targets.items() if members])
    members, action = targets[target], generator.choice(actions)
    if action == "random":
        description = inject_random_fault(run, launcher_pid, generator, 2 * PAUSE_S_MAX)
    else:
        description = f"{action} {target}"
        if action == "empty":
            empty_disks(run, {member.worker_id for member in members[: run.plan.durable_copies - 1]})
        else:
            stop_s = generator.uniform(0, 2 * PAUSE_S_MAX) if action == "stop" else None
            interrupt_workers(launcher_pid, [workers[member.worker_id].pid for member in members], stop_s)
    slow_stage_until(run, stage, lambda: False, generator.uniform(0, PAUSE_S_MAX))
    wait_until(lambda: is_whole(run))
    return description


def inject_mixed_faults(run: Run, launcher_pid: int, duration_s: float) -> dict[str, Any]:
    generator, deadline = random.Random(run.config.training.seed), time.monotonic() + duration_s
    fault_counts: Counter[str] = Counter()
    while time.monotonic() < deadline:
        fault_counts[inject_fault_under_lag(run, launcher_pid, generator, MIXED_ACTIONS)] += 1
    return {"fault_counts": fault_counts, "step_rates_after": measure_step_rates(run, WARM_UP_S)}


def has_replaced_workers(run: Run, worker_ids: set[str]) -> bool:
    return is_whole(run) and all(
        worker_ids.isdisjoint(
            [*commit_record.commit.locations, *(member.worker_id for member in commit_record.get_members())]
        )
        for commit_record in run.read_commit_records().values()
    )


def run_scenario(name: str, output_directory: Path, duration_s: float, overrides: list[str]) -> dict[str, Any]:
    settings = list_overrides(BASE_SETTINGS | SCENARIO_SETTINGS[name])
    # The commands compete for the cores, which would distort the other scenarios' rates and gaps.
    command_period_s = 2.0 if name in ("random", "disks", "loans", "mixed") else 0.0
    periods_s = DEFAULT_PERIODS_S | {"checkpoints": command_period_s, "status": command_period_s}
    if name in ("disks", "mixed"):
        periods_s["blocks"] = 1.0  # lost step records are not copied again
    with (
        launch_job(output_directory, settings + overrides) as launcher,
        Observer(output_directory / "run", output_directory / "record", periods_s) as observer,
    ):
        run = observer.run
        wait_until(lambda: is_whole(run))
        result: dict[str, Any] = {"step_rates_before": measure_step_rates(run, WARM_UP_S)}
        if name.startswith("cutoff"):
            result |= cut_off_stage(run, duration_s, stop_faulty_stage(run))
        elif name == "deaths":
            result |= kill_replicas(run)
        elif name == "window":
            result |= slow_and_cut_off_stage(run, duration_s)
        elif name == "random":
            result |= inject_random_faults(run, launcher.pid, duration_s)
        elif name == "loans":
            result |= lend_workers(run, launcher.pid, duration_s)
        elif name == "mixed":
            result |= inject_mixed_faults(run, launcher.pid, duration_s)
        elif name == "disks":
            result |= lose_disks(run, duration_s)
        else:
            result |= slow_replica(run, int(name == "slow_follower"), duration_s)
    return result | audit_job(output_directory / "run")


def audit_job(location: Path) -> dict[str, Any]:
    audit = api.audit_run(location)
    return {"audit_violation_count": audit.violation_count, "is_audit_verified": audit.is_verified}


def run_command_line(description: str, names: Iterable[str], run_function: Callable[..., dict[str, Any]]) -> None:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=names, metavar="SCENARIO")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--duration-s", type=float, default=90.0, help="of a cut-off, a slowdown or the random faults")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    check.add_limit_arguments(parser)
    options = parser.parse_args()
    result = run_function(options.scenario, options.output, options.duration_s, options.set)
    for name, value in result.items():
        print(f"{name}: {json.dumps(value)}")
    exit_code = check.write_report(options.output / "record", check.parse_limits(options))
    sys.exit(exit_code or bool(result["audit_violation_count"]))


if __name__ == "__main__":
    run_command_line(__doc__, SCENARIO_SETTINGS, run_scenario)
