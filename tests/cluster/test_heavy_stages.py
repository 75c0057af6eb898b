"""Passes that outlast the failure timeout, an out-of-memory error, and large allocations."""

import pytest
from safetensors.numpy import load_file

from kinetic.learning.optimizer import _AVERAGES_NAME, _Averages
from tests.cluster.support import MICROBATCH_FRAMES, THROTTLED, write_shards

STATE_ITEM_COUNT, GARBAGE_MEBIBYTES = 6_000_000, 256
MODEL_SOURCE = f"""
import ctypes
import os
from pathlib import Path

import psutil
import torch
from torch import nn

from kinetic.pytorch import Pipeline

LOG_PATH = Path(__file__).with_name("faults.txt")
START_MEBIBYTES = []


class Layer(nn.Linear):
    sleep_seconds, holds_gil, runs_out_of_memory, call_count, long_pass_count = 0, False, False, 0, 0

    def is_long_pass(self):
        # A slow replica may get no further batch, so another one makes its remaining long passes.
        if self.call_count in (50, 51):
            return LOG_PATH.read_text().split()[::2].count(str(self.out_features)) < self.long_pass_count
        return self.call_count in (20, 21)

    def forward(self, values):
        self.call_count += self.training
        is_out_of_memory = self.runs_out_of_memory and self.call_count == 20 and not LOG_PATH.exists()
        if is_out_of_memory or (self.sleep_seconds and self.training and self.is_long_pass()):
            with LOG_PATH.open("a") as log:
                print(self.out_features, os.getpid(), file=log)
            if is_out_of_memory:
                raise torch.OutOfMemoryError("CUDA out of memory")
            (ctypes.PyDLL if self.holds_gil else ctypes.CDLL)(None).usleep(round(1e6 * self.sleep_seconds))
        return super().forward(values)


class LazyOptimizer(torch.optim.SGD):
    def step(self):
        for parameter in self.param_groups[0]["params"][:1]:
            self.state[parameter].setdefault("counts", torch.zeros({STATE_ITEM_COUNT})).add_(1)
        super().step()


def build_model(sleep_seconds=0, holds_gil=False, runs_out_of_memory=False, long_pass_count=0):
    stages = [Layer(8, 16), Layer(16, 4)]
    stages[0].long_pass_count = stages[1].long_pass_count = long_pass_count
    stages[0].sleep_seconds = stages[1].sleep_seconds = sleep_seconds
    stages[0].holds_gil = stages[1].holds_gil = holds_gil
    stages[1].runs_out_of_memory = runs_out_of_memory
    return stages


def build_locking_model():
    def hold_lock(*_):
        if os.getpid() != os.getsid(0):  # not in the launcher's checks
            ctypes.PyDLL(None).usleep(1_000_000)

    stages = build_model()
    stages[1].register_forward_pre_hook(hold_lock)
    return stages


def read_private_mebibytes():
    memory = psutil.Process().memory_info()
    return (memory.rss - memory.shared) >> 20


def build_model_with_garbage():
    def log_growth(*_):
        with LOG_PATH.open("a") as log:
            print(read_private_mebibytes() - START_MEBIBYTES[0], file=log)

    stages = build_model()
    if "kinetic.worker.supervisor" in psutil.Process().cmdline():
        START_MEBIBYTES.append(read_private_mebibytes())
        # The retained tensor follows the others on the heap, and the cycle delays their release until a collection.
        *garbage, stages[0].retained = [torch.ones(1 << 18) for _ in range({GARBAGE_MEBIBYTES})]
        garbage.append(garbage)
        stages[0].register_forward_pre_hook(log_growth)
    return stages


def build_lazy_pipeline():
    return Pipeline(build_model(), create_optimizer=lambda parameters, rate: LazyOptimizer(parameters.values(), rate))
"""


