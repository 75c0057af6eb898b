"""Compare the rate that `kinetic plan` expects with that of a run on this machine.

    python -m benchmarks.plan_accuracy "model.stages=4 cluster.replicas=2 training.microbatches_per_step=8" ...

Each argument has the overrides of one job, which needs a core for each worker. The run uses the planned settings. It
prints one line of JSON for each job.
"""

import argparse
import json
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from kinetic import api
from kinetic.job.run import Run

# Processes of one machine use neither TLS nor a wire.
_LOCAL_LINKS = api.Assumptions(round_trip_ms=0.05, megabytes_per_second=3000, message_ms=0.0, megabyte_ms=0.4)


class _MeasurementEndedError(Exception):
    pass


def measure_step_rate(job_file: Path, overrides: list[str], seconds: float) -> float:
    """Return the steps a second of the last stage, after as long again for the start."""
    samples: list[tuple[float, int]] = []

    def take_sample(run: Run) -> None:
        record = run.read_commit_records().get(run.plan.stage_count - 1)
        if record and record.step > (samples[-1][1] if samples else 0):
            samples.append((time.monotonic(), record.step))
            if samples[-1][0] - samples[0][0] > 2 * seconds and len(samples) > 3:
                raise _MeasurementEndedError

    with suppress(_MeasurementEndedError):
        api.train_model(job_file, job_file.with_name("run"), overrides=overrides, on_poll=take_sample)
    (start_time, start_step), (end_time, end_step) = samples[len(samples) // 2], samples[-1]
    return (end_step - start_step) / (end_time - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("jobs", nargs="+")
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    for job in options.jobs:
        with tempfile.TemporaryDirectory() as directory:
            (job_file := Path(directory, "job.toml")).write_text("training.total_frames = 2_000_000_000")
            config = api.load_config(job_file, overrides := job.split())
            worker_count = (config.model.stages or 1) * config.cluster.replicas
            plan = api.plan_job(job_file, 1, process_count=worker_count, overrides=overrides, assumptions=_LOCAL_LINKS)
            overrides += [f"{name}={json.dumps(value)}" for name, value in plan.settings.items()]
            rate = measure_step_rate(job_file, overrides, options.seconds)
        expected, cost = plan.expected, plan.stages[0].cost
        result = {"job": job, "expected": round(expected.steps_per_second, 2), "measured": round(rate, 2)}
        result |= {"ratio": round(expected.steps_per_second / rate, 2), "limit": expected.limit}
        seconds = plan.handling_seconds, cost.forward_seconds, cost.backward_seconds, cost.step_seconds
        print(json.dumps(result | {"ms": [round(1000 * value, 2) for value in seconds]}), flush=True)


if __name__ == "__main__":
    main()
