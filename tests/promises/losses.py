"""Train whole jobs, audit them, and print one JSON line with the held-out loss of each.

    python -m tests.promises.losses faults --output DIR --seeds 0 1 2
    python -m tests.promises.losses replicas --output DIR --seeds 0 1 2

faults    each seed without faults, and with a random kill or stop every 10 s while checkpoints are exported
replicas  each seed with 1, 4 and 20 replicas, on the same steps
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from kinetic import api
from tests.promises.jobs import inject_random_fault, launch_job, list_overrides
from tests.promises.observe import open_run
from tests.promises.scenarios import wait_until

FAULT_PERIOD_S, STOP_S_MAX, CHECKPOINT_PERIOD_S = 10.0, 6.0, 3.0
FAULT_SETTINGS = {"model.stages": 4, "cluster.replicas": 2, "training.total_frames": 5_000_000}
REPLICA_SETTINGS = {
    "model.stages": 3,
    "data.microbatch_frames": 32,
    "training.microbatches_per_step": 20,
    "training.total_frames": 1_280_000,
    "cluster.move_workers": "false",
}
REPLICA_COUNTS = (1, 4, 20)


def export_checkpoints(directory: Path, launcher: "subprocess.Popen[bytes]") -> list[Path]:
    outputs: list[Path] = []
    while True:
        time.sleep(CHECKPOINT_PERIOD_S)
        if launcher.poll() is not None:
            return outputs
        outputs.append(directory / f"checkpoint-{len(outputs)}")
        api.export_checkpoint(directory / "run", outputs[-1])


def train_job(directory: Path, overrides: list[str], fault_generator: random.Random | None) -> dict[str, Any]:
    """The directory of a run that finishes and passes the audit is deleted."""
    with launch_job(directory, overrides) as launcher, open_run(directory / "run") as run, ThreadPoolExecutor() as pool:
        wait_until(lambda: len(run.read_commit_records()) == run.plan.stage_count)
        started_at, faults = time.monotonic(), []
        exports = pool.submit(export_checkpoints, directory, launcher) if fault_generator else None
        while fault_generator and launcher.poll() is None:
            with suppress(subprocess.TimeoutExpired):
                launcher.wait(started_at + FAULT_PERIOD_S * (len(faults) + 1) - time.monotonic())
            if launcher.poll() is None:
                faults.append(inject_random_fault(run, launcher.pid, fault_generator, STOP_S_MAX))
        result = {"exit_code": launcher.wait(), "seconds": round(time.monotonic() - started_at), "faults": faults}
        result["steps"] = [commit_record.step for commit_record in run.read_commit_records().values()]
    result["is_verified"] = api.audit_run(directory / "run").is_verified
    if not result["exit_code"]:
        result["loss"] = round(api.evaluate_checkpoint(directory / "run/checkpoints/final")["loss"], 4)
        if exports:
            losses = [round(api.evaluate_checkpoint(path)["loss"], 4) for path in exports.result()]
            ratios = [2 * losses[i] / (losses[i - 1] + losses[i + 1]) for i in range(1, len(losses) - 1)]
            result |= {"checkpoint_losses": losses, "neighbour_ratio_max": round(max(ratios, default=1), 4)}
        if result["is_verified"]:
            shutil.rmtree(directory)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("experiment", choices=("faults", "replicas"))
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--only", metavar="VARIANT", help="such as faults or replicas_4")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    options = parser.parse_args()
    if options.experiment == "faults":
        variants = {"no_faults": FAULT_SETTINGS, "faults": FAULT_SETTINGS}
    else:
        variants = {f"replicas_{count}": REPLICA_SETTINGS | {"cluster.replicas": count} for count in REPLICA_COUNTS}
    variants, has_failed = {options.only: variants[options.only]} if options.only else variants, False
    for seed in options.seeds:
        for name, settings in variants.items():
            overrides = list_overrides(settings | {"training.seed": seed}) + options.set
            generator = random.Random(seed) if name == "faults" else None
            result = train_job(options.output / f"{name}-{seed}", overrides, generator)
            print(json.dumps({"variant": name, "seed": seed, **result}), flush=True)
            has_failed |= bool(result["exit_code"]) or not result["is_verified"]
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
