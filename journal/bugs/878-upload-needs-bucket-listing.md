# 878: Credentials that are limited to a prefix cannot upload

- **Found by:** the model-run `review` check.
- **Symptom:** `cannot list ...: PermissionError`.
- **Cause:** An empty prefix was told from a missing bucket by listing the bucket's root.
- **Fix:** The error of the prefix's own listing tells them apart.
- **Test:** `tests/cluster/test_uploads.py`: `test_credentials_may_be_limited_to_the_prefix`.
- **Cost:** None.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
