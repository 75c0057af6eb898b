# 920: Two jobs or monitors share an upload prefix

- **Found by:** a model-run check, as a lead from reading the code.
- **Symptom:** Two jobs that started together both passed the test for an empty prefix, and overwrote `run-id`, the links and `final`. Two monitors of one run deleted each other's unfinished files.
- **Cause:** `run-id` was written unconditionally and never read again, and each upload first deleted its target.
- **Fix:** `run-id` is created exclusively and checked in every pass. An upload deletes nothing, the links move by compare-and-swap, and retention leaves another running monitor's uploads.
- **Test:** `tests/cluster/test_uploads.py`: `test_second_of_two_runs_that_start_together_is_refused` and `test_two_monitors_of_a_run_keep_each_others_uploads`.
- **Cost:** The second job is refused only after its run directory exists. It resumes with another prefix.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
