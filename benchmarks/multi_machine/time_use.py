"""Record where each worker's time goes, and print that for a whole job.

    python -m benchmarks.multi_machine.time_use record LOG.jsonl worker job.toml --data-dir DATA_DIR
    python -m benchmarks.multi_machine.time_use report LOG.jsonl... [--window START:END]

`record` runs a `kinetic` command whose workers append one line every few seconds. It suits the built-in model, whose
passes run on the control thread, with one worker a machine. Windows are in seconds from the job's first pass.
"""

import argparse
import asyncio
import json
import math
import os
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from kinetic.network.network import Network
from kinetic.protocol.stage.stepper import Stepper
from kinetic.worker.driver import Driver
from tests.hooks import create_hook_environment

_PATH_VARIABLE, _LAUNCH_VARIABLE = "KINETIC_BENCHMARK_TIME_USE", "KINETIC_BENCHMARK_LAUNCHED_AT"
_PERIOD_S = 5.0
_BINS_PER_OCTAVE = 8  # of the intervals between steps


class Recorder:
    """Processor time is measured by part. The rest of the wall time is either a stall, or a wait with a reason."""

    def __init__(self) -> None:
        self.totals: Counter[str] = Counter()  # seconds since the start
        self.wait_seconds: Counter[str] = Counter()  # these and the rest cover the time since the previous line
        self.step_intervals: Counter[int] = Counter()
        self.times = {"launched": float(os.environ[_LAUNCH_VARIABLE])}
        self.stepped_at: dict[int, tuple[int, float]] = {}  # by stage
        self.wait: tuple[str, float] | None = None
        self._previous: dict[str, float] = {}

    def write_lines(self, driver: Driver) -> None:
        asyncio.get_running_loop().call_later(_PERIOD_S, self.write_lines, driver)
        if not (group := driver.group):
            return
        pass_s, stall_s, machine = (
            driver._meter.pass_thread_seconds,
            driver._stall_meter.stall_seconds,
            psutil.cpu_times(),
        )
        control_s, process_s = time.thread_time(), time.process_time()
        job_s, send_s = self.totals["jobs"], self.totals["sending"]
        counters = {
            "wall": time.monotonic(),
            "passes": pass_s,
            "sums and optimizer": job_s - pass_s,
            "sending": send_s,
            "receiving and protocol": control_s - job_s - send_s,
            "disk and store threads": process_s - control_s,
            "stalled": stall_s,
            "machine: other processes": sum(machine[:3]) + machine.irq + machine.softirq - process_s,
            "machine: stolen": machine.steal,
            "machine: disk wait": machine.iowait,
            "forward_count": sum(node.replica.forward_count for node in group.nodes),
            "message_count": driver.network.messages_sent,
            "byte_count": driver.network.bytes_sent,
        }
        previous, self._previous = self._previous, counters
        if previous:
            node = group.nodes[0]
            line = {
                "time": round(time.time(), 1),
                "stage": node.context.stage,
                "role": "leader"
                if any(item.leader for item in group.nodes)
                else "relay"
                if node._relay
                else "follower",
                "counters": {name: round(value - previous[name], 3) for name, value in counters.items()},
                "waits": {name: round(value, 3) for name, value in self.wait_seconds.items()},
                "step_intervals": self.step_intervals,
                "times": {name: round(value, 2) for name, value in self.times.items()},
            }
            with Path(os.environ[_PATH_VARIABLE]).open("a") as file:
                print(json.dumps(line), file=file)
        self.wait_seconds, self.step_intervals = Counter(), Counter()


def install_recorder() -> None:
    recorder, flush, close_due_step = Recorder(), Network.flush, Stepper.close_due_step
    start_nodes, run_turn, run_jobs = Driver.start_nodes, Driver._run_turn, Driver._run_brief_jobs

    def start_recorded_nodes(driver: Driver, *arguments: Any, **options: Any) -> None:
        recorder.times["model built"] = time.time()
        start_nodes(driver, *arguments, **options)
        recorder.write_lines(driver)

    def run_recorded_turn(driver: Driver) -> None:
        if recorder.wait:
            recorder.wait_seconds[recorder.wait[0]] += time.monotonic() - recorder.wait[1]
        run_turn(driver)
        recorder.wait = None
        if driver.group and not driver._is_turn_scheduled:
            recorder.wait = driver.group.nodes[0].replica.get_wait_reason() or "ready", time.monotonic()

    def run_recorded_jobs(driver: Driver, group: Any) -> None:
        meter, forward_count = driver._meter, group.nodes[0].replica.forward_count
        started_s = meter.job_process_seconds
        run_jobs(driver, group)
        recorder.totals["jobs"] += meter.job_process_seconds - started_s
        if group.nodes[0].replica.forward_count > forward_count:
            recorder.times["last pass"] = time.time()
            recorder.times.setdefault("first pass", recorder.times["last pass"])

    def flush_recorded(network: Network) -> None:
        if network.unflushed_connections:
            started_s = time.thread_time()
            flush(network)
            recorder.totals["sending"] += time.thread_time() - started_s

    def close_recorded_step(stepper: Stepper, **options: Any) -> bool:
        if is_closed := close_due_step(stepper, **options):
            step, stepped_at = recorder.stepped_at.get(stepper._stage, (-2, 0.0))
            recorder.stepped_at[stepper._stage] = stepper.step, (now := time.monotonic())
            if step + 1 == stepper.step:  # otherwise another leader made the steps between
                recorder.step_intervals[round(_BINS_PER_OCTAVE * math.log2(max(1e-3, 1000 * (now - stepped_at))))] += 1
        return is_closed

    Driver.start_nodes, Driver._run_turn = start_recorded_nodes, run_recorded_turn
    Driver._run_brief_jobs, Network.flush = run_recorded_jobs, flush_recorded
    Stepper.close_due_step = close_recorded_step


