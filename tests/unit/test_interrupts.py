"""Bug 813: SIGTERM and SIGINT reach a command also from code that discards exceptions."""

import signal
import subprocess
import sys

import pytest

COMMAND = """
import time
from kinetic import cli

def run_command():
    try:
        import module
        module.run()
        time.sleep(30)
    except KeyboardInterrupt:
        print("interrupted")

cli.app = run_command
cli.main()
"""
MODULES = {
    "import": "try:\n    send_signal()\nexcept BaseException:\n    pass\nrun = int",
    "finalizer": "class run:\n    def __del__(self):\n        send_signal()",
    "blocked import": "send_signal()\nsend_signal()\nwhile True:\n    signal.pause()",
}


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
@pytest.mark.parametrize("name", MODULES)
def test_signal_interrupts_the_command(tmp_path, name, number):
    header = f"import signal\ndef send_signal():\n    signal.raise_signal({number})\n"
    (tmp_path / "module.py").write_text(header + MODULES[name])
    result = subprocess.run([sys.executable, "-c", COMMAND], cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert (result.returncode, result.stdout, result.stderr) == (0, "interrupted\n", "")
