"""A thread that needs no interpreter lock, and tells dialers that this process is busy while its event loop stalls.

A user's pass may hold the lock for any time, so that no heartbeat is sent. The peers of a silent link therefore dial
the process, and this thread's answer keeps their links open. A stopped, dead or unreachable process gives no answer.

The thread cannot tell a long pass from a deadlock, so it stops answering after `_STALL_TICKS_MAX`. That limit grows
with each stall that ends, so passes of any length cost one reconnection at most.
"""

import math
import os
import select
import socket
import threading

import numpy as np

from kinetic import native

_PERIOD_TICKS = 1.25  # a period of a running event loop includes a tick
_STALL_TICKS_MAX = 320  # 40 failure timeouts


class StallResponder:
    def __init__(self, listener: socket.socket, reply: bytes, tick_seconds: float) -> None:
        self._tick_counter = np.zeros(1, np.int32)
        self._stop_descriptor = os.eventfd(0)
        arguments = (
            listener.fileno(),
            np.frombuffer(reply, np.uint8),
            self._tick_counter,
            np.array([self._stop_descriptor, select.POLLIN], np.int32),
            math.ceil(1000 * _PERIOD_TICKS * tick_seconds),
            round(_STALL_TICKS_MAX / _PERIOD_TICKS),
        )
        self._thread = threading.Thread(None, native.answer_during_stalls, "responder", arguments, daemon=True)
        self._thread.start()

    def count_tick(self) -> None:
        self._tick_counter += 1

    def close(self) -> None:
        os.eventfd_write(self._stop_descriptor, 1)
        self._thread.join()
        os.close(self._stop_descriptor)
