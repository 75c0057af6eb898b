"""Conversion of PyTorch's out-of-memory errors and device faults, which are `RuntimeError`s, to their own types."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import torch

from kinetic.errors import DeviceError

# The CPU allocator, the driver, cuBLAS and cuDNN raise plain `RuntimeError`s, which only their messages identify.
_ALLOCATION_FAILURE = re.compile(r"DefaultCPUAllocator|CUDA (driver )?error: out of memory|_ALLOC(ATION)?_FAILED")
_DEVICE_FAULT = re.compile(r"CUDA (driver )?error: |CUDNN_STATUS_(EXECUTION_FAILED|INTERNAL)")
# The model, the data or the installation causes these, such as a label out of range, so they recur after a restart.
_PERMANENT_FAULT = re.compile(
    r"device-side assert|no kernel image|invalid configuration argument|CUBLAS_STATUS_(NOT_SUPPORTED|INVALID_VALUE)"
)


def is_out_of_memory(error: BaseException) -> bool:
    has_failed_allocation = isinstance(error, RuntimeError) and bool(_ALLOCATION_FAILURE.search(str(error)))
    return has_failed_allocation or isinstance(error, MemoryError | torch.OutOfMemoryError)


def _raise_device_assert() -> None:
    """cuBLAS and cuDNN report an earlier kernel's assert as their own failure. Synchronizing reports the cause."""
    try:
        if torch.cuda.is_initialized():  # type: ignore[no-untyped-call]
            torch.cuda.synchronize()
    except RuntimeError as error:
        if "device-side assert" in str(error):
            raise


@contextmanager
def convert_memory_errors() -> Iterator[None]:
    try:
        yield
    except RuntimeError as error:
        if is_out_of_memory(error):
            raise MemoryError(str(error)) from error
        if _DEVICE_FAULT.search(str(error)) and not _PERMANENT_FAULT.search(str(error)):
            _raise_device_assert()
            raise DeviceError(str(error)) from error
        raise
