# Bug 410: `cv-valid-test` rows were merged into the validation split

- **Found by:** An independent, model-run check of manifests.
- **Symptom:** With Common Voice 1's set names, 20 clips were held out instead of 10.
- **Cause:** The first held-out word of a name gave its split.
- **Fix:** A name with a validation word and a test word marks test rows.
- **Test:** `tests/unit/test_data_manifests.py`
- **Cost:** None.
