"""Measure the goodput of a job whose workers are in two zones, for each way to place them.

    python -m benchmarks.zones near undeclared manual declared staggered durable

Each zone is a network namespace, and the packets between them pass through `slow_network.relay_packets`. etcd is in the
first zone. It needs root, `ip` and `etcd`, and changes no existing namespace. It prints one line of JSON for each mode.
"""

import argparse
import json
import multiprocessing
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.multi_machine.timeline import open_run
from benchmarks.slow_network import enter_new_host, read_commit_records_after, relay_packets
from kinetic import api
from kinetic.job.run import Run

_MODES = {
    "near": "the zones have no distance, and no worker declares one",
    "undeclared": "no worker declares its zone",
    "manual": "each worker has --stage, and the first zone has the first half of the stages",
    "declared": "each worker has --zone",
    "staggered": "the same, and the second zone starts once the first is training",
    "durable": "each worker has --zone, and cluster.durable_zones is 2",
}
_ZONES = "ab"


def start_workers(stack: ExitStack, directory: Path, zone: int, mode: str, options: argparse.Namespace) -> None:
    """Each waits for its zone's start file, so that both zones can start at the same moment."""
    worker_count = options.stages * options.replicas // 2
    for index in range(zone * worker_count, (zone + 1) * worker_count):
        command = [sys.executable, "-m", "kinetic", "worker", str(directory / "job.toml")]
        command += [f"--data-dir={directory}/{index}", f"--failure-domain=machine{index}"]
        command += [f"--stage={index // options.replicas}"] * (mode == "manual")
        command += [f"--zone={_ZONES[zone]}"] * (mode in ("declared", "staggered", "durable"))
        script = f'until [ -e "{directory}/start{zone}" ]; do sleep 0.02; done; exec "$@"'
        process = subprocess.Popen(["sh", "-c", script, "sh", *command], stderr=subprocess.DEVNULL)
        stack.callback(stack.enter_context(process).kill)


def list_stage_zones(run: Run, options: argparse.Namespace) -> list[str]:
    """Return the zone of each replica, by stage."""
    first_count = options.stages * options.replicas // 2
    return [
        "".join(sorted(_ZONES[int(item.host.split()[0].removeprefix("machine")) >= first_count] for item in members))
        for record in read_commit_records_after(run, 0)
        if (members := [item for item in record.get_members() if not item.is_standby])
    ]


def count_saved_microbatches(run: Run) -> int:
    records = read_commit_records_after(run, 0)
    counts = [record.count_saved_batches() for record in records] + [0] * (len(records) < run.plan.stage_count)
    return min(counts) * run.plan.batch_microbatches


def run_job(mode: str, options: argparse.Namespace) -> dict[str, object]:
    network = argparse.Namespace(mtu=60000, congestion_control="cubic", mbit=10_000, queue_ms=200, loss_percent=0)
    network.round_trip_ms = 0 if mode == "near" else options.round_trip_ms
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory, descriptors = Path(name), []
        api.create_credentials(directory / "credentials")
        (job_file := directory / "job.toml").write_text(
            f"model.stages = {options.stages}\ndata.microbatch_frames = 256\ntraining.total_frames = 2_000_000_000\n"
            f"training.microbatches_per_step = {options.microbatches}\ncluster.replicas = {options.replicas}\n"
            f'cluster.store = "etcd://10.0.0.1:2379/job"\ncluster.credentials = "credentials"\n'
            + "cluster.durable_zones = 2\n"
            * (mode == "durable")
        )
        for zone in (1, 0):
            descriptors.insert(0, enter_new_host(zone, network))
            if mode != "near" or not zone:
                for started_zone in (0, 1) if mode == "near" else [zone]:
                    start_workers(stack, directory, started_zone, mode, options)
        urls = [f"--{kind}-client-urls=http://10.0.0.1:2379" for kind in ("listen", "advertise")]
        etcd = subprocess.Popen(["etcd", f"--data-dir={directory}/etcd", *urls], stderr=subprocess.DEVNULL)
        stack.callback(stack.enter_context(etcd).kill)
        (
            relay := multiprocessing.get_context("fork").Process(
                target=relay_packets, args=(descriptors, network, [0] * 4)
            )
        ).start()
        stack.callback(relay.kill)
        for zone in (0,) if mode == "staggered" else (0, 1):
            (directory / f"start{zone}").touch()
        started_at, run = time.monotonic(), stack.enter_context(open_run(job_file))
        while not count_saved_microbatches(run):
            time.sleep(0.2)
        if mode == "staggered":
            (directory / "start1").touch()
            started_at = time.monotonic()
        zones, changed_at = list[str](), started_at
        while time.monotonic() - changed_at < options.settle_seconds or not zones:
            time.sleep(0.5)
            if (current := list_stage_zones(run, options)) != zones:
                zones, changed_at = current, time.monotonic()
        first_count, first_time = count_saved_microbatches(run), time.monotonic()
        time.sleep(options.seconds)
        goodput = (count_saved_microbatches(run) - first_count) / (time.monotonic() - first_time)
        return {
            "mode": mode,
            "goodput": round(goodput),
            "zones": " ".join(list_stage_zones(run, options)),
            "placed_seconds": round(changed_at - started_at),
            "training_loss": round(read_commit_records_after(run, 0)[-1].metrics["loss"], 3),
            "audit_violations": len(api.audit_run(job_file).violations),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("modes", nargs="+", choices=_MODES, help="; ".join(map(": ".join, _MODES.items())))
    parser.add_argument("--stages", type=int, default=6)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--microbatches", type=int, default=32, help="of a step")
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--settle-seconds", type=float, default=20, help="without a move, before the measurement")
    parser.add_argument("--seconds", type=float, default=15)
    options = parser.parse_args()
    for mode in options.modes:
        print(json.dumps(run_job(mode, options)), flush=True)


if __name__ == "__main__":
    main()
