# Bug 352: a model that never learns exits 0 on long clips or a rare class (open)

- **Found by** an independent, model-run check of the fix of bug 48.
- **Symptom.** At a rate of 1e-9, jobs of 433 and 708 steps exit 0 on 100-frame clips with one label each, and with a 5% minority class.
- **Cause.** The linear fit needs 256 label changes among the rows of the last 32 microbatches.
- **Attempts.** Each would fail healthy jobs, so none was kept. They were measured outside a run.

  | Change | Result |
  |---|---|
  | Fit fewer clips | With 8 features and 16, 32 or 64 examples, the fit finds a signal in 5, 1.3 and 0.25% of 2,000 sets of random labels. |
  | Count examples instead of changes | No false signal with a 5% class. But a healthy perceptron in plain PyTorch (300 steps at 1.2e-4) ends at 0.96 to 1.06 times the constant prediction's loss in five seeds, and the verdict fails it from 0.98. |
  | Fit 4,096 clips, beyond the 32 microbatches | It finds 18 to 20 of 20 idle models with balanced classes, and 6 to 12 with a 5% class. But the loss of so few clips is noisy: the optimal classifier of two classes 1.2 deviations apart fails in 15 of 1,000 jobs with one clip a microbatch, and in 3 with two. |

- **Test.** `test_model_that_never_learns_fails_the_run_with_few_label_changes`, which is expected to fail.
