# Bug 83: missing label

- **Found by:** The model-run `connectors` check.
- **Symptom:** `NA` became a class.
- **Cause:** Its spelling was not listed.
- **Fix:** It is refused, among names too unless `--label-type class` is set.
- **Test:** `tests/unit/test_prepare_alignment.py`
- **Cost:** That option, for a class with such a name.
