# Bug 154: header parse race

- **Found by:** The model-run compatibility test check.
- **Symptom:** A start raised `SystemError` now and then.
- **Cause:** Threads parsed `.npy` headers with `ast`, which is not thread-safe in Python 3.11.7.
- **Fix:** The calling thread parses them.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** None measured.
