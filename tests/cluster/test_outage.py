"""The stages before a stopped one train up to K, although they cannot save without its disk."""

from tests.cluster.support import stop_processes

STALENESS_STEPS = 1100


def test_default_limit_of_unsaved_steps_does_not_bind_before_the_staleness_limit(create_job):
    settings = {"model.stages": 2, "cluster.replicas": 1, "training.microbatches_per_step": 1}
    settings["cluster.move_workers"] = False  # A standby would replace the stopped stage.
    job = create_job(settings | {"limits.max_staleness_steps": STALENESS_STEPS}, 10**6)
    job.start_training()
    job.wait_for_replicas()
    job.wait_for_progress()
    with stop_processes(job.get_pids(1)):
        job.wait_for_commit_records(lambda records: records[0].step - records[0].feedback_step == STALENESS_STEPS)
        stage = job.get_status()["stages"][0]
        assert stage["step"] - stage["saved_step"] > 1000
