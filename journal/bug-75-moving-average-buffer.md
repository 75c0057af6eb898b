# Bug 75: A float moving average advanced once a step

**Found by** the model-run `known` check.

**Symptom.** A running mean reached 0.096 where BatchNorm's, and plain PyTorch's, reached 0.55.

**Cause.** The leader took the mean of the step's passes.

**Fix.** See [bug 61](bug-61-integer-buffers.md). With several replicas, the measured decay is compounded over the
step's passes.

**Test.** `tests/unit/test_pytorch_buffers.py`. `test_other_buffers_follow_accepted_passes_and_reach_the_replicas`
expected three halvings from six passes, and now expects six.

**Cost.** As for bug 61. A momentum that was tuned for the old rule now acts `microbatches_per_step` times as often.
