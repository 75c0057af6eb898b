# Bug 150: g722 segments

- **Found by:** The model-run clients and connectors check.
- **Symptom:** Segments got other audio.
- **Cause:** FFmpeg seeks by a wrong byte rate.
- **Fix:** G.722 in a container is read from its start. The first test passed without the fix, because newer FFmpeg
  writes the right rate.
- **Test:** `tests/unit/test_prepare_alignment.py`
- **Cost:** Each segment decodes the audio before it.
