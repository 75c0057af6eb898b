# 832: standbys corrupted buffers that the loss or only some passes update

- **Found by** the model-run `core` check (`standbys_corrupt_loss_buffers`).
- **Symptom.** With one replica and a slow worker, a loss module's ring buffer was saved with rows that no pass had written, with exit 0.
- **Cause.** A sole replica continues from its own results and sends differences, which is right only while it is alone. One sample pass,
  without the loss, decided whether the job could have standbys and elastic joiners.
- **Fix.** No sample decides. With one replica, any persistent buffer other than BatchNorm's kept the replica alone. The fix of [600](600-no-standbys-with-buffers.md) has replaced that rule.
- **Rejected.** More sample passes: a change may depend on the data or come late. The rules of several replicas: they drop updates of a
  queue.
- **Test.** `tests/unit/test_pass_sequence.py`.
- **Cost.** **Availability:** until then, such a job had no standbys even if its buffer was a constant.
