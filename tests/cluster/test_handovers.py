"""The promises hold while leaders hand over continually, with kills, stops and checkpoints among the handovers."""

import os
import random

from tests.hooks import handovers
from tests.promises.jobs import inject_random_fault

HANDOVER_COUNT = int(os.environ.get("KINETIC_TEST_HANDOVER_COUNT", "1000"))
ROUND_COUNT = max(4, HANDOVER_COUNT // 250)


def count_handovers(commit_records):
    return sum(record.handover_count for record in commit_records.values())


def test_promises_hold_under_continual_handovers(create_job):
    job, generator = create_job({"model.stages": 2, "limits.max_unsaved_steps": 64}), random.Random(0)
    (switch_path := job.directory / "handovers").touch()
    job.environment |= handovers.create_environment(switch_path)
    command = job.start_training()
    with job.check_promises():
        for index in range(1, ROUND_COUNT + 1):
            count = index * HANDOVER_COUNT // ROUND_COUNT
            job.wait_for_commit_records(lambda commit_records, count=count: count_handovers(commit_records) >= count)
            job.export_checkpoint(f"checkpoint-{index}")
            inject_random_fault(job.run, command.process.pid, generator, 2.0)
            job.wait_for_progress()
        switch_path.unlink()
        job.wait_for_progress()
    job.assert_audit_passes()
