"""Measure the processor time to send and receive one message, with and without TLS: python -m benchmarks.link_cost

Both ends are in this process. Before each message it overwrites the processor's caches, as a pass does. It prints
microseconds by payload size, each the median of up to `--count` messages.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from kinetic.protocol.context import ignore_event
from kinetic.protocol.host import Link
from kinetic.protocol.messages import Backward, Message
from kinetic.runtime.network.credentials import TlsContexts, create_credentials, load_tls_contexts
from kinetic.runtime.network.network import Network

PAYLOAD_BYTES = (30, 53_000, 131_072, 42_000_000)
CACHE_BYTES = 2 << 20
TOTAL_BYTES_MAX = 500_000_000  # for each size


async def measure_messages(tls: TlsContexts | None, count: int) -> dict[int, int]:
    loop, cache = asyncio.get_running_loop(), np.zeros(CACHE_BYTES // 4, np.float32)

    def accept_link(link: Link, message: Message) -> None:
        link.on_message = lambda _: received_at.set_result(time.thread_time())
        link.on_message(message)

    options = {"message_type": Message, "run_id": "", "secret": None, "tls": tls, "failure_timeout_seconds": 60}
    sender, receiver = (
        Network(**options, on_link=accept_link, on_event=ignore_event, on_error=print) for _ in range(2)
    )
    link, results = sender.open_link(await receiver.listen("127.0.0.1", 0, "127.0.0.1")), {}
    for byte_count in PAYLOAD_BYTES:
        message, durations = Backward(0, b"\1" * byte_count, None), []
        for _ in range(min(count, TOTAL_BYTES_MAX // byte_count)):
            cache += 1
            received_at, sent_at = loop.create_future(), time.thread_time()
            link.send(message)
            sender.flush()
            durations.append(await received_at - sent_at)
        results[byte_count] = round(1e6 * statistics.median(durations))
    await asyncio.gather(sender.close(), receiver.close())
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--count", type=int, default=300)
    count = parser.parse_args().count
    with tempfile.TemporaryDirectory() as directory:
        create_credentials(Path(directory))
        contexts = {"plain": None, "tls": load_tls_contexts(Path(directory))}
    print(json.dumps({name: uvloop.run(measure_messages(tls, count)) for name, tls in contexts.items()}))


if __name__ == "__main__":
    main()
