"""Handovers that no lag has caused, among faults and checkpoints."""

from functools import partial

from tests.simulation.faults import FAULT_NAMES
from tests.simulation.store_faults import STORE_FAULT_NAMES, StoreFaults


def get_joined(followers, follower):
    return follower if follower.has_joined and follower in followers.members else None


def request_handover(cluster, stage):
    """Make each leader of `stage` hand over to a random follower."""
    for leader in filter(None, (host.node.leader for host in cluster.get_hosts(stage))):
        others = [item for item in leader.followers.list_others() if item.is_present and item.report.member.can_lead]
        if others:
            leader._handover._find_successor = partial(get_joined, leader.followers, cluster.random.choice(others))
            leader._host.process.queue_event(leader._update_successor)


def repeat_handovers(cluster, mean_seconds, is_done):
    """Request a handover of each stage once in `mean_seconds` on average."""
    if not is_done():
        request_handover(cluster, cluster.random.randrange(cluster.plan.stage_count))
        seconds = cluster.random.expovariate(cluster.plan.stage_count / mean_seconds)
        cluster.scheduler.call_later(seconds, repeat_handovers, cluster, mean_seconds, is_done)


def inject_faults_among_handovers(cluster, seconds, names, fault_gap_seconds, handover_gap_seconds):
    """Return the faults, some of which may still be active."""
    random, scheduler, faults = cluster.random, cluster.scheduler, StoreFaults(cluster)
    end_time = scheduler.now + seconds
    repeat_handovers(cluster, handover_gap_seconds, lambda: scheduler.now > end_time)
    while scheduler.now < end_time and not cluster.is_finished():
        if random.random() < 0.5 and cluster.served_request == cluster.checkpoint_request:
            cluster.request_checkpoint()
        scheduler.run_for(random.expovariate(1 / fault_gap_seconds))
        if names and not cluster.is_finished():
            faults.inject_random_fault(names)
    return faults


def draw_fault_names(random):
    names = random.sample(FAULT_NAMES, random.choice([0, 1, 3, 10]))
    if random.random() < 0.3:
        return [name for name in names if name != "stale_disk"] + [random.choice(STORE_FAULT_NAMES), "crash"]
    return names + ["crash"] * bool(names)
