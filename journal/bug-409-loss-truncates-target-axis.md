# Bug 409: a loss that truncates its last axis compared one output with all targets

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With `n = min(outputs.shape[-1], labels.shape[-1])`, the model ended at an L1 error of 0.81 instead of 0.079.
- **Cause:** The targets had their axis of size 1, so `n` was 1. The guard does not take (rows, 1) against (1,) for a broadcast.
- **Fix:** The loss gets the test of bug 401. If it depends on the targets' order only without that axis, the axis is removed.
  Always preferring the data's own shape was rejected: a pairwise loss with `labels - labels.T` relies on the documented axis.
- **Test:** `tests/unit/test_pytorch_target_axis.py`
- **Cost:** With one float target a row, a start calls the loss 2 to 36 more times.
