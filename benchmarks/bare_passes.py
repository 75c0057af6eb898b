"""Print the rate of a job if its replicas only ran passes: python -m benchmarks.bare_passes JOB.toml

It times the middle stage's forward and backward pass of one batch, with the head and without an
optimizer step or a link. The goodput of `multi_machine.summarize` over that rate is the job's share of its bare passes.
"""

import argparse
import json
import statistics
import time
from pathlib import Path

from threadpoolctl import threadpool_limits

from kinetic.config import load_config
from kinetic.job.record import create_job_model, open_job_dataset
from kinetic.job.registration import resolve_job


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job_file", type=Path)
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    import_paths = [str(options.job_file.resolve().parent)]
    job = resolve_job(load_config(options.job_file), import_paths, None, None)
    plan, model = job.plan, create_job_model(job.config, open_job_dataset(job.config), import_paths)
    ids, payloads, middle = plan.get_microbatch_ids(0), [b""], plan.stage_count // 2
    for index in range(middle + 1):
        stage, weights_data = model.create_stage(index), model.create_optimizer(index, None).dump_weights()
        weights = stage.load_weights(weights_data)
        payloads.append(stage.forward(weights, ids, payloads[-1], accumulate=False, is_backlogged=False)[0])
    gradient, contexts = payloads[-1], []
    for index in range(middle + 1, plan.stage_count):
        later = model.create_stage(index)
        later_weights = later.load_weights(model.create_optimizer(index, None).dump_weights())
        gradient, context = later.forward(later_weights, ids, gradient, accumulate=False, is_backlogged=False)
        contexts.append((later, context))
    for later, context in reversed(contexts[:-1]):
        gradient = later.backward(context, gradient, accumulate=False)
    durations, deadline = [], time.monotonic() + options.seconds
    with threadpool_limits(job.config.model.threads):
        while len(durations) < 3 or time.monotonic() < deadline:
            started_at = time.monotonic()
            _, context = stage.forward(weights, ids, payloads[middle], accumulate=True, is_backlogged=False)
            stage.backward(context, gradient, accumulate=True)
            durations.append(time.monotonic() - started_at)
    seconds = statistics.median(durations)
    rate = plan.replica_count * len(ids) / seconds
    step_seconds = job.config.training.microbatches_per_step / rate
    print(json.dumps({"microbatches_per_second": round(rate, 1), "step_seconds": round(step_seconds, 4)}))


if __name__ == "__main__":
    main()
