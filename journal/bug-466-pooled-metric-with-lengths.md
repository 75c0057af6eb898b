# Bug 466: a pooled NumPy metric that uses `lengths` broadcasts its targets (open)

- **Found by** an independent, model-run check of the fix of bug 459.
- **Symptom.** It reported 1.03 instead of 0.11.
- **Cause.** Rotating the clips gives their targets other lengths, which also changes a metric that broadcasts.
- **Not attempted.** The rotation would need clips of one length.
- **Test.** `test_a_numpy_metric_of_pooled_frames_compares_each_clip_with_its_own_target[True]`, an expected failure.
