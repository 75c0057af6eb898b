# 807: An upload that outlasts retention never completes

- **Found by:** the model-run `connectors` check.
- **Symptom:** On a slow link, no further checkpoint reached the bucket.
- **Cause:** Retention deleted the checkpoint during its upload.
- **Fix:** The selector holds it until the upload ends. The newest and the best checkpoint go first.
- **Test:** `tests/cluster/test_uploads.py`: `test_retention_waits_for_a_running_upload`.
- **Cost:** With a small `checkpoint_count`, one more checkpoint on disk during an upload.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
