# Bug 153: frame labels 11025 hz

- **Found by:** The model-run clients and connectors check.
- **Symptom:** Correct labels were refused.
- **Cause:** The hop is 9.977 ms.
- **Fix:** The count is also compared at 10 ms.
- **Test:** `tests/unit/test_prepare_alignment.py`
- **Cost:** None measured.
