"""A new machine that has to choose among several silent stages ends up in the one that stays without a worker."""

from kinetic import api
from kinetic.job.recovery.rollback import read_roster
from tests.cluster.support import THROTTLED, wait_until


def test_replacement_moves_to_the_stage_whose_machine_does_not_return(create_job, cluster_settings):
    settings = {"model.stages": 3, "cluster.durable_copies": 3, "cluster.failure_timeout_seconds": 0.75}
    job = create_job(cluster_settings | THROTTLED | settings)
    machines = [job.start_worker(f"machine-{stage}", "--stage", stage) for stage in range(3)]
    job.wait_for_progress()
    api.stop_run(job.location)
    assert [machine.wait_for_exit() for machine in machines] == [0, 0, 0]
    api.resume_run(job.location)

    machines = [job.start_worker(f"machine-{stage}", "--stage", stage) for stage in range(3)]
    job.wait_for_progress()  # With fewer disks, a start needs the operator.
    for machine in machines[:2]:  # The third verifies the store, without which no stage starts.
        machine.kill_group()
    job.start_worker("replacement")
    records = job.wait_for_commit_records(
        lambda items: any(item.leader.host == "replacement" for item in items.values())
    )
    chosen_stage = int(records[1].leader.host == "replacement")
    job.start_worker(f"machine-{chosen_stage}", "--stage", chosen_stage)
    wait_until(lambda: job.run.read_commit_records()[1 - chosen_stage].leader.host == "replacement", job.describe_state)
    job.wait_for_progress()


def test_replacement_that_starts_before_every_disk_needs_no_operator_with_enough_copies(create_job, cluster_settings):
    settings = {"model.stages": 5, "cluster.durable_copies": 3, "cluster.failure_timeout_seconds": 0.75}
    job = create_job(cluster_settings | THROTTLED | settings | {"cluster.replicas": 1})
    machines = [job.start_worker(f"machine-{stage}", "--stage", stage) for stage in range(5)]
    job.wait_for_progress()
    wait_until(lambda: len((roster := read_roster(job.run.store)).hosts) == 5 and not roster.absent_count)
    job.wait_for_progress()
    api.stop_run(job.location)
    assert [machine.wait_for_exit() for machine in machines] == [0] * 5
    api.resume_run(job.location)

    replacement = job.start_worker("replacement")
    wait_until(lambda: "the recovery waits" in replacement.read_output(), replacement.read_output)
    for stage in range(4):
        job.start_worker(f"machine-{stage}", "--stage", stage)
    wait_until(lambda: job.run.read_commit_records()[4].leader.host == "replacement", job.describe_state)
    job.wait_for_progress()


def test_replacement_that_starts_before_every_disk_ends_up_in_the_unserved_stage(create_job, cluster_settings):
    settings = {"model.stages": 2, "cluster.durable_copies": 2, "cluster.failure_timeout_seconds": 0.75}
    job = create_job(cluster_settings | THROTTLED | settings)
    machines = [job.start_worker(f"machine-{stage}", "--stage", stage) for stage in range(2)]
    job.wait_for_progress()
    api.stop_run(job.location)
    assert [machine.wait_for_exit() for machine in machines] == [0, 0]
    api.resume_run(job.location)

    replacement = job.start_worker("replacement")
    wait_until(lambda: "the recovery waits" in replacement.read_output(), replacement.read_output)
    job.start_worker("machine-0", "--stage", 0)
    expected = ("failure domain machine-1 has a disk that has not reported",)
    wait_until(lambda: (report := api.recover_run(job.location)).risks == expected and not report.obstacles)
    wait_until(lambda: api.recover_run(job.location, accept_loss=True).is_recovered, job.describe_state)
    wait_until(lambda: job.run.read_commit_records()[1].leader.host == "replacement", job.describe_state)
    job.wait_for_progress()
