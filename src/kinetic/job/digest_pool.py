"""Computes the digest of a factory's epoch in several processes if that is faster."""

import os
import sys
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import chain

import psutil

from kinetic.data.digest import BlockFunction, DataDigest, split_items
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.resources import count_cores, read_memory_limit
from kinetic.worker.forks import die_with_parent

_SERIAL_SECONDS_MAX = 20.0  # about the time that new processes need to import PyTorch and call the factory


def map_blocks(
    open_dataset: Callable[[], FactoryDataset],
    digest_block: BlockFunction,
    dataset: FactoryDataset,
    blocks: list[Sequence[int]],
) -> DataDigest:
    """Call `digest_block` for each of `blocks`. Other processes get their data set from `open_dataset`."""
    (first_block, *blocks), started_at = blocks, time.monotonic()
    digest = [digest_block(dataset, first_block)]
    remaining_seconds = (time.monotonic() - started_at) * len(blocks)
    process_count = max(1, min(count_cores(), read_memory_limit() // (2 * psutil.Process().memory_info().rss)))
    if remaining_seconds > _SERIAL_SECONDS_MAX:
        print(
            f"Reading one epoch, in about {remaining_seconds / process_count:,.0f} s, to detect changed data on a "
            "resume. Set data.verify_values = false to skip this.",
            file=sys.stderr,
        )
    if remaining_seconds <= _SERIAL_SECONDS_MAX or process_count == 1:
        return digest + [digest_block(dataset, ids) for ids in blocks]
    from joblib.externals import loky  # unlike `multiprocessing`, it does not run the caller's script again

    executor = loky.ProcessPoolExecutor(
        process_count, initializer=die_with_parent, initargs=(os.getpid(),), env={"OMP_NUM_THREADS": "1"}
    )
    try:
        parts = executor.map(partial(_digest_blocks, open_dataset, digest_block), split_items(blocks, process_count))
        digest.extend(chain(*parts))
    except BaseException:  # also a signal, which must not wait for the rest of the epoch
        executor.shutdown(kill_workers=True)
        raise
    executor.shutdown()
    return digest


def _digest_blocks(
    open_dataset: Callable[[], FactoryDataset], digest_block: BlockFunction, blocks: Sequence[Sequence[int]]
) -> DataDigest:
    dataset = open_dataset()
    return [digest_block(dataset, ids) for ids in blocks]
