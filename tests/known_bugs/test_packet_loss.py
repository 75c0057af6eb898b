"""Open bugs under random packet loss, on the simulator. All times are simulated."""

import random

import pytest

from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.standbys import measure_goodput
from tests.simulation.test_partial_partitions import start_job

_LOSS_PROBABILITY = 0.2
_RETRANSMISSION_SECONDS = 0.2  # Linux's minimum; it doubles with each loss of one packet


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 990: a machine that loses packets keeps its work")
def test_job_keeps_half_of_its_rate_while_one_machine_loses_inbound_packets():
    cluster, generator = start_job(3, 2), random.Random(0)
    rate, address = measure_goodput(cluster, 2), cluster.find_machine(1, is_leader=True).address

    def select_delay(_, target, message):
        loss_count = 0
        while target == address and generator.random() < _LOSS_PROBABILITY:
            loss_count += 1
        return _RETRANSMISSION_SECONDS * (2**loss_count - 1)

    cluster.network.filters.append(select_delay)
    cluster.scheduler.run_for(5)
    lossy_rate = measure_goodput(cluster, 10)
    check_promise(lossy_rate > rate / 2, f"the rate fell from {rate:.0f} to {lossy_rate:.0f}")
