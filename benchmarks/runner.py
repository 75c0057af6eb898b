"""Run one trial in a process group of its own, with the environment that makes its system fastest."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from benchmarks.trial import KINETIC_RULES, REPOSITORY_ROOT, RESULT_NAME, TRIAL_TIMEOUT_S, Placement, Result, Trial

# MKL, which PyTorch uses for matrix products, selects its fastest kernels only if this function reports an Intel
# processor. Overriding it makes them 2.4 times faster on AMD Zen 5 (journal/benchmark-peer.md).
MKL_OVERRIDE_SOURCE = "int mkl_serv_intel_cpu_true(void) { return 1; }"


def build_environment(trial: Trial, directory: Path) -> dict[str, str]:
    environment = os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    if trial.system in KINETIC_RULES:
        return environment
    library_path = directory / "mkl_override.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library_path)]
    subprocess.run(command, input=MKL_OVERRIDE_SOURCE, text=True, check=True)
    return environment | {
        "LD_PRELOAD": str(library_path),
        "GLOO_SOCKET_IFNAME": os.environ.get("GLOO_SOCKET_IFNAME", "lo"),
        "TORCHINDUCTOR_COMPILE_THREADS": "1",
        # Without these, glibc returns the activations' memory to the kernel after every step.
        "MALLOC_MMAP_THRESHOLD_": str(2**25),
        "MALLOC_TRIM_THRESHOLD_": str(2**30),
    }


def run_trial(trial: Trial, timeout_s: float = TRIAL_TIMEOUT_S, placement: Placement | None = None) -> Result:
    """Return the trial's result. A run that fails or exceeds `timeout_s` gives a result with `error` set.

    With `placement`, run this machine's part. Only the observer's result has figures.
    """
    system = "kinetic" if trial.system in KINETIC_RULES else "diloco" if trial.system == "diloco" else "torch"
    system = "etcd" if trial.uses_etcd else system
    module = f"benchmarks.multi_machine.{system}_rank" if placement else f"benchmarks.{system}_trial"
    arguments = [msgspec.json.encode(placement).decode()] if placement else []
    with tempfile.TemporaryDirectory(prefix="kinetic-benchmark-", ignore_cleanup_errors=True) as name:
        directory = Path(name)
        with (directory / "trial.log").open("w+") as log:
            process = subprocess.Popen(
                [sys.executable, "-m", module, msgspec.json.encode(trial).decode(), name, *arguments],
                cwd=REPOSITORY_ROOT,
                env=build_environment(trial, directory),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
            try:
                process.wait(timeout_s)
            except subprocess.TimeoutExpired:
                return Result(trial, error=f"timeout after {timeout_s:.0f} s")
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()
            if process.returncode:
                log.seek(0)
                return Result(trial, error=log.read()[-4000:].strip() or f"exit status {process.returncode}")
        if placement and placement.rank < trial.process_count:
            return Result(trial)
        return msgspec.json.decode((directory / RESULT_NAME).read_bytes(), type=Result)
