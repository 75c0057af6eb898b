"""The cores and the memory that this process may use, within the limits of its container or Slurm job."""

import ctypes
import math
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

MEMBERSHIP_PATH, CGROUP_ROOT = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")


def count_cores() -> int:
    quotas = [*_read_limits("", "cpu.max"), *_read_limits("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us")]
    return min([len(os.sched_getaffinity(0)), *(math.ceil(quota / period) for quota, period in quotas)])


def read_memory_limit() -> int:
    """Return bytes."""
    limits = [*_read_limits("", "memory.max"), *_read_limits("memory", "memory.limit_in_bytes")]
    return min([psutil.virtual_memory().total, *(limit for (limit,) in limits)])


def release_free_memory() -> None:
    """Return the heap's free pages to the kernel. By itself, glibc returns only those after the last allocation."""
    if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim_heap(ctypes.c_size_t(0))


def _read_limits(controller: str, *file_names: str) -> Iterator[list[int]]:
    """Yield the numbers in the files of this process's cgroup and of each ancestor that sets a limit.

    `controller` is empty for cgroup v2. A container may see only its own cgroup, as the root.
    """
    for line in _read_words(MEMBERSHIP_PATH, "\n"):
        _, controllers, name = line.split(":", 2)
        if controller in controllers.split(","):
            group = Path(name.lstrip("/"))
            for directory in (CGROUP_ROOT / controller / path for path in (group, *group.parents)):
                words = [word for file_name in file_names for word in _read_words(directory / file_name)]
                if words and words[0].isdecimal():  # "max" and -1 mean no limit
                    yield list(map(int, words))


def _read_words(path: Path, separator: str | None = None) -> list[str]:
    with suppress(OSError):
        return [word for word in path.read_text().split(separator) if word]
    return []
