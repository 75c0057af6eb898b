"""Divides the vector arithmetic of a large stage among the process's cores (journal/large-stages.md).

The parts do not depend on the thread count, so neither does any result. The calling thread takes parts too, and waits
for no thread that has not started, so cores that are busy cost little.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np

SLICE_SIZE = 1 << 21  # values; a kernel releases the interpreter lock for the 4 MiB of a bfloat16 slice
_THREAD_COUNT_MAX = 8  # beyond it, the memory bandwidth is the limit

T = TypeVar("T")
_executor = ThreadPoolExecutor(_THREAD_COUNT_MAX - 1, "vectors")  # It starts threads only on demand.
_thread_count = 1


def set_thread_count(count: int) -> None:
    """A process that has used several threads must not fork a child that uses them."""
    global _thread_count
    _thread_count = min(count, _THREAD_COUNT_MAX)


def call_each(function: Callable[[T], object], items: Sequence[T], value_count: int) -> None:
    """Call `function` for each of `items`, which are independent and have `value_count` values together."""
    if value_count <= SLICE_SIZE:
        for item in items:
            function(item)
        return
    remaining = iter(items)

    def call_remaining() -> None:
        for item in remaining:
            function(item)

    futures = [_executor.submit(call_remaining) for _ in range(min(_thread_count, len(items)) - 1)]
    try:
        call_remaining()
    finally:
        for future in [future for future in futures if not future.cancel()]:
            future.result()


def call_on_slices(kernel: Callable[..., Any], *arguments: Any) -> Any:
    """Call an elementwise `kernel` on slices of its vectors, of which the first argument is one. Sum its results."""
    if (size := len(arguments[0])) <= SLICE_SIZE:
        return kernel(*arguments)
    if any(isinstance(item, np.ndarray) and len(item) != size for item in arguments):
        raise ValueError(f"the vectors of {kernel.__name__} differ in length; the first has {size} values")
    results = dict.fromkeys(range(0, size, SLICE_SIZE), 0.0)

    def call_kernel(start: int) -> None:
        parts = (item[start : start + SLICE_SIZE] if isinstance(item, np.ndarray) else item for item in arguments)
        results[start] = kernel(*parts) or 0.0

    call_each(call_kernel, list(results), size)
    return sum(results.values())
