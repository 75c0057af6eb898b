# Bug 79: channel first

- **Found by:** The model-run `known` check.
- **Symptom:** Bands were read as time.
- **Cause:** Detection ignored the labels.
- **Fix:** A new job whose labels fit only the last axis must set `data.time_axis`.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** Not checked without `verify_values`.
