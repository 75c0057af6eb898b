"""A buffer keeps its capacity after a large batch, and its backlog and its memory bound after an outage."""

import pytest

from tests.simulation import model
from tests.simulation.checkers import PushbackChecker
from tests.simulation.faults import Faults
from tests.simulation.host import NodeHost
from tests.simulation.progress import run_until
from tests.simulation.runs import check_audit, finish_job, start_training
from tests.simulation.scenario import Scenario, create_cluster

BATCH_BYTES = Scenario().batch_bytes


@pytest.fixture
def check_memory_between_passes(monkeypatch):
    """The last test of this file covers the memory during a large batch's own pass."""
    check_replica = PushbackChecker.check_replica
    monkeypatch.setattr(
        PushbackChecker,
        "check_replica",
        lambda checker, host: host.node.replica.is_busy or check_replica(checker, host),
    )


def create_cluster_with_a_large_batch(monkeypatch, large_batch, large_bytes):
    monkeypatch.setattr(
        model,
        "get_saved_context_bytes",
        lambda _, batch: large_bytes if batch == large_batch else model.SAVED_CONTEXT_BYTES,
    )
    return create_cluster(
        stage_count=2, replica_count=1, durable_copies=1, microbatch_count=600, buffer_bytes=100 * BATCH_BYTES
    )


def test_buffered_batch_takes_the_bytes_of_its_input_its_output_and_its_saved_context():
    activation_bytes = 10 * model.SAVED_CONTEXT_BYTES
    batch_bytes = 2 * activation_bytes + model.SAVED_CONTEXT_BYTES
    limits = {"buffer_bytes": 100 * batch_bytes, "interim_backlog_steps": 1, "microbatch_count": 600}
    cluster = start_training(create_cluster(replica_count=1, activation_bytes=activation_bytes, **limits))
    faults = Faults(cluster)
    faults.inject_stage_cutoff(20, stage=2)
    cluster.scheduler.run_for(19)
    assert 95 <= cluster.get_hosts(1)[0].model.usage["saved_contexts"] <= 100
    finish_job(cluster, faults)


@pytest.mark.parametrize("large_batch", [0, 5])
@pytest.mark.usefixtures("check_memory_between_passes")
def test_large_batch_does_not_shrink_the_buffer_afterwards(monkeypatch, large_batch):
    cluster = create_cluster_with_a_large_batch(monkeypatch, large_batch, 200 * BATCH_BYTES)
    run_until(cluster, lambda: cluster.checkers.complete >> large_batch)
    faults = Faults(cluster)
    faults.block_links(lambda *_: True, 10)
    cluster.scheduler.run_for(9)
    assert cluster.commit_records[0].replicas[0].buffer_bytes > 0.9 * cluster.plan.buffer_bytes
    finish_job(cluster, faults)


@pytest.mark.usefixtures("check_memory_between_passes")
def test_large_batch_that_overflows_the_buffer_waits_for_its_space(monkeypatch):
    cluster = start_training(create_cluster_with_a_large_batch(monkeypatch, 40, 90 * BATCH_BYTES))
    faults, batches, get_saved_context_bytes = Faults(cluster), [], model.get_saved_context_bytes
    monkeypatch.setattr(
        model, "get_saved_context_bytes", lambda _, batch: batches.append(batch) or get_saved_context_bytes(_, batch)
    )
    faults.block_links(lambda *_: True, 10)
    cluster.scheduler.run_for(9)
    (report,) = cluster.commit_records[0].replicas
    assert report.pause == "buffer" and report.restart_count > 0
    assert 0 < batches.count(40) <= 2  # it is not repeated in a loop
    finish_job(cluster, faults)


@pytest.mark.usefixtures("check_memory_between_passes")
def test_audit_accepts_a_batch_that_alone_exceeds_the_buffer(monkeypatch):
    cluster = create_cluster_with_a_large_batch(monkeypatch, 5, 200 * BATCH_BYTES)
    finish_job(cluster)
    check_audit(cluster)


def test_gradients_of_spilled_batches_are_spilled_too(monkeypatch):
    def spill_bytes(host, data):  # `usage` does not count the copy
        return model.Blob(data.value, len(data))

    monkeypatch.setattr(NodeHost, "_spill_bytes", spill_bytes)
    shape = {"stage_count": 2, "replica_count": 1, "durable_copies": 1, "microbatch_count": 1600}
    cluster = create_cluster(spill_threshold_bytes=20 * BATCH_BYTES, **shape)
    cluster.machines[1].slowdown = 0.2
    faults, peak_count = Faults(start_training(cluster)), 0
    faults.block_links(lambda *_: True, 10)
    cluster.scheduler.run_for(9)
    usage = cluster.get_hosts(0)[0].model.usage
    assert usage["saved_contexts"] > 300
    for _ in range(1000):
        cluster.scheduler.run_for(0.01)
        peak_count = max(peak_count, usage["gradients"])
    assert 0 < peak_count <= 20
    finish_job(cluster, faults)


