# Bug 434: a loss truncated each clip to one output

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** The model ended at an L1 error of 0.54. It now ends at 0.0029.
- **Cause:** Each clip's targets had the shape (time, 1), which passed the test of their order as in bug 433.
- **Fix:** That of bug 433.
- **Test:** `tests/unit/test_pytorch_target_axis.py`
- **Cost:** That of bug 433.
