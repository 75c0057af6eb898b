"""The progress checker: without an active fault, the whole chain completes batches at bounded intervals.

The bounds follow from the job's timers and costs. They do not depend on how long a fault lasted.
"""

from tests.simulation.cluster import describe_batches
from tests.simulation.model import Violation, list_batches

# In failure timeouts: a leader resigns after 4 and claims nothing for 4 more; an election and redials follow.
RECOVERY_TIMEOUT_COUNT = 12
STALL_TIMEOUT_COUNT = 20


def get_work_seconds(cluster):
    """Allow for one step and one commit at each stage, and for a pass of every batch that may be replayed first."""
    scenario, plan = cluster.scenario, cluster.plan
    slowdown = max(machine.slowdown for machine in cluster.machines)
    step_seconds = plan.replica_count * scenario.estimate_step_seconds()  # all but one replica may have left
    seconds = plan.stage_count * (step_seconds + 3 * scenario.estimate_commit_seconds())
    batch_seconds = scenario.pass_seconds + scenario.activation_bytes / scenario.bytes_per_second
    seconds += (cluster.checkers.issued_count - cluster.checkers.complete.bit_count()) * batch_seconds
    return 2 * slowdown * seconds


def run_until(cluster, is_done, faults=None):
    """Run until `is_done()`. Time counts from this call, or from the end of the last of `faults`."""
    scheduler, checkers, timeout_seconds = cluster.scheduler, cluster.checkers, cluster.plan.failure_timeout_seconds
    started_at, work_seconds = scheduler.now, 0.0
    while not is_done():
        scheduler.run_for(0.1)
        healthy_since = max(started_at, faults.ends_at if faults else 0)
        work_seconds = max(work_seconds, get_work_seconds(cluster))
        stall_seconds = max(STALL_TIMEOUT_COUNT * timeout_seconds, work_seconds)
        if scheduler.now - max(healthy_since, checkers.progressed_at) > stall_seconds:
            raise Violation("progress", f"nothing was saved for {stall_seconds:.0f} s\n{describe_cluster(cluster)}")
        recovery_seconds = RECOVERY_TIMEOUT_COUNT * timeout_seconds + 2 * work_seconds  # forward and back
        if scheduler.now - max(healthy_since, checkers.completed_at) > recovery_seconds:
            message = f"no batch was completed for {recovery_seconds:.0f} s\n{describe_cluster(cluster)}"
            raise Violation("progress", message)


def run_for(cluster, seconds):
    """Run for `seconds`, in which the chain must keep completing batches."""
    end_time = cluster.scheduler.now + seconds
    run_until(cluster, lambda: cluster.scheduler.now >= end_time)


def await_recovery(cluster, faults):
    """Run until `faults` have ended and two more steps are complete than the first stage had begun by then."""
    checkers, plan = cluster.checkers, cluster.plan
    run_until(cluster, lambda: cluster.is_finished() or cluster.scheduler.now > faults.ends_at, faults)
    batch_count = min(plan.batch_count, checkers.issued_count + 2 * plan.batches_per_step)
    run_until(cluster, lambda: checkers.complete.bit_count() >= batch_count)


def describe_cluster(cluster):
    lines = [f"at {cluster.scheduler.now:.1f} s, {cluster.scenario}"]
    lines.append(f"complete {describe_batches(list_batches(cluster.checkers.complete))}")
    for stage, commit_record in sorted(cluster.commit_records.items()):
        history = cluster.checkers.histories[stage]
        applied, fed_back = (describe_batches(list_batches(mask)) for mask in (history.applied, history.fed_back))
        lines.append(
            f"stage {stage}: term {commit_record.term} at {commit_record.leader.address},"
            f" step {commit_record.step}, feedback_step"
            f" {commit_record.feedback_step}, applied {applied}, fed back {fed_back},"
            f" pause {commit_record.pause_reason}"
        )
        for host in cluster.get_hosts(stage):
            report = host.node.replica.create_report(has_leader=True)
            lines.append(
                f"  {host.address}: pause {report.pause}, holds {dict(+host.model.usage)},"
                f" inbox {report.inbox_batches}, outbox {report.outbox_batches}, restarts {report.restart_count}"
            )
    return "\n".join(lines)
