# Bug 127: export without digest

- **Found by:** The model-run operator's tools check.
- **Symptom:** An early export had no data digest.
- **Cause:** See bug 126.
- **Fix:** See bug 126.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** See bug 126.
