"""Measure the throughput of loopback links between two processes: python -m benchmarks.link_throughput

The sender keeps two messages of a large stage's size in flight on each link. It prints the median and the range of the
rounds in GB/s, and each end's processor seconds for one GB.
"""

import argparse
import asyncio
import multiprocessing
import statistics
import tempfile
import time
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import psutil
import uvloop

from kinetic.network.credentials import create_credentials, load_tls_contexts
from kinetic.network.network import LinkHandler, Network
from kinetic.protocol.context import ignore_event
from kinetic.protocol.host import Link
from kinetic.protocol.messages import Backward, Message

MESSAGE_COUNT, ROUND_COUNT = 24, 5


def create_network(credentials: Path | None, on_link: LinkHandler) -> Network:
    tls = credentials and load_tls_contexts(credentials)
    options = {"message_type": Message, "run_id": "", "secret": None, "tls": tls, "failure_timeout_seconds": 60}
    network = Network(**options, on_link=on_link, on_event=lambda: network.flush(), on_error=print)
    return network


def run_receiver(credentials: Path | None, pipe: Connection) -> None:
    def acknowledge_message(link: Link, _: Message) -> None:
        link.on_message = partial(acknowledge_message, link)
        link.send(Backward(0, b"", None))

    async def serve_links() -> None:
        pipe.send(await create_network(credentials, acknowledge_message).listen("127.0.0.1", 0, "127.0.0.1"))
        await asyncio.Event().wait()

    uvloop.run(serve_links())


async def measure_rates(credentials: Path | None, address: str, link_count: int, payload_bytes: int) -> list[float]:
    network, message = create_network(credentials, ignore_event), Backward(0, b"\1" * payload_bytes, None)
    links = [network.open_link(address) for _ in range(link_count)]

    async def send_messages(link: Link) -> None:
        credits = asyncio.Semaphore(2)
        link.on_message = lambda _: credits.release()
        for _ in range(MESSAGE_COUNT // link_count):
            await credits.acquire()
            link.send(message)
            network.flush()
        for _ in range(2):
            await credits.acquire()

    rates = []
    for _ in range(ROUND_COUNT):
        start = time.perf_counter()
        await asyncio.gather(*map(send_messages, links))
        rates.append(MESSAGE_COUNT * payload_bytes / (time.perf_counter() - start) / 1e9)
    await network.close()
    return rates


def measure_links(credentials: Path | None, link_count: int, payload_bytes: int) -> str:
    pipe, receiver_pipe = multiprocessing.Pipe()
    receiver = multiprocessing.get_context("spawn").Process(target=run_receiver, args=(credentials, receiver_pipe))
    receiver.start()
    try:
        address, processes = pipe.recv(), (psutil.Process(), psutil.Process(receiver.pid))
        starts = [sum(process.cpu_times()[:2]) for process in processes]
        rates = uvloop.run(measure_rates(credentials, address, link_count, payload_bytes))
        gigabytes = ROUND_COUNT * MESSAGE_COUNT * payload_bytes / 1e9
        costs = [(sum(item.cpu_times()[:2]) - start) / gigabytes for item, start in zip(processes, starts, strict=True)]
    finally:
        receiver.terminate()
    return (
        f"{statistics.median(rates):.2f} GB/s ({min(rates):.2f} to {max(rates):.2f}); "
        f"s/GB: sender {costs[0]:.2f}, receiver {costs[1]:.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--links", type=int, default=1, choices=(1, 2, 3, 4))
    parser.add_argument("--payload-bytes", type=int, default=44_000_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        create_credentials(Path(directory))
        for name, credentials in (("plain", None), ("tls", Path(directory))):
            print(f"{name}: {measure_links(credentials, arguments.links, arguments.payload_bytes)}")


if __name__ == "__main__":
    main()
