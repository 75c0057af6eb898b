"""Standbys in other stages' workers and in spares serve a slow or leaving stage without a restart."""

import pytest
from safetensors.numpy import load_file

from tests.cluster.support import MICROBATCH_FRAMES, THROTTLED, slow_processes, wait_until, write_shards
from tests.cluster.test_departure import remove_machines

MODEL_SOURCE = """
import sys

import torch
from torch import nn

call_count = 0


class Layer(nn.Linear):
    def __init__(self, *sizes, counts_passes):
        super().__init__(*sizes)
        self.counts_passes = counts_passes
        self.register_buffer("count", torch.zeros((), dtype=torch.int64))
        self.register_buffer("visits", torch.zeros(7))

    def forward(self, values):
        if self.training and self.counts_passes:  # The differences of two processes would not add up.
            self.visits[self.count % 7] += 1
            self.count += 1
        return super().forward(values)


def build_model(counts_passes=False, fails_again=False):
    global call_count
    call_count += "supervisor" in sys.argv[0]
    if fails_again and call_count > 1:
        raise RuntimeError("one build a process")
    first, last = Layer(8, 16, counts_passes=counts_passes), Layer(16, 4, counts_passes=counts_passes)
    return [nn.Sequential(first, nn.BatchNorm1d(16)), last]
"""


def create_pytorch_job(create_job, settings, *arguments):
    defaults = {"model.factory": "standby_model:build_model", "model.stages": 2, "cluster.replicas": 1}
    job = create_job(defaults | {"data.path": "shards"} | settings, *arguments)
    (job.directory / "standby_model.py").write_text(MODEL_SOURCE)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    return job


def wait_for_idle_standby(job, stage, worker_ids):
    job.wait_for_commit_records(
        lambda records: (
            any(member.worker_id in worker_ids for member in records[stage].standbys)
            or any(member.is_standby and member.worker_id in worker_ids for member in records[stage].get_members())
        )
    )


def wait_for_steps_of_standby(job, stage):
    """Return the record once a standby has led `stage` and has saved a version."""
    return job.wait_for_commit_records(
        lambda records: records[stage].leader.is_standby and records[stage].commit.id.term == records[stage].term
    )[stage]


@pytest.mark.parametrize(("stage", "replica_count"), [(0, 1), (0, 2), (2, 1)])
def test_standby_takes_a_slow_stage_and_returns_it(create_job, stage, replica_count):
    settings = {"model.width": 64, "data.microbatch_frames": 256, "data.path": "shards"}
    job = create_job(settings | {"cluster.replicas": replica_count})
    write_shards(job.directory / "shards", 4096)
    job.start_training()
    with job.check_promises():
        job.wait_for_replicas()
        workers = job.run.read_workers()
        with slow_processes([worker.pid for worker in workers.values() if worker.stage == stage], 10):
            wait_for_steps_of_standby(job, stage)
            job.export_checkpoint("checkpoint")
        job.wait_for_commit_records(
            lambda records: sorted(member.slot for member in records[stage].get_members()) == [*range(replica_count)]
        )
        job.wait_for_progress()
        assert job.run.read_workers() == workers
    job.assert_audit_passes()


def test_spare_of_a_local_run_takes_a_slow_stage(create_job):
    job = create_job({"cluster.replicas": 1, "cluster.spares": 1, "model.width": 64, "data.microbatch_frames": 256})
    job.start_training()
    job.wait_for_replicas()
    spare_ids = wait_until(lambda: [name for name, item in job.run.read_workers().items() if item.stage is None])
    wait_for_idle_standby(job, 1, spare_ids)
    with slow_processes([worker.pid for worker in job.run.read_workers().values() if worker.stage == 1], 10):
        job.wait_for_commit_records(lambda records: records[1].leader.worker_id in spare_ids)
        job.wait_for_progress()
        wait_until(lambda: any(item["is_standby"] for item in job.get_status()["stages"][1]["replicas"]))
    job.assert_audit_passes()


def test_sole_replica_that_gets_sigterm_hands_its_stage_to_a_standby(create_job, cluster_settings):
    job = create_job(cluster_settings | THROTTLED | {"cluster.replicas": 1, "cluster.durable_copies": 2})
    machines = {name: job.start_worker(name) for name in "abc"}
    (member,) = (item for item in job.wait_for_replicas()[1].get_members() if not item.is_standby)
    wait_for_idle_standby(job, 1, job.run.read_workers().keys())
    with job.check_promises():
        remove_machines(job, {member.host: machines[member.host]})
        wait_for_steps_of_standby(job, 1)
        job.wait_for_progress()
        job.start_worker("d")
        job.wait_for_commit_records(lambda records: (records[1].leader.host, records[1].leader.slot) == ("d", 0))
        job.wait_for_progress()
    job.assert_audit_passes()


def test_standby_of_a_pytorch_stage_takes_over_a_slow_worker_and_counts_each_batch_once(create_job):
    job = create_pytorch_job(create_job, THROTTLED, 400)
    job.block_completion()
    training = job.start_training()
    job.wait_for_replicas()
    with slow_processes(job.get_pids(0), 10):
        wait_for_steps_of_standby(job, 0)
    job.allow_completion()
    assert training.wait_for_exit() == 0, training.read_output()
    (count,) = (
        item for name, item in load_file(job.final_directory / "model.safetensors").items() if "tracked" in name
    )
    assert count == 400
    job.assert_audit_passes()


@pytest.mark.parametrize("stage", [0, 1])
def test_standby_continues_the_buffers_of_a_sole_replica_with_each_batch_once(create_job, stage):
    job = create_pytorch_job(create_job, THROTTLED | {"model.arguments.counts_passes": True}, 700)
    job.block_completion()
    training = job.start_training()
    job.wait_for_replicas()
    with slow_processes(job.get_pids(stage), 10):
        wait_for_steps_of_standby(job, stage)
    job.allow_completion()
    assert training.wait_for_exit() == 0, training.read_output()
    tensors = load_file(job.final_directory / "model.safetensors")
    assert [item.tolist() for name, item in tensors.items() if name.endswith("visits")] == [[100] * 7] * 2
    job.assert_audit_passes()


def test_failed_build_of_a_standby_does_not_stop_the_job(create_job):
    job = create_pytorch_job(create_job, {"model.arguments.fails_again": True})
    job.start_training()
    log_path = job.run_directory / "workers" / "0001-00" / "log.jsonl"
    wait_until(lambda: log_path.exists() and "no standby of stage 0" in log_path.read_text(), job.describe_state)
    job.wait_for_progress()