def compute_shares(lines: list[dict]) -> dict[str, float]:
    """Return each part's percentage of the wall time, and the counts for a second."""
    totals: Counter[str] = Counter()
    for line in lines:
        counters, waits = line["counters"], line["waits"]
        used_s = sum(value for name, value in counters.items() if name != "wall" and not {":", "_"} & set(name))
        scale = max(0.0, counters["wall"] - used_s) / (sum(waits.values()) or 1)
        totals.update(counters | {f"waiting: {name}": value * scale for name, value in waits.items()})
    wall_s = totals.pop("wall")
    return {name: value / wall_s * (1 if "_" in name else 100) for name, value in totals.items()}


def print_phases(logs: dict[Path, list[dict]]) -> None:
    launched_at = min(lines[0]["times"]["launched"] for lines in logs.values())
    print("| Seconds until | Half of the machines | 90% | The last | The last five |\n|---|---|---|---|---|")
    for name in ("launched", "model built", "first pass", "last pass"):
        select = max if name == "last pass" else min
        times = {
            f"{path.parent.name} (stage {lines[-1]['stage']})": select(values) - launched_at
            for path, lines in logs.items()
            if (values := [line["times"][name] for line in lines if name in line["times"]])
        }
        cells = " | ".join(f"{value:.1f}" for value in np.percentile([*times.values()], [50, 90, 100]))
        print(f"| {name} | {cells} | {', '.join(sorted(times, key=times.__getitem__)[-5:])} |")


def print_shares(lines: list[dict]) -> None:
    groups, last_stage = defaultdict(list), max(line["stage"] for line in lines)
    for line in lines:
        position = {0: ["first stage"], last_stage: ["last stage"]}.get(line["stage"], [])
        for name in ("all", line["role"], *position):
            groups[name].append(line)
    shares = {name: compute_shares(groups[name]) for name in sorted(groups)}
    print(f"| Percent of the time, or count a second | {' | '.join(shares)} |\n{'|---' * (len(shares) + 1)}|")
    for part in shares["all"]:
        print(f"| {part} | {' | '.join(f'{item.get(part, 0.0):.1f}' for item in shares.values())} |")
    counts = sum((Counter(line["step_intervals"]) for line in lines), Counter())
    if intervals_ms := [2 ** (int(key) / _BINS_PER_OCTAVE) for key in counts.elements()]:
        print(
            "Milliseconds between steps (50%, 90%, 99%, 100%):", np.percentile(intervals_ms, [50, 90, 99, 100]).round()
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    record, report = commands.add_parser("record"), commands.add_parser("report")
    record.add_argument("log", type=Path)
    record.add_argument("arguments", nargs=argparse.REMAINDER)
    report.add_argument("logs", type=Path, nargs="+")
    report.add_argument("--window", default="0:inf", metavar="START:END")
    options = parser.parse_args()
    if options.command == "record":
        variables = {_PATH_VARIABLE: str(options.log.absolute()), _LAUNCH_VARIABLE: str(psutil.Process().create_time())}
        variables |= create_hook_environment("benchmarks.multi_machine.time_use:install_recorder")
        os.execve(sys.executable, [sys.executable, "-m", "kinetic", *options.arguments], os.environ | variables)
    logs = {path: list(map(json.loads, path.read_text().splitlines())) for path in options.logs if path.stat().st_size}
    lines = [line for item in logs.values() for line in item]
    started_at = min(line["times"].get("first pass", math.inf) for line in lines) if lines else 0.0
    start_s, end_s = map(float, options.window.split(":"))
    if not (lines := [line for line in lines if start_s + _PERIOD_S <= line["time"] - started_at <= end_s]):
        parser.error(f"--window={options.window} contains no whole interval of {_PERIOD_S} s")
    print_phases(logs)
    print_shares(lines)


if __name__ == "__main__":
    main()
