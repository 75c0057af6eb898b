"""Draws a job and its faults from a seed, runs it to the end, and applies the final checks."""

import dataclasses
from collections import Counter
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from kinetic.protocol.plan import Plan
from tests.simulation.cluster import Cluster
from tests.simulation.faults import FAULT_NAMES, Faults
from tests.simulation.model import STASH_BYTES, Violation

# Once faults have ended, some stage must save new work within this many failure timeouts.
STALL_TIMEOUT_COUNT = 20
LEADER_FAULT_NAMES = ["cannot send", "cannot receive", "isolated", "cannot reach the store", "full disk"]

DEFAULT_PLAN = Plan(
    stage_count=3,
    replica_count=2,
    rule="synthetic",
    first_microbatch=0,
    microbatch_count=120,
    batch_microbatches=2,
    batches_per_step=2,
    max_staleness_steps=1000,
    max_unsaved_steps=1000,
    max_contribution_age_steps=8,
    buffer_bytes=1000 * STASH_BYTES,
    durable_copies=2,
    target_utilization=0.9,
    backlog_seconds=5.0,
    commit_seconds=0.25,
    failure_timeout_seconds=1.0,
)


@dataclass(frozen=True)
class Scenario:
    plan: Plan = DEFAULT_PLAN
    host_count: int = 1000
    pass_seconds: float = 0.02
    latency_seconds: float = 0.002
    fsync_seconds: float = 0.01
    clock_drift: float = 0.0


def create_cluster(seed=0, *, pass_seconds=0.02, **plan_changes):
    return Cluster(Scenario(replace(DEFAULT_PLAN, **plan_changes), pass_seconds=pass_seconds), Random(seed))


def draw_scenario(random, reduction="leader"):
    stage_count, replica_count = random.choice([1, 2, 2, 3, 3, 3, 4, 5]), random.choice([1, 1, 2, 2, 3, 4])
    if reduction != "leader":  # a group needs two followers, and a tree has two groups from four followers on
        stage_count, replica_count = min(stage_count, 3), random.choice([3, 3, 4, 5, 6])
    rule = random.choice(["synthetic"] * 4 + ["backprop", "delayed"])
    host_count = random.choice([stage_count * replica_count] * 2 + [random.randint(1, stage_count * replica_count)])
    batches_per_step, batch_microbatches = random.choice([1, 2, 3, 4, 8]), random.randint(1, 4)
    staleness_steps = random.choice([2, 3, 4, 8, 20, 1000, 1000])
    buffer_batches = random.choice([1, 2, 4, 12, 30, 1000, 1000])
    # A job with tight limits makes one round trip for every few batches, so it gets fewer batches.
    in_flight_count = min(staleness_steps * batches_per_step, buffer_batches * replica_count)
    batch_count = random.randint(1, min(100, 20 + 8 * in_flight_count)) * random.choice([1, 2, 3])
    first_microbatch = random.choice([0, 0, 7])
    plan = replace(
        DEFAULT_PLAN,
        stage_count=stage_count,
        replica_count=replica_count,
        rule=rule,
        first_microbatch=first_microbatch,
        microbatch_count=first_microbatch + batch_count * batch_microbatches - random.randrange(batch_microbatches),
        batch_microbatches=batch_microbatches,
        batches_per_step=batches_per_step,
        max_staleness_steps=staleness_steps,
        max_unsaved_steps=random.choice([1, 2, 5, 1000, 1000]),
        max_contribution_age_steps=random.choice([1, 4, 8, 8]),
        buffer_bytes=buffer_batches * STASH_BYTES,
        durable_copies=min(host_count, random.choice([1, 2, 3, 3])),
        commit_seconds=random.choice([0.1, 0.25, 0.25, 0.25]),
        reduction=reduction,
    )
    return Scenario(
        plan,
        host_count,
        pass_seconds=min(0.03, random.choice([0.002, 0.01, 0.02]) * replica_count),
        latency_seconds=random.choice([0.0002, 0.002, 0.02]),
        fsync_seconds=random.choice([0.002, 0.03]),
        clock_drift=random.choice([0, 0.01, 0.3]),
    )


