# Bug 57: held out rows

- **Found by:** The model-run `connectors` check.
- **Symptom:** Marked rows went to `train`.
- **Cause:** Only the first word of a split counted, and recordings and groups did not pass theirs on.
- **Fix:** Any word counts, held-out words win, and splits are inherited.
- **Test:** `tests/unit/test_manifest_splits.py`
- **Cost:** A `subset` column with only held-out names is now refused.
