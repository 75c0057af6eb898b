# Bug 69: in place augmentation

- **Found by:** The model-run `connectors` check.
- **Symptom:** Masks accumulated over epochs.
- **Cause:** The check repeated one seed, and so one mask.
- **Fix:** A new job reads every microbatch twice, with another seed between, and refuses a difference.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** A new job reads three epochs instead of one. Not checked without `verify_values`.
