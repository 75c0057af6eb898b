# Bug 86: rare unseeded augmentation

- **Found by:** The model-run `known` check.
- **Symptom:** The job started, and its resume was refused.
- **Cause:** Only 16 examples were read twice.
- **Fix:** See bug 69.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** See bug 69.
