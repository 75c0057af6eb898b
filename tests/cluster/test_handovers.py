"""The promises hold while leaders hand over continually, with kills, stops, partitions and checkpoints among that."""

import os
import random
import time

from safetensors.numpy import load_file

from tests.cluster.support import slow_processes
from tests.cluster.test_standbys import create_pytorch_job
from tests.hooks import handovers
from tests.promises.jobs import inject_random_fault

HANDOVER_COUNT = int(os.environ.get("KINETIC_TEST_HANDOVER_COUNT", "1000"))
ROUND_COUNT = max(4, HANDOVER_COUNT // 250)
FAULT_SECONDS_MAX = 2.0


def wait_for_handovers(job, count):
    job.wait_for_commit_records(lambda records: sum(record.handover_count for record in records.values()) >= count)


def test_promises_hold_under_continual_handovers(create_job):
    job, generator = create_job({"model.stages": 2, "limits.max_unsaved_steps": 64}), random.Random(0)
    job.environment |= handovers.create_environment(job.directory)
    command = job.start_training()
    with job.check_promises():
        for index in range(1, ROUND_COUNT + 1):
            wait_for_handovers(job, index * HANDOVER_COUNT // ROUND_COUNT)
            job.export_checkpoint(f"checkpoint-{index}")
            (path := handovers.get_partition_path(job.directory, generator.choice(job.get_pids(index % 2)))).touch()
            time.sleep(generator.uniform(0, FAULT_SECONDS_MAX))
            path.unlink()
            inject_random_fault(job.run, command.process.pid, generator, FAULT_SECONDS_MAX)
            job.wait_for_progress()
    job.assert_audit_passes()


def test_pytorch_buffers_count_each_batch_once_under_continual_handovers(create_job):
    job = create_pytorch_job(create_job, {"cluster.replicas": 2, "limits.max_unsaved_steps": 4}, 600)
    job.environment |= handovers.create_environment(job.directory)
    job.block_completion()
    training = job.start_training()
    wait_for_handovers(job, 20)
    job.allow_completion()
    assert training.wait_for_exit() == 0, training.read_output()
    tensors = load_file(job.final_directory / "model.safetensors")
    assert [tensor for name, tensor in tensors.items() if "tracked" in name] == [600]
    job.assert_audit_passes()


def test_slow_leader_of_a_sole_stage_hands_over(create_job):
    job = create_job({"model.stages": 1, "cluster.replicas": 3})
    job.start_training()
    with job.check_promises():
        job.wait_for_replicas()
        job.wait_for_progress()
        record = job.wait_for_commit_records(lambda records: records[0].commit)[0]
        with slow_processes([job.run.read_workers()[record.leader.worker_id].pid], 10):
            job.wait_for_commit_records(lambda records: records[0].handover_count > record.handover_count)
        job.wait_for_progress()
    job.assert_audit_passes()
