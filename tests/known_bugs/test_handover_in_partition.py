"""Open bugs of handovers during a partial partition, on the simulator. All times are simulated."""

import pytest

from kinetic.protocol.messages import Handover
from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.standbys import start_cluster
from tests.simulation.test_partial_partitions import split_machines


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1442: a cut-off replica claims a term in transfer")
def test_cut_off_replica_claims_no_term_while_a_large_state_is_transferred():
    costs = {"weights_bytes": 12_000_000, "bytes_per_second": 5e7, "pass_seconds": 0.4, "step_seconds": 0.1}
    cluster = start_cluster(2, 6, durable_copies=3, **costs)
    leader = cluster.get_leader(0)
    cut_off = next(machine for machine in cluster.get_machines(0) if machine is not leader)
    split_machines(cluster, [cut_off])
    cluster.scheduler.run_for(10)
    record, deadline = cluster.commit_records[0], cluster.scheduler.now + 60
    assert record.leader.address == leader.address
    message_types = set()
    cluster.network.filters.append(lambda _, __, message: message_types.add(type(message)))
    leader.is_contended, leader.slowdown = True, 8
    while cluster.commit_records[0].term == record.term:
        assert cluster.scheduler.now < deadline
        cluster.scheduler.run_for(0.02)
    assert Handover in message_types
    check_promise(cluster.commit_records[0].leader.address != cut_off.address, "the cut-off replica has the next term")
