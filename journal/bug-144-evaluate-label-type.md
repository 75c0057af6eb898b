# Bug 144: evaluate label type

- **Found by:** The model-run clients and connectors check.
- **Symptom:** A classifier was scored by squared error.
- **Cause:** The label type was not recorded.
- **Fix:** It is recorded and compared.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** One field in the job record.
