# 832: standbys corrupted buffers that the loss or only some passes update

- **Found by** the model-run `core` check (`standbys_corrupt_loss_buffers`).
- **Symptom.** With one replica and a slow worker, a loss module's ring buffer was saved with rows that no pass had written, with exit 0.
- **Cause.** A sole replica continues from its own results and sends differences, which is right only while it is alone. One sample pass,
  without the loss, decided whether the job could have standbys and elastic joiners.
- **Fix.** No sample decides. With one replica, any persistent buffer other than BatchNorm's keeps the replica alone.
- **Rejected.** More sample passes: a change may depend on the data or come late. The rules of several replicas: they drop updates of a
  queue. Not yet tried, and it would fix bug 600 too: the leader refuses a sum whose start values are not its own, so that the batch is
  replayed.
- **Test.** `test_sole_replica_stays_alone_if_any_pass_could_change_a_buffer` in `tests/unit/test_pytorch_buffers.py`.
- **Cost.** **Availability:** such a job has no standbys even if its buffer is a constant, which widens bug 600. `persistent=False` or a
  frozen parameter keeps them.
