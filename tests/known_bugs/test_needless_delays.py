"""Open bugs that slow a job without a failed machine, on the simulator. All times are simulated."""

from random import Random

import pytest

from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.pools import start_pool
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.standbys import measure_goodput
from tests.simulation.test_packet_loss import drop_random_packets
from tests.simulation.test_partial_partitions import start_job


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1321: a lossy link is the fault of neither machine")
def test_job_keeps_half_of_its_rate_while_one_link_loses_packets():
    cluster = start_job(6, 1)
    rate, addresses = measure_goodput(cluster, 2), {cluster.get_leader(stage).address for stage in (1, 2)}
    drop_random_packets(cluster, lambda *ends: set(ends) == addresses)
    cluster.scheduler.run_for(10)
    lossy_rate = measure_goodput(cluster, 20)
    check_promise(lossy_rate > rate / 2, f"the rate fell from {rate:.0f} to {lossy_rate:.0f}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 982: nothing undoes a growth that slows the job")
def test_further_machines_do_not_slow_a_job_whose_leaders_lack_bandwidth():
    cluster, pool = start_pool(2, 2, weights_bytes=10**7, pass_seconds=0.05, bytes_per_second=1e8)
    rate = measure_goodput(cluster, 10)
    pool.add_machines(8)
    cluster.scheduler.run_for(30)
    later_rate = measure_goodput(cluster, 40)
    check_promise(later_rate > 0.9 * rate, f"the rate fell from {rate:.0f} to {later_rate:.0f}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 703: a cold start restarts attempts")
def test_cold_start_with_long_builds_of_standbys_restarts_no_attempt():
    shape = {"stage_count": 4, "replica_count": 4, "batches_per_step": 4, "microbatch_count": 10**8}
    settings = {"has_standbys": True, "build_seconds": 3, "failure_timeout_seconds": 1.5, "durable_copies": 3}
    cluster, generator = create_cluster(outruns_slower_stages=False, **shape | settings), Random(0)
    for machine in cluster.machines:
        cluster.stop_process(machine, is_power_loss=False)
        cluster.scheduler.call_later(10 * generator.random(), cluster.start_process, machine)
    cluster.scheduler.run_for(16)
    replicas = [host.node.replica for stage in range(4) for host in cluster.get_hosts(stage)]
    restart_count = sum(replica.create_report(has_leader=True).restart_count for replica in replicas)
    check_promise(not restart_count, f"{restart_count} attempts were restarted")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 697: noisy passes look like lag")
def test_no_stage_lags_among_equal_stages_with_noisy_passes():
    shape = {"stage_count": 3, "replica_count": 1, "batches_per_step": 1, "microbatch_count": 10**5}
    for seed in range(20):
        cluster = start_training(create_cluster(seed, jitter=0.9, pass_seconds=1, **shape))
        for _ in range(30):
            cluster.scheduler.run_for(1)
            is_lagging = any(record.is_lagging for record in cluster.commit_records.values())
            check_promise(not is_lagging, f"a stage lags with seed {seed}")
