"""The kinds of run that a seed can draw. Each takes its job to the end and applies the final checks."""

import gc
from collections import Counter
from functools import partial
from random import Random

from kinetic.monitor.audit.auditor import audit_records
from kinetic.monitor.audit.footprint import Footprint
from kinetic.protocol.replica.buffer import count_attempt_bytes
from tests.monitor_support import encode_segment
from tests.simulation.checkers import has_overlap
from tests.simulation.cluster import Cluster
from tests.simulation.departures import remove_random_groups
from tests.simulation.faults import FAULT_NAMES, LONG_FAULT_NAMES, Faults
from tests.simulation.handovers import draw_fault_names, inject_faults_among_handovers
from tests.simulation.legacy import install_legacy_commit_records
from tests.simulation.model import SAVED_CONTEXT_BYTES, Blob, Violation
from tests.simulation.pools import change_pool_randomly
from tests.simulation.progress import await_recovery, describe_cluster, run_until
from tests.simulation.recovery import Operator
from tests.simulation.scenario import UNLIMITED_BYTES, change_scenario, draw_scenario
from tests.simulation.store_faults import STORE_FAULT_NAMES, StoreFaults

_TIME_BIN_RATIO = 2 ** (1 / 8)  # by which `SpeedMeter` may round a ratio of two durations

_POOL_RUN_SECONDS, _POOL_RUN_STEPS_MAX = 40, 80
_SLOT_AND_DISK_FAULT_NAMES = (
    *("move", "join", "replacement", "machine_loss", "departure", "empty_disk", "stale_disk", "corrupt_file"),
    "batch_loss",
)
REPLICA_FAULT_NAMES = [
    "cannot send",
    "cannot receive",
    "isolated",
    "cannot reach the store",
    "full disk",
    "cannot reach the next stage",
    "cannot hear the next stage",
    "cannot reach the previous stage",
    "cannot reach its own stage",
    "cannot reach its own stage or the previous stage",
    "hung pass",
]


def start_training(cluster):
    run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    return cluster


def finish_job(cluster, faults=None):
    if faults:
        Operator(cluster, faults)
        run_until(cluster, lambda: cluster.is_finished() or cluster.scheduler.now > faults.ends_at, faults)
        await_checkpoint(cluster, faults)
    run_until(cluster, cluster.is_finished, faults)
    run_until(cluster, lambda: all(history.newest for history in cluster.checkers.histories), faults)
    cluster.checkers.check_finished()
    try:
        run_until(cluster, lambda: not cluster.checkers.find_leak(), faults)
    except Violation as error:
        if error.checker != "progress":
            raise
        raise Violation("leak", f"{cluster.checkers.find_leak()}\n{describe_cluster(cluster)}") from None


def await_checkpoint(cluster, faults=None):
    """A request is served, unless the job ends first. Then its final versions serve it."""
    run_until(cluster, lambda: cluster.served_request == cluster.checkpoint_request or cluster.is_finished(), faults)


