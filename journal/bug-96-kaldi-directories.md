# Bug 96: kaldi directories

- **Found by:** The model-run `connectors` check.
- **Symptom:** Ordinary directories were refused.
- **Cause:** Three syntaxes were unknown.
- **Fix:** `-map_channel`, AMI's sox options and ESPnet's archive entries are read.
- **Test:** `tests/unit/test_prepare_alignment.py`
- **Cost:** None measured.
