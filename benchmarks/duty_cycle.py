"""Measure the share of its work that the lag injector leaves to a process. The pooled capacity assumes 1 / factor.

python -m benchmarks.duty_cycle
"""

import argparse
import itertools
import math
import multiprocessing
import statistics
import time
from ctypes import c_longlong

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.lag import inject_lag
from benchmarks.schedules import LagInterval

FACTORS = (1.5, 4.0, 10.0)
INTERVAL_S = 1.0
WIDTH, ROW_COUNT = 64, 512
INPUT_COUNT = 50  # 6.5 MB in all, like the buffer of a stage without lag


def run_blocks(block_count: c_longlong) -> None:
    generator = np.random.default_rng(0)
    up, down = (generator.standard_normal(shape, np.float32) for shape in ((2 * WIDTH, WIDTH), (WIDTH, 2 * WIDTH)))
    with threadpool_limits(1):
        for x in itertools.cycle(generator.standard_normal((INPUT_COUNT, WIDTH, ROW_COUNT), np.float32)):
            _ = x + down @ np.maximum(up @ x, 0)
            block_count.value += 1


def measure_rate(pid: int, block_count: c_longlong, factor: float) -> float:
    start_count, start_time = block_count.value, time.time()
    schedule = [LagInterval(0.0, math.inf, ((0, 0),), factor)] if factor > 1 else []
    inject_lag(schedule, {(0, 0): pid}, start_time, INTERVAL_S)
    time.sleep(max(0.0, start_time + INTERVAL_S - time.time()))
    return (block_count.value - start_count) / (time.time() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=9)
    repeat_count = parser.parse_args().repeats
    block_count = multiprocessing.RawValue(c_longlong)
    process = multiprocessing.Process(target=run_blocks, args=(block_count,), daemon=True)
    process.start()
    while not block_count.value:
        time.sleep(0.1)
    for factor in FACTORS:
        shares = [
            factor * measure_rate(process.pid, block_count, factor) / measure_rate(process.pid, block_count, 1.0)
            for _ in range(repeat_count)
        ]
        print(f"factor {factor}: {statistics.median(shares):.1%} of nominal ({min(shares):.1%} to {max(shares):.1%})")


if __name__ == "__main__":
    main()
