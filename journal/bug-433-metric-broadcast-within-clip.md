# Bug 433: a NumPy metric broadcast within each clip

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** A loop over clips reported 0.63 instead of 0.237.
- **Cause:** The test of bug 401 moved targets between clips, which also changes a result that broadcasts within a clip.
- **Fix:** For padded clips, it first rotates each clip's frames within its length. Rolling the whole time axis would move
  padding into the clip, and change either result.
- **Test:** `tests/unit/test_pytorch_target_axis.py`
- **Cost:** Up to 36 more calls at the start of a loss or a metric that has `lengths` and one float a frame.