def run_until(cluster, is_done, faults=None):
    """Run until `is_done()`, and raise if the job stalls although no fault is active."""
    timeout_seconds = STALL_TIMEOUT_COUNT * cluster.plan.failure_timeout_seconds
    started_at = cluster.scheduler.now
    while not is_done():
        cluster.scheduler.run_for(0.1)
        stalled_since = max(started_at, cluster.checkers.progressed_at, faults.ends_at if faults else 0)
        if cluster.scheduler.now - stalled_since > timeout_seconds:
            raise Violation("progress", f"nothing was saved for {timeout_seconds} s\n{describe_cluster(cluster)}")


def finish_job(cluster, faults=None):
    run_until(cluster, cluster.is_finished, faults)
    cluster.checkers.check_finished()
    try:
        run_until(cluster, lambda: not cluster.checkers.find_leak(), faults)
    except Violation as error:
        if error.checker != "progress":
            raise
        raise Violation("leak", f"{cluster.checkers.find_leak()}\n{describe_cluster(cluster)}") from None


def describe_cluster(cluster):
    lines = [f"at {cluster.scheduler.now:.1f} s, {cluster.scenario}"]
    for stage, head in sorted(cluster.heads.items()):
        history = cluster.checkers.histories[stage]
        lines.append(
            f"stage {stage}: term {head.term} at {head.leader.address}, step {head.step}, feedback_step"
            f" {head.feedback_step}, applied {len(history.applied)}, fed back {len(history.fed_back)},"
            f" pause {head.pause_reason}"
        )
        for process in cluster.get_processes(stage):
            report = process.node.replica.create_report()
            lines.append(
                f"  {process.address}: pause {report.pause}, stashes {process.model.usage.stash_count},"
                f" inbox {report.inbox_batches}, outbox {report.outbox_batches}"
            )
    return "\n".join(lines)


def run_with_faults(cluster, statistics):
    """Inject faults from a random subset of the fault types, and request checkpoints among them."""
    random, faults = cluster.random, Faults(cluster)
    names = random.sample(FAULT_NAMES, random.randint(1, len(FAULT_NAMES))) + ["crash"] * random.randint(0, 2)
    mean_gap_seconds, checkpoint_share = random.choice([0.2, 0.6, 1.5]), random.choice([0, 0.3, 0.6])
    cluster.scheduler.run_for(random.choice([0, 1, 1.5]))
    for _ in range(random.randint(1, 30)):
        if random.random() < checkpoint_share:
            cluster.request_checkpoint()
        cluster.scheduler.run_for(random.expovariate(1 / mean_gap_seconds))
        if cluster.is_finished():
            break
        faults.inject_random_fault(names)
    finish_job(cluster, faults)
    statistics.update(faults.counts)


def run_without_failures(cluster, *, has_slow_replica):
    if has_slow_replica:
        Faults(cluster).set_slowdown(cluster.random.choice(cluster.machines), 10)
    cluster.checkers.is_failure_free = True
    if cluster.random.random() < 0.5:
        cluster.scheduler.call_later(2 * cluster.random.random(), cluster.request_checkpoint)
    finish_job(cluster)
    cluster.checkers.check_repeated_work(max_term=2 if has_slow_replica else 1)


