# Bug 118: a damaged checkpoint stayed `best`

- **Found by** a model-run test of the clients.
- **Symptom.** Retention deleted intact checkpoints, and `train` reported the damaged one.
- **Cause.** Selection tested only that the directory exists.
- **Fix.** The best and the last healthy checkpoint are verified at a resume, before each periodic checkpoint and before
  `best` is linked. A damaged one is logged and kept, and loses its score.
- **Test.** `tests/cluster/test_checkpoint_scores.py`.
- **Cost.** Those one or two checkpoints are read twice for each periodic checkpoint.
