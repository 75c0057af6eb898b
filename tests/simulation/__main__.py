"""Runs a range of seeds: `python -m tests.simulation START STOP [--processes N]`, or one with `SEED --trace`."""

import argparse
import multiprocessing
import sys
import time
import traceback
from collections import Counter
from functools import partial

from tests.simulation.forks import run_with_fork
from tests.simulation.model import Violation
from tests.simulation.rollbacks import run_with_rollback
from tests.simulation.runs import run_seed


def try_seed(run_job, seed):
    try:
        return seed, run_job(seed), None
    except Violation as error:
        return seed, Counter(), str(error).splitlines()[0]
    except Exception:
        return seed, Counter(), f"exception: {' '.join(traceback.format_exc(-1).split()[5:])}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start", type=int)
    parser.add_argument("stop", type=int, nargs="?", help="one more than the last seed; omit to run one seed")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--trace", action="store_true", help="print every message and fault of one seed")
    kinds = parser.add_mutually_exclusive_group()
    kinds.add_argument("--rollbacks", action="store_true", help="run the range with snapshots of the store and a disk")
    kinds.add_argument("--forks", action="store_true", help="run the range with rollbacks that the job cannot notice")
    arguments = parser.parse_args()
    if arguments.stop is None:
        print(dict(run_seed(arguments.start, is_tracing=arguments.trace)))
        return 0
    started_at, totals, failure_count = time.monotonic(), Counter(), 0
    seeds = range(arguments.start, arguments.stop)
    run_job = run_with_fork if arguments.forks else run_with_rollback if arguments.rollbacks else run_seed
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        for seed, statistics, failure in pool.imap_unordered(partial(try_seed, run_job), seeds, chunksize=4):
            totals.update(statistics)
            if failure:
                failure_count += 1
                print(f"seed {seed}: {failure}", flush=True)
    print(dict(sorted(totals.items())))
    print(f"{failure_count} of {len(seeds)} seeds failed in {time.monotonic() - started_at:.0f} s")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
