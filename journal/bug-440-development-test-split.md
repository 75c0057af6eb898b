# Bug 440: `dev-test` rows counted as test rows

- **Found by:** An independent, model-run check of manifests.
- **Symptom:** The test set was merged into validation: 25 clips instead of 10.
- **Cause:** The fix of bug 410 preferred the word `test` in any name.
- **Fix:** `dev` directly before `test` marks validation rows.
- **Test:** `tests/unit/test_data_manifests.py`
- **Cost:** None.
