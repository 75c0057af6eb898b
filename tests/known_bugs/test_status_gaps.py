"""Open bugs of `status`."""

import pytest

from kinetic.protocol.records import ProcessLoad
from tests.known_bugs.support import PromiseError, check_promise
from tests.monitor_support import SyntheticRun
from tests.unit.test_monitor_status import read_status


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1385: a lagging stage is named only with a backlog")
def test_lagging_stage_without_a_backlog_is_the_bottleneck(tmp_path):
    with SyntheticRun(tmp_path / "run") as run:
        for stage, utilization in enumerate((0.95, 0.6, 0.5, 0.13)):
            run.change_replicas(stage, load=ProcessLoad(utilization=utilization))
        run.change_replicas(2, slowdown=9.0)
        run.change_commit_record(2, is_lagging=True)
        stage = read_status(run).bottleneck_stage
    check_promise(stage == 2, f"the bottleneck is stage {stage}; expected stage 2")
