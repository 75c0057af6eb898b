"""The process pool of `prepare` ends although its shutdown is interrupted."""

import subprocess
import sys

SCRIPT = """
import os, signal, sys, time
from kinetic.data.prepare.executor import open_executor

def interrupt_parent(index, clip):
    for _ in range(2):
        time.sleep(1)
        os.kill(os.getppid(), signal.SIGINT)
    time.sleep(2)

if __name__ == "__main__":
    try:
        with open_executor(2, 1, False, None) as executor:
            list(executor.map_clips("", interrupt_parent, [None]))
    except KeyboardInterrupt:
        sys.exit(130)
"""


def test_second_interrupt_does_not_hang(tmp_path):
    (tmp_path / "script.py").write_text(SCRIPT)
    assert subprocess.run([sys.executable, tmp_path / "script.py"], timeout=60).returncode == 130
