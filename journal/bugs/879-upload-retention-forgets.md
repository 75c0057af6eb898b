# 879: Each restart leaves uploads that are never deleted

- **Found by:** the model-run `connectors` check.
- **Symptom:** The prefix of a preemptible job grew without a bound.
- **Cause:** Only uploads in the process's memory were deleted.
- **Fix:** Retention lists the prefix, and also deletes the old and unfinished uploads from before the start.
- **Test:** `tests/cluster/test_uploads.py`: `test_retention_continues_after_restarts`.
- **Cost:** A few listings for each checkpoint. An old upload now goes even if a lost output directory had retained it.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
