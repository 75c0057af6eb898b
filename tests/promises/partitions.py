"""Inject network faults into a cluster's job with etcd and TLS, observe it, and print the measurements.

    python -m tests.promises.partitions SCENARIO --output DIR

cutoff, cutoff_buffer, cutoff_staleness  drop all packets of a stage, with large limits, a small buffer or a small K
deaths                                   each kind of partition alone, with the longest gap in saved steps during it
random                                   overlapping partitions, packet loss, kills and emptied disks, with checkpoints

It needs root, `ip` and `etcd`; see `tests.promises.network`.
"""

import itertools
import json
import os
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from kinetic.errors import StoreUnavailableError
from kinetic.job.run import Run
from kinetic.protocol.records import CommitRecord
from tests.promises import scenarios
from tests.promises.jobs import interrupt_workers
from tests.promises.network import STORE_HOSTS, Network, launch_cluster
from tests.promises.observe import DEFAULT_PERIODS_S, Observer
from tests.promises.scenarios import FAULTY_STAGE, WARM_UP_S, is_whole, list_saved_steps, wait_until

SCENARIO_NAMES = ("cutoff", "cutoff_buffer", "cutoff_staleness", "deaths", "random")
FAULT_S_MAX = 10.0  # longer than the 4 failure timeouts after which a leader without the store is replaced
LOSS_RATES = {"2% packet loss": 0.02, "20% packet loss at the leader": 0.2}
PROCESS_ACTIONS = (None, None, None, "kill", "kill", "empty")

Pairs = set[tuple[int, int]]
T = TypeVar("T")


def list_pairs(first_hosts: Iterable[int], second_hosts: Iterable[int]) -> Pairs:
    """Return the (sender, receiver) pairs of both directions."""
    return {pair for hosts in itertools.product(first_hosts, second_hosts) for pair in (hosts, hosts[::-1])}


