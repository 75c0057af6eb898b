# 853: One machine's error failed the whole job

- **Found by** the model-run `review` check (`shard_read_outage_fails_job`, `thread_limit_fails_job`).
- **Symptom.** One machine's S3 outage of 7 to 55 s, or one joining machine's thread limit, ended every machine.
- **Cause.** `_report_failure` took every exception but four types for one that any machine would raise.
- **Fix.** [One classification](../worker-errors.md), whose default ends only the worker.
- **Tests.** `tests/cluster/test_worker_errors.py`, `tests/unit/test_worker_failures.py`.
- **Cost.** A real bug stops the job after its second occurrence, which on one machine takes a restart and a build. The store has a new
  key, `errors`, of at most 32 short reports.