def run_with_cutoff(cluster, stage):
    """Cut off `stage` until the earlier stages have stopped, and check that they stopped at a limit."""
    scheduler, checkers = cluster.scheduler, cluster.checkers
    run_until(cluster, lambda: all(history.applied for history in checkers.histories))
    inside = {machine.address for machine in cluster.machines if machine.stage == stage}
    cluster.network.filters.append(
        lambda sender, receiver, _: [] if (sender in inside) != (receiver in inside) else None
    )
    cut_off_at = scheduler.now
    while scheduler.now - max(cut_off_at, checkers.progressed_at) < 4 * cluster.plan.failure_timeout_seconds:
        scheduler.run_for(0.5)
    checkers.pushback.check_upstream_at_limit(stage)
    cluster.network.filters.pop()
    finish_job(cluster)


def run_with_broken_leader(cluster, stage, fault_name):
    """Break the leader of `stage` until the job has finished, which the other replicas must achieve without it."""
    run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    machine, filters, outages = cluster.get_leader(stage), cluster.network.filters, cluster.store.outages
    cluster.print_trace("fault", f"{machine.address}: {fault_name}")
    if fault_name in ("cannot send", "isolated"):
        filters.append(lambda sender, receiver, _: [] if sender == machine.address else None)
    if fault_name in ("cannot receive", "isolated"):
        filters.append(lambda sender, receiver, _: [] if receiver == machine.address else None)
    if fault_name == "cannot reach the store":
        outages.append(lambda address: address == machine.address)
    machine.disk.is_full = fault_name == "full disk"
    run_until(cluster, cluster.is_finished)
    filters.clear()
    outages.clear()
    machine.disk.is_full = False
    finish_job(cluster)


def run_seed(seed, *, reduction="leader", is_tracing=False):
    """Raise `Violation` if the seed breaks a promise. Return counts of what the seed exercised."""
    random, statistics = Random(seed), Counter()
    scenario, draw = draw_scenario(random, reduction), random.random()
    plan = scenario.plan
    if draw < 0.08:
        cluster = Cluster(scenario, random, is_tracing=is_tracing)
        run_without_failures(cluster, has_slow_replica=draw < 0.04)
        statistics["runs without failures"] += 1
    elif draw < 0.16 and plan.rule == "synthetic" and plan.stage_count > 1:
        copy_count = min(plan.durable_copies, (plan.stage_count - 1) * plan.replica_count)
        scenario = dataclasses.replace(scenario, plan=replace(plan, durable_copies=copy_count), host_count=1000)
        cluster = Cluster(scenario, random, is_tracing=is_tracing)
        run_with_cutoff(cluster, random.randrange(1, plan.stage_count))
        statistics["runs with one long cutoff"] += 1
    elif 0.16 <= draw < 0.26 and plan.replica_count > 1 and plan.stage_count * plan.replica_count > 2:
        copy_count = min(max(2, plan.durable_copies), plan.stage_count * plan.replica_count - 1)
        scenario = dataclasses.replace(scenario, plan=replace(plan, durable_copies=copy_count), host_count=1000)
        cluster = Cluster(scenario, random, is_tracing=is_tracing)
        run_with_broken_leader(cluster, random.randrange(plan.stage_count), random.choice(LEADER_FAULT_NAMES))
        statistics["runs with a broken leader"] += 1
    else:
        cluster = Cluster(scenario, random, is_tracing=is_tracing)
        run_with_faults(cluster, statistics)
    while True:
        statistics["checkpoints"] += len(cluster.checkpoints)
        statistics["failovers"] += sum(head.term - 1 for head in cluster.heads.values())
        statistics["simulated seconds"] += round(cluster.scheduler.now)
        statistics["sums"] += cluster.network.sum_count
        if not cluster.checkpoints or random.random() < 0.3:
            return statistics
        statistics["restores"] += 1
        replica_count = random.randint(1, 4)
        copy_count = min(plan.durable_copies, plan.stage_count * replica_count, scenario.host_count)
        scenario = dataclasses.replace(
            scenario, plan=replace(plan, replica_count=replica_count, durable_copies=copy_count)
        )
        cluster = Cluster(scenario, random, random.choice(cluster.checkpoints), is_tracing=is_tracing)
        run_with_faults(cluster, statistics)
