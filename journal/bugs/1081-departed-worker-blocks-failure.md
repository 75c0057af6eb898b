# 1081: after a spare had left, a bug in the user's code no longer failed the job

- **Found by** a model-run test of the fixes.
- **Symptom.** The last machine crashed five times, and the job stalled. The fix of bug 853 caused it.
- **Cause.** The error awaited its repetition on another machine, and the record of a worker that has left counted as one.
- **Fix.** Only a worker that answers a probe, and may serve the stage, counts.
- **Test.** `test_repeated_error_fails_the_job_unless_a_running_spare_can_try` in `tests/unit/test_worker_failures.py`.
- **Cost.** One round of probes for each repeated error.
