# Bug 143: evaluate other split

- **Found by:** The model-run clients and connectors check.
- **Symptom:** `evaluate` scored trained examples.
- **Cause:** It compared no data.
- **Fix:** It refuses another fingerprint unless the layout and the sample agree.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** Changed shards need `--data`.
