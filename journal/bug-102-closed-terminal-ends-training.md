# Bug 102: a closed terminal or pipe ended training

- **Found by** the model-run `monitor` check (`train_ends_without_stderr`).
- **Symptom.** The workers were stopped at the next progress line.
- **Cause.** The write error propagated into the loop that follows the run.
- **Fix.** The command line discards what it cannot write to stderr, and `train` and `monitor` also to stdout. A worker's
  last flush no longer changes its exit code.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** None.