@pytest.fixture
def create_heavy_job(create_job):
    def create(settings, microbatch_count):
        defaults = {"model.factory": "heavy_model:build_model", "model.stages": 2, "data.path": "shards"}
        job = create_job(defaults | settings, microbatch_count)
        (job.directory / "heavy_model.py").write_text(MODEL_SOURCE)
        write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
        return job

    return create


@pytest.mark.parametrize(("replica_count", "holds_gil"), [(1, False), (2, False), (1, True), (2, True)])
@pytest.mark.usefixtures("without_standbys")
def test_passes_longer_than_the_failure_timeout_cause_no_election_and_keep_the_step_size(
    create_heavy_job, replica_count, holds_gil
):
    settings = {"model.arguments.sleep_seconds": 2.5, "cluster.failure_timeout_seconds": 1.5}
    settings |= {"model.arguments.holds_gil": holds_gil, "cluster.replicas": replica_count}
    job = create_heavy_job(settings | {"model.arguments.long_pass_count": 2 * replica_count}, 200)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    fields = (job.directory / "faults.txt").read_text().split()
    long_passes, pids = fields[::2], set(map(int, fields[1::2]))
    workers = job.run.read_workers()
    assert pids <= {worker.pid for worker in workers.values()}, "a worker was restarted"
    assert min(map(long_passes.count, ("16", "4"))) >= 2 * replica_count
    for commit_record in job.run.read_commit_records().values():
        assert (commit_record.term - commit_record.handover_count, commit_record.commit.state.step) == (1, 200 // 4)
        assert workers[commit_record.leader.worker_id].pid in pids, "the leader made no long pass"
    job.assert_audit_passes()


@pytest.mark.usefixtures("without_standbys")
def test_stage_saves_its_steps_while_every_pass_holds_the_interpreter_lock(create_heavy_job):
    settings = {"model.factory": "heavy_model:build_locking_model", "training.microbatches_per_step": 1}
    job = create_heavy_job(settings | {"cluster.replicas": 1}, 10_000)
    job.start_training()
    commit_record = job.wait_for_commit_records(lambda commit_records: commit_records[1].commit.state.step >= 4)[1]
    assert commit_record.term == 1 and commit_record.step < 20


def test_one_out_of_memory_error_does_not_stop_the_job(create_heavy_job):
    job = create_heavy_job({"model.arguments.runs_out_of_memory": True, "cluster.replicas": 1}, 200)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    assert (job.directory / "faults.txt").read_text().split()[::2] == ["4"]
    job.assert_audit_passes()


@pytest.mark.usefixtures("without_standbys")
def test_worker_releases_the_memory_that_the_factory_no_longer_uses(create_heavy_job):
    job = create_heavy_job({"model.factory": "heavy_model:build_model_with_garbage", "cluster.replicas": 1}, 16)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    assert int((job.directory / "faults.txt").read_text().split()[-1]) < GARBAGE_MEBIBYTES / 2


def test_large_lazily_created_optimizer_state_is_saved_and_survives_a_failover(create_heavy_job):
    job = create_heavy_job({"model.factory": "heavy_model:build_lazy_pipeline", **THROTTLED}, 160)
    job.block_completion()
    job.log_passes()
    launcher = job.start_training()
    term = job.wait_for_replicas()[1].term
    job.kill_in_pass(job.get_pids(1)[0])
    job.allow_completion()
    assert launcher.wait_for_exit() == 0, launcher.read_output()
    job.assert_lost_passes_were_repeated()
    assert job.run.read_commit_records()[1].commit.id.term > term
    states = load_file(job.final_directory / "optimizer.safetensors")
    first, last = (states[name] for name in sorted(states) if states[name].size == STATE_ITEM_COUNT)
    assert (last.min(), last.max()) == (40, 40)
    # The first stage's optimizer waits until its head has warmed up or a true gradient arrives, so timing decides.
    step_count = _Averages(*states[f"0/{_AVERAGES_NAME}"][1:]).weight_step_count
    assert first.min() == first.max() == step_count >= 30
    job.assert_audit_passes()
