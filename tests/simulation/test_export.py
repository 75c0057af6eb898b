"""The real exporter against a simulated job."""

from contextlib import closing

import pytest

from kinetic.job.access import read_control
from kinetic.job.checkpoints import _fetch_cut
from kinetic.job.export_lease import ExportLease
from kinetic.storage.store import Record
from tests.simulation.faults import Faults
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster


class SimulatedRun:
    """The parts of `Run` and of its store that the exporter uses."""

    def __init__(self, cluster):
        self._cluster, self.plan, self.store = cluster, cluster.plan, self

    def get_records(self, keys):
        return {key: Record(*record) for key, record in self._cluster.store.records.items() if key in keys}

    def swap_record(self, key, revision, value):
        revision = self._cluster.store.write_record(key, value)
        self._cluster.checkpoint_request = self._cluster.served_request = self.read_control().checkpoint_request
        return revision

    def read_control(self):
        return read_control(self)[0]

    read_trusted_control = read_control

    def read_commit_revisions(self):
        return {
            stage: (commit_record, commit_record.step) for stage, commit_record in self._cluster.commit_records.items()
        }

    def is_complete(self, commit_records):
        return self._cluster.is_finished()

    def fetch_versions(self, pins):
        return {stage: self._cluster.checkers.consistency.read_pin(stage, pin) for stage, pin in pins.items()}


def export_across_a_replay(seed, killed_count=1, advance_pin_count=0):
    """The last stage is cut off before the cut. Long after it, replicas of stage 1 die with the cut's batches."""
    cluster = start_training(
        create_cluster(seed, batches_per_step=4, microbatch_count=10**5, advance_pin_count=advance_pin_count)
    )
    faults = Faults(cluster)
    faults.inject_stage_cutoff(10, stage=2)
    for machine in cluster.get_machines(1)[:killed_count]:
        cluster.scheduler.call_later(8, lambda item=machine: faults.restart_machine(item, 0.1, is_power_loss=False))

    def wait_for(reason):
        assert cluster.scheduler.now < 60, f"still waiting for {reason}"
        cluster.scheduler.run_for(0.2)

    run = SimulatedRun(cluster)
    with closing(ExportLease(run, 1000)) as lease:
        pins = _fetch_cut(run, lease, False, wait_for)[0]
    cluster.add_checkpoint(pins)
    return cluster


@pytest.mark.parametrize("killed_count", [1, 2])
def test_exporter_requests_another_cut_instead_of_one_inside_a_replayed_range(killed_count):
    cluster = export_across_a_replay(0, killed_count)
    assert cluster.checkpoint_request == 2
    assert [pin.state.pinned_cut for pin in cluster.commit_records[2].pins] == [cluster.checkpoints[0].cut]


@pytest.mark.parametrize("killed_count", [1, 2])
def test_exporter_skips_the_advance_cuts_inside_a_replayed_range(killed_count):
    assert export_across_a_replay(0, killed_count, 24).checkpoint_request > 2  # `check_fit` has judged the cut
