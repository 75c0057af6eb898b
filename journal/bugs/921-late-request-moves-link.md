# 921: A late request moves a link back

- **Found by:** a model's review of the uploader during the fix of 801.
- **Symptom:** A PUT of `latest` or `best` that has timed out and been repeated can still arrive, after a newer one.
- **Cause:** The links were written unconditionally.
- **Fix:** Each write has `If-Match` with the ETag that was read.
- **Test:** `tests/cluster/test_uploads.py`: the `delay_request` cases.
- **Cost:** None. A store without `If-Match` lacks this protection ([1041](1041-store-without-if-match.md)).

The options and the failed attempts are in [object-storage.md](../object-storage.md).
