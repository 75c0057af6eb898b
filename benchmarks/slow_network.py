"""Train PyTorch stages over an emulated slow network without any fault, and time its steps and count its elections.

    python -m benchmarks.slow_network --parameters 21e6 --seconds 300

Each worker, and etcd with the observer, has a network namespace whose packets pass through `relay_packets`. It needs
root, `ip` and `etcd`, and changes no existing namespace. It prints one line of JSON.
"""

import argparse
import ctypes
import fcntl
import heapq
import itertools
import json
import math
import multiprocessing
import os
import random
import select
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, MutableSequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from benchmarks.multi_machine.timeline import open_run
from kinetic.api import audit_run
from kinetic.errors import StoreUnavailableError
from kinetic.job.run import Run
from kinetic.network.credentials import create_credentials
from kinetic.protocol.records import CommitRecord

_CLONE_NEWNET, _TUNSETIFF, _IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
_STEP_COUNT = 10_000  # more than a run can make
_SUBNET = "10.0.0."  # host i has the address i + 1
_DESTINATION_OFFSET = 19  # of the last byte of an IPv4 packet's destination


class Sample(NamedTuple):
    time: float
    records: list[CommitRecord]
    byte_counts: list[int]  # that each host has sent, and then that each has received


def enter_new_host(index: int, options: argparse.Namespace) -> int:
    """Move this thread to a new network namespace, and return the descriptor of its only interface."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", b"tun0", _IFF_TUN_NO_PI))
    commands = (
        "link set lo up",
        f"link set tun0 up mtu {options.mtu}",
        f"address add {_SUBNET}{index + 1}/32 dev tun0",
        f"route add {_SUBNET}0/24 dev tun0 congctl {options.congestion_control}",
    )
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    return descriptor


def relay_packets(descriptors: list[int], options: argparse.Namespace, byte_counts: MutableSequence[int]) -> None:
    """Pass each packet through its sender's queue, the delay and its receiver's queue. A full queue drops it."""
    generator, count = random.Random(0), len(descriptors)
    free_at = [0.0] * (2 * count)  # the sending queues, then the receiving ones
    events: list[tuple[float, bool, bytes]] = []  # the time, whether the packet has passed both queues, and the packet

    def enqueue_packet(queue: int, now: float, packet: bytes, delay_seconds: float) -> None:
        if free_at[queue] - now < options.queue_ms / 1000:
            free_at[queue] = max(free_at[queue], now) + 8e-6 * len(packet) / options.mbit
            byte_counts[queue] += len(packet)
            heapq.heappush(events, (free_at[queue] + delay_seconds, queue >= count, packet))

    while True:
        timeout = max(0.0, events[0][0] - time.monotonic()) if events else None
        for descriptor in select.select(descriptors, [], [], timeout)[0]:
            with suppress(BlockingIOError):
                while packet := os.read(descriptor, 1 << 16):
                    if packet[0] >> 4 == 4 and 100 * generator.random() >= options.loss_percent:
                        sender = descriptors.index(descriptor)
                        enqueue_packet(sender, time.monotonic(), packet, options.round_trip_ms / 2000)
        while events and events[0][0] <= time.monotonic():
            due_at, has_arrived, packet = heapq.heappop(events)
            receiver = packet[_DESTINATION_OFFSET] - 1
            if has_arrived:
                os.write(descriptors[receiver], packet)
            else:
                enqueue_packet(count + receiver, due_at, packet, 0.0)


def list_overrides(options: argparse.Namespace) -> list[str]:
    from benchmarks.wide_model import LAYER_COUNT  # `benchmarks.zones` needs no PyTorch

    return [
        "model.factory=benchmarks.wide_model:build_model",
        f"model.arguments.width={8 * int(math.sqrt(options.parameters / LAYER_COUNT) / 8)}",
        f"model.stages={options.stages}",
        f"cluster.replicas={options.replicas}",
        f"data.microbatch_frames={options.frames}",
        f"training.microbatches_per_step={options.replicas}",
        f"training.total_frames={_STEP_COUNT * options.replicas * options.frames}",
        "training.learning_rate=2e-4",
        *options.overrides,
    ]


def run_job(directory: Path, options: argparse.Namespace) -> tuple[list[Sample], bool]:
    """Return samples from when all workers have joined and stepped, and whether the audit has passed."""
    worker_count, job_file = options.stages * options.replicas, directory / "job.toml"
    store_address = f"{_SUBNET}{worker_count + 1}:2379"
    create_credentials(directory / "credentials")
    overrides = [f"cluster.store=etcd://{store_address}/job", "cluster.credentials=credentials"]
    settings = (override.split("=", 1) for override in overrides + list_overrides(options))
    job_file.write_text("".join(f"{key} = {value if value[0].isdigit() else repr(value)}\n" for key, value in settings))
    worker_command = [sys.executable, "-m", "kinetic", "worker", str(job_file)]
    commands = [
        [*worker_command, f"--data-dir={directory}/{index}", f"--stage={index // options.replicas}"]
        for index in range(worker_count)
    ]
    urls = [f"--{kind}-client-urls=http://{store_address}" for kind in ("listen", "advertise")]
    commands.append(["etcd", f"--data-dir={directory}/etcd", *urls])
    with ExitStack() as stack:
        descriptors = []
        for index, command in enumerate(commands):
            descriptors.append(enter_new_host(index, options))
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        byte_counts = multiprocessing.RawArray("q", 2 * len(descriptors))
        arguments = descriptors, options, byte_counts
        relay = multiprocessing.get_context("fork").Process(target=relay_packets, args=arguments)
        relay.start()
        stack.callback(relay.kill)
        run = stack.enter_context(open_run(job_file))
        commit_records: list[CommitRecord] = []
        while sum(len(item.replicas) for item in commit_records) < worker_count or commit_records[-1].step < 3:
            commit_records = read_commit_records_after(run, 0.1)
        samples, deadline = [], time.monotonic() + options.seconds
        while time.monotonic() < deadline:
            samples.append(Sample(time.monotonic(), read_commit_records_after(run, 0.05), list(byte_counts)))
        return samples, audit_run(job_file).is_verified


def summarize_stage(samples: list[Sample], stage: int, copy_bytes: float) -> dict[str, float]:
    """Return the step time, the save interval, and the traffic a step of the last leader in copies of the weights."""

    def list_changes(get_value: Callable[[CommitRecord], object]) -> list[Sample]:
        pairs = itertools.pairwise(samples)
        return [new for old, new in pairs if get_value(old.records[stage]) != get_value(new.records[stage])]

    steps, commits = list_changes(lambda item: item.step), list_changes(lambda item: item.commit and item.commit.id)
    if len(steps) < 2:
        return {}
    first, last = steps[0], steps[-1]
    step_count = last.records[stage].step - first.records[stage].step
    host = int(last.records[stage].leader.address.removeprefix(_SUBNET).partition(":")[0]) - 1
    sent_bytes, received_bytes = (
        last.byte_counts[index] - first.byte_counts[index] for index in (host, host + len(last.byte_counts) // 2)
    )
    return {
        "step_seconds": round((last.time - first.time) / step_count, 3),
        "save_seconds": round((commits[-1].time - commits[0].time) / (len(commits) - 1), 2) if commits[1:] else None,
        "sent_copies": round(sent_bytes / step_count / copy_bytes, 2),
        "received_copies": round(received_bytes / step_count / copy_bytes, 2),
    }


def read_commit_records_after(run: Run, seconds: float) -> list[CommitRecord]:
    time.sleep(seconds)
    while True:
        with suppress(StoreUnavailableError):
            return [commit_record for _, commit_record in sorted(run.read_commit_records().items())]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parameters", type=float, default=20e6, help="of each stage's hidden layers")
    parser.add_argument("--stages", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--frames", type=int, default=256, help="of each replica and step")
    parser.add_argument("--set", action="append", default=[], dest="overrides", metavar="TABLE.KEY=VALUE")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--mbit", type=float, default=100, help="of each host, each way")
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--loss-percent", type=float, default=1, help="each way")
    parser.add_argument("--queue-ms", type=float, default=200, help="the capacity of each queue")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--congestion-control", default="bbr", help="cubic fills the queues of a lossless network")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        samples, is_verified = run_job(Path(directory), options)
        log = "".join(path.read_text() for path in sorted(Path(directory).rglob("log.jsonl")))
    first_commit_records, commit_records = samples[0].records, samples[-1].records
    result = {
        "steps": [commit_record.step for commit_record in commit_records],
        "saved_steps": [
            commit_record.commit.state.step if commit_record.commit else None for commit_record in commit_records
        ],
        "elections": sum(commit_record.term for commit_record in commit_records)
        - sum(commit_record.term for commit_record in first_commit_records),
        "logged_link_timeouts": log.count("no answer for failure_timeout_seconds"),
        "store_errors": log.count("is unavailable"),
        "restarts": sum(report.restart_count for commit_record in commit_records for report in commit_record.replicas),
        "first_stage": summarize_stage(samples, 0, 2 * options.parameters),
        "training_loss": commit_records[-1].metrics.get("loss"),
        "is_audit_verified": is_verified,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
