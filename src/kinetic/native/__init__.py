"""The functions of `kinetic.native.kernels` as machine code, for example `native.sum_squares(values)`.

Importing Numba would add about 160 MiB to every worker. A subprocess therefore compiles the kernels once to a cached
object file, and the first use of a kernel loads that file with llvmlite. Passes and large calls release the GIL.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from kinetic.native.loader import load_kernels


def __getattr__(name: str) -> Callable[..., Any]:
    # The import system probes for the names of modules, which must not start the compiler.
    if name.startswith("_") or Path(__file__).with_name(f"{name}.py").exists() or name not in load_kernels():
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    globals().update(load_kernels())
    return load_kernels()[name]
