# Bug 402: clips of one length with one float for each frame were refused

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With a first stage that takes `lengths`, the loss got targets of shape (frames, time), and raised.
- **Cause:** The targets counted as one vector for each clip, and were repeated for each frame. The data cannot tell the two apart.
- **Fix:** The model decides. The start runs it on a batch that is cropped to half its frames. If the output's shape changes,
  each float belongs to a frame, and padding does not count. Otherwise the loss gets each example's whole output and targets,
  as in PyTorch.
- **Test:** `tests/unit/test_pytorch_layouts.py`
- **Cost:** One more pass at the start of such a job. Its clips still count as one frame each (bug 80).
