"""The modules that the supervisor imports before it forks the workers."""

import os
import subprocess
import sys

import pytest

from kinetic.job.user_process import THREAD_LIMITS
from kinetic.learning.settings import ModelSettings
from kinetic.worker.supervisor import list_shared_modules

IMPORT_SCRIPT = """
import importlib, sys, psutil, torch

device, *module_names = sys.argv[1:]
cuda_calls = []
if device == "cuda":
    for name in ("is_available", "device_count", "init", "_lazy_init"):
        setattr(torch.cuda, name, lambda name=name: cuda_calls.append(name))
for name in module_names:
    importlib.import_module(name)
print(psutil.Process().num_threads(), cuda_calls)
"""


def test_built_in_model_imports_no_pytorch():
    assert list_shared_modules(ModelSettings()) == []


@pytest.mark.parametrize("device", ["cpu", "cuda"])
def test_imports_start_no_thread_and_leave_cuda_uninitialized(device):
    pytest.importorskip("torch")
    module_names = list_shared_modules(ModelSettings(factory="model:build_model", device=device))
    assert "kinetic.backends.pytorch.model" in module_names
    command = [sys.executable, "-c", IMPORT_SCRIPT, device, *module_names]
    assert subprocess.check_output(command, env=os.environ | THREAD_LIMITS, text=True) == "1 []\n"
