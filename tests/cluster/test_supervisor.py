"""What the supervisor does when its workers get signals."""

import psutil

from tests.cluster.support import THROTTLED, stop_processes

STOP_COUNT = 40


def test_stopping_and_continuing_a_worker_does_not_scan_the_process_table(create_job):
    # The long timeout keeps the watchdog's periodic reads out of the count.
    job = create_job(THROTTLED | {"model.stages": 1, "cluster.replicas": 1, "cluster.failure_timeout_seconds": 30})
    job.start_training()
    job.wait_for_replicas()
    pids = job.get_pids(0)
    supervisor = psutil.Process(pids[0]).parent()
    read_count = supervisor.io_counters().read_count
    for _ in range(STOP_COUNT):
        with stop_processes(pids):
            pass
    assert supervisor.io_counters().read_count - read_count < STOP_COUNT
