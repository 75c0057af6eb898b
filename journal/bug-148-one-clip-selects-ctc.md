# Bug 148: one clip selects ctc

- **Found by:** The model-run clients and connectors check.
- **Symptom:** One short label list selected CTC.
- **Cause:** Any probe decided.
- **Fix:** Most probes decide, and other examples are invalid.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** None measured.
