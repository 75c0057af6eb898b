# 826: A healthy class-weighted job exits 1

- **Found by:** the model-run `learning` check.
- **Symptom:** "The run ended worse than it had been", at the loss of plain PyTorch.
- **Cause:** The mean of one sample with about four positives was compared with the lowest median, which has none. The lowest of many noisy held-out samples confirmed the rise.
- **Fix:** The mean is compared with the lowest long moving average, and must be high in nearly all of nine samples.
- **Test:** `test_mean_loss_of_a_weighted_rare_class_is_compared_with_means` in `tests/unit/test_verdict.py`; `test_common_class_may_lose_more_while_the_weighted_mean_falls` in `tests/unit/test_learning_divergence.py`.
- **Cost:** Up to 256 more microbatches are evaluated before that verdict. Such a job may still get a warning about its noisy last sample.

The options and the failed attempts are in [divergence.md](../divergence.md#like-with-like-bugs-824-to-826).
