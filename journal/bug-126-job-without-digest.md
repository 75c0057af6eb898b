# Bug 126: job without digest

- **Found by:** The model-run operator's tools check.
- **Symptom:** A killed creator left a job without a data digest.
- **Cause:** The record was stored first.
- **Fix:** The digest is computed before the record is stored.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** Machines that start together all read the data. The test covers the stored digest, and only the case kills
  the creator.