def list_faults(
    network: Network, commit_records: dict[int, CommitRecord], stage: int, generator: random.Random
) -> dict[str, Callable[[], AbstractContextManager[None]]]:
    """Return, by name, a function for each kind of network fault at `stage`. Its context injects the fault."""
    hosts = {*STORE_HOSTS, *network.worker_hosts}
    leader = {int(commit_records[stage].leader.host)}
    replicas, neighbours = (
        {int(member.host) for member in commit_records[index].get_members()} for index in (stage, abs(stage - 1))
    )
    follower = set(sorted(replicas - leader)[:1])
    side = set(generator.sample(sorted(hosts), len(hosts) // 2))
    pairs = {
        "isolated follower": list_pairs(follower, hosts),
        "isolated leader": list_pairs(leader, hosts),
        "isolated stage": list_pairs(replicas, hosts - replicas),
        "leader cannot send": set(itertools.product(leader, hosts)),
        "leader cannot receive": set(itertools.product(hosts, leader)),
        "leader without the store": list_pairs(leader, STORE_HOSTS),
        "leader without the store's replies": set(itertools.product(STORE_HOSTS, leader)),
        "leader without its followers": list_pairs(leader, replicas),
        "leader with only the store": list_pairs(leader, network.worker_hosts),
        "leader without a neighbouring stage": list_pairs(leader, neighbours),
        "stage without a neighbouring stage": list_pairs(replicas, neighbours),
        "isolated store member": list_pairs([generator.choice(STORE_HOSTS)], hosts),
        "store without quorum": list_pairs(STORE_HOSTS, STORE_HOSTS),
        "two random sides": list_pairs(side, hosts - side),
        "random one-way pairs": {pair for pair in itertools.permutations(sorted(hosts), 2) if generator.random() < 0.1},
        "2% packet loss": list_pairs(hosts, hosts),
        "20% packet loss at the leader": list_pairs(leader, hosts),
    }
    return {name: partial(network.drop_packets, items, LOSS_RATES.get(name, 1.0)) for name, items in pairs.items()}


def retry_store_request(request: Callable[[], T]) -> T:
    deadline = time.monotonic() + scenarios.RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(StoreUnavailableError):
            return request()
        time.sleep(0.1)
    return request()


def wait_for_recovery(run: Run) -> float:
    """Wait until every stage has all its replicas. Return the seconds until every stage had saved another step."""
    started_at, read_steps = time.monotonic(), partial(retry_store_request, partial(list_saved_steps, run))
    old_steps = read_steps()
    wait_until(lambda: all(new > old for old, new in zip(old_steps, read_steps(), strict=True)))
    recovery_s = round(time.monotonic() - started_at, 1)
    wait_until(lambda: retry_store_request(partial(is_whole, run)))
    return recovery_s


def inject_network_fault(
    run: Run, network: Network, generator: random.Random, actions: Iterable[str | None]
) -> list[str]:
    """Inject two network faults that overlap, and meanwhile one of `actions` on a worker. Return their names."""
    commit_records, workers = map(retry_store_request, (run.read_commit_records, run.read_workers))
    stages = [generator.randrange(run.plan.stage_count) for _ in range(2)]
    (first_name, start_first), (second_name, start_second) = (
        generator.choice(list(list_faults(network, commit_records, stage, generator).items())) for stage in stages
    )
    action = generator.choice(list(actions))
    worker_id = generator.choice(sorted(member.worker_id for member in commit_records[stages[0]].get_members()))
    with start_first():
        time.sleep(generator.uniform(0, FAULT_S_MAX / 2))
        with start_second():
            if action == "kill":
                interrupt_workers(os.getpid(), [workers[worker_id].pid], None)
            elif action == "empty":
                scenarios.destroy_workers([workers[worker_id]])
            time.sleep(generator.uniform(0, FAULT_S_MAX / 2))
    if action == "empty":
        wait_until(lambda: retry_store_request(partial(scenarios.has_replaced_workers, run, {worker_id})))
    return [first_name, second_name, *filter(None, [action])]


def print_fault(started_at: float, names: list[str]) -> None:
    """The times are Unix times, as in the observer's record and the workers' logs."""
    print(f"from {started_at:.1f} to {time.time():.1f}: {', '.join(names)}", flush=True)


def inject_random_faults(run: Run, network: Network, duration_s: float) -> dict[str, Any]:
    generator, deadline = random.Random(run.config.training.seed), time.monotonic() + duration_s
    fault_counts: Counter[str] = Counter()
    recoveries_s = []
    while time.monotonic() < deadline:
        started_at, names = time.time(), inject_network_fault(run, network, generator, PROCESS_ACTIONS)
        print_fault(started_at, names)
        fault_counts.update(names)
        recoveries_s.append(wait_for_recovery(run))
    return {"fault_counts": fault_counts, "recoveries_s": recoveries_s}


def inject_each_fault(run: Run, network: Network) -> dict[str, Any]:
    generator, result = random.Random(run.config.training.seed), {}
    for name in list_faults(network, run.read_commit_records(), FAULTY_STAGE, generator):
        started_at, gap_s = time.time(), None  # it stays None if the client cannot read the store either
        inject_fault = list_faults(network, retry_store_request(run.read_commit_records), FAULTY_STAGE, generator)[name]
        with inject_fault(), suppress(StoreUnavailableError):
            gap_s = scenarios.measure_longest_gap(run, 1.5 * FAULT_S_MAX)
        print_fault(started_at, [name])
        result[name] = {"gap_s": gap_s, "recovery_s": wait_for_recovery(run)}
        retry_store_request(partial(scenarios.wait_for_drain, run))
    return result


def parse_override(text: str) -> tuple[str, object]:
    name, _, value = text.partition("=")
    with suppress(json.JSONDecodeError):
        return name, json.loads(value)
    return name, value


def run_scenario(name: str, output_directory: Path, duration_s: float, overrides: list[str]) -> dict[str, Any]:
    settings = scenarios.BASE_SETTINGS | scenarios.SCENARIO_SETTINGS[name] | dict(map(parse_override, overrides))
    command_period_s = 2.0 if name == "random" else 0.0
    periods_s = DEFAULT_PERIODS_S | dict.fromkeys(("checkpoints", "status", "blocks"), command_period_s)
    with launch_cluster(output_directory, settings) as network:
        with Observer(output_directory / "job.toml", output_directory / "record", periods_s) as observer:
            run = observer.run
            wait_until(lambda: retry_store_request(partial(is_whole, run)))
            result: dict[str, Any] = {"step_rates_before": scenarios.measure_step_rates(run, WARM_UP_S)}
            if name == "random":
                result |= inject_random_faults(run, network, duration_s)
            elif name == "deaths":
                result |= inject_each_fault(run, network)
            else:
                faults = list_faults(network, run.read_commit_records(), FAULTY_STAGE, random.Random(0))
                result |= scenarios.cut_off_stage(run, duration_s, faults["isolated stage"]())
            result["step_rates_after"] = scenarios.measure_step_rates(run, WARM_UP_S)
        return result | scenarios.audit_job(run.location)


if __name__ == "__main__":
    scenarios.run_command_line(__doc__, SCENARIO_NAMES, run_scenario)
