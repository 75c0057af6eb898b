# 801: A lost S3 response empties an upload

- **Found by:** the model-run `review` check.
- **Symptom:** `latest` and `best` named a lone manifest, and `train` exited 0.
- **Cause:** The repeated PUT got 412, the clean-up deleted the other files, and the next attempt took the manifest for a checkpoint.
- **Fix:** The outcome of a write is read from the store. A checkpoint counts when every file has been read back, and each pass replaces missing or damaged files, also those of 0.4.0. A link whose target cannot be repaired moves to an intact checkpoint.
- **Test:** `tests/cluster/test_uploads.py`: the `after_a_fault_in_any_write` tests, `test_missing_and_damaged_files_are_repaired` and `test_links_leave_a_checkpoint_that_cannot_be_repaired`.
- **Cost:** Each upload is downloaded once, and again after a restart. The credentials need read access. No format change.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