@pytest.mark.parametrize("rule", ["synthetic", "delayed"])
def test_backlog_of_gradients_does_not_queue_on_a_slow_link(rule):
    """The pushback checker bounds each link's queue."""
    sizes = {"activation_bytes": 1_000_000, "pass_seconds": 0.002, "bytes_per_second": 1e9}
    cluster = create_cluster(
        rule=rule, replica_count=1, durable_copies=1, microbatch_count=1200, max_staleness_steps=100, **sizes
    )
    faults = Faults(start_training(cluster))
    faults.inject_stage_cutoff(5, stage=2)
    cluster.scheduler.run_for(4.5)
    assert cluster.get_hosts(1)[0].model.usage["saved_contexts"] > 150
    cluster.machines[0].bytes_per_second = 2e7
    finish_job(cluster, faults)


@pytest.mark.parametrize("fault", ["slow link", "held lock"])
def test_sender_without_credit_does_not_delay_the_gradients_of_other_senders(fault):
    sizes = {"activation_bytes": 1_000_000, "pass_seconds": 0.002, "bytes_per_second": 1e9}
    cluster = create_cluster(microbatch_count=3000, max_staleness_steps=200, **sizes)
    faults = Faults(start_training(cluster))
    faults.restart_machine(cluster.find_machine(1, is_leader=False), 14, is_power_loss=False)
    cluster.scheduler.run_for(1)  # both replicas of stage 0 now send to one receiver
    faults.inject_stage_cutoff(5, stage=2)
    cluster.scheduler.run_for(4.9)
    healthy, slow = (cluster.find_machine(0, is_leader=is_leader) for is_leader in (True, False))
    model = next(host.model for host in cluster.get_hosts(0) if host.address == healthy.address)
    backlog = set(+model.stashed_batches)
    assert len(backlog) > 100
    if fault == "slow link":
        slow.bytes_per_second = 2e6
    else:
        slow.process.block_for(10)
    cluster.scheduler.run_for(6)
    assert not backlog.intersection(+model.stashed_batches)
    slow.bytes_per_second = healthy.bytes_per_second
    finish_job(cluster, faults)


def test_replica_that_reconnects_last_after_a_partition_keeps_its_backlog():
    cluster = start_training(create_cluster(stage_count=2, microbatch_count=2400))
    faults = Faults(cluster)
    for address, seconds in (("s0r0", 8), ("s0r1", 9.2)):
        faults.block_links(lambda *pair, address=address: address in pair and max(pair).startswith("s1"), seconds)
    cluster.scheduler.run_for(7)
    assert all(report.outbox_batches > 100 for report in cluster.commit_records[0].replicas)
    finish_job(cluster, faults)
    # Only the batches that were in flight when the partition began are repeated.
    assert max(report.restart_count for report in cluster.commit_records[0].replicas) < 10


@pytest.mark.xfail(strict=True, raises=model.Violation, reason="bug 26: a batch's size is known only after its pass")
def test_large_batch_stays_within_the_limit_during_its_pass(monkeypatch):
    cluster = start_training(create_cluster_with_a_large_batch(monkeypatch, 40, 90 * BATCH_BYTES))
    Faults(cluster).block_links(lambda *_: True, 10)
    cluster.scheduler.run_for(9)


@pytest.mark.parametrize("allows_old_weights", [False, True])
@pytest.mark.parametrize("stage", [0, 1])
def test_stage_trains_through_an_outage_until_every_replica_is_full(stage, allows_old_weights):
    """The fast replica has four times the share of the others, so its buffer fills first."""
    shape = {"replica_count": 3, "batches_per_step": 6, "allows_old_weights": allows_old_weights}
    limits = {"buffer_bytes": 100 * BATCH_BYTES, "microbatch_count": 1500, "outruns_slower_stages": False}
    cluster = create_cluster(**shape, **limits)
    cluster.get_machines(stage)[1].slowdown = 0.25
    faults = Faults(start_training(cluster))
    cluster.scheduler.run_for(3)
    faults.inject_stage_cutoff(40, stage=stage + 1)
    cluster.scheduler.run_for(39)
    reports = cluster.commit_records[stage].replicas
    assert min(report.buffer_bytes for report in reports) > 0.9 * cluster.plan.buffer_bytes
    finish_job(cluster, faults)
    check_audit(cluster)
