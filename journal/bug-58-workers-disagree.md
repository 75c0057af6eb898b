# Bug 58: workers disagree

- **Found by:** The model-run `connectors` check.
- **Symptom:** Workers trained on held-out examples.
- **Cause:** Workers compared no float values.
- **Fix:** Each first-stage worker compares the sample strictly, and the whole digest if an epoch reads in 30 s.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** Up to 30 s at the start of a first-stage worker or guest.
