"""Starts a cluster's job with etcd and TLS in new network namespaces, and drops packets between chosen hosts.

Each worker, each etcd member and the calling thread get a namespace of their own, whose packets pass through
`_relay_packets`. It needs root, `ip` and `etcd`, and changes no existing namespace.
"""

import argparse
import json
import multiprocessing
import os
import random
import select
import subprocess
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np

from benchmarks.slow_network import enter_new_host
from kinetic.network.credentials import create_credentials

STORE_HOSTS = (0, 1, 2)
CLIENT_HOST = 3
FIRST_WORKER_HOST = 4
_INTERFACE_OPTIONS = argparse.Namespace(mtu=9000, congestion_control="bbr")
_DESTINATION_OFFSET = 19  # of the last byte of an IPv4 packet's destination


class Network:
    """Hosts are indices. A worker's failure domain is the index of its host."""

    def __init__(self, worker_count: int) -> None:
        self.worker_hosts = range(FIRST_WORKER_HOST, FIRST_WORKER_HOST + worker_count)
        host_count = self.worker_hosts.stop
        # By sender and receiver, in memory that the relay process shares.
        self.loss_rates = np.frombuffer(multiprocessing.RawArray("d", host_count**2)).reshape(host_count, host_count)

    @contextmanager
    def drop_packets(self, pairs: Iterable[tuple[int, int]], loss_rate: float = 1.0) -> Iterator[None]:
        """Drop that fraction of the packets of each (sender, receiver) while the context is open."""
        previous_rates = self.loss_rates.copy()
        for pair in pairs:
            self.loss_rates[pair] = max(self.loss_rates[pair], loss_rate)
        try:
            yield
        finally:
            self.loss_rates[:] = previous_rates


@contextmanager
def launch_cluster(
    output_directory: Path, settings: Mapping[str, object], environment: Mapping[str, str] | None = None
) -> Iterator[Network]:
    """Run the job `output_directory/job.toml`. The calling thread stays in the client's namespace afterwards."""
    output_directory.mkdir(parents=True, exist_ok=True)
    create_credentials(output_directory / "credentials")
    endpoints = ",".join(f"{_get_address(host)}:2379" for host in STORE_HOSTS)
    settings = {**settings, "cluster.store": f"etcd://{endpoints}/job", "cluster.credentials": "credentials"}
    job_file = output_directory / "job.toml"
    job_file.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
    network = Network(settings["model.stages"] * settings["cluster.replicas"])
    commands = {host: _build_etcd_command(host, output_directory) for host in STORE_HOSTS}
    for host in network.worker_hosts:
        options = f"--data-dir={output_directory}/host-{host}", f"--failure-domain={host}"
        commands[host] = [sys.executable, "-m", "kinetic", "worker", str(job_file), *options]
    with ExitStack() as stack:
        descriptors = {}
        for host, command in commands.items():
            descriptors[host] = enter_new_host(host, _INTERFACE_OPTIONS)
            with (output_directory / f"host-{host}.log").open("xb") as log:
                process = subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, **(environment or {})})
            stack.callback(stack.enter_context(process).kill)
        descriptors[CLIENT_HOST] = enter_new_host(CLIENT_HOST, _INTERFACE_OPTIONS)
        relay = multiprocessing.get_context("fork").Process(target=_relay_packets, args=(descriptors, network))
        relay.start()
        stack.callback(relay.kill)
        yield network


def _get_address(host: int) -> str:
    return f"10.0.0.{host + 1}"


def _build_etcd_command(host: int, output_directory: Path) -> list[str]:
    url = f"http://{_get_address(host)}"
    return [
        *("etcd", f"--name={host}", f"--data-dir={output_directory}/host-{host}"),
        *(f"--{kind}-client-urls={url}:2379" for kind in ("listen", "advertise")),
        *(f"--{kind}-peer-urls={url}:2380" for kind in ("listen", "initial-advertise")),
        "--initial-cluster=" + ",".join(f"{other}=http://{_get_address(other)}:2380" for other in STORE_HOSTS),
    ]


def _relay_packets(descriptors: Mapping[int, int], network: Network) -> None:
    generator, senders = random.Random(0), {descriptor: host for host, descriptor in descriptors.items()}
    while True:
        for descriptor in select.select(list(senders), [], [])[0]:
            with suppress(BlockingIOError):
                while packet := os.read(descriptor, 1 << 16):
                    receiver = packet[_DESTINATION_OFFSET] - 1
                    if packet[0] >> 4 == 4 and generator.random() >= network.loss_rates[senders[descriptor], receiver]:
                        os.write(descriptors[receiver], packet)
