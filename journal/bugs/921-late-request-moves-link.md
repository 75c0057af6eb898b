# 921: A late request moves a link back

- **Found by:** a model's review of the uploader during the fix of 801.
- **Symptom:** A PUT of `latest` or `best` that has timed out and been repeated can still arrive, after a newer one.
- **Cause:** The links were written unconditionally.
- **Fix:** Each write has `If-Match` with the ETag that was read.
- **Test:** `tests/cluster/test_uploads.py`: the `delay_request` cases.
- **Cost:** An S3 server must accept `If-Match` on PUT, as it must `If-None-Match` already.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
