"""Train one task with one system under a lag schedule, and print the time and the held-out results as one JSON line.

    python -m benchmarks.real_models spoken-digits.tar deep_conformer --system synthetic --lag moving

A system is a rule of Kinetic (synthetic, backprop, delayed), "plain" for one ordinary PyTorch process, "untrained" for
the initial weights, or a schedule of torch.distributed.pipelining, such as GPipe, 1F1B or InterleavedZeroBubble.

On several machines, whose clocks must agree, give all of them the same arguments and --observer. Add --ranks on each
machine but the observer. The world size is the stage count times cluster.replicas. Kinetic's rules then also need
cluster.store, with a new job name for each trial, and cluster.credentials (docs/cluster.md).
"""

import argparse
import dataclasses
import json
import tempfile
from pathlib import Path
from typing import get_args

import torch.distributed as dist

from benchmarks.lag import LagMethod
from benchmarks.real_models import kinetic_trial, pipelining_trial
from benchmarks.real_models.placement import Placement
from benchmarks.real_models.plain import PlainModel
from benchmarks.real_models.tasks import add_job_arguments, prepare_job
from benchmarks.schedules import SCHEDULE_NAMES
from kinetic import api
from kinetic.learning.settings import Rule


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_job_arguments(parser)
    parser.add_argument("--system", default="synthetic")
    parser.add_argument("--lag", default="none", choices=SCHEDULE_NAMES)
    parser.add_argument("--lag-method", default="signals", choices=get_args(LagMethod))
    parser.add_argument("--observer", metavar="HOST:PORT", help="the machine that reports the result, and a free port")
    parser.add_argument("--ranks", type=int, nargs="+", default=[], help="this machine's ranks; each needs a core")
    return parser.parse_args()


def create_placement(options: argparse.Namespace, config: api.JobConfig) -> Placement:
    host, _, port = (options.observer or "127.0.0.1:0").rpartition(":")
    all_ranks = range(config.model.stages * config.cluster.replicas)
    if options.ranks and not (options.observer and set(options.ranks) <= set(all_ranks)):
        raise SystemExit(f"--ranks needs --observer, and values from 0 to {all_ranks[-1]}")
    return Placement(
        ranks=options.ranks if options.observer else all_ranks,
        is_observer=not options.ranks,
        observer_host=host,
        port=int(port),
        stage_count=config.model.stages,
        replica_count=config.cluster.replicas,
        lag=options.lag,
        lag_method=options.lag_method,
        seed=options.seed,
    )


def run_system(
    system: str, config: api.JobConfig, placement: Placement, store: dist.TCPStore, directory: Path
) -> tuple[PlainModel | None, dict[str, float]]:
    """On the observer, return the trained model and the measurements."""
    plain = PlainModel(config) if placement.is_observer else None
    if system in ("plain", "untrained"):
        return plain, plain.train_model() if system == "plain" else {}
    if system not in get_args(Rule):
        return plain, pipelining_trial.run_trial(config, placement, store, plain, system)
    config = api.load_config(None, [f"training.rule={system}"], base=config)
    if not plain:
        kinetic_trial.serve_ranks(config, placement, store, directory)
        return None, {}
    if placement.ranks:
        return plain, kinetic_trial.run_local_trial(config, placement, plain, directory)
    return plain, kinetic_trial.observe_cluster_trial(config, store, plain, directory)


def main() -> None:
    options = parse_options()
    config = prepare_job(options)
    placement = create_placement(options, config)
    store = placement.open_store(is_server=placement.is_observer)
    placement = dataclasses.replace(placement, port=store.port)
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        plain, measurements = run_system(options.system, config, placement, store, Path(directory))
    if plain:
        if measurements:
            measurements["frames_per_second"] = plain.count_frames() / measurements["seconds"]
        result = {name: getattr(options, name) for name in ("task", "system", "lag", "lag_method", "seed", "overrides")}
        result |= {"steps": plain.step_count} | {name: round(value, 1) for name, value in measurements.items()}
        print(json.dumps(result | plain.evaluate_splits()))


if __name__ == "__main__":
    main()
