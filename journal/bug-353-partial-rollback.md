# Bug 353: a rollback to a backup that left one newer data directory

- **Found by** reading, in an independent, model-run check of the operator's tools; reproduced with real workers, etcd and `durable_copies = 1`.
- **Symptom.** With a newer first stage, the job stayed in `starting`. With a newer later stage, it continued and `audit` passed.
- **Cause.** The newer directory brings its own stage's record forward, and no disk knows the later commits of the others.
- **Fix.** A leader fails the job if, for 10 failure timeouts, it lacks batches that the first stage has recorded as complete, and still holds its term.
- **Test.** `tests/cluster/test_partial_rollback.py`.
- **Cost.** One comparison of ledgers in each poll of the store.

## A newer later stage

- **Cause.** The earlier stages replayed against its newer weights, as after a crash, so no ledger showed the rollback.
- **Fix.** Each commit record keeps the previous stage's history (bug 293), as its leader has read it. Once that stage commits on
  another branch, the leader fails the job, and the audit reports it. A resume accepts the mixed stages, as the message says.
- **Rejected.** A bound on the distance between saved steps misses a rollback of less than `max_unsaved_steps`, and would refuse a
  healthy job whose resume has lowered that limit.
- **Test.** `test_job_fails_once_if_only_the_last_stage_is_newer_than_the_backup`.
- **Cost.** The older stage commits until the later one's next poll, a third of a failure timeout at most.
