# Bug 84: ffmpeg input options

- **Found by:** The model-run `connectors` check.
- **Symptom:** Audio played at half speed.
- **Cause:** Options before `-i` were taken for output options.
- **Fix:** They must agree with the file's suffix, or the clip is invalid.
- **Test:** `tests/unit/test_prepare_alignment.py`
- **Cost:** None measured.
