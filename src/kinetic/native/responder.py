"""The source of the compiled loop that answers a process's dialers while its event loop cannot run.

Only `compiler` imports it. Unlike a kernel, the function blocks, so it always releases the GIL.
"""

import socket
from typing import Annotated, Any

from numba import types
from numpy.typing import NDArray

Integers = Annotated[NDArray[Any], types.Array(types.int32, 1, "C")]
Bytes = Annotated[NDArray[Any], types.Array(types.uint8, 1, "C", readonly=True)]

_INT, _POINTER = types.int32, types.uintp
_poll = types.ExternalFunction("poll", _INT(_POINTER, types.uintp, _INT))
_accept = types.ExternalFunction("accept4", _INT(_INT, _POINTER, _POINTER, _INT))
_send = types.ExternalFunction("send", types.intp(_INT, _POINTER, types.uintp, _INT))
_close = types.ExternalFunction("close", _INT(_INT))
_ACCEPT_FLAGS, _SEND_FLAGS = int(socket.SOCK_CLOEXEC | socket.SOCK_NONBLOCK), int(socket.MSG_NOSIGNAL)
_STALL_GROWTH_FACTOR = 4


def answer_during_stalls(
    listener: int, reply: Bytes, tick_counter: Integers, stop_poll: Integers, period_ms: int, period_count_max: int
) -> None:
    """After each period in which `tick_counter[0]` did not change, send `reply` to each new connection and close it.

    A stall is answered for `period_count_max` periods, or for 4 times the longest stall that has ended if that is more.
    Returns when `stop_poll`, a `struct pollfd`, has an event.
    """
    tick_count, stalled_count = tick_counter[0], 0
    while _poll(stop_poll.ctypes.data, 1, period_ms) <= 0:
        if tick_counter[0] != tick_count:
            period_count_max = max(period_count_max, _STALL_GROWTH_FACTOR * stalled_count)
            tick_count, stalled_count = tick_counter[0], 0
            continue
        stalled_count += 1
        while stalled_count <= period_count_max:
            connection = _accept(listener, 0, 0, _ACCEPT_FLAGS)
            if connection < 0:
                break
            _send(connection, reply.ctypes.data, len(reply), _SEND_FLAGS)
            _close(connection)
