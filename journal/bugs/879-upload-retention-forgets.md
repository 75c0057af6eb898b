# 879: Each restart leaves uploads that are never deleted

- **Found by:** the model-run `connectors` check.
- **Symptom:** The prefix of a preemptible job grew without a bound.
- **Cause:** Only uploads in the process's memory were deleted.
- **Fix:** Retention lists the prefix, and also deletes the old and unfinished uploads from before the start.
- **Test:** `tests/cluster/test_uploads.py`: `test_retention_continues_after_restarts`.
- **Cost:** A few listings for each checkpoint. An old upload now goes even if a lost output directory had retained it.

**The last healthy upload.** That fix let a new monitor delete it. The fix of bug 1040, which scores every earlier upload first, had already ended that, although the README still listed it:
`test_new_monitors_keep_the_last_healthy_upload` passed at once. One path remained, since the upload was retained only through its local copy. Once the user had deleted that copy, retention deleted the upload too.
Retention now selects the last healthy one among the uploads' scores (`test_last_healthy_upload_outlasts_the_deletion_of_its_local_copy`). That keeps at most one more upload.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
