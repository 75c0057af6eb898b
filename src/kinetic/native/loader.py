"""Finds, builds and loads the object file of the kernels.

A cache file is the SHA-256 digest of the object code, followed by that code. Its name is a hash of everything that the
code depends on, so machines with different processors or releases can share a cache directory.
"""

import ctypes
import fcntl
import hashlib
import os
import stat
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import Any

from kinetic.errors import KineticError

METHOD_TABLE_NAME = "kinetic_methods"
_DIGEST_BYTES = hashlib.sha256().digest_size


@cache
def load_kernels() -> dict[str, Callable[..., Any]]:
    """Return the kernels by name.

    Call it before forking workers: LLVM adds 50 MiB to the resident size of this process, but only 5 MiB to a child's.
    """
    import llvmlite.binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    code = read_object_code(get_cache_path(llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()))
    engine = llvm.create_mcjit_compiler(
        llvm.parse_assembly(""), llvm.Target.from_default_triple().create_target_machine()
    )
    engine.add_object_file(llvm.ObjectFileRef.from_data(code))
    engine.finalize_object()
    module = type(sys)("kinetic.native")
    add_functions = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object, ctypes.c_void_p)(
        ("PyModule_AddFunctions", ctypes.pythonapi)
    )
    add_functions(module, engine.get_global_value_address(METHOD_TABLE_NAME))
    engine.detach()  # the code must stay mapped until the process exits
    return {name: value for name, value in vars(module).items() if callable(value)}


def get_cache_path(cpu_name: str, cpu_features: str) -> Path:
    sources = [path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py"))]
    key = (sources, cpu_name, cpu_features, version("numba"), version("llvmlite"), sys.implementation.cache_tag)
    cache_directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111 (never raises)
    return Path(cache_directory, "kinetic", f"kernels-{hashlib.sha256(repr(key).encode()).hexdigest()[:32]}.bin")


def read_object_code(path: Path) -> bytes:
    """Return the code in the cache file `path`, compiling it first if the file is missing or damaged.

    Concurrent callers wait for one compiler. The code will be executed, so the file and its directory must be writable
    by this user only. Without such a directory, every caller compiles.
    """
    code = b""
    with suppress(OSError), ExitStack() as stack:
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        # Every later access is relative to this descriptor, so replacing a parent directory has no effect.
        directory = os.open(path.parent, os.O_RDONLY | os.O_DIRECTORY)
        stack.callback(os.close, directory)
        _require_private(directory)

        def open_file(name: str, flags: int) -> int:
            return os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600, dir_fd=directory)

        if not (code := _read_cache_file(path.name, open_file)):
            fcntl.flock(stack.enter_context(open(f"{path.stem}.lock", "a", opener=open_file)), fcntl.LOCK_EX)
            if not (code := _read_cache_file(path.name, open_file)):
                code, temporary_name = _run_compiler(), f"{path.stem}.tmp"
                with suppress(FileNotFoundError):
                    os.unlink(temporary_name, dir_fd=directory)
                with open(temporary_name, "xb", opener=open_file) as file:
                    file.write(hashlib.sha256(code).digest() + code)
                os.replace(temporary_name, path.name, src_dir_fd=directory, dst_dir_fd=directory)
    return code or _run_compiler()


def _require_private(descriptor: int) -> None:
    status = os.fstat(descriptor)
    if status.st_uid != os.geteuid() or status.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
        raise PermissionError(f"owner {status.st_uid} and mode {status.st_mode:o} let another user write")


def _read_cache_file(name: str, open_file: Callable[[str, int], int]) -> bytes:
    """Return no bytes unless the file is private and intact."""
    with suppress(OSError), open(name, "rb", opener=open_file) as file:
        _require_private(file.fileno())
        digest, code = file.read(_DIGEST_BYTES), file.read()
        if hashlib.sha256(code).digest() == digest:
            return code
    return b""


def _run_compiler() -> bytes:
    print("Compiling the kernels for this processor, which can take a minute. Later runs reuse them.", file=sys.stderr)
    # Numba's variables could disable compilation or select another processor than the one in the cache key.
    environment = {name: value for name, value in os.environ.items() if not name.startswith("NUMBA_")}
    environment["PYTHONPATH"] = os.pathsep.join(sys.path)
    command = [sys.executable, "-P", "-m", "kinetic.native.compiler"]
    result = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    if result.returncode:
        output = result.stderr.decode(errors="replace")
        raise KineticError(f"the kernel compiler exited with status {result.returncode}:\n{output}")
    return result.stdout
