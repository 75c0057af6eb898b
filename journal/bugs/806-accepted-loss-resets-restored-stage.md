# 806: `--accept-loss` resets a stage of a `--from` job

**Found by** the model-run `operator` check (`accept_loss_resets_restored_stage`).

**Symptom.** The last stage lost its only disk. It returned to the start checkpoint, its lost batches stayed complete, and the job hung.

**Cause.** In a `--from` job, batches can be complete before a stage's first commit. The recovery did not know which, so it ignored all of them.

**Fix.** If some stage has no version, the coordinator reads the start checkpoint's manifest, which that stage would need anyway. A complete batch
beyond the checkpoint's proves a save, and the recovery refuses, as without `--from`. It also refuses while the checkpoint is unreadable. Otherwise
the first stage issues again what has become complete since the start, if the stage has a predictor: it may have saved only feedback.
A job without `--from` has the empty start state, so the flag `has_checkpoint` is gone.

**Rejected.** The cut as a field of the job record: runs of earlier formats would lack it.

**Tests.** The last two of `tests/simulation/test_backups.py`.

**Cost.** One read of the manifest for each survey in which a stage has no version.
