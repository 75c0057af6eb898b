# Bug 9: an existing `final` was reported as the result

- **Found by** the model-run `reports` and `operator` checks (`existing_final_checkpoint`, `rollback_keeps_old_final`).
- **Symptom.** An early export named `final`, or the result from before a backup was restored, was reported with its old
  score. The trained weights were never exported.
- **Cause.** The export was skipped if the name existed, and scores were looked up by name.
- **Fix.** The manifest records the checksum of each exported version. At the monitor's start and at the job's end,
  `training/final_checkpoint.py` compares these with the commit records, and the weights if they differ. A `final` of this run
  that is not the result is renamed to `superseded-NNNNNN`. Each score records its manifest's digest, and the monitor
  verifies the model file that it scores.
- **Rejected.** Comparing microbatch counts or ledgers: a job that is trained again from a backup ends with the same ones.
  Refusing at the end: a scheduler then releases the workers that hold the only copies of the result.
- **Test.** The tests of `final` in `tests/cluster/test_run_results.py`.
- **Cost.** One optional field each in the manifest and in `scores.json`. A `final` of an earlier release has no version
  checksums, so on a cluster whose workers have exited only its steps and ledgers are compared.
