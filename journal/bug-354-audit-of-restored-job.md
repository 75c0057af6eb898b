# Bug 354: a false violation in a restored job with a stage that had not started

- **Found by** reading, in an independent, model-run check of the operator's tools; reproduced with real workers and etcd.
- **Symptom.** After `--from`, `audit` exited 1: "the store names no saved version, although gradients have returned".
- **Cause.** The batches that were complete in the checkpoint counted as gradients of this run.
- **Fix.** The check leaves out the complete batches of the state before the first stage's first commit. An independent
  attempt deleted those records, so a restored job now uses the oldest state that remains, and the audit exits 3.
- **Test.** `test_restored_job_in_which_a_stage_has_not_started`.
- **Cost.** None.
