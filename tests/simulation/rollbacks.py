"""The store and one disk return to snapshots, while the other machines are absent, restart or keep running."""

from random import Random

from tests.simulation.faults import Faults
from tests.simulation.progress import run_for, run_until
from tests.simulation.recovery import decode_commit_record
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster


def restore_memory_snapshot(cluster, records):
    """The store keeps its process id."""
    server = cluster.store.server
    cluster.store.replace_server(records)
    cluster.store.server.is_trusted, cluster.store.server.roster = True, server.roster
    cluster.store.server.commit_records = server.commit_records


def run_with_rollback(seed):
    """Every disk returns in the end, so the job must keep each saved step and continue without the operator."""
    random = Random(seed)
    stage_count, copy_count = random.choice([1, 1, 2, 3]), random.choice([2, 3])
    settings = {"stage_count": stage_count, "replica_count": random.randint(3, 6 - stage_count // 2)}
    settings |= {"durable_copies": copy_count, "has_standbys": random.random() < 0.5, "microbatch_count": 10**5}
    run_for(cluster := start_training(create_cluster(seed, **settings)), 1 + random.random())
    machines = random.sample(cluster.machines, len(cluster.machines))
    active_count = random.choice([copy_count, random.randint(copy_count, len(machines))])
    (restored, *active), absent = machines[:active_count], machines[active_count:]
    records, files, state = dict(cluster.store.records), dict(restored.disk.files), restored.disk.state

    seconds, absences = random.uniform(5, 9), random.choice([["stop"], ["pause"], ["cut"], ["stop", "pause", "cut"]])
    groups = {"stop": [], "pause": [], "cut": []}
    for machine in absent:
        is_minority = 2 * (len(groups["cut"]) + 1) <= len(machines)  # A majority would continue (bug 720).
        name = random.choice(absences)
        groups[name if is_minority or name != "cut" else "pause"].append(machine)
    Faults(cluster).cut_off_machines(groups["cut"], seconds + random.uniform(0.01, 1))
    for machine in groups["pause"]:
        machine.process.pause_for(seconds + random.uniform(0.01, 1))
    for machine in groups["stop"]:
        cluster.stop_process(machine, is_power_loss=random.random() < 0.5)
    cluster.scheduler.run_for(seconds)

    is_disk_restored, running_share = random.random() < 0.7, random.choice([0, 0, 0.3])
    late = [machine for machine in active if random.random() >= running_share] + [restored] * (not is_disk_restored)
    for machine in (*late, restored):
        cluster.stop_process(machine, is_power_loss=random.random() < 0.5)
    if is_disk_restored:
        restored.disk.files, restored.disk.state = files, state
    if random.random() < 0.6:
        restore_memory_snapshot(cluster, records)
        stored = {stage: decode_commit_record(records, stage) for stage in range(stage_count)}
        if all(record.commit_id == cluster.commit_records[stage].commit_id for stage, record in stored.items()):
            cluster.commit_records |= stored  # Terms in which the job has saved nothing may be used again.
    else:
        cluster.store.replace_server(records)
    for machine in machines:
        delay_seconds = random.choice([random.uniform(0, 15), 15, 15]) if machine in late else 2 * random.random()
        cluster.scheduler.call_later(delay_seconds, cluster.start_process, machine)
    cluster.scheduler.run_for(15)
    steps = {stage: record.commit.state.step for stage, record in cluster.commit_records.items()}
    run_until(cluster, lambda: all(cluster.commit_records[i].commit.state.step > steps[i] + 5 for i in steps))
