# Bug 91: infinite cut set

- **Found by:** The model-run `connectors` check.
- **Symptom:** `cuts.repeat()` hung.
- **Cause:** It was listed to its end.
- **Fix:** Its chain of sources is checked first.
- **Test:** `tests/unit/test_data_factory.py`
- **Cost:** None measured.
