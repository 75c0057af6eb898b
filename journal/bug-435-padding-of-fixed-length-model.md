# Bug 435: a model of one length was trained on padding

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With position embeddings and targets padded with -100, the L1 error was 0.40. It is now 0.087.
- **Cause:** The fix of bug 402 took the targets for one vector a clip if its cropped pass raised.
- **Fix:** They then count as one value a frame. If probed targets vary after a clip's end, they may be either, so the start
  refuses them and names a remedy for each meaning.
- **Test:** `tests/unit/test_pytorch_layouts.py`
- **Cost:** If a model takes `lengths` and accepts only one length, its one target vector a clip must have another size than
  that length.
