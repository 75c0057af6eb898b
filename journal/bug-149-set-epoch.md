# Bug 149: set epoch

- **Found by:** The model-run clients and connectors check.
- **Symptom:** Parts of a long `ConcatDataset` stayed in epoch 0.
- **Cause:** The search skipped long lists.
- **Fix:** Each part has its own search.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** None measured.
