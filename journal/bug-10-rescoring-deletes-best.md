# Bug 10: deleting `scores.json` deleted the best checkpoint

- **Found by** the model-run `operator` check (`rescoring_deletes_best`).
- **Symptom.** After the file was deleted as an error advised, `best` moved to the newest checkpoint and retention deleted the best one.
- **Cause.** Only the newest unscored checkpoint was evaluated, and retention protected only scored ones.
- **Fix.** Every checkpoint that has no score at the monitor's start is retained until it has one. All are evaluated before
  `best` moves or early stopping is decided. An interrupt in between leaves them unscored, and so protected at the next start.
- **Test.** `test_checkpoints_are_scored_before_retention_after_the_scores_are_deleted` in `tests/cluster/test_run_results.py`.
- **Cost.** Until they are scored, those checkpoints are kept in addition to the protected ones. One that cannot be evaluated stays.
