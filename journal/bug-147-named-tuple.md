# Bug 147: named tuple

- **Found by:** The model-run clients and connectors check.
- **Symptom:** `label_lengths` was read as `lengths`.
- **Cause:** Names were ignored.
- **Fix:** Names that contradict their positions decide.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** None measured.
