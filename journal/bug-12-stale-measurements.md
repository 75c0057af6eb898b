# Bug 12: stale measurements

- **Found by:** The model-run `connectors` check.
- **Symptom:** A new run bucketed by the lengths of an earlier corpus.
- **Cause:** The cache key came from 16 examples.
- **Fix:** A new job always measures and records the digest of the result, which is the cache key. Jobs of 0.3.0 still
  find their old entry once.
- **Test:** `tests/unit/test_data_factory.py`
- **Cost:** Each new job measures again, and each evaluator measures the held-out split.
