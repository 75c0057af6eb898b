# Bug 390: checkpoints from before a rollback stopped the job early

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** After a rollback to a backup, `monitor` stopped the job before its first step, and exited 0.
- **Cause.** The steps since the best checkpoint were counted up to a checkpoint whose steps had been undone.
- **Fix.** An earlier monitor's checkpoint counts only if the job had saved that many microbatches when this monitor started. It
  can still be the best one.
- **Test.** `test_checkpoints_from_before_a_rollback_cause_no_early_stop`.
- **Cost.** None.
