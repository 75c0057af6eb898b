# Bug 5: the monitor exported another job's model

- **Found by** the model-run `monitor` check (`monitor_exports_other_job`).
- **Symptom.** After the job file was edited for the next job, the running monitor exported that job's weights, deleted its
  own job's checkpoints for them, and exited 0.
- **Cause.** Every export and evaluation parsed the job file again.
- **Fix.** They use `Run.reopen`, which keeps the store settings from the start and makes each request conditional on the run id.
- **Test.** `test_monitor_follows_its_job_after_the_job_file_is_edited` in `tests/cluster/test_run_results.py`.
- **Cost.** None.
