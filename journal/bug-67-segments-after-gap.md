# Bug 67: segments after gap

- **Found by:** The model-run `connectors` check.
- **Symptom:** Segments got later audio.
- **Cause:** Samples were counted across a gap.
- **Fix:** Each recording is scanned for gaps, and a segment whose decoding crosses one is invalid.
- **Test:** `tests/unit/test_prepare_alignment.py`
- **Cost:** One scan for each file and process; MP3 is decoded whole.