def run_with_faults(cluster):
    """Inject faults from a random subset of the fault types, and request checkpoints among them."""
    random, faults = cluster.random, StoreFaults(cluster)
    names = random.sample(FAULT_NAMES, random.randint(1, len(FAULT_NAMES))) + ["crash"] * random.randint(0, 2)
    names += ["slow_stage"] * random.randint(0, 2) * cluster.plan.has_standbys
    if random.random() < 0.5:
        names += random.choices(STORE_FAULT_NAMES, k=1 + len(names) // random.choice([2, 5]))
    scale = max(1.0, cluster.scenario.estimate_step_seconds())
    mean_gap_seconds, checkpoint_share = scale * random.choice([0.2, 0.6, 1.5]), random.choice([0, 0.3, 0.6])
    cluster.scheduler.run_for(random.choice([0, 1, 1.5]))
    for index in range(random.randint(1, 30)):
        if random.random() < checkpoint_share and (random.random() < 0.3 or not is_exporting(cluster)):
            cluster.request_checkpoint()
        elif cluster.checkpoint_request:  # The checkers allow for cuts only after a request.
            cluster.set_sample_id(index % 4)
        cluster.scheduler.run_for(random.expovariate(1 / mean_gap_seconds))
        if cluster.is_finished():
            break
        faults.inject_random_fault(names)
    finish_job(cluster, faults)
    # Each fault can cost one more pass of every batch that is under way.
    max_ratio = get_max_forward_ratio(cluster) + faults.count_disruptions()
    cluster.checkers.check_repeated_work(max_ratio, faults.interrupted_count)
    cluster.statistics.update(faults.counts)


def run_with_long_faults(cluster):
    """Inject one long fault at a time, and require a recovery after each."""
    random, faults = cluster.random, Faults(start_training(cluster))
    while not cluster.is_finished() and faults.counts.total() < 3:
        faults.inject_random_fault(LONG_FAULT_NAMES, random.choice([10, 40]) * cluster.plan.failure_timeout_seconds)
        await_recovery(cluster, faults)
    finish_job(cluster, faults)
    cluster.statistics.update(faults.counts)


def run_with_moving_lag(cluster):
    """Slow one stage after another, so that standbys start and stop. In most runs, faults interrupt that."""
    random, faults = cluster.random, Faults(start_training(cluster))
    names = random.sample(FAULT_NAMES, random.choice([0, 1, 3, 10]))
    scale = max(1.0, 10 * cluster.scenario.estimate_step_seconds())
    cluster.scheduler.run_for(scale * random.random())
    while not cluster.is_finished() and faults.counts.total() < 12:
        seconds = scale * random.choice([0.5, 2, 5])
        faults.inject_random_fault(["slow_stage"], seconds)
        if random.random() < 0.2:
            cluster.request_checkpoint()
        cluster.scheduler.run_for(seconds * random.random())
        if names:
            faults.inject_random_fault([*names, "crash"])
        cluster.scheduler.run_for(seconds * random.random())
    finish_job(cluster, faults)
    max_ratio = get_max_forward_ratio(cluster) + faults.count_disruptions()
    cluster.checkers.check_repeated_work(max_ratio, faults.interrupted_count)
    cluster.statistics.update(faults.counts)


def run_with_handovers(cluster):
    """Hand each stage over every few steps or as soon as possible. In most runs, faults interrupt that."""
    random, step_seconds = start_training(cluster).random, cluster.scenario.estimate_step_seconds()
    names, scale = draw_fault_names(random), max(1.0, 5 * step_seconds)
    gaps = scale * random.choice([0.3, 1.5]), step_seconds * random.choice([0.5, 3, 10])
    finish_job(cluster, faults := inject_faults_among_handovers(cluster, 10 * scale, names, *gaps))
    max_ratio = get_max_forward_ratio(cluster) + faults.count_disruptions()
    if cluster.plan.rule == "backprop" and cluster.plan.buffer_bytes < UNLIMITED_BYTES:
        max_ratio += cluster.plan.stage_count  # A successor may lack the history, once for each stage and common cut.
    cluster.checkers.check_repeated_work(max_ratio, faults.interrupted_count + cluster.reroutable_count)
    cluster.statistics.update(faults.counts)


def run_with_pool_changes(cluster):
    """The real slot policy and balancer move the machines, so the faults are those that leave the slots to them."""
    random, faults = cluster.random, Faults(start_training(cluster))
    names = [name for name in FAULT_NAMES if name not in _SLOT_AND_DISK_FAULT_NAMES]
    Operator(cluster, faults)  # A roster of which fewer than a quorum stay admits no new disk.
    change_pool_randomly(cluster, faults, random.sample(names, random.choice([0, 1, 3, 8])))
    finish_job(cluster, faults)
    cluster.statistics.update(faults.counts)


def is_exporting(cluster):
    return cluster.served_request < cluster.checkpoint_request


def get_max_forward_ratio(cluster):
    """Return the forward passes that a stage may make for each batch in a run without failures."""
    plan = cluster.plan
    if len(cluster.disks) == plan.stage_count:
        # A full buffer gives up batches for a restore's replays, and for a batch that is larger than all before it.
        return (
            2
            if (cluster.checkpoint or cluster.scenario.has_uneven_batches) and plan.buffer_bytes < UNLIMITED_BYTES
            else 1
        )
    # Batches that overtake each other can be evicted from a full buffer, and a straggler's term can exceed K.
    is_tight = plan.buffer_bytes < UNLIMITED_BYTES or (plan.rule == "synthetic" and plan.max_staleness_steps < 1000)
    return 2 if is_tight else 1


def list_bottlenecks(cluster):
    """The first of two stages makes two passes for each of the last one's. Clock rates can make that 2.5 to 1."""
    if cluster.plan.stage_count != 2:
        return []
    first_rates, last_rates = ([machine.clock_rate for machine in cluster.get_machines(stage)] for stage in (0, 1))
    return [0] if 2 * max(first_rates) / min(last_rates) * _TIME_BIN_RATIO > 2.5 else []


def run_without_failures(cluster, *, has_slow_replica=False):
    """No election, no missed cut and no repeated work, whatever the durations, sizes and bandwidth."""
    random, plan, alignment = cluster.random, cluster.plan, cluster.checkers.alignment
    slow_machine = random.choice(cluster.machines)
    if has_slow_replica:
        slow_machine.slowdown, slow_machine.is_contended = 10, random.random() < 0.5
    alignment.is_failure_free = True
    alignment.is_exact = plan.quorum == plan.batches_per_step and not (slow_machine.is_contended or has_overlap(plan))
    alignment.is_exact &= get_max_forward_ratio(cluster) == 1
    if plan.rule == "delayed":  # sums of later steps join the open one if they overtake it, or while it is paused
        alignment.is_exact &= plan.replica_count == 1 and plan.max_unsaved_steps >= 1000
    may_lag = slow_machine.is_contended or (has_slow_replica and plan.has_standbys)  # during a handover
    if not may_lag:
        cluster.checkers.window.end_lag()
    if random.random() < 0.5:
        cluster.scheduler.run_for(2 * random.random())
        cluster.request_checkpoint()
        await_checkpoint(cluster)
    finish_job(cluster)
    if not has_slow_replica and (stages := sorted(cluster.standby_pass_counts.keys() - list_bottlenecks(cluster))):
        raise Violation("election", f"stages {stages} used standbys without a slow replica")
    # Without contention, only a comparison with the stage's other replicas shows a replica that is always slow.
    is_detectable = has_slow_replica and (slow_machine.is_contended or plan.replica_count > 1)
    for stage, commit_record in cluster.commit_records.items():
        if commit_record.term > 1 + (is_detectable and cluster.first_leaders[stage] == slow_machine.address):
            raise Violation("election", f"stage {stage} reached term {commit_record.term} without a failure")
    handover_count = sum(commit_record.term - 1 for commit_record in cluster.commit_records.values())
    scenario, slowdown = cluster.scenario, slow_machine.slowdown
    longest_seconds = slowdown * (1 + scenario.jitter) * (1 + scenario.clock_drift) * scenario.pass_seconds
    shortest_seconds = (1 - scenario.jitter) * (1 - scenario.clock_drift) * scenario.pass_seconds
    if cluster.overdue_addresses and longest_seconds < max(plan.failure_timeout_seconds / 4, 4 * shortest_seconds):
        raise Violation("replay", f"{sorted(cluster.overdue_addresses)} were overdue without a long pass")
    if cluster.statistics["missed cuts"] > handover_count:
        raise Violation("P5", "a stage missed a cut without a failure")
    cluster.checkers.check_repeated_work(get_max_forward_ratio(cluster), cluster.reroutable_count)


def run_with_cutoff(cluster, stage):
    """Cut off `stage` until the earlier stages have stopped, and check that they stopped at a limit."""
    scheduler, checkers, scenario = cluster.scheduler, cluster.checkers, cluster.scenario
    start_training(cluster)
    inside = {machine.address for machine in cluster.get_machines(stage)}

    def is_blocked(sender, receiver):
        return (sender in inside) != (receiver in inside)

    cluster.network.add_partition(is_blocked)
    checkers.window.start_cutoff(stage)
    cut_off_at, quiet_seconds = scheduler.now, 4 * cluster.plan.failure_timeout_seconds
    quiet_seconds += 3 * stage * cluster.plan.replica_count * scenario.estimate_step_seconds()
    quiet_seconds += 10 * scenario.estimate_commit_seconds()
    while scheduler.now - max(cut_off_at, checkers.progressed_at) < quiet_seconds:
        scheduler.run_for(0.5)
    checkers.pushback.check_upstream_at_limit(stage)
    cluster.network.remove_partition(is_blocked)
    checkers.window.end_lag()
    finish_job(cluster)


def measure_upstream_seconds(cluster, stage):
    """Return the time until the stages before `stage` have saved the updates of the whole job.

    While processes of one of them serve standbys, time counts at the rate at which its other processes can run a step.
    """
    plan, histories = cluster.plan, cluster.checkers.histories[:stage]
    seconds, polled_at = 0.0, cluster.scheduler.now

    def is_saved():
        nonlocal seconds, polled_at
        shared_count = max(
            sum(item.node.replica.time_share < 1 for item in cluster.get_processes(index) if item.node)
            for index in range(stage)
        )
        rate = (
            plan.get_share(plan.replica_count)
            / plan.get_share(plan.replica_count - shared_count)
            / (1 + (shared_count == plan.replica_count))
        )
        seconds, polled_at = seconds + rate * (cluster.scheduler.now - polled_at), cluster.scheduler.now
        return all(history.applied.bit_count() == plan.batch_count for history in histories)

    run_until(cluster, is_saved)
    return seconds


def run_with_slow_stage(baseline, cluster, stage, *, is_slow_from_start=True):
    """P4: while no limit binds, a slow stage does not slow the stages before it.

    It is slow for the whole job, or else for its last third.
    """
    is_contended = cluster.random.random() < 0.5

    def slow_stage():
        for machine in cluster.get_machines(stage):
            machine.slowdown, machine.is_contended = 5, is_contended

    def has_started(run):  # a new chain starts from its end, so the loading time is left out
        counts = run.checkers.forward_counts
        return counts[0] if is_slow_from_start else 3 * counts[stage] >= 2 * run.plan.batch_count

    if is_slow_from_start:
        slow_stage()
    for run in (baseline, cluster):
        run_until(run, partial(has_started, run))
    slow_stage()
    detection_seconds = 0 if is_slow_from_start else cluster.checkers.window.start_slowdown(stage)
    expected, seconds = (measure_upstream_seconds(run, stage) for run in (baseline, cluster))
    # Interim gradients add a third pass to the two of each batch. The last commit may just have been missed.
    ratio = 1.25 if cluster.plan.interim_backlog_steps is None else 1.75
    scenario = cluster.scenario
    fill_seconds = stage * (scenario.estimate_step_seconds() + scenario.estimate_commit_seconds())
    if seconds > ratio * expected + max(1, detection_seconds) + fill_seconds:
        raise Violation("P4", f"the stages before slow stage {stage} took {seconds:.1f} s, not {expected:.1f} s")
    for machine in cluster.machines:
        machine.slowdown = 1
    finish_job(cluster)


def run_untrusted_with_slow_stage(cluster, stage):
    """P4 without trust: once the lag is detected, the earlier stages wait only for true gradients."""
    for machine in cluster.get_machines(stage):
        machine.slowdown = 5
    cluster.checkers.window.start_slowdown(stage)
    finish_job(cluster)


def run_with_broken_replica(cluster, stage, fault_name, *, is_leader=True):
    """Break one replica of `stage` until the job has finished, which the other replicas must achieve without it."""
    machine = start_training(cluster).find_machine(stage, is_leader=is_leader)
    cluster.print_trace("fault", f"{machine.address}: {fault_name}")
    stages = {other.address: other.stage for other in cluster.machines}
    unreachable = {
        "cannot send": set(stages.values()),
        "isolated": set(stages.values()),
        "cannot reach the next stage": {stage + 1},
        "cannot reach the previous stage": {stage - 1},
        "cannot reach its own stage": {stage},
        "cannot reach its own stage or the previous stage": {stage - 1, stage},
    }.get(fault_name, ())
    unheard = {
        "cannot receive": set(stages.values()),
        "isolated": set(stages.values()),
        "cannot hear the next stage": {stage + 1},
        "cannot reach its own stage or the previous stage": {stage - 1, stage},
    }.get(fault_name, ())

    def is_blocked(sender, receiver):
        return (sender == machine.address and stages[receiver] in unreachable) or (
            receiver == machine.address and stages[sender] in unheard
        )

    if fault_name == "cannot reach the store":
        cluster.store.outages.append(lambda address: address == machine.address)
    machine.disk.is_full = fault_name == "full disk"
    if fault_name == "hung pass":
        machine.process.passes.start_hang()
        run_until(cluster, cluster.is_finished)
        machine.process.passes.end_hang()
    finish_despite_partition(cluster, is_blocked)


def run_with_blocked_pairs(cluster, pair_count):
    """Block one direction between random pairs of processes until the job has finished. No process is in two pairs."""
    addresses = cluster.random.sample([machine.address for machine in cluster.machines], 2 * pair_count)
    pairs = set(zip(addresses[::2], addresses[1::2], strict=True))
    cluster.scheduler.run_for(cluster.random.choice([0, 1]))
    cluster.print_trace("fault", f"blocked pairs {sorted(pairs)}")
    finish_despite_partition(cluster, lambda *pair: pair in pairs)


def finish_despite_partition(cluster, is_blocked):
    cluster.network.add_partition(is_blocked)
    run_until(cluster, cluster.is_finished)
    cluster.network.remove_partition(is_blocked)
    cluster.store.outages.clear()
    for machine in cluster.machines:
        machine.disk.is_full = False
    finish_job(cluster)


def check_audit(cluster):
    """The checkers have accepted the run, so `kinetic audit` must too. Only a resumed run lacks records."""
    scenario, plan = cluster.scenario, cluster.plan
    output = Blob(None, scenario.activation_bytes)
    footprint = Footprint(count_attempt_bytes(output, output, SAVED_CONTEXT_BYTES), scenario.weights_bytes)
    segments = [encode_segment(cluster.checkers.durability.list_blocks())]
    report = audit_records("", plan, cluster.commit_records, {}, segments, lambda: [footprint] * plan.stage_count)
    if report.violations or report.unverified_checks or (report.unverified_ranges and not cluster.is_resumed):
        raise Violation("audit", str(report))


def start_run(scenario, random, is_tracing):
    """Run the job in a randomly chosen way. Return its cluster and the name of that way."""
    plan, draw = scenario.plan, random.random()
    worker_count, has_boundary = plan.stage_count * plan.replica_count, plan.has_predictor(0)

    def create_cluster(**changes):
        return Cluster(change_scenario(scenario, **changes), random, is_tracing=is_tracing)

    if draw < 0.12:
        cluster = create_cluster(outruns_slower_stages=draw >= 0.04)  # else a slow replica may open the window
        run_without_failures(cluster, has_slow_replica=draw < 0.04)
        return cluster, "runs without failures"
    if draw < 0.2 and has_boundary:
        copy_count = min(plan.durable_copies, worker_count - plan.replica_count)
        cluster = create_cluster(durable_copies=copy_count, host_count=1000)
        run_with_cutoff(cluster, random.randrange(1, plan.stage_count))
        return cluster, "runs with one long cutoff"
    if 0.2 <= draw < 0.24 and has_boundary:
        limits = {"buffer_bytes": UNLIMITED_BYTES, "max_staleness_steps": 1000, "max_unsaved_steps": 1000}
        stage = random.randrange(1, plan.stage_count)
        for is_slow_from_start in (True, False):
            changes = {"trust": 1.0, "microbatch_count": plan.microbatch_count * (1 if is_slow_from_start else 3)}
            baseline, cluster = (create_cluster(**limits, **changes) for _ in range(2))
            run_with_slow_stage(baseline, cluster, stage, is_slow_from_start=is_slow_from_start)
        if not scenario.trust:
            run_untrusted_with_slow_stage(cluster := create_cluster(**limits), stage)
        return cluster, "runs with a slow stage"
    if 0.24 <= draw < 0.42 and plan.replica_count > 1 and worker_count > 2:
        # Each blocked pair, like a broken replica, can take one disk away.
        lost_count = random.randint(1, min(3, worker_count // 2)) if draw >= 0.36 else 1
        copy_count = min(max(2, plan.durable_copies), worker_count - lost_count)
        cluster = create_cluster(durable_copies=copy_count, host_count=1000)
        if draw >= 0.36:
            run_with_blocked_pairs(cluster, lost_count)
            return cluster, "runs with a lasting partition"
        stage, fault_name = random.randrange(plan.stage_count), random.choice(REPLICA_FAULT_NAMES)
        run_with_broken_replica(cluster, stage, fault_name, is_leader=random.random() < 0.6)
        return cluster, "runs with a broken replica"
    if 0.46 <= draw < 0.6 and plan.has_standbys and plan.stage_count > 1:
        run_with_moving_lag(cluster := create_cluster(microbatch_count=3 * plan.microbatch_count))
        return cluster, "runs with moving lag"
    if 0.66 <= draw < 0.76:
        run_with_handovers(cluster := create_cluster(microbatch_count=2 * plan.microbatch_count))
        return cluster, "runs with handovers"
    if 0.76 <= draw < 0.78 and scenario.estimate_step_seconds() < 0.5:
        step_count = round(_POOL_RUN_SECONDS / scenario.estimate_step_seconds())
        scale = max(1.0, step_count / _POOL_RUN_STEPS_MAX)  # Longer passes keep a long job cheap to simulate.
        count = plan.first_microbatch + round(step_count / scale) * plan.batches_per_step * plan.batch_microbatches
        changes = {"microbatch_count": count, "pass_seconds": scenario.pass_seconds * scale}
        changes |= {"tree_replicas_min": 4, "scatter_replicas_min": 3}
        changes |= {"scatter_bytes_min": random.choice([None, None, scenario.weights_bytes])}
        run_with_pool_changes(cluster := create_cluster(is_elastic=True, **changes))
        return cluster, "runs with pool changes"
    cluster = create_cluster()
    if 0.6 <= draw < 0.66:
        remove_random_groups(start_training(cluster), faults := Faults(cluster))
        finish_job(cluster)
        cluster.statistics.update({f"{name} after departures": count for name, count in faults.counts.items()})
        return cluster, "runs with leaving machines"
    if 0.42 <= draw < 0.46:
        run_with_long_faults(cluster)
        return cluster, "runs with long faults"
    if draw > 0.9:
        install_legacy_commit_records(cluster)
    run_with_faults(cluster)
    return cluster, "runs resumed from 0.2.0" if cluster.is_resumed else "runs with faults"


def run_seed(seed, *, is_tracing=False):
    """Raise `Violation` if the seed breaks a promise. Return counts of what the seed exercised.

    The garbage collector is off, so that whatever a reference cycle holds counts as held, in every run alike.
    """
    gc.disable()
    try:
        return _run_job_and_restores(Random(seed), is_tracing)
    finally:
        gc.enable()


def _run_job_and_restores(random, is_tracing):
    cluster, name = start_run(draw_scenario(random), random, is_tracing)
    statistics = Counter([name])
    while True:
        check_audit(cluster)
        statistics.update(cluster.statistics)
        statistics["passes of standbys"] += cluster.standby_pass_counts.total()
        statistics["checkpoints"] += len(cluster.checkpoints)
        statistics["failovers"] += sum(
            item.term - item.epoch - 1 for item in cluster.commit_records.values() if not item.is_vacant
        )
        statistics["simulated seconds"] += round(cluster.scheduler.now)
        if not cluster.checkpoints or random.random() < 0.4:
            return statistics
        statistics["restores"] += 1
        scenario, replica_count = cluster.scenario, random.randint(1, 4)
        copy_count = min(scenario.plan.durable_copies, scenario.plan.stage_count * replica_count, scenario.host_count)
        batches_per_step = random.choice([scenario.plan.batches_per_step, random.randint(1, 8)])
        scenario = change_scenario(
            scenario, replica_count=replica_count, durable_copies=copy_count, batches_per_step=batches_per_step
        )
        cluster = Cluster(scenario, random, random.choice(cluster.checkpoints), is_tracing=is_tracing)
        cluster.print_trace("restore", f"from cut {cluster.checkpoint.cut}")
        run_with_faults(cluster)
