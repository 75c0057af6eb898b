"""Runs one `Chain` on several cores. Each process runs a share of every step's microbatches and steps a share of the
stages, so the result is that of one process, up to the order of float32 sums."""

import mmap
import multiprocessing
import pickle
from collections.abc import Callable, Sequence
from typing import Any

from benchmarks.quality.harness import Chain

SLOT_BYTES = 1 << 26


class Replica:
    """One of `count` forked processes that share a chain's work."""

    def __init__(self, chain: Chain, count: int) -> None:
        self._chain, self._count, self._rank = chain, count, 0
        self._barrier = multiprocessing.get_context("fork").Barrier(count)
        # Two sets of slots alternate, so an exchange needs one barrier.
        self._slots = [[[mmap.mmap(-1, SLOT_BYTES) for _ in range(count)] for _ in range(count)] for _ in range(2)]

    def run_everywhere(self, function: Callable[[], Any]) -> Any:
        """Call `function` in every process, and return the result of this one."""
        context = multiprocessing.get_context("fork")
        processes = [context.Process(target=self._run_rank, args=(rank, function)) for rank in range(1, self._count)]
        for process in processes:
            process.start()
        result = self._run_rank(0, function)
        for process in processes:
            process.join()
        return result

    def run_step(self) -> None:
        chain, rank, count = self._chain, self._rank, self._count
        parts = self._exchange_values(
            [[optimizer.dump_weights() for optimizer in chain.optimizers[rank::count]]] * count
        )
        weights = [parts[index % count][index // count] for index in range(len(chain.stages))]
        sums = chain.run_passes(weights, range(rank, chain.microbatch_count, count))
        parts = self._exchange_values([sums[receiver::count] for receiver in range(count)])
        for index, replica_sums in enumerate(zip(*parts, strict=True)):
            chain.step_optimizer(rank + index * count, replica_sums)
        chain.step += 1

    def get_parameters(self) -> dict[str, Any]:
        parts = self._exchange_values([self._chain.get_parameters(slice(self._rank, None, self._count))] * self._count)
        return {name: tensor for part in parts for name, tensor in part.items()}

    def _run_rank(self, rank: int, function: Callable[[], Any]) -> Any:
        self._rank = rank
        try:
            return function()
        except BaseException:
            self._barrier.abort()
            raise

    def _exchange_values(self, values: Sequence[Any]) -> list[Any]:
        """Send one value to each process, and return the value from each."""
        self._slots.reverse()
        for slot, value in zip(self._slots[0][self._rank], values, strict=True):
            slot.seek(0)
            pickle.dump(value, slot)
        self._barrier.wait()
        return [pickle.loads(slots[self._rank]) for slots in self._slots[0]]
