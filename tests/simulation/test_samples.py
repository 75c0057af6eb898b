"""A periodic evaluation gets the versions of one cut, and delays no stage. All times are simulated."""

import pytest

from kinetic.errors import KineticError
from kinetic.protocol.stage.pins import PIN_COUNT
from kinetic.protocol.version_format import decode_version
from kinetic.training.aligned_versions import fetch_aligned_parameters
from tests.simulation.faults import Faults
from tests.simulation.model import list_batches
from tests.simulation.progress import run_for
from tests.simulation.runs import await_checkpoint, check_audit, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_checkpoint_latency import ENDLESS, start_backlog
from tests.simulation.test_disk_space import report_low_disks
from tests.simulation.test_export import SimulatedRun


class SampledRun(SimulatedRun):
    """The only parameter of a stage is the list of the batches that its weights have applied."""

    def swap_record(self, key, revision, value):
        return self._cluster.store.write_record(key, value)

    def read_commit_records(self):
        return dict(self._cluster.commit_records)

    def fetch_versions(self, pins):
        files, registry = super().fetch_versions(pins), self._cluster.registry
        states = {stage: registry.load_state(decode_version(data)[1]) for stage, data in files.items()}
        return {stage: {f"model/{stage}": list_batches(state.applied)} for stage, state in states.items()}


def take_sample(cluster, on_poll=lambda: None):
    """Assert that every stage has applied exactly the reported microbatches, and return their number."""
    deadline = cluster.scheduler.now + 200

    def sleep(seconds):
        assert cluster.scheduler.now < deadline
        on_poll()
        cluster.scheduler.run_for(seconds)

    count, parameters = fetch_aligned_parameters(SampledRun(cluster), sleep)
    expected = list(range(count // cluster.plan.batch_microbatches))
    assert parameters == {str(stage): expected for stage in range(cluster.plan.stage_count)}
    return count


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("rule", ["synthetic", "backprop", "delayed"])
def test_sample_is_of_one_cut_and_is_no_checkpoint(rule, replica_count):
    shape = {"rule": rule, "replica_count": replica_count, "batches_per_step": 3, "max_staleness_steps": 20}
    cluster = start_training(create_cluster(commit_seconds=1.0, **ENDLESS | shape))
    cluster.request_checkpoint()
    await_checkpoint(cluster)
    requested_cuts = cluster.commit_records[0].list_requested_cuts()
    counts = [take_sample(cluster) for _ in range(5)]
    assert counts == sorted(set(counts))
    run_for(cluster, 5)
    assert cluster.commit_records[0].list_requested_cuts() == requested_cuts and not cluster.commit_records[0].sample
    for record in cluster.commit_records.values():
        assert record.find_pin(cluster.checkpoints[0].cut) and len(record.pins) <= PIN_COUNT + 2 * (rule == "backprop")
    check_audit(cluster)


@pytest.mark.parametrize("is_disk_low", [False, True])
def test_sample_behind_a_backlog_is_of_one_cut(monkeypatch, is_disk_low):
    cluster = start_backlog(2, 10, max_staleness_steps=100)
    report_low_disks(monkeypatch, lambda _: is_disk_low)
    assert take_sample(cluster) < take_sample(cluster)


@pytest.mark.parametrize("poll_count", range(5))
@pytest.mark.parametrize("stage", [0, 2])
def test_sample_survives_a_crash(stage, poll_count):
    cluster = start_training(create_cluster(replica_count=1, **ENDLESS))
    run_for(cluster, 1.1)
    faults, polls = Faults(cluster), iter(range(1000))

    def crash_once():
        if next(polls) == poll_count:
            faults.restart_machine(cluster.machines[stage], 0.1, is_power_loss=False)

    take_sample(cluster, crash_once)


def test_samples_delay_no_stage_whose_commits_are_slow():
    baseline, cluster = (start_training(create_cluster(replica_count=1, fsync_seconds=1.0, **ENDLESS)) for _ in "ab")
    while cluster.scheduler.now < 60:
        take_sample(cluster)
    baseline.scheduler.run_for(cluster.scheduler.now - baseline.scheduler.now)
    assert cluster.commit_records[2].step >= 0.99 * baseline.commit_records[2].step


def test_unreachable_version_is_an_error_and_releases_the_sample(monkeypatch):
    cluster = start_training(create_cluster(**ENDLESS))
    monkeypatch.setattr(SampledRun, "fetch_versions", lambda run, pins: {})
    with pytest.raises(KineticError, match="no saved version is reachable for stage 0"):
        take_sample(cluster)
    assert not SampledRun(cluster).read_control().sample_id
