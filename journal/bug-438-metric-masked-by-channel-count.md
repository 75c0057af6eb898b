# Bug 438: a metric or a scaled mask used the channel count as lengths

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With crops of shape (1, time), a metric was 0.0008 instead of 0.0036, and a loss that masks by `2 * lengths`
  used 2 samples a clip.
- **Cause:** The check of bug 400 covered only the loss, and only a mask that ends at `lengths`.
- **Fix:** It changes the second half of the targets' last axis, for the loss and each metric. If a result ignores that with
  the batch's lengths, but not with that axis's size, the start refuses the job and names `data.time_axis`.
- **Test:** `tests/unit/test_pytorch_layouts.py`
- **Cost:** Up to four calls of each such function at the start.
