# Bug 11: repaired example

- **Found by:** The model-run `connectors` check.
- **Symptom:** A run could not resume after its invalid example was repaired.
- **Cause:** The fingerprint hashed sampled values, the invalid one included.
- **Fix:** A layout fingerprint covers no values. After a repair the full digest decides, or the tolerant sample without
  `verify_values`.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** Three fields in the job record. A repair must keep the length of its example.
