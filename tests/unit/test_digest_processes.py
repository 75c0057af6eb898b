"""The processes that read an epoch end with the command that started them."""

import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

SCRIPT = """
import os, signal, sys, time
from kinetic.job import digest_pool

def read_block(dataset, ids):
    if ids[0]:
        os.write(1, b"reading\\n")
        time.sleep(60)

digest_pool._SERIAL_SECONDS_MAX, digest_pool.count_cores = 0, lambda: 2
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
digest_pool.map_blocks(list, read_block, None, [[0], [1], [2]])
"""


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_signal_ends_the_reading_processes(signal_number):
    process = subprocess.Popen([sys.executable, "-c", SCRIPT], stdout=subprocess.PIPE, text=True, process_group=0)
    try:
        assert [process.stdout.readline() for _ in range(2)] == ["reading\n"] * 2
        process.send_signal(signal_number)
        process.communicate(timeout=30)  # The pipe closes once every process that inherited it has exited.
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
