"""The copy checker: without an active fault, each saved version returns to `durable_copies` running disks."""

from kinetic.protocol.version_format import compute_checksum
from tests.simulation.model import Violation

# In failure timeouts: a stage counts as leaderless after 10, and each of two rounds may wait for a silent disk.
REPAIR_TIMEOUT_COUNT = 20


def count_copies(cluster, stage, version):
    """Return the number of failure domains in which a listed, running disk holds a valid file."""
    disks = [process.disk for process in cluster.get_processes() if process.disk.worker_id in version.locations]
    key = stage, version.id
    return len({disk.host for disk in disks if compute_checksum(disk.files.get(key, b"")) == version.sha256})


def find_missing_copy(cluster):
    """Describe a version that has fewer copies than the running disks allow, or return None."""
    host_count = len({process.disk.host for process in cluster.get_processes()})
    expected_count = min(cluster.plan.durable_copies, host_count)
    exported_cut = cluster.checkpoints[-1].cut if cluster.checkpoints else 0
    for stage, commit_record in cluster.commit_records.items():
        for version in (commit_record.commit, *commit_record.pins):
            count = count_copies(cluster, stage, version)
            # `Faults` may destroy all copies of an exported pin at once.
            is_destroyed = not count and version != commit_record.commit and version.state.pinned_cut <= exported_cut
            if count < expected_count and not is_destroyed:
                return f"{version.id} of stage {stage} has {count} of {expected_count} copies"
    return None


def await_copies(cluster):
    seconds = REPAIR_TIMEOUT_COUNT * cluster.plan.failure_timeout_seconds
    version_count = sum(1 + len(commit_record.pins) for commit_record in cluster.commit_records.values())
    deadline = cluster.scheduler.now + seconds + version_count * cluster.scenario.estimate_commit_seconds()
    while problem := find_missing_copy(cluster):
        if cluster.scheduler.now > deadline:
            raise Violation("copies", problem)
        cluster.scheduler.run_for(0.1)


def destroy_disks(cluster, machines, *, is_power_loss=True):
    for machine in machines:
        cluster.stop_process(machine, is_power_loss=is_power_loss)
        machine.disk.files.clear()


def replace_host(cluster, host):
    """Give each machine of a failure domain an empty disk, at random with new addresses or in a new domain."""
    machines, random = [machine for machine in cluster.machines if machine.disk.host == host], cluster.random
    destroy_disks(cluster, machines, is_power_loss=random.random() < 0.5)
    host_suffix, address_suffix = random.choices(["", "+"], k=2)
    for machine in machines:
        machine.disk, machine.address = cluster.create_disk(host + host_suffix), machine.address + address_suffix
        cluster.start_process(machine)


def replace_every_disk(cluster):
    """Replace one failure domain after another, each as soon as the copies of the previous one are repaired."""
    hosts = sorted({machine.disk.host for machine in cluster.machines})
    for host in cluster.random.sample(hosts, len(hosts)):
        replace_host(cluster, host)
        await_copies(cluster)
