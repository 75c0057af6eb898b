# Bug 82: clip in both splits

- **Found by:** The model-run `connectors` check.
- **Symptom:** A held-out clip was trained on.
- **Cause:** Clips were compared as written.
- **Fix:** They are compared after their headers resolve them. A tolerance of 0.25 s for all lengths merged distinct
  segments, so it applies only to open ends.
- **Test:** `tests/unit/test_prepare_alignment.py`
- **Cost:** None measured.
