"""Only leaders read the control record regularly. Followers read it once their leader has exited."""

import msgspec

from kinetic.protocol.records import CONTROL_KEY, Control
from tests.simulation.handovers import request_handover
from tests.simulation.progress import run_until
from tests.simulation.standbys import scale_slowdown, start_cluster


def test_process_that_leads_only_as_a_standby_notices_a_stop():
    """Bug 710. If standbys lead every stage, no worker exits otherwise."""
    cluster = start_cluster(2, 2, pass_seconds=0.02)
    scale_slowdown(cluster, 0, 8)
    run_until(cluster, lambda: cluster.commit_records[0].leader.is_standby)
    cluster.scheduler.run_for(2)
    process = cluster.network.processes[cluster.commit_records[0].leader.address]
    if process.node.leader:
        request_handover(cluster, 1)
        run_until(cluster, lambda: not process.node.leader)
    cluster.store.write_record(CONTROL_KEY, msgspec.msgpack.encode(Control(is_stopped=True)))
    cluster.scheduler.run_for(2)
    assert not process.node.leader and cluster.commit_records[0].leader.address == process.machine.address
    assert process._group.get_control().is_stopped
